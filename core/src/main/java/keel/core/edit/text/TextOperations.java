package keel.core.edit.text;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import keel.core.Mark;
import keel.core.Operation;
import keel.core.edit.context.Arguments;
import keel.core.edit.context.EditContext;
import keel.core.edit.context.Revision;
import keel.core.edit.context.TextCursor;
import keel.core.paragraph.TextDifference;
import keel.core.state.Inverse;
import keel.core.state.KeyRange;
import keel.core.state.Node;
import keel.core.state.OrderKeys;
import keel.core.state.PackedIds;
import keel.core.state.Run;
import keel.core.state.Text;
import keel.core.text.Patch;
import keel.core.text.Words;
import org.jspecify.annotations.Nullable;

/** Splices of text. */
public final class TextOperations {
  /** A position between the characters of a text family. */
  @SuppressWarnings("ArrayRecordComponent")
  public // Never compared.
  record Bound(long family, int[] key) {}

  private record ClientView(@Nullable String revisionName, long family) {}

  private final EditContext edit;
  private final EditRevisions revisions;
  private final MarkOperations marks;
  private final SideOperations sides;
  private final UnseenSplits unseenSplits;

  /** The text of each family as a client that names a revision sees it within this edit. */
  private final Map<ClientView, Text> clientTexts = new HashMap<>();

  private long reservedId = PackedIds.NONE;
  private boolean updatesSides = true;

  public TextOperations(
      EditContext edit, EditRevisions revisions, MarkOperations marks, SideOperations sides) {
    this.edit = edit;
    this.revisions = revisions;
    this.marks = marks;
    this.sides = sides;
    unseenSplits = new UnseenSplits(edit, revisions);
  }

  /**
   * Returns where to split at {@code offset} of a revision: after a word that has changed since.
   */
  public TextCursor findSplitPoint(Node node, int offset, @Nullable String revisionName) {
    Revision revision = revisions.openRevision(node, revisionName);
    Arguments.checkRange(revision, offset, offset);
    TextCursor cursor = findCursor(revision, offset);
    TextLocation now = TextLocation.of(edit.nodes, cursor.member(), cursor.index());
    if (now.getSurroundings().keepsWordOf(findSeenWords(revision, revisionName, offset))) {
      return cursor;
    }
    return findCursor(now.text(), Words.findEnd(now.text(), now.offset()));
  }

  /** Returns the words at {@code offset} of {@code revision}, after this edit's splices of it. */
  private WordContext findSeenWords(Revision revision, @Nullable String revisionName, int offset) {
    Revision seen = revision;
    for (Revision.Part part : revision.parts()) {
      Text text = clientTexts.get(new ClientView(revisionName, part.family()));
      seen = text == null ? seen : seen.replaceFamilyText(part.family(), text, edit.sites);
    }
    Revision.Part old = revision.findPartEndingAt(offset);
    Revision.Part part = seen.parts().get(revision.parts().indexOf(old));
    int[] left = old.getKeyBefore(old.getIndex(offset));
    int seenOffset =
        part.offset()
            + (left == null ? 0 : part.familyText().getRankAfter(left, edit.sites) - part.start());
    return WordContext.of(seen, seenOffset, seenOffset);
  }

  /** Gives the next insertion the next ids, by which a client recognizes its characters. */
  public void reserveIds(String insert) {
    reservedId = insert.isEmpty() ? PackedIds.NONE : edit.createIds(insert.length());
  }

  public Bound spliceText(Node node, Operation.Splice splice) {
    String cursor = splice.cursor();
    return spliceText(
        node, splice, cursor == null ? null : revisions.cache.cursors.removeCaret(cursor));
  }

