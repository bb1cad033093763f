package keel.core.edit;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;
import keel.core.Operation;
import keel.core.paragraph.TextMembers;
import keel.core.state.Entry;
import keel.core.state.EntryKind;
import keel.core.state.Node;
import keel.core.state.NodeSource;
import keel.core.state.NodeTable;
import keel.core.state.PackedIds;
import keel.core.table.SpanIds;
import keel.core.table.TableAttributes;
import keel.core.table.TableSource;
import keel.core.tree.ChildLists;
import org.jspecify.annotations.Nullable;

/** Finds the rows and entries whose slots the open transaction may have changed. */
final class ChangedSlots {
  /** The rows whose layout may have changed, in a parent that was and is visible. */
  final List<Node> rows = new ArrayList<>(0);

  /** The entries that are merged or in a row with records, and whose content may have changed. */
  final List<Node> entries = new ArrayList<>(0);

  /** Whether a row group or column declaration has changed. */
  boolean hasChangedParts;

  private final NodeTable nodes;
  private final NodeSource before;
  private final LongSet rowIds = new LongOpenHashSet(0);
  private final LongSet visitedIds = new LongOpenHashSet();
  private final LongSet textMemberIds = new LongOpenHashSet(0);

  ChangedSlots(NodeTable nodes, NodeSource before) {
    this.nodes = nodes;
    this.before = before;
    for (Node node : List.copyOf(nodes.getTouchedNodes())) {
      Node former = NodeTable.getBefore(node);
      if (former != null && node.state.isVisible()) {
        addEnclosingEntries(node);
      } else if (former != null && node.hasKind(EntryKind.TEXT_HEAD)) {
        addEnclosingEntries(findVisibleParent(nodes, node)); // A neighbour may show its text.
      }
      if (node.type.equals("row")) {
        if (hasChangedLayout(former, node)) {
          addRow(node);
        }
      } else if (TableSource.isEntry(node.type)) {
        if (hasChangedLayout(former, node)) {
          addRow(findVisibleParent(nodes, node));
          addRow(former == null ? null : findVisibleParent(before, former));
        }
      } else if (TableSource.isPart(node.type)) {
        hasChangedParts |= hasChangedLayout(former, node);
      } else if (former != null && !listColumnChanges(former).equals(listColumnChanges(node))) {
        addAllRows(node);
      }
    }
  }

  /**
   * A text is stored in its family, which is the only touched node. The part that shows it, or the
   * node that it is joined to, can be in any entry.
   */
  void addChangedTexts(List<Operation> operations) {
    boolean hasUnnamedTexts = false;
    for (Operation operation : operations) {
      switch (operation) {
        case Operation.Splice splice -> addTextHost(nodes.sites.pack(splice.node()));
        case Operation.AddMark mark -> addTextHost(nodes.sites.pack(mark.node()));
        case Operation.RemoveMark mark -> addTextHost(nodes.sites.pack(mark.node()));
        case Operation.Undo _,
            Operation.Revert _,
            Operation.Resolve _,
            Operation.ResolveText _,
            Operation.Replace _ ->
            hasUnnamedTexts = true;
        default -> {}
      }
    }
    if (hasUnnamedTexts) {
      for (Node family : List.copyOf(nodes.getTouchedNodes())) {
        Node former = NodeTable.getBefore(family);
        if (former != null
            && (former.hasKind(EntryKind.TEXT_BOUNDARY) || former.hasKind(EntryKind.JOIN))) {
          TextMembers.listChanged(former, family, nodes.sites).forEach(this::addTextHost);
        }
      }
    }
  }

  /** Adds the entries around the visible node that shows the text of {@code memberId}. */
  private void addTextHost(long memberId) {
    Node member = textMemberIds.add(memberId) ? nodes.findFetchedNode(memberId) : null;
    if (member == null) {
      return;
    }
    if (member.state.isVisible()) {
      addEnclosingEntries(member);
      return;
    }
    Node family = nodes.findFetchedNode(member.textFamily);
    for (Entry.Join join :
        family == null ? List.<Entry.Join>of() : family.<Entry.Join>getList(EntryKind.JOIN)) {
      Node target = join.member() == memberId ? nodes.findFetchedNode(join.family()) : null;
      if (target != null) {
        addTextHost(findMemberBefore(target, join.nextMember()));
      }
    }
  }

  /** Returns the last member of {@code family} if it has no {@code nextMember}. */
  private static long findMemberBefore(Node family, long nextMember) {
    long member = family.id;
    for (Entry.Boundary boundary : family.getBoundaries(EntryKind.TEXT_BOUNDARY)) {
      if (boundary.member() == nextMember) {
        break;
      }
      member = boundary.member();
    }
    return member;
  }

  private void addEnclosingEntries(@Nullable Node start) {
    for (Node node = start; node != null && visitedIds.add(node.id); node = nodes.getParent(node)) {
      Node row = TableSource.isEntry(node.type) ? findVisibleParent(nodes, node) : null;
      if (row != null
          && row.type.equals("row")
          && (SpanIds.mayBeSpan(node) || row.hasKind(EntryKind.SLOT))) {
        entries.add(node);
      }
    }
  }

  private void addAllRows(Node parent) {
    if (parent.state.isVisible()) {
      for (long id : ChildLists.getVisibleChildren(nodes, parent)) {
        Node child = nodes.getNode(id);
        if (TableSource.GROUP_TYPES.contains(child.type)) {
          addAllRows(child);
        } else {
          addRow(child);
        }
      }
    }
  }

  private void addRow(@Nullable Node row) {
    if (row == null || !row.type.equals("row") || !rowIds.add(row.id)) {
      return;
    }
    Node present = nodes.getNode(row.id);
    Node former = before.findVisibleNode(row.id);
    Node parent = present.state.isVisible() ? findVisibleParent(nodes, present) : null;
    Node formerParent = former == null ? null : findVisibleParent(before, former);
    if ((parent != null && before.findVisibleNode(parent.id) != null)
        || (formerParent != null && nodes.isVisible(formerParent.id))) {
      rows.add(present);
    }
  }

  /** Reads no node of the memory area that is not fetched. */
  private static @Nullable Node findVisibleParent(NodeSource source, Node node) {
    long family = node.placement.family();
    Node parent =
        family == PackedIds.NONE || source.findFetchedNode(family) == null
            ? null
            : source.getParent(node);
    return parent != null && parent.state.isVisible() ? parent : null;
  }

  private static boolean hasChangedLayout(@Nullable Node former, Node node) {
    return former == null
        || former.state != node.state
        || former.placement.id() != node.placement.id()
        || !former.getValues(EntryKind.ATTRIBUTE).equals(node.getValues(EntryKind.ATTRIBUTE));
  }

  private static List<Entry.Value> listColumnChanges(Node node) {
    return node.hasKind(EntryKind.ATTRIBUTE)
        ? node.getValues(EntryKind.ATTRIBUTE).stream()
            .filter(value -> TableAttributes.isColumnChange(value.name()))
            .toList()
        : List.of();
  }
}
