package keel.core.edit;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import keel.core.Mark;
import keel.core.state.Entry;
import keel.core.state.EntryKind;
import keel.core.state.Inverse;
import keel.core.state.Node;
import keel.core.state.PackedIds;
import keel.core.state.Text;
import keel.core.tree.NodeText;
import org.jspecify.annotations.Nullable;

/** Adds and removes inline markup. */
final class MarkOperations {
  /** The keys of the first and last character of a range. */
  private record Span(Node family, int[] first, int[] last) {}

  private final EditContext edit;
  private final EditRevisions revisions;

  MarkOperations(EditContext edit, EditRevisions revisions) {
    this.edit = edit;
    this.revisions = revisions;
  }

  void addMark(Node node, Mark mark, @Nullable String revision) {
    for (Span span : findSpans(node, mark.from(), mark.to(), revision)) {
      insertMarkup(
          span,
          Arguments.checkName("mark type", mark.type()),
          Arguments.checkAttributes(mark.attributes()));
    }
  }

  void removeMark(Node node, int from, int to, String type, @Nullable String revision) {
    for (Span span : findSpans(node, from, to, revision)) {
      removeMarks(span, type);
    }
  }

  void revertMark(Node family, Entry.Markup markup, boolean wasInserted) {
    if (wasInserted) {
      removeEqualMarkup(family, markup);
    } else {
      insertMarkup(
          new Span(family, markup.first(), markup.last()), markup.type(), markup.attributes());
    }
  }

  /** Removes the marks that have no character left, so that they do not capture later typing. */
  void removeEmptyMarks(Node family) {
    List<Entry.Markup> marks = family.getList(EntryKind.MARK);
    for (Entry.Markup markup : marks.reversed()) {
      if (family.text.getRank(markup.first(), edit.sites)
              >= family.text.getRankAfter(markup.last(), edit.sites)
          && !removeIfDuplicate(family, markup, marks)) {
        removeMarkup(family, markup);
        long id = edit.createId();
        edit.insertEntry(family.id, new Entry.MarkTombstone(id, markup.copy(id)));
      }
    }
  }

  /**
   * Removes the overlapping marks of {@code type}, and marks their parts outside the span again.
   */
  private void removeMarks(Span span, String type) {
    Node family = span.family();
    Text text = family.text;
    int start = text.getRank(span.first(), edit.sites);
    int end = text.getRankAfter(span.last(), edit.sites);
    List<Entry.Markup> marks = family.getList(EntryKind.MARK);
    for (Entry.Markup markup : marks) {
      int markStart = text.getRank(markup.first(), edit.sites);
      int markEnd = text.getRankAfter(markup.last(), edit.sites);
      if (markup.type().equals(type)
          && Math.max(start, markStart) < Math.min(end, markEnd)
          && !removeIfDuplicate(family, markup, marks)) {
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
   * Removes {@code markup} for good if it is hidden behind an equal mark of another device.
   * Inserted again by this site, as a remainder or by an undo, the two would show as nested marks.
   */
  private boolean removeIfDuplicate(Node family, Entry.Markup markup, List<Entry.Markup> marks) {
    for (Entry.Markup other : marks) {
      if (hasSameValue(other, markup)) {
        boolean isDuplicate = getDeviceId(other) != getDeviceId(markup);
        if (isDuplicate) {
          edit.removeEntry(family.id, markup.id());
        }
        return isDuplicate;
      }
    }
    return false;
  }

  /**
   * Returns one span for each sequence of adjacent key ranges. Keys do not change, so the range of
   * an old revision needs no further transformation.
   */
  private List<Span> findSpans(Node node, int from, int to, @Nullable String revisionName) {
    Revision revision = revisions.openRevision(node, revisionName);
    Arguments.checkMarkRange(revision, from, to);
    List<Span> spans = new ArrayList<>(1);
    Revision.Part previous = null;
    boolean extendsSpan = false;
    for (Revision.Part part : revision.parts()) {
      extendsSpan &=
          previous != null
              && previous.family() == part.family()
              && NodeText.areAdjacent(previous.range(), part.range());
      if (part.getIndex(from) < part.getIndex(to)) {
        Text text = part.familyText();
        int[] first = extendsSpan ? spans.removeLast().first() : text.getKey(part.getIndex(from));
        spans.add(
            new Span(edit.nodes.getNode(part.family()), first, text.getKey(part.getIndex(to) - 1)));
        extendsSpan = true;
      }
      previous = part;
    }
    return spans;
  }

  private void insertMarkup(Span span, String type, Map<String, String> attributes) {
    Entry.Markup inserted =
        new Entry.Markup(edit.createId(), span.first(), span.last(), type, attributes);
    edit.insertEntry(span.family().id, inserted);
    edit.inverses.add(new Inverse.RevertMark(span.family().id, inserted, true));
  }

  private void removeMarkup(Node family, Entry.Markup markup) {
    edit.removeEntry(family.id, markup.id());
    edit.inverses.add(new Inverse.RevertMark(family.id, markup, false));
  }

  /** Matches by value, as a redo inserts the markup under a new id. */
  private void removeEqualMarkup(Node family, Entry.Markup expected) {
    for (Entry.Markup markup : family.<Entry.Markup>getList(EntryKind.MARK).reversed()) {
      if (hasSameValue(markup, expected)) {
        removeMarkup(family, markup);
        return;
      }
    }
  }

  private int getDeviceId(Entry entry) {
    return edit.sites.getDeviceId(PackedIds.getSiteIndex(entry.id()));
  }

  private static boolean hasSameValue(Entry.Markup first, Entry.Markup second) {
    return first.type().equals(second.type())
        && first.attributes().equals(second.attributes())
        && Arrays.equals(first.first(), second.first())
        && Arrays.equals(first.last(), second.last());
  }
}
