package keel.simulator;

import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import keel.core.Id;
import keel.core.NodeState;
import keel.core.document.Document;

/** Checks each state that a peer shows against the {@link Ledger} and against the other peers. */
final class SafetyChecker {
  /** The edits that a peer shows, and its tree. */
  record Observation(BitSet edits, TreeView tree, long treeHash) {}

  private final Consumer<Branch> branchCounter;
  private final Ledger ledger;
  private final Map<BitSet, Observation> firstObservations = new HashMap<>();

  SafetyChecker(Consumer<Branch> branchCounter, Ledger ledger) {
    this.branchCounter = branchCounter;
    this.ledger = ledger;
  }

  /**
   * Checks a state.
   *
   * @param previous the edits that the same process showed before
   */
  Observation checkState(Document document, TreeView tree, BitSet previous, DiskRecord disk) {
    BitSet edits = ledger.selectEdits(document.getVersion());
    if (!Ledger.subtract(previous, edits).isEmpty()) {
      throw new Violation("P1", "edits " + Ledger.subtract(previous, edits) + " have vanished");
    }
    for (EditRecord record : ledger.listRecords(Ledger.subtract(edits, previous))) {
      BitSet missing = Ledger.subtract(record.dependencies(), edits);
      if (!missing.isEmpty()) {
        throw new Violation("P3", "edit " + record.index() + " is shown before " + missing);
      }
      if (!record.disk().equals(disk) && !record.disk().copiedEarly.get(record.index())) {
        // An edit that has left its author must be durable there.
        record.disk().addPromise(record);
      }
    }
    if (!document.isComplete()) {
      throw new Violation("P2", "a state lacks effects of its edits " + edits);
    }
    Observation observation = new Observation(edits, tree, document.getTreeHash());
    Observation first = firstObservations.putIfAbsent(edits, observation);
    if (first != null) {
      if (first.treeHash != observation.treeHash || !first.tree.isEquivalent(tree)) {
        throw new Violation("P2", "two peers show different trees for the edits " + edits);
      }
      return first;
    }
    checkTree(tree, ledger.listRecords(edits));
    return observation;
  }

  private static void checkCreatedNodes(TreeView tree, EditRecord record) {
    for (Id node : record.created()) {
      if (!tree.nodesById().containsKey(node)) {
        throw new Violation("P4", "node " + node + " of edit " + record.index() + " is lost");
      }
    }
  }

  private void checkTree(TreeView tree, List<EditRecord> records) {
    for (EditRecord record : records) {
      checkCreatedNodes(tree, record);
      for (Id node : record.moved()) {
        if (!tree.isVisible(node)) {
          checkRemoval(node, record, records);
        }
      }
    }
    if (tree.nodes().stream().anyMatch(node -> node.state() == NodeState.RETAINED)) {
      branchCounter.accept(Branch.NODE_RETAINED);
    }
  }

  /**
   * Requires an edit that undoes {@code move}, or has seen it and deleted {@code node} or an
   * ancestor in which its author saw it.
   */
  private void checkRemoval(Id node, EditRecord move, List<EditRecord> records) {
    for (EditRecord record : records) {
      if (move.edit().getId().equals(record.undone())) {
        return;
      }
      if (record.index() == move.index() || record.dependencies().get(move.index())) {
        if (hasRemoved(record, node)) {
          return;
        }
      }
    }
    throw new Violation(
        "P6", node + " is deleted, but nobody deleted it after its move in edit " + move.index());
  }

  /** An author who did not see {@code node} split off removed it with the node that held it. */
  private boolean hasRemoved(EditRecord record, Id node) {
    return record.removed().contains(node)
        || (!record.view().isVisible(node)
            && !ledger.getLineage(node).equals(node)
            && record.removed().stream()
                .map(ledger::getLineage)
                .anyMatch(ledger.getLineage(node)::equals));
  }
}
