package keel.core.conflict;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import keel.core.conflict.ConditionPath.Change;
import keel.core.state.Entry;
import keel.core.state.EntryKind;
import keel.core.state.KeyRange;
import keel.core.state.Node;
import keel.core.state.NodeSource;
import keel.core.state.PackedIds;
import keel.core.table.TableSource;
import org.jspecify.annotations.Nullable;

/**
 * The rule for conditions. The <i>witnesses</i> of an {@link Arrival} are its own records, and the
 * changes on its path that saw it there. It is a conflict if its latest witnesses saw other
 * conditions than the present ones, and either its path has a change that no witness has seen, or
 * none of them has seen it under its present ancestors. An edit without a record saw no condition.
 */
final class Witnesses {
  /** {@code change} is null if the edit that changed the conditions has no record on the path. */
  record Mismatch(@Nullable Change change) {
    long getCause() {
      return change == null ? PackedIds.NONE : change.record().origin();
    }
  }

  /** {@code depth} is that of the lowest node whose conditions the record has. */
  private record Witness(
      ConditionRecord record, int depth, int seenHash, boolean seesPresentConditions) {}

  private final NodeSource nodes;
  private final Arrival arrival;
  private final ConditionPath path;

  /** Of the present conditions. */
  private final int hash;

  private final List<Witness> witnesses = new ArrayList<>(2);
  private final List<Change> unseenChanges = new ArrayList<>(0);

  /** Reads only the nodes of {@code path}, which is that of the arrival's text. */
  Witnesses(NodeSource nodes, Arrival arrival, ConditionPath path) {
    this.nodes = nodes;
    this.arrival = arrival;
    this.path = path;
    // The conditions of a node apply wherever it is put.
    boolean isPosition = arrival.kind() == Arrival.Kind.POSITION;
    int depth = isPosition ? path.depth - 1 : path.depth;
    hash = isPosition ? path.getParentHash() : path.hash;
    for (ConditionRecord record : arrival.records()) {
      int seenHash = isPosition ? record.parentHash() : record.hash();
      witnesses.add(new Witness(record, depth, seenHash, seenHash == hash));
    }
    for (Change change : path.changes) {
      if (change.path().depth <= depth) {
        unseenChanges.add(change);
      }
    }
    unseenChanges.stream()
        .filter(change -> hasSeenArrival(change, _ -> false))
        .forEach(this::addWitness);
    unseenChanges.removeIf(
        change -> witnesses.stream().anyMatch(each -> each.record.coversRecord(change.record())));
  }

  /** Returns true only if there is no mismatch. */
  boolean areSufficient() {
    return unseenChanges.isEmpty() && !hasUnrecordedChange();
  }

  /** Also reads the former positions of the nodes that have moved concurrently with a change. */
  List<Mismatch> listMismatches() {
    List<Mismatch> mismatches = new ArrayList<>(0);
    if (areSufficient() || isEmptyEntry()) {
      return mismatches;
    }
    for (Change change : List.copyOf(unseenChanges)) {
      if (hasSeenArrival(change, new SeenPositions(nodes, change)::wasInside)) {
        addWitness(change);
        // Its author may have seen the content outside the node of a lower change.
        unseenChanges.removeIf(
            other ->
                other.path().depth <= change.path().depth
                    && change.record().coversRecord(other.record()));
      }
    }
    for (Change change : unseenChanges) {
      boolean isOfJoinedNode =
          arrival.kind() == Arrival.Kind.JOIN && change.holder().id == arrival.node().id;
      if (isOfJoinedNode ? change.isOverriddenByHost() : hasOtherConditions(change.path().depth)) {
        mismatches.add(new Mismatch(change));
      }
    }
    if (mismatches.isEmpty() && hasUnrecordedChange()) {
      mismatches.add(new Mismatch(null));
    }
    return mismatches;
  }

  private void addWitness(Change change) {
    ConditionRecord record = change.record();
    witnesses.add(
        new Witness(
            record, change.path().depth, record.hash(), record.hash() == change.path().hash));
  }

