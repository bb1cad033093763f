package keel.storage;

import static keel.storage.Fixtures.assertVerifies;
import static keel.storage.Fixtures.beginJoin;
import static keel.storage.Fixtures.createAndOpen;
import static keel.storage.Fixtures.createManual;
import static keel.storage.Fixtures.getChapter;
import static keel.storage.Fixtures.join;
import static keel.storage.Fixtures.open;
import static keel.storage.Fixtures.readChunks;
import static keel.storage.Fixtures.readMissing;
import static keel.storage.Fixtures.save;
import static keel.storage.Fixtures.saveInserts;
import static keel.storage.Fixtures.sendChunks;
import static keel.storage.Fixtures.submitInsert;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import keel.core.Edit;
import keel.core.FixedVersion;
import keel.core.Id;
import keel.core.Operation;
import keel.core.codec.Composer;
import keel.simulateddisk.MemoryDisk;
import keel.simulateddisk.MemoryDisk.NameCommit;
import keel.storage.composition.CompositionCodec;
import keel.storage.directory.DataDirectory;
import org.junit.jupiter.api.Test;

/** Crashes at every storage step of a workload, by kill and by power loss, also in recovery. */
class CrashTest {
  private static final int FIRST_WINDOWS_SEED = 3;

  /** The receipts that clients have seen, by idempotency key. */
  private final Map<String, EditReceipt> acknowledged = new LinkedHashMap<>();

  private int keyCount;

  @Test
  void createsWholeManualOrNone() {
    Set<Boolean> outcomes = new HashSet<>();
    crashAtEveryStep(
        new MemoryDisk(),
        (runtime, disk) -> Fixtures.create(runtime, disk, createManual(2, 2)),
        (runtime, disk) -> {
          boolean exists = new DataDirectory(disk).readManifest() != null;
          outcomes.add(exists);
          if (!exists) {
            Fixtures.create(runtime, disk, createManual(2, 2));
          }
          assertThat(open(runtime, disk).getDocument().getNodeCount()).isEqualTo(7);
        });
    assertThat(outcomes).hasSize(2);
  }

  @Test
  void keepsAcknowledgedEditsThroughCheckpoints() {
    TestRuntime setup = new TestRuntime(1);
    MemoryDisk initial = new MemoryDisk();
    Replica origin = createAndOpen(setup, initial);
    Replica remote = join(setup, origin, new MemoryDisk());
    saveInserts(setup, remote, 30);
    List<Edit> remoteEdits = readMissing(setup, remote, origin.getSendableVersion());
    crashAtEveryStep(
        initial,
        (runtime, disk) -> {
          Replica replica = open(runtime, disk);
          for (int round = 0; round < 3; round++) {
            replica.appendRemoteEdits(remoteEdits.subList(round * 10, round * 10 + 10));
            save(runtime, replica, new Operation.Delete(getChapter(replica, 1)));
            editUntilDone(runtime, replica, replica.writeCheckpoint());
          }
          runtime.await(replica.close());
        },
        this::checkAcknowledged);
  }

  @Test
  void joinsWholeManualOrNone() {
    TestRuntime setup = new TestRuntime(2);
    Replica origin = createAndOpen(setup, new MemoryDisk());
    Id deleted = getChapter(origin, 2);
    save(setup, origin, new Operation.Delete(deleted));
    List<byte[]> chunks = readChunks(setup, origin);
    List<Edit> history = readMissing(setup, origin, FixedVersion.EMPTY);
    Set<String> outcomes = new HashSet<>();
    crashAtEveryStep(
        new MemoryDisk(),
        (runtime, disk) -> {
          CheckpointReceiver receiver = beginJoin(runtime, origin.getManifest(), disk);
          sendChunks(runtime, chunks, receiver);
          Replica replica = runtime.await(receiver.getReplica());
          editUntilDone(runtime, replica, replica.appendHistory(history.subList(0, 1)));
          runtime.await(replica.appendHistory(history));
        },
        (runtime, disk) -> {
          if (new DataDirectory(disk).readManifest() == null) {
            outcomes.add("none");
            assertThat(acknowledged).isEmpty();
            CheckpointReceiver receiver = beginJoin(runtime, origin.getManifest(), disk);
            sendChunks(runtime, chunks, receiver);
            runtime.await(runtime.await(receiver.getReplica()).close());
          } else {
            outcomes.add("whole");
          }
          Replica replica = open(runtime, disk);
          assertThat(replica.getDocument().isComplete()).isTrue();
          runtime.await(replica.appendHistory(history));
          assertThat(replica.listHistoryGaps()).isEmpty();
          assertThat(replica.getDocument().getChildren(deleted)).hasSize(5);
          runtime.await(replica.close());
          checkAcknowledged(runtime, disk);
        });
    assertThat(outcomes).containsExactlyInAnyOrder("none", "whole");
  }

