package keel.core.event;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import keel.core.Id;
import keel.core.Mark;
import keel.core.NodeState;
import keel.core.TreeChange;
import keel.core.paragraph.NodeText;
import keel.core.paragraph.NodeViews;
import keel.core.paragraph.TextDifference;
import keel.core.paragraph.TextMembers;
import keel.core.paragraph.TextResolution;
import keel.core.state.EntryKind;
import keel.core.state.Node;
import keel.core.state.NodeSource;
import keel.core.state.NodeTable;
import keel.core.state.OrderKeys;
import keel.core.state.SiteTable;
import keel.core.tree.ChildLists;
import keel.core.tree.Joins;

/**
 * Turns the open transaction into plain operations on the visible tree, at this peer's indexes. An
 * operation that lost yields nothing; a rejected move or a retained ancestor yields the moves and
 * inserts that compensate for it.
 *
 * <p>Nodes are positioned from the root down, so no intermediate tree has a cycle, and subtrees are
 * deleted last, after their survivors have left.
 */
public final class ExecutedForm {
  /** Names the current text of a node, so that a client can edit against it. */
  public interface RevisionIssuer {
    String issueRevision(NodeText text);
  }

  private record Arrival(Node node, Node parent, int depth) {}

  private final NodeTable after;
  private final NodeSource before;
  private final SiteTable sites;
  private final RevisionIssuer revisions;
  private final List<TreeChange> changes = new ArrayList<>();

  /** The child lists that a client holds after the changes so far. */
  private final Long2ObjectOpenHashMap<ClientChildList> clientChildren =
      new Long2ObjectOpenHashMap<>();

  private final LongSet comparedFamilies = new LongOpenHashSet(0);
  private final LongSet comparedHosts = new LongOpenHashSet(0);

  private ExecutedForm(NodeTable nodes, RevisionIssuer revisions) {
    this.after = nodes;
    this.before = nodes.createSourceBeforeTransaction();
    this.sites = nodes.sites;
    this.revisions = revisions;
  }

  /** Returns the executed form of the open transaction of {@code nodes}, which is resolved. */
  public static List<TreeChange> compute(NodeTable nodes, RevisionIssuer revisions) {
    return nodes.queryFrozen(() -> listChanges(nodes, revisions));
  }

  private static List<TreeChange> listChanges(NodeTable nodes, RevisionIssuer revisions) {
    ExecutedForm form = new ExecutedForm(nodes, revisions);
    // Loading a node with a pending state touches it. A deleted one needs no change of its own.
    nodes.pendingStates.listLiveNodes().forEach(nodes::getNode);
    LongArrayList uncachedDeletes = form.collectChangedChildren();
    List<Node> touchedNodes = List.copyOf(nodes.getTouchedNodes());
    uncachedDeletes.removeIf(id -> !nodes.pendingStates.contains(id));
    form.addArrivals(touchedNodes);
    for (Node node : touchedNodes) {
      Node old = NodeTable.getBefore(node);
      if (old != null) {
        form.addTextChanges(old, node);
        if (old.state.isVisible() && node.state.isVisible()) {
          form.addValueChanges(old, node);
        } else if (old.state.isVisible()
            && nodes.getNode(form.before.getOwner(old.placement).id).state.isVisible()) {
          form.changes.add(new TreeChange.Delete(nodes.sites.unpack(node.id)));
        }
      }
    }
    uncachedDeletes.forEach(id -> form.changes.add(new TreeChange.Delete(nodes.sites.unpack(id))));
    return form.changes;
  }

  /**
   * Touches the children that a split or its undo has given a new parent. Returns the formerly
   * visible children of the retained nodes, which may have been deleted without being touched.
   */
  private LongArrayList collectChangedChildren() {
    LongArrayList formerChildren = new LongArrayList();
    List<Node> touchedNodes = after.getTouchedNodes();
    for (int index = 0; index < touchedNodes.size(); index++) {
      Node node = touchedNodes.get(index);
      Node old = NodeTable.getBefore(node);
      if (node.childFamily != node.id
          && (old == null || old.isUndonePart() != node.isUndonePart())) {
        Node parent = old != null && node.isUndonePart() ? old : node;
        for (int child = 0; child < parent.getChildCount(); child++) {
          after.touch(after.getNode(parent.getChild(child)));
        }
      } else if (old != null
          && old.state.isVisible()
          && node.state == NodeState.RETAINED
          && !after.pendingStates.isEmpty()) {
        formerChildren.addAll(ChildLists.getVisibleChildren(before, old));
      }
    }
    return formerChildren;
  }

  private void addArrivals(List<Node> touchedNodes) {
    List<Arrival> arrivals = findArrivals(touchedNodes);
    arrivals.sort(
        Comparator.comparingInt(Arrival::depth)
            .thenComparingLong(arrival -> arrival.parent().id)
            .thenComparing(
                arrival -> arrival.node().placement.key(),
                (first, second) -> OrderKeys.compare(first, second, sites))
            .thenComparing(arrival -> sites.unpack(arrival.node().id)));
    for (Arrival arrival : arrivals) {
      Node node = arrival.node();
      Node old = before.findVisibleNode(node.id);
      if (old != null) {
        getClientChildren(before.getOwner(old.placement).id).removeChild(node.id);
      }
      long parent = arrival.parent().id;
      int index = getClientChildren(parent).addChild(node.id);
      changes.add(
          old == null
              ? createInsert(node, index)
              : new TreeChange.Move(sites.unpack(node.id), sites.unpack(parent), index));
    }
  }

