package keel.peer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Supplier;
import keel.core.NodeContent;
import keel.peer.access.AdminKey;
import keel.replication.PeerAddress;
import keel.simulateddisk.MemoryDisk;
import keel.storage.CheckpointReceiver;
import keel.storage.CheckpointSource;
import keel.storage.Manifest;
import keel.storage.Replica;
import keel.storage.StorageEnvironment;
import keel.storage.checkpoint.Checkpoint;
import keel.storage.directory.DataDirectory;
import keel.storage.disk.Disk;
import keel.storage.table.TableStore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What HTTP clients see of a full disk, a failed fsync and an unfinished join. */
@Timeout(120)
class StorageFaultTest {
  private static final String RELABEL = "{'op':'relabel','node':'root','label':'%s'}";

  @TempDir Path directory;

  @Test
  void revocationThatAFullDiskRefusesChangesNothing() throws Exception {
    MemoryDisk disk = new MemoryDisk();
    AdminKey key = AdminKey.generate();
    DataDirectory files = new DataDirectory(disk);
    files.create(
        NodeContent.of("book", "Manual", ""),
        List.of(),
        key.getManualId(),
        Thread::startVirtualThread);
    try (PeerFixture peer =
        new PeerFixture(Peer.start(PeerFixture.createOptions(directory, null), files))) {
      String invitation = peer.getInvitation();
      disk.setCapacityBytes(disk.getUsedBytes());

      peer.sendPost(
              "/revocations",
              "{'adminKey':'%s','devices':[],'lostSince':'2020-01-01T00:00:00Z'}"
                  .formatted(key.encode()))
          .assertError(507, "disk_full", "");

      assertThat(peer.getInvitation()).isEqualTo(invitation);
      assertThat(disk.listFiles()).noneMatch(name -> name.startsWith("access"));
      disk.setCapacityBytes(Long.MAX_VALUE);
    }
  }

  @Test
  void fullDiskRefusesEditsUntilThereIsSpace() throws Exception {
    MemoryDisk disk = new MemoryDisk();
    try (PeerFixture peer = createManualOn(disk)) {
      disk.setCapacityBytes(disk.getUsedBytes());
      peer.sendEdit(RELABEL.formatted("x".repeat(8 << 20))).assertError(507, "disk_full", "");
      assertThat(peer.getNode("root").get("label").asText()).isEqualTo("Manual");

      disk.setCapacityBytes(Long.MAX_VALUE);
      peer.applyEdit(RELABEL, "Saved");
      assertThat(peer.getNode("root").get("label").asText()).isEqualTo("Saved");
    }
  }

  @Test
  void failedFsyncIsNotAcknowledgedAndStopsThePeer() throws Exception {
    MemoryDisk disk = new MemoryDisk();
    try (PeerFixture peer = createManualOn(disk)) {
      peer.applyEdit(RELABEL, "Saved");
      disk.setSyncFailing(true);
      peer.sendEdit(RELABEL.formatted("Unsaved")).assertError(500, "failed", "");
      assertThatThrownBy(peer.peer::awaitTermination).isInstanceOf(IOException.class);
      assertThat(Endpoint.read(directory)).isNull();
    }
  }

  @Test
  void interruptedDeletionOfALongColumnIsAtomic() throws Exception {
    MemoryDisk disk = new MemoryDisk();
    try (PeerFixture peer = createManualOn(disk)) {
      String cell = "{'type':'entry','text':'%s','attributes':{'keel-column':'%d'}}";
      String row =
          "{'type':'row','children':[%s,%s]}"
              .formatted(cell.formatted("bolt", 1), cell.formatted("50 Nm", 2));
      String table =
          peer.insertNode(
                  "root", "{'type':'table','children':" + Collections.nCopies(300, row) + "}")
              .getFirst();
      disk.setSyncFailing(true);
      peer.sendPost("/tables/" + table + "/edits", "{'command':'deleteColumn','column':'2'}")
          .assertError(500, "failed", "");
      assertThatThrownBy(peer.peer::awaitTermination).isInstanceOf(IOException.class);
    }
    DataDirectory files = new DataDirectory(disk.copyAfterKill());
    try (PeerFixture peer =
        new PeerFixture(Peer.start(PeerFixture.createOptions(directory, null), files))) {
      assertThat(peer.getExport("manual").lines().filter(line -> line.contains("50 Nm")).count())
          .isIn(0L, 300L);
    }
  }

