package keel.core.view;

import keel.core.NodeState;
import keel.core.conflict.ConflictFinder;
import keel.core.state.EntryKind;
import keel.core.state.Node;
import keel.core.state.SiteTable;

/** Finds the few nodes that are roots of the memory area or may have conflicts, without a walk. */
public final class RecordIndex {
  /** The node is in no child list; the index value is the family of its placement. */
  public static final int UNLISTED = 1;

  public static final int RETAINED = 2;
  public static final int MAY_HAVE_CONFLICT = 4;

  /** The node has a statement. */
  public static final int ANNOTATED = 8;

  private RecordIndex() {}

  public static int getFlags(Node node, SiteTable sites, int mask) {
    int flags = (node.isListed ? 0 : UNLISTED) | (node.state == NodeState.RETAINED ? RETAINED : 0);
    if ((mask & MAY_HAVE_CONFLICT) != 0 && ConflictFinder.mayHaveConflict(node, sites)) {
      flags |= MAY_HAVE_CONFLICT;
    }
    return (flags | (node.hasKind(EntryKind.STATEMENT) ? ANNOTATED : 0)) & mask;
  }
}