  private List<Arrival> findArrivals(List<Node> touchedNodes) {
    List<Arrival> arrivals = new ArrayList<>();
    for (Node node : touchedNodes) {
      if (!node.state.isVisible()) {
        continue;
      }
      Node parent = after.getParent(node);
      Node old = before.findVisibleNode(node.id);
      if (parent == null) {
        if (old == null) {
          changes.add(createInsert(node, 0));
        }
      } else if (old == null
          || !Arrays.equals(old.placement.key(), node.placement.key())
          || before.getOwner(old.placement).id != parent.id) {
        int depth = 0;
        for (Node ancestor = parent; ancestor != null; ancestor = after.getParent(ancestor)) {
          depth++;
        }
        arrivals.add(new Arrival(node, parent, depth));
      }
    }
    return arrivals;
  }

  private TreeChange createInsert(Node node, int index) {
    return new TreeChange.Insert(
        NodeViews.createView(after, node),
        index,
        revisions.issueRevision(NodeText.of(after, node)));
  }

  private ClientChildList getClientChildren(long parent) {
    return clientChildren.computeIfAbsent(parent, _ -> new ClientChildList(before, after, parent));
  }

  private void addValueChanges(Node old, Node node) {
    Id id = sites.unpack(node.id);
    if (old.state != node.state) {
      changes.add(new TreeChange.SetState(id, node.state));
    }
    String label = NodeViews.getLabel(node);
    if (!label.equals(NodeViews.getLabel(old))) {
      changes.add(new TreeChange.Relabel(id, label));
    }
    Map<String, String> oldAttributes = NodeViews.getAttributes(old);
    Map<String, String> attributes = NodeViews.getAttributes(node);
    for (String name : oldAttributes.keySet()) {
      if (!attributes.containsKey(name)) {
        changes.add(new TreeChange.SetAttribute(id, name, null));
      }
    }
    attributes.forEach(
        (name, value) -> {
          if (!value.equals(oldAttributes.get(name))) {
            changes.add(new TreeChange.SetAttribute(id, name, value));
          }
        });
  }

  /** A merge can change the text of any family that is connected to that of {@code node}. */
  private void addTextChanges(Node old, Node node) {
    boolean hasJoin = Joins.hasJoinInFamily(after, node);
    if (hasJoin) {
      addMemberChanges(node.id); // Its state decides whether it is joined.
    }
    if ((hasJoin
            || (node.textFamily == node.id
                && (old.text.length() > 0
                    || node.text.length() > 0
                    || node.hasKind(EntryKind.TEXT_HEAD))))
        && !comparedFamilies.contains(node.textFamily)) {
      Long2ObjectOpenHashMap<Node> oldFamilies = new Long2ObjectOpenHashMap<>(2);
      for (Node family : TextResolution.of(after, after.getTextFamily(node)).listFamilies()) {
        comparedFamilies.add(family.id);
        Node stored = before.findNode(family.id);
        if (stored == null) {
          continue;
        }
        if (!oldFamilies.containsKey(family.id)) {
          TextResolution.of(before, stored)
              .listFamilies()
              .forEach(each -> oldFamilies.put(each.id, each));
        }
        TextMembers.listChanged(oldFamilies.get(family.id), family, sites)
            .forEach(this::addMemberChanges);
      }
    }
  }

  private void addMemberChanges(long member) {
    addHostChanges(Joins.findHost(before, member));
    addHostChanges(Joins.findHost(after, member));
  }

  private void addHostChanges(long host) {
    if (comparedHosts.add(host)) {
      addShownTextChanges(host);
    }
  }

  private void addShownTextChanges(long id) {
    Node old = before.findVisibleNode(id);
    Node node = after.findVisibleNode(id);
    if (old == null || node == null) {
      return;
    }
    NodeText oldText = NodeText.of(before, old);
    NodeText text = NodeText.of(after, node);
    List<TextDifference> splices = oldText.computeSplices(text, sites);
    String revision = "";
    if (!splices.isEmpty()) {
      revisions.issueRevision(oldText); // A client may be typing against it.
      revision = revisions.issueRevision(text);
    }
    for (TextDifference splice : splices) {
      String inserted = text.substring(splice.newIndex(), splice.newIndex() + splice.insertCount());
      changes.add(
          new TreeChange.Splice(
              sites.unpack(id), splice.newIndex(), splice.deleteCount(), inserted, revision));
    }
    List<Mark> marks = text.getMarks(sites);
    if (!marks.equals(oldText.getMarks(sites))) {
      changes.add(new TreeChange.SetMarks(sites.unpack(id), marks));
    }
  }
}
