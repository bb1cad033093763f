package keel.storage.repair;

import static keel.storage.Fixtures.createAndOpen;
import static keel.storage.Fixtures.join;
import static keel.storage.Fixtures.saveInserts;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import keel.core.EditRange;
import keel.core.Operation;
import keel.simulateddisk.MemoryDisk;
import keel.storage.Fixtures;
import keel.storage.Replica;
import keel.storage.TestRuntime;
import keel.storage.checkpoint.TableMirrors;
import keel.storage.directory.DataDirectory;
import keel.storage.file.BitErrorCorrector;
import keel.storage.file.DiskFiles;
import keel.storage.file.FileNames;
import keel.storage.file.FileNames.Kind;
import keel.storage.file.Quarantine;
import keel.storage.file.RepairRequest;
import keel.testing.ExpectedToFail;
import org.junit.jupiter.api.Test;

/** A join of format 2 was interrupted, and its source was lost with an edit that no peer stores. */
class IncompleteGroupTest {
  private final TestRuntime runtime = new TestRuntime(1);
  private final MemoryDisk disk = new MemoryDisk();
  private final MemoryDisk colleagueDisk = new MemoryDisk();
  private final Replica complete;
  private final Replica incomplete;
  private final Replica colleague;
  private final String tableName;

  IncompleteGroupTest() throws IOException {
    Replica source = createAndOpen(runtime, new MemoryDisk());
    complete = join(runtime, source, new MemoryDisk());
    Fixtures.save(runtime, source, new Operation.Delete(Fixtures.getChapter(source, 3)));
    colleague = Fixtures.joinWithoutMemoryArea(runtime, source, colleagueDisk);
    incomplete = Fixtures.joinWithoutMemoryArea(runtime, source, disk);
    saveInserts(runtime, incomplete, 2);
    tableName = FileNames.listNumbered(disk, Kind.LIVE).getFirst().toString();
  }

  @Test
  void flippedBitAtAnyOffsetOfATableIsCorrectedWithoutAPeer() throws IOException {
    byte[] expected = DiskFiles.readFile(disk, tableName);
    for (int offset = 0; offset < expected.length; offset++) {
      MemoryDisk damaged = disk.copyAfterKill();
      damaged.flipBit(tableName, offset * 8L + runtime.random.nextInt(8));
      RepairRequest.create(damaged);

      Replica repaired = openOrRepair(damaged);

      assertThat(repaired).as("offset=%d", offset).isNotNull();
      assertThat(DiskFiles.readFile(damaged, tableName)).isEqualTo(expected);
      assertThat(listVisibleNodes(repaired)).isEqualTo(listVisibleNodes(incomplete));
      assertThat(repaired.getDocument().isComplete()).isFalse();
    }
  }

  @Test
  void twoFlippedBitsInOneRangeLeaveTheTableUnchanged() throws IOException {
    for (int offset = DiskFiles.readFile(disk, tableName).length - 1; offset >= 0; offset--) {
      MemoryDisk damaged = disk.copyAfterKill();
      damaged.flipBit(tableName, offset * 8L);
      damaged.flipBit(tableName, offset * 8L + runtime.random.nextInt(1, 8));
      byte[] expected = DiskFiles.readFile(damaged, tableName);

      assertThat(BitErrorCorrector.correctFile(damaged, tableName)).isFalse();
      assertThat(DiskFiles.readFile(damaged, tableName)).isEqualTo(expected);
    }
  }

  @Test
  void lostTableIsRestoredFromItsSpare() throws IOException {
    new TableMirrors(disk).deleteFiles(); // Format 2 had none.
    incomplete.runMaintenance();
    runtime.runAllTasks();
    MemoryDisk damaged = disk.copyAfterKill();
    damaged.deleteFile(tableName);

    assertThat(listVisibleNodes(openOrRepair(damaged))).isEqualTo(listVisibleNodes(incomplete));
  }

  @Test
  void editsBehindALostTableReturnInABackupOfAColleague() throws IOException {
    MemoryDisk damaged = repairLostTable();
    MemoryDisk backup = new MemoryDisk();

    new DataDirectory(colleagueDisk).copyTo(new DataDirectory(backup), List.of());
    for (String name : SalvageFile.listNames(damaged)) {
      backup.copyFileFrom(damaged, name);
    }

    assertThat(listVisibleNodes(openOrRepair(backup))).isEqualTo(listVisibleNodes(incomplete));
    assertThat(new Quarantine(damaged).readNotes()).anyMatch(note -> note.contains("keel backup"));
  }

  @Test
  @ExpectedToFail(
      value = "an incomplete state is never sent",
      symptom = "memory area is incomplete")
  void lostTableIsFetchedFromAColleague() throws IOException {
    Replica rejoined = join(runtime, colleague, repairLostTable());

    assertThat(listVisibleNodes(rejoined)).isEqualTo(listVisibleNodes(incomplete));
  }

  @Test
  @ExpectedToFail(
      value = "the edits follow one that no peer stores",
      symptom = "Expecting actual not to be null")
  void completePeerIsOfferedTheEditsOfAnIncompletePeer() {
    EditRange missing =
        new EditRange(complete.getSendableVersion(), incomplete.getSendableVersion());

    assertThat(incomplete.readDifference(missing, true, true)).isNotNull();
  }

  /** This is why no peer can give a complete one the state that the later edits follow. */
  @Test
  void textThatTheLostSourceWroteAndDeletedIsOnNoSurvivingDisk() throws IOException {
    Replica source = createAndOpen(runtime, new MemoryDisk());
    byte[] randomBytes = new byte[100_000];
    runtime.random.nextBytes(randomBytes);
    runtime.await(Fixtures.submitInsert(source, HexFormat.of().formatHex(randomBytes), null));
    Fixtures.save(runtime, source, new Operation.Delete(Fixtures.getChapter(source, 0)));
    MemoryDisk survivingDisk = new MemoryDisk();

    Replica survivor = Fixtures.joinWithoutMemoryArea(runtime, source, survivingDisk);

    assertThat(survivor.getSendableVersion().getDigest())
        .isEqualTo(source.getSendableVersion().getDigest());
    assertThat(survivingDisk.getUsedBytes()).isLessThan(randomBytes.length);
  }

  private MemoryDisk repairLostTable() throws IOException {
    MemoryDisk damaged = disk.copyAfterKill();
    damaged.deleteFile(tableName);
    new TableMirrors(damaged).deleteFiles();
    new Repair(damaged).repairFiles();
    return damaged;
  }

  private Replica openOrRepair(MemoryDisk target) {
    Replica replica = new DataDirectory(target).openOrRepair(runtime.createEnvironment()).replica();
    runtime.runAllTasks();
    return replica;
  }

  private static List<String> listVisibleNodes(Replica replica) {
    List<String> lines = new ArrayList<>();
    var document = replica.getDocument();
    document.walkSubtree(document.getRootId(), (node, depth) -> lines.add(depth + " " + node));
    return lines;
  }
}
