package keel.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A change of the schedule can make a seed pass without a fix; then write a directed test. */
class KnownSimulationFaultsTest {
  @Test
  @ExpectedToFail(value = "a saved edit is missing", withExceptions = AssertionError.class)
  void restartUnderAnOldCopyShowsEverySavedEdit() throws InterruptedException {
    assertSeedPasses(20012333);
  }

  @Test
  @ExpectedToFail(value = "a saved edit is missing", withExceptions = AssertionError.class)
  void repeatedJoinShowsEverySavedEdit() throws InterruptedException {
    assertSeedPasses(20046007);
  }

  @Test
  @ExpectedToFail(value = "the undo is refused", withExceptions = AssertionError.class)
  void undoIsAcceptedAfterALogRepair() throws InterruptedException {
    assertSeedPasses(20030503);
  }

  @Test
  @ExpectedToFail(value = "the undo is refused", withExceptions = AssertionError.class)
  void undoIsAcceptedWithIncompleteHistory() throws InterruptedException {
    assertSeedPasses(20057072);
  }

  @Test
  @ExpectedToFail(value = "an archive file is unordered", withExceptions = AssertionError.class)
  void mergedCopiesKeepTheArchiveInCausalOrder() throws InterruptedException {
    assertSeedPasses(20067085);
  }

  private static void assertSeedPasses(long seed) throws InterruptedException {
    assertThat(new SeedRange(seed, 1, 0).run(1).failures().values()).isEmpty();
  }
}
