package keel.testkit.checker;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import keel.testkit.checker.history.History;
import keel.testkit.checker.local.LocalRun;
import keel.testkit.checker.record.Recorder;
import keel.testkit.checker.rules.HistoryChecker;
import keel.testkit.checker.rules.Verdict;
import keel.testkit.checker.rules.Verdict.Rule;
import keel.testkit.process.Launcher;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** A small {@code keel-check run}. The proxy makes its partitions, so it needs no privileges. */
class FaultRunTest {
  private static final long HEAL_LIMIT_MILLIS = 10_000;
  private static final int PEER_COUNT = 4;

  /** One round for each kind of process and disk fault. */
  private static final int ROUND_COUNT = 7;

  @Test
  void promisesHoldThroughEveryKindOfFault(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws Exception {
    Recorder.Settings settings =
        new Recorder.Settings(150, 150, PEER_COUNT, PEER_COUNT - 1, HEAL_LIMIT_MILLIS, 1);
    History history =
        new LocalRun(
                Launcher.findInCheckout(),
                null,
                PEER_COUNT,
                2000,
                ROUND_COUNT,
                1200,
                false,
                null,
                settings)
            .recordHistory(directory);
    history.writeFile(directory.resolve("history.json.gz"));

    Verdict verdict = HistoryChecker.checkHistory(history, HEAL_LIMIT_MILLIS);

    assertThat(verdict.hasPassed()).as("%s%nsee %s", verdict.formatReport(), directory).isTrue();
    assertThat(history.heals()).hasSize(ROUND_COUNT);
    assertThat(Rule.values())
        .allSatisfy(rule -> assertThat(verdict.getCheckCount(rule)).as(rule.name()).isPositive());
  }
}
