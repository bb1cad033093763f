package keel.core.history;

import it.unimi.dsi.fastutil.longs.LongCollection;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import keel.core.state.Boundaries;
import keel.core.state.Entry;
import keel.core.state.EntryKind;
import keel.core.state.Node;
import keel.core.state.NodeSource;
import keel.core.tree.Joins;
import keel.core.tree.Parts;

/**
 * The nodes whose steps decide the past of some nodes. A step changes the lists of one node and
 * depends on no other, so they are the nodes themselves, the holders of their texts, the nodes that
 * joins connect those to, and the members whose moves and deletions any of them can inherit.
 */
final class ReplaySources {
  private final NodeSource current;
  private final LongSet ids = new LongLinkedOpenHashSet();
  private final LongSet textFamilyIds = new LongOpenHashSet();

  private ReplaySources(NodeSource current) {
    this.current = current;
  }

  static LongSet findSources(NodeSource current, LongCollection nodeIds) {
    ReplaySources sources = new ReplaySources(current);
    nodeIds.forEach(id -> sources.addNode(current.getNode(id)));
    return sources.ids;
  }

  private void addNode(Node node) {
    addWithEarlierMembers(node);
    addWithEarlierMembers(current.getNode(node.childFamily)); // A half of format 1 is no part.
    if (textFamilyIds.contains(node.textFamily)) {
      return;
    }
    for (Node family : Joins.listConnectedFamilies(current, node)) {
      textFamilyIds.add(family.id);
      addWithEarlierMembers(family);
      for (Entry.Join join : family.<Entry.Join>getList(EntryKind.JOIN)) {
        addWithEarlierMembers(current.getNode(join.member()));
      }
    }
  }

  private void addWithEarlierMembers(Node node) {
    if (ids.add(node.id) && node.isPart()) {
      Boundaries boundaries = Parts.getBoundaries(current, node);
      addWithEarlierMembers(current.getNode(boundaries.getMember(0)));
      boundaries
          .subList(0, boundaries.countBefore(node.getBoundaryKey(), current.sites))
          .forEach(earlier -> ids.add(earlier.member()));
    }
  }
}
