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
}
