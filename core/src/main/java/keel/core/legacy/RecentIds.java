package keel.core.legacy;

/**
 * The bases against which {@link FormatFourFields} codes an id: the current node, the latest node
 * that it does not create, and then other ids, the latest first.
 */
final class RecentIds {
  static final int NODE = 0;
  static final int EXISTING_NODE = 1;
  static final int FIRST_OTHER = 2;
  static final int COUNT = 14;

  /** An id this near to its base replaces it, so that the bases stay distinct. */
  private static final long REPLACEMENT_DISTANCE = 8;

  final long[] ids = new long[COUNT];

  /**
   * Records {@code id}, which was coded against the index {@code base}, if that is not negative.
   */
  void addId(long id, int base) {
    boolean replacesBase = base >= FIRST_OTHER && Math.abs(id - ids[base]) < REPLACEMENT_DISTANCE;
    for (int index = replacesBase ? base : COUNT - 1; index > FIRST_OTHER; index--) {
      ids[index] = ids[index - 1];
    }
    ids[FIRST_OTHER] = id;
  }
}
