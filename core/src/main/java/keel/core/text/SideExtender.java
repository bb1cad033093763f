package keel.core.text;

import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import keel.core.state.Entry.TextSides;
import keel.core.state.EntryKind;
import keel.core.state.HiddenSide;
import keel.core.state.Node;
import keel.core.state.OrderKeys;
import keel.core.state.SiteTable;

/**
 * Extends a stored side that is only a part of a sentence with a digit, if an author who had not
 * seen that side has changed the rest. Such a side dates from format 3, or from before its sentence
 * had a digit. Any side is extended over the next word if such an author has removed the space
 * between them.
 */
record SideExtender(List<Cell> cells, List<Hunk> hunks, Heads heads, SiteTable sites) {
  /** Bounds the work of a merge in a paragraph whose conflicts nobody resolves. */
  private static final int MAX_ENTRY_COUNT = 8;

  void extendSides(Node family, Patch patch) {
    SideIndex index = null;
    for (TextSides entry :
        family.<TextSides>getList(EntryKind.TEXT_SIDE).stream()
            .filter(each -> !each.isClosed() && each.upperFamily() == family.id)
            .filter(each -> !heads.getChange(family, each.id()).isCommon())
            .limit(MAX_ENTRY_COUNT)
            .toList()) {
      BitSet viewers = heads.getChange(family, entry.id()).getViewers(heads.size());
      index = index == null ? new SideIndex(family) : index;
      TextSides open = entry.withSides(index.listOpenSides(entry));
      TextSides extended = extendEntry(family, open, viewers);
      if (!extended.sides().equals(open.sides())
          && patch.removedEntries().stream().noneMatch(item -> item.content().id() == entry.id())) {
        patch.removedEntries().add(new Patch.Item<>(family.id, entry));
        patch.insertedEntries().add(new Patch.Item<>(family.id, extended));
      }
    }
  }

  /** Returns {@code entry} with the rest of its sentence as the heads {@code viewers} have it. */
  TextSides extendEntry(Node family, TextSides entry, BitSet viewers) {
    if (entry.upperFamily() != family.id || viewers.isEmpty()) {
      return entry;
    }
    List<HiddenSide> sides = entry.sides();
    Branch viewer = Branch.ofHead(viewers.nextSetBit(0), 0);
    int before = findSpace(family, entry.lower(), -1, viewer);
    int after = findSpace(family, entry.upper(), 1, viewer);
    int start = findBound(before, -1, sides);
    int end = findBound(after, 1, sides);
    if (!(isChanged(sliceCells(start + 1, before + 1), viewer)
            || isChanged(sliceCells(after, end), viewer))
        || Stream.of(
                sliceCells(start + 1, before + 1),
                Confirmations.listCells(entry, family, cells, sites),
                sliceCells(after, end))
            .flatMap(List::stream)
            .noneMatch(cell -> Words.hasDigit(cell.render()))) {
      start = findShownSpace(before, -1, viewer);
      end = findShownSpace(after, 1, viewer);
    }
    List<Cell> prefix = sliceCells(start + 1, before + 1);
    List<Cell> suffix = sliceCells(after, end);
    if ((prefix.isEmpty() && suffix.isEmpty())
        || !sides.stream()
            .allMatch(
                side ->
                    side.isBetween(
                        family.id,
                        prefix.isEmpty() ? TextRange.MIN_KEY : entry.lower(),
                        suffix.isEmpty() ? TextRange.MAX_KEY : entry.upper(),
                        sites))) {
      return entry;
    }
    return new TextSides(
        entry.id(),
        entry.winner(),
        prefix.isEmpty()
            ? entry.lower()
            : isSpace(start) ? cells.get(start).getLastKey() : prefix.getFirst().range.lower(),
        family.id,
        suffix.isEmpty()
            ? entry.upper()
            : isSpace(end) ? cells.get(end).getFirstKey() : suffix.getLast().range.upper(),
        false,
        sides.stream()
            .map(
                side ->
                    HiddenSide.concatenateSides(
                        List.of(
                            readSide(prefix, viewer, side.author()),
                            side,
                            readSide(suffix, viewer, side.author()))))
            .toList());
  }

