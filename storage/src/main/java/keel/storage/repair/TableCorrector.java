package keel.storage.repair;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import keel.storage.checkpoint.Checkpoint;
import keel.storage.disk.Disk;
import keel.storage.file.BitErrorCorrector;
import keel.storage.file.Failures;
import keel.storage.file.FileNames;
import keel.storage.file.Quarantine;
import keel.storage.table.RecordTable;

/**
 * Restores the damaged tables of a checkpoint from their spares, or corrects their flipped bits.
 * The tables may be all that exists of the edits in a history gap.
 */
record TableCorrector(Disk disk, Quarantine quarantine) {
  /** Returns the tables that the checkpoint file {@code name} lists; none if it is damaged. */
  List<String> listTableNames(String name) {
    List<String> tableNames = new ArrayList<>();
    Checkpoint.TableOpener collector =
        table -> {
          tableNames.add(table);
          return List.of();
        };
    Failures.findDamage(() -> Checkpoint.read(disk, name, collector));
    return tableNames;
  }

  /**
   * Corrects the tables of the checkpoint file {@code name}, after {@link
   * SpareRestorer#restoreFiles}.
   */
  void correctTables(String name) throws IOException {
    List<String> correctedNames = new ArrayList<>();
    for (String table : listTableNames(name)) {
      String problem = Failures.findDamage(() -> openIntactTable(disk, table));
      if (problem != null
          && !new SpareRestorer(disk, quarantine).restoreTable(table, problem)
          && BitErrorCorrector.correctFile(disk, table)
          && !isReplyTable(table)) {
        correctedNames.add(table);
      }
    }
    // Wider damage can have the syndrome of one bit.
    if (!correctedNames.isEmpty() && Failures.findDamage(() -> checkNodeTables(name)) != null) {
      quarantine.moveFiles(correctedNames);
    }
  }

  static RecordTable openIntactTable(Disk disk, String name) throws IOException {
    RecordTable table = RecordTable.open(disk, name);
    Scrubber.checkBlocks(disk, table.file);
    return table;
  }

  static boolean isReplyTable(String name) {
    FileNames.Numbered file = FileNames.parse(name);
    return file != null && file.kind() == FileNames.Kind.REPLIES;
  }

  private void checkNodeTables(String name) throws IOException {
    Checkpoint.TableOpener opener =
        table -> isReplyTable(table) ? List.of() : List.of(RecordTable.open(disk, table));
    Scrubber.checkTreeHash(Checkpoint.read(disk, name, opener).store());
  }
}
