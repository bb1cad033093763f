package keel.simulator;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import keel.core.Edit;
import keel.storage.archive.ArchiveSegment;
import keel.storage.file.Failures;
import keel.storage.file.FileNames;
import keel.storage.repair.SalvageFile;
import keel.storage.segment.SiteRanges;

/** Decides which promises end when a node table and its spare are destroyed. */
record TableLoss(Simulation simulation, Machine machine) {
  /** Runs before a repair, so that the repair does not decide what it may lose. */
  void recordIntactEdits() {
    DiskRecord disk = machine.diskRecord;
    if (disk.flippedBitCount == 0 || !machine.disk.listFiles().contains(FileNames.MANIFEST)) {
      return;
    }
    disk.intactEdits.clear();
    for (String name : machine.disk.listFiles()) {
      FileNames.Numbered file = FileNames.parse(name);
      if (file != null && file.kind() == FileNames.Kind.LOG) {
        LogRecord.parseLog(name, machine.readFile(name), disk.deviceId)
            .forEach(record -> disk.intactEdits.add(record.edits()));
      } else if (file != null
          && file.kind() == FileNames.Kind.EDITS
          && !disk.damagedFiles.contains(name)) {
        Failures.run(
            () ->
                disk.intactEdits.add(
                    SiteRanges.decode(
                        ArchiveSegment.fromName(file).openBlocks(machine.disk).getSummary())));
      }
    }
  }

  /** A peer that joins again may have held edits only in a table that is now destroyed. */
  void excuseDestroyedEdits(boolean isRejoin) {
    DiskRecord disk = machine.diskRecord;
    if (isRejoin
        && disk.flippedBitCount == 1
        && !(disk.hasUnreadableSector && (disk.hasHadWriteFault || disk.hasMixedCopies))) {
      throw new Violation("storage", "one damaged file has made the peer join again");
    }
    List<SiteRanges> intact = Failures.call(this::listSalvagedEdits);
    intact.addAll(disk.intactEdits);
    for (EditRecord record : simulation.ledger.listRecords(disk.promised)) {
      if (!isRejoin && disk.flippedBitCount == 0) {
        throw new Violation("P1", "the directory holds no manual, but has promised edits");
      }
      if (intact.stream().noneMatch(ranges -> ranges.contains(record.edit()))
          && (!record.disk().equals(disk)
              || (disk.flippedBitCount > 1 && record.index() < disk.editCountAtLastFlip))) {
        disk.damaged.set(record.index());
        disk.destroyedWithTable.set(record.index());
      }
    }
  }

  private List<SiteRanges> listSalvagedEdits() throws IOException {
    List<SiteRanges> salvaged = new ArrayList<>();
    for (String name : SalvageFile.listNames(machine.disk)) {
      List<SalvageFile.Step> steps = new ArrayList<>();
      Failures.findDamage(() -> steps.addAll(SalvageFile.read(machine.disk, name).steps()));
      for (SalvageFile.Step step : steps) {
        if (step instanceof SalvageFile.Salvaged(Edit edit)) {
          salvaged.add(new SiteRanges());
          salvaged.getLast().addEdit(edit);
        } else if (step instanceof SalvageFile.Barrier barrier
            && barrier.composition().length > 0) {
          salvaged.add(barrier.required());
        }
      }
    }
    return salvaged;
  }
}
