package keel.core.legacy;

import java.util.BitSet;
import java.util.List;
import keel.core.MergeRules;
import keel.core.state.Entry.TextSides;
import keel.core.state.EntryKind;
import keel.core.state.HiddenSide;
import keel.core.state.Node;
import keel.core.state.OrderKeys;
import keel.core.state.SiteTable;
import keel.core.text.Branch;
import keel.core.text.Cell;
import keel.core.text.Heads;
import keel.core.text.Hunk;
import keel.core.text.Patch;
import keel.core.text.SideIndex;
import keel.core.text.TextRange;

/**
 * Extends a stored side over the rest of its quantity, if an author who had not seen that side has
 * changed it. A choice then gives the number with the unit that its author saw.
 */
record SideExtender(List<Cell> cells, List<Hunk> hunks, Heads heads, SiteTable sites) {
  /** Bounds the work of a merge in a paragraph whose conflicts nobody resolves. */
  private static final int MAX_ENTRY_COUNT = 8;

  void extendSides(Node family, Patch patch) {
    for (TextSides entry :
        family.<TextSides>getList(EntryKind.TEXT_SIDE).stream()
            .filter(each -> !each.isClosed() && each.upperFamily() == family.id)
            .filter(each -> !heads.getChange(family, each.id()).isCommon())
            .limit(MAX_ENTRY_COUNT)
            .toList()) {
      BitSet viewers = heads.getChange(family, entry.id()).getViewers(heads.size());
      TextSides open = entry.withSides(new SideIndex(family).listOpenSides(entry));
      TextSides extended = extendEntry(family, open, viewers);
      if (!extended.sides().equals(open.sides())
          && patch.removedEntries().stream().noneMatch(item -> item.content().id() == entry.id())) {
        patch.removedEntries().add(new Patch.Item<>(family.id, entry));
        patch.insertedEntries().add(new Patch.Item<>(family.id, extended));
      }
    }
  }

  /** Returns {@code entry} with the rest of its quantity as the heads {@code viewers} have it. */
  TextSides extendEntry(Node family, TextSides entry, BitSet viewers) {
    if (entry.upperFamily() != family.id || viewers.isEmpty()) {
      return entry;
    }
    int before = findSpace(family, entry.lower());
    int after = findSpace(family, entry.upper());
    List<HiddenSide> sides = entry.sides();
    int start = findBound(before, -1, sides, viewers);
    int end = findBound(after, 1, sides, viewers);
    if ((start == before && end == after)
        || (start != before && followsSideOfQuantity(family, start))
        || !sides.stream()
            .allMatch(
                side ->
                    side.isBetween(
                        family.id,
                        start == before ? TextRange.MIN_KEY : entry.lower(),
                        end == after ? TextRange.MAX_KEY : entry.upper(),
                        sites))
        // A hunk that lies outside the range is another conflict.
        || hunks.stream()
            .anyMatch(
                hunk ->
                    (start < hunk.to() && hunk.to() <= before)
                        || (after < hunk.from() && hunk.from() < end))) {
      return entry;
    }
    List<Cell> prefix = start == before ? List.of() : cells.subList(start + 1, before + 1);
    List<Cell> suffix = end == after ? List.of() : cells.subList(after, end);
    Branch viewer = Branch.ofHead(viewers.nextSetBit(0), 0);
    return new TextSides(
        entry.id(),
        entry.winner(),
        prefix.isEmpty() ? entry.lower() : getKey(start, prefix.getFirst().range.lower()),
        family.id,
        suffix.isEmpty() ? entry.upper() : getKey(end, suffix.getLast().range.upper()),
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

  /** Returns whether a side ends at the space {@code index}, and takes the next word itself. */
  private boolean followsSideOfQuantity(Node family, int index) {
    return isShownSpace(index)
        && family.<TextSides>getList(EntryKind.TEXT_SIDE).stream()
            .filter(entry -> !entry.isClosed())
            .filter(
                entry ->
                    entry.sides().stream()
                        .anyMatch(side -> Quantities.mayStartQuantity(side.text())))
            .map(TextSides::upper)
            .anyMatch(key -> OrderKeys.compare(cells.get(index).getFirstKey(), key, sites) == 0);
  }

  /** Returns the index of the shown space {@code key}, or -1. */
  private int findSpace(Node family, int[] key) {
    for (int index = 0; index < cells.size(); index++) {
      Cell cell = cells.get(index);
      if (isShownSpace(index)
          && cell.range.family().id == family.id
          && OrderKeys.compare(cell.getFirstKey(), key, sites) == 0) {
        return index;
      }
    }
    return -1;
  }

  /**
   * Returns the index past the changed words that form a quantity with one of {@code sides}, in the
   * direction {@code step} from the index {@code space}; or {@code space} if there are none.
   */
  private int findBound(int space, int step, List<HiddenSide> sides, BitSet viewers) {
    Branch viewer = Branch.ofHead(viewers.nextSetBit(0), 0);
    String middle = " ";
    int bound = space;
    for (int start = space, end;
        isShownSpace(start) && cells.get(start).isIn(viewer);
        start = end) {
      end = start + step;
      while (isText(end, cells.get(space).range)
          && !(isShownSpace(end) && cells.get(end).isIn(viewer))) {
        end += step;
      }
      List<Cell> block = cells.subList(Math.min(start, end) + 1, Math.max(start, end));
      String own = Cell.renderView(block, viewer);
      String shown = Cell.renderShown(block);
      if (!own.equals(shown)) {
        boolean isBounded =
            end < 0
                || end == cells.size()
                || isShownSpace(end)
                || (cells.get(end).isStoredBreak() && cells.get(end).isIn(viewer));
        if (!isBounded
            || block.stream().anyMatch(cell -> cell.isInAll(viewers) != cell.isInAny(viewers))
            || !changesQuantity(sides, middle, own, shown, step)) {
          break;
        }
        bound = end;
      } else if (!Quantities.mayBeGroup(own)) {
        break;
      }
      middle = step < 0 ? " " + own + middle : middle + own + " ";
    }
    return bound;
  }

  private static boolean changesQuantity(
      List<HiddenSide> sides, String middle, String own, String shown, int step) {
    return (step > 0 || !Quantities.isPrefixed(own, shown))
        && sides.stream()
            .anyMatch(
                side -> Quantities.changesQuantity(side.text(), middle, own, shown, step > 0));
  }

  private boolean isText(int index, TextRange range) {
    return 0 <= index
        && index < cells.size()
        && cells.get(index).text.length() > 0
        && cells.get(index).range.equals(range);
  }

  private boolean isShownSpace(int index) {
    return 0 <= index
        && index < cells.size()
        && cells.get(index).isShown
        && cells.get(index).kind == Cell.Kind.SPACE
        && cells.get(index).text.length() == 1;
  }

  private int[] getKey(int index, int[] rangeBound) {
    return isShownSpace(index) ? cells.get(index).getFirstKey() : rangeBound;
  }

  private HiddenSide readSide(List<Cell> range, Branch branch, long author) {
    return SideBuilder.createSide(
        range.stream().filter(cell -> cell.isIn(branch)).toList(),
        new HunkMarks(range, heads, sites, MergeRules.FORMAT_3),
        branch,
        author);
  }
}
