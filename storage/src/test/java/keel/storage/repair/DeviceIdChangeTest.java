package keel.storage.repair;

import static keel.storage.Fixtures.submitInsert;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import keel.core.Operation;
import keel.simulateddisk.MemoryDisk;
import keel.storage.EditReceipt;
import keel.storage.Fixtures;
import keel.storage.Replica;
import keel.storage.TestRuntime;
import keel.storage.file.DeviceIds;
import keel.storage.file.FileNames;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An idempotency key stays with the directory that has used it, whatever its device id becomes. */
class DeviceIdChangeTest {
  private static final List<String> KEYS = List.of("in a table", "in the log");

  private final TestRuntime runtime = new TestRuntime(1);
  private final MemoryDisk disk = new MemoryDisk();
  private final Replica original = Fixtures.createAndOpen(runtime, disk);
  private List<EditReceipt> receipts;

  @BeforeEach
  void saveKeyedEdits() {
    Fixtures.openDirectory(disk)
        .writeSideFile(
            DeviceIds.formatMarkerName(original.getManifest().deviceId(), DeviceIds.Relation.OWN),
            new byte[0]);
    EditReceipt first = saveEdit(original, KEYS.getFirst());
    runtime.await(original.writeCheckpoint());
    receipts = List.of(first, saveEdit(original, KEYS.getLast()));
    runtime.runAllTasks();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keysAndUndoSurviveTheFilesOfABackup(boolean copiesOnlyManifest) throws IOException {
    MemoryDisk backup = new MemoryDisk();
    Fixtures.openDirectory(disk).copyTo(Fixtures.openDirectory(backup), List.of());
    MemoryDisk mixed = disk.copyAfterKill();
    for (String name : copiesOnlyManifest ? List.of(FileNames.MANIFEST) : backup.listFiles()) {
      mixed.copyFileFrom(backup, name);
    }

    Replica restarted = startPeer(mixed);

    assertThat(KEYS.stream().map(key -> saveEdit(restarted, key))).isEqualTo(receipts);
    receipts.forEach(
        receipt -> Fixtures.save(runtime, restarted, new Operation.Undo(receipt.edit())));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void renewedDeviceAnswersNoLaterKeyOfItsOriginal(boolean isCopy) {
    MemoryDisk renewedDisk = disk.copyAfterKill();
    Fixtures.openDirectory(renewedDisk).renewDeviceId(isCopy);
    Replica renewed = startPeer(renewedDisk);
    EditReceipt later = saveEdit(original, "later");
    Fixtures.sendEdits(runtime, original, renewed);

    assertThat(saveEdit(renewed, "later")).isNotEqualTo(later);
    for (int index = 0; index < KEYS.size(); index++) {
      assertThat(saveEdit(renewed, KEYS.get(index)).equals(receipts.get(index))).isEqualTo(!isCopy);
    }
    assertThat(renewed.getRepairStatus().notes()).isEmpty();
    assertThat(renewed.getDocument().listConflicts()).isEmpty();
    Fixtures.assertVerifies(renewedDisk);
  }

  private EditReceipt saveEdit(Replica replica, String key) {
    return runtime.await(submitInsert(replica, key, key));
  }

  private Replica startPeer(MemoryDisk target) {
    Replica replica =
        Fixtures.openDirectory(target).openOrRepair(runtime.createEnvironment()).replica();
    runtime.runAllTasks();
    return replica;
  }
}
