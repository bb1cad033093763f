package keel.core.edit;

import java.util.List;
import keel.core.DocumentView;
import keel.core.Id;
import keel.core.Operation;
import keel.core.state.EntryKind;
import keel.core.state.Node;
import keel.core.table.ImpliedChanges;

/** Finds the merged cell that an operation changes, without creating a view of any other node. */
record MergedCells(EditContext edit, DocumentView view) {
  /** Reaches the entry from a paragraph in a list in it. */
  static final int MAX_DEPTH = 4;

  List<Operation> listImpliedChanges(Operation operation) {
    Id id =
        switch (operation) {
          case Operation.Splice splice -> splice.node();
          case Operation.Replace replace -> replace.node();
          case Operation.Delete delete -> delete.node();
          case Operation.Move move -> move.node();
          case Operation.SetAttribute set when !set.name().startsWith("keel-") -> set.node();
          default -> null;
        };
    Node node = id == null ? null : edit.getNode(id);
    for (int depth = 0; depth < MAX_DEPTH && node != null && node.state.isVisible(); depth++) {
      if (node.type.equals("entry")
          && node.getValues(EntryKind.ATTRIBUTE).stream()
              .anyMatch(value -> ImpliedChanges.isMergeAttribute(value.name()))) {
        return ImpliedChanges.listChanges(view, edit.sites.unpack(node.id), operation);
      }
      node = edit.nodes.getParent(node);
    }
    return List.of();
  }
}
