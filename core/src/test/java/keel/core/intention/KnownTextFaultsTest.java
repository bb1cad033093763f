package keel.core.intention;

import static org.assertj.core.api.Assertions.assertThat;

import keel.core.intention.IntentionChecker.WorkloadType;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Histories that still fail. See journal/bug-conflicts-across-paragraphs.md. */
class KnownTextFaultsTest {
  @Test
  void chosenSideRevivesNoWordOfADeletedParagraph() {
    assertHistoriesPass(WorkloadType.TRACED_CHARACTERS, 74765, 35349);
  }

  @Test
  @ExpectedToFail
  void reorderedParagraphsOfAConflictReviveNoWord() {
    assertHistoriesPass(WorkloadType.TRACED_WORDS, 24961, 61287, 109374);
  }

  @Test
  @ExpectedToFail
  void editAndItsUndoChangeNoText() {
    assertHistoriesPass(WorkloadType.TRACED_WORDS, 125266);
  }

  @Test
  void competingJoinsFuseNoWords() {
    assertHistoriesPass(WorkloadType.TRACED_CHARACTERS, 124262, 84174, 5005105);
  }

  @Test
  void wordThatCompetingSplitsCutIsShownOnce() {
    assertHistoriesPass(WorkloadType.TRACED_CHARACTERS, 5003010);
  }

  @Test
  void joinAfterCrossedJoinsKeepsTheParagraphs() {
    assertHistoriesPass(WorkloadType.TRACED_WORDS, 6009507);
  }

  @Test
  void joinAndItsUndoReviveNoParagraph() {
    assertHistoriesPass(WorkloadType.TRACED_WORDS, 16007);
  }

  @Test
  void thirdTypistDividesNoSentence() {
    assertHistoriesPass(WorkloadType.LIVE_TYPING, 6007618);
  }

  @Test
  void redoDoublesNoMarkThatAMergeRestored() {
    assertHistoriesPass(WorkloadType.MARKS, 6004119);
  }

  /** See journal/bug-redo-in-hidden-side-removes-marks.md. */
  @Test
  void redoInHiddenSideKeepsVisibleMarks() {
    assertHistoriesPass(WorkloadType.MARKS, 7001435);
  }

  /** See journal/bug-conflict-side-duplicates-words.md. */
  @Test
  void sideAfterStaleSplicesDuplicatesNoWord() {
    assertHistoriesPass(WorkloadType.HOT_PARAGRAPH, 7000512);
  }

  /** See journal/bug-stale-splice-after-crossed-joins.md. */
  @Test
  void staleSpliceAfterCrossedJoinsDuplicatesNoText() {
    assertHistoriesPass(WorkloadType.TRACED_CHARACTERS, 7000584);
  }

  /** See journal/bug-conflict-side-ends-at-undone-join.md. */
  @Test
  void undoneJoinTruncatesNoWordInSide() {
    assertHistoriesPass(WorkloadType.TRACED_CHARACTERS, 7003088);
  }

  private static void assertHistoriesPass(WorkloadType type, long... seeds) {
    for (long seed : seeds) {
      assertThat(IntentionChecker.checkHistories(type, seed, 1).failures()).isEmpty();
    }
  }
}
