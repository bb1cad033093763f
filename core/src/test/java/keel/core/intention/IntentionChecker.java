package keel.core.intention;

import java.util.BitSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.LongStream;

/**
 * Checks that merges show what the authors wrote. It uses only the public interface of a document,
 * and knows none of the entries that the merge rules use.
 *
 * <p>Arguments: {@code HISTORY_COUNT [FIRST_SEED [WORKLOAD...]]}. The count is for each workload.
 */
public final class IntentionChecker {

  static final String NEEDLESS_CONFLICTS = "needless conflicts";

  enum WorkloadType {
    STRUCTURE,
    NESTING,
    TABLES,
    SPANS,
    CHARACTERS,
    WORDS,
    REPLACEMENTS,
    SEPARATE_RANGES,
    LIVE_TYPING,
    MARKS,
    EXPONENTS,
    RESOLUTIONS,
    QUANTITIES,
    TRACED_CHARACTERS,
    SURROGATE_PAIRS,
    TRACED_WORDS,
    HOT_PARAGRAPH;

    HistoryRun runHistory(long seed, BitSet omittedSteps) {
      Workload workload =
          switch (this) {
            case STRUCTURE -> new StructureWorkload();
            case NESTING -> new NestingWorkload();
            case TABLES -> new TableWorkload();
            case SPANS -> new SpanWorkload();
            case CHARACTERS -> new CharacterWorkload();
            case WORDS -> new WordWorkload();
            case REPLACEMENTS -> new ReplacementWorkload();
            case SEPARATE_RANGES -> new SeparateRangeWorkload();
            case LIVE_TYPING -> new LiveTypingWorkload();
            case TRACED_CHARACTERS -> new TracedCharacterWorkload('A');
            case SURROGATE_PAIRS ->
                new TracedCharacterWorkload(TracedCharacterWorkload.FIRST_SUPPLEMENTARY_LETTER);
            case MARKS -> new MarkWorkload();
            case EXPONENTS -> new ExponentWorkload();
            case QUANTITIES -> new QuantityWorkload();
            case RESOLUTIONS -> new ResolutionWorkload();
            case TRACED_WORDS -> new TracedWordWorkload();
            case HOT_PARAGRAPH -> new HotParagraphWorkload();
          };
      return new HistoryRun(workload, seed, omittedSteps);
    }
  }

  /** The summed counters, and one minimized history for each violated rule. */
  record Result(Map<String, Long> counters, List<String> failures) {}

  private IntentionChecker() {}

  public static void main(String[] arguments) {
    long historyCount = Long.parseLong(arguments[0]);
    long firstSeed = arguments.length > 1 ? Long.parseLong(arguments[1]) : 0;
    List<WorkloadType> types =
        arguments.length > 2
            ? List.of(arguments).subList(2, arguments.length).stream()
                .map(name -> WorkloadType.valueOf(name.toUpperCase(Locale.ROOT)))
                .toList()
            : List.of(WorkloadType.values());
    boolean hasFailed = false;
    for (WorkloadType type : types) {
      Result result = checkHistories(type, firstSeed, historyCount);
      result.failures().forEach(System.out::println);
      System.out.println("== " + type + ": " + historyCount + " histories, " + result.counters());
      hasFailed |= !result.failures().isEmpty();
    }
    System.exit(hasFailed ? 1 : 0);
  }

  static Result checkHistories(WorkloadType type, long firstSeed, long historyCount) {
    Map<String, Long> counters = new ConcurrentSkipListMap<>();
    Map<String, Long> failingSeeds = new ConcurrentSkipListMap<>();
    LongStream.range(firstSeed, firstSeed + historyCount)
        .parallel()
        .forEach(
            seed -> {
              HistoryRun run = type.runHistory(seed, new BitSet());
              run.history.counters.forEach((name, count) -> counters.merge(name, count, Long::sum));
              if (run.violation != null) {
                counters.merge("FAILED " + run.violation.rule, 1L, Long::sum);
                failingSeeds.merge(run.violation.rule, seed, Math::min);
              }
            });
    return new Result(
        counters, failingSeeds.values().stream().map(seed -> minimizeFailure(type, seed)).toList());
  }

  /** Omits steps for as long as the same rule is violated. */
  private static String minimizeFailure(WorkloadType type, long seed) {
    BitSet omittedSteps = new BitSet();
    HistoryRun smallest = type.runHistory(seed, omittedSteps);
    for (int previousCount = -1; previousCount < omittedSteps.cardinality(); ) {
      previousCount = omittedSteps.cardinality();
      for (int step = omittedSteps.previousClearBit(smallest.stepCount - 1);
          step >= 0;
          step = omittedSteps.previousClearBit(step - 1)) {
        omittedSteps.set(step);
        HistoryRun run = type.runHistory(seed, omittedSteps);
        if (run.violation != null && run.violation.rule.equals(smallest.violation.rule)) {
          smallest = run;
        } else {
          omittedSteps.clear(step);
        }
      }
    }
    return "-- " + type + " seed " + seed + ": " + smallest.describeFailure();
  }
}
