package keel.core.state;

import it.unimi.dsi.fastutil.longs.LongArrayList;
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
  private int liveCount;

  PendingStates(SiteTable sites) {
    this.sites = sites;
  }

  /** Gives {@code state}, live or deleted, to a node from {@link NodeTable#peekNode}. */
  public void add(Node node, NodeState state) {
    states.put(node.id, state);
    hashChange += hashStateChange(node, state);
    liveCount += state == NodeState.LIVE ? 1 : 0;
  }

  /** Returns what the pending states add to the tree hash. */
  public long getHashChange() {
    return hashChange;
  }

  /** Returns how many of the pending states are live. */
  public int getLiveCount() {
    return liveCount;
  }

  /** Returns the nodes whose pending state is live. */
  public LongArrayList listLiveNodes() {
    LongArrayList ids = new LongArrayList(liveCount);
    states.forEachId(
        id -> {
          if (states.get(id) == NodeState.LIVE) {
            ids.add(id);
          }
        });
    return ids;
  }

  boolean contains(long id) {
    return states.get(id) != null;
  }

  /** Sets the pending state, if any, in the newly loaded {@code node}. */
  void applyTo(Node node) {
    NodeState state = states.get(node.id);
    if (state != null) {
      node.state = state;
      node.isPinned = false;
    }
  }

  /** Moves the pending state of the newly loaded and touched {@code node} into it. */
  void moveTo(Node node) {
    NodeState storedState = node.state;
    applyTo(node);
    states.remove(node.id);
    hashChange += hashStateChange(node, storedState);
    liveCount -= node.state == NodeState.LIVE ? 1 : 0;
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
    liveCount = 0;
  }

  private long hashStateChange(Node node, NodeState state) {
    return node.hashPosition(state, sites) - node.hashPosition(node.state, sites);
  }
}
