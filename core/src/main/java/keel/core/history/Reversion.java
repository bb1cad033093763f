package keel.core.history;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import keel.core.Id;
import keel.core.NodeState;
import keel.core.NodeView;
import keel.core.Operation;
import keel.core.Position;
import keel.core.paragraph.NodeViews;
import keel.core.state.Entry;
import keel.core.state.Node;
import keel.core.state.NodeSource;
import keel.core.state.OrderKeys;
import keel.core.state.PartKeys;
import keel.core.table.ColumnPins;
import keel.core.tree.Placements;
import org.jspecify.annotations.Nullable;

/** Plans the ordinary operations that return a node to an earlier version. Used by one thread. */
public final class Reversion {
  /** The parts of a node that can be brought back separately; the text includes its marks. */
  public enum Field {
    LABEL,
    TEXT,
    ATTRIBUTES,
    LOCATION
  }

  private final NodeSource nodes;
  private final Node node;
  private final NodeView view;
  private final NodeVersion earlier;
  private final List<Operation> operations = new ArrayList<>();

  Reversion(NodeSource nodes, Node node, NodeVersion earlier) {
    this.nodes = nodes;
    this.node = node;
    this.earlier = earlier;
    view = NodeViews.createView(nodes, node);
  }

  /**
   * Returns the operations, which are none if {@code fields} do not differ. An undone part is only
   * restored, and needs a second plan.
   *
   * @param revision names the text of this state, so that later typing is kept
   */
  public List<Operation> planOperations(Set<Field> fields, @Nullable String revision) {
    if (node.isUndonePart()) { // Its content is in another node, from which a restore splits it.
      return List.of(new Operation.Restore(view.id()));
    }
    operations.clear();
    if (fields.contains(Field.LABEL) && !view.label().equals(earlier.label())) {
      operations.add(new Operation.Relabel(view.id(), earlier.label()));
    }
    if (fields.contains(Field.ATTRIBUTES)) {
      planAttributes();
    }
    if (fields.contains(Field.TEXT)) {
      new TextReversion(nodes, node, earlier, operations).planText(revision);
    }
    if (fields.contains(Field.LOCATION) && view.parent() != null) {
      planLocation();
    }
    return List.copyOf(operations);
  }

  /** A deleted column stays deleted, as a row does, because its entries are other nodes. */
  private void planAttributes() {
    Set<String> names = new TreeSet<>(view.attributes().keySet());
    names.addAll(earlier.attributes().keySet());
    for (String name : names) {
      String value = earlier.attributes().get(name);
      if (!Objects.equals(value, view.attributes().get(name))
          && !(value == null && ColumnPins.isColumnDeletion(name))
          && !ColumnPins.isPin(name, earlier.attributes().keySet(), view.attributes().keySet())) {
        operations.add(new Operation.SetAttribute(view.id(), name, value));
      }
    }
  }

  /** Gives the node its earlier key. */
  private void planLocation() {
    Entry.Placement placement = FormatOneSplits.resolvePlacement(nodes, earlier.placement());
    Node parent = nodes.getOwner(placement);
    Id parentId = nodes.sites.unpack(parent.id);
    Position position = Placements.findPosition(nodes, node, placement);
    if (!parentId.equals(view.parent())
        || !position.equals(Placements.findPosition(nodes, node, node.placement))
        || needsEarlierKey(placement.key())
        || ((node.hasDeleteMarker() || !node.state.isVisible()) && !earlier.isDeleted())) {
      List<Long> key = OrderKeys.unpackKey(placement.key(), nodes.sites);
      operations.add(new Operation.Move(view.id(), parentId, position, key));
    }
  }

  /**
   * A node at its earlier index needs {@code key} too, as its siblings may return later. A key that
   * is anchored to a split is left out, as a move may replace it and list a conflict.
   */
  private boolean needsEarlierKey(int[] key) {
    return node.state == NodeState.LIVE
        && !Arrays.equals(key, node.placement.key())
        && PartKeys.listAnchors(key).isEmpty();
  }
}
