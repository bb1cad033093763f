package keel.testkit.checker.rules;

import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import keel.testkit.checker.history.EditRecord;
import keel.testkit.checker.history.EditRecord.Outcome;
import keel.testkit.checker.history.Fault;
import keel.testkit.checker.history.History.Race;
import keel.testkit.checker.history.Intent;
import keel.testkit.checker.history.Snapshot;
import keel.testkit.checker.rules.Verdict.Rule;

/**
 * Checks one export. The tokens in its texts and conflicts tell which edits the peer had applied;
 * everything else in it must follow from exactly those edits. Owned by one thread at a time.
 */
final class SnapshotRules {
  private final EditIndex index;
  private final Snapshot snapshot;
  private final Verdict verdict;
  private final BitSet typedTokens = new BitSet();
  private final BitSet disputedTokens = new BitSet();
  private final BitSet appliedTokens = new BitSet();
  private final List<EditRecord> appliedEdits;

  SnapshotRules(EditIndex index, Snapshot snapshot, Verdict verdict) {
    this.index = index;
    this.snapshot = snapshot;
    this.verdict = verdict;
    for (int token : snapshot.texts().shownTokens()) {
      if (typedTokens.get(token)) {
        report(Rule.NO_EXTRA_EDIT, "has token " + token + " twice");
      }
      typedTokens.set(token);
    }
    Arrays.stream(snapshot.texts().disputedTokens()).forEach(disputedTokens::set);
    appliedTokens.or(typedTokens);
    appliedTokens.or(disputedTokens);
    // An edit erases only lower tokens, so one descending pass follows every chain of erasures.
    for (int token = appliedTokens.length() - 1;
        token >= 0;
        token = appliedTokens.previousSetBit(token - 1)) {
      EditRecord edit = index.findEdit(token);
      if (edit == null || edit.outcome() == Outcome.REJECTED) {
        report(Rule.NO_EXTRA_EDIT, "has token " + token + ", which was rejected or never sent");
      } else if (edit.intent().kind() != Intent.Kind.RELABEL) {
        edit.intent().supersededTokens().forEach(erased -> addErasedToken(erased, edit));
      }
    }
    appliedEdits =
        index.history.edits().stream().filter(edit -> appliedTokens.get(edit.token())).toList();
  }

  Snapshot getSnapshot() {
    return snapshot;
  }

  BitSet getAppliedTokens() {
    return appliedTokens;
  }

  /**
   * Applies the rules, and returns the acknowledged tokens that are absent for a permitted reason.
   *
   * @param witnessMillis for each token, when a peer that never forgot it was first seen to show it
   */
  BitSet checkSnapshot(Map<Integer, Long> witnessMillis) {
    verdict.countChecks(Rule.VALID_TREE, 1);
    snapshot.treeErrors().forEach(error -> report(Rule.VALID_TREE, "is invalid: " + error));
    verdict.countChecks(
        Rule.AUTHORED_WORDS, typedTokens.cardinality() + disputedTokens.cardinality());
    snapshot
        .texts()
        .wordErrors()
        .forEach(error -> report(Rule.AUTHORED_WORDS, "is wrong: " + error));
    checkDependencies();
    checkCreatedNodes();
    checkLabels();
    checkPlacements();
    checkSiblingOrder();
    index.history.races().forEach(this::checkRace);
    return checkAcknowledgedEdits(witnessMillis);
  }

  /** An erased token is shown only in a listed conflict, or if its undo was reported as skipped. */
  private void addErasedToken(int token, EditRecord erasure) {
    if (typedTokens.get(token) && !disputedTokens.get(token) && !erasure.mayHaveSkipped()) {
      report(Rule.NO_LOST_EDIT, "still has the erased token " + token);
    }
    appliedTokens.set(token);
  }

  /** A peer holds its own acknowledged edits at all times, and all others once it has settled. */
  private BitSet checkAcknowledgedEdits(Map<Integer, Long> witnessMillis) {
    BitSet discardedTokens = new BitSet();
    long checkCount = 0;
    for (EditRecord edit : index.history.edits()) {
      boolean isAcknowledged =
          edit.outcome() == Outcome.ACKNOWLEDGED && edit.replyMillis() < snapshot.startMillis();
      boolean isExpected =
          isAcknowledged && (snapshot.isSettled() || edit.peer() == snapshot.peer());
      checkCount += isExpected ? 1 : 0;
      if (appliedTokens.get(edit.token())) {
        continue;
      }
      if (isExpected && !index.isDiscardedByAuthor(edit, snapshot.endMillis())) {
        report(Rule.NO_LOST_EDIT, "lacks " + describeEdit(edit));
      } else if (snapshot.isSettled()
          && witnessMillis.getOrDefault(edit.token(), Long.MAX_VALUE) < snapshot.startMillis()) {
        report(
            Rule.NO_LOST_EDIT, "lacks " + describeEdit(edit) + ", which an intact peer had shown");
      } else if (isExpected && snapshot.isSettled()) {
        discardedTokens.set(edit.token());
      }
    }
    verdict.countChecks(Rule.NO_LOST_EDIT, checkCount);
    return discardedTokens;
  }

