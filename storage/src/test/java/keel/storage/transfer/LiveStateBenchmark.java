package keel.storage.transfer;

import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Function;
import keel.core.NodeRecord;
import keel.core.RecordScan;
import keel.core.state.Entry;
import keel.core.state.EntryKind;
import keel.core.state.Node;
import keel.core.state.OrderKeys;
import keel.core.state.Run;
import keel.core.state.Text;
import org.jspecify.annotations.Nullable;

/**
 * Prints what each field of a stopped peer's live records adds to a join, and the lengths of their
 * order keys. It removes one field after the other, and transcodes the records again. The only
 * argument is the data directory. See journal/history-growth.md.
 */
final class LiveStateBenchmark {
  /** {@code removal} returns a node without the field, or null to omit its record. */
  private record Field(String name, Function<Node, @Nullable Node> removal) {}

  private static final List<Field> FIELDS =
      List.of(
          new Field("deleted nodes", node -> node.state.isVisible() ? node : null),
          new Field("tombstones", node -> removeEntries(node, EntryKind.TOMBSTONE)),
          new Field("text heads", node -> removeEntries(node, EntryKind.TEXT_HEAD)),
          new Field("runs", LiveStateBenchmark::removeRuns),
          new Field("boundaries", node -> removeEntries(node, EntryKind.CHILD_BOUNDARY)),
          new Field("split markers", node -> removeEntries(node, EntryKind.SPLIT)),
          new Field("origins", node -> removeEntries(node, EntryKind.ORIGIN)),
          new Field("keys of targets", node -> removeKeys(node, EntryKind.TARGET)),
          new Field("rest of targets", node -> removeEntries(node, EntryKind.TARGET)),
          new Field("initial keys", node -> removeKeys(node, EntryKind.INITIAL)),
          new Field("child lists", LiveStateBenchmark::removeChildren));

  private final LiveRecords records;

  /** By the number of removed fields. */
  private final long[] sentBytes = new long[FIELDS.size() + 1];

  private final Map<EntryKind, IntSummaryStatistics> segmentCounts = new TreeMap<>();
  private long recordBytes;
  private long splitOffCount;

  private LiveStateBenchmark(LiveRecords records) {
    this.records = records;
  }

  public static void main(String[] arguments) throws IOException {
    LiveRecords records = new LiveRecords(Path.of(arguments[0]));
    LiveStateBenchmark benchmark = new LiveStateBenchmark(records);
    records.forEachChunk(benchmark::measureChunk);
    benchmark.printResults();
  }

  private void measureChunk(List<NodeRecord> chunk) {
    List<Node> nodes = new ArrayList<>();
    for (NodeRecord record : chunk) {
      recordBytes += record.bytes().length;
      nodes.add(records.decoder.decode(record.key(), record.bytes()));
    }
    nodes.forEach(this::countSegments);
    splitOffCount += nodes.stream().filter(node -> node.childFamily != node.id).count();
    sentBytes[0] += measureTransfer(nodes);
    for (int index = 0; index < FIELDS.size(); index++) {
      nodes = nodes.stream().map(FIELDS.get(index).removal()).filter(Objects::nonNull).toList();
      sentBytes[index + 1] += measureTransfer(nodes);
    }
  }

  private int measureTransfer(List<Node> nodes) {
    RecordScan scan =
        RecordScan.fromIterator(
            nodes.stream()
                .map(node -> new NodeRecord(node.id, records.encoder.encode(node)))
                .iterator());
    return RecordChunks.encodeRecords(scan, records.dictionary, LongSet.of()).length;
  }

  private void countSegments(Node node) {
    for (Entry entry : node.getEntries()) {
      switch (entry) {
        case Entry.Placement placement -> addKey(entry.kind(), placement.key());
        case Entry.Boundary boundary -> addKey(entry.kind(), boundary.key());
        case Entry.WordChange change -> addKey(entry.kind(), change.first());
        default -> {}
      }
    }
    for (Run run : node.text.getRuns()) {
      addKey(EntryKind.CHARACTER, run.key());
    }
  }

  private void addKey(EntryKind kind, int[] key) {
    segmentCounts
        .computeIfAbsent(kind, _ -> new IntSummaryStatistics())
        .accept(key.length / OrderKeys.SEGMENT_LENGTH);
  }

  private void printResults() {
    System.out.printf("records: %,d bytes, %,d in a transfer%n", recordBytes, sentBytes[0]);
    for (int index = 0; index < FIELDS.size(); index++) {
      System.out.printf(
          "  %s: %,d%n", FIELDS.get(index).name(), sentBytes[index] - sentBytes[index + 1]);
    }
    System.out.printf("  ids, parents, labels and text: %,d%n", sentBytes[FIELDS.size()]);
    System.out.printf("split-off nodes: %,d%n", splitOffCount);
    segmentCounts.forEach(
        (kind, counts) ->
            System.out.printf(
                "%s: %,d keys of %.1f segments (at most %d)%n",
                kind, counts.getCount(), counts.getAverage(), counts.getMax()));
  }

  private static Node removeRuns(Node node) {
    node.text = Text.createInitial(node.text.getCharacters());
    return node;
  }

  private static Node removeChildren(Node node) {
    node.setChildren(new long[0], new int[0][]);
    return node;
  }

  private static Node removeEntries(Node node, EntryKind kind) {
    return replaceEntries(
        node,
        Arrays.stream(node.getEntries())
            .filter(entry -> entry.kind() != kind)
            .toArray(Entry[]::new));
  }

  /** Keeps the keys that an import has too. */
  private static Node removeKeys(Node node, EntryKind kind) {
    Entry[] entries = node.getEntries().clone();
    for (int index = node.getStart(kind); index < node.getEnd(kind); index++) {
      if (entries[index] instanceof Entry.Placement placement
          && OrderKeys.getInitialIndex(placement.key()) < 0) {
        entries[index] =
            new Entry.Placement(
                placement.id(),
                kind,
                placement.timestamp(),
                placement.family(),
                OrderKeys.getInitialKey(0),
                placement.moveTimestamp(),
                placement.moveId());
      }
    }
    return replaceEntries(node, entries);
  }

  /** {@code node} must have no word changes. */
  private static Node replaceEntries(Node node, Entry[] entries) {
    Entry.Placement first = (Entry.Placement) entries[0];
    Node copy =
        new Node(node.id, node.type, node.childFamily, node.textFamily, entries, first, node.text);
    long[] children = new long[node.getChildCount()];
    int[][] keys = new int[children.length][];
    Arrays.setAll(children, node::getChild);
    Arrays.setAll(keys, node::findChildKey);
    copy.setChildren(children, keys);
    return copy;
  }
}
