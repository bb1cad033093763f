package keel.core.state;

import org.jspecify.annotations.Nullable;

/** Holds the nodes that are not objects on the heap. */
public interface NodeBacking {
  /** Returns a new object for the node {@code id}, or null if there is none. */
  @Nullable Node loadNode(long id);

  /** As {@link #loadNode}, but null unless {@link #saveStates} may change the node. */
  default @Nullable Node peekNode(long id) {
    return null;
  }

  void saveNode(Node node);

  /** Changes only the state and the pin of each node in {@code states}. */
  default void saveStates(StateOverlay states) {
    throw new UnsupportedOperationException("peekNode returns no node");
  }

  /** Returns whether the node {@code id} has been saved recently, which predicts its next use. */
  boolean wasSavedRecently(long id);
}
