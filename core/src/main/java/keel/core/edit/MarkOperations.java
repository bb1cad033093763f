package keel.core.edit;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import keel.core.Mark;
import keel.core.state.Entry;
import keel.core.state.EntryKind;
import keel.core.state.Node;
import keel.core.state.OrderKeys;
import keel.core.state.PackedIds;
import keel.core.state.Text;
import keel.core.tree.TextSlice;
import org.jspecify.annotations.Nullable;

/** Adds and removes inline markup. */
final class MarkOperations {
  /** The keys of the first and last character of a range. */
  private record Span(Node family, int[] first, int[] last) {}

  private final EditContext edit;
  private final RevisionCache revisions;
  private final UndoHistory undoHistory;

  MarkOperations(EditContext edit, RevisionCache revisions, UndoHistory undoHistory) {
    this.undoHistory = undoHistory;
    this.edit = edit;
    this.revisions = revisions;
  }

  void addMark(Node node, Mark mark, @Nullable String revision) {
    Span span = findSpan(node, mark.from(), mark.to(), revision);
    insertMarkup(
        span,
        Arguments.checkName("mark type", mark.type()),
        Arguments.checkAttributes(mark.attributes()));
  }

  /**
   * Removes the overlapping marks of {@code type}, and marks their parts outside the range again.
   */
  void removeMark(Node node, int from, int to, String type, @Nullable String revision) {
    Span span = findSpan(node, from, to, revision);
    Node family = span.family();
    Text text = family.text;
    int start = text.getRank(span.first(), edit.sites);
    int end = text.getRankAfter(span.last(), edit.sites);
    List<Entry.Markup> marks = family.getList(EntryKind.MARK);
    for (Entry.Markup markup : marks) {
      int markStart = text.getRank(markup.first(), edit.sites);
      int markEnd = text.getRankAfter(markup.last(), edit.sites);
      if (markup.type().equals(type) && Math.max(start, markStart) < Math.min(end, markEnd)) {
        if (removeIfDuplicate(family, markup, marks)) {
          continue;
        }
        removeMarkup(family, markup);
        if (markStart < start) {
          insertMarkup(
              new Span(family, markup.first(), text.getKey(start - 1)), type, markup.attributes());
        }
        if (end < markEnd) {
          insertMarkup(
              new Span(family, text.getKey(end), markup.last()), type, markup.attributes());
        }
      }
    }
  }

  /**
   * Prepares the join of {@code member}: returns its marks, with a negative start for one that
   * begins before it. Such a mark is removed, because it would cover all of the copy.
   */
  List<Mark> cutMarksAtStart(Node member) {
    TextSlice slice = TextSlice.of(edit.nodes, member);
    Node family = slice.family();
    int[] boundary = Objects.requireNonNull(slice.range().lower());
    List<Mark> crossing = new ArrayList<>();
    List<Entry.Markup> marks = family.getList(EntryKind.MARK);
    for (Entry.Markup markup : marks) {
      int end = family.text.getRankAfter(markup.last(), edit.sites);
      if (OrderKeys.compare(markup.first(), boundary, edit.sites) < 0
          && OrderKeys.compare(boundary, markup.last(), edit.sites) < 0
          && end <= slice.end()
          && !removeIfDuplicate(family, markup, marks)) {
        int start = family.text.getRank(markup.first(), edit.sites);
        removeMarkup(family, markup);
        crossing.add(
            new Mark(
                start - slice.start(), end - slice.start(), markup.type(), markup.attributes()));
      }
    }
    crossing.addAll(TextSlice.of(edit.nodes, member).getMarks(edit.sites));
    return crossing;
  }

  /** Removes the marks that have no character left, so that they do not capture later typing. */
  void removeEmptyMarks(Node family) {
    List<Entry.Markup> marks = family.getList(EntryKind.MARK);
    for (Entry.Markup markup : marks.reversed()) {
      if (family.text.getRank(markup.first(), edit.sites)
              == family.text.getRankAfter(markup.last(), edit.sites)
          && !removeIfDuplicate(family, markup, marks)) {
        removeMarkup(family, markup);
      }
    }
  }

  /**
   * Removes {@code markup} for good if it is hidden behind an equal mark of another site. Inserted
   * again by this site, as a remainder or by an undo, the two would show as nested marks.
   */
  private boolean removeIfDuplicate(Node family, Entry.Markup markup, List<Entry.Markup> marks) {
    for (Entry.Markup other : marks) {
      if (other.type().equals(markup.type())
          && other.attributes().equals(markup.attributes())
          && family.text.getRank(other.first(), edit.sites)
              == family.text.getRank(markup.first(), edit.sites)
          && family.text.getRankAfter(other.last(), edit.sites)
              == family.text.getRankAfter(markup.last(), edit.sites)) {
        boolean isDuplicate =
            PackedIds.getSiteIndex(other.id()) != PackedIds.getSiteIndex(markup.id());
        if (isDuplicate) {
          edit.removeEntry(family.id, markup.id());
        }
        return isDuplicate;
      }
    }
    return false;
  }

  /** Keys do not change, so the range of an old revision needs no further transformation. */
  private Span findSpan(Node node, int from, int to, @Nullable String revisionName) {
    TextSlice slice = TextSlice.of(edit.nodes, node);
    RevisionCache.Revision revision = revisions.getRevision(node.id, slice, revisionName);
    Arguments.checkMarkRange(revision, from, to);
    return new Span(
        slice.family(),
        revision.familyText().getKey(revision.start() + from),
        revision.familyText().getKey(revision.start() + to - 1));
  }

  private void insertMarkup(Span span, String type, Map<String, String> attributes) {
    Entry.Markup inserted =
        new Entry.Markup(edit.createId(), span.first(), span.last(), type, attributes);
    long family = span.family().id;
    edit.insertEntry(family, inserted);
    edit.inverses.add(undo -> undo.marks.removeEqualMarkup(undo.getNode(family), inserted));
  }

  private void removeMarkup(Node family, Entry.Markup markup) {
    long id = family.id;
    edit.removeEntry(id, markup.id());
    edit.inverses.add(undo -> undo.marks.restoreMarkup(undo.getNode(id), markup));
  }

  private void restoreMarkup(Node family, Entry.Markup markup) {
    Span span = followJoins(family, markup);
    if (span != null) {
      insertMarkup(span, markup.type(), markup.attributes());
    }
  }

  /** Matches by value, as a redo inserts the markup under a new id. */
  private void removeEqualMarkup(Node family, Entry.Markup expected) {
    Span span = followJoins(family, expected);
    for (Entry.Markup markup : family.<Entry.Markup>getList(EntryKind.MARK).reversed()) {
      if (span != null
          && markup.type().equals(expected.type())
          && markup.attributes().equals(expected.attributes())
          && Arrays.equals(markup.first(), span.first())
          && Arrays.equals(markup.last(), span.last())) {
        removeMarkup(family, markup);
        return;
      }
    }
  }

  /** Returns the keys of {@code markup} or, if its text has been copied, of the copy, if any. */
  private @Nullable Span followJoins(Node family, Entry.Markup markup) {
    JoinedText joined = new JoinedText(edit, undoHistory, family);
    if (!joined.isJoined(markup.last())) {
      return new Span(family, markup.first(), markup.last());
    }
    int start = joined.locateKey(markup.first(), false).index();
    int end = joined.locateKey(markup.last(), true).index();
    return start < end
        ? new Span(family, family.text.getKey(start), family.text.getKey(end - 1))
        : null;
  }
}
