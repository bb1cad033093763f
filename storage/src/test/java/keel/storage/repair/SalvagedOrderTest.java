package keel.storage.repair;

import static keel.storage.Fixtures.readMissing;
import static keel.storage.Fixtures.save;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import keel.core.Edit;
import keel.core.FixedVersion;
import keel.core.Operation;
import keel.simulateddisk.MemoryDisk;
import keel.storage.Fixtures;
import keel.storage.Replica;
import keel.storage.TestRuntime;
import keel.storage.file.DiskFiles;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Records are lost with both copies, and their effects return before their history. */
class SalvagedOrderTest {
  private static final int EDIT_COUNT = 4;

  private final TestRuntime runtime = new TestRuntime(1);

  /** Each bit of {@code damageMask} selects one edit. The last edit stays intact. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7})
  void archiveStaysInCausalOrder(int damageMask) throws IOException {
    MemoryDisk disk = new MemoryDisk();
    Replica laptop = Fixtures.createAndOpen(runtime, disk);
    Replica colleague = Fixtures.join(runtime, laptop, new MemoryDisk());
    runtime.await(colleague.appendHistory(readMissing(runtime, laptop, FixedVersion.EMPTY)));
    for (int index = 0; index < EDIT_COUNT; index++) {
      Replica author = index == 1 ? colleague : laptop;
      save(
          runtime,
          author,
          new Operation.Relabel(Fixtures.getChapter(author, index), "Label" + index));
      Fixtures.sendEdits(runtime, author, index == 1 ? laptop : colleague);
      runtime.runAllTasks();
    }
    List<Edit> edits = readMissing(runtime, colleague, FixedVersion.EMPTY);
    MemoryDisk damaged = disk.copyAfterKill();
    for (int index = 0; index < EDIT_COUNT; index++) {
      if ((damageMask >> index & 1) == 1) {
        destroyRecord(damaged, "Label" + index);
      }
    }
    new Repair(damaged).repairFiles();
    Replica repaired = Fixtures.open(runtime, damaged);

    Fixtures.sendChunks(
        runtime, Fixtures.readChunks(runtime, colleague), repaired.receiveCheckpoint());
    for (int round = 0; round < EDIT_COUNT; round++) {
      repaired.runMaintenance();
      runtime.runAllTasks();
    }
    runtime.await(repaired.appendHistory(edits));
    repaired.runMaintenance();
    runtime.runAllTasks();

    assertThat(readMissing(runtime, repaired, FixedVersion.EMPTY)).isEqualTo(edits);
    assertThat(SalvageFile.listNames(damaged)).isEmpty();
  }

  /** Overwrites {@code text} in the logs and their mirrors. */
  static void destroyRecord(MemoryDisk disk, String text) throws IOException {
    for (String name : disk.listFiles()) {
      if (name.endsWith(".wal") || name.endsWith(".mirror")) {
        String content = new String(DiskFiles.readFile(disk, name), StandardCharsets.ISO_8859_1);
        DiskFiles.replaceFile(
            disk,
            name,
            content.replace(text, "U".repeat(text.length())).getBytes(StandardCharsets.ISO_8859_1));
      }
    }
  }
}
