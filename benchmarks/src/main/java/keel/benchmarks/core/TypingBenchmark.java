package keel.benchmarks.core;

import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import keel.core.Edit;
import keel.core.EmptyNodeStore;
import keel.core.Id;
import keel.core.NodeContent;
import keel.core.NodeStore;
import keel.core.Operation;
import keel.core.Position;
import keel.core.codec.Composer;
import keel.core.document.Document;
import keel.core.document.DocumentSnapshot;
import keel.core.document.PendingEdit;
import keel.core.view.CachingView;
import keel.simulateddisk.MemoryDisk;
import keel.storage.checkpoint.CheckpointWriter;
import keel.storage.composition.CompositionCodec;
import keel.storage.file.Failures;
import keel.storage.table.TableStore;

/**
 * Measures typing key by key inside one process. Times are the thread's CPU time.
 *
 * <pre>
 * bytes KEY_COUNT SITE_COUNT  bytes of a keystroke, in the log and composed, over 2,000 paragraphs
 * hot KEY_COUNT PEER_COUNT    12 cursors in one paragraph; the peers exchange after each round
 * enter COUNT                 each paragraph is split off the previous one, and then all are read
 * heads COUNT PEER_COUNT      each peer makes COUNT splices of one paragraph; they exchange after 4
 * authors ROUNDS PEER_COUNT   all peers type a key at once, each in its own word of one paragraph
 * numbers ROUNDS PEER_COUNT   all peers insert a number at once at one offset, so all but one lose
 * </pre>
 */
public final class TypingBenchmark {
  private static final int CURSOR_COUNT = 12;
  private static final int PARAGRAPH_COUNT = 2000;
  private static final int KEYS_PER_BACKSPACE = 12;
  private static final int SPLITS_PER_JOIN = 20;
  private static final int SPLICES_PER_EXCHANGE = 4;

  private final SplittableRandom random = new SplittableRandom(1);
  private final List<Document> peers = new ArrayList<>();
  private long timeMillis = 1_800_000_000_000L;

  private TypingBenchmark() {}

  public static void main(String[] arguments) {
    TypingBenchmark benchmark = new TypingBenchmark();
    int count = Integer.parseInt(arguments[1]);
    System.out.println(
        switch (arguments[0]) {
          case "bytes" -> benchmark.measureBytes(count, Integer.parseInt(arguments[2]));
          case "hot" -> benchmark.measureHotParagraph(count, Integer.parseInt(arguments[2]));
          case "enter" -> benchmark.measureChain(count);
          case "heads" -> benchmark.measureHeads(count, Integer.parseInt(arguments[2]));
          case "authors" -> benchmark.measureAuthors(count, Integer.parseInt(arguments[2]), false);
          case "numbers" -> benchmark.measureAuthors(count, Integer.parseInt(arguments[2]), true);
          default ->
              throw new IllegalArgumentException(
                  "expected: bytes, hot, enter, heads, authors or numbers");
        });
  }

  private String measureBytes(int keyCount, int siteCount) {
    List<Id> paragraphs = createManual(1, PARAGRAPH_COUNT, 200);
    Document document = peers.getFirst();
    var sites =
        random
            .ints(siteCount, 1, 1 << 30)
            .mapToObj(device -> document.createLocalSite(device, random))
            .toList();
    List<Edit> edits = new ArrayList<>();
    while (edits.size() < keyCount) {
      var site = sites.get(random.nextInt(siteCount));
      Id node = paragraphs.get((int) (PARAGRAPH_COUNT * Math.pow(random.nextDouble(), 3)));
      int offset = random.nextInt(document.getNode(node).text().length() + 1);
      for (int count = random.nextInt(3, 60); count > 0; count--) {
        Operation.Splice key = createKeystroke(node, offset);
        offset = key.offset() + key.insert().length();
        PendingEdit pending = document.prepareEdit(site, "user", List.of(key), advanceClock());
        pending.commit();
        edits.add(pending.getEdit());
      }
    }
    return String.format(
        Locale.ROOT,
        "a keystroke has %.1f bytes in the log, and %.2f composed",
        edits.stream().mapToInt(edit -> edit.bytes().length).average().orElseThrow(),
        (double) CompositionCodec.compress(Composer.composeEdits(edits)).bytes().length
            / edits.size());
  }