  @Test
  void keepsEveryEditThroughArchiveMerge() {
    TestRuntime setup = new TestRuntime(4);
    Replica origin = createAndOpen(setup, new MemoryDisk());
    saveInserts(setup, origin, 20);
    List<Edit> history = readMissing(setup, origin, FixedVersion.EMPTY);
    MemoryDisk initial = new MemoryDisk();
    Replica joined = join(setup, origin, initial);
    for (int index = 0; index < 7; index++) {
      setup.await(joined.appendHistory(history.subList(index, index + 1)));
      saveInserts(setup, joined, 1);
      setup.await(joined.writeCheckpoint());
    }
    Set<Long> mergedFileCounts = new HashSet<>();
    crashAtEveryStep(
        initial,
        (runtime, disk) -> {
          Replica replica = open(runtime, disk);
          runtime.await(replica.appendHistory(history.subList(7, 8)));
          runtime.await(replica.appendHistory(history.subList(8, 9)));
        },
        (runtime, disk) -> {
          mergedFileCounts.add(
              disk.listFiles().stream()
                  .filter(n -> n.contains("+") && !n.contains(".composed"))
                  .count());
          Replica replica = open(runtime, disk);
          runtime.await(replica.appendHistory(history));
          assertThat(readMissing(runtime, replica, FixedVersion.EMPTY))
              .startsWith(history.toArray(Edit[]::new))
              .hasSize(history.size() + 7);
          runtime.await(replica.close());
          checkAcknowledged(runtime, disk);
        });
    assertThat(mergedFileCounts).as("one on each side of the gap").contains(0L, 1L, 2L);
  }

  @Test
  void keepsOwnEditsThroughInstall() {
    TestRuntime setup = new TestRuntime(3);
    MemoryDisk initial = new MemoryDisk();
    Replica origin = createAndOpen(setup, initial);
    Replica remote = join(setup, origin, new MemoryDisk());
    saveInserts(setup, remote, 5);
    save(setup, remote, new Operation.Delete(getChapter(remote, 0)));
    List<byte[]> chunks = readChunks(setup, remote);
    crashAtEveryStep(
        initial,
        (runtime, disk) -> {
          Replica replica = open(runtime, disk);
          submitKeyed(replica);
          editUntilDone(runtime, replica, replica.writeCheckpoint());
          CheckpointReceiver receiver = replica.receiveCheckpoint();
          for (byte[] chunk : chunks) {
            editUntilDone(runtime, replica, receiver.acceptChunk(chunk));
          }
          submitKeyed(replica);
          runtime.await(replica.close());
        },
        this::checkAcknowledged);
  }

  @Test
  void showsACompositionWholeOrNotAtAll() {
    TestRuntime setup = new TestRuntime(4);
    setup.compositionPolicy = new CompositionPolicy(4, 0, 8 << 10, 50);
    MemoryDisk initial = new MemoryDisk();
    Replica origin = createAndOpen(setup, initial);
    Replica remote = join(setup, origin, new MemoryDisk());
    saveInserts(setup, remote, 6);
    List<Edit> history = readMissing(setup, remote, origin.getSendableVersion());
    byte[] composition = CompositionCodec.compress(Composer.composeEdits(history)).bytes();
    Set<Long> shownCounts = new HashSet<>();
    crashAtEveryStep(
        initial,
        (runtime, disk) -> {
          runtime.compositionPolicy = setup.compositionPolicy;
          Replica replica = open(runtime, disk);
          editUntilDone(runtime, replica, replica.mergeComposition(composition));
          submitKeyed(replica);
          runtime.await(replica.appendHistory(history));
          runtime.await(replica.writeCheckpoint());
        },
        (runtime, disk) -> {
          Replica replica = open(runtime, disk);
          shownCounts.add(
              history.stream()
                  .map(Edit::getId)
                  .filter(replica.getSendableVersion()::contains)
                  .count());
          runtime.await(replica.appendHistory(history));
          assertThat(replica.listHistoryGaps()).isEmpty();
          runtime.await(replica.close());
          checkAcknowledged(runtime, disk);
        });
    assertThat(shownCounts).containsExactlyInAnyOrder(0L, 6L);
  }

