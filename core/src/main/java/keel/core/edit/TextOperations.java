package keel.core.edit;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import keel.core.state.Entry;
import keel.core.state.EntryOrder;
import keel.core.state.Inverse;
import keel.core.state.Node;
import keel.core.state.OrderKeys;
import keel.core.state.PackedIds;
import keel.core.state.Run;
import keel.core.state.Text;
import keel.core.tree.Joins;
import keel.core.tree.NodeText;
import keel.core.tree.TextDifference;
import org.jspecify.annotations.Nullable;

/** Splices of text, and their reversal. */
final class TextOperations {
  private record ClientView(String revisionName, long family) {}

  private final EditContext edit;
  private final RevisionCache revisions;
  private final MarkOperations marks;

  /** The ids of the word changes that this edit has made. */
  private final LongSet ownChanges = new LongOpenHashSet(0);

  /** The text of each family as a client that is behind sees it within this edit. */
  private final Map<ClientView, Text> clientTexts = new HashMap<>();

  TextOperations(EditContext edit, RevisionCache revisions, MarkOperations marks) {
    this.edit = edit;
    this.revisions = revisions;
    this.marks = marks;
  }

  /** Returns where {@code offset} of a revision of {@code node} is now. */
  TextCursor findCursor(Node node, int offset, @Nullable String revisionName) {
    Revision revision = revisions.getRevision(NodeText.of(edit.nodes, node), revisionName);
    Arguments.checkRange(revision, offset, offset);
    Revision.Part part = revision.findPartEndingAt(offset);
    return TextCursor.transformOffset(
        edit.nodes.getNode(part.family()), part, offset, false, edit.sites);
  }

  void spliceText(
      Node node, int offset, int deleteCount, String insert, @Nullable String revisionName) {
    Revision revision = revisions.getRevision(NodeText.of(edit.nodes, node), revisionName);
    Arguments.checkRange(revision, offset, (long) offset + deleteCount);
    Arguments.checkText("insert", insert);
    int end = offset + deleteCount;
    Revision.Part first = revision.findInsertionPart(offset, deleteCount > 0, edit.sites);
    splicePart(first, offset, end, insert, revisionName);
    for (Revision.Part part : revision.parts()) {
      if (part.offset() > offset && part.start() < part.getIndex(end)) {
        splicePart(part, offset, end, "", revisionName);
      }
    }
    if (deleteCount > 0 || !insert.isEmpty()) {
      recordOtherPieces(revision, offset, end, insert, revisionName);
    }
  }

  /** Makes a splice collide with a concurrent change of any piece of a compound word. */
  private void recordOtherPieces(
      Revision revision, int from, int to, String insert, @Nullable String revisionName) {
    for (int offset : ChangedPieces.findOffsets(revision, from, to, insert)) {
      Revision.Part part = revision.findPartEndingAt(offset + 1);
      Node family = edit.nodes.getNode(part.family());
      List<Entry.WordChange> unseen =
          revisionName == null ? List.of() : findUnseenChanges(family, part);
      if (revisionName != null && !unseen.isEmpty()) {
        ClientView view = new ClientView(revisionName, family.id);
        family =
            createClientView(family, clientTexts.getOrDefault(view, part.familyText()), unseen);
      }
      int[] key = part.familyText().getKey(part.getIndex(offset));
      int index = family.text.getRank(key, edit.sites);
      if (index < family.text.getRankAfter(key, edit.sites)) {
        TextDifference retyped = new TextDifference(index, 0, index, 1);
        new WordChangeRecorder(edit, family, family.text, retyped, ownChanges).record();
      }
    }
  }

  /** Replaces what {@code part} has of the offsets {@code from} to {@code to} of its revision. */
  private void splicePart(
      Revision.Part part, int from, int to, String insert, @Nullable String revisionName) {
    Node family = edit.nodes.getNode(part.family());
    Text before = family.text;
    int start = part.getIndex(from);
    Run insertedRun = null;
    // The insertion comes first, so that its keys precede those of the text that it replaces.
    if (!insert.isEmpty()) {
      TextCursor cursor = TextCursor.transformOffset(family, part, from, from < to, edit.sites);
      insertedRun = createRun(cursor, revisionName == null ? null : part, start, insert.length());
      edit.insertText(family.id, insertedRun.key(), insert, Run.ORIGINAL);
    }
    Text removed = part.familyText().slice(start, part.getIndex(to));
    removeCharacters(family, removed);
    List<Entry.WordChange> unseen =
        revisionName == null ? List.of() : findUnseenChanges(family, part);
    if (revisionName == null || unseen.isEmpty()) {
      finishChange(family, before);
      return;
    }
    // Changes that the client has not seen are concurrent with its own, so the words are recorded
    // as they stand in the client's text, and beside those changes.
    ClientView view = new ClientView(revisionName, family.id);
    Text clientBefore = clientTexts.getOrDefault(view, part.familyText());
    Text clientAfter = applySplice(clientBefore, removed, insertedRun, insert);
    clientTexts.put(view, clientAfter);
    for (TextDifference splice : TextDifference.compute(clientBefore, clientAfter, edit.sites)) {
      Node clientView = createClientView(family, clientAfter, unseen);
      new WordChangeRecorder(edit, clientView, clientBefore, splice, ownChanges).record();
    }
    addInverses(family, before, TextDifference.compute(before, family.text, edit.sites));
  }

