package keel.storage.transfer;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import keel.core.codec.NodeDecoder;
import keel.core.state.Entry;
import keel.core.state.EntryKind;
import keel.core.state.Node;
import keel.core.state.PackedIds;
import keel.core.state.Run;
import keel.storage.table.TableStore;

/**
 * Prints a lower bound on what the ids in a stopped peer's visible manual take in any coding. The
 * only argument is a data directory of {@code keel-bench run long-history}, whose bursts of edits
 * choose their nodes independently. See journal/join-size-bound.md.
 *
 * <p>It counts the ids of nodes, moves, labels and text, which a remote edit may name. An id is
 * free if it is from the import, or near an earlier one of its node or its parent.
 */
final class JoinEntropyBenchmark {
  /** The edits of one window of this many bits are so near in time that any order is as likely. */
  private static final int WINDOW_BITS = 20;

  /** Ids at a smaller distance may be from one burst of edits. */
  private static final int BURST_DISTANCE = 1 << 10;

  private static final int IMPORT_SITE = 1;

  private enum Role {
    NODE,
    MOVE,
    LABEL,
    TEXT
  }

  private final TableStore store;
  private final NodeDecoder decoder;
  private final Map<Role, LongArrayList> independentIds = new EnumMap<>(Role.class);

  /** By what predicts the window of an id, the count of each window. */
  private final Map<List<?>, Map<Long, Integer>> windowCounts = new HashMap<>();

  private JoinEntropyBenchmark(LiveRecords records) {
    store = records.store;
    decoder = records.decoder;
  }

  public static void main(String[] arguments) throws IOException {
    LiveRecords records = new LiveRecords(Path.of(arguments[0]));
    JoinEntropyBenchmark benchmark = new JoinEntropyBenchmark(records);
    long root = PackedIds.pack(IMPORT_SITE, records.rootId.counter());
    benchmark.visitNode(root, new LongArrayList());
    benchmark.printResults();
  }

  private void visitNode(long id, LongArrayList parentIds) {
    Node node = decoder.decode(id, Objects.requireNonNull(store.readRecord(id)));
    if (!node.state.isVisible()) {
      return;
    }
    LongArrayList ids = new LongArrayList();
    addId(Role.NODE, id, ids, parentIds);
    for (Entry entry : node.getEntries()) {
      if (entry.kind() == EntryKind.TARGET || entry.kind() == EntryKind.LABEL) {
        addId(
            entry.kind() == EntryKind.TARGET ? Role.MOVE : Role.LABEL, entry.id(), ids, parentIds);
      }
    }
    for (Run run : node.text.getRuns()) {
      addId(Role.TEXT, run.getNewestId(), ids, parentIds);
    }
    for (Entry change : node.getList(EntryKind.TOMBSTONE)) {
      addId(Role.TEXT, change.id(), ids, parentIds);
    }
    for (int index = 0; index < node.getChildCount(); index++) {
      visitNode(node.getChild(index), ids);
    }
  }

  private void addId(Role role, long id, LongArrayList ids, LongArrayList parentIds) {
    if (PackedIds.getSiteIndex(id) > IMPORT_SITE && !isNear(id, ids) && !isNear(id, parentIds)) {
      independentIds.computeIfAbsent(role, _ -> new LongArrayList()).add(id);
      LongArrayList related = ids.isEmpty() ? parentIds : ids;
      List<?> context =
          List.of(role, related.getLong(0) >> WINDOW_BITS, related.topLong() >> WINDOW_BITS);
      windowCounts
          .computeIfAbsent(context, _ -> new HashMap<>())
          .merge(id >> WINDOW_BITS, 1, Integer::sum);
    }
    ids.add(id);
  }

  private static boolean isNear(long id, LongArrayList others) {
    return others.longStream().anyMatch(other -> Math.abs(id - other) < BURST_DISTANCE);
  }

  private void printResults() {
    LongArrayList allIds = new LongArrayList();
    independentIds.forEach(
        (role, ids) -> {
          printBound(role.name(), ids.toLongArray());
          allIds.addAll(ids);
        });
    printBound("all", allIds.toLongArray());
    double windowBytes = 0;
    for (Map<Long, Integer> counts : windowCounts.values()) {
      double totalCount = counts.values().stream().mapToInt(count -> count).sum();
      for (int count : counts.values()) {
        windowBytes += count * countChoiceBytes(totalCount / count);
      }
    }
    System.out.printf(
        "their sites and windows, an estimate and no bound: %.0f bytes%n", windowBytes);
  }

  private static void printBound(String name, long[] ids) {
    Arrays.sort(ids);
    double idBytes = 0;
    double orderBytes = 0;
    for (int start = 0, end = 0; start < ids.length; start = end) {
      while (end < ids.length && ids[end] >> WINDOW_BITS == ids[start] >> WINDOW_BITS) {
        end++;
      }
      // The ids of a window are distinct, and the last window of a site is incomplete.
      for (int index = 0; index < end - start; index++) {
        idBytes += countChoiceBytes((double) (ids[end - 1] - ids[start] + 1 - index));
        orderBytes += countChoiceBytes(index + 1);
      }
    }
    System.out.printf(
        "%s: %d independent ids, at least %.0f bytes, of which %.0f are their order%n",
        name, ids.length, idBytes, orderBytes);
  }

  /** Returns the information in a choice among {@code optionCount} equally likely options. */
  private static double countChoiceBytes(double optionCount) {
    return Math.log(optionCount) / Math.log(1 << Byte.SIZE);
  }
}
