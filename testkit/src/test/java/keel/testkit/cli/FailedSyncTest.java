package keel.testkit.cli;

import static keel.testkit.cli.Workspace.createInsert;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import keel.testkit.process.PeerClient;
import keel.testkit.process.PeerProcess;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Makes the kernel's {@code fsync} fail for a real peer. No other test would notice if the real
 * disk's adapter stopped calling it: SIGKILL keeps the page cache, and the simulator has its own
 * disk.
 */
class FailedSyncTest {

  @Test
  void editIsNotAcknowledgedUnlessItsSyncSucceeds(@TempDir Path directory) throws Exception {

    try (Workspace workspace = new Workspace(directory)) {
      PeerProcess peer = workspace.startPeer(workspace.createManual("peer"));
      peer.createClient().postEdit(createInsert("root", "acknowledged"));
      try (SystemCallFault fault = SystemCallFault.inject(peer, "fsync,fdatasync", "EIO")) {
        try {
          assertThat(sendEdit(peer.createClient()).statusCode()).isEqualTo(500);
        } catch (IOException exitedBeforeReply) {
          // A client gets no acknowledgement either way.
        }
        assertThat(peer.awaitExit()).isEqualTo(1);
        fault.awaitFailedCall();
      }

      peer.restart();
      PeerClient client = peer.createClient();
      sendEdit(client).requireSuccess();

      assertThat(client.getExport("all"))
          .containsOnlyOnce("acknowledged")
          .containsOnlyOnce("retried");
    }
  }

  private static PeerClient.Response sendEdit(PeerClient client)
      throws IOException, InterruptedException {
    Object body = Map.of("operations", List.of(createInsert("root", "retried")));
    return client.sendRequest("POST", "/edits", body, "Idempotency-Key", "key");
  }
}
