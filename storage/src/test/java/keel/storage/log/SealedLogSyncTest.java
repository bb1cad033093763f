package keel.storage.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.FileSystemException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import keel.core.Difference;
import keel.core.EditRange;
import keel.core.FixedVersion;
import keel.core.Version;
import keel.simulateddisk.MemoryDisk;
import keel.storage.CompositionPolicy;
import keel.storage.Fixtures;
import keel.storage.Replica;
import keel.storage.TestRuntime;
import keel.storage.disk.DiskFile;
import keel.storage.disk.ForwardingDisk;
import keel.storage.file.Failures;
import org.junit.jupiter.api.Test;

/** Each composition seals a log, and the next save waits until all of them are durable. */
class SealedLogSyncTest {
  private static final class CountingDisk extends ForwardingDisk {
    int openCount;
    int directorySyncCount;

    CountingDisk(MemoryDisk disk) {
      super(disk);
    }

    @Override
    public DiskFile openFile(String name, boolean isWritable) throws IOException {
      openCount++;
      return super.openFile(name, isWritable);
    }

    @Override
    public void syncDirectory() throws IOException {
      directorySyncCount++;
      super.syncDirectory();
    }
  }

  @Test
  void fileOperationsAreLinearAndDirectorySyncsConstantInTheCompositionCount() throws IOException {
    CountingDisk small = mergeAndSave(25);
    CountingDisk large = mergeAndSave(100);

    assertThat(large.openCount).isLessThan(5 * small.openCount);
    assertThat(large.directorySyncCount).isEqualTo(small.directorySyncCount);
  }

  @Test
  void failedOpenDoesNotHideAFailedFsync() {
    IOException failedFsync = new IOException("Input/output error");
    List<Failures.IoAction> syncs =
        List.of(
            () -> {
              throw new FileSystemException("Too many open files");
            },
            () -> {
              throw failedFsync;
            });

    assertThatThrownBy(() -> ParallelSyncs.runAll(syncs, Runnable::run)).isSameAs(failedFsync);
  }

  /** Also checks that the mirrors alone hold the state after a power loss. */
  private static CountingDisk mergeAndSave(int compositionCount) throws IOException {
    TestRuntime runtime = new TestRuntime(1);
    runtime.compositionPolicy = new CompositionPolicy(4, 0, 8 << 10, 50);
    Replica origin = Fixtures.createAndOpen(runtime, new MemoryDisk());
    MemoryDisk joined = new MemoryDisk();
    runtime.await(Fixtures.join(runtime, origin, joined).close());
    CountingDisk disk = new CountingDisk(joined);
    Replica laptop = Fixtures.open(runtime, disk);
    List<byte[]> compositions = new ArrayList<>();
    for (int index = 0; index < compositionCount; index++) {
      Version start = FixedVersion.copyOf(origin.getSendableVersion());
      Fixtures.saveInserts(runtime, origin, 6);
      EditRange range = new EditRange(start, origin.getSendableVersion());
      Difference next = runtime.await(origin.readDifference(range, true, true).readNext());
      compositions.add(((Difference.Composition) next).bytes());
    }
    runtime.runAllTasks();
    disk.openCount = 0;
    disk.directorySyncCount = 0;

    // The disk is slower than the merge, so no sync ends before the last composition is logged.
    List<CompletableFuture<Void>> merges =
        compositions.stream().map(laptop::mergeComposition).toList();
    while (!merges.getLast().isDone()) {
      (runtime.workerTasks.isEmpty()
              ? runtime.ownerTasks.remove()
              : runtime.workerTasks.removeFirst())
          .run();
    }
    Fixtures.saveInserts(runtime, laptop, 1);

    MemoryDisk damaged = joined.copyAfterPowerLoss(runtime.random);
    for (String name : damaged.listFiles()) {
      if (name.endsWith(".wal")) {
        damaged.deleteFile(name);
      }
    }
    assertThat(Fixtures.dump(Fixtures.open(runtime, damaged).getDocument()))
        .isEqualTo(Fixtures.dump(laptop.getDocument()));
    return disk;
  }
}
