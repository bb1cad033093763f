package keel.core.edit;

import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import keel.core.NodeState;
import keel.core.state.Entry;
import keel.core.state.EntryOrder;
import keel.core.state.Node;
import keel.core.state.OrderKeys;
import keel.core.state.PackedIds;
import keel.core.state.Run;
import keel.core.state.Text;
import keel.core.tree.TextDifference;
import keel.core.tree.TextSlice;
import org.jspecify.annotations.Nullable;

/** Splices of text, and their reversal. */
final class TextOperations {
  private final EditContext edit;
  private final RevisionCache revisions;
  private final MarkOperations marks;
  private final UndoHistory undoHistory;

  /** The ids of the word changes that this edit has made. */
  private final LongSet ownChanges = new LongOpenHashSet(0);

  /** By revision name, the family's text as a client that is behind sees it within this edit. */
  private final Map<String, Text> clientTexts = new HashMap<>();

  TextOperations(
      EditContext edit, RevisionCache revisions, MarkOperations marks, UndoHistory undoHistory) {
    this.undoHistory = undoHistory;
    this.edit = edit;
    this.revisions = revisions;
    this.marks = marks;
  }

  /** Returns where {@code offset} of a revision of {@code node} is now. */
  TextCursor findCursor(Node node, int offset, @Nullable String revisionName) {
    TextSlice slice = TextSlice.of(edit.nodes, node);
    RevisionCache.Revision revision = revisions.getRevision(node.id, slice, revisionName);
    Arguments.checkRange(revision, offset, offset);
    return TextCursor.transformOffset(slice.family(), revision, offset, false, edit.sites);
  }

  void spliceText(
      Node node, int offset, int deleteCount, String insert, @Nullable String revisionName) {
    TextSlice slice = TextSlice.of(edit.nodes, node);
    Node family = slice.family();
    RevisionCache.Revision revision = revisions.getRevision(node.id, slice, revisionName);
    Arguments.checkRange(revision, offset, (long) offset + deleteCount);
    Text before = family.text;
    int start = revision.start() + offset;
    Run insertedRun = null;
    // The insertion comes first, so that its keys precede those of the text that it replaces.
    if (!Arguments.checkText("insert", insert).isEmpty()) {
      TextCursor cursor =
          TextCursor.transformOffset(family, revision, offset, deleteCount > 0, edit.sites);
      insertedRun =
          createRun(cursor, revisionName == null ? null : revision, start, insert.length());
      edit.insertText(family.id, insertedRun.key(), insert, Run.ORIGINAL);
    }
    Text removed = revision.familyText().slice(start, start + deleteCount);
    removeCharacters(family, removed, null);
    List<Entry.WordChange> unseen =
        revisionName == null ? List.of() : findUnseenChanges(family, revision);
    if (revisionName == null || unseen.isEmpty()) {
      finishChange(family, before);
      return;
    }
    // Changes that the client has not seen are concurrent with its own, so the words are recorded
    // as they stand in the client's text, and beside those changes.
    Text clientBefore = clientTexts.getOrDefault(revisionName, revision.familyText());
    Text clientAfter = applySplice(clientBefore, removed, insertedRun, insert);
    clientTexts.put(revisionName, clientAfter);
    for (TextDifference splice : TextDifference.compute(clientBefore, clientAfter, edit.sites)) {
      Node clientView = family.copy();
      clientView.text = clientAfter;
      clientView.wordChanges = family.wordChanges.exclude(unseen, new EntryOrder(edit.sites));
      new WordChangeRecorder(edit, clientView, clientBefore, splice, ownChanges).record();
    }
    addInverses(family, before, TextDifference.compute(before, family.text, edit.sites));
  }

  /**
   * Returns {@code length} new keys at {@code cursor}. The neighbours of {@code index} in the
   * client's {@code revision} bound them too, even if they have been removed since.
   */
  private Run createRun(
      TextCursor cursor, RevisionCache.@Nullable Revision revision, int index, int length) {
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
    return createRun(cursor.slice().family().text, left, right, length);
  }

