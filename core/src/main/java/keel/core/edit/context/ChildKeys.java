package keel.core.edit.context;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import keel.core.Position;
import keel.core.conflict.Regroupings;
import keel.core.paragraph.NodeText;
import keel.core.state.Boundaries;
import keel.core.state.Entry;
import keel.core.state.EntryKind;
import keel.core.state.KeyRange;
import keel.core.state.Node;
import keel.core.state.NodeTable;
import keel.core.state.OrderKeys;
import keel.core.state.PackedIds;
import keel.core.state.PartKeys;
import keel.core.tree.ChildLists;
import keel.core.tree.Joins;
import org.jspecify.annotations.Nullable;

/** Chooses the order keys of children. */
public record ChildKeys(EditContext edit) {
  /** The choice of a key considers this many siblings on each side, not all rows of a table. */
  private static final int MAX_SIBLING_DISTANCE = 128;

  /** Leaves room for the keys of 32 concurrent appends. */
  private static final int JOIN_DIGIT_GAP = 1024;

  /** Returns the index in the child list of {@code parent} before which {@code position} lies. */
  public int findIndex(Node parent, Position position) {
    int index = findPresentIndex(parent, position);
    // A node that an unseen indent or outdent has put here stays on the side from which it came.
    while (index < parent.getChildCount() && hasUnseenRegrouping(parent, index, true)) {
      index++;
    }
    while (index > 0 && hasUnseenRegrouping(parent, index - 1, false)) {
      index--;
    }
    return index;
  }

  /** Returns whether {@code key} lies before {@code index}, ignoring the child {@code node}. */
  public boolean fitsIndex(int[] key, Node parent, int index, long node) {
    KeyInterval gap = KeyInterval.before(edit.nodes, parent, index, node);
    return edit.keys.isOrdered(gap.left(), key) && edit.keys.isOrdered(key, gap.right());
  }

  private boolean hasUnseenRegrouping(Node parent, int index, boolean isForward) {
    return edit.baseVersion != null
        && Regroupings.listCrossings(edit.nodes.getNode(parent.childFamily), parent.getChild(index))
            .stream()
            .anyMatch(
                crossing ->
                    crossing.isMove()
                        && crossing.isForward() == isForward
                        && !edit.hasSeen(crossing.id())
                        && crossing.endsAt(ChildLists.getChildKey(edit.nodes, parent, index)))
        && !isAtSeenPosition(edit.nodes.getNode(parent.getChild(index)));
  }

  /** That is also the case after a move and its undo. */
  private boolean isAtSeenPosition(Node node) {
    return edit.hasSeen(node.id)
        && edit.getSeenTree().getPlacement(node).hasSamePosition(node.placement);
  }

  private int findPresentIndex(Node parent, Position position) {
    NodeTable nodes = edit.nodes;
    return switch (position) {
      case Position.First _ -> 0;
      case Position.Last _ -> parent.getChildCount();
      case Position.After after -> {
        Node sibling =
            nodes.getNode(
                Joins.findHost(nodes, nodes.resolveUndonePart(edit.getNode(after.sibling()))));
        int siblingIndex =
            sibling.state.isVisible() == parent.state.isVisible()
                ? ChildLists.findChild(nodes, parent, sibling.id)
                : -1;
        yield siblingIndex < 0 ? parent.getChildCount() : siblingIndex + 1;
      }
    };
  }

  /**
   * Returns a key before {@code index} that spends {@code keyId}, ignoring the child {@code node}.
   */
  public int[] createKey(Node parent, int index, long node, long keyId) {
    KeyInterval neighbours = findSeenGap(parent, index, node);
    PartKeys.Gap gap = PartKeys.findGap(neighbours.left(), neighbours.right());
    KeyFactory.KeyList siblings =
        test -> {
          int end = Math.min(parent.getChildCount(), index + MAX_SIBLING_DISTANCE);
          for (int child = Math.max(0, index - MAX_SIBLING_DISTANCE); child < end; child++) {
            if (test.test(KeyFactory.getId(ChildLists.getChildKey(edit.nodes, parent, child)))) {
              return true;
            }
          }
          return false;
        };
    int counter = PackedIds.getCounter(keyId);
    int[] suffix =
        node == PackedIds.NONE
            ? edit.keys.createInsertKey(gap.lower(), gap.upper(), counter, siblings)
            : edit.keys.createKey(gap.lower(), gap.upper(), counter, 1, siblings);
    return OrderKeys.concatenate(gap.prefix(), suffix);
  }

