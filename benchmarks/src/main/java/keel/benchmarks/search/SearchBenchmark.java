package keel.benchmarks.search;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Function;
import keel.core.document.DocumentSnapshot;
import keel.core.document.NodeSearch;
import keel.core.search.SearchText;
import keel.storage.directory.DataDirectory;

/**
 * Times the peer's scan and a word index alternately, on the same queries, and checks that they
 * find equally many hits. The argument is the data directory of a stopped peer.
 */
public final class SearchBenchmark {
  private static final int QUERY_COUNT = 100;
  private static final int HIT_COUNT = 31;
  private static final int MIN_WORD_COUNT = 4;

  private SearchBenchmark() {}

  public static void main(String[] arguments) {
    DocumentSnapshot snapshot =
        new DataDirectory(Path.of(arguments[0])).openReadOnly().document().createSnapshot();
    long startNanos = System.nanoTime();
    NodeSearch.findNodes(snapshot, List.of("absent"), HIT_COUNT);
    System.out.printf(Locale.ROOT, "first scan: %.0f ms%n", getMillisSince(startNanos));
    startNanos = System.nanoTime();
    SearchIndex index = new SearchIndex(snapshot);
    System.out.printf(Locale.ROOT, "index build: %.0f ms%n", getMillisSince(startNanos));

    Map<String, Function<String[], String>> kinds = new LinkedHashMap<>();
    kinds.put("one word", words -> words[1]);
    kinds.put("two words", words -> words[0] + " " + words[3]);
    kinds.put("phrase", words -> '"' + words[1] + " " + words[2] + '"');
    kinds.put("absent word", words -> words[2] + "qz");
    kinds.put("two letters", words -> "" + words[2].charAt(0) + words[3].charAt(2));
    kinds.put("one letter", words -> words[2].substring(2, 3));
    List<String[]> samples = drawSamples(snapshot);
    kinds.forEach(
        (kind, createQuery) ->
            compareSearches(kind, snapshot, index, samples.stream().map(createQuery).toList()));
  }

  private static void compareSearches(
      String kind, DocumentSnapshot snapshot, SearchIndex index, List<String> queries) {
    double[] scanMillis = new double[queries.size()];
    double[] indexMillis = new double[queries.size()];
    for (int query = 0; query < queries.size(); query++) {
      List<String> terms = SearchText.parseTerms(queries.get(query));
      long startNanos = System.nanoTime();
      int scanHitCount = NodeSearch.findNodes(snapshot, terms, HIT_COUNT).size();
      scanMillis[query] = getMillisSince(startNanos);
      startNanos = System.nanoTime();
      int indexHitCount = index.findNodes(snapshot, terms, HIT_COUNT).size();
      indexMillis[query] = getMillisSince(startNanos);
      if (scanHitCount != indexHitCount) {
        throw new IllegalStateException(
            terms + ": " + scanHitCount + " hits by scan, " + indexHitCount + " by index");
      }
    }
    System.out.println(
        kind + ": scan " + formatSummary(scanMillis) + "; index " + formatSummary(indexMillis));
  }

  /** Returns the words of randomly chosen paragraphs. */
  private static List<String[]> drawSamples(DocumentSnapshot snapshot) {
    List<String[]> samples = new ArrayList<>();
    SplittableRandom random = new SplittableRandom(1);
    snapshot.walkSubtree(
        snapshot.getRootId(),
        (node, _) -> {
          if (random.nextInt(snapshot.getNodeCount()) < 4 * QUERY_COUNT) {
            samples.add(
                Arrays.stream(node.text().split(" "))
                    .filter(word -> word.length() > 2)
                    .toArray(String[]::new));
          }
          return true;
        });
    samples.removeIf(words -> words.length < MIN_WORD_COUNT);
    return samples;
  }

  private static String formatSummary(double[] millis) {
    Arrays.sort(millis);
    return String.format(
        Locale.ROOT,
        "p50 %.1f, worst %.1f ms",
        millis[millis.length / 2],
        millis[millis.length - 1]);
  }

  private static double getMillisSince(long startNanos) {
    return (System.nanoTime() - startNanos) / 1e6;
  }
}
