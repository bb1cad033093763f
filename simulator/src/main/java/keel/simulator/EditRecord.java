package keel.simulator;

import java.util.BitSet;
import java.util.List;
import java.util.Set;
import keel.core.Edit;
import keel.core.Id;
import org.jspecify.annotations.Nullable;

/**
 * What the simulator saw of one edit at its author.
 *
 * @param index the position in the {@link Ledger}; sets of edits are sets of these indexes
 * @param key the idempotency key of the request
 * @param dependencies the edits that the author's peer showed before it
 * @param created the new nodes
 * @param moved the nodes that it moved, and that were live afterwards
 * @param removed the nodes that it deleted, or moved into the memory area
 * @param view the tree that its author saw
 * @param undone the edit that it undoes, if any
 */
record EditRecord(
    int index,
    Edit edit,
    String key,
    DiskRecord disk,
    BitSet dependencies,
    List<Id> created,
    List<Id> moved,
    Set<Id> removed,
    TreeView view,
    @Nullable Id undone) {}
