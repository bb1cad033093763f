package keel.testkit.checker;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import keel.testkit.checker.history.EditRecord;
import keel.testkit.checker.history.EditRecord.Outcome;
import keel.testkit.checker.history.Fault;
import keel.testkit.checker.history.History;
import keel.testkit.checker.history.History.PageRead;
import keel.testkit.checker.history.Intent;
import keel.testkit.checker.history.Snapshot;
import keel.testkit.checker.rules.HistoryChecker;
import keel.testkit.checker.rules.Verdict;
import keel.testkit.checker.rules.Verdict.Rule;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each rule on a small history that breaks it, and on the nearest one that a fault excuses. */
class HistoryCheckerTest {
  private static final long HEAL_LIMIT_MILLIS = 10_000;
  private static final long END_MILLIS = 100_000;
  private static final Intent TYPING = Intent.ofTyping(List.of());

  private final History history = History.createEmpty(List.of("a:1", "b:1", "c:1"));

  @Test
  void correctHistoryPassesAlsoFromItsFile(@TempDir Path directory) throws IOException {
    addEdit(0, 0, TYPING);
    addEdit(1, 1, Intent.ofTyping(List.of(0)), 0);
    addStream(2, 0, 1);
    addFinalExport(Map.of("n", createNode("p", false, -1)), 1);
    addHeal(2000, Map.of("digest", List.of(0, 1, 2)));
    history.writeFile(directory.resolve("history"));

    Verdict verdict =
        HistoryChecker.checkHistory(
            History.readFile(directory.resolve("history")), HEAL_LIMIT_MILLIS);

    assertThat(verdict.hasPassed()).as(verdict.formatReport()).isTrue();
    assertThat(verdict.formatReport()).isEqualTo(checkHistory().formatReport());
  }

  @Test
  void conflictExplainsAHiddenTokenAndAShownErasedOne() {
    addEdit(0, 0, TYPING);
    addEdit(1, 1, Intent.ofTyping(List.of(0)), 0);
    addFinalExport(Map.of(), new Snapshot.Texts(new int[] {0}, new int[] {0, 1}, List.of()));
    assertViolations();
    addFinalExport(Map.of(), new Snapshot.Texts(new int[] {0}, new int[] {1}, List.of()));
    assertViolations(Rule.NO_LOST_EDIT);
  }

  @Test
  void inventedWordIsReported() {
    addFinalExport(Map.of(), new Snapshot.Texts(new int[0], new int[0], List.of("5560")));
    assertViolations(Rule.AUTHORED_WORDS);
  }

