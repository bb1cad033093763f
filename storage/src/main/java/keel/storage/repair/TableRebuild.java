package keel.storage.repair;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import keel.core.Edit;
import keel.core.MalformedDataException;
import keel.core.Version;
import keel.storage.checkpoint.TableReplay;
import keel.storage.composition.CompositionBundle;
import keel.storage.disk.Disk;
import keel.storage.file.FileNames;
import keel.storage.repair.SalvageFile.Barrier;
import keel.storage.repair.SalvageFile.Salvaged;
import keel.storage.repair.SalvageFile.Step;
import keel.storage.table.TableStore;
import org.jspecify.annotations.Nullable;

/**
 * Writes new node tables by replaying the edit archive. The next recovery deletes those that no
 * checkpoint names. One use.
 */
final class TableRebuild {
  private final TableReplay replay;
  private boolean hasGap;

  TableRebuild(Disk disk) throws IOException {
    long lastNumber = 0;
    for (String name : disk.listFiles()) {
      FileNames.Numbered file = FileNames.parse(name);
      lastNumber = Math.max(lastNumber, file == null ? 0 : file.number());
    }
    replay = new TableReplay(disk, new AtomicLong(lastNumber), TableStore.EMPTY);
  }

  /**
   * Returns the new tables, or null if the archive cannot reproduce the old ones.
   *
   * @param expected the edits of the old tables; null if the checkpoint is lost
   */
  @Nullable TableStore replayArchive(ArchiveRepair archive, @Nullable Version expected)
      throws IOException {
    try {
      archive.forEachBlock(this::replayBlock);
    } catch (MalformedDataException e) {
      return null;
    }
    long digest = replay.getVersion().getDigest();
    if (hasGap || digest == 0 || (expected != null && digest != expected.getDigest())) {
      return null;
    }
    return replay.writeTables();
  }

  private void replayBlock(List<Step> steps) throws IOException {
    List<Edit> edits = new ArrayList<>();
    for (Step step : steps) {
      switch (step) {
        case Barrier barrier -> passBarrier(barrier);
        case Salvaged salvaged -> edits.add(salvaged.edit());
      }
    }
    if (!hasGap) {
      replay.applyEdits(edits);
    }
  }

  private void passBarrier(Barrier barrier) {
    if (!hasGap
        && barrier.composition().length > 0
        && !barrier.required().isCoveredBy(replay.getVersion())) {
      CompositionBundle.decode(barrier.composition()).members().forEach(replay::mergeComposition);
    }
    hasGap |= !barrier.required().isCoveredBy(replay.getVersion());
  }
}
