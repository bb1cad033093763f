package keel.core.state;

import java.util.Arrays;
import java.util.function.Predicate;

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
  JOIN,
  JOIN_MARKER,
  /** Only format 1 writes it. */
  WORD_CHANGE,
  TEXT_HEAD,
  TOMBSTONE,
  TEXT_GAP,
  TEXT_SIDE,
  UNDO,
  NEXT_SIBLING,
  TEXT_MERGE,
  JOIN_CONTEXT,
  MARK_TOMBSTONE,
  REPETITION,
  KEEP,
  RETRACTION,
  RELEASE,
  CROSSING,
  CROSSING_CONTEXT,
  CHOICE,
  STATEMENT,
  SEEN_ORDER,
  WITHDRAWAL,
  SLOT,
  REVERSAL,
  SIDE_TYPIST,
  /** Held in a {@link Text}, not in the entry array. It stays last: its ordinal is not stored. */
  CHARACTER;

  /** A mask has one bit for each kind and one for their end. A stored tag has 6 ordinal bits. */
  public static final int MAX_KIND_COUNT = Long.SIZE - 1;

  /** The kinds whose steps read and change nothing but their own node. */
  public static final long CONTENT_MASK =
      LABEL.getMask()
          | WORD_CHANGE.getMask()
          | TEXT_HEAD.getMask()
          | TOMBSTONE.getMask()
          | TEXT_GAP.getMask()
          | TEXT_SIDE.getMask()
          | TEXT_MERGE.getMask();

  private static final EntryKind[] VALUES = values();

  static {
    checkKindCount(VALUES.length);
  }

  /** Java reduces a shift distance modulo 64, so further kinds would share a bit of the mask. */
  static void checkKindCount(int kindCount) {
    if (kindCount > MAX_KIND_COUNT) {
      throw new IllegalStateException(
          "kindCount " + kindCount + " exceeds the " + MAX_KIND_COUNT + " of a mask and a tag");
    }
  }

  public static EntryKind fromOrdinal(int ordinal) {
    return VALUES[ordinal];
  }

  /** Returns the mask of the kinds that pass {@code test}. */
  public static long selectMask(Predicate<EntryKind> test) {
    return Arrays.stream(VALUES).filter(test).mapToLong(EntryKind::getMask).sum();
  }

  public long getMask() {
    return 1L << ordinal();
  }

  public boolean isContent() {
    return (getMask() & CONTENT_MASK) != 0;
  }

  public boolean isPlacement() {
    return ordinal() <= INITIAL.ordinal();
  }

  /** Returns whether a change of this list can move, delete or restore a node. */
  public boolean isRanged() {
    return isPlacement() || this == DELETE || this == SKIP || this == UNDO;
  }

  public boolean isBoundary() {
    return this == CHILD_BOUNDARY || this == TEXT_BOUNDARY;
  }

  public boolean changesTree() {
    return isRanged() || isBoundary() || this == KEEP;
  }
}
