package keel.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import keel.core.Conflict;
import keel.core.Id;
import keel.core.Operation;
import org.junit.jupiter.api.Test;

/**
 * The work for connected texts is linear in their size. Allocated bytes measure it without a clock.
 */
class ConnectedTextsTest {
  private static final String LINE = "Set it to 50 Nm and log that. ";

  @Test
  void paragraphsThatJoinsConnectAreMergedOnce() {
    assertLinearWork(ConnectedTextsTest::connectParagraphs, ConnectedTextsTest::exportManual);
    assertLinearWork(
        ConnectedTextsTest::connectParagraphs,
        peer -> peer.document.createSnapshot().listConflicts());
    assertLinearWork(
        ConnectedTextsTest::connectParagraphs,
        peer -> peer.undoEdit(peer.undoEdit(peer.deleteNode("S"))));
  }

  @Test
  void manyConflictsInOneNodeReadItOnce() {
    assertLinearWork(count -> createConflicts(3 * count), ConnectedTextsTest::exportManual);
    assertThat(createConflicts(100).document.listConflicts())
        .map(Conflict::id)
        .hasSize(100)
        .doesNotHaveDuplicates();
  }

  private static void exportManual(Peer peer) {
    peer.document.createSnapshot().walkWithConflicts(peer.getId("R"), (_, _) -> {});
  }

  private static void assertLinearWork(IntFunction<Peer> createPeer, Consumer<Peer> action) {
    measureAllocation(createPeer.apply(3), action); // Loads the classes.
    long smallBytes = measureAllocation(createPeer.apply(30), action);
    assertThat(measureAllocation(createPeer.apply(180), action)).isLessThan(14 * smallBytes);
  }

  private static long measureAllocation(Peer peer, Consumer<Peer> action) {
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    peer.restart();
    long startBytes = threads.getCurrentThreadAllocatedBytes();
    action.accept(peer);
    return threads.getCurrentThreadAllocatedBytes() - startBytes;
  }

  private static Peer connectParagraphs(int count) {
    List<Peer> peers = Scenario.createPeers("R(S(" + ("p'" + LINE + "' ").repeat(count) + "))", 2);
    Peer peer = peers.getFirst();
    List<Id> paragraphs = peer.document.getChildren(peer.getId("S"));
    Id last = paragraphs.getFirst();
    for (Id next : paragraphs.subList(1, count)) {
      peer.apply(new Operation.JoinText(next, last));
      int offset = peer.document.getNode(last).text().lastIndexOf("log");
      last =
          peer.commitEdit(List.of(new Operation.SplitText(last, offset, null)))
              .getCreated()
              .getFirst();
    }
    Peer.synchronize(peers);
    peer.apply(new Operation.Splice(paragraphs.getFirst(), 0, 0, "First ", null));
    peers.getLast().apply(new Operation.Splice(last, 0, 0, "Last ", null));
    Peer.synchronize(peers);
    return peer;
  }

  private static Peer createConflicts(int count) {
    List<Peer> peers = Scenario.createPeers("R(p'" + LINE.repeat(count) + "')", 2);
    for (Peer peer : peers) {
      String value = "6" + peers.indexOf(peer);
      peer.commitEdit(
          IntStream.range(0, count)
              .<Operation>mapToObj(
                  line ->
                      new Operation.Splice(
                          peer.getId("p"),
                          line * LINE.length() + LINE.indexOf("50"),
                          2,
                          value,
                          null))
              .toList());
    }
    Peer.synchronize(peers);
    return peers.getFirst();
  }
}
