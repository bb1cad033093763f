package keel.core.state;

/** The lists of a node, in the order in which its entry array holds them. The order is stored. */
public enum EntryKind {
  TARGET,
  ORIGIN,
  INITIAL,
  LABEL,
  ATTRIBUTE,
  DELETE,
  SKIP,
  SPLIT,
  DISMISSAL,
  CHILD_BOUNDARY,
  TEXT_BOUNDARY,
  MARK,
  /** Held in {@link WordChanges}, not in the entry array. */
  WORD_CHANGE,
  /** Held in a {@link Text}, not in the entry array. */
  CHARACTER;

  public static final int ALL_MASK = -1;

  private static final EntryKind[] VALUES = values();

  public static EntryKind fromOrdinal(int ordinal) {
    return VALUES[ordinal];
  }

  public int getMask() {
    return 1 << ordinal();
  }

  public boolean isPlacement() {
    return ordinal() <= INITIAL.ordinal();
  }
}
