package keel.core.conflict;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import keel.core.MergeRules;
import keel.core.paragraph.NodeText;
import keel.core.state.Boundaries;
import keel.core.state.Entry;
import keel.core.state.EntryKind;
import keel.core.state.Node;
import keel.core.state.NodeSource;
import keel.core.state.OrderKeys;
import keel.core.state.PackedIds;
import keel.core.state.PartKeys;
import keel.core.tree.ChildLists;
import keel.core.tree.Joins;
import keel.core.tree.Placements;
import org.jspecify.annotations.Nullable;

/**
 * Finds the inserts, such as a warning, that a boundary or a move separates from the step after
 * them.
 */
public final class SeparatedInserts {
  /** Only nodes that an inserter did not see can lie between the insert and the boundary. */
  private static final int MAX_DISTANCE = 32;

  private SeparatedInserts() {}

  /**
   * Returns the children of {@code parent}, and the nodes joined to them, that were inserted before
   * a key beyond {@code end}.
   */
  public static List<Node> findChildren(NodeSource nodes, Node parent, Entry.Boundary end) {
    List<Node> children = new ArrayList<>(0);

    for (int index = Math.max(0, parent.getChildCount() - MAX_DISTANCE);
        index < parent.getChildCount();
        index++) {
      Node child = nodes.findVisibleNode(parent.getChild(index));
      if (child != null) {
        (Joins.hasJoinInFamily(nodes, child) ? new Joins(nodes).listMembers(child) : List.of(child))
            .stream()
                .filter(
                    each ->
                        each.placement.family() == parent.childFamily
                            && isSeparated(nodes, parent, each, end))
                .forEach(children::add);
      }
    }
    return children;
  }

  /** Returns the keep markers of {@code node} that its mover did not see. Reads no other node. */
  static List<Entry.KeepMarker> listUnseenKeeps(Node node) {
    return node.placement.kind() == EntryKind.TARGET && node.hasKind(EntryKind.KEEP)
        ? node.<Entry.KeepMarker>getList(EntryKind.KEEP).stream()
            .filter(keep -> !node.placement.supersedes(keep.id()))
            .toList()
        : List.of();
  }

  /**
   * Returns the nodes that were inserted directly before the live {@code node}, and that its
   * concurrent move should have taken along: those of another type, such as a warning before a
   * step, and those whose previous sibling the same edit has moved.
   */
  public static List<Node> findLeftBehind(NodeSource nodes, Node node) {
    List<Node> inserted = new ArrayList<>(0);
    boolean hasUndoneMove =
        nodes.getRules() != MergeRules.FORMAT_2
            && node.placement.kind() != EntryKind.TARGET
            && mayHaveUndoneMove(node);
    for (Entry.KeepMarker keep :
        hasUndoneMove ? node.<Entry.KeepMarker>getList(EntryKind.KEEP) : listUnseenKeeps(node)) {
      Node owner = nodes.findVisibleNode(keep.owner());
      if (owner == null
          || (hasUndoneMove
              && !wasBetweenMovedParts(owner, node)
              && (owner.id == node.id || UndoneMoves.listRecords(node).isEmpty()))
          || !owner.hasKind(EntryKind.NEXT_SIBLING)
          || (owner.placement.family() == node.childFamily
              && nodes.getOwner(owner.placement).id == node.id)
          || !owner.placement.hasSamePosition(owner.getInitialPlacement())
          || wasInsertedBefore(owner, node.placement)) {
        continue;
      }
      Node previous = ChildLists.findSibling(nodes, node, -1);

      if ((!owner.type.equals(node.type)
              || isInsideMovedRun(nodes, owner, node)
              || (nodes.getRules() != MergeRules.FORMAT_2
                  && (wasBetweenMovedParts(owner, node)
                      || (mayHaveUndoneMove(node) && Joins.wasJoined(nodes, node)))))
          && (previous == null || previous.id != owner.id)) {
        inserted.add(owner);
      }
    }
    return inserted;
  }

