package keel.storage.replica;

import static java.util.stream.Collectors.toCollection;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import keel.core.ArchiveUnavailableException;
import keel.core.Edit;
import keel.core.Id;
import keel.core.MalformedDataException;
import keel.core.Version;
import keel.storage.EditReceipt;
import keel.storage.RepairStatus;
import keel.storage.ReplicaListener;
import keel.storage.StorageEnvironment;
import keel.storage.StorageException;
import keel.storage.checkpoint.ReplyIndex;
import keel.storage.disk.Disk;
import keel.storage.file.DiskFiles;
import keel.storage.file.MonitoredDisk;
import keel.storage.file.Quarantine;
import keel.storage.repair.SalvageFile;
import keel.storage.repair.SalvageFile.Barrier;
import keel.storage.repair.SalvageFile.Salvaged;
import keel.storage.repair.SalvageFile.Step;
import keel.storage.segment.SiteRanges;
import keel.storage.task.Tasks;
import org.jspecify.annotations.Nullable;

/**
 * Reapplies salvaged edits as their predecessors return from other peers, and deletes a salvage
 * file once a checkpoint and the archive hold all of it. Used on the owner thread.
 *
 * <p>A reapplied edit is stored behind history gaps on which it may not depend. Only its salvage
 * file records that, so the file stays until those gaps are filled.
 */
final class SalvageQueue {
  private final DurableReplica replica;
  private final Disk disk;
  private final StorageEnvironment environment;
  private final ReturnedEdits returnedEdits;
  private final List<String> notes;
  private @Nullable StorageException storageFailure;

  /** The replies whose edits the document does not hold, and so cannot undo. */
  private final List<byte[]> waitingReplies = new ArrayList<>();

  /** By idempotency key, the receipts of the edits that were still to be applied at the start. */
  private final ReplyIndex waitingReceipts = new ReplyIndex(List.of(0));

  /** For each file, the steps that have not been passed. */
  private final Map<String, List<Step>> remainingSteps = new LinkedHashMap<>();

  /** By the name of each unsent file, the edits on which all of its steps depend. */
  private final Map<String, Version> predecessorsByName = new HashMap<>();

  /** The files that are fully stored, and stay only because of {@link #hasUnrelatedGap}. */
  private final Set<String> retainedNames = new LinkedHashSet<>();

  /** The other files that are not deleted yet. */
  private final Set<String> fileNames = new LinkedHashSet<>();

  private boolean isArchiving;

  /** What {@link #measureProgress} returned before the last successful pass over the files. */
  private List<Long> archivedProgress = List.of();

  SalvageQueue(
      DurableReplica replica,
      Disk disk,
      StorageEnvironment environment,
      ReturnedEdits returnedEdits)
      throws IOException {
    this.returnedEdits = returnedEdits;
    this.replica = replica;
    this.disk = disk;
    this.environment = environment;
    notes = new Quarantine(disk).readNotes();
    for (String listedName : SalvageFile.listNames(disk)) {
      try {
        SalvageFile file = SalvageFile.read(disk, listedName);
        if (file.manualId().equals(replica.getManifest().manualId())) {
          boolean isUnsent =
              file.steps().stream()
                  .anyMatch(step -> isMissingEdit(step) || isMissingComposition(step));
          String name = isUnsent ? SalvageFile.markUnsent(disk, listedName) : listedName;
          if (SalvageFile.isUnsentName(name)) {
            predecessorsByName.put(name, file.collectPredecessors().toEditRange().to());
          }
          fileNames.add(name);
          file.replies().stream().filter(replica::isOwnReply).forEach(waitingReplies::add);
          for (Step step : file.steps()) {
            if (step instanceof Salvaged(Edit edit) && !isMissingEdit(step)) {
              returnedEdits.examineEdits(List.of(edit));
            }
          }
          // After a second join, nearly all edits are held, and together they exceed the heap.
          remainingSteps.put(
              name,
              file.steps().stream().filter(this::isPending).collect(toCollection(ArrayList::new)));
        }
      } catch (StorageException e) {
        if (MonitoredDisk.reportDamage(disk, e).getCode() != StorageException.Code.CORRUPT) {
          throw e;
        }
      }
    }
    collectWaitingReceipts();
  }

