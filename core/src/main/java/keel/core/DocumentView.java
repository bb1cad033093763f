package keel.core;

import java.util.List;

/**
 * Read access to a manual. A method that takes an id throws {@link InvalidOperationException} if
 * the id is unknown. Reading the memory area may throw {@link ArchiveUnavailableException}.
 */
public interface DocumentView {
  /** Receives the nodes of a subtree in document order. */
  interface Visitor {
    /** Returns whether to visit the children of {@code node}; the first node has depth 0. */
    boolean enterNode(NodeView node, int depth);

    /** Follows {@link #enterNode} and the node's children. */
    default void leaveNode(NodeView node, int depth) {}
  }

  /** Receives each node with what {@link #getValueConflicts} returns for it. */
  interface ConflictVisitor {
    void visitNode(NodeView node, List<Conflict> valueConflicts);
  }

  Id getRootId();

  NodeView getNode(Id id);

  /** Returns the visible children of a visible node, or the children of a deleted node. */
  List<Id> getChildren(Id id);

  /** Returns the children that are visible, or would be after a restore of {@code id}. */
  List<Id> getRestorableChildren(Id id);

  /** Returns all children in order, with the joined ones and the deleted ones that are fetched. */
  List<Id> getAllChildren(Id id);

  /**
   * As {@link #getAllChildren}, without the childless joined nodes, whose hosts show all their
   * content.
   */
  List<Id> getContentChildren(Id id);

  /** Returns the node that shows the text of {@code id}: itself, unless it is joined. */
  Id findTextHost(Id id);

  /** Visits {@code id} and its descendants under {@link #getChildren}, at any depth. */
  void walkSubtree(Id id, Visitor visitor);

  /** Returns the deleted nodes whose parent is visible, in ascending order of id. */
  List<Id> listMemoryRoots();

  /** Returns the open conflicts that name {@code id}. */
  List<Conflict> getConflicts(Id id);

  /**
   * Returns the open conflicts over the label, attributes or text of a visible node. Needs no
   * archive.
   */
  List<Conflict> getValueConflicts(Id id);

  /** As {@link #walkSubtree}, and reads no node a second time for its conflicts. */
  void walkWithConflicts(Id id, ConflictVisitor visitor);

  /** Returns all open conflicts, in ascending order of node id. */
  List<Conflict> listConflicts();

  Version getVersion();

  MergeRules getRules();

  /** Returns the number of visible nodes, in constant time. */
  int getNodeCount();

  /** Returns a hash of the derived tree, memory area included, in constant time. */
  long getTreeHash();
}
