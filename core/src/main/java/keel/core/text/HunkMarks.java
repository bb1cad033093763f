package keel.core.text;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import keel.core.Mark;
import keel.core.state.Entry;
import keel.core.state.EntryKind;
import keel.core.state.HiddenSide;
import keel.core.state.Node;
import keel.core.state.PackedIds;
import keel.core.state.SiteTable;
import org.jspecify.annotations.Nullable;

/** Finds the marks that the author of one version of a hunk had. */
record HunkMarks(List<Cell> hunk, Heads heads, SiteTable sites) {
  /** Returns the marks of {@code cells}, which {@code branch} has, with offsets in their text. */
  List<Mark> renderMarks(List<Cell> cells, Branch branch) {
    Map<Long, List<Entry.Markup>> marksByFamily = new HashMap<>();
    Map<Entry.Markup, Mark> marks = new LinkedHashMap<>();
    int offset = 0;
    for (Cell cell : cells) {
      Node family = cell.range.family();
      for (Entry.Markup markup :
          marksByFamily.computeIfAbsent(family.id, _ -> listMarks(family, branch))) {
        int from = offset + cell.text.getRank(markup.first(), sites);
        int to = offset + cell.text.getRankAfter(markup.last(), sites);
        if (from < to) {
          marks.merge(
              markup,
              new Mark(from, to, markup.type(), markup.attributes()),
              (start, end) -> new Mark(start.from(), end.to(), end.type(), end.attributes()));
        }
      }
      offset += cell.render().length();
    }
    return List.copyOf(marks.values());
  }

  /**
   * Returns whether {@code markup} lies within the hunk, and its author added it to another version
   * than that of {@code branch}: after a change of the hunk that the branch lacks.
   */
  boolean isOfOtherVersion(Node family, Entry.Markup markup, Branch branch) {
    if (hunk.stream()
        .flatMap(cell -> cell.listChanges().stream())
        .noneMatch(
            change ->
                change.isAuthored()
                    && PackedIds.getSiteIndex(change.id()) == PackedIds.getSiteIndex(markup.id())
                    && change.id() < markup.id()
                    && !branch.hasSeen(change))) {
      return false;
    }
    int count =
        hunk.stream()
            .filter(cell -> cell.isStored && cell.range.family().id == family.id)
            .mapToInt(cell -> Markups.countCharacters(markup, cell.text, sites))
            .sum();
    // An undo adds an older mark again, and so does a removal of a part of it.
    return count > 0
        && MarkResizes.listRanges(family).stream()
            .noneMatch(range -> Markups.shareRange(range, markup, sites))
        && count == Markups.countCharacters(markup, family.text, sites)
        && family.<Entry.MarkTombstone>getList(EntryKind.MARK_TOMBSTONE).stream()
            .noneMatch(
                each ->
                    Markups.haveSameFormat(Markups.getRemovedMarkup(each), markup)
                        && (Markups.haveSameValue(each.markup(), markup)
                            || !heads.getChange(family, each.id()).isSeenBy(branch.head())))
        && hunk.stream()
            .noneMatch(
                cell ->
                    cell.isIn(branch)
                        && cell.isRemovedOrRestored()
                        && Markups.countCharacters(markup, cell.text, sites) > 0);
  }

  private List<Entry.Markup> listMarks(Node family, Branch branch) {
    List<Entry.Markup> marks = new ArrayList<>(family.getList(EntryKind.MARK));
    marks.removeIf(markup -> isOfOtherVersion(family, markup, branch));
    for (Entry.MarkTombstone tombstone :
        family.<Entry.MarkTombstone>getList(EntryKind.MARK_TOMBSTONE)) {
      if (!heads.getChange(family, tombstone.id()).isSeenBy(branch.head())
          && !Markups.isErasure(tombstone)
          && marks.stream().noneMatch(other -> Markups.haveSameValue(other, tombstone.markup()))) {
        marks.add(tombstone.markup());
      }
    }
    MarkBackups.listLostMarks(family, sites).forEach(lost -> Markups.addIfAbsent(marks, lost));
    addHiddenMarks(family, branch, marks);
    ResizedMark.listAll(family, heads, sites).forEach(mark -> mark.selectVersion(marks, branch));
    DisputedMark.listAll(family, heads, sites)
        .forEach(mark -> mark.setPresent(marks, mark.isIn(branch)));
    return marks;
  }

  /**
   * Adds the marks of the stored sides that {@code branch} continues, unless {@code marks} has
   * them.
   */
  void addHiddenMarks(Node family, Branch branch, List<Entry.Markup> marks) {
    LongSet hiddenAuthors = null;
    for (Entry.TextSides entry : heads.listDisputedSides(family)) {
      for (HiddenSide side : entry.sides()) {
        if (side.marks().isEmpty()
            || heads.getChange(family, entry.winner()).isSeenBy(branch.head())
            || !heads.getChange(family, side.author()).isSeenBy(branch.head())) {
          continue;
        }
        if (hiddenAuthors == null) {
          hiddenAuthors = findHiddenAuthors(family, branch);
        }
        if (hiddenAuthors.contains(side.author())) {
          continue;
        }
        for (Mark mark : side.marks()) {
          int[] first = findKey(family, side, mark.from());
          int[] last = findKey(family, side, mark.to() - 1);
          if (first != null && last != null) {
            Entry.Markup markup =
                new Entry.Markup(entry.id(), first, last, mark.type(), mark.attributes());
            if (marks.stream().noneMatch(other -> Markups.shareRange(other, markup, sites))
                && !DisputedMark.isRemovedIn(branch, family, markup, heads, sites)
                && hunk.stream()
                    .anyMatch(
                        cell ->
                            cell.isIn(branch)
                                && cell.range.family().id == family.id
                                && Markups.countCharacters(markup, cell.text, sites) > 0)) {
              marks.add(markup);
            }
          }
        }
      }
    }
  }

  /** Returns the authors of the sides that an entry hides which {@code branch} has seen. */
  private LongSet findHiddenAuthors(Node family, Branch branch) {
    LongSet authors = new LongOpenHashSet();
    for (Entry.TextSides entry : family.<Entry.TextSides>getList(EntryKind.TEXT_SIDE)) {
      if (heads.getChange(family, entry.id()).isSeenBy(branch.head())) {
        entry.sides().forEach(side -> authors.add(side.author()));
      }
    }
    return authors;
  }

  private static int @Nullable [] findKey(Node family, HiddenSide side, int offset) {
    for (HiddenSide.Source source : side.sources()) {
      int index = offset - source.offset();
      if (source.family() == family.id && 0 <= index && index < source.run().length()) {
        return source.run().getKey(index);
      }
    }
    return null;
  }
}
