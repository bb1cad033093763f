package keel.core.edit.text;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import keel.core.Mark;
import keel.core.Operation;
import keel.core.edit.context.Arguments;
import keel.core.edit.context.EditContext;
import keel.core.edit.context.Revision;
import keel.core.paragraph.NodeText;
import keel.core.state.Entry;
import keel.core.state.EntryKind;
import keel.core.state.Inverse;
import keel.core.state.KeyRange;
import keel.core.state.Node;
import keel.core.state.PackedIds;
import keel.core.state.Text;
import keel.core.text.MarkResizes;
import keel.core.text.Marks;
import keel.core.text.Markups;
import keel.core.text.TextRange;
import org.jspecify.annotations.Nullable;

/** Adds and removes inline markup. */
public final class MarkOperations {
  /** The keys of the first and last character of a range. */
  private record Span(Node family, int[] first, int[] last) {
    Entry.Markup createMarkup(Mark format) {
      return new Entry.Markup(
          PackedIds.NONE,
          first,
          last,
          Arguments.checkName("mark type", format.type()),
          Arguments.checkAttributes(format.attributes()));
    }
  }

  /** An erasure matters only to a concurrent edit of the same mark, so a text keeps a few. */
  private static final int MAX_ERASURE_COUNT = 64;

  private final EditContext edit;
  private final EditRevisions revisions;

  public MarkOperations(EditContext edit, EditRevisions revisions) {
    this.edit = edit;
    this.revisions = revisions;
  }

  public void addMark(Node node, Mark mark, @Nullable String revision) {
    List<Span> spans = findSpans(node, mark.from(), mark.to(), revision);
    Mark checked =
        new Mark(
            mark.from(),
            mark.to(),
            Arguments.checkName("mark type", mark.type()),
            Arguments.checkAttributes(mark.attributes()));
    if (tryHideStaleChange(node, checked, true, revision)) {
      return;
    }
    for (Span span : spans) {
      Entry.Markup markup = span.createMarkup(checked);
      if (revision == null || !hasEqualEarlierMark(span.family(), markup)) {
        insertMarkup(span.family(), markup);
      }
    }
  }

  /** Two clients of one peer have then made one change, and equal marks of one site would nest. */
  private boolean hasEqualEarlierMark(Node family, Entry.Markup markup) {
    return family.<Entry.Markup>getList(EntryKind.MARK).stream()
        .anyMatch(
            other ->
                edit.isOwnSite(other.id())
                    && !edit.isNew(other.id())
                    && Markups.haveSameValue(other, markup));
  }

  public void removeMark(Node node, int from, int to, String type, @Nullable String revision) {
    List<Span> spans = findSpans(node, from, to, revision);
    if (!tryHideStaleChange(node, new Mark(from, to, type, Map.of()), false, revision)) {
      spans.forEach(span -> removeMarks(span, type));
    }
  }

  /**
   * Gives the offsets {@code from} to {@code to} of {@code host} exactly the marks {@code
   * expected}.
   */
  void writeMarks(Node host, int from, int to, List<Mark> expected) {
    Map<Marks.Format, BitSet> coverage = Marks.computeCoverage(expected);
    // Innermost first, so that an undo restores the outermost first.
    for (Mark mark :
        Marks.sliceMarks(NodeText.of(edit.nodes, host).getMarks(edit.sites), from, to, from)
            .reversed()) {
      if (coverage
              .getOrDefault(new Marks.Format(mark.type(), mark.attributes()), new BitSet())
              .nextClearBit(mark.from())
          < mark.to()) {
        removeMark(host, mark.from(), mark.to(), mark.type(), null);
      }
    }
    List<Mark> present = new ArrayList<>(NodeText.of(edit.nodes, host).getMarks(edit.sites));
    for (Mark mark : expected) {
      if (present.stream().noneMatch(outer -> covers(outer, mark))) {
        for (Span span : findSpans(host, mark.from(), mark.to(), null)) {
          if (!new MarkResizer(edit).tryExtendElement(span.family(), span.createMarkup(mark))) {
            // Two nested exponents would be a power of a power.
            present.stream()
                .filter(inner -> covers(mark, inner) && !expected.contains(inner))
                .forEach(inner -> removeMark(host, inner.from(), inner.to(), inner.type(), null));
            present.removeIf(inner -> covers(mark, inner) && !expected.contains(inner));
            insertMarkup(span.family(), span.createMarkup(mark));
          }
        }
        present.add(mark);
      }
    }
  }

