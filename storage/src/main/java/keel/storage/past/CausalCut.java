package keel.storage.past;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.HashMap;
import java.util.Map;
import keel.core.Edit;
import keel.core.FixedVersion;
import keel.core.Version;
import keel.core.codec.EditDecoder;
import keel.core.state.Entry;
import keel.core.state.PackedIds;
import keel.core.state.SiteTable;
import keel.core.state.StepSink;

/**
 * Extends a version by edits that a wall clock has selected. It leaves out an edit that names a
 * node or entry of an omitted one, so that the result can be replayed.
 */
final class CausalCut implements StepSink {
  private final SiteTable sites = new SiteTable();
  private final Map<Long, Integer> countersBySite = new HashMap<>();
  private final LongArrayList namedIds = new LongArrayList();

  CausalCut(Version base) {
    base.forEachSite(countersBySite::put);
  }

  /** Call it in causal order. */
  void addEdit(Edit edit) {
    namedIds.clear();
    EditDecoder.inspect(edit, sites, this);
    if (edit.firstCounter() == getCounter(edit.site()) + 1
        && namedIds
            .longStream()
            .filter(id -> id != PackedIds.NONE)
            .mapToObj(sites::unpack)
            .allMatch(id -> id.site() == edit.site() || id.counter() <= getCounter(id.site()))) {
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

  @Override
  public void createNode(
      Entry.Placement initial, String type, long childFamily, long textFamily, String text) {
    namedIds.addAll(LongArrayList.of(initial.family(), childFamily, textFamily));
  }

  @Override
  public void insertEntry(long node, Entry entry) {
    namedIds.add(node);
    switch (entry) {
      case Entry.Placement placement -> namedIds.add(placement.family());
      case Entry.Boundary boundary -> namedIds.add(boundary.member());
      case Entry.Join join -> namedIds.addAll(LongArrayList.of(join.member(), join.family()));
      case Entry.TextHead head -> namedIds.addAll(LongArrayList.wrap(head.context()));
      case Entry.DeleteMarker marker -> namedIds.addAll(LongArrayList.wrap(marker.context()));
      default -> {}
    }
  }

  @Override
  public void removeEntry(long node, long entryId) {
    namedIds.addAll(LongArrayList.of(node, entryId));
  }

  @Override
  public void insertText(long family, int[] key, String characters, long copy) {
    namedIds.add(family);
  }

  @Override
  public void removeText(long family, int siteIndex, int offset, int length, long copy) {
    namedIds.add(family);
  }
}
