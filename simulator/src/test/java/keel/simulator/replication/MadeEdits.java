package keel.simulator.replication;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import keel.core.Edit;
import keel.core.EditRange;
import keel.core.Id;

/** The edits that all peers of a cluster have made. */
final class MadeEdits {
  /**
   * One edit.
   *
   * @param index its position in the order made, which is a causal one
   * @param dependencies the edits that its author has received since its previous one
   */
  record Made(Edit edit, int index, List<Edit> dependencies) {}

  private final Map<Id, Made> editsById = new HashMap<>();
  private final Map<Long, NavigableMap<Integer, Made>> editsBySite = new HashMap<>();

  int size() {
    return editsById.size();
  }

  void addEdit(Edit edit, List<Edit> dependencies) {
    Made made = new Made(edit, size(), dependencies);
    editsById.put(edit.getId(), made);
    getSiteEdits(edit.site()).put(edit.lastCounter(), made);
  }

  /** Returns null if nobody has made the edit. */
  Made findEdit(Id id) {
    return editsById.get(id);
  }

  /** Returns the edits of {@code range} in causal order. */
  List<Edit> listEdits(EditRange range) {
    List<Made> selected = new ArrayList<>();
    range
        .to()
        .forEachSite(
            (site, counter) ->
                selected.addAll(
                    getSiteEdits(site)
                        .subMap(Math.min(counter, range.from().getCounter(site)) + 1, counter + 1)
                        .values()));
    return selected.stream().sorted(Comparator.comparingInt(Made::index)).map(Made::edit).toList();
  }

  private NavigableMap<Integer, Made> getSiteEdits(long site) {
    return editsBySite.computeIfAbsent(site, _ -> new TreeMap<>());
  }
}
