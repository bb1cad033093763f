package keel.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import keel.core.Operation;
import org.junit.jupiter.api.Test;

/** Runs that three peers insert at one position stay whole, in lists with a random history. */
class InterleavingPropertiesTest {
  private static final int SEED_COUNT = Integer.getInteger("keel.seedCount", 300);

  private enum Direction {
    FORWARDS,
    BACKWARDS,
    MIDDLE,
    ALTERNATING_ENDS,
    ANYWHERE
  }

  @Test
  void runsOfWordsStayWhole() {
    assertRunsStayWhole(true, false);
  }

  @Test
  void runsOfCopiesOfOneDeviceStayWhole() {
    assertRunsStayWhole(true, true);
    assertRunsStayWhole(false, true);
  }

  @Test
  void runsOfChildrenStayWhole() {
    assertRunsStayWhole(false, false);
  }

  private static void assertRunsStayWhole(boolean isText, boolean areCopies) {
    Map<Direction, List<Integer>> failedSeeds = new TreeMap<>();
    for (Direction direction : Direction.values()) {
      for (int seed = 0; seed < SEED_COUNT; seed++) {
        if (!checkRuns(isText, areCopies, direction, new Random(seed))) {
          failedSeeds.computeIfAbsent(direction, _ -> new ArrayList<>()).add(seed);
        }
      }
    }
    assertThat(
            failedSeeds.entrySet().stream()
                .map(
                    entry ->
                        entry.getKey()
                            + ": "
                            + entry.getValue().size()
                            + " failures, first seed "
                            + entry.getValue().getFirst()))
        .isEmpty();
  }

  private static boolean checkRuns(
      boolean isText, boolean areCopies, Direction direction, Random random) {
    List<Peer> peers = Scenario.createPeers("p'o o o '(o o o)", 3);
    for (int step = random.nextInt(20); step > 0; step--) {
      Peer peer = peers.get(random.nextInt(3));
      int length = readList(peer, isText).length();
      if (length > 0 && random.nextInt(4) == 0) {
        int index = random.nextInt(length);
        peer.apply(
            isText
                ? new Operation.Splice(peer.getId("p"), 2 * index, 2, "", null)
                : new Operation.Delete(peer.document.getChildren(peer.getId("p")).get(index)));
      } else {
        insertElement(peer, isText, random.nextInt(length + 1), 'o');
      }
      if (random.nextBoolean()) {
        Peer.synchronize(peers);
      }
    }
    Peer.synchronize(peers);
    int start = random.nextInt(readList(peers.getFirst(), isText).length() + 1);
    List<String> runs = new ArrayList<>();
    for (Peer peer : peers) {
      if (areCopies) {
        peer.deviceId = peers.getFirst().deviceId;
        peer.restart();
      }
      for (int count = 0; count < 6; count++) {
        if (!areCopies && random.nextInt(5) == 0) {
          peer.restart();
        }
        int index =
            switch (direction) {
              case FORWARDS -> count;
              case BACKWARDS -> 0;
              case MIDDLE -> count / 2;
              case ALTERNATING_ENDS -> count % 2 * count;
              case ANYWHERE -> random.nextInt(count + 1);
            };
        insertElement(peer, isText, start + index, (char) ('A' + 6 * runs.size() + count));
      }
      runs.add(readList(peer, isText).substring(start, start + 6));
    }
    Peer.synchronize(peers);
    return runs.stream().allMatch(readList(peers.getFirst(), isText)::contains);
  }

  private static void insertElement(Peer peer, boolean isText, int index, char value) {
    if (isText) {
      peer.spliceText("p", 2 * index, 0, value + " ");
    } else {
      peer.insertNode("p", index, String.valueOf(value));
    }
  }

  private static String readList(Peer peer, boolean isText) {
    return isText
        ? peer.getText("p").replace(" ", "")
        : String.join(
            "",
            peer.document.getChildren(peer.getId("p")).stream()
                .map(child -> peer.document.getNode(child).label())
                .toList());
  }

  @Test
  void runOfARestartedCopyOfADeviceStaysWhole() {
    List<Peer> peers = Scenario.createPeers("p", 3);
    for (Peer peer : peers) {
      peer.deviceId = peers.getFirst().deviceId;
      peer.restart();
    }
    insertElement(peers.get(0), false, 0, 'A');
    insertElement(peers.get(1), false, 0, 'X');
    peers.get(2).receiveEdits(peers.get(0).log); // It is the first copy after a restart.
    insertElement(peers.get(2), false, 1, 'B');
    Peer.synchronize(peers);
    assertThat(readList(peers.getFirst(), false)).contains("AB");
  }

  @Test
  void runsAtADeeplyNestedKeyDoNotInterleave() {
    List<Peer> peers = Scenario.createPeers("P(a b c)", 3);
    int depth = 12;
    for (int index = 1; index < depth; index++) {
      peers.getLast().insertNode("P", index, "left");
      peers.getLast().insertNode("P", index + 1, "right");
    }
    Peer.synchronize(peers);
    for (Peer peer : peers.subList(0, 2)) {
      String prefix = peers.indexOf(peer) == 0 ? "x" : "y";
      peer.insertNode("P", depth, prefix + 2);
      for (int index = 0; index < 20; index++) {
        peer.insertNode("P", 2 * depth + 1, "other");
      }
      peer.insertNode("P", depth, prefix + 1);
    }
    Peer.synchronize(peers);
    assertThat(peers.getFirst().renderTree()).contains("x1 x2", "y1 y2");
  }
}
