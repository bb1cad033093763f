package keel.testkit.cli;

import static keel.testkit.cli.Workspace.KEEL;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Instant;
import keel.testkit.process.PeerProcess;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RejoinCommandTest {
  @TempDir Path directory;

  @Test
  void peerThatIsKilledDirectlyAfterItsJoinCanRejoin() throws Exception {
    try (Workspace workspace = new Workspace(directory)) {
      Path officeData = workspace.createManual("office");
      Path laptopData = directory.resolve("laptop");
      workspace.startPeer(officeData);
      String invitation = Workspace.queryPeer("invite", officeData).strip();
      workspace.startPeer(laptopData, "--join", invitation).kill();

      assertThat(Workspace.queryPeer("rejoin", laptopData)).contains("Run `keel serve`");
    }
  }

  @Test
  void rejoinIsRefusedIfTheOnlyOtherDeviceIsRevoked() throws Exception {
    Path data = directory.resolve("office");
    Path key = directory.resolve("admin.key");
    KEEL.runCommand("init", "--data", data, "--admin-key", key).requireSuccess();
    try (Workspace workspace = new Workspace(directory)) {
      PeerProcess office = workspace.startPeer(data);
      workspace.startPeer(
          directory.resolve("laptop"), "--join", Workspace.queryPeer("invite", data).strip());
      String id =
          Workspace.queryPeer("devices", data)
              .lines()
              .filter(row -> row.contains("/laptop"))
              .findFirst()
              .orElseThrow()
              .substring(0, 8);
      KEEL.runCommand(
              "revoke", "--data", data, "--admin-key", key, "--lost-since", Instant.now(), id)
          .requireSuccess();
      office.stop();
    }

    Workspace.assertFailure(KEEL.runCommand("rejoin", "--data", data), 1, "knows no other peer");

    assertThat(Workspace.queryPeer("verify", data)).contains("is valid");
  }
}
