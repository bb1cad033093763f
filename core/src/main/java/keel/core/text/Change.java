package keel.core.text;

import java.util.BitSet;
import java.util.Objects;
import keel.core.Hashes;
import keel.core.state.PackedIds;
import org.jspecify.annotations.Nullable;

/**
 * One insertion or removal in a text.
 *
 * @param seenBy the indexes of the heads that have seen it, or null if all have
 * @param isAuthored false if it only stored the result of a merge
 */
public record Change(long id, @Nullable BitSet seenBy, boolean isAuthored) {
  /** Stands for any change that all heads have seen. */
  public static final Change COMMON = new Change(PackedIds.NONE, null, true);

  public boolean isCommon() {
    return seenBy == null;
  }

  /** Returns an authored change that a head has seen if it has seen both. */
  public Change combineWith(Change other) {
    if (other.seenBy == null) {
      return this;
    }
    BitSet viewers = (BitSet) other.seenBy.clone();
    viewers.and(seenBy == null ? viewers : seenBy);
    return new Change(other.id, viewers, true);
  }

  /** Returns whether the merge treats the two changes alike. */
  public boolean isEquivalentTo(Change other) {
    return isAuthored == other.isAuthored && Objects.equals(seenBy, other.seenBy);
  }

  /** The caller must not modify the result. */
  public BitSet getViewers(int headCount) {
    if (seenBy != null) {
      return seenBy;
    }
    BitSet all = new BitSet(headCount);
    all.set(0, headCount);
    return all;
  }

  public boolean isSeenByAny(BitSet heads) {
    return seenBy == null || seenBy.intersects(heads);
  }

  public int countViewers(BitSet heads) {
    BitSet viewers = (BitSet) heads.clone();
    viewers.and(seenBy == null ? heads : seenBy);
    return viewers.cardinality();
  }

  public boolean isSeenBy(int head) {
    return seenBy == null || seenBy.get(head);
  }

  @Override
  public boolean equals(@Nullable Object object) {
    return object instanceof Change other && id == other.id && isEquivalentTo(other);
  }

  /** Reads the viewers only without an id, as a merge hashes the changes of every cell. */
  @Override
  public int hashCode() {
    return id == PackedIds.NONE ? Objects.hashCode(seenBy) : (int) Hashes.mix(id);
  }
}