  private void collectWaitingReceipts() {
    Set<Id> waitingEdits = new HashSet<>();
    for (List<Step> steps : remainingSteps.values()) {
      for (Step step : steps) {
        if (step instanceof Salvaged(Edit edit)) {
          waitingEdits.add(edit.getId());
        }
      }
    }
    waitingReplies.stream()
        .filter(reply -> waitingEdits.contains(ReplyIndex.decodeReceipt(reply).edit()))
        .forEach(waitingReceipts::addReply);
  }

  /** Returns the first failure of the disk that has kept a step from being passed, or null. */
  @Nullable StorageException getStorageFailure() {
    return storageFailure;
  }

  boolean mayFillHistoryGap() {
    return !fileNames.isEmpty() && (isArchiving || !measureProgress().equals(archivedProgress));
  }

  RepairStatus getStatus() {
    int waitingEditCount = 0;
    for (List<Step> steps : remainingSteps.values()) {
      for (Step step : steps) {
        waitingEditCount += isMissingEdit(step) ? 1 : 0;
      }
    }
    List<String> allNotes = new ArrayList<>(notes);
    remainingSteps.forEach(
        (name, steps) -> {
          if (!steps.isEmpty()
              && steps.getFirst() instanceof Barrier barrier
              && isPending(barrier)) {
            allNotes.add(describeBarrier(name, barrier));
          }
        });
    return new RepairStatus(allNotes, waitingEditCount);
  }

  private String describeBarrier(String name, Barrier barrier) {
    List<String> ranges = new ArrayList<>();
    SiteRanges.subtract(barrier.required().toEditRange().to(), getVersion())
        .toEditRange()
        .to()
        .forEachSite(
            (site, last) ->
                ranges.add(
                    new Id(site, getVersion().getCounter(site) + 1) + " to " + new Id(site, last)));
    return "the edits in "
        + name
        + " wait for the edits "
        + String.join(", ", ranges)
        + "; those that no other peer or salvage file has are lost. `keel salvage` lists the waiting edits, and can merge them without those";
  }

  /** Applies the edits that no barrier holds back. */
  void applyEdits() {
    for (String name : List.copyOf(retainedNames)) {
      if (!isArchiving && !hasUnrelatedGap(name)) {
        retainedNames.remove(name);
        fileNames.add(name);
        archivedProgress = List.of();
      }
    }
    if (fileNames.isEmpty()) {
      return;
    }
    long firstDigest = getVersion().getDigest();
    long previousDigest;
    do { // A file may wait for a later one.
      previousDigest = getVersion().getDigest();
      for (String name : List.copyOf(remainingSteps.keySet())) {
        if (passSteps(remainingSteps.getOrDefault(name, List.of()))) {
          remainingSteps.remove(name);
        }
      }
    } while (getVersion().getDigest() != previousDigest);
    waitingReplies.removeIf(returnedEdits::addSalvagedReply);
    archiveFiles();
    if (getVersion().getDigest() != firstDigest) {
      replica.notifyListeners(ReplicaListener::onEditsSalvaged);
    }
  }

  /** Returns the first reply to a request whose saved edit still waits, or null. */
  @Nullable EditReceipt findWaitingReceipt(String idempotencyKey) {
    return waitingReceipts.findReceipt(idempotencyKey, List.of());
  }

  private void archiveFiles() {
    List<Long> progress = measureProgress();
    if (isArchiving || progress.equals(archivedProgress)) {
      return;
    }
    isArchiving = true;
    CompletableFuture<Void> done = CompletableFuture.completedFuture(null);
    for (String name : List.copyOf(fileNames)) {
      done = done.thenCompose(_ -> archiveFile(name));
    }
    // After a failure the files stay, and the next call or start finds their edits held.
    var _ =
        done.thenRun(() -> archivedProgress = progress).whenComplete((_, _) -> isArchiving = false);
  }

