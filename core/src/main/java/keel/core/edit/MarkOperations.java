package keel.core.edit;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import keel.core.Mark;
import keel.core.state.Entry;
import keel.core.state.EntryKind;
import keel.core.state.Node;
import keel.core.state.PackedIds;
import keel.core.state.Text;
import keel.core.tree.TextDifference;
import keel.core.tree.TextSlice;
import org.jspecify.annotations.Nullable;

/** Adds and removes inline markup. */
final class MarkOperations {
  /** The keys of the first and last character of a range. */
  private record Span(Node family, int[] first, int[] last) {}

  /** A mark whose first or last character a change of the text has removed or replaced. */
  record ResizedMark(Entry.Markup markup, MarkExtent before, MarkExtent after) {}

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
    JoinedText joined = findJoins(family);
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
        MarkExtent head = MarkExtent.ofRange(text, markStart, start, joined::isJoined);
        if (head != null) {
          insertMarkup(new Span(family, markup.first(), head.last()), type, markup.attributes());
        }
        MarkExtent tail = MarkExtent.ofRange(text, end, markEnd, joined::isJoined);
        if (tail != null) {
          insertMarkup(new Span(family, tail.first(), markup.last()), type, markup.attributes());
        }
      }
    }
  }

  /**
   * Moves each end of a mark in {@code member} to the copy of its text, which a join has inserted
   * into {@code target}, at {@code copyIndex} of the family's text. A mark with both ends in {@code
   * member} also stays there, for a restore.
   */
  void moveMarksToCopy(Node member, long target, int copyIndex) {
    TextSlice slice = TextSlice.of(edit.nodes, member);
    Node family = slice.family();
    int copyDistance = slice.start() - copyIndex;
    JoinedText joined = findJoins(family);
    List<Entry.Markup> marks = family.getList(EntryKind.MARK);
    for (Entry.Markup markup : marks) {
      int start = family.text.getRank(markup.first(), edit.sites);
      int end = family.text.getRankAfter(markup.last(), edit.sites);
      boolean movesFirst = joined.findMember(markup.first()) == member.id;
      boolean movesLast = joined.findMember(markup.last()) == member.id;
      // The key of a removed character may lie between the copy and the boundary.
      boolean missesCopy = copyIndex < start && joined.findMember(markup.first()) == target;
      boolean coversCopy = copyIndex < end && joined.findMember(markup.last()) == target;
      boolean overlapsTail = Math.max(start, slice.start()) < Math.min(end, slice.end());
      if (!(movesFirst || movesLast || missesCopy || coversCopy || overlapsTail)
          || joined.isJoined(markup.first())) {
        continue;
      }
      if (missesCopy) {
        start = copyIndex;
      } else if (movesFirst && start < slice.end()) {
        start -= copyDistance;
      }
      if (coversCopy) {
        end = copyIndex;
      } else if (movesLast) {
        end -= copyDistance;
      }
      Predicate<int[]> isHidden =
          key -> joined.isJoined(key) || joined.findMember(key) == member.id;
      MarkExtent moved = MarkExtent.ofRange(family.text, start, end, isHidden);
      if (MarkExtent.ofKeys(markup).hasSameKeys(moved)
          || removeIfDuplicate(family, markup, marks)) {
        continue;
      }
      if (!(movesFirst && movesLast)) {
        removeMarkup(family, markup);
      }
      insertAtExtent(family, markup, moved);
    }
  }

  /**
   * Removes the marks in which the {@code splices} of {@code before} left no character, so that
   * they do not capture later typing. Returns the other marks whose extent changed.
   */
  List<ResizedMark> updateMarks(Node family, Text before, List<TextDifference> splices) {
    List<Entry.Markup> marks = family.getList(EntryKind.MARK);
    if (marks.isEmpty()) {
      return List.of();
    }
    JoinedText joined = findJoins(family);
    List<ResizedMark> resized = new ArrayList<>();
    for (Entry.Markup markup : marks.reversed()) {
      int start = family.text.getRank(markup.first(), edit.sites);
      int end = family.text.getRankAfter(markup.last(), edit.sites);
      boolean isUnchanged =
          joined.joins.isEmpty()
              ? start < end && !touchesIndex(splices, start) && !touchesIndex(splices, end)
              : joined.isJoined(markup.first());
      if (isUnchanged) {
        continue;
      }
      MarkExtent old = findExtent(before, markup, joined);
      MarkExtent current = MarkExtent.ofRange(family.text, start, end, joined::isJoined);
      if (current == null && !removeIfDuplicate(family, markup, marks)) {
        removeMarkup(family, markup, old);
      } else if (current != null && !current.hasSameKeys(old)) {
        resized.add(new ResizedMark(markup, old, current));
      }
    }
    return resized;
  }

  private static boolean touchesIndex(List<TextDifference> splices, int index) {
    for (TextDifference splice : splices) {
      if (splice.newIndex() <= index && index <= splice.newIndex() + splice.insertCount()) {
        return true;
      }
    }
    return false;
  }

  /**
   * Runs {@code revertText}, and gives the {@code resized} marks their earlier extents. Their own
   * keys do that, unless an undone split has replaced characters by copies.
   */
  void restoreExtents(Node family, List<ResizedMark> resized, Runnable revertText) {
    Map<Entry.Markup, MarkExtent> expected = new LinkedHashMap<>();
    if (!findJoins(family).joins.isEmpty()) {
      for (ResizedMark mark : resized) {
        Entry.Markup found =
            findMarkup(family, mark.markup(), mark.after(), other -> !expected.containsKey(other));
        if (found != null) {
          expected.put(found, mark.before());
        }
      }
    }
    revertText.run();
    expected.forEach(
        (markup, before) -> {
          MarkExtent extent = followJoins(family, before);
          // The mark is gone if it covered only characters that revertText has removed.
          if (!family.getList(EntryKind.MARK).contains(markup)) {
            insertAtExtent(family, markup, extent);
          } else if (extent != null && !extent.hasSameKeys(MarkExtent.ofKeys(markup))) {
            removeMarkup(family, markup);
            insertAtExtent(family, markup, extent);
          }
        });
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
    MarkExtent extent = findExtent(span.family().text, inserted, findJoins(span.family()));
    edit.inverses.add(undo -> undo.marks.removeEqualMarkup(undo.getNode(family), inserted, extent));
  }

  /** Inserts a mark with the type and attributes of {@code markup}, unless the extent is null. */
  private void insertAtExtent(Node family, Entry.Markup markup, @Nullable MarkExtent extent) {
    if (extent != null) {
      insertMarkup(
          new Span(family, extent.first(), extent.last()), markup.type(), markup.attributes());
    }
  }

  private void removeMarkup(Node family, Entry.Markup markup) {
    removeMarkup(family, markup, findExtent(family.text, markup, findJoins(family)));
  }

  private void removeMarkup(Node family, Entry.Markup markup, MarkExtent extent) {
    long id = family.id;
    edit.removeEntry(id, markup.id());
    edit.inverses.add(undo -> undo.marks.restoreMarkup(undo.getNode(id), markup, extent));
  }

  private void restoreMarkup(Node family, Entry.Markup markup, MarkExtent extent) {
    boolean hasJoins = !findJoins(family).joins.isEmpty();
    insertAtExtent(
        family, markup, hasJoins ? followJoins(family, extent) : MarkExtent.ofKeys(markup));
  }

  /**
   * Matches by value, as a redo inserts the markup under a new id. A join also changes its keys; it
   * is then found by the {@code extent} that it was inserted with.
   */
  private void removeEqualMarkup(Node family, Entry.Markup expected, MarkExtent extent) {
    if (!findJoins(family).isJoined(expected.first())) {
      for (Entry.Markup markup : family.<Entry.Markup>getList(EntryKind.MARK).reversed()) {
        if (hasSameValue(markup, expected)
            && MarkExtent.ofKeys(markup).hasSameKeys(MarkExtent.ofKeys(expected))) {
          removeMarkup(family, markup);
          return;
        }
      }
    }
    if (!family.hasKind(EntryKind.TEXT_BOUNDARY)) {
      return;
    }
    Entry.Markup moved =
        findMarkup(
            family,
            expected,
            extent,
            other -> edit.keys.isOwnSite(PackedIds.getSiteIndex(other.id())));
    if (moved != null) {
      removeMarkup(family, moved);
    }
  }

  /** Returns a mark with the value of {@code expected} that shows {@code extent}, or its copy. */
  private Entry.@Nullable Markup findMarkup(
      Node family, Entry.Markup expected, MarkExtent extent, Predicate<Entry.Markup> filter) {
    JoinedText joined = findJoins(family);
    MarkExtent shown = followJoins(family, extent);
    Entry.Markup found = null;
    for (Entry.Markup markup : family.<Entry.Markup>getList(EntryKind.MARK)) {
      if (hasSameValue(markup, expected)
          && filter.test(markup)
          && findExtent(family.text, markup, joined).hasSameKeys(shown)) {
        // Of nested marks that show the same characters, the one with the expected keys is meant.
        if (MarkExtent.ofKeys(markup).hasSameKeys(MarkExtent.ofKeys(expected))) {
          return markup;
        }
        found = markup;
      }
    }
    return found;
  }

  private static boolean hasSameValue(Entry.Markup first, Entry.Markup second) {
    return first.type().equals(second.type()) && first.attributes().equals(second.attributes());
  }

  /** Returns the extent of {@code markup} in {@code text}, or its own keys if it shows nothing. */
  private MarkExtent findExtent(Text text, Entry.Markup markup, JoinedText joined) {
    int start = text.getRank(markup.first(), edit.sites);
    int end = text.getRankAfter(markup.last(), edit.sites);
    MarkExtent extent = MarkExtent.ofRange(text, start, end, joined::isJoined);
    return extent != null ? extent : MarkExtent.ofKeys(markup);
  }

  /** Returns what is shown of {@code extent}, itself or as a copy, or null if nothing is. */
  private @Nullable MarkExtent followJoins(Node family, MarkExtent extent) {
    JoinedText joined = findJoins(family);
    int start = joined.locateKey(extent.first(), false).index();
    int end = joined.locateKey(extent.last(), true).index();
    return MarkExtent.ofRange(family.text, start, end, joined::isJoined);
  }

  private JoinedText findJoins(Node family) {
    return new JoinedText(edit, undoHistory, family);
  }
}
