package keel.testkit.checker.rules;

import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import keel.testkit.checker.history.EditRecord;
import keel.testkit.checker.history.EditRecord.Outcome;
import keel.testkit.checker.history.Fault;
import keel.testkit.checker.history.History;
import keel.testkit.checker.history.History.EventSequence;
import keel.testkit.checker.history.Intent;
import keel.testkit.checker.history.Snapshot;
import keel.testkit.checker.rules.Verdict.Rule;

/**
 * Applies every rule to a history. The rules for edits use no hash, version or count that a peer
 * reported.
 */
public final class HistoryChecker {
  private static final List<Rule> FINAL_EXPORT_RULES =
      List.of(
          Rule.NO_LOST_EDIT,
          Rule.NO_EXTRA_EDIT,
          Rule.VALID_TREE,
          Rule.EXPLAINED_STATE,
          Rule.MOVE_SURVIVES,
          Rule.AUTHORED_WORDS,
          Rule.SIBLING_ORDER);

  private final History history;
  private final long healLimitMillis;
  private final EditIndex index;
  private final Verdict verdict = new Verdict();

  private HistoryChecker(History history, long healLimitMillis) {
    this.history = history;
    this.healLimitMillis = healLimitMillis;
    index = new EditIndex(history);
  }

  public static Verdict checkHistory(History history, long healLimitMillis) {
    HistoryChecker checker = new HistoryChecker(history, healLimitMillis);
    checker.checkReplies();
    checker.checkAvailability();
    checker.checkHeals();
    checker.checkSnapshots();
    checker.checkFinalExport();
    checker.checkProbes();
    checker.checkReplays();
    checker.checkPageReads();
    new StreamRules(checker.index, checker.verdict).checkStreams();
    new PublishingRules(checker.index, checker.verdict).checkPublishing();
    return checker.verdict;
  }

  private void checkReplies() {
    Map<Outcome, Integer> outcomeCounts = new TreeMap<>();
    Map<Intent.Kind, Integer> kindCounts = new TreeMap<>();
    Map<String, Integer> tokensById = new HashMap<>();
    for (EditRecord edit : history.edits()) {
      outcomeCounts.merge(edit.outcome(), 1, Integer::sum);
      if (edit.outcome() == Outcome.ACKNOWLEDGED) {
        kindCounts.merge(edit.intent().kind(), 1, Integer::sum);
      }
      Integer other = edit.editId().isEmpty() ? null : tokensById.put(edit.editId(), edit.token());
      if (other != null) {
        verdict.addViolation(
            Rule.NO_EXTRA_EDIT,
            "tokens %d and %d both got the id %s".formatted(other, edit.token(), edit.editId()));
      }
    }
    Map<Fault.Kind, Integer> faultCounts = new TreeMap<>();
    history.faults().forEach(fault -> faultCounts.merge(fault.kind(), 1, Integer::sum));
    verdict.putFigure("peers", history.addresses().size());
    verdict.putFigure("faults", faultCounts);
    verdict.putFigure("edits", outcomeCounts);
    verdict.putFigure("acknowledged edits", kindCounts);
    verdict.putFigure(
        "undos that may have skipped a node",
        history.edits().stream().filter(EditRecord::mayHaveSkipped).count());
    for (History.Retry retry : history.retries()) {
      EditRecord edit = index.findEdit(retry.token());
      if (edit != null) {
        verdict.countChecks(Rule.IDEMPOTENT_RETRY, 1);
        if (!retry.editId().equals(edit.editId())
            || !retry.createdIds().equals(edit.createdIds())) {
          verdict.addViolation(
              Rule.IDEMPOTENT_RETRY,
              "peer %d acknowledged token %d as %s, and at %d as %s"
                  .formatted(
                      edit.peer(), edit.token(), edit.editId(), retry.endMillis(), retry.editId()));
        }
      }
    }
  }

  /** A peer whose process was hit has the heal limit to answer again. */
  private void checkAvailability() {
    verdict.countChecks(Rule.AVAILABILITY, history.edits().size());
    for (History.FailedRequest request : history.failedRequests()) {
      long fromMillis = request.startMillis() - healLimitMillis;
      if (!index.faults.affectsPeer(
          Fault.Kind.PAUSE, request.peer(), fromMillis, request.endMillis())) {
        verdict.addViolation(
            Rule.AVAILABILITY,
            "peer %d at %d: %s".formatted(request.peer(), request.startMillis(), request.cause()));
      }
    }
  }

