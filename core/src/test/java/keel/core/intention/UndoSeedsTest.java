package keel.core.intention;

import static org.assertj.core.api.Assertions.assertThat;

import keel.core.intention.IntentionChecker.WorkloadType;
import org.junit.jupiter.api.Test;

/** Undos of tree commands that once failed; see journal/intention-runs-tree.md. */
class UndoSeedsTest {
  @Test
  void partOfAnUndoneSplitThatOutlivesItsDeletedHostIsListed() {
    assertHistoriesPass(WorkloadType.STRUCTURE, 21016881);
  }

  @Test
  void redoneDeletionOfARetainedSectionIsSkippedAfterItsRestore() {
    assertHistoriesPass(WorkloadType.NESTING, 20025420);
  }

  @Test
  void redoneDeletionAppliesToANodeWhoseMoveOverrodeAnEarlierOne() {
    assertHistoriesPass(WorkloadType.STRUCTURE, 200038149);
  }

  @Test
  void undoneDeletionReturnsAChildToItsRetainedParent() {
    assertHistoriesPass(WorkloadType.NESTING, 30029007);
  }

  @Test
  void separatedTextThatMissesTheUndoneMoveOfItsHostIsListed() {
    assertHistoriesPass(WorkloadType.NESTING, 60024293);
  }

  private static void assertHistoriesPass(WorkloadType type, long... seeds) {
    for (ClockMode clockMode : ClockMode.values()) {
      for (long seed : seeds) {
        assertThat(IntentionChecker.checkHistories(type, clockMode, seed, 1).failures()).isEmpty();
      }
    }
  }
}
