package keel.core.edit;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import keel.core.DocumentView;
import keel.core.Id;
import keel.core.Mark;
import keel.core.NodeView;
import keel.core.Operation;
import keel.core.conflict.RowCopies;
import keel.core.edit.context.EditContext;
import keel.core.state.Inverse;
import keel.core.state.Node;
import keel.core.table.VisibleCopies;
import keel.core.table.command.TableSummaries;
import org.jspecify.annotations.Nullable;

/**
 * Extends one revert in a deleted merged cell to the copy that replaces it. A text that the copy
 * still has is changed with its source. A copy that lacks any other change is reported as skipped.
 */
final class CopiedCellReverter {
  /** The deleted node {@code before} of {@code entry}, and the equal nodes of one {@code copy}. */
  private record Source(NodeView before, Id entry, Id copy, List<Id> equalNodes) {}

  private final EditContext edit;
  private final DocumentView view;
  private final List<Source> sources = new ArrayList<>();

  /** Reads the state before {@code inverses} are applied. */
  CopiedCellReverter(
      EditContext edit, DocumentView view, TableSummaries tables, List<Inverse> inverses) {
    this.edit = edit;
    this.view = view;
    VisibleCopies copies = new VisibleCopies(view, group -> tables.mayHaveCopies(view, group));
    LongSet visitedIds = new LongOpenHashSet(0);
    for (Inverse inverse : inverses) {
      Id entry = findDeletedEntry(edit.nodes.getNode(inverse.node()));
      if (entry != null && changesContent(inverse) && visitedIds.add(inverse.node())) {
        for (Id copy : copies.listCopies(entry)) {
          NodeView before = view.getNode(edit.sites.unpack(inverse.node()));
          sources.add(new Source(before, entry, copy, listEqualNodes(copy, before)));
        }
      }
    }
  }

  /** Call it after the inverses. */
  void updateCopies(Consumer<Operation> applier) {
    for (Source source : sources) { // A changed copy would no longer hide its redundant ones.
      if (isReplaced(source)) {
        new MergedCells(edit, view)
            .listImpliedChanges(new Operation.Delete(source.copy))
            .forEach(applier);
      }
    }
    for (Source source : sources) {
      if (isReplaced(source) && source.equalNodes.size() == 1) {
        copyText(source.before, source.equalNodes.getFirst(), applier);
      }
    }
  }

  /** Call it last. */
  void reportOutdatedCopies() {
    for (Source source : sources) {
      if (isReplaced(source) && isOutdated(source)) {
        edit.reportSkipped(edit.sites.pack(source.copy));
      }
    }
  }

  private boolean isReplaced(Source source) {
    return !isVisible(source.entry) && isVisible(source.copy);
  }

  private boolean isOutdated(Source source) {
    NodeView after = view.getNode(source.before.id());
    return hasEqualText(source.before, after)
        || !source.before.attributes().equals(after.attributes())
        || !listEqualNodes(source.copy, source.before).isEmpty()
        || listEqualNodes(source.copy, after).isEmpty();
  }

  private void copyText(NodeView before, Id target, Consumer<Operation> applier) {
    NodeView after = view.getNode(before.id());
    if (!hasEqualText(before, after) && hasEqualText(view.getNode(target), before)) {
      applier.accept(new Operation.Splice(target, 0, before.text().length(), after.text(), null));
      for (Mark mark : view.getNode(target).marks()) {
        applier.accept(new Operation.RemoveMark(target, mark.from(), mark.to(), mark.type(), null));
      }
      after.marks().forEach(mark -> applier.accept(new Operation.AddMark(target, mark, null)));
    }
  }

  private static boolean changesContent(Inverse inverse) {
    return !(inverse instanceof Inverse.RevertEntry
        || inverse instanceof Inverse.Skipped
        || NarrowedCells.isGuard(inverse));
  }

  private @Nullable Id findDeletedEntry(Node start) {
    Node node = start;
    for (int depth = 0;
        depth < RowCopies.MAX_DEPTH && node != null && !node.state.isVisible();
        depth++) {
      if (node.type.equals("entry")) {
        return edit.sites.unpack(node.id);
      }
      node = edit.nodes.getParent(node);
    }
    return null;
  }

  private List<Id> listEqualNodes(Id copy, NodeView expected) {
    List<Id> ids = new ArrayList<>();
    view.walkSubtree(
        copy,
        (node, _) -> {
          if (node.type().equals(expected.type()) && hasEqualText(node, expected)) {
            ids.add(node.id());
          }
          return true;
        });
    return ids;
  }

  private boolean isVisible(Id id) {
    return edit.getNode(id).state.isVisible();
  }

  private static boolean hasEqualText(NodeView first, NodeView second) {
    return first.text().equals(second.text()) && first.marks().equals(second.marks());
  }
}
