package keel.peer;

import java.lang.System.Logger.Level;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import keel.peer.api.context.NetworkControl;
import keel.replication.ReplicationStatus;

/**
 * Logs when the peer is connected, isolated, offline or catching up. It samples the state once a
 * second, so the overlay's constant change of links logs nothing. Owned by the event loop; a worker
 * writes the lines, because standard error may block.
 */
final class ConnectivityLog implements NetworkControl.Listener {
  private enum State {
    ISOLATED("no other peer is reachable; edits are saved here and sent later"),
    OFFLINE("set to work offline; edits are saved here and sent later"),
    CATCHING_UP("catching up with other peers"),
    CONNECTED("connected to other peers, with no backlog");

    private final String message;

    State(String message) {
      this.message = message;
    }
  }

  private final NetworkControl network;
  private final Executor worker;
  private State loggedState = State.ISOLATED;

  ConnectivityLog(NetworkControl network, Executor worker) {
    this.network = network;
    this.worker = worker;
  }

  @Override
  public void onMaintenance() {
    ReplicationStatus status = network.getStatus();
    State state = classifyStatus(status);
    if (state == loggedState) {
      return;
    }
    try {
      worker.execute(() -> writeLine(state, status));
      loggedState = state;
    } catch (RejectedExecutionException e) {
      // The workers are busy, and the next call tries again.
    }
  }

  private static State classifyStatus(ReplicationStatus status) {
    if (!status.isOnline()) {
      return State.OFFLINE;
    }
    if (status.connectedPeerCount() == 0) {
      return State.ISOLATED;
    }
    return status.isCatchingUp() ? State.CATCHING_UP : State.CONNECTED;
  }

  private static void writeLine(State state, ReplicationStatus status) {
    Peer.getLogger()
        .log(
            Level.INFO,
            "%s (links: %d, edits to merge: %d, unsent edits: %d)"
                .formatted(
                    state.message,
                    status.connectedPeerCount(),
                    status.pendingEditCount(),
                    status.unsentEditCount()));
  }
}
