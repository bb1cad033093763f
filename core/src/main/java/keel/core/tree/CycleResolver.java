package keel.core.tree;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import keel.core.MalformedDataException;
import keel.core.NodeState;
import keel.core.state.Entry;
import keel.core.state.EntryKind;
import keel.core.state.EntryOrder;
import keel.core.state.Node;
import keel.core.state.NodeSource;
import keel.core.state.NodeTable;
import keel.core.state.OrderKeys;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the placement in effect. Every node starts on its first candidate; while there is a
 * cycle, the node on it with the latest candidate takes its next one. Cycles are disjoint, so the
 * order of visiting them does not matter.
 *
 * <p>By the same argument, a rejection stays valid until a member of its cycle changes its
 * candidates or its children's parent, or loses a rejection of its own. Only the changed nodes and
 * the rejections that depend on them start over, and a new cycle must pass through one of those.
 * The cost is their number times the depth.
 */
@SuppressWarnings("ReferenceEquality")
public final class CycleResolver {
  private final NodeTable nodes;
  private final TreeSummary summary;
  private final Consumer<Node> beforeRelocation;
  private final RejectionIndex rejections = new RejectionIndex();

  /** Calls {@code beforeRelocation} with a node whose placement is about to change. */
  CycleResolver(NodeTable nodes, TreeSummary summary, Consumer<Node> beforeRelocation) {
    this.nodes = nodes;
    this.summary = summary;
    this.beforeRelocation = beforeRelocation;
  }

  /**
   * Resolves after the nodes of {@code worklist} changed, and appends the others that it visits.
   */
  void resolve(List<Node> worklist) {
    if (!rejections.isCurrent(summary.rejectingNodes)) { // After a restart or a rollback.
      rejections.clear();
      for (long id : summary.rejectingNodes) {
        worklist.add(nodes.getNode(id));
      }
    }
    for (int index = 0; index < worklist.size(); index++) {
      Node node = worklist.get(index);
      setPlacement(node, Candidates.getFirst(node));
      LongArrayList dependents = rejections.removeNode(node.id);
      for (int dependent = 0; dependents != null && dependent < dependents.size(); dependent++) {
        worklist.add(nodes.getNode(dependents.getLong(dependent)));
      }
    }
    int firstStamp = nodes.createVisitStamp();
    int changedCount = worklist.size();
    for (int index = 0; index < worklist.size(); index++) {
      Node start = worklist.get(index);
      if (index < changedCount && isLeafUnderLiveParent(start)) {
        continue;
      }
      for (Node member = findCycle(start, firstStamp);
          member != null;
          member = findCycle(start, firstStamp)) {
        worklist.add(breakCycle(start, member));
      }
    }
    summary.rejectingNodes = rejections.getRejectingNodes();
  }

  /**
   * Such a node needs no walk. If it is on a cycle, the path from its parent consists of listed
   * nodes up to the next changed one, which therefore has a child and is walked.
   */
  private boolean isLeafUnderLiveParent(Node node) {
    Node parent = node.getChildCount() == 0 ? nodes.getParent(node) : null;
    return parent != null && parent.state == NodeState.LIVE && !parent.isPending;
  }

  private void setPlacement(Node node, Entry.Placement candidate) {
    if (candidate.id() != node.placement.id() || !candidate.hasSamePosition(node.placement)) {
      nodes.touch(node);
      beforeRelocation.accept(node);
      node.setPlacement(candidate);
    }
  }

  /**
   * Returns a node of the cycle that {@code start} leads to, or null if it leads to the root.
   * Stamps its path; a stamp above {@code firstStamp} from an earlier call means that a node is
   * rooted.
   */
  private @Nullable Node findCycle(Node start, int firstStamp) {
    int pathStamp = nodes.createVisitStamp();
    Node node = start;
    while (node != null && node.visitStamp <= firstStamp) {
      node.visitStamp = pathStamp;
      node = nodes.getParent(node);
    }
    return node != null && node.visitStamp == pathStamp ? node : null;
  }

  /**
   * Moves the latest node on the cycle of {@code member} to its next candidate, and returns it.
   * Clears the stamps of the path from {@code start}, which is not rooted.
   */
  private Node breakCycle(Node start, Node member) {
    for (Node node = start;
        node.visitStamp != 0;
        node = Objects.requireNonNull(nodes.getParent(node))) {
      node.visitStamp = 0;
    }
    Node loser = findLatest(nodes, member);
    Node node = member;
    do {
      rejections.addMember(loser.id, node.id);
      node = Objects.requireNonNull(nodes.getParent(node));
    } while (node != member);
    setPlacement(loser, Candidates.getNext(loser, loser.placement));
    return loser;
  }

  /** Returns the node with the latest candidate on the cycle of {@code member}. */
  public static Node findLatest(NodeSource nodes, Node member) {
    Node latest = null;
    Node node = member;
    do {
      Entry.Placement candidate = node.placement;
      if (candidate.kind() != EntryKind.INITIAL
          && (latest == null || comparePriorities(nodes, candidate, latest.placement) > 0)) {
        latest = node;
      }
      node = Objects.requireNonNull(nodes.getParent(node));
    } while (node != member);
    if (latest == null) {
      throw new MalformedDataException(
          "initial placements form a cycle at " + nodes.sites.unpack(member.id));
    }
    return latest;
  }

  /** The parts of one node can share a target; the later part then counts as the later move. */
  private static int comparePriorities(
      NodeSource nodes, Entry.Placement first, Entry.Placement second) {
    int result =
        new EntryOrder(nodes.sites)
            .compareTimes(
                first.moveTimestamp(), first.moveId(), second.moveTimestamp(), second.moveId());
    return result != 0 ? result : OrderKeys.compare(first.key(), second.key(), nodes.sites);
  }
}
