package keel.storage.replica;

import java.util.List;
import java.util.Map;
import keel.core.Edit;
import keel.core.Id;
import keel.core.Operation;
import keel.core.document.Document;
import keel.storage.StorageException;
import keel.storage.StoredHistory;
import keel.storage.checkpoint.ReplyIndex;
import org.jspecify.annotations.Nullable;

/**
 * Plans an undo from the history if the stored inverses are lost, as when an edit returns from
 * another peer to an old copy of its directory.
 *
 * @param idsWithoutInverses a subset of {@code undoneIds}
 */
record UndoPlanner(StoredHistory history, List<Id> undoneIds, List<Id> idsWithoutInverses) {
  /**
   * Returns null unless all {@code operations} undo edits of this device, and one lacks inverses.
   */
  static @Nullable UndoPlanner createIfNeeded(DurableReplica replica, List<Operation> operations) {
    Document document = replica.getDocument();
    for (Operation operation : operations) {
      if (!(operation instanceof Operation.Undo(Id id)
          && document.getVersion().contains(id)
          && replica.isOwnSite(id.site()))) {
        return null;
      }
    }
    List<Id> ids =
        operations.stream()
            .map(operation -> ((Operation.Undo) operation).edit())
            .distinct()
            .toList();
    List<Id> idsWithoutInverses =
        ids.stream().filter(id -> !document.getUndoHistory().hasInverses(id)).toList();
    return idsWithoutInverses.isEmpty()
        ? null
        : new UndoPlanner(StoredHistory.open(replica), ids, idsWithoutInverses);
  }

  /**
   * Runs on a worker. Returns none if an edit is not stored, or its inverses were not to be kept.
   */
  List<Operation> planOperations(long nowMillis) {
    Map<Id, Edit> edits = history.edits().findEdits(undoneIds);
    for (Id id : undoneIds) {
      Edit edit = edits.get(id);
      if (edit == null
          || !edit.getId().equals(id)
          || (idsWithoutInverses.contains(id)
              && (edit.getRequestHash() <= 0
                  || edit.wallClockMillis() < nowMillis - ReplyIndex.RETENTION_MILLIS))) {
        return List.of();
      }
    }
    undoneIds.forEach(history.snapshot().getReleases()::checkRevertible);
    try {
      List<Operation> operations =
          history
              .planRevert(
                  undoneIds.reversed().stream().map(edits::get).toList(),
                  history.snapshot().getRootId())
              .operations();
      // The undo of an edit without an effect is an edit without an effect.
      return operations.isEmpty() ? List.of(new Operation.Base(null, Map.of())) : operations;
    } catch (StorageException e) {
      if (e.getCode() != StorageException.Code.HISTORY_UNAVAILABLE) {
        throw e;
      }
      return List.of(); // That history may be lost, so a client must not retry.
    }
  }
}
