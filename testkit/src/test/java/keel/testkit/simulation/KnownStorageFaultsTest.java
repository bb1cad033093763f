package keel.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * The seeds of journal/bug-open-simulator-seeds.md. A change of encoded sizes can move a seed's
 * schedule, so a passing seed does not by itself prove a fix.
 */
class KnownStorageFaultsTest {
  @Test
  @ExpectedToFail
  void receivedEditSurvivesADivergedCopyAfterAFullDisk() throws InterruptedException {
    assertSeedPasses(20_012_333);
  }

  @Test
  @ExpectedToFail
  void rejoinShowsAReceivedEditWhosePredecessorsItHolds() throws InterruptedException {
    assertSeedPasses(20_046_007);
  }

  @Test
  @ExpectedToFail
  void mergedCopiesSelectAnArchiveInCausalOrder() throws InterruptedException {
    assertSeedPasses(20_067_085);
  }

  @Test
  @ExpectedToFail
  void editThatReturnsFromACloneCanBeUndone() throws InterruptedException {
    assertSeedPasses(20_030_503);
  }

  @Test
  @ExpectedToFail
  void editCanBeUndoneAfterRepeatedOldCopies() throws InterruptedException {
    assertSeedPasses(20_057_072);
  }

  private static void assertSeedPasses(long seed) throws InterruptedException {
    assertThat(new SeedRange(seed, 1, 0).run(1).failures().values()).isEmpty();
  }
}
