package keel.core.view;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import keel.core.Id;
import keel.core.paragraph.NodeText;
import keel.core.state.Entry;
import keel.core.state.Node;
import keel.core.state.NodeSource;
import keel.core.state.PackedIds;
import keel.core.state.Run;
import keel.core.state.SiteTable;
import keel.core.tree.TextSlice;

/** Finds the edits that have left a trace in a node, without reading the history. */
public final class ContentIds {
  private ContentIds() {}

  /**
   * Returns an id of each such edit: of the position, deletion, label and attributes of {@code id},
   * and of the runs, marks and removed characters of the text that it shows.
   */
  public static List<Id> listIds(StateView state, Id id) {
    NodeSource nodes = state.getNodes();
    Node node = state.lookUp(id);
    LongArrayList ids = new LongArrayList();
    for (Entry entry : node.getEntries()) {
      if (entry instanceof Entry.Ranged
          || entry instanceof Entry.Value
          || entry instanceof Entry.Retraction) {
        ids.add(entry.id());
      }
    }
    for (NodeText.Segment segment : NodeText.of(nodes, node).segments()) {
      TextSlice slice = segment.slice();
      if (slice.length() > 0) {
        for (Run run : slice.getText().getRuns()) {
          ids.add(run.getNewestId());
        }
      }
      for (Entry entry : nodes.getTextFamily(segment.member()).getEntries()) {
        int[] key =
            switch (entry) {
              case Entry.Tombstone tombstone -> tombstone.key();
              case Entry.Markup markup -> markup.first();
              case Entry.MarkTombstone tombstone -> tombstone.markup().first();
              default -> null;
            };
        if (key != null && slice.range().contains(key, nodes.sites)) {
          ids.add(entry.id());
        }
      }
    }
    return ids.longStream()
        .filter(each -> PackedIds.getSiteIndex(each) != SiteTable.INITIAL_SITE)
        .mapToObj(nodes.sites::unpack)
        .filter(state.getVersion()::contains)
        .toList();
  }
}