  /** {@code previous} is the caret that the previous splice of the same cursor has stored. */
  Bound spliceText(Node node, Operation.Splice splice, @Nullable Bound previous) {
    String cursor = splice.cursor();
    TextLocation caret =
        previous == null ? null : unseenSplits.findCaretAfterSplit(node, splice, previous);
    if (caret == null && cursor != null) {
      TextLocation location = unseenSplits.findInSplitOffText(node, splice);
      if (location != null) {
        return insertText(location, splice);
      }
    }
    Bound removed = cursor == null ? null : unseenSplits.findFirstRemoved(node, splice);
    Bound end =
        caret == null
            ? spliceText(
                node,
                splice.offset(),
                splice.deleteCount(),
                splice.insert(),
                splice.insertedMarks(),
                splice.revision())
            : insertText(caret, splice);
    if (cursor != null && (caret != null || removed != null)) {
      revisions.cache.cursors.setCaret(cursor, removed == null ? end : removed);
    }
    return end;
  }

  /** Applies the insertion of {@code splice} at {@code location}, instead of its own offset. */
  Bound insertText(TextLocation location, Operation.Splice splice) {
    Node host = edit.nodes.getNode(location.text().node());
    return spliceText(host, location.offset(), 0, splice.insert(), splice.insertedMarks(), null);
  }

  Bound spliceText(
      Node node, int offset, int deleteCount, String insert, @Nullable String revisionName) {
    return spliceText(node, offset, deleteCount, insert, List.of(), revisionName);
  }

  /** Runs {@code splices}, whose intermediate texts must extend no hidden side. */
  void runWithoutSideUpdates(Runnable splices) {
    updatesSides = false;
    splices.run();
    updatesSides = true;
  }

  /** Returns the position after the inserted text. */
  @SuppressWarnings("ReferenceEquality")
  Bound spliceText(
      Node node,
      int offset,
      int deleteCount,
      String insert,
      List<Mark> insertedMarks,
      @Nullable String revisionName) {
    Revision revision = revisions.openRevision(node, revisionName);
    Arguments.checkRange(revision, offset, (long) offset + deleteCount);
    Arguments.checkText("insert", insert);
    Long2ObjectMap<Text> seenTexts = new Long2ObjectOpenHashMap<>(2);
    Long2ObjectMap<Text> storedTexts = captureTexts(revision);
    boolean isStale = revisionName != null && revisions.hasOtherBreaks(revisionName);
    for (Revision.Part part : revision.parts()) {
      ClientView view = new ClientView(revisionName, part.family());
      seenTexts.put(part.family(), clientTexts.getOrDefault(view, part.familyText()));
      isStale |= seenTexts.get(part.family()) != storedTexts.get(part.family());
    }
    int end = offset + deleteCount;
    SideRanges ranges =
        isStale
            ? SideRanges.ofEarlierRevision(edit, revision, offset, end)
            : SideRanges.ofOwnRevision(edit, revision, offset, end);
    Revision.Part first = revision.findInsertionPart(offset, deleteCount > 0);
    Bound bound = splicePart(first, offset, end, insert, insertedMarks, revisionName, isStale);
    for (Revision.Part part : revision.parts()) {
      if (part.offset() > offset && part.start() < part.getIndex(end)) {
        splicePart(part, offset, end, "", List.of(), revisionName, isStale);
      }
    }
    if (isStale) {
      RevisionMerger merger = new RevisionMerger(edit, revision);
      for (Revision.Part part : revision.parts()) {
        Text seen = seenTexts.get(part.family());
        Text client = clientTexts.getOrDefault(new ClientView(revisionName, part.family()), seen);
        merger.addPart(
            part, new RevisionMerger.Versions(seen, client, storedTexts.get(part.family())));
      }
      Patch patch = merger.merge();
      ranges = patch.isEmpty() ? ranges : null;
      edit.texts.storeMerge(patch);
      storedTexts.forEach((family, text) -> finishChange(edit.nodes.getNode(family), text));
    }
    if (ranges != null && updatesSides) {
      ranges.updateSides();
    }
    return bound;
  }

  /** Replaces {@code current} by a new copy of {@code replacement}, and keeps what both have. */
  void replaceText(Node family, Text current, Text replacement) {
    Text before = family.text;
    for (TextDifference splice : TextDifference.compute(current, replacement, edit.sites)) {
      edit.texts.removeCharacters(family, splice.getRemoved(current));
      edit.texts.restoreCharacters(family.id, splice.getInserted(replacement));
    }
    finishChange(family, before);
  }

