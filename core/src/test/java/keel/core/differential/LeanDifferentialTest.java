package keel.core.differential;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;

/**
 * Runs seeded histories through the Java core and through the proved Lean definitions. {@code
 * proof/check} builds the Lean executable and sets {@code keel.leanReplay} to its path.
 */
@EnabledIfSystemProperty(named = "keel.leanReplay", matches = ".+")
class LeanDifferentialTest {
  private static final int HISTORY_COUNT = Integer.getInteger("keel.historyCount", 600);

  @TempDir Path directory;

  private final Map<String, Integer> counts = new ConcurrentSkipListMap<>();

  @Test
  void javaCoreAgreesWithTheProvedDefinitions() {
    IntStream.range(0, HISTORY_COUNT).parallel().forEach(this::compareHistory);
    System.out.println("Compared " + HISTORY_COUNT + " histories: " + counts);
    for (String situation :
        List.of(
            "insert SKIP",
            "insert CHILD_BOUNDARY",
            "insert TEXT_BOUNDARY",
            "insert JOIN",
            "insert UNDO",
            "insert KEEP",
            "insert RETRACTION",
            "remove TARGET",
            "remove DELETE",
            "remove CHILD_BOUNDARY",
            "remove TEXT_BOUNDARY",
            "retained",
            "partly held composition",
            "bulk merge",
            "combined compositions",
            "state merge",
            "checked delete",
            "invisible undone split",
            "uncontended joined text",
            "block with one author",
            "divisible block",
            "disputed sentence with a digit",
            "indivisible block")) {
      assertThat(counts.getOrDefault("histories with " + situation, 0))
          .as("histories with %s", situation)
          .isGreaterThan(HISTORY_COUNT / 100);
    }
  }

  @Test
  void javaCoreAgreesOnTheTextOfAResumedJoin() {
    compareHistory(684);
    assertThat(counts).containsKey("histories with text of a resumed join");
  }

  private void compareHistory(int seed) {
    RecordedHistory history = new RecordedHistory(seed);
    List<String> responses =
        runReplay(seed, history.exchanges.stream().map(RecordedHistory.Exchange::request).toList());
    assertThat(responses).as("responses for seed %d", seed).hasSameSizeAs(history.exchanges);
    for (int index = 0; index < responses.size(); index++) {
      RecordedHistory.Exchange exchange = history.exchanges.get(index);
      String command = exchange.request().substring(0, exchange.request().indexOf(';'));
      String[] response = responses.get(index).split("#", -1);
      assertThat(normalizeResponse(command, response[0]))
          .as("Lean's response to request %d of seed %d: %s", index, seed, exchange.request())
          .containsExactlyElementsOf(normalizeResponse(command, exchange.expected()));
      if (!response[1].isEmpty()) {
        history.situations.addAll(List.of(response[1].split(";", -1)));
      }
      counts.merge(command + " requests", 1, Integer::sum);
    }
    history.situations.forEach(name -> counts.merge("histories with " + name, 1, Integer::sum));
  }

  /** Sorts the elements whose order the Java code leaves open; the sort is stable. */
  private static List<String> normalizeResponse(String command, String response) {
    return Arrays.stream(response.split(";", -1))
        .sorted(Comparator.comparing(element -> getSortKey(command, element)))
        .toList();
  }

  /** Inserts and moves keep their order, and so do the splices of one node. */
  private static String getSortKey(String command, String element) {
    if (command.equals("form") && element.startsWith("splice ")) {
      return element.substring(0, element.indexOf(' ', "splice ".length()));
    }
    boolean isUnordered =
        command.equals("state")
            || (command.equals("form")
                && (element.startsWith("set ") || element.startsWith("delete ")));
    return isUnordered ? element : "";
  }

  private List<String> runReplay(int seed, List<String> requests) {
    try {
      Path input = Files.write(directory.resolve(seed + ".txt"), requests);
      Process process =
          new ProcessBuilder(System.getProperty("keel.leanReplay"))
              .redirectInput(input.toFile())
              .redirectErrorStream(true)
              .start();
      try (var reader = process.inputReader()) {
        return reader.lines().toList();
      } finally {
        process.destroy();
        Files.delete(input);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