  @Test
  void emptyHistoryDoesNotPass() {
    assertThat(checkHistory().hasPassed()).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"5000, false", "1500, true"})
  void runWithoutAFinalExportDoesNotPass(long exportMillis, boolean isSettled) {
    addEdit(0, 0, TYPING);
    addEdit(1, 1, TYPING);
    history
        .snapshots()
        .add(
            new Snapshot(
                0,
                exportMillis,
                exportMillis + 1,
                isSettled,
                createTexts(0),
                Map.of(),
                List.of(),
                List.of()));
    addHeal(2000, Map.of("digest", List.of(0, 1, 2)));

    assertViolations();
    assertThat(checkHistory().formatReport())
        .contains("OPEN P1 no acknowledged edit is lost", "not checked")
        .endsWith("FAILED");
  }

  @Test
  void crashDoesNotExcuseALostEdit() {
    addEdit(0, 0, TYPING);
    addFault(Fault.Kind.CRASH, 0, 1002);
    addFinalExport(Map.of());
    assertViolations(Rule.NO_LOST_EDIT);
  }

  @Test
  void peerHoldsItsOwnEditsBeforeItHasSettled() {
    addEdit(0, 0, TYPING);
    history
        .snapshots()
        .add(new Snapshot(1, 5000, 5001, false, createTexts(), Map.of(), List.of(), List.of()));
    assertViolations();
    history
        .snapshots()
        .add(new Snapshot(0, 5000, 5001, false, createTexts(), Map.of(), List.of(), List.of()));
    assertViolations(Rule.NO_LOST_EDIT);
  }

  @Test
  void replacedDiskLosesOnlyWhatNoIntactPeerShowed() {
    addEdit(0, 0, TYPING);
    addFault(Fault.Kind.REPLACE, 0, 20_000);
    addStream(0, 0);
    addFinalExport(Map.of());
    assertViolations();

    addStream(1, 0);
    addFault(Fault.Kind.CRASH, 1, 1500);
    assertViolations();

    addStream(2, 0);
    addFault(Fault.Kind.CRASH, 2, 30_000);
    assertViolations(Rule.NO_LOST_EDIT);
  }

  @Test
  void oldDiskKeepsWhatItsBackupHeld() {
    addEdit(0, 0, TYPING);
    history.faults().add(new Fault(Fault.Kind.REPLACE, Set.of(0), 20_000, 21_000, 5000));
    addFinalExport(Map.of());
    assertViolations(Rule.NO_LOST_EDIT);
  }

  @Test
  void erasedTokenMustStayErased() {
    addEdit(0, 0, TYPING);
    addEdit(1, 0, Intent.ofTyping(List.of(0)));
    addFinalExport(Map.of(), 0, 1);
    assertViolations(Rule.NO_LOST_EDIT);
  }

  @Test
  void doubledEditIsFound() {
    addEdit(0, 0, TYPING);
    addFinalExport(Map.of(), 0, 0);
    assertViolations(Rule.NO_EXTRA_EDIT);
  }

  @Test
  void editWithoutReplyMayApplyButARejectedOneMayNot() {
    history.edits().add(createUnacknowledgedEdit(0, Outcome.UNKNOWN));
    history.edits().add(createUnacknowledgedEdit(1, Outcome.UNKNOWN));
    history.edits().add(createUnacknowledgedEdit(2, Outcome.REJECTED));
    addFinalExport(Map.of(), 0);
    assertViolations();
    addFinalExport(Map.of(), 2);
    assertThat(checkHistory().listViolatedRules()).contains(Rule.NO_EXTRA_EDIT);
  }

  @Test
  void partialEditIsFound() {
    addEdit(0, 0, Intent.ofInsert("p", 1));
    addFinalExport(Map.of(), 0);
    assertViolations(Rule.NO_EXTRA_EDIT);
  }

  @Test
  void retryMustReturnTheFirstReply() {
    addEdit(0, 0, TYPING);
    history.retries().add(new History.Retry(0, 9000, "e0", List.of()));
    assertViolations();
    history.retries().add(new History.Retry(0, 9000, "other", List.of()));
    assertViolations(Rule.IDEMPOTENT_RETRY);
  }

  @Test
  void differentExportsAreFound() {
    addHeal(2000, Map.of("first", List.of(0, 1), "second", List.of(2)));
    assertViolations(Rule.CONVERGENCE);
  }

  @Test
  void slowHealIsFound() {
    addHeal(HEAL_LIMIT_MILLIS + 1, Map.of("digest", List.of(0, 1, 2)));
    assertViolations(Rule.CONVERGENCE);
  }

  @Test
  void exportMustHoldWhatAnAuthorHadReadUnlessItsPeerCrashed() {
    addEdit(0, 0, TYPING);
    addEdit(1, 1, TYPING, 0);
    history
        .snapshots()
        .add(new Snapshot(2, 5000, 5001, false, createTexts(1), Map.of(), List.of(), List.of()));
    assertViolations(Rule.CAUSAL_ORDER);
    addFault(Fault.Kind.CRASH, 1, 1999);
    assertViolations();
  }

  @Test
  void streamMustFollowTheOrderThatTheAuthorSaw() {
    addEdit(0, 0, TYPING);
    addEdit(1, 1, TYPING);
    addStream(0, 0, 1);
    addStream(2, 1, 0);
    assertViolations();
    addStream(1, 0, 1);
    assertViolations(Rule.CAUSAL_ORDER);
  }

  @Test
  void probeMustFindTheDependency() {
    addEdit(0, 0, TYPING);
    addEdit(1, 1, TYPING, 0);
    history.probes().add(new History.Probe(2, 5000, 5001, 1, 0, false));
    assertViolations(Rule.CAUSAL_ORDER);
  }

  @Test
  void invalidTreeIsReported() {
    history
        .snapshots()
        .add(new Snapshot(0, 1, 2, false, createTexts(), Map.of(), List.of(), List.of("cycle")));
    assertViolations(Rule.VALID_TREE);
  }

  @Test
  void siblingsChangeTheirOrderOnlyByAnAppliedMove() {
    addEdit(0, 1, Intent.ofMove("second", "p"));
    List<Snapshot.Inversion> inversions = List.of(new Snapshot.Inversion("second", "first"));
    history
        .snapshots()
        .add(new Snapshot(0, 1, 2, false, createTexts(0), Map.of(), inversions, List.of()));
    assertViolations();
    history
        .snapshots()
        .add(new Snapshot(0, 1, 2, false, createTexts(), Map.of(), inversions, List.of()));
    assertViolations(Rule.SIBLING_ORDER);
  }

  @Test
  void replacedLabelMustNotReturn() {
    addEdit(0, 0, new Intent(Intent.Kind.RELABEL, "n", "", List.of(), 0));
    addEdit(1, 1, new Intent(Intent.Kind.RELABEL, "n", "", List.of(0), 0), 0);
    addFinalExport(Map.of("n", createNode("p", false, 1)), 0, 1);
    assertViolations();
    addFinalExport(Map.of("n", createNode("p", false, 0)), 0, 1);
    assertViolations(Rule.EXPLAINED_STATE);
  }

  @Test
  void deletedNodeNeedsADeleteAboveIt() {
    addEdit(0, 0, Intent.ofNode(Intent.Kind.DELETE, "p"));
    addFinalExport(Map.of("n", createNode("p", true, -1)), 0);
    assertViolations();
    addFinalExport(Map.of("n", createNode("other", true, -1)), 0);
    assertViolations(Rule.EXPLAINED_STATE);
  }

  @Test
  void restoreCancelsOnlyTheDeletesThatItSaw() {
    addEdit(0, 0, Intent.ofNode(Intent.Kind.DELETE, "n"));
    addEdit(1, 0, Intent.ofNode(Intent.Kind.RESTORE, "n"), 0);
    addEdit(2, 1, Intent.ofNode(Intent.Kind.DELETE, "n"));
    Map<String, Snapshot.Node> nodes = Map.of("n", createNode("p", true, -1));
    addFinalExport(nodes, 0, 1, 2);
    assertViolations();
    history
        .snapshots()
        .add(new Snapshot(0, 5000, 5001, false, createTexts(0, 1), nodes, List.of(), List.of()));
    assertViolations(Rule.EXPLAINED_STATE);
  }

  @Test
  void onlyAFaultOfItsOwnProcessExcusesARefusal() {
    history.failedRequests().add(new History.FailedRequest(0, 5000, 5001, "timeout"));
    addFault(Fault.Kind.NETWORK, 0, 4500);
    addFault(Fault.Kind.CRASH, 1, 4500);
    assertViolations(Rule.AVAILABILITY);
    addFault(Fault.Kind.PAUSE, 0, 4500);
    assertViolations();
  }

  @Test
  void moveSurvivesOnlyADeleteThatHasNotSeenIt() {
    addEdit(0, 0, Intent.ofNode(Intent.Kind.DELETE, "chapter"));
    addEdit(1, 1, Intent.ofMove("section", "chapter"));
    addFinalExport(Map.of("section", createNode("chapter", true, -1)), 0, 1);
    history.races().add(new History.Race(0, 1, true, true, 3000));
    assertViolations();
    history.races().add(new History.Race(0, 1, false, false, 3000));
    assertViolations(Rule.MOVE_SURVIVES);
  }

  @Test
  void replayDifferenceIsReported() {
    history.replays().add(new History.Replay(0, 1000, 5, "a node differs"));
    assertViolations(Rule.EVENT_REPLAY);
  }

  @Test
  void pageViolationIsReportedUnderTheRuleOfItsContent() {
    history.pageReads().add(new PageRead(0, 1000, "s", PageRead.Content.PARAGRAPHS, ""));
    history.pageReads().add(new PageRead(0, 1000, "s", PageRead.Content.TABLE, "shifted"));
    assertViolations(Rule.TABLE_COLUMNS);
    history.pageReads().add(new PageRead(0, 1000, "s", PageRead.Content.PARAGRAPHS, "doubled"));
    assertViolations(Rule.TABLE_COLUMNS, Rule.PARAGRAPH_TEXT);
  }

  @Test
  void undoMustRemoveTheTokenOfItsEdit() {
    addEdit(0, 0, TYPING);
    addEdit(1, 0, Intent.ofUndo("", List.of(0)));
    addFinalExport(Map.of(), 1);
    assertViolations();
    addFinalExport(Map.of(), 0, 1);
    assertViolations(Rule.NO_LOST_EDIT);
  }

  /** Adds an edit that is sent at second {@code token + 1} and acknowledged at once. */
  private void addEdit(int token, int peer, Intent intent, Integer... readTokens) {
    long millis = (token + 1) * 1000L;
    history
        .edits()
        .add(
            new EditRecord(
                token,
                peer,
                intent,
                -1,
                List.of(readTokens),
                millis,
                millis,
                millis + 1,
                Outcome.ACKNOWLEDGED,
                "e" + token,
                List.of(),
                false));
    history.streamEditIds().add("e" + token);
  }

  private static EditRecord createUnacknowledgedEdit(int token, Outcome outcome) {
    return new EditRecord(token, 0, TYPING, -1, List.of(), 1, 1, 2, outcome, "", List.of(), false);
  }

  private void addStream(int peer, int... tokens) {
    int[] arrivalOffsets = new int[tokens.length];
    Arrays.setAll(arrivalOffsets, index -> (tokens[index] + 1) * 1000 + 10);
    history.streams().add(new History.EventSequence(peer, 0, tokens, arrivalOffsets, 0));
  }

  private void addFault(Fault.Kind kind, int peer, long startMillis) {
    history.faults().add(new Fault(kind, Set.of(peer), startMillis, startMillis + 1000, 0));
  }

  private void addHeal(long elapsedMillis, Map<String, List<Integer>> peersByDigest) {
    history
        .heals()
        .add(new History.Heal(END_MILLIS - elapsedMillis, END_MILLIS, peersByDigest, List.of()));
  }

  private void addFinalExport(Map<String, Snapshot.Node> nodes, int... tokens) {
    addFinalExport(nodes, createTexts(tokens));
  }

  private void addFinalExport(Map<String, Snapshot.Node> nodes, Snapshot.Texts texts) {
    history
        .snapshots()
        .add(new Snapshot(2, END_MILLIS, END_MILLIS + 1, true, texts, nodes, List.of(), List.of()));
  }

  private static Snapshot.Texts createTexts(int... shownTokens) {
    return new Snapshot.Texts(shownTokens, new int[0], List.of());
  }

  private static Snapshot.Node createNode(String parent, boolean isDeleted, int labelToken) {
    return new Snapshot.Node(parent, false, false, isDeleted, false, labelToken);
  }

  private Verdict checkHistory() {
    return HistoryChecker.checkHistory(history, HEAL_LIMIT_MILLIS);
  }

  private void assertViolations(Rule... expectedRules) {
    Verdict verdict = checkHistory();
    assertThat(verdict.listViolatedRules())
        .as(verdict.formatReport())
        .containsExactlyInAnyOrder(expectedRules);
  }
}
