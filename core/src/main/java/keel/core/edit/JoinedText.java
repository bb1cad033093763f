package keel.core.edit;

import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import keel.core.state.EntryKind;
import keel.core.state.KeyRange;
import keel.core.state.Node;
import keel.core.state.OrderKeys;
import keel.core.state.Text;
import keel.core.tree.TextSlice;
import org.jspecify.annotations.Nullable;

/**
 * The undone splits of one text family that have not been redone. It maps a position in their
 * deleted members to the position in the copy, also if that was split off and copied again.
 */
final class JoinedText {
  /**
   * An index into the family's text, and the member that it lies in.
   *
   * @param lowerKey the key that a copy at this index must follow, even if it has been removed
   */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  record Location(long member, int index, int[] lowerKey) {}

  /** Oldest first. */
  final List<TextJoin> joins;

  private final EditContext edit;
  private final Node family;

  JoinedText(EditContext edit, UndoHistory undoHistory, Node family) {
    this.edit = edit;
    this.family = family;
    joins = new ArrayList<>();
    if (family.hasKind(EntryKind.TEXT_BOUNDARY)) {
      joins.addAll(undoHistory.getJoins());
      joins.addAll(edit.joins);
    }
    LongList members = joins.isEmpty() ? LongList.of() : TextSlice.listMembers(family);
    joins.removeIf(
        join ->
            !members.contains(join.member()) || edit.nodes.findVisibleNode(join.member()) != null);
  }

  long findMember(int[] key) {
    return KeyRange.findOwner(family, EntryKind.TEXT_BOUNDARY, key, edit.sites);
  }

  /** Returns whether {@code key} lies in a member whose split has been undone. */
  boolean isJoined(int[] key) {
    if (joins.isEmpty()) {
      return false;
    }
    long member = findMember(key);
    return joins.stream().anyMatch(join -> join.member() == member);
  }

  /** Returns where the position before or after {@code key} is shown. */
  Location locateKey(int[] key, boolean isAfter) {
    int[] lowerKey = {};
    // Each step leads to a smaller key, because a copy precedes its source.
    while (isJoined(key)) {
      int[] boundary = Objects.requireNonNull(getRange(key).lower());
      lowerKey = findKeyBeforeSplit(boundary);
      // A position stays with the character that it belongs to, or else with the other neighbour.
      int[] copy = findNearestCopy(key, isAfter, isAfter);
      if (copy == null) {
        copy = findNearestCopy(key, isAfter, !isAfter);
        isAfter = !isAfter;
      }
      if (copy == null) {
        copy = findFollowingCopy(key, lowerKey);
        isAfter = copy == null;
      }
      key = copy != null ? copy : OrderKeys.getBoundBefore(boundary);
    }
    return new Location(findMember(key), getRank(family.text, key, isAfter), lowerKey);
  }

  /**
   * Returns where the removed character {@code key} is restored: at its position if that is between
   * {@code leftKey} and {@code rightKey}, or else beside the one that it would pass. Both are keys
   * of members that are not joined, or null for no limit.
   */
  Location locateBetween(int[] key, int @Nullable [] leftKey, int @Nullable [] rightKey) {
    Location location = locateKey(key, true);
    long member = location.member();
    int index = location.index();
    if (rightKey != null && index > getRank(family.text, rightKey, false)) {
      member = findMember(rightKey);
      index = getRank(family.text, rightKey, false);
    }
    if (leftKey != null && index < getRank(family.text, leftKey, true)) {
      member = findMember(leftKey);
      index = getRank(family.text, leftKey, true);
    }
    return new Location(member, index, location.lowerKey());
  }

  /** A boundary extends the key before the split, which may be another joined member's boundary. */
  private int[] findKeyBeforeSplit(int[] boundary) {
    int[] key = Arrays.copyOf(boundary, boundary.length - OrderKeys.SEGMENT_LENGTH);
    int[] next = OrderKeys.getBoundAfter(key);
    return isJoined(next) && Arrays.equals(getRange(next).lower(), key)
        ? findKeyBeforeSplit(key)
        : key;
  }

  private KeyRange getRange(int[] key) {
    return KeyRange.ofMember(family, EntryKind.TEXT_BOUNDARY, findMember(key));
  }

  /** Returns the first copy of the joined members that directly follow that of {@code key}. */
  private int @Nullable [] findFollowingCopy(int[] key, int[] lowerKey) {
    int[] copy = null;
    for (int[] upper = getRange(key).upper(); copy == null && upper != null; ) {
      int[] start = OrderKeys.getBoundAfter(upper);
      if (!isJoined(start)) {
        break;
      }
      copy = findNearestCopy(start, true, false);
      upper = getRange(start).upper();
    }
    // A copy before lowerKey is older than this member's split, which came after it.
    return copy != null && OrderKeys.compare(lowerKey, copy, edit.sites) < 0 ? copy : null;
  }

  /**
   * Returns the copy of the nearest character on one side of the position at {@code key}. Removed
   * copies are passed over, because later keys are not ordered relative to them.
   */
  private int @Nullable [] findNearestCopy(int[] key, boolean isAfter, boolean isLeft) {
    long member = findMember(key);
    int step = isLeft ? -1 : 1;
    int[] nearest = null;
    int[] nearestCopy = null;
    for (TextJoin join : joins) {
      int index = getRank(join.source(), key, isAfter) - (isLeft ? 1 : 0);
      while (index >= 0
          && index < join.copy().length()
          && findShownKey(join.copy().getKey(index)) == null) {
        index += step;
      }
      if (index >= 0 && index < join.copy().length()) {
        int[] source = join.source().getKey(index);
        // A later split may have given the source to another member than the join's.
        if (findMember(source) == member
            && (nearest == null || step * OrderKeys.compare(source, nearest, edit.sites) < 0)) {
          nearest = source;
          nearestCopy = join.copy().getKey(index);
        }
      }
    }
    return nearestCopy;
  }

  /**
   * Returns the key of the character {@code key}, or of its copy, in a member that is not joined.
   * Returns null if {@code key} is null or the character has been removed.
   */
  int @Nullable [] findShownKey(int @Nullable [] key) {
    if (key == null) {
      return null;
    }
    if (!isJoined(key)) {
      return containsKey(family.text, key) ? key : null;
    }
    for (TextJoin join : joins) {
      if (containsKey(join.source(), key)) {
        int[] shown = findShownKey(join.copy().getKey(join.source().getRank(key, edit.sites)));
        if (shown != null) {
          return shown;
        }
      }
    }
    return null;
  }

  private boolean containsKey(Text text, int[] key) {
    return getRank(text, key, false) < getRank(text, key, true);
  }

  private int getRank(Text text, int[] key, boolean isAfter) {
    return isAfter ? text.getRankAfter(key, edit.sites) : text.getRank(key, edit.sites);
  }
}
