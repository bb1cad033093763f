package keel.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import keel.core.Conflict;
import keel.core.Id;
import keel.core.Mark;
import keel.core.Operation;
import keel.testing.ExpectedToFail;
import org.junit.jupiter.api.Test;

/**
 * Three authors type, undo and choose in one quantity, and see each other's edits at random times.
 */
class MarkedValuePropertiesTest {
  private static final List<String> TYPES = List.of("quantity", "value");
  private static final int START = "To ".length();
  private static final int STEP_COUNT = 12;

  /** See journal/bugs/conflict-fragments-marked-value.md. */
  private static final List<Integer> FAILING_SEEDS = List.of(4900);

  @Test
  void allDigitsStayInOneQuantity() {
    IntStream.range(0, 20_000)
        .filter(seed -> !FAILING_SEEDS.contains(seed))
        .forEach(MarkedValuePropertiesTest::checkSeed);
  }

  @Test
  @ExpectedToFail(
      value = "a first key after concurrent choices continues a hidden version, and doubles a mark",
      symptom = "gave .quantity:55, value:55, quantity:5,")
  void allDigitsStayInOneQuantityInRareSchedules() {
    FAILING_SEEDS.forEach(MarkedValuePropertiesTest::checkSeed);
  }

  private static void checkSeed(int seed) {
    StringBuilder trace = new StringBuilder("seed " + seed);
    assertThat(runSteps(new Random(seed), trace)).as("%s", trace).isTrue();
  }

  /** Returns false at the first state in which the marks are not exactly those of the digits. */
  private static boolean runSteps(Random random, StringBuilder trace) {
    List<Peer> peers = Scenario.createPeers("R(t'To 120 Nm')", 3);
    TYPES.forEach(type -> peers.get(1).addMark("t", "120", type));
    Peer.synchronize(peers);
    Id[] lastEdits = new Id[peers.size()];
    for (int step = 0; step < STEP_COUNT; step++) {
      int index = random.nextInt(peers.size());
      int sourceIndex = (index + 1 + random.nextInt(2)) % peers.size();
      Peer peer = peers.get(index);
      Operation.Splice splice = createSplice(peer, random, "cursor" + step);
      trace.append(" | ").append(index);
      if (random.nextInt(3) == 0) {
        peer.receiveEdits(peers.get(sourceIndex).log);
        trace.append("<").append(sourceIndex).append("=").append(readDigits(peer));
      }
      List<Conflict> conflicts = peer.document.listConflicts();
      int kind = random.nextInt(6);
      if (kind < 3) {
        lastEdits[index] = peer.apply(splice);
        trace.append(
            " types(" + splice.offset() + "," + splice.deleteCount() + "," + splice.insert() + ")");
      } else if (kind == 3 && lastEdits[index] != null) {
        peer.restart();
        lastEdits[index] = peer.undoEdit(lastEdits[index]);
        trace.append(" undoes");
      } else if (kind == 4 && !conflicts.isEmpty()) {
        lastEdits[index] = peer.apply(new Operation.Resolve(conflicts.getFirst().id(), 1));
        trace.append(" chooses");
      }
      String digits = readDigits(peer);
      trace.append(" ").append(digits);
      List<String> expected =
          TYPES.stream().filter(_ -> !digits.isEmpty()).map(type -> type + ":" + digits).toList();
      if (!peer.describeMarks("t").equals(expected)) {
        trace.append(" gave ").append(peer.describeMarks("t"));
        return false;
      }
    }
    return true;
  }

  private static String readDigits(Peer peer) {
    return peer.getText("t").replaceAll("To|Nm", "").strip();
  }

  private static Operation.Splice createSplice(Peer peer, Random random, String cursor) {
    int length = readDigits(peer).length();
    int from = random.nextInt(length + 1);
    int deleteCount = random.nextInt(length - from + 1);
    String insert = deleteCount > 0 && random.nextInt(4) == 0 ? "" : "" + random.nextInt(10);
    List<Mark> marks =
        TYPES.stream()
            .filter(_ -> !insert.isEmpty())
            .map(type -> new Mark(-from, length - from - deleteCount + 1, type, Map.of()))
            .toList();
    return new Operation.Splice(
        peer.getId("t"),
        START + from,
        deleteCount,
        insert,
        peer.getRevision("t"),
        cursor,
        peer.getNode("t").marks(),
        marks);
  }
}
