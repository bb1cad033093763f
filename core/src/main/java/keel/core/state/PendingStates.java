package keel.core.state;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.function.LongConsumer;
import keel.core.Hashes;
import keel.core.NodeState;

/**
 * The states that the open transaction has given to nodes that are not cached. A large delete or
 * restore therefore keeps no object for most of its nodes. If the transaction loads such a node
 * later, {@link NodeTable} turns its pending state into an ordinary change.
 */
public final class PendingStates {
  private final SiteTable sites;
  private StateOverlay states = new StateOverlay();
  private long hashChange;
  private boolean hasRestoredNode;

  PendingStates(SiteTable sites) {
    this.sites = sites;
  }

  /** Gives {@code state} to a node from {@link NodeTable#readOutline}. */
  public void put(NodeOutline node, OverlayState state) {
    states.put(node.id, state);
    addStateChange(node.placementId, node.state, state.getNodeState());
    hasRestoredNode |= state == OverlayState.LIVE;
  }

  public void forEachId(LongConsumer consumer) {
    states.forEachId(consumer);
  }

  public boolean isEmpty() {
    return states.size() == 0;
  }

  /** Returns what the pending states add to the tree hash. */
  public long getHashChange() {
    return hashChange;
  }

  /** Returns the nodes whose pending state is live. */
  public LongList listLiveNodes() {
    if (!hasRestoredNode) {
      return LongList.of();
    }
    LongList ids = new LongArrayList();
    states.forEachId(
        id -> {
          if (states.get(id) == OverlayState.LIVE) {
            ids.add(id);
          }
        });
    return ids;
  }

  /** Returns whether the open transaction has changed the uncached node {@code id}. */
  public boolean contains(long id) {
    return states.get(id) != null;
  }

  /** Sets the pending state, if any, in the newly loaded {@code node}. */
  void applyTo(Node node) {
    OverlayState state = states.get(node.id);
    if (state != null) {
      state.applyTo(node);
    }
  }

  void applyTo(NodeOutline node) {
    OverlayState state = states.get(node.id);
    if (state != null) {
      node.setState(state);
    }
  }

  /** Moves the pending state of the newly loaded and touched {@code node} into it. */
  void moveTo(Node node) {
    NodeState storedState = node.state;
    applyTo(node);
    states.remove(node.id);
    addStateChange(node.placement.id(), node.state, storedState);
  }

  void saveTo(NodeBacking backing) {
    if (states.size() > 0) {
      backing.saveStates(states);
    }
  }

  void clear() {
    if (states.size() > 0) {
      states = new StateOverlay();
    }
    hashChange = 0;
    hasRestoredNode = false;
  }

  private void addStateChange(long placementId, NodeState from, NodeState to) {
    long hash = sites.hashId(placementId); // As in Node.hashPosition.
    hashChange += Hashes.combine(to.ordinal(), hash) - Hashes.combine(from.ordinal(), hash);
  }
}
