package keel.core.tree;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import org.jspecify.annotations.Nullable;

/**
 * Relates each rejecting node to the members of the cycles on which it rejected a candidate, itself
 * included. Its rejections hold for as long as no member changes. The index is not stored.
 */
final class RejectionIndex {
  private final Long2ObjectOpenHashMap<LongArrayList> membersByRejectingNode =
      new Long2ObjectOpenHashMap<>();
  private final Long2ObjectOpenHashMap<LongArrayList> rejectingNodesByMember =
      new Long2ObjectOpenHashMap<>();

  /** The latest result of {@link #getRejectingNodes}, or null if the index has changed since. */
  private long @Nullable [] rejectingNodes;

  /** Returns whether {@code ids} is the latest result of {@link #getRejectingNodes}. */
  @SuppressWarnings("ReferenceEquality")
  boolean isCurrent(long[] ids) {
    return ids == rejectingNodes;
  }

  /** Returns the same array until the index changes. */
  long[] getRejectingNodes() {
    if (rejectingNodes == null) {
      rejectingNodes = membersByRejectingNode.keySet().toLongArray();
    }
    return rejectingNodes;
  }

  void clear() {
    membersByRejectingNode.clear();
    rejectingNodesByMember.clear();
    rejectingNodes = null;
  }

  void addMember(long rejectingNode, long member) {
    membersByRejectingNode.computeIfAbsent(rejectingNode, _ -> new LongArrayList(4)).add(member);
    rejectingNodesByMember.computeIfAbsent(member, _ -> new LongArrayList(2)).add(rejectingNode);
    rejectingNodes = null;
  }

  /**
   * Removes the rejections of {@code id}, and returns the nodes whose rejections depend on it, or
   * null if it is on no cycle. The caller must remove each of those in turn.
   */
  @Nullable LongArrayList removeNode(long id) {
    LongArrayList dependents = rejectingNodesByMember.remove(id);
    if (dependents == null) {
      return null;
    }
    rejectingNodes = null;
    LongArrayList members = membersByRejectingNode.remove(id);
    for (int index = 0; members != null && index < members.size(); index++) {
      LongArrayList others = rejectingNodesByMember.get(members.getLong(index));
      if (others != null && others.rem(id) && others.isEmpty()) {
        rejectingNodesByMember.remove(members.getLong(index));
      }
    }
    return dependents;
  }
}
