package keel.benchmarks.core;

import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import keel.benchmarks.core.ShapeCases.Author;
import keel.benchmarks.core.ShapeCases.Case;
import keel.core.Id;
import keel.core.InvalidOperationException;
import keel.core.Operation;
import keel.core.Position;

/**
 * Repeats each operation on extreme but legal shapes inside one process, to find costs that grow
 * with the shape or with the repetitions. Times are the thread's CPU time.
 *
 * <pre>
 * alone|live|offline NAME_PATTERN EDIT_COUNT MAX_MILLIS
 * </pre>
 *
 * <p>In {@code alone}, one peer edits and the other receives. In {@code live}, both edit and
 * exchange after every {@value #LIVE_BATCH_SIZE} edits; in {@code offline}, only at the end. A line
 * has the means of the first and the last {@value #WINDOW_SIZE} edits.
 */
public final class ShapeBenchmark {
  private static final int LIVE_BATCH_SIZE = 10;
  private static final int WINDOW_SIZE = 120;
  private static final int FINAL_EDIT_COUNT = 12;

  private enum Mode {
    ALONE,
    LIVE,
    OFFLINE
  }

  private record Window(double saveMicros, double receiveMicros, double editBytes) {}

  private final Mode mode;
  private final Case shapeCase;
  private final TimedPeers peers = new TimedPeers(2);
  private final List<Author> authors;
  private long maxNanos;
  private int refusedCount;

  private ShapeBenchmark(Mode mode, Case shapeCase) {
    this.mode = mode;
    this.shapeCase = shapeCase;
    peers.commitEdit(0, List.of(new Operation.Insert(null, Position.LAST, shapeCase.createRoot())));
    peers.deliverAllEdits();
    peers.resetStatistics();
    authors = List.of(new Author(peers.getDocument(0), 0), new Author(peers.getDocument(1), 1));
  }

  public static void main(String[] arguments) {
    if (arguments.length != 4) {
      throw new IllegalArgumentException(
          "expected: alone|live|offline NAME_PATTERN EDIT_COUNT MAX_MILLIS");
    }
    Mode mode = Mode.valueOf(arguments[0].toUpperCase(Locale.ROOT));
    Pattern pattern = Pattern.compile(arguments[1]);
    int editCount = Integer.parseInt(arguments[2]);
    long maxNanos = Long.parseLong(arguments[3]) * 1_000_000;
    ShapeCases.createCases()
        .forEach(
            (name, shapeCase) -> {
              if (pattern.matcher(name).find()) {
                System.out.printf(Locale.ROOT, "%-38s", name);
                System.out.println(
                    new ShapeBenchmark(mode, shapeCase).measureEdits(editCount, maxNanos));
              }
            });
  }

  private String measureEdits(int editCount, long limitNanos) {
    long deadline = TimedPeers.getCpuNanos() + limitNanos;
    int count = makeEdits(WINDOW_SIZE, deadline);
    Window first = closeWindow();
    Window last = first;
    while (count < editCount && TimedPeers.getCpuNanos() < deadline) {
      count += makeEdits(WINDOW_SIZE, deadline);
      last = closeWindow();
    }
    long startNanos = TimedPeers.getCpuNanos();
    peers.mergeAllEdits();
    long mergedNanos = TimedPeers.getCpuNanos();
    int conflictCount = peers.getDocument(0).createSnapshot().listConflicts().size();
    long listedNanos = TimedPeers.getCpuNanos();
    for (int index = 0; index < FINAL_EDIT_COUNT; index++) {
      makeEdit(0);
    }
    Window merged = closeWindow();
    return String.format(
        Locale.ROOT,
        "%5d edits, %d refused: save %.0f > %.0f us, receive %.0f > %.0f us, max %.0f ms,"
            + " %.0f > %.0f B; merge %.0f ms; %d conflicts in %.0f ms; then save %.0f us; %08x",
        count,
        refusedCount,
        first.saveMicros,
        last.saveMicros,
        first.receiveMicros,
        last.receiveMicros,
        maxNanos / 1e6,
        first.editBytes,
        last.editBytes,
        (mergedNanos - startNanos) / 2e6,
        conflictCount,
        (listedNanos - mergedNanos) / 1e6,
        merged.saveMicros,
        (int) peers.digest);
  }

  /** Returns the number of edits that were attempted before {@code deadline}. */
  private int makeEdits(int editCount, long deadline) {
    int count = 0;
    while (count < editCount && TimedPeers.getCpuNanos() < deadline) {
      makeEdit(mode == Mode.ALONE ? 0 : count % 2);
      count++;
      if (mode == Mode.ALONE || (mode == Mode.LIVE && count % LIVE_BATCH_SIZE == 0)) {
        peers.deliverAllEdits();
      }
    }
    return count;
  }

  private void makeEdit(int peer) {
    Author author = authors.get(peer);
    Operation operation = shapeCase.generator().apply(author);
    author.index++;
    peers.timeMillis += 100;
    try {
      List<Id> created = peers.commitEdit(peer, List.of(operation));
      author.lastCreated = created.isEmpty() ? author.lastCreated : created.getFirst();
      author.lastEdit = peers.edits.getLast().getId();
    } catch (InvalidOperationException _) { // As when the other peer has deleted the node.
      refusedCount++;
    }
  }

  private Window closeWindow() {
    maxNanos = Math.max(maxNanos, Math.max(peers.saveNanos.getMax(), peers.maxGroupNanos));
    Window window =
        new Window(
            peers.saveNanos.getAverage() / 1e3,
            peers.receiveNanos.getAverage() / 1e3,
            peers.editBytes.getAverage());
    peers.resetStatistics();
    return window;
  }
}
