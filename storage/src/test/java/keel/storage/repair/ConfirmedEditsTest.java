package keel.storage.repair;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import keel.core.Difference;
import keel.core.Edit;
import keel.core.EditRange;
import keel.core.FixedVersion;
import keel.core.HistoryPart;
import keel.core.Id;
import keel.core.Version;
import keel.simulateddisk.MemoryDisk;
import keel.storage.CompositionPolicy;
import keel.storage.DifferenceCursor;
import keel.storage.Fixtures;
import keel.storage.Replica;
import keel.storage.StorageException;
import keel.storage.TestRuntime;
import keel.storage.checkpoint.TableMirrors;
import keel.storage.directory.DataDirectory;
import keel.storage.disk.DiskFile;
import keel.storage.file.RepairRequest;
import keel.storage.segment.SiteRanges;
import org.junit.jupiter.api.Test;

/**
 * Whatever a laptop has confirmed survives an older copy over its directory: each edit that it
 * showed, and the history of each that it stored. It edits, receives, restarts and joins again at
 * random, and one of its tables may have a flipped bit.
 */
class ConfirmedEditsTest {
  private TestRuntime runtime;
  private Replica office;
  private MemoryDisk disk;
  private Replica laptop;

  @Test
  void olderCopyLosesNoConfirmedEditOrHistory() throws IOException {
    for (int seed = 0; seed < Integer.getInteger("keel.seedCount", 150); seed++) {
      try {
        runSeed(seed);
      } catch (AssertionError | RuntimeException e) {
        throw new AssertionError("seed=" + seed + ": " + e, e);
      }
    }
  }

  @Test
  void startShowsTheSalvagedEditsOrFails() throws IOException {
    runtime = new TestRuntime(1);
    disk = new MemoryDisk();
    laptop = Fixtures.createAndOpen(runtime, disk);
    Fixtures.saveInserts(runtime, laptop, 1);
    MemoryDisk oldCopy = disk.copyAfterKill();
    restartLaptop();
    Id edit = runtime.await(Fixtures.submitInsert(laptop, "saved", null)).edit();
    MemoryDisk mixed = mixCopies(oldCopy);

    for (int stepCount = 0; ; stepCount++) {
      MemoryDisk failing = mixed.copyAfterKill();
      failing.crashAfterSteps(stepCount);
      Replica started;
      try {
        started = startPeer(failing);
      } catch (StorageException e) {
        started = startPeer(failing.copyAfterKill());
      }
      assertThat(started.getDocument().getVersion().contains(edit))
          .as("stepCount=%d", stepCount)
          .isTrue();
      if (!failing.hasCrashed()) {
        return;
      }
    }
  }

  private void runSeed(int seed) throws IOException {
    runtime = new TestRuntime(seed);
    runtime.compositionPolicy = new CompositionPolicy(2, 0, 4 << 10, 2000);
    office = Fixtures.createAndOpen(runtime, new MemoryDisk());
    disk = new MemoryDisk();
    laptop = Fixtures.join(runtime, office, disk);
    runActions();
    MemoryDisk oldCopy = disk.copyAfterKill();
    runActions();
    Version confirmed = FixedVersion.copyOf(laptop.getDocument().getVersion());
    Set<Id> storedEdits = listStoredEdits();

    disk = mixCopies(oldCopy);
    if (runtime.random.nextBoolean()) {
      flipBitInTable();
    }
    laptop = startPeer(disk);
    for (int round = 0; round < 5; round++) {
      finishTasks();
    }

    assertThat(SiteRanges.subtract(confirmed, laptop.getDocument().getVersion()).countCounters())
        .as("lost counters")
        .isZero();
    assertThat(listStoredEdits()).containsAll(storedEdits);
    Fixtures.assertVerifies(disk);
  }

  private void runActions() throws IOException {
    for (int count = runtime.random.nextInt(1, 12); count > 0; count--) {
      switch (runtime.random.nextInt(9)) {
        case 0 -> Fixtures.saveInserts(runtime, laptop, 1);
        case 1, 2 -> {
          Fixtures.saveInserts(runtime, office, runtime.random.nextInt(1, 4));
          receiveState();
        }
        case 3 -> {
          Fixtures.saveInserts(runtime, office, 1);
          Fixtures.sendEdits(runtime, office, laptop);
        }
        case 4 -> receiveHistory();
        case 5, 6 -> runtime.await(laptop.writeCheckpoint());
        case 7 -> restartLaptop();
        default -> {
          Fixtures.saveInserts(runtime, office, runtime.random.nextInt(2));
          disk = disk.copyAfterKill();
          new DataDirectory(disk).prepareRejoin();
          laptop = Fixtures.join(runtime, office, disk);
        }
      }
      finishTasks();
    }
  }

  private void finishTasks() {
    laptop.runMaintenance();
    runtime.runAllTasks();
  }

  private void restartLaptop() {
    disk = disk.copyAfterKill();
    laptop = startPeer(disk);
  }

  private Replica startPeer(MemoryDisk target) {
    return Fixtures.openDirectory(target).openOrRepair(runtime.createEnvironment()).replica();
  }

  private MemoryDisk mixCopies(MemoryDisk oldCopy) throws IOException {
    MemoryDisk mixed = disk.copyAfterKill();
    for (String name : oldCopy.listFiles()) {
      mixed.copyFileFrom(oldCopy, name);
    }
    return mixed;
  }

  private void flipBitInTable() throws IOException {
    List<String> names = disk.listFiles().stream().filter(name -> name.endsWith(".live")).toList();
    String name = names.get(runtime.random.nextInt(names.size()));
    try (DiskFile file = disk.openFile(name, false)) {
      disk.flipBit(name, runtime.random.nextLong(file.getSize() * Byte.SIZE));
    }
    if (runtime.random.nextBoolean()) {
      disk.deleteFile(TableMirrors.getSpareName(name));
    }
    RepairRequest.create(disk);
  }

  private void receiveState() {
    EditRange range = new EditRange(laptop.getSendableVersion(), office.getSendableVersion());
    DifferenceCursor cursor = office.readDifference(range, true, true);
    for (Difference next = runtime.await(cursor.readNext());
        next != null;
        next = runtime.await(cursor.readNext())) {
      switch (next) {
        case Difference.Edits edits -> laptop.appendRemoteEdits(edits.edits());
        case Difference.Composition composition ->
            runtime.await(laptop.mergeComposition(composition.bytes()));
      }
    }
  }

  private void receiveHistory() {
    for (EditRange gap : laptop.listHistoryGaps()) {
      for (HistoryPart part : readParts(office, gap)) {
        runtime.await(laptop.splitHistoryGaps(part));
        runtime.await(laptop.appendHistory(part.edits()));
      }
    }
  }

  private Set<Id> listStoredEdits() {
    Set<Id> ids = new HashSet<>();
    for (HistoryPart part :
        readParts(laptop, new EditRange(FixedVersion.EMPTY, laptop.getSendableVersion()))) {
      part.edits().stream().map(Edit::getId).forEach(ids::add);
    }
    return ids;
  }

  private List<HistoryPart> readParts(Replica source, EditRange range) {
    List<HistoryPart> parts = new ArrayList<>();
    Replica.HistoryCursor cursor = source.readStoredEdits(range);
    while (cursor != null) {
      HistoryPart part = runtime.await(cursor.readPart(1 << 20));
      if (part.edits().isEmpty()) {
        break;
      }
      parts.add(part);
    }
    return parts;
  }
}
