package keel.core.state;

import keel.core.NodeState;

/** The combinations of {@link Node#state} and {@link Node#isPinned} in a {@link StateOverlay}. */
public enum OverlayState {
  LIVE,
  DELETED,
  PINNED;

  public NodeState getNodeState() {
    return this == LIVE ? NodeState.LIVE : NodeState.DELETED;
  }

  /** Sets the state and the pin of {@code node}. */
  public void applyTo(Node node) {
    node.state = getNodeState();
    node.isPinned = this == PINNED;
  }
}