  /**
   * As {@link #createKey}. A move that keeps the document order goes no further than it must, so it
   * does not pass what others put at the same index. It does not leave a run of its author's keys.
   *
   * @param limit an upper bound, which applies if it lies in the gap
   */
  public int[] createMoveKey(
      Node parent, int index, Node node, long keyId, int @Nullable [] limit) {
    CrossedGaps path = findPath(node, parent, index);
    if (path == null) {
      return createKey(parent, index, node.id, keyId);
    }
    KeyInterval neighbours = findSeenGap(parent, index, node.id);
    if (limit != null
        && new KeyRange(neighbours.left(), neighbours.right()).contains(limit, edit.sites)) {
      neighbours = new KeyInterval(neighbours.left(), limit);
    } else if (isOwn(node.placement.key())
        && (isOwn(neighbours.left()) || isOwn(neighbours.right()))) {
      return createKey(parent, index, node.id, keyId);
    }
    PartKeys.Gap gap = PartKeys.findGap(neighbours.left(), neighbours.right());
    int offset = OrderKeys.OFFSET_STEP * PackedIds.getCounter(keyId);
    int[] usual = edit.keys.createShortestKey(gap.lower(), gap.upper(), offset);
    return OrderKeys.concatenate(
        gap.prefix(),
        path.isForward()
            ? edit.keys.createShortestKey(gap.lower(), usual, offset)
            : edit.keys.createShortestKey(usual, gap.upper(), offset));
  }

  /**
   * Returns the start of the keys that a join gives the children of {@code joined}. Equal joins
   * then agree on their order, and they follow what others append to {@code target}. Returns null
   * if a child has been in {@code target} before, or no such key fits.
   */
  public int @Nullable [] createJoinPrefix(Node joined, Node target) {
    KeyInterval gap = findGap(target, target.getChildCount(), PackedIds.NONE);
    boolean hasReturningChild =
        IntStream.range(0, joined.getChildCount())
            .mapToObj(index -> edit.nodes.getNode(joined.getChild(index)).getEffectiveEntries())
            .flatMap(Arrays::stream)
            .anyMatch(
                entry ->
                    entry instanceof Entry.Placement earlier
                        && earlier.family() == target.childFamily);
    if (gap.right() != null || hasReturningChild) {
      return null;
    }
    int digit = gap.left() == null ? 0 : Math.max(0, gap.left()[0]);
    return new int[] {
      Math.addExact(digit, JOIN_DIGIT_GAP),
      PackedIds.getSiteIndex(joined.id),
      OrderKeys.OFFSET_STEP * PackedIds.getCounter(joined.id)
    };
  }

  /**
   * Returns a prefix that puts {@code child} of {@code joined} at {@code position}, or null. It is
   * that of a neighbour from {@code joined}, or depends only on the neighbours, so concurrently
   * restored children keep their order.
   */
  public int @Nullable [] findJoinPrefix(Node joined, Node child, Node host, Position position) {
    KeyInterval neighbours = findGap(host, findIndex(host, position), child.id);
    PartKeys.Gap gap = PartKeys.findGap(neighbours.left(), neighbours.right());
    int[] suffix =
        new KeyFactory(edit.sites, PackedIds.getSiteIndex(joined.id))
            .createShortestKey(
                gap.lower(), gap.upper(), OrderKeys.OFFSET_STEP * PackedIds.getCounter(joined.id));
    for (int[] prefix :
        Arrays.asList(
            extractJoinPrefix(neighbours.left(), joined),
            extractJoinPrefix(neighbours.right(), joined),
            OrderKeys.concatenate(gap.prefix(), suffix))) {
      int[] key = prefix == null ? null : OrderKeys.concatenate(prefix, child.placement.key());
      if (key != null
          && edit.keys.isOrdered(neighbours.left(), key)
          && edit.keys.isOrdered(key, neighbours.right())) {
        return prefix;
      }
    }
    return null;
  }

  /**
   * Returns {@code key} up to its last inner segment that has the id of {@code joined}, or null.
   */
  private static int @Nullable [] extractJoinPrefix(int @Nullable [] key, Node joined) {
    int[] prefix = key;
    while (prefix != null && prefix.length > OrderKeys.SEGMENT_LENGTH) {
      prefix = Arrays.copyOf(prefix, prefix.length - OrderKeys.SEGMENT_LENGTH);
      if (KeyFactory.getId(prefix) == joined.id) {
        return prefix;
      }
    }
    return null;
  }