  private Run createRun(Text text, int @Nullable [] left, int @Nullable [] right, int length) {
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
  private List<Entry.WordChange> findUnseenChanges(Node family, RevisionCache.Revision revision) {
    List<Entry.WordChange> unseen =
        family.wordChanges.listAddedSince(revision.wordChanges(), new EntryOrder(edit.sites));
    unseen.removeIf(change -> ownChanges.contains(change.id()));
    return unseen;
  }

  /** Reverts a split of {@code head}. A boundary is never removed, so the text is copied back. */
  void joinText(Node head, Node sibling, MoveOperations moves) {
    Node node = findPrecedingMember(head, sibling);
    if (node.state != NodeState.LIVE || sibling.state != NodeState.LIVE) {
      return;
    }
    Text tail = TextSlice.of(edit.nodes, sibling).getText();
    int length = TextSlice.of(edit.nodes, node).getText().length();
    spliceText(node, length, 0, tail.getCharacters(), null);
    Text joined = TextSlice.of(edit.nodes, node).getText();
    edit.joins.add(new TextJoin(sibling.id, tail, joined.slice(length, joined.length())));
    marks.moveMarksToCopy(sibling, node.id, TextSlice.of(edit.nodes, node).start() + length);
    moves.deleteNode(sibling);
  }

  /**
   * Returns the last live member that was split off {@code head} after {@code sibling}, or else
   * {@code head}.
   */
  private Node findPrecedingMember(Node head, Node sibling) {
    LongList members = TextSlice.listMembers(edit.nodes.getTextFamily(head));
    int headIndex = members.indexOf(head.id);
    for (int index = members.indexOf(sibling.id) - 1; index > headIndex; index--) {
      Node member = edit.nodes.getNode(members.getLong(index));
      if (member.state == NodeState.LIVE) {
        return member;
      }
    }
    return head;
  }

  /** Records the changed words, drops emptied marks, and remembers how to revert the change. */
  private void finishChange(Node family, Text before) {
    List<TextDifference> splices = TextDifference.compute(before, family.text, edit.sites);
    for (TextDifference splice : splices) {
      new WordChangeRecorder(edit, family, before, splice, ownChanges).record();
    }
    addInverses(family, before, splices);
  }

  /** Also drops the marks that {@code splices} emptied; an undo restores them after their text. */
  private void addInverses(Node family, Text before, List<TextDifference> splices) {
    List<MarkOperations.ResizedMark> resized = marks.updateMarks(family, before, splices);
    long id = family.id;
    List<UndoHistory.Inverse> inverses = new ArrayList<>(splices.size());
    for (TextDifference splice : splices) {
      List<RemovedText> removed =
          RemovedText.divideByMember(
              family,
              before,
              splice.oldIndex(),
              splice.oldIndex() + splice.deleteCount(),
              edit.sites);
      Text inserted =
          family.text.slice(splice.newIndex(), splice.newIndex() + splice.insertCount());
      inverses.add(undo -> undo.texts.revertSplice(undo.getNode(id), removed, inserted));
    }
    if (resized.isEmpty()) {
      edit.inverses.addAll(inverses);
      return;
    }
    edit.inverses.add(
        undo ->
            undo.marks.restoreExtents(
                undo.getNode(id),
                resized,
                () -> inverses.reversed().forEach(inverse -> inverse.apply(undo))));
  }

  /**
   * Restores what is still missing of {@code removed}, and removes what is left of {@code
   * inserted}.
   */
  private void revertSplice(Node family, List<RemovedText> removed, Text inserted) {
    // The tail of an undone split stays as it is for a redo; its copy changes instead.
    JoinedText joined = new JoinedText(edit, undoHistory, family);
    List<Runnable> insertions = new ArrayList<>();
    for (RemovedText part : removed) {
      restoreText(family, part, joined, insertions);
    }
    Text before = family.text;
    insertions.forEach(Runnable::run);
    List<Text> targets = new ArrayList<>(List.of(inserted));
    for (TextJoin join : joined.joins) {
      for (Text target : List.copyOf(targets)) {
        targets.addAll(
            TextDifference.findCommonParts(join.source(), target, join.copy(), edit.sites));
      }
    }
    for (Text target : targets) {
      for (Text part : TextDifference.findCommonParts(before, target, before, edit.sites)) {
        removeCharacters(family, part, joined);
      }
    }
    finishChange(family, before);
  }

  /**
   * Copies the missing characters of {@code removed} that lie in {@code joined} members, and adds
   * to {@code insertions} the steps that restore the others under their old keys.
   */
  private void restoreText(
      Node family, RemovedText removed, JoinedText joined, List<Runnable> insertions) {
    Text text = removed.text();
    int[] leftKey = joined.findShownKey(removed.leftKey());
    int[] rightKey = joined.findShownKey(removed.rightKey());
    for (TextDifference splice : TextDifference.compute(family.text, text, edit.sites)) {
      int index = splice.newIndex();
      for (Run run : text.slice(index, index + splice.insertCount()).getRuns()) {
        String characters = text.substring(index, index + run.length());
        // A run that starts before a boundary may end behind it.
        int length = countUnjoined(run, joined);
        if (length > 0) {
          String head = characters.substring(0, length);
          insertions.add(() -> edit.insertText(family.id, run.key(), head, edit.createId()));
          checkOrder(family, leftKey, run.key());
          leftKey = run.getKey(length - 1);
          checkOrder(family, leftKey, rightKey);
        }
        if (length < run.length()) {
          Run rest = new Run(run.getKey(length), run.length() - length, Run.ORIGINAL_ONLY);
          leftKey = insertCopy(family, rest, characters.substring(length), leftKey, rightKey);
        }
        index += run.length();
      }
    }
  }

  /** Refuses an undo whose old keys would put the text on the wrong side of a neighbour's copy. */
  private void checkOrder(Node family, int @Nullable [] first, int @Nullable [] second) {
    if (first != null && second != null && OrderKeys.compare(first, second, edit.sites) > 0) {
      throw Arguments.createBadRequest(
          "cannot undo: the text removed from node "
              + edit.sites.unpack(family.id)
              + " cannot be restored between its neighbours, because later splits were undone");
    }
  }

  /** Removes the characters of {@code text}, except those in a {@code joined} member. */
  private void removeCharacters(Node family, Text text, @Nullable JoinedText joined) {
    for (Run run : text.getRuns()) {
      int length = joined == null ? run.length() : countUnjoined(run, joined);
      if (length > 0) {
        for (long copy : run.copies()) {
          edit.removeText(family.id, run.getSiteIndex(), run.getOffset(), length, copy);
        }
      }
    }
  }

  /** Returns the length of {@code run} without its end that lies in joined members. */
  private static int countUnjoined(Run run, JoinedText joined) {
    int length = run.length();
    while (length > 0 && joined.isJoined(run.getKey(length - 1))) {
      length--;
    }
    return length;
  }

  /**
   * Restores a run of a split-off member that has been joined: its copy is inserted instead,
   * between {@code leftKey} and {@code rightKey}. Returns the last key of the copy.
   */
  private int[] insertCopy(
      Node family,
      Run run,
      String characters,
      int @Nullable [] leftKey,
      int @Nullable [] rightKey) {
    JoinedText joined = new JoinedText(edit, undoHistory, family);
    JoinedText.Location location = joined.locateBetween(run.key(), leftKey, rightKey);
    int index = location.index();
    TextCursor cursor =
        new TextCursor(
            location.member(), TextSlice.of(family, location.member(), edit.sites), index);
    int[] left = cursor.getLeftKey();
    int[] right = cursor.getRightKey();
    // Neither key need be in the text: an undo may restore it later, under the same key.
    for (int[] lowerKey : Arrays.asList(location.lowerKey(), leftKey)) {
      if (lowerKey != null
          && OrderKeys.compare(left == null ? new int[0] : left, lowerKey, edit.sites) < 0
          && (right == null || OrderKeys.compare(lowerKey, right, edit.sites) < 0)) {
        left = lowerKey;
      }
    }
    Text before = family.text;
    edit.insertText(
        family.id, createRun(before, left, right, run.length()).key(), characters, Run.ORIGINAL);
    finishChange(family, before);
    edit.joins.add(
        new TextJoin(
            joined.findMember(run.key()),
            Text.fromRuns(characters, new Run[] {run}),
            family.text.slice(index, index + run.length())));
    return family.text.getKey(index + run.length() - 1);
  }
}
