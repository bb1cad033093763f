package keel.storage.repair;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import keel.core.Edit;
import keel.core.EditStep;
import keel.core.FixedVersion;
import keel.core.Id;
import keel.core.Version;
import keel.core.document.Document;
import keel.storage.disk.Disk;
import keel.storage.file.Quarantine;
import keel.storage.repair.SalvageFile.Barrier;
import keel.storage.repair.SalvageFile.Salvaged;
import keel.storage.repair.SalvageFile.Step;
import keel.storage.segment.SiteRanges;

/** The edits in the salvage files of a locked directory that its {@code version} lacks. */
public record WaitingEdits(Disk disk, Version version) {
  /** Reports each once, in the order of the files. */
  public void forEachEdit(Consumer<Edit> consumer) throws IOException {
    Set<Id> reported = new HashSet<>();
    for (String name : SalvageFile.listNames(disk)) {
      for (Step step : SalvageFile.read(disk, name).steps()) {
        if (step instanceof Salvaged(Edit edit)
            && !version.contains(edit.getId())
            && reported.add(edit.getId())) {
          consumer.accept(edit);
        }
      }
    }
  }

  /**
   * Stops waiting for the edits that no file supplies. The next start applies each edit that names
   * none of those, up to the first edit of its file that does. A deletion goes on waiting: a lost
   * edit may have moved content out of its subtree, and the deletion does not name that edit.
   */
  public void removeLostPredecessors() throws IOException {
    Version available = findAvailableVersion();
    for (String name : SalvageFile.listNames(disk)) {
      SalvageFile file = SalvageFile.read(disk, name);
      List<Step> steps = limitBarriers(file.steps(), available);
      if (!steps.equals(file.steps())) {
        Quarantine quarantine = new Quarantine(disk);
        quarantine.addNote(
            "`keel salvage --merge` has ended the wait of " + name + " for lost edits");
        new SalvageFile(file.manualId(), file.replies(), steps).write(disk);
        quarantine.moveFiles(List.of(name));
      }
    }
  }

  /** Moves the wait for edits outside {@code available} to the first step that may delete. */
  private List<Step> limitBarriers(List<Step> steps, Version available) {
    int end = (int) steps.stream().takeWhile(step -> !mayDeleteNodes(step)).count();
    boolean hasDeletion = end < steps.size();
    while (hasDeletion && end > 0 && steps.get(end - 1) instanceof Barrier) {
      end--; // These barriers already precede the deletion.
    }
    List<Step> limited = new ArrayList<>();
    List<Step> postponed = new ArrayList<>();
    for (Step step : steps.subList(0, end)) {
      limited.add(limitBarrier(step, available));
      if (hasDeletion && !limited.getLast().equals(step)) {
        postponed.add(step);
      }
    }
    limited.addAll(postponed);
    limited.addAll(steps.subList(end, steps.size()));
    return limited;
  }

  private boolean mayDeleteNodes(Step step) {
    return switch (step) {
      case Salvaged(Edit edit) ->
          !version.contains(edit.getId())
              && Document.listSteps(edit).stream()
                  .anyMatch(each -> each.action() == EditStep.Action.DELETE);
      case Barrier barrier ->
          barrier.composition().length > 0 && !barrier.required().isCoveredBy(version);
    };
  }

  private static Step limitBarrier(Step step, Version available) {
    if (step instanceof Barrier barrier
        && !barrier.required().isCoveredBy(available)
        && barrier.composition().length == 0) {
      SiteRanges required = SiteRanges.decode(barrier.required().encode());
      return new Barrier(
          required.takePrefixes(available), barrier.composition(), barrier.isOrdered());
    }
    return step;
  }

  /** Returns {@link #version} with the salvaged edits that continue each site without a gap. */
  private Version findAvailableVersion() throws IOException {
    SiteRanges available = SiteRanges.subtract(version, FixedVersion.EMPTY);
    SiteRanges.RangeConsumer extendSite =
        (site, from, to) -> {
          if (from <= available.getLastCounter(site)) {
            available.addRange(site, 0, to);
          }
        };
    for (long previousCount = -1; previousCount != available.countCounters(); ) {
      previousCount = available.countCounters();
      for (String name : SalvageFile.listNames(disk)) {
        for (Step step : SalvageFile.read(disk, name).steps()) {
          if (step instanceof Salvaged(Edit edit)) {
            extendSite.accept(edit.site(), edit.firstCounter() - 1, edit.lastCounter());
          } else if (step instanceof Barrier barrier && barrier.composition().length > 0) {
            barrier.required().forEachRange(extendSite);
          }
        }
      }
    }
    return available.toEditRange().to();
  }
}
