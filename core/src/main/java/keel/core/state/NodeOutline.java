package keel.core.state;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import keel.core.NodeState;

/**
 * What a walk of a subtree needs of an uncached node. It is read from the record without creating
 * the node, and one instance is reused for all nodes of a walk.
 */
public final class NodeOutline {
  /** How much of a record is read; each includes the earlier ones. */
  public enum Detail {
    /** Only the type, the state and the pin. */
    STATE,
    /** All but the runs in {@link #contentIds}. */
    STRUCTURE,
    CONTENT
  }

  /** The kinds of entries that rule {@link #isPlain} out. */
  public static final long NON_PLAIN_MASK =
      EntryKind.DELETE.getMask()
          | EntryKind.SKIP.getMask()
          | EntryKind.UNDO.getMask()
          | EntryKind.JOIN.getMask()
          | EntryKind.JOIN_MARKER.getMask();

  public long id;
  public String type = "";
  public NodeState state = NodeState.DELETED;
  public boolean isPinned;
  public boolean mayHaveLateEdit;

  /**
   * Whether the node's first placement is in effect, it has no delete, skip or undo marker and no
   * join, and it is not split off. The deletions that reach its parent then reach it if they cover
   * {@link #moveIds}, and its state affects no other record.
   */
  public boolean isPlain;

  /** The id of the placement in effect. */
  public long placementId;

  /** The ids of the targets and origins. */
  public final LongArrayList moveIds = new LongArrayList();

  /** The ids of the other entries and the {@link Run#forEachId ids} of each run. */
  public final LongArrayList contentIds = new LongArrayList();

  /** The listed children, in order. */
  public final LongArrayList children = new LongArrayList();

  /** Replaces {@link #state} and {@link #isPinned}. */
  public void setState(OverlayState newState) {
    state = newState.getNodeState();
    isPinned = newState == OverlayState.PINNED;
  }
}
