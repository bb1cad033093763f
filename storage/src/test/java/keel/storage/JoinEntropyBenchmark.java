package keel.storage;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Objects;
import java.util.SplittableRandom;
import keel.core.codec.NodeDecoder;
import keel.core.document.Document;
import keel.core.state.Entry;
import keel.core.state.Node;
import keel.core.state.OrderKeys;
import keel.core.state.PackedIds;
import keel.core.state.Run;
import keel.core.state.SiteTable;
import keel.core.state.SymbolTable;
import keel.storage.disk.LocalDisk;

/**
 * Prints a lower bound on what the ids of a stopped peer's live part take in any coding. The only
 * argument is the data directory. See journal/join-size-bound.md.
 *
 * <p>It counts the ids that an edit may have to name. Everything is free but the low bits of an id
 * that is not from the import, has not occurred before, and is far from each earlier id of its
 * node, its parent and its previous sibling.
 */
final class JoinEntropyBenchmark {
  /** The edits of one window of this many bits are so near in time that any order is as likely. */
  private static final int WINDOW_BITS = 20;

  /** Ids at a smaller distance may be from one burst of edits. */
  private static final int BURST_DISTANCE = 1 << 12;

  private static final int IMPORT_SITE = 1;
  private static final int MAX_SYMBOL_COUNT = 10_000;

  private enum Role {
    NODE,
    ENTRY,
    KEY_PREFIX,
    TEXT
  }

  private final TableStore store;
  private final NodeDecoder decoder;
  private final LongSet seenIds = new LongOpenHashSet();
  private final LongArrayList independentIds = new LongArrayList();
  private final long[] independentCounts = new long[Role.values().length];

  /** By bit length, the distances of the new ids from the nearest related one. */
  private final long[] distanceCounts = new long[Long.SIZE + 1];

  private JoinEntropyBenchmark(TableStore store, Document document) {
    this.store = store;
    // Only the indexes of sites and symbols matter here.
    SiteTable sites = new SiteTable();
    document.getVersion().forEachSite((site, _) -> sites.defineSite(site, 0, 1));
    SymbolTable symbols = new SymbolTable();
    for (int index = 0; index < MAX_SYMBOL_COUNT; index++) {
      symbols.intern(Integer.toString(index));
    }
    decoder = new NodeDecoder(sites, symbols);
  }

  public static void main(String[] arguments) throws IOException {
    TableStore store = Checkpoint.read(new LocalDisk(Path.of(arguments[0]))).store();
    Document document = Document.open(store, 0, new SplittableRandom(1));
    JoinEntropyBenchmark benchmark = new JoinEntropyBenchmark(store, document);
    long root = PackedIds.pack(IMPORT_SITE, document.getRootId().counter());
    benchmark.visitNode(root, new LongArrayList());
    benchmark.printResults();
  }

  /** Returns the ids of the node; {@code context} has those of its parent and previous sibling. */
  private LongArrayList visitNode(long id, LongArrayList context) {
    Node node = decoder.decode(id, Objects.requireNonNull(store.readRecord(id)));
    LongArrayList ids = new LongArrayList();
    addId(Role.NODE, id, ids, context);
    for (Entry entry : node.getEntries()) {
      addId(Role.ENTRY, entry.id(), ids, context);
      if (entry instanceof Entry.Placement placement) {
        addId(Role.ENTRY, placement.moveId(), ids, context);
      }
    }
    addKey(Role.KEY_PREFIX, node.placement.key(), ids, context);
    for (Run run : node.text.getRuns()) {
      addKey(Role.TEXT, run.key(), ids, context);
    }
    for (Entry change : node.wordChanges.toArray()) {
      addId(Role.TEXT, change.id(), ids, context);
    }
    LongArrayList siblingIds = new LongArrayList();
    for (int index = 0; index < node.getChildCount(); index++) {
      siblingIds.addAll(ids);
      siblingIds = visitNode(node.getChild(index), siblingIds);
    }
    return ids;
  }

  private void addKey(Role role, int[] key, LongArrayList ids, LongArrayList context) {
    for (int at = 0; at < key.length; at += OrderKeys.SEGMENT_LENGTH) {
      addId(role, PackedIds.pack(key[at + 1], Math.abs(key[at + 2]) / 2), ids, context);
    }
  }

  private void addId(Role role, long id, LongArrayList ids, LongArrayList context) {
    if (PackedIds.getSiteIndex(id) > IMPORT_SITE && seenIds.add(id)) {
      long distance = Math.min(findDistance(id, ids), findDistance(id, context));
      distanceCounts[Long.SIZE - Long.numberOfLeadingZeros(distance)]++;
      if (distance >= BURST_DISTANCE) {
        independentCounts[role.ordinal()]++;
        independentIds.add(id);
      }
    }
    ids.add(id);
  }

  private static long findDistance(long id, LongArrayList others) {
    return others.longStream().map(other -> Math.abs(id - other)).min().orElse(Long.MAX_VALUE);
  }

  private void printResults() {
    for (Role role : Role.values()) {
      System.out.printf("%s: %d independent ids%n", role, independentCounts[role.ordinal()]);
    }
    // The ids of a window are distinct, and the last window of a site is incomplete.
    long[] ids = independentIds.toLongArray();
    Arrays.sort(ids);
    double bitCount = 0;
    double orderBitCount = 0;
    for (int start = 0, end = 0; start < ids.length; start = end) {
      while (end < ids.length && ids[end] >> WINDOW_BITS == ids[start] >> WINDOW_BITS) {
        end++;
      }
      for (int index = 0; index < end - start; index++) {
        bitCount += Math.log((double) (ids[end - 1] - ids[start] + 1 - index)) / Math.log(2);
        orderBitCount += Math.log(index + 1) / Math.log(2);
      }
    }
    System.out.printf(
        "%d ids: %.0f bytes, of which %.0f are their order within a window%n",
        ids.length, bitCount / Byte.SIZE, orderBitCount / Byte.SIZE);
    System.out.println(
        "distances by bit length: " + Arrays.toString(Arrays.copyOf(distanceCounts, 28)));
  }
}
