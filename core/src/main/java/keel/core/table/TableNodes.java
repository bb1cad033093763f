package keel.core.table;

import java.util.List;
import keel.core.DocumentView;
import keel.core.Id;
import keel.core.MergeRules;
import keel.core.NodeView;

/** The methods of {@link DocumentView} that a table is read with. */
public interface TableNodes {
  NodeView getNode(Id id);

  List<Id> getChildren(Id id);

  List<Id> getRestorableChildren(Id id);

  MergeRules getRules();

  /** Returns the column numbers in {@code row} that unpinned entries of omitted rows span to. */
  default List<Integer> listColumnsOfOmittedSpans(Id row) {
    return List.of();
  }

  /** The nodes of a whole document. */
  record OfDocument(DocumentView document) implements TableNodes {
    @Override
    public NodeView getNode(Id id) {
      return document.getNode(id);
    }

    @Override
    public List<Id> getChildren(Id id) {
      return document.getChildren(id);
    }

    @Override
    public List<Id> getRestorableChildren(Id id) {
      return document.getRestorableChildren(id);
    }

    @Override
    public MergeRules getRules() {
      return document.getRules();
    }
  }
}
