package keel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.EnumSet;
import java.util.Set;
import org.junit.jupiter.api.Test;

class SimulationTest {
  private static final int THREAD_COUNT = Math.min(4, Runtime.getRuntime().availableProcessors());

  private static final int SEED_BATCH_SIZE = 600;

  /** Some branches need about 260 seeds on average, and any protocol change draws them anew. */
  private static final int MAX_SEED_COUNT = 4 * SEED_BATCH_SIZE;

  /** These take thousands of seeds; a long run of the command shows them. */
  private static final Set<Branch> RAREST_BRANCHES =
      EnumSet.of(
          Branch.ARCHIVE_FILES_MERGED,
          Branch.HISTORY_OF_REPETITION_LOST,
          Branch.SALVAGED_EDIT_WAITED);

  @Test
  void fixedSeedsKeepEveryPromiseAndReachTheRareBranches() throws InterruptedException {
    Set<Branch> unreached = EnumSet.complementOf(EnumSet.copyOf(RAREST_BRANCHES));
    for (int seed = 0; seed < MAX_SEED_COUNT && !unreached.isEmpty(); seed += SEED_BATCH_SIZE) {
      SeedRange.Summary summary = new SeedRange(seed, SEED_BATCH_SIZE, 0).run(THREAD_COUNT);
      assertThat(summary.failures().values()).isEmpty();
      unreached.removeIf(branch -> summary.seedCountsByBranch().get(branch) > 0);
    }
    assertThat(unreached).isEmpty();
  }

  @Test
  void manyPeersConverge() throws InterruptedException {
    assertThat(new SeedRange(0, 2, 100).run(THREAD_COUNT).failures().values()).isEmpty();
  }

  /**
   * Two peers with blocked inbound ports have to dial a restarted peer that they measure as far.
   */
  @Test
  void firewalledPeersReconnectToARestartedFarPeer() {
    assertThat(Simulation.runSeed(420007562, 0, null).failure()).isNull();
  }

  /** Two joiners each lose a table and its spare, and then the disk of one is replaced. */
  @Test
  void editsSurviveTheLossOfTablesOnTwoJoiners() throws InterruptedException {
    assertThat(new SeedRange(420019317, 1, 0).run(1).failures().values()).isEmpty();
  }

  @Test
  void fiveJoinersInTwoSitesFinishInTime() throws InterruptedException {
    assertThat(new SeedRange(430013503, 1, 0).run(1).failures().values()).isEmpty();
  }

  @Test
  void editsSurviveAnOldCopyOverAJoinerWhoseSourceIsLost() throws InterruptedException {
    assertThat(new SeedRange(430043586, 1, 0).run(1).failures().values()).isEmpty();
  }

  /** Another JVM has other identity hash codes, and another iteration order of immutable sets. */
  @Test
  void seedsRepeatExactlyInAnotherJvm() throws Exception {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "--enable-native-access=ALL-UNNAMED",
                "-cp",
                System.getProperty("java.class.path"),
                SimulatorMain.class.getName(),
                "--seeds=40",
                "--threads=1")
            .redirectErrorStream(true)
            .start();
    long fingerprint = new SeedRange(0, 40, 0).run(THREAD_COUNT).fingerprint();
    assertThat(new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8))
        .contains("fingerprint " + Long.toHexString(fingerprint));
    assertThat(process.waitFor()).isZero();
    assertThat(Simulation.runSeed(1, 0, null).fingerprint())
        .isNotEqualTo(Simulation.runSeed(2, 0, null).fingerprint());
  }
}
