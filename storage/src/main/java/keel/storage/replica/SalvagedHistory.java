package keel.storage.replica;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import keel.core.Edit;
import keel.core.FixedVersion;
import keel.core.HistoryPart;
import keel.storage.Replica;
import keel.storage.repair.SalvageFile;
import keel.storage.repair.SalvageFile.Barrier;
import keel.storage.repair.SalvageFile.Salvaged;
import keel.storage.repair.SalvageFile.Step;
import keel.storage.segment.SiteRanges;

/**
 * Fills history gaps with the edits of a salvage file, which may be their only copy. Owner thread.
 */
record SalvagedHistory(Replica replica) {
  /** Stores what can be stored in causal order, and yields whether no edit is left in a gap. */
  CompletableFuture<Boolean> fillGaps(SalvageFile file) {
    CompletableFuture<Void> stored = CompletableFuture.completedFuture(null);
    for (HistoryPart part : listParts(file.steps())) {
      stored =
          stored
              .thenCompose(_ -> replica.splitHistoryGaps(part))
              .thenCompose(_ -> replica.appendHistory(part.edits()));
    }
    return stored.thenApply(
        _ -> {
          List<SiteRanges> gaps = listGaps();
          return file.steps().stream()
              .noneMatch(step -> step instanceof Salvaged(Edit edit) && isInGap(edit, gaps));
        });
  }

  private List<HistoryPart> listParts(List<Step> steps) {
    List<SiteRanges> gaps = listGaps();
    List<HistoryPart> parts = new ArrayList<>();
    SiteRanges missing = new SiteRanges();
    boolean startsPart = true;
    for (Step step : steps) {
      switch (step) {
        case Barrier barrier -> {
          if (!canPass(barrier)) {
            return parts;
          }
          missing.addEncoded(barrier.required().encode());
          startsPart = true;
        }
        case Salvaged(Edit edit) -> {
          // An edit that a barrier stands for may depend on others of that barrier.
          if (isInGap(edit, gaps) && edit.lastCounter() > missing.getLastCounter(edit.site())) {
            if (startsPart) {
              parts.add(new HistoryPart(missing.toEditRange().to(), new ArrayList<>()));
              startsPart = false;
            }
            parts.getLast().edits().add(edit);
          }
        }
      }
    }
    return parts;
  }

  private boolean canPass(Barrier barrier) {
    return barrier.required().isCoveredBy(replica.getDocument().getVersion())
        && (barrier.isOrdered()
            || replica.canReadEdits(FixedVersion.EMPTY, barrier.required().toEditRange().to()));
  }

  private List<SiteRanges> listGaps() {
    return replica.listHistoryGaps().stream().map(SiteRanges::of).toList();
  }

  private static boolean isInGap(Edit edit, List<SiteRanges> gaps) {
    return gaps.stream().anyMatch(gap -> gap.contains(edit));
  }
}
