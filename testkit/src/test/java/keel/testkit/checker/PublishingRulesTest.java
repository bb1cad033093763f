package keel.testkit.checker;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import keel.testkit.checker.history.EditRecord;
import keel.testkit.checker.history.EditRecord.Outcome;
import keel.testkit.checker.history.Fault;
import keel.testkit.checker.history.History;
import keel.testkit.checker.history.Intent;
import keel.testkit.checker.history.PublishingHistory;
import keel.testkit.checker.history.PublishingHistory.BlobBacklog;
import keel.testkit.checker.history.PublishingHistory.HolderClaim;
import keel.testkit.checker.history.PublishingHistory.Kind;
import keel.testkit.checker.history.PublishingHistory.Read;
import keel.testkit.checker.history.PublishingHistory.ReleaseContent;
import keel.testkit.checker.history.PublishingHistory.ReplacementRead;
import keel.testkit.checker.history.PublishingHistory.Write;
import keel.testkit.checker.rules.HistoryChecker;
import keel.testkit.checker.rules.Verdict;
import keel.testkit.checker.rules.Verdict.Rule;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each publishing rule on a history that breaks it. Peer 0 writes at second 1. */
class PublishingRulesTest {
  private static final long HEAL_MILLIS = 50_000;
  private static final long BEFORE_HEAL_MILLIS = 5000;
  private static final long AFTER_HEAL_MILLIS = 60_000;

  private final History history = History.createEmpty(List.of("a:1", "b:1", "c:1"));
  private final PublishingHistory publishing = history.publishing();
  private Path historyFile;

  @BeforeEach
  void addHeal(@TempDir Path directory) {
    historyFile = directory.resolve("history");
    history
        .heals()
        .add(
            new History.Heal(
                HEAL_MILLIS, HEAL_MILLIS + 1000, Map.of("digest", List.of(0, 1, 2)), List.of()));
  }

  @ParameterizedTest
  @CsvSource({"PICTURE, PICTURE_BYTES", "RELEASE, RELEASE_BYTES"})
  void noFaultExcusesOtherBytes(Kind kind, Rule rule) throws IOException {
    addWrite(kind, "right");
    addFault(Fault.Kind.REPLACE, 0, 2000);
    addFault(Fault.Kind.REPLACE, 1, BEFORE_HEAL_MILLIS);
    addRead(1, BEFORE_HEAL_MILLIS, "right", "");
    assertViolations();
    addRead(1, BEFORE_HEAL_MILLIS, "wrong", "");
    assertViolations(rule);
  }

  @ParameterizedTest
  @CsvSource({
    "PICTURE, blob_unavailable, PICTURE_BYTES",
    "RELEASE, unknown_release, RELEASE_BYTES",
    "BULK_EDIT, unknown_edit, NO_LOST_EDIT"
  })
  void replacedDiskLosesOnlyWhatNoIntactPeerServed(Kind kind, String error, Rule rule)
      throws IOException {
    addWrite(kind, "right");
    addFault(Fault.Kind.CRASH, 0, 2000);
    addRead(2, BEFORE_HEAL_MILLIS, "", error);
    assertViolations();
    addRead(2, AFTER_HEAL_MILLIS, "", error);
    assertViolations(rule);
    addFault(Fault.Kind.REPLACE, 0, 20_000);
    assertViolations();
    addRead(1, BEFORE_HEAL_MILLIS, "right", "");
    assertViolations(rule);
    addFault(Fault.Kind.NETWORK, 2, AFTER_HEAL_MILLIS);
    assertViolations();
  }

  @Test
  void peerServesItsOwnPictureDuringAPartition() throws IOException {
    addWrite(Kind.PICTURE, "right");
    addFault(Fault.Kind.NETWORK, 0, BEFORE_HEAL_MILLIS);
    addRead(0, BEFORE_HEAL_MILLIS, "", "blob_unavailable");
    assertViolations(Rule.PICTURE_BYTES);
  }

  @Test
  void peerFetchesEveryPictureThatIsNotLost() throws IOException {
    addWrite(Kind.PICTURE, "right");
    publishing.blobBacklogs().add(new BlobBacklog(1, 1));
    assertViolations(Rule.PICTURE_BYTES);
    addFault(Fault.Kind.REPLACE, 0, 2000);
    assertViolations();
  }

  @Test
  void releaseUnderLoadHasTheBytesOfItsIssuer() throws IOException {
    addWrite(Kind.RELEASE, "");
    addRead(1, AFTER_HEAL_MILLIS, "other", "");
    assertViolations();
    addRead(0, AFTER_HEAL_MILLIS, "issued", "");
    assertViolations(Rule.RELEASE_BYTES);
  }

