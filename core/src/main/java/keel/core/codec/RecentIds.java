package keel.core.codec;

/** The bases against which a composition codes the ids of one node, the latest first. */
final class RecentIds {
  static final int COUNT = 4;

  final long[] ids = new long[COUNT];

  /** Puts {@code id} first, in place of the base at {@code index}. */
  void replaceBase(int index, long id) {
    for (int at = index; at > 0; at--) {
      ids[at] = ids[at - 1];
    }
    ids[0] = id;
  }

  /** Puts {@code id} first, in place of the oldest base. */
  void addBase(long id) {
    replaceBase(COUNT - 1, id);
  }
}