  /** Each cursor stays before its own marker, so its offset can be found again after a merge. */
  private String measureHotParagraph(int keyCount, int peerCount) {
    Id node = createManual(peerCount, 1, 0).getFirst();
    broadcast(
        List.of(
            commitEdit(
                0, new Operation.Splice(node, 0, 0, "go ; and so ".repeat(CURSOR_COUNT), null))));
    peers.forEach(peer -> peer.setChangeListener((_, _) -> {}));
    long emptyHeapBytes = measureHeapBytes();
    long nanos = 0;
    for (int round = 0; round < keyCount / CURSOR_COUNT; round++) {
      String text = peers.getFirst().getNode(node).text();
      List<Operation> keys = new ArrayList<>();
      for (int end = text.length(); keys.size() < CURSOR_COUNT; ) {
        end = text.lastIndexOf(" ;", end - 1);
        keys.add(createKeystroke(node, end));
      }
      nanos -= getCpuNanos();
      List<Edit> edits = new ArrayList<>();
      keys.forEach(key -> edits.add(commitEdit(edits.size() % peerCount, key)));
      broadcast(edits);
      nanos += getCpuNanos();
    }
    return String.format(
        Locale.ROOT,
        "%.1f us a keystroke and peer, %.1f MB of heap a peer, %d conflicts",
        nanos / 1e3 / keyCount / peerCount,
        (measureHeapBytes() - emptyHeapBytes) / 1e6 / peerCount,
        peers.getFirst().listConflicts().size());
  }

  private String measureChain(int count) {
    Id node = createManual(1, 1, 0).getFirst();
    Document document = peers.getFirst();
    long logBytes = 0;
    long startNanos = getCpuNanos();
    for (int index = 0; index < count; index++) {
      int end = document.getNode(node).text().length();
      logBytes +=
          commitEdit(0, new Operation.Splice(node, end, 0, createText(40), null)).bytes().length;
      logBytes += commitEdit(0, new Operation.SplitText(node, end + 40, null)).bytes().length;
      Id part = new CachingView(document).getChildren(document.getRootId()).getLast();
      if (index % SPLITS_PER_JOIN == 0) {
        logBytes += commitEdit(0, new Operation.Splice(part, 0, 0, "x", null)).bytes().length;
        logBytes += commitEdit(0, new Operation.JoinText(part, node)).bytes().length;
      } else {
        node = part;
      }
    }
    long typedNanos = getCpuNanos();
    DocumentSnapshot snapshot = document.createSnapshot();
    NodeStore store =
        Failures.call(
            () ->
                new CheckpointWriter(new MemoryDisk(), new AtomicLong())
                    .writeNodes(TableStore.EMPTY, snapshot));
    document.installCheckpoint(snapshot, store);
    long savedNanos = getCpuNanos();
    CachingView page = new CachingView(document);
    for (Id id : page.getChildren(page.getRootId())) {
      page.getNode(id);
      page.getConflicts(id);
      document.getRevision(id);
    }
    long pageNanos = getCpuNanos();
    document.createSnapshot().listConflicts();
    long conflictNanos = getCpuNanos();
    document.createSnapshot().walkSubtree(document.getRootId(), (_, _) -> true);
    return String.format(
        Locale.ROOT,
        "a paragraph: %d bytes of log, typing %d us, page %d us, conflicts %d us, export %d us",
        logBytes / count,
        (typedNanos - startNanos) / 1000 / count,
        (pageNanos - savedNanos) / 1000 / count,
        (conflictNanos - pageNanos) / 1000 / count,
        (getCpuNanos() - conflictNanos) / 1000 / count);
  }

