package keel.core.edit.context;

import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.Arrays;
import keel.core.state.Entry;
import keel.core.state.Node;
import keel.core.state.PackedIds;
import keel.core.state.Run;
import keel.core.state.SiteTable;

/** Collects the highest id of each site among the changes that a merge of a text asks about. */
public final class TextContext {
  private final Int2LongMap idsBySite = new Int2LongOpenHashMap(4);

  public void addFamily(Node family) {
    for (Run run : family.text.listRecentRuns(_ -> true)) {
      run.forEachId(this::addId);
    }
    for (Entry entry : family.getEntries()) {
      switch (entry.kind()) {
        case TEXT_BOUNDARY, JOIN, JOIN_CONTEXT, MARK, MARK_TOMBSTONE, TEXT_SIDE, WORD_CHANGE ->
            addId(entry.id());
        case TOMBSTONE -> addTombstone((Entry.Tombstone) entry);
        case TEXT_MERGE -> {
          addId(entry.id());
          ((Entry.TextMerge) entry).tombstones().forEach(each -> addId(each.getInsertionId()));
        }
        case TEXT_GAP -> {
          addId(entry.id());
          addIds(((Entry.PrunedRange) entry).context());
        }
        default -> {}
      }
    }
  }

  public void addHead(Entry.TextHead head) {
    addId(head.id());
    addIds(head.context());
  }

  void addIds(long[] ids) {
    Arrays.stream(ids).forEach(this::addId);
  }

  public void addId(long id) {
    int site = PackedIds.getSiteIndex(id);
    if (site != SiteTable.INITIAL_SITE && id > idsBySite.get(site)) {
      idsBySite.put(site, id);
    }
  }

  public boolean covers(long id) {
    int site = PackedIds.getSiteIndex(id);
    return site == SiteTable.INITIAL_SITE || id <= idsBySite.get(site);
  }

  /** Removes {@code id} and all later ids of its site. */
  public void excludeFrom(long id) {
    idsBySite.remove(PackedIds.getSiteIndex(id));
    if (PackedIds.getCounter(id) > 1) {
      addId(id - 1);
    }
  }

  /** Returns the ids in ascending order. */
  public long[] toIds() {
    long[] ids = idsBySite.values().toLongArray();
    Arrays.sort(ids);
    return ids;
  }

  public long[] toIdsWithoutSiteOf(long id) {
    idsBySite.remove(PackedIds.getSiteIndex(id));
    return toIds();
  }

  private void addTombstone(Entry.Tombstone tombstone) {
    addId(tombstone.id());
    addId(tombstone.getInsertionId());
  }
}