  private void checkDependencies() {
    long checkCount = 0;
    for (EditRecord edit : appliedEdits) {
      for (int dependency : index.getDependencies(edit.token())) {
        checkCount++;
        if (!appliedTokens.get(dependency)) {
          report(
              Rule.CAUSAL_ORDER,
              "has token %d without its dependency %d".formatted(edit.token(), dependency));
        }
      }
    }
    verdict.countChecks(Rule.CAUSAL_ORDER, checkCount);
  }

  private void checkCreatedNodes() {
    long expectedCount = 0;
    for (EditRecord edit : appliedEdits) {
      expectedCount += edit.intent().createdCount();
      for (String id : edit.createdIds().stream().limit(edit.intent().createdCount()).toList()) {
        if (!snapshot.changedNodes().containsKey(id)) {
          report(Rule.VALID_TREE, "lacks node " + id + " of " + describeEdit(edit));
        }
      }
    }
    long newCount = snapshot.changedNodes().values().stream().filter(Snapshot.Node::isNew).count();
    verdict.countChecks(Rule.NO_EXTRA_EDIT, appliedEdits.size());
    if (newCount != expectedCount) {
      report(
          Rule.NO_EXTRA_EDIT,
          "has %d new nodes, but its edits created %d".formatted(newCount, expectedCount));
    }
  }

  /**
   * A label is that of an applied relabel which no other applied relabel has knowingly replaced.
   */
  private void checkLabels() {
    Map<String, Set<Integer>> candidates = new HashMap<>();
    Set<Integer> replacedTokens = new HashSet<>();
    for (EditRecord edit : appliedEdits) {
      if (edit.intent().kind() == Intent.Kind.RELABEL) {
        candidates.computeIfAbsent(edit.intent().node(), _ -> new HashSet<>()).add(edit.token());
        edit.intent().supersededTokens().stream()
            .filter(index.getDependencies(edit.token())::contains)
            .forEach(replacedTokens::add);
      }
    }
    verdict.countChecks(Rule.EXPLAINED_STATE, candidates.size());
    candidates.forEach(
        (id, tokens) -> {
          Snapshot.Node node = snapshot.changedNodes().get(id);
          int token = node == null ? -1 : node.labelToken();
          if (!tokens.contains(token) || replacedTokens.contains(token)) {
            report(
                Rule.EXPLAINED_STATE,
                "gives node %s the stale label token %d".formatted(id, token));
          }
        });
  }

  /**
   * A node changes its parent only by a move or a split, and is deleted only by a delete above it.
   */
  private void checkPlacements() {
    Set<List<String>> moves = new HashSet<>();
    Set<String> deleteTargets = new HashSet<>();
    for (EditRecord edit : appliedEdits) {
      switch (edit.intent().kind()) {
        case MOVE -> moves.add(List.of(edit.intent().node(), edit.intent().parent()));
        case DELETE, JOIN, UNDO -> deleteTargets.add(edit.intent().node());
        default -> {}
      }
    }
    snapshot.changedNodes().entrySet().stream()
        .filter(entry -> entry.getValue().wasDeleted())
        .forEach(entry -> deleteTargets.add(entry.getKey()));
    // A delete also covers the parts that were split from its node meanwhile.
    for (EditRecord edit : appliedEdits) {
      if (edit.intent().kind() == Intent.Kind.SPLIT
          && deleteTargets.contains(edit.intent().node())) {
        deleteTargets.addAll(edit.createdIds());
      }
    }
    checkRestoredNodes(deleteTargets);
    verdict.countChecks(Rule.EXPLAINED_STATE, snapshot.changedNodes().size());
    snapshot
        .changedNodes()
        .forEach(
            (id, node) -> {
              Snapshot.Node parent = snapshot.changedNodes().get(node.parent());
              if (node.isMoved()
                  && !moves.contains(List.of(id, node.parent()))
                  && (parent == null || !parent.isNew())) {
                report(
                    Rule.EXPLAINED_STATE,
                    "has node %s under %s without such a move".formatted(id, node.parent()));
              }
              if (node.isDeleted()
                  && !deleteTargets.contains(id)
                  && !hasTargetAbove(id, deleteTargets)) {
                report(
                    Rule.EXPLAINED_STATE,
                    "has node " + id + " in the memory area without a delete");
              }
            });
  }

