package keel.core.history;

import java.util.ArrayList;
import java.util.List;
import keel.core.Conflict;
import org.jspecify.annotations.Nullable;

/**
 * What the history has of the sides of a conflict.
 *
 * @param conflict has all known text of each side
 * @param incompleteIndexes those of the sides that still lack text; ascending
 */
public record KnownSides(Conflict conflict, List<Integer> incompleteIndexes) {
  /** Returns the sides, with null for each incomplete one. */
  public List<Conflict.@Nullable Side> listCompleteSides() {
    List<Conflict.@Nullable Side> sides = new ArrayList<>(conflict.sides());
    incompleteIndexes.forEach(index -> sides.set(index, null));
    return sides;
  }
}