  private void submitKeyed(Replica replica) {
    String key = "key" + keyCount++;
    var _ = submitInsert(replica, key.repeat(40), key).thenAccept(r -> acknowledged.put(key, r));
  }

  private void editUntilDone(TestRuntime runtime, Replica replica, CompletableFuture<?> future) {
    while (!future.isDone()) {
      if (runtime.random.nextInt(3) == 0) {
        submitKeyed(replica);
      }
      assertThat(runtime.runTask()).isTrue();
    }
    runtime.await(future);
  }

  private void checkAcknowledged(TestRuntime runtime, MemoryDisk disk) {
    Replica replica = open(runtime, disk);
    acknowledged.forEach(
        (key, receipt) -> {
          assertThat(replica.getDocument().getNode(receipt.created().getFirst()).text())
              .isEqualTo(key.repeat(40));
          assertThat(runtime.await(submitInsert(replica, "retry", key))).isEqualTo(receipt);
          assertThat(runtime.await(replica.findEdit(receipt.edit()))).isNotNull();
        });
    saveInserts(runtime, replica, 1);
    runtime.await(replica.writeCheckpoint());
    runtime.await(replica.close());
    runtime.runAllTasks();
    assertThat(disk.listFiles()).noneMatch(name -> name.endsWith(".tmp"));
    assertThat(disk.listFiles())
        .filteredOn(name -> name.endsWith(".wal") && !name.startsWith("damaged-"))
        .hasSize(1);
  }

  private void crashAtEveryStep(
      MemoryDisk initial,
      BiConsumer<TestRuntime, MemoryDisk> workload,
      BiConsumer<TestRuntime, MemoryDisk> check) {
    for (int seed = 0; seed < FIRST_WINDOWS_SEED + NameCommit.values().length; seed++) {
      boolean hasCrashed = true;
      for (int step = 0; hasCrashed; step++) {
        acknowledged.clear();
        keyCount = 0;
        TestRuntime runtime = new TestRuntime(100 + seed);
        MemoryDisk disk = initial.copyAfterKill();
        if (seed >= FIRST_WINDOWS_SEED) {
          disk.emulateWindows(NameCommit.values()[seed - FIRST_WINDOWS_SEED]);
        }
        disk.crashAfterSteps(step);
        runUntilCrash(disk, () -> workload.accept(runtime, disk));
        runtime.runAllTasks();
        hasCrashed = disk.hasCrashed();
        for (int variant = 0; variant < 4; variant++) {
          TestRuntime next = new TestRuntime(1000L * step + 10L * seed + variant + 1000);
          try {
            MemoryDisk recovered = copyAfterCrash(next, disk, variant);
            check.accept(next, recovered);
            assertVerifies(recovered);
          } catch (RuntimeException | AssertionError e) {
            throw new AssertionError("seed=" + seed + ", step=" + step + ", variant=" + variant, e);
          }
        }
      }
    }
  }

  /** Variant 0 is a kill, 1 and 2 are power losses, and 3 adds a power loss during recovery. */
  private static MemoryDisk copyAfterCrash(TestRuntime runtime, MemoryDisk disk, int variant) {
    if (variant == 0) {
      return disk.copyAfterKill();
    }
    MemoryDisk copy = disk.copyAfterPowerLoss(runtime.random);
    if (variant < 3 || new DataDirectory(copy).readManifest() == null) {
      return copy;
    }
    copy.crashAfterSteps(runtime.random.nextInt(6));
    runUntilCrash(copy, () -> open(runtime, copy));
    return copy.copyAfterPowerLoss(runtime.random);
  }

  private static void runUntilCrash(MemoryDisk disk, Runnable action) {
    try {
      action.run();
    } catch (StorageException e) {
      if (!disk.hasCrashed()) {
        throw e;
      }
    }
  }
}