  private String measureHeads(int spliceCount, int peerCount) {
    Id node = createManual(peerCount, 1, 300).getFirst();
    List<Edit> edits = new ArrayList<>();
    while (edits.size() < spliceCount * peerCount) {
      if (edits.size() % (SPLICES_PER_EXCHANGE * peerCount) == 0) {
        broadcast(edits);
      }
      int peer = edits.size() % peerCount;
      int offset = random.nextInt(peers.get(peer).getNode(node).text().length() - 8);
      String insert = createText(random.nextInt(12));
      edits.add(
          commitEdit(peer, new Operation.Splice(node, offset, random.nextInt(8), insert, null)));
    }
    broadcast(edits);
    long minNanos = Long.MAX_VALUE;
    String result = "";
    for (int round = 0; round < 10; round++) {
      long startNanos = getCpuNanos();
      result = peers.getFirst().createSnapshot().getConflicts(node).toString();
      minNanos = Math.min(minNanos, getCpuNanos() - startNanos);
    }
    return String.format(
        Locale.ROOT, "%.2f ms a merge, digest %x", minNanos / 1e6, result.hashCode());
  }

  /** In each round every peer edits before it has any other edit of that round. */
  private String measureAuthors(int roundCount, int peerCount, boolean isConflicting) {
    Id node = createManual(peerCount, 1, 0).getFirst();
    String markers = "go ; and so ".repeat(isConflicting ? 1 : peerCount);
    broadcast(List.of(commitEdit(0, new Operation.Splice(node, 0, 0, markers, null))));
    Document observer = peers.getFirst();
    observer.setChangeListener((_, _) -> {});
    long saveNanos = 0;
    long receiveNanos = 0;
    long logBytes = 0;
    for (int round = 0; round < roundCount; round++) {
      String text = observer.getNode(node).text();
      List<Edit> edits = new ArrayList<>();
      saveNanos -= getCpuNanos();
      for (int peer = 0, offset = 0; peer < peerCount; peer++) {
        offset = text.indexOf(" ;", offset + 1);
        Operation number = new Operation.Splice(node, 0, 0, round + "." + peer + " ", null);
        edits.add(commitEdit(peer, isConflicting ? number : createKeystroke(node, offset)));
      }
      saveNanos += getCpuNanos();
      receiveNanos -= getCpuNanos();
      observer.integrate(edits.subList(1, peerCount));
      receiveNanos += getCpuNanos();
      broadcast(edits);
      logBytes += edits.stream().mapToInt(edit -> edit.bytes().length).sum();
    }
    int editCount = roundCount * peerCount;
    return String.format(
        Locale.ROOT,
        "an edit: %.2f ms to save, %.2f ms to receive with its event, %d bytes of log",
        saveNanos / 1e6 / editCount,
        receiveNanos / 1e6 / editCount,
        logBytes / editCount);
  }

  private List<Id> createManual(int peerCount, int paragraphCount, int length) {
    while (peers.size() < peerCount) {
      peers.add(Document.open(EmptyNodeStore.INSTANCE, peers.size(), random.split()));
    }
    List<NodeContent> paragraphs =
        Stream.generate(() -> NodeContent.of("para", "", createText(length)))
            .limit(paragraphCount)
            .toList();
    NodeContent root = new NodeContent("section", "", "", Map.of(), List.of(), paragraphs);
    broadcast(List.of(commitEdit(0, new Operation.Insert(null, Position.LAST, root))));
    return peers.getFirst().getChildren(peers.getFirst().getRootId());
  }

  private void broadcast(List<Edit> edits) {
    for (Document peer : peers) {
      peer.integrate(
          edits.stream().filter(edit -> !peer.getVersion().contains(edit.getId())).toList());
    }
  }

  private Operation.Splice createKeystroke(Id node, int offset) {
    return offset > 0 && random.nextInt(KEYS_PER_BACKSPACE) == 0
        ? new Operation.Splice(node, offset - 1, 1, "", null)
        : new Operation.Splice(node, offset, 0, createText(1), null);
  }

  private String createText(int length) {
    StringBuilder text = new StringBuilder();
    while (text.length() < length) {
      text.append(random.nextInt(6) == 0 ? ' ' : (char) random.nextInt('a', 'z' + 1));
    }
    return text.toString();
  }

  private Edit commitEdit(int peer, Operation operation) {
    PendingEdit pending = peers.get(peer).prepareEdit("user", List.of(operation), advanceClock());
    pending.commit();
    return pending.getEdit();
  }

  private long advanceClock() {
    timeMillis += random.nextInt(40);
    return timeMillis;
  }

  private static long getCpuNanos() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }

  private static long measureHeapBytes() {
    System.gc();
    return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
  }
}