  private Node createClientView(Node family, Text text, List<Entry.WordChange> unseen) {
    Node view = family.copy();
    view.text = text;
    view.wordChanges = family.wordChanges.exclude(unseen, new EntryOrder(edit.sites));
    return view;
  }

  /**
   * Returns {@code length} new keys at {@code cursor}. The neighbours of {@code index} in the
   * client's {@code revision} bound them too, even if they have been removed since.
   */
  private Run createRun(
      TextCursor cursor, Revision.@Nullable Part revision, int index, int length) {
    int[] left = cursor.getLeftKey();
    int[] right = cursor.getRightKey();
    if (revision != null && index > revision.start()) {
      int[] seen = revision.familyText().getKey(index - 1);
      left = left == null || OrderKeys.compare(left, seen, edit.sites) < 0 ? seen : left;
    }
    if (revision != null && index < revision.end()) {
      int[] seen = revision.familyText().getKey(index);
      right = right == null || OrderKeys.compare(seen, right, edit.sites) < 0 ? seen : right;
    }
    Text text = cursor.slice().family().text;
    int[] key =
        edit.keys.createKey(
            left,
            right,
            PackedIds.getCounter(edit.createIds(length)),
            length,
            test -> text.hasRecentId(edit.keys::isOwnSite, KeyFactory.RECENT_KEY_COUNT, test));
    return new Run(key, length, Run.ORIGINAL_ONLY);
  }

  /** Returns {@code text} without the key range of {@code removed}, and with {@code inserted}. */
  private Text applySplice(Text text, Text removed, @Nullable Run inserted, String characters) {
    Text result = text;
    if (removed.length() > 0) {
      int from = text.getRank(removed.getKey(0), edit.sites);
      int to = text.getRankAfter(removed.getKey(removed.length() - 1), edit.sites);
      result = text.replace(from, to - from, null, "");
    }
    return inserted == null
        ? result
        : result.replace(result.getRank(inserted.key(), edit.sites), 0, inserted, characters);
  }

  /** Returns the word changes that other edits have made since {@code revision}. */
  private List<Entry.WordChange> findUnseenChanges(Node family, Revision.Part revision) {
    List<Entry.WordChange> unseen =
        family.wordChanges.listAddedSince(revision.wordChanges(), new EntryOrder(edit.sites));
    unseen.removeIf(change -> ownChanges.contains(change.id()));
    return unseen;
  }

  /** Records the changed words, drops emptied marks, and remembers how to revert the change. */
  private List<TextDifference> finishChange(Node family, Text before) {
    List<TextDifference> splices = TextDifference.compute(before, family.text, edit.sites);
    for (TextDifference splice : splices) {
      new WordChangeRecorder(edit, family, before, splice, ownChanges).record();
    }
    addInverses(family, before, splices);
    return splices;
  }

  /** Also drops the marks that {@code splices} emptied; an undo restores them after their text. */
  private void addInverses(Node family, Text before, List<TextDifference> splices) {
    marks.removeEmptyMarks(family);
    for (TextDifference splice : splices) {
      Text removed = before.slice(splice.oldIndex(), splice.oldIndex() + splice.deleteCount());
      Text inserted =
          family.text.slice(splice.newIndex(), splice.newIndex() + splice.insertCount());
      edit.inverses.add(new Inverse.RevertSplice(family.id, removed, inserted));
    }
  }

  /**
   * Restores what is still missing of {@code removed}, under its old keys, and removes what is left
   * of {@code inserted}.
   */
  void revertSplice(Node family, Text removed, Text inserted) {
    Text before = family.text;
    for (TextDifference splice : TextDifference.compute(before, removed, edit.sites)) {
      int index = splice.newIndex();
      for (Run run : removed.slice(index, index + splice.insertCount()).getRuns()) {
        String characters = removed.substring(index, index + run.length());
        edit.insertText(family.id, run.key(), characters, edit.createId());
        index += run.length();
      }
    }
    for (Text part : TextDifference.findCommonParts(before, inserted, edit.sites)) {
      removeCharacters(family, part);
    }
    for (TextDifference splice : finishChange(family, before)) {
      recordOtherPiecesOfUndo(family, before, splice);
    }
  }

  /** The splice that would repeat the undone change changes the same words. */
  private void recordOtherPiecesOfUndo(Node family, Text before, TextDifference splice) {
    long member = WordChangeRecorder.findMember(family, before, splice, edit.sites);
    NodeText text = NodeText.of(edit.nodes, edit.nodes.getNode(Joins.findHost(edit.nodes, member)));
    Revision revision = Revision.of(text);
    Revision.Part part = revision.parts().get(text.findSegment(member));
    int from =
        part.offset() + Math.clamp(splice.newIndex(), part.start(), part.end()) - part.start();
    recordOtherPieces(
        revision,
        from,
        Math.min(from + splice.insertCount(), part.getEndOffset()),
        before.substring(splice.oldIndex(), splice.oldIndex() + splice.deleteCount()),
        null);
  }

  private void removeCharacters(Node family, Text text) {
    for (Run run : text.getRuns()) {
      for (long copy : run.copies()) {
        edit.removeText(family.id, run.getSiteIndex(), run.getOffset(), run.length(), copy);
      }
    }
  }
}
