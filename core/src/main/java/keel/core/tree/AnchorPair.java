package keel.core.tree;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;
import keel.core.state.Node;
import keel.core.state.NodeSource;
import keel.core.state.OrderKeys;
import org.jspecify.annotations.Nullable;

/**
 * The relative position of two shown {@linkplain TextAnchor anchors}. The <i>carriers</i> of an
 * anchor are the nodes whose move can take it along: its member, the earlier members of the same
 * shown text, and the ancestors of their host.
 *
 * @param exclusiveCarriers the carriers of exactly one anchor, and both members, into which the
 *     undo of a split can have moved one
 */
public record AnchorPair(
    Node firstHost, Node secondHost, boolean isReversed, List<Node> exclusiveCarriers) {

  /** Returns null unless both anchors are shown. Reads few ancestors beyond the common one. */
  public static @Nullable AnchorPair find(
      NodeSource nodes, @Nullable TextAnchor first, @Nullable TextAnchor second) {
    if (first == null || second == null) {
      return null;
    }
    Node firstMember = first.findShownMember(nodes);
    Node secondMember = second.findShownMember(nodes);
    if (firstMember == null || secondMember == null) {
      return null;
    }
    List<Node> firstPath = listMembersUpToHost(nodes, firstMember);
    List<Node> secondPath = listMembersUpToHost(nodes, secondMember);
    Node firstHost = firstPath.getLast();
    Node secondHost = secondPath.getLast();
    long common = extendToCommonCarrier(nodes, firstPath, secondPath);
    List<Node> firstOnly = firstPath.stream().takeWhile(node -> node.id != common).toList();
    List<Node> secondOnly = secondPath.stream().takeWhile(node -> node.id != common).toList();
    boolean isReversed;
    if (firstMember.id == secondMember.id) {
      isReversed = OrderKeys.compare(first.key(), second.key(), nodes.sites) > 0;
    } else if (firstHost.id == secondHost.id) {
      isReversed = secondOnly.isEmpty();
    } else if (firstHost.id == common || secondHost.id == common) {
      isReversed = secondHost.id == common; // A text precedes the children of its host.
    } else {
      int[] firstKey = firstOnly.getLast().placement.key();
      isReversed =
          OrderKeys.compare(firstKey, secondOnly.getLast().placement.key(), nodes.sites) > 0;
    }
    List<Node> exclusive = new ArrayList<>(firstOnly);
    exclusive.addAll(secondOnly);
    if (firstOnly.isEmpty() || secondOnly.isEmpty()) {
      exclusive.add(firstOnly.isEmpty() ? firstMember : secondMember);
    }
    return new AnchorPair(firstHost, secondHost, isReversed, exclusive);
  }

  /** Returns the carriers of the text of {@code member}, innermost first. */
  public static List<Node> listCarriers(NodeSource nodes, Node member) {
    List<Node> path = listMembersUpToHost(nodes, member);
    for (Node parent = nodes.getParent(path.getLast());
        parent != null;
        parent = nodes.getParent(parent)) {
      path.add(parent);
    }
    return path;
  }

  private static List<Node> listMembersUpToHost(NodeSource nodes, Node member) {
    List<Node> path = new ArrayList<>(List.of(member));
    long host = Joins.findHost(nodes, member);
    if (host != member.id) {
      path.addAll(
          Joins.listMembers(nodes, nodes.getNode(host)).stream()
              .takeWhile(earlier -> earlier.id != member.id)
              .toList()
              .reversed());
    }
    return path;
  }

  /** Appends ancestors to both paths in turn. Returns the id of the innermost common node. */
  private static long extendToCommonCarrier(NodeSource nodes, List<Node> first, List<Node> second) {
    LongSet visitedIds = new LongOpenHashSet();
    for (int index = 0; ; index++) {
      for (List<Node> path : List.of(first, second)) {
        Node parent = index == path.size() ? nodes.getParent(path.getLast()) : null;
        if (parent != null) {
          path.add(parent);
        }
        if (index < path.size() && !visitedIds.add(path.get(index).id)) {
          return path.get(index).id;
        }
      }
    }
  }
}
