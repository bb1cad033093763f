package keel.benchmarks.core;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.function.Consumer;
import keel.core.edit.context.KeyFactory;
import keel.core.state.OrderKeys;
import keel.core.state.PackedIds;
import keel.core.state.SiteTable;
import org.jspecify.annotations.Nullable;

/**
 * Prints the mean and maximum key length, in segments, that three allocation schemes reach under
 * seeded growth patterns. Each new key is checked against its neighbours. See
 * journal/order-keys.md.
 */
public final class OrderKeyBenchmark {
  private enum Scheme {
    /** {@link KeyFactory}. */
    PRODUCT,
    /** Extends an own run, and otherwise bisects 14-bit digits. */
    BISECTION,
    /** Fugue-style paths without tombstones: extends an own run, or descends from a neighbour. */
    PATHS
  }

  private record Pattern(String name, Consumer<OrderKeyBenchmark> workload) {}

  /** Ends a run whose keys would exhaust the heap. */
  private static final class KeyTooLongException extends RuntimeException {}

  private static final int MAX_SEGMENT_COUNT = 2000;
  private static final int DIGIT_LIMIT = 1 << 14;
  private static final int PARAGRAPH_LENGTH = 3000;
  private static final int[] NO_KEY = {};

  private final Scheme scheme;
  private final Random random = new Random(1);
  private final SiteTable sites = new SiteTable();
  private final List<int[]> keys = new ArrayList<>();
  private int nextCounter = 1;

  private OrderKeyBenchmark(Scheme scheme) {
    this.scheme = scheme;
  }

  public static void main(String[] arguments) {
    List<Pattern> patterns =
        List.of(
            new Pattern(
                "300,000 moves among 500 children, 20 sites", run -> run.moveRandomly(500, 20)),
            new Pattern("the same, 1 site", run -> run.moveRandomly(500, 1)),
            new Pattern("300,000 moves among 10 children, 1 site", run -> run.moveRandomly(10, 1)),
            new Pattern("5,000 appends, each by a new site", OrderKeyBenchmark::appendByNewSites),
            new Pattern("5,000 inserts at one index, 20 sites", run -> run.insertAtFixedIndex(20)),
            new Pattern("the same, 1 site", run -> run.insertAtFixedIndex(1)),
            new Pattern(
                "2,000 inserts between the last two, 20 sites", run -> run.insertInMiddle(20)),
            new Pattern("the same, 1 site", run -> run.insertInMiddle(1)),
            new Pattern("10,000 bursts in a paragraph, 1 site", run -> run.typeBursts(1, 10_000)),
            new Pattern("100,000 bursts, 1 site", run -> run.typeBursts(1, 100_000)),
            new Pattern("100,000 bursts, 20 sites", run -> run.typeBursts(20, 100_000)),
            new Pattern("100,000 keystrokes at 20 cursors", OrderKeyBenchmark::typeAtCursors));
    System.out.println("| pattern | product | bisection | paths |\n| --- | --- | --- | --- |");
    for (Pattern pattern : patterns) {
      System.out.print("| " + pattern.name());
      for (Scheme scheme : Scheme.values()) {
        OrderKeyBenchmark run = new OrderKeyBenchmark(scheme);
        try {
          pattern.workload().accept(run);
        } catch (KeyTooLongException e) {
          System.out.print(" | over " + MAX_SEGMENT_COUNT);
          continue;
        }
        IntSummaryStatistics lengths =
            run.keys.stream()
                .mapToInt(key -> key.length / OrderKeys.SEGMENT_LENGTH)
                .summaryStatistics();
        System.out.printf(Locale.ROOT, " | %.1f / %d", lengths.getAverage(), lengths.getMax());
      }
      System.out.println(" |");
    }
  }

  private void moveRandomly(int childCount, int siteCount) {
    fillList(childCount, siteCount);
    for (int move = 0; move < 300_000; move++) {
      keys.remove(random.nextInt(keys.size()));
      insertKey(random.nextInt(keys.size() + 1), 1 + random.nextInt(siteCount));
    }
  }

  private void appendByNewSites() {
    fillList(0, 5000);
    for (int site = 1; site <= 5000; site++) {
      insertKey(keys.size(), site);
    }
  }

  private void insertAtFixedIndex(int siteCount) {
    fillList(10, siteCount);
    for (int count = 0; count < 5000; count++) {
      insertKey(5, 1 + random.nextInt(siteCount));
    }
  }

  private void insertInMiddle(int siteCount) {
    fillList(10, siteCount);
    for (int count = 0; count < 2000; count++) {
      insertKey(keys.size() / 2, 1 + random.nextInt(siteCount));
    }
  }

