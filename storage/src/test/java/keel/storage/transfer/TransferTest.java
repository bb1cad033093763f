package keel.storage.transfer;

import static keel.storage.Fixtures.assertFails;
import static keel.storage.Fixtures.assertVerifies;
import static keel.storage.Fixtures.beginJoin;
import static keel.storage.Fixtures.createAndOpen;
import static keel.storage.Fixtures.createManual;
import static keel.storage.Fixtures.dump;
import static keel.storage.Fixtures.getChapter;
import static keel.storage.Fixtures.join;
import static keel.storage.Fixtures.open;
import static keel.storage.Fixtures.readAll;
import static keel.storage.Fixtures.readChunks;
import static keel.storage.Fixtures.readMissing;
import static keel.storage.Fixtures.save;
import static keel.storage.Fixtures.saveInserts;
import static keel.storage.Fixtures.sendChunks;
import static keel.storage.Fixtures.sendEdits;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import keel.core.ArchiveUnavailableException;
import keel.core.Edit;
import keel.core.EditRange;
import keel.core.Id;
import keel.core.NodeContent;
import keel.core.NodeState;
import keel.core.Operation;
import keel.core.Position;
import keel.simulateddisk.MemoryDisk;
import keel.storage.CheckpointReceiver;
import keel.storage.CheckpointSource;
import keel.storage.EditReceipt;
import keel.storage.Fixtures;
import keel.storage.Replica;
import keel.storage.ReplicaListener;
import keel.storage.StorageException.Code;
import keel.storage.TestRuntime;
import keel.storage.directory.DataDirectory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TransferTest {
  private final TestRuntime runtime = new TestRuntime(1);
  private final MemoryDisk disk = new MemoryDisk();
  private final Replica origin;

  TransferTest() {
    Fixtures.create(runtime, disk, createManual(10, 4000));
    origin = open(runtime, disk);
  }

  @Test
  void joinCountsOnlyOnceTheMemoryAreaIsDurable() {
    Id chapter = getChapter(origin, 3);
    Id paragraph = origin.getDocument().getChildren(chapter).get(700);
    save(runtime, origin, new Operation.Delete(chapter));
    List<byte[]> chunks = readChunks(runtime, origin);
    int liveChunkCount = runtime.await(origin.openCheckpointSource(0)).getLiveChunkCount();
    assertThat(liveChunkCount).isGreaterThan(2);

    MemoryDisk joinedDisk = new MemoryDisk();
    CheckpointReceiver receiver = beginJoin(runtime, origin.getManifest(), joinedDisk);
    for (byte[] chunk : chunks) {
      runtime.runAllTasks();
      assertThat(receiver.getReplica()).isNotDone();
      assertThat(new DataDirectory(joinedDisk).readManifest()).isNull();
      runtime.await(receiver.acceptChunk(chunk));
    }
    Replica joined = runtime.await(receiver.getReplica());
    receiver.close();
    save(runtime, joined, new Operation.Restore(chapter));
    assertThat(joined.getDocument().getNode(paragraph).state()).isEqualTo(NodeState.LIVE);
    sendEdits(runtime, joined, origin);
    runtime.await(joined.close());
    assertVerifies(joinedDisk);
    assertThat(dump(open(runtime, joinedDisk).getDocument())).isEqualTo(dump(origin.getDocument()));
  }

  @Test
  void reappliesOfflineEditsOnInstalledCheckpoint() {
    MemoryDisk laptopDisk = new MemoryDisk();
    Replica laptop = join(runtime, origin, laptopDisk);
    Id chapter = getChapter(origin, 3);
    Id paragraph = origin.getDocument().getChildren(chapter).get(5);
    save(runtime, laptop, new Operation.Splice(paragraph, 0, 0, "offline ", null));
    runtime.await(laptop.writeCheckpoint());
    save(runtime, laptop, new Operation.Move(getChapter(laptop, 5), chapter, Position.FIRST));
    save(runtime, origin, new Operation.Delete(chapter));
    saveInserts(runtime, origin, 20);

    sendChunks(runtime, readChunks(runtime, origin), laptop.receiveCheckpoint());
    saveInserts(runtime, laptop, 1);
    sendEdits(runtime, laptop, origin);

    assertThat(origin.getDocument().getNode(paragraph).text()).startsWith("offline ");
    assertThat(dump(laptop.getDocument())).isEqualTo(dump(origin.getDocument()));
    for (int gapCount = 2; gapCount > 0; gapCount--) {
      EditRange gap = laptop.listHistoryGaps().getFirst();
      runtime.await(laptop.appendHistory(readAll(runtime, origin.readEdits(gap.from(), gap.to()))));
    }
    assertThat(laptop.listHistoryGaps()).isEmpty();
    assertVerifies(laptopDisk);
  }

  @Test
  void undoesAnEditFromBeforeAnInstalledCheckpoint() {
    Replica laptop = join(runtime, origin, new MemoryDisk());
    Id paragraph = origin.getDocument().getChildren(getChapter(origin, 3)).get(5);
    String text = origin.getDocument().getNode(paragraph).text();
    Id edit = save(runtime, laptop, new Operation.Splice(paragraph, 0, 2, "offline", null)).edit();
    save(runtime, origin, new Operation.Splice(paragraph, text.length(), 0, " online", null));

    sendChunks(runtime, readChunks(runtime, origin), laptop.receiveCheckpoint());
    save(runtime, laptop, new Operation.Undo(edit));

    assertThat(laptop.getDocument().getNode(paragraph).text()).isEqualTo(text + " online");
  }

  @Test
  void keepsLocalEditsAndDefersRemoteEditsDuringInstall() {
    MemoryDisk laptopDisk = new MemoryDisk();
    Replica laptop = join(runtime, origin, laptopDisk);
    saveInserts(runtime, origin, 3);
    List<Edit> remoteEdits = readMissing(runtime, origin, laptop.getSendableVersion());
    List<byte[]> chunks = readChunks(runtime, origin);
    CheckpointReceiver receiver = laptop.receiveCheckpoint();
    sendChunks(runtime, chunks.subList(0, chunks.size() - 1), receiver);
    runtime.runAllTasks();
    CompletableFuture<Boolean> installed = receiver.acceptChunk(chunks.getLast());
    // Workers decode and then store the chunk, and the owner begins the installation.
    for (int step = 0; step < 2; step++) {
      runtime.workerTasks.removeFirst().run();
      runtime.ownerTasks.remove().run();
    }

    assertThatThrownBy(() -> laptop.appendRemoteEdits(remoteEdits))
        .isInstanceOf(ArchiveUnavailableException.class);
    CompletableFuture<EditReceipt> saved = Fixtures.submitInsert(laptop, "meanwhile", null);
    assertThat(runtime.await(installed)).isTrue();
    laptop.appendRemoteEdits(remoteEdits);

    Id created = runtime.await(saved).created().getFirst();
    assertThat(laptop.getDocument().getNode(created).text()).isEqualTo("meanwhile");
    sendEdits(runtime, laptop, origin);
    assertThat(dump(laptop.getDocument())).isEqualTo(dump(origin.getDocument()));
    assertVerifies(laptopDisk);
  }

  @Test
  void mergesStatesWhenNeitherPeerStoresTheEditsBetweenThem() {
    Replica other = join(runtime, origin, new MemoryDisk());
    Id chapter = getChapter(origin, 3);
    Id paragraph = origin.getDocument().getChildren(chapter).get(5);
    save(runtime, origin, new Operation.Delete(chapter));
    saveInserts(runtime, origin, 2);
    save(runtime, other, new Operation.Splice(paragraph, 0, 0, "offline ", null));
    save(runtime, other, new Operation.Move(getChapter(other, 5), chapter, Position.FIRST));
    List<MemoryDisk> disks = List.of(new MemoryDisk(), new MemoryDisk());
    Replica first = join(runtime, origin, disks.get(0));
    Replica second = join(runtime, other, disks.get(1));
    sendEdits(runtime, other, origin);

    List<byte[]> firstChunks = readChunks(runtime, first);
    sendChunks(runtime, readChunks(runtime, second), first.receiveCheckpoint());
    sendChunks(runtime, firstChunks, second.receiveCheckpoint());

    for (Replica replica : List.of(first, second)) {
      assertThat(dump(replica.getDocument())).isEqualTo(dump(origin.getDocument()));
      assertThat(replica.getDocument().getTreeHash()).isEqualTo(origin.getDocument().getTreeHash());
      for (EditRange gap : replica.listHistoryGaps()) {
        runtime.await(
            replica.appendHistory(readAll(runtime, origin.readEdits(gap.from(), gap.to()))));
      }
    }
    disks.forEach(Fixtures::assertVerifies);
  }

  @Test
  void refusesOlderCheckpointWithoutMemoryArea() throws IOException {
    List<byte[]> oldChunks = readChunks(runtime, origin);
    saveInserts(runtime, origin, 1);
    MemoryDisk joinedDisk = new MemoryDisk();
    Replica joined = Fixtures.joinWithoutMemoryArea(runtime, origin, joinedDisk);
    assertFails(
        Code.HISTORY_UNAVAILABLE,
        "lacks",
        () -> sendChunks(runtime, oldChunks, joined.receiveCheckpoint()));
    runtime.runAllTasks();
    assertThat(joinedDisk.listFiles()).filteredOn(name -> name.endsWith(".live")).hasSize(1);
    sendChunks(runtime, readChunks(runtime, origin), joined.receiveCheckpoint());
    assertThat(dump(joined.getDocument())).isEqualTo(dump(origin.getDocument()));
  }

  @Test
  void keepsInstalledTablesIfListenerThrows() {
    MemoryDisk laptopDisk = new MemoryDisk();
    Replica laptop = join(runtime, origin, laptopDisk);
    saveInserts(runtime, origin, 1);
    laptop.addListener(
        new ReplicaListener() {
          @Override
          public void onRemoteEditsUnblocked() {
            throw new IllegalStateException("listener");
          }
        });
    CheckpointReceiver receiver = laptop.receiveCheckpoint();
    for (byte[] chunk : readChunks(runtime, origin)) {
      var _ = receiver.acceptChunk(chunk);
    }
    assertThatThrownBy(runtime::runAllTasks).hasMessage("listener");
    receiver.close();
    runtime.runAllTasks();
    assertThat(receiver.getReplica()).isCompleted();
    assertVerifies(laptopDisk);
  }

  @Test
  void resumesSourceAfterLaterCheckpointsAndAfterRestart() {
    save(runtime, origin, new Operation.Delete(getChapter(origin, 3)));
    long id = runtime.await(origin.openCheckpointSource(0)).getId();
    List<byte[]> chunks = readChunks(runtime, origin);
    runtime.await(origin.close());
    Replica reopened = open(runtime, disk);
    assertThat(runtime.await(reopened.openCheckpointSource(id)).getId()).isEqualTo(id);
    for (int index = 0; index < 4; index++) {
      save(runtime, reopened, new Operation.Delete(getChapter(reopened, 1)));
    }
    assertThat(runtime.await(reopened.openCheckpointSource(0)).getId()).isNotEqualTo(id);

    CheckpointSource resumed = runtime.await(reopened.openCheckpointSource(id));
    for (int index = 0; index < chunks.size(); index++) {
      assertThat(runtime.await(resumed.readChunk(index))).isEqualTo(chunks.get(index));
    }
    runtime.nowMillis += 3_600_000;
    reopened.runMaintenance();
    assertThat(runtime.await(reopened.openCheckpointSource(id)).getId()).isNotEqualTo(id);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6})
  void joinReusesTheRecordsOfInterruptedTransfersFromOtherSources(int seed) {
    Random random = new Random(seed);
    MemoryDisk originDisk = new MemoryDisk();
    Fixtures.create(runtime, originDisk, createRandomManual(random));
    Replica founder = open(runtime, originDisk);
    for (int index = 0; index < 4; index++) {
      save(runtime, founder, new Operation.Delete(getChapter(founder, 1)));
    }
    List<Replica> sources = List.of(founder, join(runtime, founder, new MemoryDisk()));
    MemoryDisk joinedDisk = new MemoryDisk();
    CheckpointReceiver receiver = beginJoin(runtime, founder.getManifest(), joinedDisk);
    for (int attempt = 0; attempt < 4; attempt++) {
      Replica source = sources.get(attempt % 2);
      changeRandomParagraphs(source, random);
      CheckpointSource image = runtime.await(source.openCheckpointSource(0));
      int maxCount = image.getChunkCount() - 1;
      transferChunks(
          image, receiver, attempt == seed % 4 ? maxCount : 1 + random.nextInt(maxCount));
      receiver.restartTransfer();
      runtime.runAllTasks();
    }
    Replica source = sources.get(seed % 2);
    CheckpointSource image = runtime.await(source.openCheckpointSource(0));
    long fullBytes = readChunks(runtime, source).stream().mapToLong(chunk -> chunk.length).sum();
    int descriptorAndHistoryBytes =
        runtime.await(image.readChunk(0)).length
            + runtime.await(image.readChunk(image.getChunkCount() - 1)).length;

    long receivedBytes = transferChunks(image, receiver, image.getChunkCount());

    assertThat(receivedBytes - descriptorAndHistoryBytes)
        .isLessThan((fullBytes - descriptorAndHistoryBytes) / 3);
    Replica joined = runtime.await(receiver.getReplica());
    receiver.close();
    runtime.runAllTasks();
    assertThat(dump(joined.getDocument())).isEqualTo(dump(source.getDocument()));
    assertThat(joinedDisk.listFiles())
        .filteredOn(name -> name.endsWith(".live") || name.endsWith(".memory"))
        .hasSize(2);
    runtime.await(joined.close());
    assertVerifies(joinedDisk);
  }

  @Test
  void rejectsAChunkThatNamesRecordsOfAnotherReceiver() {
    CheckpointSource image = runtime.await(origin.openCheckpointSource(0));
    CheckpointReceiver other = beginJoin(runtime, origin.getManifest(), new MemoryDisk());
    transferChunks(image, other, 2);
    List<byte[]> chunks =
        List.of(
            runtime.await(image.readChunk(0)),
            runtime.await(image.readChunk(1, other.listRetainedDigests())));

    CheckpointReceiver receiver = beginJoin(runtime, origin.getManifest(), new MemoryDisk());

    assertFails(
        Code.CORRUPT, "no retained record group", () -> sendChunks(runtime, chunks, receiver));
  }

  /** Its text is incompressible, so the bytes of a transfer are proportional to its records. */
  private static NodeContent createRandomManual(Random random) {
    List<NodeContent> chapters = new ArrayList<>();
    for (int index = 0; index < 10; index++) {
      List<NodeContent> paragraphs =
          random
              .longs(3000)
              .mapToObj(value -> NodeContent.of("para", "", Long.toHexString(value)))
              .toList();
      chapters.add(new NodeContent("chapter", "C" + index, "", Map.of(), List.of(), paragraphs));
    }
    return new NodeContent("book", "Manual", "", Map.of(), List.of(), chapters);
  }

  /** The sources never exchange these edits, so each lacks records and changes of the other. */
  private void changeRandomParagraphs(Replica replica, Random random) {
    for (int index = 0; index < 4; index++) {
      List<Id> paragraphs =
          replica.getDocument().getChildren(getChapter(replica, random.nextInt(6)));
      Id paragraph = paragraphs.get(random.nextInt(paragraphs.size()));
      save(
          runtime,
          replica,
          index == 0
              ? new Operation.Delete(paragraph)
              : new Operation.Splice(paragraph, 0, 1, "x", null));
    }
  }

  /** Returns the bytes of the first {@code chunkCount} chunks. */
  private long transferChunks(CheckpointSource image, CheckpointReceiver receiver, int chunkCount) {
    LongSet digests = receiver.listRetainedDigests();
    long byteCount = 0;
    for (int index = 0; index < chunkCount; index++) {
      byte[] chunk = runtime.await(image.readChunk(index, digests));
      byteCount += chunk.length;
      runtime.await(receiver.acceptChunk(chunk));
    }
    return byteCount;
  }

  @Test
  void rejectsBadChunksAndAllowsAnotherJoin() {
    List<byte[]> chunks = readChunks(runtime, origin);
    byte[] flipped = chunks.get(1).clone();
    flipped[100] ^= 1;
    List<byte[]> foreign = readChunks(runtime, createAndOpen(runtime, new MemoryDisk()));
    MemoryDisk joinedDisk = new MemoryDisk();
    for (List<byte[]> sequence :
        List.of(
            List.of(chunks.get(0), flipped),
            List.of(chunks.get(0), chunks.get(2)),
            List.of(chunks.get(0), foreign.get(1)),
            List.of(foreign.get(0)),
            List.of(new byte[3]))) {
      CheckpointReceiver receiver = beginJoin(runtime, origin.getManifest(), joinedDisk);
      assertFails(Code.CORRUPT, "chunk", () -> sendChunks(runtime, sequence, receiver));
      assertThat(receiver.getReplica()).isCompletedExceptionally();
      assertThat(new DataDirectory(joinedDisk).readManifest()).isNull();
    }
    assertThat(dump(join(runtime, origin, joinedDisk).getDocument()))
        .isEqualTo(dump(origin.getDocument()));
  }

  @Test
  void sourceWithAFullDiskServesItsPreviousCheckpoint() {
    saveInserts(runtime, origin, 1);
    disk.setCapacityBytes(disk.getUsedBytes());

    Replica joined = join(runtime, origin, new MemoryDisk());
    sendEdits(runtime, origin, joined);

    assertThat(joined.getDocument().getTreeHash()).isEqualTo(origin.getDocument().getTreeHash());
  }
}
