package keel.storage.repair;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import keel.core.Id;
import keel.simulateddisk.MemoryDisk;
import keel.storage.Fixtures;
import keel.storage.Replica;
import keel.storage.TestRuntime;
import keel.storage.file.DiskFiles;
import keel.storage.file.FileNames;
import keel.testing.ExpectedToFail;
import org.junit.jupiter.api.Test;

/** Both copies of something are destroyed on a peer that no other has linked to. */
class DoubleDamageTest {
  private final TestRuntime runtime = new TestRuntime(1);
  private final MemoryDisk disk = new MemoryDisk();
  private final Replica replica = Fixtures.createAndOpen(runtime, disk);
  private final Id edit = runtime.await(Fixtures.submitInsert(replica, "Damaged", null)).edit();
  private final MemoryDisk damaged = disk.copyAfterKill();

  @Test
  @ExpectedToFail(value = "the edit has no third copy", symptom = "holds the edit")
  void editSurvivesDamageToTheLogAndItsMirror() throws IOException {
    SalvagedOrderTest.destroyRecord(damaged, "Damaged");

    assertEditSurvives();
  }

  @Test
  @ExpectedToFail(value = "the secret has no third copy", symptom = "in both copies")
  void peerStartsWithBothCopiesOfItsManifestDamaged() throws IOException {
    int byteCount = DiskFiles.readFile(damaged, FileNames.MANIFEST).length;
    DiskFiles.replaceFile(damaged, FileNames.MANIFEST, new byte[byteCount]);

    assertEditSurvives();
  }

  private void assertEditSurvives() throws IOException {
    new Repair(damaged).repairFiles();
    assertThat(Fixtures.open(runtime, damaged).getDocument().getVersion().contains(edit))
        .as("holds the edit")
        .isTrue();
  }
}
