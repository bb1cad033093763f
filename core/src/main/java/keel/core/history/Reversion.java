package keel.core.history;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import keel.core.Id;
import keel.core.Mark;
import keel.core.NodeView;
import keel.core.Operation;
import keel.core.Position;
import keel.core.state.Entry;
import keel.core.state.EntryKind;
import keel.core.state.Node;
import keel.core.state.NodeSource;
import keel.core.state.OrderKeys;
import keel.core.text.Words;
import keel.core.tree.NodeText;
import keel.core.tree.NodeViews;
import keel.core.tree.TextSlice;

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
   * Returns the operations, which are none if {@code fields} do not differ.
   *
   * @param revision names the text of this state, so that later typing is kept
   */
  public List<Operation> planOperations(Set<Field> fields, String revision) {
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
      planText(revision);
    }
    if (fields.contains(Field.LOCATION) && view.parent() != null) {
      planLocation();
    }
    return List.copyOf(operations);
  }

  private void planAttributes() {
    Set<String> names = new TreeSet<>(view.attributes().keySet());
    names.addAll(earlier.attributes().keySet());
    for (String name : names) {
      String value = earlier.attributes().get(name);
      if (!Objects.equals(value, view.attributes().get(name))) {
        operations.add(new Operation.SetAttribute(view.id(), name, value));
      }
    }
  }

  /** Replaces the whole words between the common prefix and suffix, and then all marks. */
  private void planText(String revision) {
    String from = view.text();
    String to = earlier.text();
    if (from.equals(to) && view.marks().equals(earlier.marks())) {
      return;
    }
    for (String type : new TreeSet<>(view.marks().stream().map(Mark::type).toList())) {
      operations.add(new Operation.RemoveMark(view.id(), 0, from.length(), type, revision));
    }
    if (!from.equals(to)) {
      int limit = Math.min(from.length(), to.length());
      int prefix = 0;
      while (prefix < limit && from.charAt(prefix) == to.charAt(prefix)) {
        prefix++;
      }
      while (prefix > 0 && !isWordEnd(from.charAt(prefix - 1))) {
        prefix--;
      }
      int suffix = 0;
      while (suffix < limit - prefix
          && from.charAt(from.length() - 1 - suffix) == to.charAt(to.length() - 1 - suffix)) {
        suffix++;
      }
      while (suffix > 0 && !isWordEnd(from.charAt(from.length() - suffix))) {
        suffix--;
      }
      String insert = to.substring(prefix, to.length() - suffix);
      operations.add(
          new Operation.Splice(
              view.id(), prefix, from.length() - suffix - prefix, insert, revision));
      for (String type : insert.isEmpty() ? Set.<String>of() : listStoredMarkTypes()) {
        operations.add(
            new Operation.RemoveMark(view.id(), prefix, prefix + insert.length(), type, null));
      }
    }
    for (Mark mark : earlier.marks()) {
      operations.add(new Operation.AddMark(view.id(), mark, null));
    }
  }

  /** A mark that covers no character of the node now can still cover an insertion. */
  private Set<String> listStoredMarkTypes() {
    Set<String> types = new TreeSet<>();
    for (TextSlice slice : NodeText.of(nodes, node).listSlices()) {
      slice.family().<Entry.Markup>getList(EntryKind.MARK).forEach(mark -> types.add(mark.type()));
    }
    return types;
  }

  private static boolean isWordEnd(char character) {
    return !Character.isSurrogate(character) && Words.isSeparator(character);
  }

  /** Places the node after the last present sibling that preceded its earlier position. */
  private void planLocation() {
    Entry.Placement placement = earlier.placement();
    Node parent = nodes.getOwner(placement);
    Id parentId = nodes.sites.unpack(parent.id);
    Position position = findPosition(parent, placement.key());
    if (!parentId.equals(view.parent())
        || !position.equals(findPosition(parent, node.placement.key()))
        || (node.hasDeleteMarker() && !earlier.isDeleted())) {
      operations.add(new Operation.Move(view.id(), parentId, position));
    }
  }

  private Position findPosition(Node parent, int[] key) {
    for (int index = parent.getChildCount() - 1; index >= 0; index--) {
      Node sibling = nodes.getNode(parent.getChild(index));
      if (sibling.id != node.id
          && sibling.state.isVisible() == parent.state.isVisible()
          && OrderKeys.compare(sibling.placement.key(), key, nodes.sites) < 0) {
        return new Position.After(nodes.sites.unpack(sibling.id));
      }
    }
    return Position.FIRST;
  }
}
