package keel.core;

import java.util.List;

/** Plans operations from the content that a node has when an edit reaches it. */
public interface NodePlanner {
  List<Operation> planOperations(NodeView node);
}