  private void checkHeals() {
    int interruptedCount = 0;
    for (History.Heal heal : history.heals()) {
      int exportCount = heal.peersByDigest().values().stream().mapToInt(List::size).sum();
      verdict.countChecks(Rule.CONVERGENCE, exportCount);
      interruptedCount += history.addresses().size() - exportCount - heal.errors().size();
      String prefix = "after the heal at " + heal.healMillis() + ": ";
      long elapsedMillis = heal.exportMillis() - heal.healMillis();
      heal.errors().forEach(error -> verdict.addViolation(Rule.CONVERGENCE, prefix + error));
      if (heal.peersByDigest().size() > 1) {
        verdict.addViolation(
            Rule.CONVERGENCE,
            prefix + "exports differ among the groups " + heal.peersByDigest().values());
      } else if (elapsedMillis > healLimitMillis) {
        verdict.addViolation(
            Rule.CONVERGENCE, prefix + "identical only after " + elapsedMillis + " ms");
      }
    }
    verdict.putFigure(
        "ms from heal to exports",
        history.heals().stream().map(heal -> heal.exportMillis() - heal.healMillis()).toList());
    verdict.putFigure("exports not compared, because the next fault began", interruptedCount);
  }

  private void checkSnapshots() {
    List<SnapshotRules> rules =
        history.snapshots().parallelStream()
            .map(s -> new SnapshotRules(index, s, verdict))
            .toList();
    Map<Integer, Long> witnessMillis = new HashMap<>();
    for (SnapshotRules rule : rules) {
      Snapshot snapshot = rule.getSnapshot();
      if (index.faults.isDurableWitness(
          snapshot.peer(), snapshot.startMillis(), snapshot.endMillis())) {
        rule.getAppliedTokens().stream()
            .forEach(token -> witnessMillis.merge(token, snapshot.endMillis(), Math::min));
      }
    }
    for (EventSequence stream : history.streams()) {
      int[] tokens = index.listTokens(stream);
      for (int position = 0; position < tokens.length; position++) {
        long arrivalMillis = stream.startMillis() + stream.arrivalOffsets()[position];
        if (!witnessMillis.containsKey(tokens[position])
            || witnessMillis.get(tokens[position]) > arrivalMillis) {
          if (index.faults.isDurableWitness(stream.peer(), arrivalMillis, arrivalMillis)) {
            witnessMillis.put(tokens[position], arrivalMillis);
          }
        }
      }
    }
    BitSet discardedTokens = new BitSet();
    rules.parallelStream()
        .map(rule -> rule.checkSnapshot(witnessMillis))
        .toList()
        .forEach(discardedTokens::or);
    verdict.putFigure(
        "most tokens in conflicts of one export",
        history.snapshots().stream()
            .mapToInt(each -> each.texts().disputedTokens().length)
            .max()
            .orElse(0));
    verdict.putFigure("edits that only a replaced disk held", discardedTokens.cardinality());
  }

  /** Only an export that follows the last edit can show that none is lost or doubled. */
  private void checkFinalExport() {
    long lastSendMillis =
        history.edits().stream().mapToLong(EditRecord::sendMillis).max().orElse(0);
    if (history.snapshots().stream()
        .noneMatch(snapshot -> snapshot.isSettled() && snapshot.startMillis() >= lastSendMillis)) {
      for (Rule rule : FINAL_EXPORT_RULES) {
        verdict.addOmission(rule, "no export of a healed peer was parsed after the last edit");
      }
    }
  }

  private void checkProbes() {
    for (History.Probe probe : history.probes()) {
      if (index.getDependencies(probe.token()).contains(probe.dependencyToken())
          && !index.faults.affectsPeer(
              Fault.Kind.CRASH, probe.peer(), probe.startMillis(), probe.endMillis())) {
        verdict.countChecks(Rule.CAUSAL_ORDER, 1);
        if (!probe.showsDependency()) {
          verdict.addViolation(
              Rule.CAUSAL_ORDER,
              "peer %d at %d showed token %d without its dependency %d"
                  .formatted(
                      probe.peer(), probe.startMillis(), probe.token(), probe.dependencyToken()));
        }
      }
    }
  }

  private void checkPageReads() {
    for (History.PageRead read : history.pageReads()) {
      Rule rule =
          switch (read.content()) {
            case PARAGRAPHS -> Rule.PARAGRAPH_TEXT;
            case TABLE -> Rule.TABLE_COLUMNS;
          };
      verdict.countChecks(rule, 1);
      if (!read.violation().isEmpty()) {
        verdict.addViolation(
            rule,
            "peer %d at %d: section %s %s"
                .formatted(read.peer(), read.startMillis(), read.section(), read.violation()));
      }
    }
  }

  private void checkReplays() {
    for (History.Replay replay : history.replays()) {
      verdict.countChecks(Rule.EVENT_REPLAY, replay.eventCount());
      if (!replay.difference().isEmpty()) {
        verdict.addViolation(
            Rule.EVENT_REPLAY,
            "peer %d at %d: %s".formatted(replay.peer(), replay.endMillis(), replay.difference()));
      }
    }
  }
}