  @Test
  void peerMayLackTheHistoryOfAReleaseButMayNotRebuildAnotherState() throws IOException {
    addWrite(Kind.RELEASE, "right");
    addRead(1, AFTER_HEAL_MILLIS, "", "history_unavailable");
    assertViolations();
    addRead(1, BEFORE_HEAL_MILLIS, "", "release_mismatch");
    assertViolations(Rule.RELEASE_BYTES);
  }

  @Test
  void issuerNeedsNoHistoryUnlessItCrashed() throws IOException {
    addWrite(Kind.RELEASE, "right");
    addFault(Fault.Kind.REPLACE, 1, 2000);
    addRead(0, BEFORE_HEAL_MILLIS, "", "history_unavailable");
    assertViolations(Rule.RELEASE_BYTES);
    addFault(Fault.Kind.CRASH, 0, 2000);
    assertViolations();
  }

  @Test
  void onlyAReplacedDiskExcusesMissingHistoryAfterTheTimeout() throws IOException {
    long overdueMillis = AFTER_HEAL_MILLIS + PublishingHistory.RELEASE_TIMEOUT_MILLIS;
    addWrite(Kind.RELEASE, "right");
    addRead(1, overdueMillis, "", "history_unavailable");
    assertViolations(Rule.RELEASE_BYTES);
    addFault(Fault.Kind.REPLACE, 2, 2000);
    assertViolations();
    addRead(1, overdueMillis, "", "busy");
    assertViolations(Rule.RELEASE_BYTES);
  }

  @Test
  void releaseHasNoLaterEdit() throws IOException {
    addWrite(Kind.RELEASE, "");
    addEdit(0, 999);
    addEdit(1, 1002);
    publishing.releaseContents().add(new ReleaseContent("id", new int[] {0}));
    assertViolations();
    publishing.releaseContents().add(new ReleaseContent("id", new int[] {0, 1}));
    assertViolations(Rule.RELEASE_BYTES);
  }

  @Test
  void noFaultExcusesAPartialReplacement() throws IOException {
    addFault(Fault.Kind.CRASH, 1, BEFORE_HEAL_MILLIS);
    addReplacementRead(List.of("new", "new"), List.of("old", "new"), false);
    assertViolations();
    addReplacementRead(List.of("new", "old"), List.of("old", "new"), false);
    assertViolations(Rule.BULK_EDITS);
  }

  @Test
  void shownRevertHasTakenEffectUnlessThePeerCrashed() throws IOException {
    addReplacementRead(List.of("new", "new"), List.of("old"), false);
    assertViolations(Rule.BULK_EDITS);
    addFault(Fault.Kind.CRASH, 1, BEFORE_HEAL_MILLIS);
    assertViolations();
  }

  @Test
  void revertKeepsALaterOverwrite() throws IOException {
    addReplacementRead(List.of("old", "old"), List.of("old"), true);
    assertViolations(Rule.BULK_EDITS);
  }

  @Test
  void onlyAReplacedDiskExcusesAHolderWithoutTheEdit() throws IOException {
    publishing.holderClaims().add(new HolderClaim(0, "id", List.of(1), 1000, 9000, true));
    assertViolations();
    publishing.holderClaims().add(new HolderClaim(0, "id", List.of(2), 1000, 9000, false));
    addFault(Fault.Kind.CRASH, 2, 2000);
    assertViolations(Rule.HOLDERS);
    addFault(Fault.Kind.REPLACE, 2, 2000);
    assertViolations();
  }

  private void addWrite(Kind kind, String expectedValue) {
    publishing.writes().add(new Write(kind, "id", 0, 1000, 1001, expectedValue));
  }

  private void addRead(int peer, long startMillis, String value, String error) {
    publishing.reads().add(new Read("id", peer, startMillis, startMillis + 1, value, error));
  }

  private void addReplacementRead(
      List<String> words, List<String> allowedWords, boolean lacksOverwrite) {
    publishing
        .replacementReads()
        .add(
            new ReplacementRead(
                1,
                BEFORE_HEAL_MILLIS,
                BEFORE_HEAL_MILLIS + 1,
                "s",
                words,
                allowedWords,
                lacksOverwrite));
  }

  private void addEdit(int token, long millis) {
    Intent intent = Intent.ofTyping(List.of());
    history
        .edits()
        .add(
            new EditRecord(
                token,
                1,
                intent,
                -1,
                List.of(),
                millis,
                millis,
                millis,
                Outcome.UNKNOWN,
                "",
                List.of(),
                false));
  }

  private void addFault(Fault.Kind kind, int peer, long startMillis) {
    history.faults().add(new Fault(kind, Set.of(peer), startMillis, startMillis + 1000, 0));
  }

  private void assertViolations(Rule... expectedRules) throws IOException {
    history.writeFile(historyFile);
    Verdict verdict = HistoryChecker.checkHistory(History.readFile(historyFile), 10_000);
    assertThat(verdict.listViolatedRules())
        .as(verdict.formatReport())
        .containsExactlyInAnyOrder(expectedRules);
  }
}
