package keel.storage.past;

import java.util.HashMap;
import java.util.Map;
import keel.core.Edit;
import keel.core.FixedVersion;
import keel.core.Version;
import keel.storage.segment.NamedIds;

/**
 * Extends a version by edits that a wall clock has selected. It leaves out an edit that names a
 * node or entry of an omitted one, so that the result can be replayed.
 */
final class CausalCut {

  private final Map<Long, Integer> countersBySite = new HashMap<>();
  private final NamedIds namedIds = new NamedIds();

  CausalCut(Version base) {
    base.forEachSite(countersBySite::put);
  }

  /** Call it in causal order. */
  void addEdit(Edit edit) {

    if (edit.firstCounter() == getCounter(edit.site()) + 1
        && namedIds.listIds(edit).stream().allMatch(id -> id.counter() <= getCounter(id.site()))) {
      countersBySite.put(edit.site(), edit.lastCounter());
    }
  }

  Version buildVersion() {
    FixedVersion.Builder version = new FixedVersion.Builder();
    countersBySite.forEach(version::accept);
    return version.build();
  }

  private int getCounter(long site) {
    return countersBySite.getOrDefault(site, 0);
  }
}
