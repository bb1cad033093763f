package keel.core.tree;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import keel.core.state.Entry;
import keel.core.state.Node;
import keel.core.state.NodeOutline;
import keel.core.state.PackedIds;
import keel.core.state.Run;
import keel.core.state.SiteTable;
import keel.core.state.Text;

/**
 * Collects the part of the local version that covers the entries and characters of a subtree. No
 * rule asks whether a deleter saw a word change, so those are left out, as are the unlisted
 * subtrees, which stay deleted under their own markers.
 */
final class DeleteContext {
  private final Int2IntOpenHashMap counters = new Int2IntOpenHashMap();

  /** The highest of the latest ids that have one site; {@link #counters} may lack it. */
  private long latestId = PackedIds.NONE;

  /**
   * Also covers the nodes that are joined to the node of {@code text}, and the boundaries that end
   * its ranges.
   */
  void addNode(NodeText text, SiteTable sites) {
    for (NodeText.Segment segment : text.segments()) {
      addMember(segment.member(), segment.slice().family().text);
      Entry.Boundary end = segment.slice().findEndBoundary(sites);
      if (end != null) {
        addId(end.id());
      }
    }
  }

  private void addMember(Node node, Text text) {
    for (Entry entry : node.getEntries()) {
      addId(entry.id());
    }
    if (!text.isInitial()) {
      for (Run run : text.getRuns()) {
        run.forEachId(this::addId);
      }
    }
  }

  void addOutline(NodeOutline node) {
    for (int index = 0; index < node.moveIds.size(); index++) {
      addId(node.moveIds.getLong(index));
    }
    for (int index = 0; index < node.contentIds.size(); index++) {
      addId(node.contentIds.getLong(index));
    }
  }

  /** Returns the highest id of each site, in ascending order. */
  long[] toIds() {
    storeLatestId();
    counters.remove(SiteTable.INITIAL_SITE);
    LongArrayList ids = new LongArrayList();
    counters.forEach((siteIndex, counter) -> ids.add(PackedIds.pack(siteIndex, counter)));
    ids.sort(null);
    return ids.toLongArray();
  }

  private void addId(long id) {
    if (PackedIds.getSiteIndex(id) != PackedIds.getSiteIndex(latestId)) {
      storeLatestId();
      latestId = id;
    } else if (id > latestId) {
      latestId = id;
    }
  }

  private void storeLatestId() {
    if (PackedIds.getCounter(latestId) > counters.get(PackedIds.getSiteIndex(latestId))) {
      counters.put(PackedIds.getSiteIndex(latestId), PackedIds.getCounter(latestId));
    }
  }
}