  /** Returns a key for {@code node} between {@code previous} and what others insert after that. */
  public int[] createAdjacentKey(Node previous, Node node) {
    Node parent = edit.nodes.getOwner(previous.placement);
    KeyInterval neighbours =
        findGap(parent, ChildLists.findChild(edit.nodes, parent, previous.id) + 1, node.id);
    PartKeys.Gap gap = PartKeys.findGap(neighbours.left(), neighbours.right());
    return OrderKeys.concatenate(
        gap.prefix(),
        edit.keys.createTextBoundaryKey(
            gap.lower(), gap.upper(), PackedIds.getCounter(edit.createId())));
  }

  /**
   * Returns whether the key of {@code node} is anchored to a removed boundary of the sibling before
   * it.
   */
  public boolean isInsidePreviousSibling(Node node) {
    List<int[]> partKeys = PartKeys.listAnchors(node.placement.key());
    Node previous = partKeys.isEmpty() ? null : findPreviousSibling(node);
    if (previous == null) {
      return false;
    }
    Node member = NodeText.of(edit.nodes, previous).listMembers().getLast();
    for (int[] partKey : partKeys) {
      int[] boundary = PartKeys.getBoundary(partKey);
      for (EntryKind kind : Boundaries.KINDS) {
        if (member.placement.family() == node.placement.family()
            && Arrays.equals(
                partKey, PartKeys.derivePartKey(member, member.placement, kind, boundary))
            && KeyRange.ofMember(edit.nodes.getNode(member.getFamily(kind)), kind, member.id)
                .contains(boundary, edit.sites)) {
          return true;
        }
      }
    }
    return false;
  }

  /**
   * Returns the gaps that a move of {@code node} to {@code index} passes, or null if it reorders
   * content.
   */
  public @Nullable CrossedGaps findPath(Node node, Node parent, int index) {
    return CrossedGaps.find(
        edit.getSeenTree(), node, parent, findSeenGap(parent, index, PackedIds.NONE).left());
  }

  private KeyInterval findSeenGap(Node parent, int index, long excluded) {
    KeyInterval gap = KeyInterval.before(edit.nodes, parent, index, excluded);
    return skipJoinedNodes(
        parent,
        index,
        excluded,
        edit.baseVersion == null || !edit.getSeenTree().isVisible(parent)
            ? gap
            : edit.baseVersion.narrowGap(parent, gap, excluded));
  }

  private boolean isOwn(int @Nullable [] key) {
    return key != null && edit.keys.isOwn(KeyFactory.getId(key));
  }

  /** As {@link KeyInterval#before}, but after the nodes that are joined to the left neighbour. */
  public KeyInterval findGap(Node parent, int index, long excluded) {
    return skipJoinedNodes(
        parent, index, excluded, KeyInterval.before(edit.nodes, parent, index, excluded));
  }

  private KeyInterval skipJoinedNodes(Node parent, int index, long excluded, KeyInterval gap) {
    int leftIndex = index > 0 && parent.getChild(index - 1) == excluded ? index - 2 : index - 1;
    if (leftIndex < 0) {
      return skipJoinedChildren(parent, gap);
    }
    Node left = edit.nodes.findVisibleNode(parent.getChild(leftIndex));
    if (left == null || !Joins.hasJoinInFamily(edit.nodes, left)) {
      return gap;
    }
    NodeText text = NodeText.of(edit.nodes, left);
    int[] key =
        text.findLastAdjacentMember(text.segments().size(), gap.right(), edit.sites)
            .placement
            .key();
    return edit.keys.isOrdered(gap.left(), key) ? new KeyInterval(key, gap.right()) : gap;
  }

  /**
   * The text of a child that is joined to {@code parent} precedes {@code firstGap}, and so must its
   * key.
   */
  private KeyInterval skipJoinedChildren(Node parent, KeyInterval firstGap) {
    KeyInterval gap = firstGap;
    for (Node member : Joins.listMembers(edit.nodes, parent)) {
      if (member.placement.family() == parent.childFamily
          && new KeyRange(gap.left(), gap.right()).contains(member.placement.key(), edit.sites)) {
        gap = new KeyInterval(member.placement.key(), gap.right());
      }
    }
    return gap;
  }

  /** Returns the visible node before the listed {@code node} in its parent, or null. */
  public @Nullable Node findPreviousSibling(Node node) {
    Node parent = edit.nodes.getOwner(node.placement);
    Node sibling = null;
    for (int index = ChildLists.findChild(edit.nodes, parent, node.id) - 1;
        index >= 0 && sibling == null;
        index--) {
      sibling = edit.nodes.findVisibleNode(parent.getChild(index));
    }
    return sibling;
  }
}
