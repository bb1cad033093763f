package keel.core.edit;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import keel.core.DocumentView;
import keel.core.Id;
import keel.core.NodeView;
import keel.core.edit.context.EditContext;
import keel.core.state.Entry;
import keel.core.state.EntryKind;
import keel.core.state.Inverse;
import keel.core.state.Node;
import keel.core.state.NodeSource;
import keel.core.state.NodeTable;
import keel.core.table.EntryCopies;
import keel.core.table.SpanIds;
import keel.core.table.SpanRows;
import keel.core.table.SpanWitnesses;
import keel.core.table.TableAttributes;
import keel.core.table.TableSource;
import keel.core.table.VisibleCopies;
import keel.core.tree.ChildLists;

/**
 * Keeps an undo from giving rows or columns a value that a merged cell got after they had left it.
 * An edit that takes slots from a cell ends with a <i>guard</i>, which has the hash of its content.
 */
record NarrowedCells(EditContext edit, DocumentView view) {
  /** Call it after the last operation. No state keeps a guard; a revert reads it from the edit. */
  void recordGuards() {
    Set<NodeView> entries = new LinkedHashSet<>(0);
    for (Inverse inverse : edit.inverses) {
      if (inverse instanceof Inverse.RevertValues change) {
        addNarrowedEntries(change, entries);
      } else if (inverse instanceof Inverse.RevertDelete delete) {
        Node node = edit.nodes.getNode(delete.node());
        if (isRow(node) && !node.state.isVisible()) {
          entries.addAll(listEntriesAbove(node, _ -> true));
        }
      }
    }
    for (NodeView entry : entries) {
      long node = edit.sites.pack(entry.id());
      Entry.Value guard =
          new Entry.Value(
              edit.createId(),
              EntryKind.ATTRIBUTE,
              edit.timestamp,
              SpanWitnesses.GUARD,
              hashContent(entry));
      edit.insertEntry(node, guard);
      edit.removeEntry(node, guard.id());
      edit.inverses.add(new Inverse.RevertValues(node, List.of(), List.of(guard)));
    }
  }

  static boolean isGuard(Inverse inverse) {
    return inverse instanceof Inverse.RevertValues change
        && change.after().stream().anyMatch(SpanWitnesses::isGuard);
  }

  /** Returns whether the cell of {@code guard}, or a copy that replaces it, has other content. */
  boolean hasChangedContent(Inverse guard) {
    String hash = ((Inverse.RevertValues) guard).after().getFirst().value();
    NodeView entry = view.getNode(edit.sites.unpack(guard.node()));
    List<Id> shown =
        entry.state().isVisible()
            ? List.of(entry.id())
            : new VisibleCopies(view).listCopies(entry.id());
    return shown.stream().anyMatch(id -> !hashContent(view.getNode(id)).equals(hash));
  }

  private void addNarrowedEntries(Inverse.RevertValues change, Set<NodeView> entries) {
    Node node = edit.nodes.getNode(change.node());
    if (!(isRow(node) || TableSource.isEntry(node.type))
        || !node.state.isVisible()
        || (change.before().isEmpty() && change.after().isEmpty())) {
      return;
    }
    String name = (change.after().isEmpty() ? change.before() : change.after()).getFirst().name();
    String former = change.before().isEmpty() ? null : change.before().getFirst().value();
    if (!name.startsWith(TableAttributes.PREFIX) && !name.equals(TableAttributes.MORE_ROWS)) {
      return;
    }
    NodeView changed = view.getNode(edit.sites.unpack(node.id));
    if (!isRow(node)) {
      if (SpanWitnesses.hasLostSlots(changed, name, former)) {
        entries.add(changed);
      }
    } else if (!"false".equals(former)) {
      listEntriesAbove(node, spanId -> SpanRows.createNameFilter(spanId).test(name)).stream()
          .filter(entry -> !SpanRows.isNamedByRow(entry, changed))
          .forEach(entries::add);
    }
  }

  /** Returns the visible entries above {@code row} whose span it names, and that pass the test. */
  private List<NodeView> listEntriesAbove(Node row, Predicate<String> isSelectedSpan) {
    Set<String> spanIds = new HashSet<>(listNamedSpans(row));
    spanIds.removeIf(isSelectedSpan.negate());
    if (spanIds.isEmpty()) {
      return List.of();
    }
    List<NodeView> entries = new ArrayList<>();
    NodeSource before = edit.nodes.createSourceBeforeTransaction();
    for (Node above = before.findVisibleNode(row.id);
        above != null && !spanIds.isEmpty();
        above = ChildLists.findSibling(before, above, -1)) {
      for (long id : ChildLists.getVisibleChildren(before, above)) {
        NodeView entry = view.getNode(edit.sites.unpack(id));
        if (spanIds.remove(SpanIds.getSpanId(entry)) && entry.state().isVisible()) {
          entries.add(entry);
        }
      }
      spanIds.retainAll(listNamedSpans(edit.nodes.getNode(above.id)));
    }
    return entries;
  }

  /** The undo of a merge removes the attribute by which {@code row} named its span. */
  private List<String> listNamedSpans(Node row) {
    return Stream.of(row, NodeTable.getBefore(row))
        .filter(Objects::nonNull)
        .flatMap(state -> state.getValues(EntryKind.ATTRIBUTE).stream())
        .map(value -> SpanRows.parseSpanId(value.name()))
        .filter(Objects::nonNull)
        .toList();
  }

  private boolean isRow(Node node) {
    return node.type.equals("row") && edit.nodes.getParent(node) != null;
  }

  private String hashContent(NodeView entry) {
    return new EntryCopies(view, entry).hashContent(entry);
  }
}
