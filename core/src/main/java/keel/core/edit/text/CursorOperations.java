package keel.core.edit.text;

import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import keel.core.Mark;
import keel.core.Operation;
import keel.core.conflict.TextConflicts;
import keel.core.edit.context.Arguments;
import keel.core.edit.context.EditContext;
import keel.core.edit.context.Revision;
import keel.core.edit.context.TextContext;
import keel.core.edit.context.TextCursor;
import keel.core.edit.text.TypingCursors.State;
import keel.core.paragraph.NodeText;
import keel.core.paragraph.TextDifference;
import keel.core.paragraph.TextResolution;
import keel.core.state.Entry;
import keel.core.state.EntryKind;
import keel.core.state.Inverse;
import keel.core.state.KeyRange;
import keel.core.state.Node;
import keel.core.state.Run;
import keel.core.state.Text;
import keel.core.tree.Joins;
import org.jspecify.annotations.Nullable;

/**
 * Splices that name a cursor. Where others are changing the same words, such a splice stores no
 * merge and extends its author's own version, exactly as if their edits had not arrived yet. A
 * keystroke thus never continues in another author's side of a conflict.
 */
public record CursorOperations(
    EditContext edit, EditRevisions revisions, TextOperations texts, MarkOperations marks) {
  private static final long MAX_KEY_INTERVAL_MICROS = 10_000_000;

  /**
   * Returns the cursor of an edit that is one splice or split. Any other edit ends the cursors that
   * it names.
   */
  public @Nullable String selectCursor(List<Operation> operations) {
    for (Operation operation : operations) {
      String cursor =
          switch (operation) {
            case Operation.Splice splice -> splice.cursor();
            case Operation.SplitText split -> split.cursor();
            default -> null;
          };
      if (cursor != null) {
        if (operations.size() == (operations.getLast() instanceof Operation.Base ? 2 : 1)) {
          return cursor;
        }
        revisions.cache.cursors.removeState(cursor);
      }
    }
    return null;
  }

  /** Applies {@code splice}, the only operation of the edit. */
  public void spliceText(Node node, Operation.Splice splice, String cursor) {
    TextOperations.Bound caret = revisions.cache.cursors.removeCaret(cursor);
    State state = revisions.cache.cursors.findState(cursor);
    State ownVersion =
        state == null && appendsAfterRestart(node, splice)
            ? null
            : findOwnVersion(node, splice, state);
    if (ownVersion != null) {
      spliceOwnVersion(ownVersion, splice, cursor);
      return;
    }
    if (state == null && caret == null) {
      caret = new UnseenSplits(edit, revisions).findErasureBeforeRestart(node, splice);
    }
    TextOperations.Bound end =
        state != null
                && splice.deleteCount() == 0
                && (followsLocalTyping(node, state) || isAfterShownKey(node, state))
            ? texts.insertText(
                TextLocation.ofOffset(edit.nodes, state.text(), state.offset()), splice)
            : texts.spliceText(node, splice, caret);
    MarkSnapshot.finishTexts(edit);
    TextLocation location = TextLocation.ofKey(edit.nodes, end.family(), end.key());
    revisions.cache.cursors.setState(
        cursor, new State(location.text(), location.offset(), listHeads(node).getFirst()));
  }

  /**
   * Returns whether {@code splice} appends to a text that this device changed last, before a
   * restart.
   */
  private boolean appendsAfterRestart(Node node, Operation.Splice splice) {
    List<Entry.TextHead> heads = listHeads(node);
    return heads.size() == 1
        && edit.keys.isOwn(heads.getFirst().id())
        && !edit.isOwnSite(heads.getFirst().id())
        && splice.offset() == revisions.readCharacters(node, splice.revision()).length();
  }

  /**
   * Ends {@code cursor}, and returns the step that splits its own version with {@code splitter}, or
   * null if the split applies to the merged text. Storing the merge would make a conflict with a
   * colleague's unfinished word permanent, and move the split behind that word.
   */
  public @Nullable Runnable planOwnSplit(
      Node node, @Nullable String cursor, Consumer<TextCursor> splitter) {
    State state = cursor == null ? null : revisions.cache.cursors.findState(cursor);
    if (cursor == null || state == null) {
      return null;
    }
    revisions.cache.cursors.removeState(cursor);
    if (node.isUndonePart()
        || !isLatestOwnVersion(node, state)
        || Joins.listConnectedFamilies(edit.nodes, node).stream()
            .anyMatch(family -> family.hasKind(EntryKind.JOIN))
        || !canRemove(state, 1)
        || !hasUnstoredConflict(node)) {
      return null;
    }
    Revision.Part part = state.text().findPartEndingAt(state.offset());
    Node family = edit.nodes.getNode(part.family());
    TextCursor point = TextCursor.transformOffset(family, part, state.offset(), false, edit.sites);
    return () -> {
      edit.texts.runWithoutStoringMerge(() -> splitter.accept(point));
      replaceHead(family, state.head());
    };
  }

  /** Returns the version that {@code splice} extends, or null if it applies to the merged text. */
  private @Nullable State findOwnVersion(
      Node node, Operation.Splice splice, @Nullable State state) {
    List<Entry.TextHead> heads = listHeads(node);
    if (heads.isEmpty()
        || node.isUndonePart()
        || splice.deleteCount() + splice.insert().length() == 0) {
      return null;
    }
    String name = splice.revision();
    boolean isOutdated =
        name != null
            && !NodeText.removeMarkSuffix(name)
                .equals(NodeText.of(edit.nodes, node).getTextRevision(edit.sites));
    if (state != null && isLatestOwnVersion(node, state)) {
      return canRemove(state, splice.deleteCount())
              && removesNamedText(node, splice, state)
              && needsOwnVersion(node, splice, state, isOutdated)
              && !endsEqualReplacement(node, splice, state)
          ? state
          : null;
    }
    if (state != null && heads.size() == 1 && heads.getFirst().id() == state.head().id()) {
      // The previous key has merged all that the revision lacks.
      return isOutdated
              && state.text().node() == node.id
              && canRemove(state, splice.deleteCount())
              && removesNamedText(node, splice, state)
              && !isInConflict(new TextLocation(state.text(), state.offset()))
          ? state
          : null;
    }
    if (changesMark(splice)) {
      return state == null ? findRecordedVersion(node, splice, isOutdated) : null;
    }
    if (name == null
        || heads.stream().allMatch(head -> edit.isOwnSite(head.id()))
        || !(isOutdated || hasLiveConflict(node))) {
      return null;
    }
    CharSequence seen = revisions.readCharacters(node, name);
    Arguments.checkRange(seen, splice.offset(), (long) splice.offset() + splice.deleteCount());
    return seen.length() > SeenVersion.MAX_LENGTH
        ? null
        : new SeenVersion(edit, node, heads)
            .createState(revisions.describeRevision(node, name), splice);
  }

  private static boolean changesMark(Operation.Splice splice) {
    int end = splice.offset() + splice.deleteCount();
    return !splice.insertedMarks().isEmpty()
        || (splice.deleteCount() > 0
            && splice.marks() != null
            && splice.marks().stream()
                .anyMatch(mark -> mark.from() < end && splice.offset() < mark.to()));
  }

  /**
   * Returns the version of the head that the revision of a first key had. {@link SeenVersion}
   * compares only characters, so a change of a mark in its result can double that mark.
   */
  private @Nullable State findRecordedVersion(
      Node node, Operation.Splice splice, boolean isOutdated) {
    String name = splice.revision();
    Entry.TextHead head = name == null ? null : revisions.cache.findHead(name);
    if (name == null
        || head == null
        || edit.nodes.getTextFamily(node).getList(EntryKind.TEXT_GAP).stream()
            .anyMatch(gap -> !head.covers(gap.id()))) {
      return null;
    }
    Revision text = revisions.cache.getRevision(node.id, name);
    Arguments.checkRange(text, splice.offset(), (long) splice.offset() + splice.deleteCount());
    int offset = splice.offset() + splice.deleteCount();
    State state = new State(text, offset, head);
    if (!isLatestOwnVersion(node, state) || !canRemove(state, splice.deleteCount())) {
      return null;
    }
    WordContext shown = TextLocation.ofOffset(edit.nodes, text, offset).getSurroundings();
    return (isOutdated && !WordContext.of(text, offset, offset).equals(shown))
            || (isRecent(head) && hasUnstoredConflict(node))
        ? state
        : null;
  }

  private boolean needsOwnVersion(
      Node node, Operation.Splice splice, State state, boolean isOutdated) {
    TextLocation shown = TextLocation.ofOffset(edit.nodes, state.text(), state.offset());
    WordContext own = WordContext.of(state.text(), state.offset(), state.offset());
    // Nobody reacts between two keys. But a join would hide all that is typed in the own version.
    boolean isInBurst =
        isRecent(state.head()) && shown.text().parts().size() == state.text().parts().size();
    return (isOutdated && (splice.deleteCount() > 0 || !own.equals(shown.getSurroundings())))
        || (isInBurst && !own.hasEdgeWordsOf(shown.getSurroundings()))
        || isInConflict(shown)
        || (isInBurst && hasUnstoredConflict(node));
  }

  /**
   * Returns whether {@code splice} ends a word that is hidden only because another site made the
   * same replacement. Extending the own version would make the two replacements conflict.
   */
  private boolean endsEqualReplacement(Node node, Operation.Splice splice, State state) {
    String name = splice.revision();
    return name != null
        && splice.deleteCount() == 0
        && splice.insert().startsWith(" ")
        && !isAfterShownKey(node, state)
        && !isInConflict(TextLocation.ofOffset(edit.nodes, state.text(), state.offset()))
        && hasEqualRemoval(node, state.head())
        && CharSequence.compare(state.text(), revisions.readCharacters(node, name)) == 0;
  }

  /** Returns whether an edit that {@code head} lacks repeats a removal by this site. */
  private boolean hasEqualRemoval(Node node, Entry.TextHead head) {
    List<Entry.Tombstone> tombstones = edit.nodes.getTextFamily(node).listTombstones();
    return tombstones.stream()
        .filter(other -> !head.covers(other.id()))
        .anyMatch(
            other ->
                tombstones.stream()
                    .filter(own -> edit.isOwnSite(own.id()))
                    .anyMatch(own -> Arrays.equals(own.key(), other.key())));
  }

  private void spliceOwnVersion(State state, Operation.Splice splice, String cursor) {
    if (splice.insert().isEmpty()) {
      Revision.Part part = state.text().findPartEndingAt(state.offset());
      int[] key = part.familyText().getKey(part.getIndex(state.offset() - splice.deleteCount()));
      revisions.cache.cursors.setCaret(cursor, new TextOperations.Bound(part.family(), key));
    }
    revisions.cache.cursors.setState(
        cursor,
        spliceVersion(
            state,
            splice.deleteCount(),
            Arguments.checkText("insert", splice.insert()),
            splice.insertedMarks()));
  }

  /**
   * Returns whether only clients of this peer have typed since the cursor's last key, a moment ago.
   * They share one version, so their keys apply in the order of arrival.
   */
  private boolean followsLocalTyping(Node node, State state) {
    List<Entry.TextHead> heads = listHeads(node);
    Revision.Part part = state.text().findPartEndingAt(state.offset());
    return state.text().node() == node.id
        && isRecent(state.head())
        && heads.size() == 1
        && edit.isOwnSite(heads.getFirst().id())
        && heads.getFirst().id() != state.head().id()
        && Arrays.equals(heads.getFirst().context(), state.head().context())
        && TextDifference.compute(
                part.familyText(), edit.nodes.getNode(part.family()).text, edit.sites)
            .stream()
            .allMatch(difference -> difference.deleteCount() == 0);
  }

  /** A client's own offset is wrong after its last key was hidden, and has come back. */
  private boolean isAfterShownKey(Node node, State state) {
    if (state.offset() == 0 || !isLatestOwnVersion(node, state)) {
      return false;
    }
    TextLocation shown = TextLocation.ofOffset(edit.nodes, state.text(), state.offset());
    return shown.text().node() == Joins.findHost(edit.nodes, node.id)
        && Arrays.equals(
            getKeyBefore(shown.text(), shown.offset()), getKeyBefore(state.text(), state.offset()));
  }

  private static int @Nullable [] getKeyBefore(Revision text, int offset) {
    Revision.Part part = text.findPartEndingAt(offset);
    return part.getKeyBefore(part.getIndex(offset));
  }

  private boolean isRecent(Entry.TextHead head) {
    return edit.textTimestamp - head.timestamp() <= MAX_KEY_INTERVAL_MICROS;
  }

  private boolean hasLiveConflict(Node node) {
    return listHeads(node).stream().anyMatch(head -> !edit.isOwnSite(head.id()) && isRecent(head))
        && hasUnstoredConflict(node);
  }

  /**
   * Returns whether only other sites have edited the text since: a head covers all of its own site.
   */
  private boolean isLatestOwnVersion(Node node, State state) {
    if (Joins.listConnectedFamilies(edit.nodes, node).stream()
        .noneMatch(family -> family.id == state.text().findPartEndingAt(state.offset()).family())) {
      return false;
    }
    List<Entry.TextHead> heads = listHeads(node);
    TextContext context = new TextContext();
    heads.forEach(context::addHead);
    for (long id : context.toIds()) {
      if (edit.isOwnSite(id) && !state.head().covers(id)) {
        return false;
      }
    }
    return heads.stream().anyMatch(head -> !state.head().covers(head.id()));
  }

  /**
   * Returns whether a removal of over 2 code units has the same text before the cursor as in its
   * revision. The own version may have a colleague's keys there, which the client has not seen.
   */
  private boolean removesNamedText(Node node, Operation.Splice splice, State state) {
    int count = splice.deleteCount();
    if (count <= 2
        || splice.revision() == null
        || !revisions.seenTexts.containsKey(splice.revision())) {
      return true;
    }
    String seen = revisions.readCharacters(node, splice.revision()).toString();
    String removed = state.text().toString().substring(state.offset() - count, state.offset());
    return seen.startsWith(removed, splice.offset());
  }

  /** Returns whether one family still stores the {@code count} code units before the cursor. */
  private boolean canRemove(State state, int count) {
    Revision.Part part = state.text().findPartEndingAt(state.offset());
    int from = state.offset() - count;
    if (count <= 0 || from < part.offset()) {
      return count == 0;
    }
    Text removed = part.familyText().slice(part.getIndex(from), part.getIndex(state.offset()));
    return !Character.isLowSurrogate(removed.charAt(0))
        && TextDifference.findCommonParts(
                    edit.nodes.getNode(part.family()).text, removed, edit.sites)
                .stream()
                .mapToInt(Text::length)
                .sum()
            == count;
  }

  /**
   * The unfinished words of two other typists conflict for good once a third stores their merge.
   */
  private boolean hasUnstoredConflict(Node node) {
    return TextResolution.of(edit.nodes, edit.nodes.getTextFamily(node)).getPatches().stream()
        .flatMap(patch -> patch.insertedEntries().stream())
        .anyMatch(item -> item.content() instanceof Entry.TextSides sides && !sides.isClosed());
  }

  private boolean isInConflict(TextLocation location) {
    return TextConflicts.findAmong(
            edit.nodes, edit.nodes.getNode(location.text().node()), _ -> true)
        .stream()
        .map(conflict -> conflict.spans().getFirst())
        .anyMatch(span -> span.from() <= location.offset() && location.offset() <= span.to());
  }

  private State spliceVersion(
      State state, int deleteCount, String insert, List<Mark> insertedMarks) {
    int from = state.offset() - deleteCount;
    Revision.Part part = state.text().findInsertionPart(from, deleteCount > 0);
    Node family = edit.nodes.getNode(part.family());
    int index = part.getIndex(from);
    Text removed = part.familyText().slice(index, index + deleteCount);
    long firstId = edit.getFirstId(); // Reserved for the typed characters.
    if (deleteCount > 0) {
      edit.texts.removeCharacters(family, removed);
    }
    KeyRange keys = marks.excludeMarkEnds(family, part.getKeyBefore(index), part.getKeyAt(index));
    Run run =
        insert.isEmpty()
            ? null
            : edit.texts.insertCharacters(family, keys.lower(), keys.upper(), insert, firstId);
    Text changed = part.familyText().replace(index, deleteCount, run, insert);
    if (run != null && !insertedMarks.isEmpty()) {
      new MarkResizer(edit).markInsertion(family, changed, removed, run, insertedMarks);
    }
    if (deleteCount > 0) {
      marks.removeEmptyMarks(family, removed, changed);
    }
    Revision text = state.text().replaceFamilyText(family.id, changed, edit.sites);
    WordContext words = WordContext.of(text, from, from + insert.length());
    edit.inverses.add(
        new Inverse.RevertSplice(
            family.id,
            removed,
            changed.slice(index, index + insert.length()),
            words.before(),
            words.after()));
    return new State(text, from + insert.length(), replaceHead(family, state.head()));
  }

  private Entry.TextHead replaceHead(Node family, Entry.TextHead previous) {
    for (Node connected : Joins.listConnectedFamilies(edit.nodes, family)) {
      for (Entry.TextHead head : connected.<Entry.TextHead>getList(EntryKind.TEXT_HEAD)) {
        if (previous.covers(head.id())
            && Arrays.stream(head.context()).allMatch(previous::covers)) {
          edit.removeEntry(connected.id, head.id());
        }
      }
    }
    TextContext context = new TextContext();
    context.addHead(previous);
    long id = edit.createHeadId();
    Entry.TextHead head =
        new Entry.TextHead(id, edit.textTimestamp, context.toIdsWithoutSiteOf(id));
    edit.insertEntry(family.id, head);
    return head;
  }

  private List<Entry.TextHead> listHeads(Node node) {
    return Joins.listConnectedFamilies(edit.nodes, node).stream()
        .flatMap(family -> family.<Entry.TextHead>getList(EntryKind.TEXT_HEAD).stream())
        .toList();
  }
}