  /**
   * Returns the hash of the whole path that all witnesses saw, if they agree on one. Call it after
   * {@link #listMismatches}.
   */
  int getSeenHash() {
    int seenHash = witnesses.isEmpty() ? 0 : witnesses.getFirst().seenHash;
    int depth = arrival.kind() == Arrival.Kind.POSITION ? path.depth - 1 : path.depth;
    return hash == path.hash
            && seenHash != hash
            && arrival.kind() != Arrival.Kind.JOIN
            && witnesses.stream().allMatch(each -> each.depth == depth && each.seenHash == seenHash)
        ? seenHash
        : ConditionRecord.UNKNOWN_HASH;
  }

  /**
   * A context can cover content that its author saw outside the subtree, so each node between the
   * two must have been inside too, or have been put there by someone who had seen {@code change}.
   */
  private boolean hasSeenArrival(Change change, Predicate<Node> wasInside) {
    if (!arrival.isCoveredBy(change.record())
        && !(arrival.isWholeNode() && wasInside.test(arrival.node()))) {
      return false;
    }
    if (arrival.kind() == Arrival.Kind.WORDS
        && change.path().depth == path.depth
        && hasSeenUndoneSplit(change.record())) {
      return false;
    }
    List<Node> carriers = new ArrayList<>();
    if (arrival.node().id != path.node.id && arrival.node().id != change.holder().id) {
      carriers.add(arrival.node());
    }
    for (ConditionPath step = path;
        step != null && step.depth > change.path().depth;
        step = step.parent) {
      carriers.add(step.node);
    }
    for (Node carrier : carriers) {
      Arrival position = Arrival.ofPosition(nodes, carrier);
      if (!position.isCoveredBy(change.record())
          && !position.isAfter(change.record())
          && !wasInside.test(carrier)) {
        return false;
      }
    }
    return true;
  }

  /** A context covers the words of the next part too, which a concurrent undo can bring back. */
  private boolean hasSeenUndoneSplit(ConditionRecord change) {
    Node family = nodes.getTextFamily(arrival.node());
    return family.<Entry.Withdrawal>getList(EntryKind.WITHDRAWAL).stream()
        .anyMatch(
            undo ->
                undo.entryKind() == EntryKind.TEXT_BOUNDARY
                    && undo.reference() != arrival.node().id
                    && change.coversId(undo.entryId())
                    && !change.coversId(undo.id())
                    && KeyRange.findOwner(family, EntryKind.TEXT_BOUNDARY, undo.key(), nodes.sites)
                        == arrival.node().id);
  }

  /** A concurrent move or split can take content from under the change that its author saw. */
  private boolean hasUnrecordedChange() {
    if (arrival.records().isEmpty()) {
      return false;
    }
    return witnesses.size() == arrival.records().size()
        ? hasOtherConditions(0)
        : arrival.kind() == Arrival.Kind.WORDS
            && witnesses.stream()
                .allMatch(
                    each ->
                        each.depth == path.depth
                            && each.record.parentHash() != path.getParentHash());
  }

  /** A column command inserts an empty entry into each row. */
  private boolean isEmptyEntry() {
    Node node = arrival.node();
    return TableSource.isEntry(node.type)
        && node.getChildCount() == 0
        && !OrderDetector.hasContent(nodes, node);
  }

  /** A witness above {@code minDepth} says nothing about the conditions at that depth. */
  private boolean hasOtherConditions(int minDepth) {
    List<Witness> deep = witnesses.stream().filter(each -> each.depth >= minDepth).toList();
    return deep.isEmpty()
        ? hash != 0
        : deep.stream()
            .anyMatch(
                witness ->
                    !witness.seesPresentConditions
                        && deep.stream().noneMatch(other -> supersedes(other, witness)));
  }

  private boolean supersedes(Witness later, Witness earlier) {
    return later.record.kind() == ConditionRecord.Kind.CHANGE
        && later.record.origin() != earlier.record.origin()
        && (later.record.coversRecord(earlier.record)
            || earlier.record.kind() == ConditionRecord.Kind.TYPING);
  }
}
