package keel.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import java.util.HashMap;
import java.util.List;
import keel.core.Edit;
import keel.core.Id;
import keel.core.MergeLimitException;
import keel.core.Operation;
import keel.core.ReadCancelledException;
import keel.core.WorkScope;
import keel.core.scenario.ContendedHistory.Shape;
import keel.testing.ExpectedToFail;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A snapshot merges a costly text for its document, and a caller can end a merge. */
class SharedMergeTest {
  private static final long WORK_LIMIT = 10_000;

  @ParameterizedTest
  @EnumSource(names = {"MARKED_TOKENS", "LOG_LINES", "SPLITS_AND_JOINS"})
  void editUsesTheMergeOfASnapshot(Shape shape) {
    Peer hub = new ContendedHistory(shape, 24, 1).addConcurrentRounds(1, 16).hub;
    hub.restart();
    long treeHash = hub.document.getTreeHash();
    Runnable edit =
        () -> WorkScope.callWithMergeLimit(WORK_LIMIT, () -> hub.spliceText("p", 0, 0, "New. "));

    MergeLimitException exceeded = catchThrowableOfType(MergeLimitException.class, edit::run);
    assertThat(hub.document.getTreeHash()).isEqualTo(treeHash);
    String expected = "New. " + replayEdits(hub.log).document.getNode(hub.getId("p")).text();
    hub.document.createSnapshot().shareTextMerge(exceeded.getNode());
    edit.run();

    assertThat(hub.getText("p")).isEqualTo(expected);
    assertThat(replayEdits(hub.log).describeState()).isEqualTo(hub.describeState());
  }

  @ParameterizedTest
  @EnumSource
  void sharedMergeIsNotUsedAfterAChange(Shape shape) {
    Peer hub = new ContendedHistory(shape, 16, 2).addConcurrentRounds(1, 12).hub;
    int firstIndex = hub.log.size() - 30;
    Peer sharing = replayEdits(hub.log.subList(0, firstIndex));
    Peer plain = replayEdits(sharing.log);
    for (Edit edit : hub.log.subList(firstIndex, hub.log.size())) {
      sharing.document.createSnapshot().shareTextMerge(hub.getId("p"));
      sharing.receiveEdits(List.of(edit));
      plain.receiveEdits(List.of(edit));
      assertThat(sharing.describeState()).isEqualTo(plain.describeState());
    }
  }

  @Test
  void editThatFirstSetsAnAttributeUsesTheMergeOfASnapshot() {
    Peer hub = new ContendedHistory(Shape.TOKENS, 24, 1).addConcurrentRounds(1, 16).hub;
    hub.restart();
    Id id = hub.getId("p");
    hub.document.createSnapshot().shareTextMerge(id);

    WorkScope.callWithMergeLimit(
        WORK_LIMIT,
        () ->
            hub.apply(
                new Operation.SetAttribute(id, "status", "draft"),
                new Operation.Splice(id, 0, 0, "New. ", null)));

    assertThat(replayEdits(hub.log).describeState()).isEqualTo(hub.describeState());
  }

  /** No worker can do this merge, which reads the tentative state of its edit. */
  @Test
  @ExpectedToFail(symptom = "node=null exceeds the work limit")
  void spliceAgainstAnOldRevisionMergesOnlyItsSentence() {
    Peer peer = new Peer(new HashMap<>(), 0);
    String sentence = "Close the valve to 50 Nm. ";
    peer.insertNode(null, 0, "R(p'" + sentence.repeat(200) + "')");
    String revision = peer.getRevision("p");
    int offset = sentence.indexOf("50");
    for (int index = 1; index < 200; index++) {
      peer.spliceText("p", index * sentence.length() + offset, 2, "60");
    }

    WorkScope.callWithMergeLimit(
        10 * WORK_LIMIT,
        () -> peer.apply(new Operation.Splice(peer.getId("p"), offset, 2, "70", revision)));

    assertThat(peer.getText("p")).startsWith("Close the valve to 70 Nm. Close the valve to 60 Nm.");
  }

  @Test
  void cancelledReadEnds() {
    Peer hub = new ContendedHistory(Shape.TOKENS, 2, 1).addConcurrentRounds(1, 2).hub;
    assertThatThrownBy(() -> WorkScope.callCancellable(() -> true, () -> hub.getText("p")))
        .isInstanceOf(ReadCancelledException.class);
    assertThat(hub.getText("p")).contains("valve");
  }

  private static Peer replayEdits(List<Edit> edits) {
    Peer peer = new Peer(new HashMap<>(), 99);
    peer.receiveEdits(edits);
    return peer;
  }
}
