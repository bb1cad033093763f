package keel.peer.api.review;

import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import keel.core.Conflict;
import keel.core.Edit;
import keel.core.Id;
import keel.peer.api.context.NetworkControl;
import keel.storage.StoredEdits;

/**
 * Ranks conflicts, which reads their edits and ancestors. It keeps the latest results for a minute,
 * so an open review reads only the new conflicts. Thread-safe.
 */
final class ConflictRanker {
  private final ExpiringValue<IdentityHashMap<Conflict, RankedConflict>> cache;

  ConflictRanker(NetworkControl network) {
    cache = new ExpiringValue<>(network);
  }

  /** Returns the results in the order of {@code conflicts}. */
  synchronized List<RankedConflict> rankConflicts(
      List<Conflict> conflicts, StoredEdits storedEdits, Containers containers) {
    IdentityHashMap<Conflict, RankedConflict> known =
        Objects.requireNonNullElseGet(cache.takeValue(), IdentityHashMap::new);
    Map<Id, Edit> edits =
        storedEdits.findEdits(
            conflicts.stream()
                .filter(conflict -> !known.containsKey(conflict))
                .flatMap(conflict -> conflict.sides().stream().map(Conflict.Side::entry))
                .toList());
    // The index returns the same object for as long as a conflict is unchanged.
    IdentityHashMap<Conflict, RankedConflict> complete = new IdentityHashMap<>(conflicts.size());
    List<RankedConflict> results = new ArrayList<>(conflicts.size());
    for (Conflict conflict : conflicts) {
      RankedConflict earlier = known.get(conflict);
      RankedConflict result =
          earlier != null ? earlier : RankedConflict.create(conflict, edits, containers);
      results.add(result);
      if (earlier != null
          || conflict.sides().stream().allMatch(side -> edits.containsKey(side.entry()))) {
        complete.put(conflict, result);
      }
    }
    cache.setValue(complete);
    return results;
  }
}
