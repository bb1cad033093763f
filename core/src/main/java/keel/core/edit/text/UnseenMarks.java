package keel.core.edit.text;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import keel.core.InvalidOperationException;
import keel.core.Mark;
import keel.core.Operation;
import keel.core.edit.context.Arguments;
import keel.core.edit.context.BaseVersion;
import keel.core.edit.context.EditContext;
import keel.core.edit.context.Revision;
import keel.core.paragraph.NodeText;
import keel.core.state.Entry;
import keel.core.state.HiddenSide;
import keel.core.state.Node;
import keel.core.state.Text;
import keel.core.text.MarkChange;
import keel.core.text.Marks;
import keel.core.text.Markups;
import keel.core.text.Patch;
import keel.core.text.Words;
import org.jspecify.annotations.Nullable;

/** The {@link MarkChange mark changes} at a splice that its author has not seen. */
public record UnseenMarks(EditContext edit, EditRevisions revisions, MarkOperations marks) {
  private record ChangedNumber(int from, int to, String text) {}

  /**
   * Call it before {@code splice} is applied. Each number that it changes, or whose sentence it
   * changes, gets the marks that its author saw. Other marks become a hidden side.
   */
  public void hideChanges(Node node, Operation.Splice splice) {
    if (splice.marks() == null) {
      return;
    }
    NodeText current = NodeText.of(edit.nodes, node);
    if (current.listMarkChanges().isEmpty()) {
      return;
    }
    String characters = current.getCharacters();
    List<Mark> currentMarks = current.getMarks(edit.sites);
    for (ChangedNumber number : listChangedNumbers(node, splice)) {
      List<Mark> seenMarks = Marks.sliceMarks(splice.marks(), number.from, number.to, 0);
      // Opening the revision stores a merge, which a splice with a cursor avoids.
      if (hasOtherMarks(characters, currentMarks, number.text, seenMarks)) {
        Revision revision = revisions.openRevision(node, splice.revision());
        hideChange(TextLocation.ofOffset(edit.nodes, revision, number.to), number.text, seenMarks);
      }
    }
  }

  /**
   * Refuses a {@code splice} without marks that changes a number, or its sentence, unless its
   * revision or {@code base} has each mark change: its author's value is unknown. Call it before
   * any operation of the edit.
   */
  public void checkRevision(Operation.Splice splice, @Nullable BaseVersion base) {
    if (splice.marks() != null || splice.revision() == null) {
      return;
    }
    Node node = edit.getNode(splice.node());
    NodeText current = NodeText.of(edit.nodes, node);
    if (!current.hasMarkChangesOf(splice.revision(), edit.sites)
        && (base == null
            || !current.listMarkChanges().stream()
                .allMatch(change -> base.containsId(change.markup().id())))
        && !listChangedNumbers(node, splice).isEmpty()) {
      throw new InvalidOperationException(
          InvalidOperationException.Code.STALE_REVISION,
          "the marks of a number in node "
              + splice.node()
              + " have changed since revision '"
              + splice.revision()
              + "'; read the node again, or send marks");
    }
  }

  /**
   * Refuses a {@code splice} with neither marks nor a revision that changes a number whose marks
   * another author has changed, unless {@code base} has that change. Call it before {@code splice}.
   */
  public void checkUnversioned(Operation.Splice splice, @Nullable BaseVersion base) {
    if (!splice.mayBeOutdated() || splice.marks() != null || splice.revision() != null) {
      return;
    }
    Node node = edit.getNode(splice.node());
    NodeText text = NodeText.of(edit.nodes, node);
    List<MarkChange> changes = text.listMarkChanges();
    changes.removeIf(
        change ->
            edit.requestingAuthor.test(change.markup().id())
                || (base != null && base.containsId(change.markup().id())));
    for (ChangedNumber number :
        changes.isEmpty() ? List.<ChangedNumber>of() : listChangedNumbers(node, splice)) {
      boolean isErased =
          splice.offset() <= number.from
              && number.to <= splice.offset() + splice.deleteCount()
              && !Words.hasDigit(splice.insert());
      if (splice.offset() <= number.to
          && number.from <= splice.offset() + splice.deleteCount()
          && !isErased
          && !computePartialCoverage(text.getMarks(edit.sites), number.from, number.to).isEmpty()) {
        throw new InvalidOperationException(
            InvalidOperationException.Code.STALE_REVISION,
            "another author has marked a part of the number '"
                + number.text
                + "' in node "
                + splice.node()
                + "; read the node, and send its revision or marks");
      }
    }
  }

