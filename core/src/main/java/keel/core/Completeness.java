package keel.core;

/** How much of the state at its version a peer holds, in ascending order. */
public enum Completeness {
  /** The visible manual. A join has yet to fetch the memory area. */
  LIVE_PART,
  /**
   * Everything but what some edits did to deleted nodes. Those edits came in the state of a peer
   * that held only the live part, when no other peer had them.
   */
  PROVISIONAL,
  COMPLETE
}
