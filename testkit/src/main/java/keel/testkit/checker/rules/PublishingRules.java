package keel.testkit.checker.rules;

import static java.util.stream.Collectors.groupingBy;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import keel.testkit.checker.history.EditRecord;
import keel.testkit.checker.history.Fault;
import keel.testkit.checker.history.PublishingHistory;
import keel.testkit.checker.history.PublishingHistory.BlobBacklog;
import keel.testkit.checker.history.PublishingHistory.HolderClaim;
import keel.testkit.checker.history.PublishingHistory.Kind;
import keel.testkit.checker.history.PublishingHistory.Read;
import keel.testkit.checker.history.PublishingHistory.ReleaseContent;
import keel.testkit.checker.history.PublishingHistory.ReplacementRead;
import keel.testkit.checker.history.PublishingHistory.Write;
import keel.testkit.checker.rules.Verdict.Rule;

/** Checks pictures, releases, replacements, reverts and holders. Owned by one thread. */
final class PublishingRules {
  /** The replies of a peer that knows a release and cannot export it yet. */
  private static final Set<String> RELEASE_REFUSALS = Set.of("history_unavailable", "busy");

  /** The replies that no fault explains. */
  private static final Set<String> INTEGRITY_ERRORS =
      Set.of("release_mismatch", "corrupt", "internal_error");

  /** A peer keeps its latest 16 releases stored, which may include unacknowledged ones. */
  private static final int STORED_RELEASE_COUNT = 8;

  /** A peer answers {@code busy} if a rebuild is still running after this time. */
  private static final long REBUILD_TIMEOUT_MILLIS = 50_000;

  private final EditIndex index;
  private final PublishingHistory history;
  private final Verdict verdict;
  private final Map<String, Integer> refusalCounts = new TreeMap<>();

  PublishingRules(EditIndex index, Verdict verdict) {
    this.index = index;
    this.verdict = verdict;
    history = index.history.publishing();
  }

  void checkPublishing() {
    Map<String, List<Read>> readsById = history.reads().stream().collect(groupingBy(Read::id));
    Map<Kind, Integer> writeCounts = new TreeMap<>();
    Map<Kind, Integer> losableCounts = new TreeMap<>();
    for (Write write : history.writes()) {
      writeCounts.merge(write.kind(), 1, Integer::sum);
      if (history.mayBeLost(write, index.faults, Long.MAX_VALUE)) {
        losableCounts.merge(write.kind(), 1, Integer::sum);
      }
      checkReads(write, readsById.getOrDefault(write.id(), List.of()));
      history.releaseContents().stream()
          .filter(content -> content.id().equals(write.id()))
          .forEach(content -> checkReleaseContent(write, content));
    }
    int losablePictureCount = losableCounts.getOrDefault(Kind.PICTURE, 0);
    history.blobBacklogs().forEach(backlog -> checkBlobBacklog(backlog, losablePictureCount));
    history.replacementReads().forEach(this::checkReplacement);
    history.holderClaims().forEach(this::checkHolderClaim);
    verdict.putFigure("acknowledged writes without a token", writeCounts);
    verdict.putFigure("those that perhaps only a replaced disk held", losableCounts);
    verdict.putFigure("exports of a release that a peer declined", refusalCounts);
  }

  private void checkReads(Write write, List<Read> reads) {
    Rule rule =
        switch (write.kind()) {
          case PICTURE -> Rule.PICTURE_BYTES;
          case RELEASE -> Rule.RELEASE_BYTES;
          case BULK_EDIT -> Rule.NO_LOST_EDIT;
        };
    String expectedValue = findExpectedValue(write, reads);
    for (Read read : reads) {
      String prefix =
          "peer %d at %d: %s %s of peer %d gave "
              .formatted(read.peer(), read.startMillis(), write.kind(), write.id(), write.peer());
      if (read.error().isEmpty()) {
        verdict.countChecks(rule, 1);
        if (!read.value().equals(expectedValue)) {
          verdict.addViolation(rule, prefix + read.value() + ", expected " + expectedValue);
        }
      } else if (write.kind() == Kind.RELEASE && RELEASE_REFUSALS.contains(read.error())) {
        refusalCounts.merge(read.error(), 1, Integer::sum);
        if (lacksOwnRelease(write, read) || isOverdue(write, read)) {
          verdict.addViolation(rule, prefix + read.error());
        }
      } else if (INTEGRITY_ERRORS.contains(read.error()) || mustSucceed(write, read)) {
        verdict.addViolation(rule, prefix + read.error());
      }
    }
  }

