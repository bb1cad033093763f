package keel.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import keel.core.Id;
import keel.core.InvalidOperationException;
import keel.core.InvalidOperationException.Code;
import keel.core.Mark;
import keel.core.NodeContent;
import keel.core.Operation;
import keel.core.Position;
import org.junit.jupiter.api.Test;

/** Each invalid operation has its error code and leaves the whole edit unapplied. */
class InvalidOperationTest {
  private static final Id UNKNOWN = new Id(77, 1);
  private final Peer peer = Scenario.createPeers("P(C(a b) D p'x\uD83D\uDE0Ey')", 1).getFirst();
  private final Id root = peer.getId("P");
  private final Id chapter = peer.getId("C");
  private final Id para = peer.getId("p");

  @Test
  void unknownIdsAreRejected() {
    assertRejected(
        Code.UNKNOWN_NODE,
        new Operation.Delete(UNKNOWN),
        new Operation.Restore(UNKNOWN),
        new Operation.Relabel(UNKNOWN, "x"),
        new Operation.Move(chapter, UNKNOWN, Position.LAST),
        new Operation.Move(chapter, root, new Position.After(UNKNOWN)),
        new Operation.Split(chapter, UNKNOWN, null),
        new Operation.Insert(UNKNOWN, Position.LAST, NodeContent.of("para", "", "")));
    assertRejected(Code.UNKNOWN_EDIT, new Operation.Undo(UNKNOWN));
    assertRejected(Code.UNKNOWN_CONFLICT, new Operation.Dismiss("nonsense"));
    assertRejected(
        Code.STALE_REVISION,
        new Operation.Splice(para, 0, 0, "x", "nonsense"),
        new Operation.Splice(para, 0, 0, "x", peer.getRevision("D")));
  }

  @Test
  void cyclesAreRejected() {
    assertRejected(
        Code.CYCLE,
        new Operation.Move(chapter, chapter, Position.LAST),
        new Operation.Move(chapter, peer.getId("a"), Position.LAST),
        new Operation.Move(root, chapter, Position.LAST));
  }

  @Test
  void splitOfDeletedNodeIsRejected() {
    peer.deleteNode("C");
    peer.deleteNode("p");
    assertRejected(
        Code.NOT_LIVE,
        new Operation.Split(chapter, peer.getId("b"), null),
        new Operation.SplitText(para, 1, null));
  }

  @Test
  void badRangesAreRejected() {
    assertRejected(
        Code.BAD_RANGE,
        new Operation.Splice(para, -1, 0, "x", null),
        new Operation.Splice(para, 5, 0, "x", null),
        new Operation.Splice(para, 1, -1, "", null),
        new Operation.Splice(para, 1, Integer.MAX_VALUE, "", null),
        new Operation.Splice(para, 2, 0, "x", null),
        new Operation.Splice(para, 1, 1, "", null),
        new Operation.SplitText(para, 2, null),
        new Operation.AddMark(para, new Mark(1, 1, "b", Map.of()), null),
        new Operation.RemoveMark(para, 0, 9, "b", null));
  }

  @Test
  void badRequestsAreRejected() {
    assertRejected(
        Code.BAD_REQUEST,
        new Operation.Delete(root),
        new Operation.Split(root, chapter, null),
        new Operation.Split(chapter, para, null),
        new Operation.Splice(para, 0, 0, "\uD83D", null),
        new Operation.Relabel(para, "\uDE0E"),
        new Operation.SetAttribute(para, "", "x"),
        new Operation.Insert(null, Position.LAST, NodeContent.of("book", "", "")),
        new Operation.Insert(root, Position.LAST, NodeContent.of("", "", "")));
  }

  private void assertRejected(Code expected, Operation... operations) {
    List<Object> before = peer.describeState();
    for (Operation operation : operations) {
      assertThatThrownBy(
              () -> peer.apply(new Operation.Relabel(root, "changed"), operation), "%s", operation)
          .isInstanceOfSatisfying(
              InvalidOperationException.class,
              error -> assertThat(error.getCode()).as("%s", operation).isEqualTo(expected));
      assertThat(peer.describeState()).isEqualTo(before);
    }
  }

  @Test
  void thousandsOfNestedInsertionsAreRefused() {
    Peer typist = Scenario.createPeers("P(p'a')", 1).getFirst();
    List<Operation> splices =
        IntStream.range(0, 4000)
            .<Operation>mapToObj(
                offset -> new Operation.Splice(typist.getId("p"), offset, 0, "()", null))
            .toList();
    assertThatThrownBy(() -> typist.commitEdit(splices)).hasMessageContaining("nested insertions");
    typist.commitEdit(splices.subList(0, 1000));
    assertThat(typist.getText("p")).hasSize(2001);
  }
}
