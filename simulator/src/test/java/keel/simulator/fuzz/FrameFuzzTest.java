package keel.simulator.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import keel.core.NodeContent;
import keel.core.Operation;
import keel.core.Position;
import keel.peer.sync.Synchronizer;
import keel.replication.Link;
import keel.replication.LinkListener;
import keel.replication.PeerAddress;
import keel.replication.ReplicationListener;
import keel.simulateddisk.MemoryDisk;
import keel.simulator.network.SimulatedNetwork;
import keel.simulator.network.SimulatedProcess;
import keel.storage.Manifest;
import keel.storage.Replica;
import keel.storage.StorageEnvironment;
import keel.storage.directory.DataDirectory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Mutates the frames of a real join, catch-up and history transfer, so every state is reached. */
@Timeout(value = 600, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class FrameFuzzTest {
  @Test
  void mutatedFrameClosesItsLinkOrIsHandled() {
    Fuzzer.runCases(
        1000,
        random -> {
          SimulatedNetwork network = new SimulatedNetwork(random.nextLong());
          Peer founder = new Peer(network, "founder", null);
          Peer joiner = new Peer(network, "joiner", founder);
          for (int round = 0; round < 12; round++) {
            founder.makeEdit(round % 4 == 0 ? 20_000 : 10);
            founder.synchronizer.getReplicator().broadcastEphemeral(new byte[] {1, 2});
            network.runFor(400);
          }
          assertThat(founder.makeEdit(1)).as("the peer still takes edits").isTrue();
          return !founder.warnings.isEmpty() || !joiner.warnings.isEmpty();
        });
  }

  private static final class Peer extends SimulatedProcess implements ReplicationListener {
    final Synchronizer synchronizer;
    final Manifest manifest;
    final List<String> warnings = new ArrayList<>();

    Peer(SimulatedNetwork network, String host, Peer inviter) {
      super(network, new PeerAddress(host, 7700));
      StorageEnvironment environment =
          new StorageEnvironment(
              this, this, this, () -> Instant.ofEpochMilli(getWallClockMillis()), network.random);
      DataDirectory directory = new DataDirectory(new MemoryDisk());
      if (inviter == null) {
        manifest =
            directory.create(NodeContent.of("book", "", ""), environment.clock(), network.random);
        synchronizer =
            Synchronizer.forReplica(
                directory, directory.open(environment), environment, this, this);
      } else {
        manifest = inviter.manifest;
        synchronizer =
            Synchronizer.forJoin(
                directory, manifest.manualId(), manifest.secret(), environment, this, this);
        synchronizer.getReplicator().addAddress(inviter.address);
      }
      synchronizer.getReplicator().start(this, address);
    }

    boolean makeEdit(int characterCount) {
      Replica replica = synchronizer.getReplica().join();
      NodeContent content = NodeContent.of("para", "", "x".repeat(characterCount));
      Operation insert =
          new Operation.Insert(replica.getDocument().getRootId(), Position.LAST, content);
      return !replica.submitEdit("", List.of(insert), null).isCompletedExceptionally();
    }

    @Override
    protected LinkListener getLinkListener() {
      return synchronizer.getReplicator();
    }

    @Override
    protected void receiveFrame(Link link, byte[] frame) {
      boolean isMutated = network.random.nextInt(15) == 0;
      super.receiveFrame(link, isMutated ? Fuzzer.mutateBytes(frame, network.random) : frame);
    }

    @Override
    public void onWarning(String message) {
      warnings.add(message);
    }
  }
}
