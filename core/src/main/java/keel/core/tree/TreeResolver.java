package keel.core.tree;

import java.util.ArrayList;
import java.util.Objects;
import java.util.function.LongConsumer;
import keel.core.MalformedDataException;
import keel.core.state.EntryKind;
import keel.core.state.Node;
import keel.core.state.NodeTable;
import keel.core.state.PackedIds;

/**
 * Brings the derived tree in line with the entries. Steps report what they change, and {@link
 * #resolve} then does the work once for the whole batch: parts, cycles, child lists, liveness.
 */
public final class TreeResolver {
  private static final int MAX_REUSED_LIST_SIZE = 4096;

  private final NodeTable nodes;
  private final TreeSummary summary;
  private final ChildLists childLists;
  private final PartResolver parts;
  private final CycleResolver cycles;
  private final UncachedSubtrees uncached;
  private final LivenessResolver liveness;
  private final ArrayList<Node> pendingNodes = new ArrayList<>();
  private final ArrayList<Node> movedNodes = new ArrayList<>();
  private final ArrayList<Node> formerParents = new ArrayList<>();

  public TreeResolver(NodeTable nodes, TreeSummary summary) {
    this.nodes = nodes;
    this.summary = summary;
    childLists = new ChildLists(nodes);
    parts = new PartResolver(nodes, childLists, new PartListener());
    cycles = new CycleResolver(nodes, summary, this::detachNode);
    uncached = new UncachedSubtrees(nodes, summary);
    liveness = new LivenessResolver(nodes, summary, childLists, uncached);
  }

  public void onNodeCreated(Node node) {
    if (node.placement.family() == PackedIds.NONE) {
      if (summary.rootId != PackedIds.NONE) {
        throw new MalformedDataException(
            "node " + nodes.sites.unpack(node.id) + " is a second root");
      }
      summary.rootId = node.id;
    }
    parts.onNodeCreated(node);
    addPending(node);
  }

  public void onEntryInserted(Node node, EntryKind kind, long entryId) {
    summary.treeHash += nodes.sites.hashId(entryId);
    onListChanged(node, kind);
  }

  public void onEntryRemoved(Node node, EntryKind kind, long entryId) {
    summary.treeHash -= nodes.sites.hashId(entryId);
    onListChanged(node, kind);
  }

  /** Has the parts that a format-1 join of {@code family} seems to delete resolved again. */
  public void invalidateJoinedParts(Node family) {
    parts.invalidateJoinedParts(family, null);
  }

  /** Reports that the list of {@code kind} in {@code node} has changed. */
  public void onListChanged(Node node, EntryKind kind) {
    if (kind == EntryKind.JOIN) {
      parts.onJoinsChanged(node);
    }
    if (!kind.changesTree()) {
      node.flagLateEdit();
      return;
    }
    if (node.id == summary.rootId) {
      throw new MalformedDataException("the root cannot have an entry of kind " + kind);
    }
    if (kind == EntryKind.KEEP && !node.mayHaveDeleteMarker()) {
      return; // It overrides nothing, and a marker that arrives later is reported itself.
    }
    parts.onListChanged(node, kind);
    if (!kind.isBoundary()) {
      addPending(node);
    }
    if ((kind.isPlacement() || kind == EntryKind.SKIP)
        && (movedNodes.isEmpty() || movedNodes.getLast().id != node.id)) {
      movedNodes.add(node);
    }
  }

  /**
   * Returns the context for a delete marker of {@code root}, and deletes the uncached nodes of its
   * subtree on the way, so that each record is read once. No candidate may be rejected. Before the
   * next {@link #resolve}, {@code root} must get that marker.
   */
  public DeleteContext prepareDelete(Node root) {
    return uncached.prepareDelete(root, this::addPending);
  }

  /** Returns the highest id of each site in the content and positions of a subtree. */
  public long[] readContext(Node root) {
    return readContext(root, _ -> {});
  }

  /** As {@link #readContext(Node)}, and passes every id of the content to {@code idListener}. */
  public long[] readContext(Node root, LongConsumer idListener) {
    return uncached.readContext(root, true, idListener);
  }

  /**
   * As {@link #readContext(Node, LongConsumer)}, with the entries that only the merge rules read.
   */
  public long[] readFullContext(Node root, LongConsumer idListener) {
    return uncached.readContext(root, false, idListener);
  }

  public void resolve() {
    parts.resolve();
    if (pendingNodes.isEmpty() && movedNodes.isEmpty()) {
      return;
    }
    if (!movedNodes.isEmpty()) {
      cycles.resolve(movedNodes);
    }
    for (int index = 0; index < pendingNodes.size(); index++) {
      childLists.attach(pendingNodes.get(index));
    }
    liveness.resolve(pendingNodes, formerParents);
    discardPending();
  }

  /** Forgets the reported changes, after they were resolved or rolled back. */
  public void discardPending() {
    for (int index = 0; index < pendingNodes.size(); index++) {
      pendingNodes.get(index).isPending = false;
    }
    parts.discardPending();
    uncached.discardPending();
    liveness.discardPending();
    clearList(pendingNodes);
    clearList(movedNodes);
    clearList(formerParents);
  }

  /** Empties a reused list, and frees its array if one large batch has grown it. */
  @SuppressWarnings("NonApiType") // Only an ArrayList can be trimmed.
  static void clearList(ArrayList<Node> list) {
    boolean wasLarge = list.size() > MAX_REUSED_LIST_SIZE;
    list.clear();
    if (wasLarge) {
      list.trimToSize();
    }
  }

  /** Takes {@code node} out of its child list, before its placement changes. */
  private void detachNode(Node node) {
    addPending(node);
    if (node.isListed) {
      Node formerParent = Objects.requireNonNull(nodes.getParent(node));
      childLists.detach(node, formerParent);
      formerParents.add(formerParent);
    }
  }

  private void addPending(Node node) {
    if (!node.isPending) {
      node.isPending = true;
      pendingNodes.add(node);
    }
  }

  private final class PartListener implements PartResolver.Listener {
    @Override
    public void onChildrenTransferring(Node source, Node target) {
      formerParents.add(source);
      liveness.onChildrenReceived(target);
      movedNodes.add(source); // A cycle through it may no longer exist.
      movedNodes.add(target); // Each parent pointer that changes leads to it.
    }

    @Override
    public void onReachChanged(Node node) {
      addPending(node);
    }

    @Override
    public void onInheritanceChanged(Node part) {
      addPending(part);
      movedNodes.add(part);
    }
  }
}
