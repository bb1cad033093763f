package keel.storage.replica;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import keel.core.Edit;
import keel.core.Id;
import keel.core.InvalidOperationException;
import keel.core.KeyedRequest;
import keel.core.Operation;
import keel.core.document.Document;
import keel.storage.Replica;
import keel.storage.checkpoint.ReplyIndex;

/**
 * Saves the edits that list two edits of one request as a conflict. The document refuses a mark for
 * a pair that already has one. Used on the owner thread.
 */
final class RepetitionMarks {
  private static final Comparator<Edit> ORDER =
      Comparator.comparingLong(Edit::wallClockMillis).thenComparing(Edit::getId);

  private final Replica replica;
  private final Set<Operation> unsavedMarks = new LinkedHashSet<>();

  RepetitionMarks(Replica replica) {
    this.replica = replica;
  }

  void addPair(Edit first, Id second) {
    unsavedMarks.add(new Operation.MarkRepetition(List.of(findNode(first)), first.getId(), second));
  }

  /** As {@link #addPair(Edit, Id)}, for a first edit that may not be stored. */
  void addPair(KeyedRequest first, Id second) {
    var _ =
        replica
            .flush()
            .thenCompose(_ -> replica.findEdit(second))
            .whenComplete(
                (edit, _) -> {
                  Id node =
                      !first.created().isEmpty()
                          ? first.created().getFirst()
                          : edit != null ? findNode(edit) : replica.getDocument().getRootId();
                  unsavedMarks.add(
                      new Operation.MarkRepetition(List.of(node), first.edit(), second));
                });
  }

  /** Queues a mark for the unknown edit that has created {@code node}, which stands for it. */
  void addTwin(Id node, Id second) {
    unsavedMarks.add(new Operation.MarkRepetition(List.of(node), node, second));
  }

  /** Queues marks for edits with one request hash. A client may use an expired key again. */
  void addGroup(List<Edit> edits) {
    List<Edit> sorted = edits.stream().sorted(ORDER).toList();
    for (int index = 1; index < sorted.size(); index++) {
      Edit first = sorted.get(index - 1);
      Edit second = sorted.get(index);
      if (second.wallClockMillis() - first.wallClockMillis() <= ReplyIndex.RETENTION_MILLIS) {
        unsavedMarks.add(
            new Operation.MarkRepetition(
                List.of(findNode(first), findNode(second)), first.getId(), second.getId()));
      }
    }
  }

  /** The next call repeats the saves that fail. */
  CompletableFuture<Void> saveMarks() {
    List<CompletableFuture<?>> saves = new ArrayList<>();
    for (Operation mark : List.copyOf(unsavedMarks)) {
      saves.add(
          replica
              .submitEdit("", List.of(mark), null)
              .thenRun(() -> unsavedMarks.remove(mark))
              .exceptionallyCompose(
                  failure -> {
                    if (!(failure.getCause() instanceof InvalidOperationException)) {
                      return CompletableFuture.failedFuture(failure);
                    }
                    unsavedMarks.remove(mark);
                    return CompletableFuture.completedFuture(null);
                  }));
    }
    return CompletableFuture.allOf(saves.toArray(CompletableFuture<?>[]::new));
  }

  private Id findNode(Edit edit) {
    return Stream.concat(
            Document.listCreatedNodes(edit).stream(), Document.listEditedNodes(edit).stream())
        .findFirst()
        .orElseGet(replica.getDocument()::getRootId);
  }
}
