package keel.core.text;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.List;
import keel.core.WorkScope;

/**
 * The cells of a hunk by head. Each of many concurrent authors has few of them, so reading one
 * version through this index costs its own length, and not that of all versions.
 */
final class BranchCells {
  private static final int WORK_PER_CELL = 10;

  private final List<Cell> hunk;
  private final IntList sharedIndexes = new IntArrayList();
  private final Int2ObjectMap<IntList> indexesByHead = new Int2ObjectOpenHashMap<>(2);

  BranchCells(List<Cell> hunk) {
    this.hunk = hunk;
    for (int index = 0; index < hunk.size(); index++) {
      Cell cell = hunk.get(index);
      int cellIndex = index;
      if (cell.isCommon || cell.isStoredBreak()) {
        sharedIndexes.add(index);
      } else {
        cell.forEachHolder(
            head -> indexesByHead.computeIfAbsent(head, _ -> new IntArrayList()).add(cellIndex));
      }
    }
  }

  /** Returns, in their order, the cells that {@code branch} has and all stored breaks. */
  List<Cell> listCells(Branch branch) {
    IntList own = indexesByHead.getOrDefault(branch.head(), IntList.of());
    WorkScope.addMergeWork((long) WORK_PER_CELL * (own.size() + sharedIndexes.size()));
    List<Cell> cells = new ArrayList<>(own.size() + sharedIndexes.size());
    for (int first = 0, second = 0; first < own.size() || second < sharedIndexes.size(); ) {
      boolean isOwnNext =
          second == sharedIndexes.size()
              || (first < own.size() && own.getInt(first) < sharedIndexes.getInt(second));
      cells.add(hunk.get(isOwnNext ? own.getInt(first++) : sharedIndexes.getInt(second++)));
    }
    return cells;
  }
}
