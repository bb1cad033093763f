package keel.benchmarks.core;

import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import keel.core.Conflict;
import keel.core.Id;
import keel.core.NodeContent;
import keel.core.Operation;
import keel.core.Position;
import keel.core.document.Document;
import keel.core.state.Entry;

/**
 * Times peers that edit a few paragraphs at once, inside one process and on a simulated clock. It
 * prints the CPU time of an edit for each tenth of the run, so that growth shows.
 *
 * <pre>
 * keys|words|numbers PEER_COUNT PARAGRAPH_COUNT EDITS_PER_SECOND DELAY_MILLIS EDIT_COUNT
 * </pre>
 *
 * <p>An edit is one keystroke, or replaces a few characters by a word or a number.
 */
public final class ContentionBenchmark {
  private static final List<String> WORDS =
      List.of(
          "check", "the", "valve", "before", "each", "shift", "and", "tighten", "every", "bolt");
  private static final int INITIAL_WORD_COUNT = 40;

  /** Replacements keep a paragraph at about this length. */
  private static final int TARGET_LENGTH = 300;

  private static final int KEYS_PER_BURST = 30;
  private static final int KEYS_PER_BACKSPACE = 10;
  private static final int REPORT_COUNT = 10;

  private enum Workload {
    KEYS,
    WORDS,
    NUMBERS
  }

  private static final class Typist {
    int paragraphIndex;
    int offset;
    int keyCount;
    String pendingKeys = "";
  }

  private final SplittableRandom random = new SplittableRandom(1);
  private final Workload workload;
  private final TimedPeers peers;
  private final List<Typist> typists;
  private final List<Id> paragraphs;

  /** A read merges the text if no event has, which the next save then does not repeat. */
  private long readNanos;

  private ContentionBenchmark(Workload workload, int peerCount, int paragraphCount) {
    this.workload = workload;
    peers = new TimedPeers(peerCount);
    typists = Stream.generate(Typist::new).limit(peerCount).toList();
    String text =
        Stream.generate(this::pickWord).limit(INITIAL_WORD_COUNT).collect(Collectors.joining());
    List<NodeContent> children =
        Stream.generate(() -> NodeContent.of("para", "", text)).limit(paragraphCount).toList();
    NodeContent root = new NodeContent("section", "", "", Map.of(), List.of(), children);
    List<Id> created =
        peers.commitEdit(0, List.of(new Operation.Insert(null, Position.LAST, root)));
    paragraphs = created.subList(1, created.size());
    peers.deliverAllEdits();
  }

  public static void main(String[] arguments) {
    if (arguments.length != 6) {
      throw new IllegalArgumentException(
          "expected: keys|words|numbers PEER_COUNT PARAGRAPH_COUNT EDITS_PER_SECOND DELAY_MILLIS"
              + " EDIT_COUNT");
    }
    int[] numbers = Stream.of(arguments).skip(1).mapToInt(Integer::parseInt).toArray();
    Workload workload = Workload.valueOf(arguments[0].toUpperCase(Locale.ROOT));
    new ContentionBenchmark(workload, numbers[0], numbers[1])
        .measureEdits(numbers[2], numbers[3], numbers[4]);
  }

  private void measureEdits(int editsPerSecond, int delayMillis, int editCount) {
    long startMillis = peers.timeMillis;
    int meanLag = delayMillis * editsPerSecond / 1000;
    for (int index = 1; index <= editCount; index++) {
      peers.timeMillis = startMillis + index * 1000L / editsPerSecond;
      int peer = random.nextInt(typists.size());
      peers.deliverEdits(peer, peers.edits.size() - random.nextInt(2 * meanLag + 1));
      long startNanos = TimedPeers.getCpuNanos();
      Operation splice = generateSplice(peers.getDocument(peer), typists.get(peer));
      readNanos += TimedPeers.getCpuNanos() - startNanos;
      peers.commitEdit(peer, List.of(splice));
      if (index % (editCount / REPORT_COUNT) == 0) {
        printReport(index);
      }
    }
    peers.deliverAllEdits();
    System.out.printf(Locale.ROOT, "digest %x%n", peers.digest);
  }

  private void printReport(int editCount) {
    Document document = peers.getDocument(0);
    Id paragraph = paragraphs.getFirst();
    long startNanos = TimedPeers.getCpuNanos();
    List<Conflict> conflicts = document.getConflicts(paragraph);
    long listingNanos = TimedPeers.getCpuNanos() - startNanos;
    System.out.printf(
        Locale.ROOT,
        "%d edits: read %.0f us, save %.0f us (max %.1f ms), receive %.0f us (max %.1f ms), %.0f bytes;"
            + " first paragraph: %d characters, %d conflicts with %d sides in %.1f ms, %s%n",
        editCount,
        readNanos / 1e3 / peers.saveNanos.getCount(),
        peers.saveNanos.getAverage() / 1e3,
        peers.saveNanos.getMax() / 1e6,
        peers.receiveNanos.getAverage() / 1e3,
        peers.maxGroupNanos / 1e6,
        peers.editBytes.getAverage(),
        document.getNode(paragraph).text().length(),
        conflicts.size(),
        conflicts.stream().mapToInt(conflict -> conflict.sides().size()).sum(),
        listingNanos / 1e6,
        Stream.of(document.lookUp(paragraph).getEntries())
            .collect(Collectors.groupingBy(Entry::kind, TreeMap::new, Collectors.counting())));
    peers.resetStatistics();
    readNanos = 0;
  }

  private Operation generateSplice(Document document, Typist typist) {
    boolean startsBurst = workload != Workload.KEYS || typist.keyCount++ % KEYS_PER_BURST == 0;
    if (startsBurst) {
      typist.paragraphIndex = random.nextInt(paragraphs.size());
    }
    Id paragraph = paragraphs.get(typist.paragraphIndex);
    int length = document.getNode(paragraph).text().length();
    typist.offset = startsBurst ? random.nextInt(length + 1) : Math.min(typist.offset, length);
    if (workload != Workload.KEYS) {
      String insert = workload == Workload.WORDS ? pickWord() : random.nextInt(10000) + " ";
      int deleteCount =
          Math.min(random.nextInt(length > TARGET_LENGTH ? 16 : 8), length - typist.offset);
      return new Operation.Splice(paragraph, typist.offset, deleteCount, insert, null);
    }
    if (typist.offset > 0 && random.nextInt(KEYS_PER_BACKSPACE) == 0) {
      return new Operation.Splice(paragraph, --typist.offset, 1, "", null);
    }
    String keys = typist.pendingKeys.isEmpty() ? pickWord() : typist.pendingKeys;
    typist.pendingKeys = keys.substring(1);
    return new Operation.Splice(paragraph, typist.offset++, 0, keys.substring(0, 1), null);
  }

  private String pickWord() {
    return WORDS.get(random.nextInt(WORDS.size())) + " ";
  }
}