  /**
   * Returns the index of the nearest cell of {@code viewer} from the bound {@code key} on, in the
   * direction {@code step}; or -1 unless that is a space.
   */
  private int findSpace(Node family, int[] key, int step, Branch viewer) {
    for (int index = step > 0 ? 0 : cells.size() - 1;
        0 <= index && index < cells.size();
        index += step) {
      Cell cell = cells.get(index);
      if (cell.text.length() > 0
          && cell.isIn(viewer)
          && cell.range.family().id == family.id
          && step * OrderKeys.compare(step > 0 ? cell.getLastKey() : cell.getFirstKey(), key, sites)
              >= 0) {
        return isSpace(index) && cell.range.containsKey(key, sites) && !isElided(index - step)
            ? index
            : -1;
      }
    }
    return -1;
  }

  private List<Cell> sliceCells(int from, int to) {
    return from == to ? List.of() : cells.subList(from, to);
  }

  /**
   * A range covers the next word once the space at its bound is removed. Returns the index past
   * that word, in the direction {@code step} from the index {@code space}; or {@code space} if it
   * is shown, or the word is unknown.
   */
  private int findShownSpace(int space, int step, Branch viewer) {
    int index = space;
    for (; 0 <= index && index < cells.size(); index += step) {
      Cell cell = cells.get(index);
      if (cell.text.length() == 0 || !cell.range.equals(cells.get(space).range)) {
        return space;
      }
      if (isSpace(index) && cell.isShown && cell.isIn(viewer)) {
        break;
      }
    }
    return index;
  }

  private boolean isElided(int index) {
    return 0 <= index && index < cells.size() && cells.get(index).kind == Cell.Kind.ELIDED;
  }

  /**
   * Returns the index past the sentence of {@code sides}, in the direction {@code step} from the
   * index {@code space}; or {@code space} if they end it, or the rest is unknown or has a paragraph
   * break.
   */
  private int findBound(int space, int step, List<HiddenSide> sides) {
    if (space < 0
        || !(isInNewConflict(space)
            || sides.stream().anyMatch(side -> Sentences.mayContinue(side.text(), step > 0)))) {
      return space;
    }
    List<Branch> branches =
        IntStream.range(0, heads.size()).mapToObj(head -> Branch.ofHead(head, 0)).toList();
    int bound = new SentenceBoundaries(cells, branches).findBoundary(space, step);
    return IntStream.range(Math.min(space, bound) + 1, Math.max(space, bound))
            .mapToObj(cells::get)
            .allMatch(cell -> cell.text.length() > 0 && cell.range.equals(cells.get(space).range))
        ? bound
        : space;
  }

  /** A side within a longer conflict would be listed between another author's words. */
  private boolean isInNewConflict(int index) {
    return hunks.stream()
        .anyMatch(
            hunk -> hunk.from() <= index && index < hunk.to() && !hunk.listHiddenSides().isEmpty());
  }

  /** Words that are only added beside a side stay outside its range. */
  private static boolean isChanged(List<Cell> rest, Branch viewer) {
    List<String> words = Words.split(Cell.renderView(rest, viewer));
    return !words.isEmpty() && !words.equals(Words.split(Cell.renderShown(rest)));
  }

  private boolean isSpace(int index) {
    return 0 <= index && index < cells.size() && cells.get(index).kind == Cell.Kind.SPACE;
  }

  private HiddenSide readSide(List<Cell> range, Branch branch, long author) {
    return SideBuilder.createSide(
        range.stream().filter(cell -> cell.isIn(branch)).toList(),
        new HunkMarks(range, heads, sites),
        branch,
        author);
  }
}