  /** Drops emptied marks and settled conflicts, and remembers how to return to {@code before}. */
  private void finishChange(Node family, Text before) {
    Inverse.RevertSplice splice = SplicedRange.createInverse(edit.nodes, family, before);
    if (splice == null) {
      return;
    }
    if (splice.removed().length() > 0) {
      // An undo restores the marks after their text.
      marks.removeEmptyMarks(family, splice.removed(), family.text);
    }
    SplicedRange range = SplicedRange.of(family, splice.removed(), splice.inserted(), edit.sites);
    sides.closeEqualSides(range);
    sides.recordTypist(range, splice);
    edit.inverses.add(splice);
  }

  private TextCursor findCursor(Revision revision, int offset) {
    Revision.Part part = revision.findPartEndingAt(offset);
    return TextCursor.transformOffset(
        edit.nodes.getNode(part.family()), part, offset, false, edit.sites);
  }

  private Long2ObjectMap<Text> captureTexts(Revision revision) {
    Long2ObjectMap<Text> texts = new Long2ObjectOpenHashMap<>(2);
    revision
        .parts()
        .forEach(part -> texts.put(part.family(), edit.nodes.getNode(part.family()).text));
    return texts;
  }

  /** Replaces what {@code part} has of the offsets {@code from} to {@code to} of its revision. */
  @SuppressWarnings("ReferenceEquality")
  private Bound splicePart(
      Revision.Part part,
      int from,
      int to,
      String insert,
      List<Mark> insertedMarks,
      @Nullable String revisionName,
      boolean isStale) {
    Node family = edit.nodes.getNode(part.family());
    Text before = family.text;
    int start = part.getIndex(from);
    // The new keys precede those of the replaced text. The revision's neighbours and breaks
    // bound them too, even if they have been removed since.
    boolean bindsRight = from < to || unseenSplits.hasSplitBeforeWord(part, start);
    TextCursor cursor = TextCursor.transformOffset(family, part, from, bindsRight, edit.sites);
    int[] left = cursor.getLeftKey();
    int[] right = cursor.getRightKey();
    int[] seenLeft = part.getKeyBefore(start);
    if (seenLeft != null && edit.keys.isOrdered(left, seenLeft)) {
      left = seenLeft;
    }
    int[] seenRight = part.getKeyAt(start);
    if (seenRight != null && edit.keys.isOrdered(seenRight, right)) {
      right = seenRight;
    }
    Text removed = part.familyText().slice(start, part.getIndex(to));
    edit.texts.removeCharacters(family, removed);
    Run run = null;
    if (!insert.isEmpty()) {
      long firstId = reservedId == PackedIds.NONE ? edit.createIds(insert.length()) : reservedId;
      reservedId = PackedIds.NONE;
      KeyRange keys = marks.excludeMarkEnds(family, left, right);
      run = edit.texts.insertCharacters(family, keys.lower(), keys.upper(), insert, firstId);
      if (!insertedMarks.isEmpty()) {
        new MarkResizer(edit)
            .markInsertion(
                family,
                applySplice(part.familyText(), removed, run, insert),
                removed,
                run,
                insertedMarks);
      }
    }
    if (revisionName != null) {
      ClientView view = new ClientView(revisionName, family.id);
      Text seen = clientTexts.getOrDefault(view, part.familyText());
      clientTexts.put(view, seen == before ? family.text : applySplice(seen, removed, run, insert));
    }
    if (!isStale) {
      finishChange(family, before);
    }
    int[] last = run == null ? left : run.getKey(run.length() - 1);
    return new Bound(family.id, OrderKeys.getBoundAfter(last == null ? new int[0] : last));
  }

  /** Returns {@code text} without the characters of {@code removed}, and with {@code inserted}. */
  private Text applySplice(Text text, Text removed, @Nullable Run inserted, String characters) {
    Text result = text;
    for (Text part : TextDifference.findCommonParts(text, removed, edit.sites)) {
      result = result.replace(result.getRank(part.getKey(0), edit.sites), part.length(), null, "");
    }
    return inserted == null
        ? result
        : result.replace(result.getRank(inserted.key(), edit.sites), 0, inserted, characters);
  }
}