  private static boolean covers(Mark outer, Mark inner) {
    return outer.from() <= inner.from()
        && inner.to() <= outer.to()
        && outer.type().equals(inner.type())
        && outer.attributes().equals(inner.attributes());
  }

  private boolean tryHideStaleChange(
      Node node, Mark mark, boolean isAddition, @Nullable String revision) {
    return revision != null
        && revisions.hasOtherBreaks(revision)
        && new StaleMarks(edit, revisions.openRevision(node, revision))
            .tryHideChange(mark, isAddition);
  }

  /** Divides the marks that span a paragraph break at which {@code splice} inserts text. */
  public void divideMarksAtBreak(Node node, Operation.Splice splice) {
    if (splice.insert().isEmpty()) {
      return;
    }
    Revision revision = Revision.of(NodeText.of(edit.nodes, node));
    Revision.Part first = revision.parts().getFirst();
    Revision.Part last = revision.parts().getLast();
    if (splice.offset() == 0) {
      divideMarks(edit.nodes.getNode(first.family()), first.range().lower());
    }
    if (splice.offset() + splice.deleteCount() >= revision.length()) {
      divideMarks(edit.nodes.getNode(last.family()), last.range().upper());
    }
  }

  private void divideMarks(Node family, int @Nullable [] boundary) {
    if (boundary == null) {
      return;
    }
    for (Entry.Markup markup : family.<Entry.Markup>getList(EntryKind.MARK)) {
      if (edit.keys.isOrdered(markup.first(), boundary)
          && edit.keys.isOrdered(boundary, markup.last())
          && Markups.countCharacters(markup, family.text, edit.sites) > 0) {
        cutMarkup(family, markup, Markups.copyWithRange(markup, boundary, boundary));
      }
    }
  }

  /** Returns the keys between two adjacent characters that no mark reaches by an erased end. */
  KeyRange excludeMarkEnds(Node family, int @Nullable [] leftKey, int @Nullable [] rightKey) {
    int[] left = leftKey;
    int[] right = rightKey;
    List<Entry.Markup> marks = family.getList(EntryKind.MARK);
    for (Entry.Markup markup : marks) {
      if (edit.keys.isOrdered(left, markup.last())
          && edit.keys.isOrdered(markup.last(), right)
          && !edit.keys.isOrdered(leftKey, markup.first())) {
        left = markup.last();
      }
    }
    for (Entry.Markup markup : marks) {
      if (edit.keys.isOrdered(left, markup.first()) && edit.keys.isOrdered(markup.first(), right)) {
        right = markup.first();
      }
    }
    return new KeyRange(left, right);
  }

