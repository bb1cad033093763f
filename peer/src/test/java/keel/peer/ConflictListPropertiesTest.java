package keel.peer;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import keel.core.Conflict;
import keel.storage.directory.DataDirectory;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks, releases, past states and restarts leave each peer with the list of a full search. */
class ConflictListPropertiesTest {
  @TempDir Path directory;
  private PeerFixture office;
  private PeerFixture ship;

  @AfterEach
  void closePeers() {
    office.close();
    ship.close();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void everyListAndCountEqualsAFullSearchOfItsState(long seed) throws Exception {
    Random random = new Random(seed);
    office = PeerFixture.createManual(directory.resolve("office"));
    ship = PeerFixture.startPeer(directory.resolve("ship"), office.getInvitation());
    List<String> nodes = new ArrayList<>();
    for (int index = 0; index < 6; index++) {
      nodes.addAll(office.insertNode("root", "{'type':'para','text':'Tighten to 50 Nm.'}"));
    }
    ship.waitUntilIdentical(office);
    int conflictCount = 0;
    for (int round = 0; round < 5; round++) {
      String checkedVersion = office.sendGet("/check").getJson().get("version").asText();
      int checkedCount = searchConflicts("office", office).size();
      ship.setOnline(false);
      for (int step = 0; step < 12; step++) {
        editRandomly(random, step % 2 == 0 ? office : ship, nodes);
      }
      ship.setOnline(true);
      ship.waitUntilIdentical(office);
      if (random.nextBoolean()) {
        assertListEqualsSearch("office", office);
      }

      String request = "{'name':'R%d','version':'%s'}".formatted(round, checkedVersion);
      assertThat(office.sendPost("/releases", request).getJson().get("conflictCount").asInt())
          .isEqualTo(checkedCount);
      String pastState = random.nextBoolean() ? "release=R" + round : "asOf=" + Instant.now();
      assertThat(office.sendGet("/export?format=html&" + pastState).status()).isEqualTo(200);
      ship.waitUntilIdentical(office);
      if (random.nextBoolean()) {
        ship.close();
        ship = PeerFixture.startPeer(directory.resolve("ship"), null);
      }
      conflictCount += assertListEqualsSearch("office", office);
      assertListEqualsSearch("ship", ship);
    }
    assertThat(conflictCount).isGreaterThan(5);
  }

  private static void editRandomly(Random random, PeerFixture peer, List<String> nodes)
      throws Exception {
    String node = nodes.get(random.nextInt(nodes.size()));
    int value = 10 + random.nextInt(90);
    peer.applyEdit(
        switch (random.nextInt(3)) {
          case 0 -> "{'op':'relabel','node':'%s','label':'Step %d'}";
          case 1 -> "{'op':'setAttribute','node':'%s','name':'role','value':'%d'}";
          default -> "{'op':'text','node':'%s','offset':11,'delete':2,'insert':'%d'}";
        },
        node,
        value);
  }

  /** Returns the number of conflicts. */
  private int assertListEqualsSearch(String name, PeerFixture peer) throws Exception {
    List<String> listed = new ArrayList<>();
    for (JsonNode item : peer.sendGet("/conflicts?limit=1000").getJson().get("items")) {
      listed.add(item.get("id").asText());
    }
    assertThat(listed)
        .containsExactlyInAnyOrderElementsOf(
            searchConflicts(name, peer).stream().map(Conflict::id).toList());
    return listed.size();
  }

  /** Reads each node of the stored state, without an index. */
  private List<Conflict> searchConflicts(String name, PeerFixture peer) throws Exception {
    long digest = Long.parseUnsignedLong(peer.getStatus().get("version").asText(), 16);
    DataDirectory data = new DataDirectory(directory.resolve(name));
    List<Conflict> conflicts = new ArrayList<>();
    PeerFixture.waitUntil(
        "the log of " + name,
        () ->
            data.verify(
                    state -> {
                      conflicts.clear();
                      state.walkSubtree(
                          state.getRootId(),
                          (node, _) -> {
                            conflicts.addAll(state.getConflicts(node.id()));
                            return true;
                          });
                      return state.getVersion().getDigest() == digest
                          ? List.of()
                          : List.of("an edit is not yet stored");
                    })
                .problems()
                .isEmpty());
    return conflicts;
  }
}