  /** A delete no longer explains its target's state once a restore of it has seen that delete. */
  private void checkRestoredNodes(Set<String> deleteTargets) {
    Map<String, Set<Integer>> seenTokensByNode = new HashMap<>();
    for (EditRecord edit : appliedEdits) {
      if (edit.intent().kind() == Intent.Kind.RESTORE) {
        seenTokensByNode
            .computeIfAbsent(edit.intent().node(), _ -> new HashSet<>())
            .addAll(index.getDependencies(edit.token()));
      }
    }
    for (EditRecord edit : appliedEdits) {
      String id = edit.intent().node();
      if (edit.intent().kind() == Intent.Kind.DELETE
          && !seenTokensByNode.getOrDefault(id, Set.of()).contains(edit.token())) {
        seenTokensByNode.remove(id);
      }
    }
    verdict.countChecks(Rule.EXPLAINED_STATE, seenTokensByNode.size());
    for (String id : seenTokensByNode.keySet()) {
      Snapshot.Node node = snapshot.changedNodes().get(id);
      if (node != null && node.isDeleted() && !hasTargetAbove(id, deleteTargets)) {
        report(Rule.EXPLAINED_STATE, "has node " + id + " in the memory area after its restore");
      }
    }
  }

  private void checkSiblingOrder() {
    Set<String> movedNodes = new HashSet<>();
    appliedEdits.stream()
        .filter(edit -> edit.intent().kind() == Intent.Kind.MOVE)
        .forEach(edit -> movedNodes.add(edit.intent().node()));
    verdict.countChecks(Rule.SIBLING_ORDER, 1);
    for (Snapshot.Inversion pair : snapshot.inversions()) {
      if (!movedNodes.contains(pair.firstNode()) && !movedNodes.contains(pair.secondNode())) {
        report(
            Rule.SIBLING_ORDER,
            "has node %s before %s without a move of either"
                .formatted(pair.firstNode(), pair.secondNode()));
      }
    }
  }

  /** The ancestors up to a delete's target are deleted or retained, so all are changed nodes. */
  private boolean hasTargetAbove(String id, Set<String> deleteTargets) {
    Snapshot.Node node = snapshot.changedNodes().get(id);
    for (int depth = 0; node != null && depth <= snapshot.changedNodes().size(); depth++) {
      if (deleteTargets.contains(node.parent())) {
        return true;
      }
      node = snapshot.changedNodes().get(node.parent());
    }
    return false;
  }

  private void checkRace(Race race) {
    EditRecord first = index.findEdit(race.firstToken());
    EditRecord move = index.findEdit(race.secondToken());
    if (first == null
        || move == null
        || !appliedTokens.get(first.token())
        || !appliedTokens.get(move.token())) {
      return;
    }
    Snapshot.Node moved = snapshot.changedNodes().get(move.intent().node());
    boolean isAtDestination = moved != null && moved.parent().equals(move.intent().parent());
    String pair = " after the tokens %d and %d".formatted(first.token(), move.token());
    if (first.intent().kind() == Intent.Kind.MOVE) {
      Snapshot.Node other = snapshot.changedNodes().get(first.intent().node());
      verdict.countChecks(Rule.EXPLAINED_STATE, 1);
      if (isAtDestination == (other != null && other.parent().equals(first.intent().parent()))) {
        report(Rule.EXPLAINED_STATE, "applies both or neither of two opposite moves" + pair);
      }
      return;
    }
    // The probes tell what the deleter had seen only if one process answered them and the delete.
    if (index.faults.affectsPeer(
        Fault.Kind.CRASH, first.peer(), first.readMillis(), race.probeMillis())) {
      return;
    }
    boolean isDeleted = moved == null || moved.isDeleted();
    verdict.countChecks(Rule.MOVE_SURVIVES, race.showedBefore() || !race.showedAfter() ? 1 : 0);
    if (!race.showedAfter() && (isDeleted || !isAtDestination)) {
      report(Rule.MOVE_SURVIVES, "lacks the moved node " + move.intent().node() + pair);
    } else if (race.showedBefore() && !isDeleted) {
      report(
          Rule.MOVE_SURVIVES,
          "keeps node " + move.intent().node() + ", whose move the deleter saw," + pair);
    }
  }

  private static String describeEdit(EditRecord edit) {
    return "token %d (edit %s, peer %d, at %d)"
        .formatted(edit.token(), edit.editId(), edit.peer(), edit.replyMillis());
  }

  private void report(Rule rule, String message) {
    verdict.addViolation(rule, snapshot.describeOrigin() + " " + message);
  }
}
