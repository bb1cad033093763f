package keel.core.edit;

import java.util.LinkedHashMap;
import java.util.List;
import keel.core.Id;
import keel.core.InvalidOperationException;

/** How to revert each of the most recent local edits. It lives as long as the process. */
public final class UndoHistory {
  /** Reverts one change through the builder of a later edit. It holds ids, never nodes. */
  interface Inverse {
    void apply(EditBuilder undo);
  }

  private static final int MAX_EDIT_COUNT = 2000;
  private static final int MAX_INVERSE_COUNT = 100_000;

  private final LinkedHashMap<Id, List<Inverse>> edits = new LinkedHashMap<>();
  private int inverseCount;

  /** Records the edit that {@code builder} built, once it is committed. */
  public void addEdit(Id id, EditBuilder builder) {
    List<Inverse> inverses = List.copyOf(builder.getInverses());
    edits.put(id, inverses);
    inverseCount += inverses.size();
    while (edits.size() > MAX_EDIT_COUNT
        || (inverseCount > MAX_INVERSE_COUNT && edits.size() > 1)) {
      inverseCount -= edits.pollFirstEntry().getValue().size();
    }
  }

  List<Inverse> getInverses(Id id) {
    List<Inverse> inverses = edits.get(id);
    if (inverses == null) {
      throw new InvalidOperationException(
          InvalidOperationException.Code.UNKNOWN_EDIT,
          "edit "
              + id
              + " is not among the last "
              + MAX_EDIT_COUNT
              + " that this peer made since it started");
    }
    return inverses;
  }
}
