package keel.core.text;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import keel.core.state.OrderKeys;
import keel.core.state.SiteTable;

/**
 * Finds the elements whose key ranges overlap a given one. The first queries scan them; later ones
 * search an interval tree.
 */
public final class RangeIndex<T> {
  /** Building the tree costs about as much as this many scans. */
  private static final int MAX_SCAN_COUNT = 4;

  private final List<T> elements;
  private final SiteTable sites;
  private final int[][] firstKeys;
  private final int[][] lastKeys;
  private int queryCount;

  /** The element indexes by first key. The middle of a range is the root of its subtree. */
  private int[] sortedIndexes = {};

  /** For each position in {@link #sortedIndexes}, the greatest last key of its subtree. */
  private int[][] maxLastKeys = {};

  public RangeIndex(
      List<T> elements, Function<T, int[]> first, Function<T, int[]> last, SiteTable sites) {
    this.elements = elements;
    this.sites = sites;
    firstKeys = elements.stream().map(first).toArray(int[][]::new);
    lastKeys = elements.stream().map(last).toArray(int[][]::new);
  }

  /** Both bounds are inclusive. The result has the order of the elements. */
  public List<T> listOverlapping(int[] from, int[] to) {
    if (elements.isEmpty()) {
      return List.of();
    }
    IntArrayList indexes = new IntArrayList(0);
    if (queryCount++ < MAX_SCAN_COUNT) {
      for (int index = 0; index < firstKeys.length; index++) {
        if (!isBelow(to, firstKeys[index]) && !isBelow(lastKeys[index], from)) {
          indexes.add(index);
        }
      }
    } else {
      if (sortedIndexes.length == 0) {
        buildTree();
      }
      searchSubtree(0, sortedIndexes.length, from, to, indexes);
      Arrays.sort(indexes.elements(), 0, indexes.size());
    }
    List<T> overlapping = new ArrayList<>(indexes.size());
    indexes.forEach(index -> overlapping.add(elements.get(index)));
    return overlapping;
  }

  private void buildTree() {
    sortedIndexes = new int[firstKeys.length];
    Arrays.setAll(sortedIndexes, index -> index);
    IntArrays.mergeSort(
        sortedIndexes, (a, b) -> OrderKeys.compare(firstKeys[a], firstKeys[b], sites));
    maxLastKeys = new int[firstKeys.length][];
    var _ = computeMaxLastKey(0, sortedIndexes.length);
  }

  private int[] computeMaxLastKey(int start, int end) {
    int root = (start + end) >>> 1;
    int[] max = lastKeys[sortedIndexes[root]];
    if (start < root) {
      max = selectGreater(max, computeMaxLastKey(start, root));
    }
    if (root + 1 < end) {
      max = selectGreater(max, computeMaxLastKey(root + 1, end));
    }
    maxLastKeys[root] = max;
    return max;
  }

  private void searchSubtree(int start, int end, int[] from, int[] to, IntArrayList indexes) {
    int root = (start + end) >>> 1;
    if (start == end || isBelow(maxLastKeys[root], from)) {
      return;
    }
    searchSubtree(start, root, from, to, indexes);
    int index = sortedIndexes[root];
    if (!isBelow(to, firstKeys[index])) {
      if (!isBelow(lastKeys[index], from)) {
        indexes.add(index);
      }
      searchSubtree(root + 1, end, from, to, indexes);
    }
  }

  private int[] selectGreater(int[] first, int[] second) {
    return isBelow(first, second) ? second : first;
  }

  private boolean isBelow(int[] key, int[] bound) {
    return OrderKeys.compare(key, bound, sites) < 0;
  }
}