  /**
   * Removes the marks that have no character left, not even in {@code ownVersion}, so that they do
   * not capture later typing. Those without one of the {@code removed} characters belong to hidden
   * sides, and so to no undo.
   */
  void removeEmptyMarks(Node family, Text removed, Text ownVersion) {
    List<Entry.Markup> marks = family.getList(EntryKind.MARK);
    List<Entry.Markup> emptied = new ArrayList<>(0);
    for (Entry.Markup markup : marks.reversed()) {
      if (family.text.getRank(markup.first(), edit.sites)
              >= family.text.getRankAfter(markup.last(), edit.sites)
          && Markups.countCharacters(markup, ownVersion, edit.sites) <= 0
          && !removeIfDuplicate(family, markup, marks)) {
        if (Markups.countCharacters(markup, removed, edit.sites) > 0) {
          removeMarkup(family, markup);
        } else {
          edit.removeEntry(family.id, markup.id());
        }
        emptied.add(markup);
      }
    }
    // A merge nests the marks that it restores in the order of their tombstones.
    emptied.reversed().forEach(markup -> insertTombstone(family, markup));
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
        Entry.Markup range = Markups.copyWithRange(markup, span.first(), span.last());
        cutMarkup(family, markup, range);
        insertErasure(edit, family, Markups.intersectRanges(markup, range, edit.sites));
      }
    }
  }

  /** Replaces {@code markup} by its parts outside {@code range}. */
  void cutMarkup(Node family, Entry.Markup markup, Entry.Markup range) {
    removeMarkup(family, markup);
    Markups.subtractRange(markup, range, family.text, edit.sites)
        .forEach(rest -> restoreMarkup(family, rest));
  }

  /**
   * Inserts a mark that its characters had before, and so belongs to no one version of them.
   * Returns its id.
   */
  long restoreMarkup(Node family, Entry.Markup markup) {
    renewEmptyErasure(family, markup);
    insertMarkup(family, markup);
    return edit.getLatestId();
  }

  /** Restores {@code markup} on those of its characters that lack its format. */
  void restoreMissingParts(Node family, Entry.Markup markup) {
    List<Entry.Markup> missing = new ArrayList<>(List.of(markup));
    for (Entry.Markup present : family.<Entry.Markup>getList(EntryKind.MARK)) {
      Markups.eraseRange(missing, present, _ -> true, family.text, edit.sites);
    }
    if (!missing.isEmpty() && !new MarkResizer(edit).tryExtendElement(family, markup)) {
      missing.forEach(part -> restoreMarkup(family, part));
    }
  }

  void insertTombstone(Node family, Entry.Markup markup) {
    long id = edit.createId();
    edit.insertEntry(family.id, new Entry.MarkTombstone(id, markup.copy(id)));
  }

  static void insertErasure(EditContext edit, Node family, Entry.Markup erased) {
    List<Entry.MarkTombstone> erasures =
        family.<Entry.MarkTombstone>getList(EntryKind.MARK_TOMBSTONE).stream()
            .filter(each -> Markups.isErasure(each) && !MarkResizes.isRecord(each))
            .toList();
    if (erasures.size() >= MAX_ERASURE_COUNT) {
      edit.removeEntry(family.id, erasures.getFirst().id());
    }
    edit.insertEntry(family.id, Markups.createErasure(edit.createId(), erased));
  }

  /** An emptied erasure stays, to show that the new mark replaced an older one. */
  private void withdrawRemovals(Node family, Entry.Markup added) {
    for (Entry.MarkTombstone tombstone :
        family.<Entry.MarkTombstone>getList(EntryKind.MARK_TOMBSTONE)) {
      Entry.Markup removed = Markups.getRemovedMarkup(tombstone);
      if (Markups.isErasure(tombstone) && Markups.shareRange(removed, added, edit.sites)) {
        edit.removeEntry(family.id, tombstone.id());
        Markups.subtractRange(removed, added, family.text, edit.sites)
            .forEach(rest -> insertErasure(edit, family, rest));
        renewEmptyErasure(family, added);
      } else if (Markups.haveSameValue(removed, added)) {
        edit.removeEntry(family.id, tombstone.id());
        renewEmptyErasure(family, added);
      }
    }
  }

  private void renewEmptyErasure(Node family, Entry.Markup format) {
    Entry.Markup empty = Markups.copyWithRange(format, TextRange.MIN_KEY, TextRange.MIN_KEY);
    for (Entry.MarkTombstone tombstone :
        family.<Entry.MarkTombstone>getList(EntryKind.MARK_TOMBSTONE)) {
      if (Markups.haveSameValue(Markups.getRemovedMarkup(tombstone), empty)) {
        edit.removeEntry(family.id, tombstone.id());
      }
    }
    insertErasure(edit, family, empty);
  }

  /**
   * Removes {@code markup} for good if it is hidden behind an equal mark of another device.
   * Inserted again by this site, as a remainder or by an undo, the two would show as nested marks.
   */
  private boolean removeIfDuplicate(Node family, Entry.Markup markup, List<Entry.Markup> marks) {
    for (Entry.Markup other : marks) {
      if (Markups.haveSameValue(other, markup)) {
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

  void insertMarkup(Node family, Entry.Markup markup) {
    withdrawRemovals(family, markup);
    Entry.Markup inserted = markup.copy(edit.createId());
    edit.insertEntry(family.id, inserted);
    edit.inverses.add(new Inverse.RevertMark(family.id, inserted, true));
  }

  void removeMarkup(Node family, Entry.Markup markup) {
    edit.removeEntry(family.id, markup.id());
    edit.inverses.add(new Inverse.RevertMark(family.id, markup, false));
  }

  private int getDeviceId(Entry entry) {
    return edit.sites.getDeviceId(PackedIds.getSiteIndex(entry.id()));
  }
}