  /** A release under load is what its issuer exports, or else what any one peer does. */
  private static String findExpectedValue(Write write, List<Read> reads) {
    return !write.expectedValue().isEmpty()
        ? write.expectedValue()
        : reads.stream()
            .filter(read -> read.error().isEmpty())
            .min(Comparator.comparing(read -> read.peer() != write.peer()))
            .map(Read::value)
            .orElse("");
  }

  /** A running peer has its own writes at all times, and all others from a heal to a new fault. */
  private boolean mustSucceed(Write write, Read read) {
    return (isOwnWrite(write, read) || isSettled(write, read, 0))
        && !history.mayBeLost(write, index.faults, read.endMillis());
  }

  /** The issuer stores the state of a release, so it needs no history to export it. */
  private boolean lacksOwnRelease(Write release, Read read) {
    return read.error().equals("history_unavailable")
        && isOwnWrite(release, read)
        && history.writes().stream()
                .filter(write -> write.kind() == Kind.RELEASE)
                .filter(write -> write.replyMillis() >= release.sendMillis())
                .filter(write -> write.sendMillis() <= read.endMillis())
                .count()
            <= STORED_RELEASE_COUNT;
  }

  private boolean isOverdue(Write release, Read read) {
    return read.isTemporaryRefusal(index.faults)
        && read.endMillis() - read.startMillis() < REBUILD_TIMEOUT_MILLIS
        && isSettled(release, read, PublishingHistory.RELEASE_TIMEOUT_MILLIS);
  }

  private boolean isOwnWrite(Write write, Read read) {
    return read.peer() == write.peer()
        && !index.faults.affectsPeer(
            Fault.Kind.PAUSE, read.peer(), write.sendMillis(), read.endMillis());
  }

  /**
   * Returns whether {@code read} began at least {@code delayMillis} after a heal that still held.
   */
  private boolean isSettled(Write write, Read read, long delayMillis) {
    return index.history.heals().stream()
        .anyMatch(
            heal ->
                write.replyMillis() < heal.exportMillis()
                    && heal.exportMillis() + delayMillis <= read.startMillis()
                    && !index.faults.hasFault(heal.exportMillis(), read.endMillis()));
  }

  private void checkReleaseContent(Write release, ReleaseContent content) {
    verdict.countChecks(Rule.RELEASE_BYTES, 1);
    for (int token : content.tokens()) {
      EditRecord edit = index.findEdit(token);
      if (edit != null && edit.sendMillis() > release.replyMillis()) {
        verdict.addViolation(
            Rule.RELEASE_BYTES,
            "release %s has token %d, which was sent after it".formatted(release.id(), token));
      }
    }
  }

  private void checkBlobBacklog(BlobBacklog backlog, int losableCount) {
    verdict.countChecks(Rule.PICTURE_BYTES, 1);
    if (backlog.missingCount() > losableCount) {
      verdict.addViolation(
          Rule.PICTURE_BYTES,
          "peer %d still lacks %d pictures after the last heal, expected at most %d"
              .formatted(backlog.peer(), backlog.missingCount(), losableCount));
    }
  }

  private void checkReplacement(ReplacementRead read) {
    String prefix =
        "peer %d at %d: section %s ".formatted(read.peer(), read.startMillis(), read.section());
    // After a crash, the page may lack a remote edit that the earlier process showed.
    boolean isOneProcess =
        !index.faults.affectsPeer(
            Fault.Kind.CRASH, read.peer(), read.startMillis(), read.endMillis());
    verdict.countChecks(Rule.BULK_EDITS, 1);
    if (Set.copyOf(read.words()).size() != 1
        || (isOneProcess && !read.allowedWords().containsAll(read.words()))) {
      verdict.addViolation(
          Rule.BULK_EDITS,
          prefix + "has %s, expected only one of %s".formatted(read.words(), read.allowedWords()));
    }
    if (read.lacksOverwrite()) {
      verdict.addViolation(Rule.BULK_EDITS, prefix + "lacks a word typed after the replacement");
    }
  }

  /** A holder has the edit on its disk, so a crash is no excuse. */
  private void checkHolderClaim(HolderClaim claim) {
    if (claim.peers().stream()
        .anyMatch(
            peer ->
                index.faults.affectsPeer(
                    Fault.Kind.REPLACE, peer, claim.sendMillis(), claim.endMillis()))) {
      return;
    }
    verdict.countChecks(Rule.HOLDERS, 1);
    if (!claim.showsEdit()) {
      verdict.addViolation(
          Rule.HOLDERS,
          "peer %d listed peer %s as a holder of edit %s, which it lacked at %d"
              .formatted(claim.reportingPeer(), claim.peers(), claim.editId(), claim.endMillis()));
    }
  }
}
