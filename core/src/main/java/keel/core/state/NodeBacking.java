package keel.core.state;

import org.jspecify.annotations.Nullable;

/** Holds the nodes that are not objects on the heap. */
public interface NodeBacking {
  /** Returns a new object for the node {@code id}, or null if there is none. */
  @Nullable Node loadNode(long id);

  /**
   * Fills {@code outline} and returns true if the record of {@code id} is all there is to the node,
   * so that {@link #saveStates} may change it.
   */
  default boolean readOutline(long id, NodeOutline outline, NodeOutline.Detail detail) {
    return false;
  }

  /** Returns the key of the placement in effect of {@code id}, or null if there is no such node. */
  default int @Nullable [] readPlacementKey(long id) {
    Node node = loadNode(id);
    return node == null ? null : node.placement.key();
  }

  void saveNode(Node node);

  /** Changes only the state and the pin of each node in {@code states}. */
  default void saveStates(StateOverlay states) {
    throw new UnsupportedOperationException("readOutline reads no node");
  }

  /** Returns whether the node {@code id} has been saved recently, which predicts its next use. */
  boolean wasSavedRecently(long id);
}