  private List<Long> measureProgress() {
    return List.of(
        (long) remainingSteps.size(),
        replica.listHistoryGaps().stream()
            .mapToLong(gap -> SiteRanges.of(gap).countCounters())
            .sum());
  }

  private CompletableFuture<Void> archiveFile(String name) {
    boolean isPassed = !remainingSteps.containsKey(name);
    CompletableFuture<Boolean> stored =
        replica.hasHistory()
            ? CompletableFuture.completedFuture(true)
            : Tasks.callOnWorker(
                    environment,
                    () -> MonitoredDisk.readChecked(disk, name, () -> SalvageFile.read(disk, name)))
                .thenCompose(new SalvagedHistory(replica)::fillGaps);
    return stored.thenCompose(
        isStored ->
            isStored && isPassed
                ? deleteOrRetainFile(name)
                : CompletableFuture.completedFuture(null));
  }

  /** Returns whether {@code name} is unsent, and a history gap exceeds its predecessors. */
  private boolean hasUnrelatedGap(String name) {
    Version predecessors = predecessorsByName.get(name);
    return predecessors != null
        && replica.listHistoryGaps().stream()
            .anyMatch(gap -> !SiteRanges.of(gap).isCoveredBy(predecessors));
  }

  private CompletableFuture<Void> deleteOrRetainFile(String name) {
    // The checkpoint also makes the name of an unsent file durable.
    return replica
        .writeCheckpoint()
        .thenCompose(_ -> replica.flush())
        .thenCompose(
            _ -> {
              if (hasUnrelatedGap(name)) {
                retainedNames.add(name);
                return CompletableFuture.completedFuture(null);
              }
              return Tasks.runOnWorker(environment, () -> DiskFiles.deleteQuietly(disk, name));
            })
        .thenRun(() -> fileNames.remove(name));
  }

  /** Removes the steps that it passes, and returns whether every edit is held. */
  private boolean passSteps(List<Step> steps) {
    try {
      while (!steps.isEmpty()
          && !(steps.getFirst() instanceof Barrier barrier && !passBarrier(barrier))) {
        List<Edit> edits = new ArrayList<>();
        while (edits.size() < steps.size() && steps.get(edits.size()) instanceof Salvaged next) {
          edits.add(next.edit());
        }
        appendValidPrefix(edits);
        steps.subList(0, Math.max(1, edits.size())).clear();
      }
    } catch (ArchiveUnavailableException | MalformedDataException | StorageException e) {
      recordFailure(e);
      // The edits stay in the status as waiting, and the next call tries them again.
      return false;
    }
    return steps.stream().noneMatch(step -> isMissingEdit(step) || isMissingComposition(step));
  }

  /** A batch is atomic, and an edit that must wait is not to hold back those before it. */
  private void appendValidPrefix(List<Edit> edits) {
    try {
      replica.appendRemoteEdits(edits);
    } catch (ArchiveUnavailableException | MalformedDataException e) {
      edits.forEach(edit -> replica.appendRemoteEdits(List.of(edit)));
    }
  }

  private boolean passBarrier(Barrier barrier) {
    if (isMissingComposition(barrier)) {
      // If that fails or has to wait, the next call looks again.
      var _ =
          replica
              .mergeSalvagedComposition(barrier.composition())
              .whenComplete((_, failure) -> recordFailure(failure));
    }
    return !isPending(barrier);
  }

  private boolean isPending(Step step) {
    return step instanceof Barrier barrier
        ? !barrier.required().isCoveredBy(getVersion())
        : isMissingEdit(step);
  }

  private boolean isMissingEdit(Step step) {
    return step instanceof Salvaged salvaged && !getVersion().contains(salvaged.edit().getId());
  }

  private boolean isMissingComposition(Step step) {
    return step instanceof Barrier barrier
        && barrier.composition().length > 0
        && isPending(barrier);
  }

  private Version getVersion() {
    return replica.getDocument().getVersion();
  }

  private void recordFailure(@Nullable Throwable failure) {
    if (storageFailure == null && failure instanceof StorageException cause) {
      storageFailure = cause;
    }
  }
}
