package keel.storage.repair;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import keel.core.Edit;
import keel.storage.archive.ArchiveFile;
import keel.storage.archive.ArchiveSegment;
import keel.storage.disk.Disk;
import keel.storage.file.Failures;
import keel.storage.repair.SalvageFile.Barrier;
import keel.storage.repair.SalvageFile.Salvaged;
import keel.storage.repair.SalvageFile.Step;
import keel.storage.segment.EditSegment;
import keel.storage.segment.SiteRanges;

/** Converts the blocks of a segment to the steps of a {@link SalvageFile}. */
final class BlockSalvage {
  private BlockSalvage() {}

  /** Fails at the first damaged block. */
  static void readSegment(Disk disk, EditSegment segment, Failures.IoConsumer<List<Step>> consumer)
      throws IOException {
    EditSegment.Blocks blocks = segment.openBlocks(disk);
    for (int index = 0, count = blocks.readSummaries(disk).size(); index < count; index++) {
      consumer.accept(convertToSteps(blocks.readBlock(disk, index)));
    }
  }

  /** Passes a barrier for each damaged block. The footer must be intact. */
  static void readDamagedFile(
      Disk disk, ArchiveSegment segment, Failures.IoConsumer<List<Step>> consumer)
      throws IOException {
    ArchiveFile file = segment.openBlocks(disk);
    List<byte[]> summaries = new ArrayList<>();
    Failures.findDamage(() -> summaries.addAll(file.readSummaries(disk)));
    for (int index = 0; index < file.getEditBlockCount(); index++) {
      int blockIndex = index;
      List<Edit> edits = new ArrayList<>();
      if (Failures.findDamage(() -> edits.addAll(file.readBlock(disk, blockIndex))) == null) {
        consumer.accept(convertToSteps(edits));
      } else if (!summaries.isEmpty()) {
        consumer.accept(List.of(new Barrier(SiteRanges.decode(summaries.get(index)))));
      } else {
        consumer.accept(List.of(new Barrier(SiteRanges.decode(file.getSummary()))));
        return;
      }
    }
  }

  private static List<Step> convertToSteps(List<Edit> edits) {
    return edits.stream().<Step>map(Salvaged::new).toList();
  }
}