  private List<ChangedNumber> listChangedNumbers(Node node, Operation.Splice splice) {
    String seen = revisions.readCharacters(node, splice.revision()).toString();
    Arguments.checkRange(seen, splice.offset(), (long) splice.offset() + splice.deleteCount());
    int spliceEnd = splice.offset() + splice.deleteCount();
    SentenceContext words = SentenceContext.of(seen, splice.offset(), spliceEnd);
    List<ChangedNumber> numbers = new ArrayList<>();
    for (int from = splice.offset() - words.before().length(), to;
        from < spliceEnd + words.after().length();
        from = to + 1) {
      to = Words.findEnd(seen, from);
      String word = seen.substring(from, to);
      if (Words.hasDigit(word) && isChanged(seen, from, to, splice)) {
        numbers.add(new ChangedNumber(from, to, word));
      }
    }
    return numbers;
  }

  /**
   * Returns whether {@code splice} changes the number {@code from} to {@code to}, or replaces
   * another word.
   */
  private static boolean isChanged(String seen, int from, int to, Operation.Splice splice) {
    int spliceEnd = splice.offset() + splice.deleteCount();
    int start = Words.findStart(seen, splice.offset());
    int end = Words.findEnd(seen, spliceEnd);
    String oldText = seen.substring(start, end);
    String newText =
        seen.substring(start, splice.offset()) + splice.insert() + seen.substring(spliceEnd, end);
    String number = seen.substring(from, to);
    if (start <= from && to <= end) {
      return !Words.split(newText).contains(number);
    }
    return !Words.split(newText).containsAll(Words.split(oldText));
  }

  /** Returns whether an occurrence of {@code number} in {@code text} is another value. */
  private static boolean hasOtherMarks(
      String text, List<Mark> textMarks, String number, List<Mark> numberMarks) {
    Map<Marks.Format, BitSet> expected = computePartialCoverage(numberMarks, 0, number.length());
    for (int from = text.indexOf(number); from >= 0; from = text.indexOf(number, from + 1)) {
      if (!expected.equals(computePartialCoverage(textMarks, from, from + number.length()))) {
        return true;
      }
    }
    return false;
  }

  /** Omits attributes, and the types that cover all offsets from {@code from} to {@code to}. */
  private static Map<Marks.Format, BitSet> computePartialCoverage(
      List<Mark> all, int from, int to) {
    Map<Marks.Format, BitSet> coverage =
        Marks.computeCoverage(
            Marks.sliceMarks(all, from, to, 0).stream()
                .map(mark -> new Mark(mark.from(), mark.to(), mark.type(), Map.of()))
                .toList());
    coverage.values().removeIf(offsets -> offsets.cardinality() == to - from);
    return coverage;
  }

  private void hideChange(TextLocation end, String number, List<Mark> seenMarks) {
    Node host = edit.nodes.getNode(end.text().node());
    SideReader reader = SideReader.of(NodeText.of(edit.nodes, host), edit.sites);
    int to = end.offset();
    int from = Math.max(0, to - number.length());
    Revision.Part part = reader.text().findPartEndingAt(to);
    Text keys = part.familyText().slice(part.getIndex(from), part.getIndex(to));
    List<MarkChange> changes = MarkChange.listAll(edit.nodes.getNode(part.family()));
    changes.removeIf(each -> Markups.countCharacters(each.markup(), keys, edit.sites) == 0);
    if (changes.isEmpty()) {
      return;
    }
    HiddenSide side = reader.readSide(changes.getLast().markup().id(), from, to);
    if (Words.findStart(reader.text(), to) == from
        && Words.findEnd(reader.text(), to) == to
        && hasOtherMarks(side.text(), side.marks(), number, seenMarks)) {
      Patch.Item<Entry.TextSides> item =
          SideRanges.createEntry(edit, reader.text(), from, to, edit.createId(), List.of(side));
      new SideOperations(edit).setSideOpen(edit.nodes.getNode(item.family()), item.content(), true);
      marks.writeMarks(host, from, to, Marks.sliceMarks(seenMarks, 0, number.length(), from));
    }
  }
}