  /** A burst deletes up to 20 characters at a random index and types as many at another. */
  private void typeBursts(int siteCount, int burstCount) {
    fillList(PARAGRAPH_LENGTH, siteCount);
    for (int burst = 0; burst < burstCount; burst++) {
      int length = 1 + random.nextInt(20);
      int from = random.nextInt(keys.size() - length + 1);
      keys.subList(from, from + length).clear();
      int index = random.nextInt(keys.size() + 1);
      int site = 1 + random.nextInt(siteCount);
      for (int count = 0; count < length; count++) {
        insertKey(index + count, site);
      }
    }
  }

  /** A cursor jumps after 30 keystrokes on average; each keystroke deletes a random character. */
  private void typeAtCursors() {
    fillList(PARAGRAPH_LENGTH, 20);
    int[] cursors = random.ints(20, 0, PARAGRAPH_LENGTH).toArray();
    for (int count = 0; count < 100_000; count++) {
      int author = random.nextInt(cursors.length);
      int index = random.nextInt(30) == 0 ? random.nextInt(keys.size() + 1) : cursors[author];
      cursors[author] = index;
      insertKey(index, 1 + author);
      int removed = random.nextInt(keys.size());
      keys.remove(removed);
      for (int other = 0; other < cursors.length; other++) {
        cursors[other] += cursors[other] > index || other == author ? 1 : 0;
        cursors[other] -= cursors[other] > removed ? 1 : 0;
      }
    }
  }

  /** Adds the initial keys, and defines the sites with the indexes 1 to {@code siteCount}. */
  private void fillList(int length, int siteCount) {
    for (int site = 1; site <= siteCount; site++) {
      sites.defineSite(site, 1 + random.nextInt(1 << 30), site);
    }
    for (int index = 0; index < length; index++) {
      keys.add(OrderKeys.getInitialKey(index));
    }
  }

  private void insertKey(int index, int site) {
    int[] left = index == 0 ? null : keys.get(index - 1);
    int[] right = index == keys.size() ? null : keys.get(index);
    int counter = nextCounter++;
    int[] key =
        scheme == Scheme.PRODUCT
            ? new KeyFactory(sites, site)
                .createKey(
                    left,
                    right,
                    counter,
                    1,
                    test -> keys.stream().anyMatch(other -> test.test(getId(other))))
            : createAlternativeKey(left, right, site, OrderKeys.OFFSET_STEP * counter);
    if (!isBetween(left, key, right)) {
      throw new IllegalStateException(
          scheme + " created the misordered key " + Arrays.toString(key));
    }
    if (key.length > MAX_SEGMENT_COUNT * OrderKeys.SEGMENT_LENGTH) {
      throw new KeyTooLongException();
    }
    keys.add(index, key);
  }

  private int[] createAlternativeKey(
      int @Nullable [] left, int @Nullable [] right, int site, int offset) {
    for (int direction : new int[] {1, -1}) {
      int[] neighbour = direction > 0 ? left : right;
      if (neighbour != null && OrderKeys.getSiteIndex(neighbour) == site) {
        int[] key =
            OrderKeys.addOffset(neighbour, direction * offset - OrderKeys.getOffset(neighbour));
        if (isBetween(left, key, right)) {
          return key;
        }
      }
    }
    return scheme == Scheme.BISECTION
        ? bisectDigits(left == null ? NO_KEY : left, right, site, offset)
        : descendPath(left == null ? NO_KEY : left, right, site, offset);
  }

  private static int[] bisectDigits(int[] left, int @Nullable [] right, int site, int offset) {
    int[] prefix = NO_KEY;
    while (true) {
      int at = prefix.length;
      int[] lower =
          at < left.length
              ? Arrays.copyOfRange(left, at, at + OrderKeys.SEGMENT_LENGTH)
              : new int[OrderKeys.SEGMENT_LENGTH];
      int upper =
          right != null && OrderKeys.getCommonLength(prefix, right) == at ? right[at] : DIGIT_LIMIT;
      if (upper - lower[0] > 1) {
        return OrderKeys.appendSegment(prefix, at, (lower[0] + upper) / 2, site, offset);
      }
      prefix = OrderKeys.appendSegment(prefix, at, lower[0], lower[1], lower[2]);
    }
  }

  /**
   * Returns a left child of {@code right} if that descends from {@code left}; else a right child.
   */
  private static int[] descendPath(int[] left, int @Nullable [] right, int site, int offset) {
    int[] parent =
        right != null && OrderKeys.getCommonLength(left, right) == left.length
            ? OrderKeys.addOffset(right, -1)
            : left;
    return OrderKeys.appendSegment(parent, parent.length, 0, site, offset);
  }

  private boolean isBetween(int @Nullable [] left, int[] key, int @Nullable [] right) {
    return (left == null || OrderKeys.compare(left, key, sites) < 0)
        && (right == null || OrderKeys.compare(key, right, sites) < 0);
  }

  private static long getId(int[] key) {
    return PackedIds.pack(
        OrderKeys.getSiteIndex(key), Math.abs(OrderKeys.getOffset(key)) / OrderKeys.OFFSET_STEP);
  }
}
