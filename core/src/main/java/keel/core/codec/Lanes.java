package keel.core.codec;

/**
 * Treats a long as eight byte lanes, the first byte lowest, so that a scan takes no branch for each
 * byte. A lane is <em>marked</em> by its highest bit.
 */
final class Lanes {
  static final long ONES = 0x0101010101010101L;
  static final long MARKS = 0x8080808080808080L;

  private Lanes() {}

  /** Marks the lanes that are 0xff. */
  static long markAllOnes(long lanes) {
    return ((lanes & ~MARKS) + ONES) & lanes & MARKS;
  }

  /** Returns a mask of the lanes before the first marked one, or of all if none is marked. */
  static long maskBefore(long marks) {
    return ((marks & -marks) >>> 7) - 1;
  }

  /** Returns the number of lanes in {@code mask}. */
  static int countLanes(long mask) {
    return (int) (((mask & ONES) * ONES) >>> 56);
  }
}