  @Test
  void peerWithoutTheMemoryAreaServesTheManualAndFetchesTheRest() throws Exception {
    Path sourceDirectory = directory.resolve("source");
    Path joinerDirectory = directory.resolve("joiner");
    String retained;
    String deleted;
    String export;
    try (PeerFixture source = PeerFixture.createManual(sourceDirectory);
        PeerFixture other =
            PeerFixture.startPeer(directory.resolve("other"), source.getInvitation())) {
      List<String> chapter = source.insertNode("root", "{'type':'a','children':[{'type':'b'}]}");
      String moved = source.insertNode("root", "{'type':'c'}").getFirst();
      retained = chapter.getFirst();
      deleted = chapter.getLast();
      source.waitUntilIdentical(other);
      other.setOnline(false);
      source.applyEdit("{'op':'delete','node':'%s'}", chapter.getFirst());
      other.applyEdit("{'op':'move','node':'%s','parent':'%s'}", moved, chapter.getFirst());
      other.setOnline(true);
      source.waitUntilIdentical(other);
      export = source.getExport("manual");
      assertThat(export).contains("retained");
    }
    copyCheckpoint(new DataDirectory(sourceDirectory), new DataDirectory(joinerDirectory));
    removeMemoryArea(joinerDirectory);

    try (PeerFixture joiner = PeerFixture.startPeer(joinerDirectory, null)) {
      assertThat(joiner.getExport("manual")).isEqualTo(export);
      assertThat(joiner.getNode(retained).get("missing").isNull()).isTrue();
      joiner.applyEdit(RELABEL, "Joined");
      joiner.sendGet("/export?scope=all").assertError(503, "archive_unavailable", "retry later");
      joiner.sendGet("/nodes/" + deleted).assertError(503, "archive_unavailable", "retry later");

      PeerAddress address = PeerAddress.parse(joiner.peer.getEndpoint().listen());
      List<InetSocketAddress> peers =
          List.of(new InetSocketAddress(address.host(), address.port()));
      PeerOptions options =
          new PeerOptions(
              sourceDirectory,
              PeerFixture.FREE_PORT,
              null,
              PeerFixture.FREE_PORT,
              null,
              peers,
              false);
      try (PeerFixture source = new PeerFixture(Peer.start(options))) {
        PeerFixture.waitUntil("the memory area", () -> joiner.sendGet("/memory").status() == 200);
        source.waitUntilIdentical(joiner);
        assertThat(joiner.getExport("all")).isEqualTo(source.getExport("all")).contains(deleted);
      }
    }
  }

  private PeerFixture createManualOn(MemoryDisk disk) throws Exception {
    DataDirectory files = new DataDirectory(disk);
    files.create(NodeContent.of("book", "Manual", ""));
    return new PeerFixture(Peer.start(PeerFixture.createOptions(directory, null), files));
  }

  /** Leaves {@code path} as format 2 did after a join whose source died after the live part. */
  private static void removeMemoryArea(Path path) throws Exception {
    Disk disk = Disk.forDirectory(path);
    Checkpoint whole = Checkpoint.read(disk);
    TableStore live =
        new TableStore(whole.store().header(), whole.store().liveTables(), List.of(), false);
    new Checkpoint(live, List.of(), whole.firstLog(), whole.gaps()).commit(disk);
  }

  private static void copyCheckpoint(DataDirectory source, DataDirectory target) throws Exception {
    try (ExecutorService owner = Executors.newSingleThreadExecutor()) {
      StorageEnvironment environment =
          new StorageEnvironment(
              owner, owner, owner, InstantSource.system(), new SplittableRandom());
      Replica replica = source.open(environment);
      Manifest manifest = source.readManifest();
      CheckpointReceiver receiver =
          target.join(manifest.manualId(), manifest.secret(), environment);
      CheckpointSource chunks = awaitOn(owner, () -> replica.openCheckpointSource(0));
      for (int index = 0; index < chunks.getChunkCount(); index++) {
        int chunkIndex = index;
        byte[] bytes = awaitOn(owner, () -> chunks.readChunk(chunkIndex));
        awaitOn(owner, () -> receiver.acceptChunk(bytes));
      }
      Replica joined = awaitOn(owner, receiver::getReplica);
      owner.submit(receiver::close).get();
      awaitOn(owner, joined::close);
      awaitOn(owner, replica::close);
    }
  }

  static <T> T awaitOn(ExecutorService owner, Supplier<CompletableFuture<T>> call)
      throws Exception {
    return CompletableFuture.completedFuture(null).thenComposeAsync(_ -> call.get(), owner).get();
  }
}
