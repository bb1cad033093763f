package keel.peer.api.edit;

import java.util.List;
import java.util.Objects;
import keel.core.ArchiveUnavailableException;
import keel.core.Conflict;
import keel.core.FixedVersion;
import keel.core.Id;
import keel.core.InvalidOperationException;
import keel.core.Operation;
import keel.core.document.DocumentSnapshot;
import keel.core.history.KnownSides;
import keel.core.history.SideHistory;
import keel.formats.json.JsonReader;
import keel.storage.StorageException;
import keel.storage.StoredEdits;

/** Completes listed sides, and the choice of one, with their text from the history. */
public final class SideChoices {
  private SideChoices() {}

  /**
   * Returns {@code operation}, or a resolution with the side's whole text if it chooses an
   * incomplete side. Reads the disk.
   */
  static Operation completeChoice(
      DocumentSnapshot snapshot, StoredEdits edits, Operation operation) {
    if (!(operation instanceof Operation.Resolve(String id, int index))) {
      return operation;
    }
    Conflict conflict;
    try {
      conflict = getTextConflict(snapshot, id);
    } catch (InvalidOperationException | ArchiveUnavailableException _) {
      return operation; // Applying it reports the error, unless the conflict is of another kind.
    }
    if (index < 0
        || index >= conflict.sides().size()
        || !SideHistory.needsHistory(conflict.sides().get(index))) {
      return operation;
    }
    Conflict.Side side =
        snapshot.readSides(conflict, edits::forEachEditAcrossGaps).listCompleteSides().get(index);
    if (side == null) {
      checkHistory(snapshot, edits, conflict);
    }
    return side == null || side.equals(conflict.sides().get(index))
        ? operation
        : new Operation.ResolveText(id, Objects.requireNonNull(side.value()), side.marks());
  }

  /**
   * Returns {@code listed} with each side's whole text, as far as a complete history determines it.
   * Reads the disk.
   */
  public static Conflict completeConflict(
      DocumentSnapshot snapshot, StoredEdits edits, Conflict listed) {
    if (listed.sides().stream().noneMatch(SideHistory::mayBeIncomplete)) {
      return listed; // An export cannot afford a replay for each side with a number.
    }
    KnownSides sides = snapshot.readSides(listed, edits::forEachEditAcrossGaps);
    if (!sides.incompleteIndexes().isEmpty()) {
      checkHistory(snapshot, edits, listed);
    }
    return sides.conflict();
  }

  private static void checkHistory(
      DocumentSnapshot snapshot, StoredEdits edits, Conflict conflict) {
    if (!edits.hasEdits(FixedVersion.EMPTY, snapshot.getVersion())) {
      throw new StorageException(
          StorageException.Code.HISTORY_UNAVAILABLE,
          "a side of conflict="
              + conflict.id()
              + " needs old edits that this peer has not received yet");
    }
  }

  public static Conflict getTextConflict(DocumentSnapshot snapshot, String id) {
    Id node = Conflict.parseNodeId(id);
    return (node == null ? List.<Conflict>of() : snapshot.getConflicts(node))
        .stream()
            .filter(
                conflict ->
                    conflict.id().equals(id) && conflict.kind() == Conflict.Kind.CONCURRENT_TEXT)
            .findFirst()
            .orElseThrow(
                () ->
                    new InvalidOperationException(
                        InvalidOperationException.Code.UNKNOWN_CONFLICT,
                        JsonReader.quoteValue(id) + " is not the id of an open text conflict"));
  }
}
