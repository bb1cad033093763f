package keel.core.text;

import java.util.Arrays;
import java.util.List;
import keel.core.state.Entry.Markup;
import keel.core.state.OrderKeys;
import keel.core.state.SiteTable;

/** Counts the characters that a mark covers in cells of one family, in logarithmic time. */
final class CellIndex {
  /** In key order. No cell has a key between two keys of another. */
  private final Cell[] cells;

  /** For each cell, the number of characters in the earlier ones. */
  private final int[] offsets;

  private final SiteTable sites;

  /** Indexes those of {@code candidates} that have characters of {@code family}. */
  CellIndex(List<Cell> candidates, long family, SiteTable sites) {
    this.sites = sites;
    cells =
        candidates.stream()
            .filter(cell -> cell.text.length() > 0 && cell.range.family().id == family)
            .toArray(Cell[]::new);
    Arrays.sort(cells, (a, b) -> OrderKeys.compare(a.getFirstKey(), b.getFirstKey(), sites));
    offsets = new int[cells.length];
    for (int index = 1; index < cells.length; index++) {
      offsets[index] = offsets[index - 1] + cells[index - 1].text.length();
    }
  }

  int countCharacters(Markup markup) {
    int first = findCell(markup.first());
    int last = findCell(markup.last());
    return (last < 0 ? 0 : offsets[last] + cells[last].text.getRankAfter(markup.last(), sites))
        - (first < 0 ? 0 : offsets[first] + cells[first].text.getRank(markup.first(), sites));
  }

  /** Returns the index of the last cell whose first key is at most {@code key}, or -1. */
  private int findCell(int[] key) {
    int low = 0;
    int high = cells.length;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (OrderKeys.compare(cells[middle].getFirstKey(), key, sites) <= 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low - 1;
  }
}
