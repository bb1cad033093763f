package keel.storage.repair;

import static keel.storage.Fixtures.assertVerifies;
import static keel.storage.Fixtures.createAndOpen;
import static keel.storage.Fixtures.dump;
import static keel.storage.Fixtures.join;
import static keel.storage.Fixtures.readMissing;
import static keel.storage.Fixtures.save;
import static keel.storage.Fixtures.saveInserts;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import keel.core.EditStep;
import keel.core.FixedVersion;
import keel.core.Id;
import keel.core.Operation;
import keel.core.Position;
import keel.core.document.Document;
import keel.simulateddisk.MemoryDisk;
import keel.storage.CompositionPolicy;
import keel.storage.Fixtures;
import keel.storage.Replica;
import keel.storage.TestRuntime;
import keel.storage.checkpoint.TableMirrors;
import keel.storage.directory.DataDirectory;
import keel.testing.ExpectedToFail;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A laptop has joined and edited, and lacks the history from which it could rebuild a table. */
class TableSpareTest {
  private final TestRuntime runtime = new TestRuntime(1);
  private final Replica origin = createAndOpen(runtime, new MemoryDisk());
  private final MemoryDisk disk = new MemoryDisk();
  private final Replica laptop;

  TableSpareTest() {
    save(runtime, origin, new Operation.Delete(Fixtures.getChapter(origin, 3)));
    laptop = join(runtime, origin, disk);
    saveInserts(runtime, laptop, 2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void destroyedTableIsRestoredWithoutAPeer(boolean writesCheckpoint) throws IOException {
    if (writesCheckpoint) {
      runtime.await(laptop.writeCheckpoint());
    }

    assertEachTableIsRestored(disk);
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/destroyed-table-hides-joiners-edits.md",
      symptom = "the version has the received edit")
  void editThatIsConcurrentWithADestroyedTableIsShownAfterTheSecondJoin() throws IOException {
    Replica author = join(runtime, origin, new MemoryDisk());
    Id edit = runtime.await(Fixtures.submitInsert(author, "received", null)).edit();

    assertThat(rejoinAfterTableLoss(author).getDocument().getVersion().contains(edit))
        .as("the version has the received edit")
        .isTrue();
  }

  /** The source is lost, and {@link #origin} lacks the edits that it had made or received. */
  @ParameterizedTest
  @ValueSource(ints = {1, 300})
  void ownEditsSurviveADestroyedTableWithTheRecentEditsOfALostSource(int sourceEditCount)
      throws IOException {
    runtime.compositionPolicy = CompositionPolicy.DEFAULT;
    Replica source = join(runtime, origin, new MemoryDisk());
    Fixtures.sendEdits(runtime, laptop, source);
    saveInserts(runtime, source, sourceEditCount);
    Id node = runtime.await(Fixtures.submitInsert(source, "source", null)).created().getFirst();
    MemoryDisk joinerDisk = new MemoryDisk();
    Replica joiner = join(runtime, source, joinerDisk);
    saveInserts(runtime, joiner, 1);
    save(runtime, joiner, new Operation.Relabel(node, "Dependent"));
    save(runtime, joiner, new Operation.Delete(Fixtures.getChapter(joiner, 1)));

    Replica rejoined = join(runtime, origin, destroyTableAndRepair(joinerDisk));
    Fixtures.sendEdits(runtime, rejoined, origin);

    assertThat(dump(rejoined.getDocument())).isEqualTo(dump(joiner.getDocument()));
    assertThat(dump(origin.getDocument())).isEqualTo(dump(joiner.getDocument()));
  }

  @Test
  void editBehindADestroyedTableReturnsWithTheEditsOfThatTable() throws IOException {
    Replica author = join(runtime, origin, new MemoryDisk());
    Id edit = runtime.await(Fixtures.submitInsert(author, "received", null)).edit();
    Replica rejoined = rejoinAfterTableLoss(author);

    Fixtures.sendEdits(runtime, laptop, rejoined);
    rejoined.runMaintenance();

    assertThat(rejoined.getDocument().getVersion().contains(edit)).isTrue();
  }

  @Test
  void editsBehindLostOnesAreListedAndMergedOnRequestUnlessTheyNameOne() throws IOException {
    Id lostNode = runtime.await(Fixtures.submitInsert(laptop, "lost", null)).created().getFirst();
    MemoryDisk joinerDisk = new MemoryDisk();
    Replica joiner = join(runtime, laptop, joinerDisk);
    Id unrelated =
        save(runtime, joiner, new Operation.Relabel(Fixtures.getChapter(joiner, 1), "Unrelated"))
            .edit();
    Id dependent = save(runtime, joiner, new Operation.Relabel(lostNode, "Dependent")).edit();
    MemoryDisk repaired = destroyTableAndRepair(joinerDisk);
    runtime.await(join(runtime, origin, repaired).close());
    runtime.runAllTasks();
    assertThat(listWaitingLabels(repaired)).containsExactly("Unrelated", "Dependent");

    Fixtures.openDirectory(repaired).removeLostPredecessors();
    Replica merged = startPeer(repaired);
    Fixtures.sendEdits(runtime, merged, origin);
    assertThat(origin.getDocument().getVersion().contains(unrelated)).isTrue();
    assertThat(listWaitingLabels(repaired.copyAfterKill())).containsExactly("Dependent");

    // The edits were not lost after all.
    Fixtures.sendEdits(runtime, laptop, merged);
    merged.runMaintenance();
    assertThat(merged.getDocument().getVersion().contains(dependent)).isTrue();
    assertThat(merged.getDocument().getTreeHash()).isEqualTo(joiner.getDocument().getTreeHash());
  }

  @Test
  void deletionKeepsWaitingForALostMoveOutOfItsSubtree() throws IOException {
    Id chapter = Fixtures.getChapter(laptop, 0);
    Id child = laptop.getDocument().getChildren(chapter).getFirst();
    save(runtime, laptop, new Operation.Move(child, Fixtures.getChapter(laptop, 1), Position.LAST));
    MemoryDisk joinerDisk = new MemoryDisk();
    Replica joiner = join(runtime, laptop, joinerDisk);
    Id unrelated =
        save(runtime, joiner, new Operation.Relabel(Fixtures.getChapter(joiner, 1), "Unrelated"))
            .edit();
    Id deletion = save(runtime, joiner, new Operation.Delete(chapter)).edit();
    MemoryDisk repaired = destroyTableAndRepair(joinerDisk);
    runtime.await(join(runtime, origin, repaired).close());
    runtime.runAllTasks();

    Fixtures.openDirectory(repaired).removeLostPredecessors();
    List<String> names = SalvageFile.listNames(repaired);
    Fixtures.openDirectory(repaired).removeLostPredecessors();
    assertThat(SalvageFile.listNames(repaired)).isEqualTo(names);
    Replica merged = startPeer(repaired);
    assertThat(merged.getDocument().getVersion().contains(unrelated)).isTrue();
    assertThat(merged.getDocument().getVersion().contains(deletion)).isFalse();

    Fixtures.sendEdits(runtime, laptop, merged);
    merged.runMaintenance();
    assertThat(merged.getDocument().getTreeHash()).isEqualTo(joiner.getDocument().getTreeHash());
  }

  private static List<String> listWaitingLabels(MemoryDisk stopped) {
    List<EditStep> steps = new ArrayList<>();
    Fixtures.openDirectory(stopped)
        .forEachWaitingEdit(edit -> steps.addAll(Document.listSteps(edit)));
    return steps.stream()
        .filter(step -> step.action() == EditStep.Action.LABEL)
        .map(EditStep::value)
        .toList();
  }

  @Test
  void damagedSalvageFileFailsVerification() throws IOException {
    MemoryDisk joinerDisk = new MemoryDisk();
    saveInserts(runtime, join(runtime, laptop, joinerDisk), 1);
    MemoryDisk repaired = destroyTableAndRepair(joinerDisk);
    join(runtime, origin, repaired);
    runtime.runAllTasks();
    String name = SalvageFile.listNames(repaired).getFirst();

    repaired.flipBit(name, 200);

    assertThat(Fixtures.openDirectory(repaired).verify().problems())
        .singleElement()
        .asString()
        .contains(name);
  }

  @Test
  void ownEditIsShownAfterTwoTableLossesIfItsDependenciesAreHeld() throws IOException {
    Id edit = runtime.await(Fixtures.submitInsert(laptop, "own", null)).edit();
    Replica colleague = join(runtime, origin, new MemoryDisk());
    saveInserts(runtime, colleague, 1);
    MemoryDisk secondDisk = destroyTableAndRepair(disk);
    join(runtime, colleague, secondDisk);
    runtime.runAllTasks();

    Replica rejoined = join(runtime, origin, destroyTableAndRepair(secondDisk));

    assertThat(rejoined.getDocument().getVersion().contains(edit)).isTrue();
  }

  @Test
  void onlyUnsentSalvageFilesStayAcrossRestartsUntilTheHistoryArrives() throws IOException {
    for (int index = 0; index < 4; index++) {
      runtime.await(Fixtures.submitInsert(laptop, "x".repeat(SalvageWriter.FILE_BYTES / 2), null));
    }
    // This edit precedes the large ones, so the recent history of a join omits it.
    saveInserts(runtime, origin, 1);
    Fixtures.sendEdits(runtime, laptop, origin);
    saveInserts(runtime, laptop, 1);
    MemoryDisk repaired = destroyTableAndRepair(disk);
    assertThat(SalvageFile.listNames(repaired)).hasSize(3);
    join(runtime, origin, repaired);
    runtime.runAllTasks();

    MemoryDisk restartedDisk = repaired.copyAfterPowerLoss(runtime.random);
    Replica restarted = startPeer(restartedDisk);
    assertThat(SalvageFile.listNames(restartedDisk)).hasSize(1);

    runtime.await(restarted.appendHistory(readMissing(runtime, origin, FixedVersion.EMPTY)));
    restarted.runMaintenance();
    runtime.runAllTasks();
    assertThat(SalvageFile.listNames(restartedDisk)).isEmpty();
    assertVerifies(restartedDisk);
  }

  /**
   * Joins from {@link #laptop}, receives the edits of {@code author}, loses a table and its spare,
   * and joins from {@link #origin}.
   */
  private Replica rejoinAfterTableLoss(Replica author) throws IOException {
    MemoryDisk joinerDisk = new MemoryDisk();
    Replica joiner = join(runtime, laptop, joinerDisk);
    Fixtures.sendEdits(runtime, author, joiner);
    runtime.await(joiner.flush());
    return join(runtime, origin, destroyTableAndRepair(joinerDisk));
  }

  private static MemoryDisk destroyTableAndRepair(MemoryDisk source) throws IOException {
    MemoryDisk damaged = source.copyAfterKill();
    damaged.deleteFile(TableMirrors.getTableName(new TableMirrors(damaged).listNames().getFirst()));
    new TableMirrors(damaged).deleteFiles();
    new Repair(damaged).repairFiles();
    return damaged;
  }

  @Test
  void backupHasSparesAndAStartWritesMissingOnes() throws IOException {
    MemoryDisk backup = new MemoryDisk();
    new DataDirectory(disk).copyTo(new DataDirectory(backup), List.of());
    assertEachTableIsRestored(backup);

    new TableMirrors(backup).deleteFiles();
    startPeer(backup);

    assertEachTableIsRestored(backup);
  }

  @Test
  void damagedSpareIsFoundAndWrittenAgain() throws IOException {
    String name = new TableMirrors(disk).listNames().getFirst();
    disk.flipBit(name, 20 * 8);

    assertThatThrownBy(() -> runtime.await(laptop.scrubFiles())).hasMessageContaining(name);
    MemoryDisk restarted = disk.copyAfterKill();
    startPeer(restarted);

    assertEachTableIsRestored(restarted);
  }

  @Test
  void sparesAreDeletedOnceTheHistoryIsComplete() throws IOException {
    assertThat(new TableMirrors(disk).listNames()).isNotEmpty();

    runtime.await(laptop.appendHistory(readMissing(runtime, origin, FixedVersion.EMPTY)));

    assertThat(new TableMirrors(disk).listNames()).isEmpty();
  }

  @Test
  void historyUsesTheSpaceOfTheSpares() throws IOException {
    disk.setCapacityBytes(disk.getUsedBytes());

    runtime.await(laptop.appendHistory(readMissing(runtime, origin, FixedVersion.EMPTY)));

    assertThat(new TableMirrors(disk).listNames()).isEmpty();
    assertVerifies(disk.copyAfterKill());
  }

  @Test
  void savesUseTheSpaceOfTheSparesUntilTheNextStart() throws IOException {
    // The spares must be larger than one extension of the log and its mirror.
    byte[] bytes = new byte[200_000];
    runtime.random.nextBytes(bytes);
    runtime.await(Fixtures.submitInsert(laptop, HexFormat.of().formatHex(bytes), null));
    runtime.await(laptop.writeCheckpoint());
    disk.setCapacityBytes(disk.getUsedBytes());

    // The first saves use the preallocated bytes of the log.
    do {
      saveInserts(runtime, laptop, 1);
    } while (!new TableMirrors(disk).listNames().isEmpty());
    disk.setCapacityBytes(Long.MAX_VALUE);
    runtime.await(laptop.writeCheckpoint());
    assertThat(new TableMirrors(disk).listNames()).isEmpty();
    MemoryDisk restarted = disk.copyAfterKill();
    startPeer(restarted);

    assertEachTableIsRestored(restarted);
  }

  @Test
  void fullDiskKeepsTheSpareOfADamagedTable() throws IOException {
    String name = new TableMirrors(disk).listNames().getFirst();
    disk.makeUnreadable(TableMirrors.getTableName(name), 0);
    disk.setCapacityBytes(disk.getUsedBytes());

    assertThatThrownBy(() -> runtime.await(laptop.scrubFiles()))
        .hasMessageContaining(TableMirrors.getTableName(name));
    assertThatThrownBy(
            () ->
                runtime.await(
                    laptop.appendHistory(readMissing(runtime, origin, FixedVersion.EMPTY))))
        .hasMessageContaining("disk is full");

    assertThat(disk.listFiles()).contains(name);
  }

  private void assertEachTableIsRestored(MemoryDisk source) throws IOException {
    List<String> tableNames =
        source.listFiles().stream().filter(name -> name.matches("\\d.*\\.(live|memory)")).toList();
    assertThat(tableNames)
        .anyMatch(name -> name.endsWith(".memory"))
        .hasSameSizeAs(new TableMirrors(source).listNames());
    for (String name : tableNames) {
      for (boolean isDeleted : List.of(false, true)) {
        MemoryDisk damaged = source.copyAfterPowerLoss(runtime.random);
        if (isDeleted) {
          damaged.deleteFile(name);
        } else {
          damaged.makeUnreadable(name, 0);
        }

        Replica repaired = startPeer(damaged);

        assertThat(dump(repaired.getDocument())).isEqualTo(dump(laptop.getDocument()));
        assertVerifies(damaged);
      }
    }
  }

  private Replica startPeer(MemoryDisk target) {
    Replica replica = new DataDirectory(target).openOrRepair(runtime.createEnvironment()).replica();
    assertThat(replica).as("a replica that needs no join").isNotNull();
    runtime.runAllTasks();
    replica.runMaintenance();
    runtime.runAllTasks();
    return replica;
  }
}