  /**
   * Returns true at least if an undo has taken {@code node} away from an insert. Reads no other
   * node.
   */
  static boolean mayHaveUndoneMove(Node node) {
    return node.hasKind(EntryKind.KEEP) && !node.getEffectiveList(EntryKind.UNDO).isEmpty();
  }

  public static boolean wasInsertedBefore(Node inserted, Entry.Placement placement) {
    return inserted.<Entry.NextSibling>getList(EntryKind.NEXT_SIBLING).stream()
        .anyMatch(next -> Arrays.equals(next.key(), placement.key()));
  }

  /**
   * Returns whether {@code part} has followed the undo of a move of the member before {@code
   * inserted}.
   */
  private static boolean wasBetweenMovedParts(Node inserted, Node part) {
    return part.isPart()
        && mayHaveUndoneMove(part)
        && inserted.<Entry.NextSibling>getList(EntryKind.NEXT_SIBLING).stream()
            .anyMatch(
                next -> PartKeys.isPartKey(next.key()) && !Placements.hasKey(part, next.key()));
  }

  private static boolean isInsideMovedRun(NodeSource nodes, Node inserted, Node next) {
    return Stream.iterate(
            findPreviousInFamily(nodes, next),
            Objects::nonNull,
            node -> findPreviousInFamily(nodes, node))
        .limit(MAX_DISTANCE)
        .anyMatch(
            previous ->
                isSameEdit(previous.placement, next.placement)
                    && Placements.wasBefore(nodes, previous, inserted));
  }

  /** Returns the previous sibling, also across a split of the parent, or null. */
  private static @Nullable Node findPreviousInFamily(NodeSource nodes, Node node) {
    Node sibling = ChildLists.findSibling(nodes, node, -1);
    Boundaries members =
        nodes.getNode(node.placement.family()).getBoundaries(EntryKind.CHILD_BOUNDARY);
    for (int index = members.countBefore(node.placement.key(), nodes.sites) - 1;
        sibling == null && index >= 0;
        index--) {
      Node member = nodes.findVisibleNode(members.getMember(index));
      if (member != null && member.getChildCount() > 0) {
        sibling = nodes.findVisibleNode(member.getChild(member.getChildCount() - 1));
      }
    }
    return sibling;
  }

  private static boolean isSameEdit(Entry.Placement first, Entry.Placement second) {
    return first.timestamp() == second.timestamp()
        && PackedIds.getSiteIndex(first.id()) == PackedIds.getSiteIndex(second.id());
  }

  /**
   * Returns the key of the text that was seen at {@code key}. Of two splits at one offset, the
   * first part is empty, and the text that its author saw in it is in the second.
   */
  private static int[] findTextKey(NodeSource nodes, Node parent, int[] key) {
    int index = ChildLists.getRank(nodes, parent, key, PackedIds.NONE);
    Node part =
        index < parent.getChildCount() ? nodes.findVisibleNode(parent.getChild(index)) : null;
    int[] textKey = key;
    while (part != null
        && part.isPart()
        && NodeText.of(nodes, part).segments().getFirst().slice().getText().length() == 0) {
      long next = Joins.findNextMember(nodes.getTextFamily(part), part.id);
      boolean isConcurrent =
          next != PackedIds.NONE && Regroupings.listCrossings(part, next).isEmpty();
      part = !isConcurrent ? null : nodes.findVisibleNode(next);
      if (part != null && part.placement.family() == parent.childFamily) {
        textKey = part.placement.key();
      }
    }
    return textKey;
  }

  private static boolean isSeparated(NodeSource nodes, Node parent, Node node, Entry.Boundary end) {
    return node.placement.hasSamePosition(node.getInitialPlacement())
        && node.<Entry.NextSibling>getList(EntryKind.NEXT_SIBLING).stream()
            .anyMatch(
                next ->
                    OrderKeys.compare(
                            end.key(), findTextKey(nodes, parent, next.key()), nodes.sites)
                        < 0);
  }
}
