package keel.storage.recovery;

import java.util.ArrayList;
import java.util.List;
import keel.core.Edit;
import keel.core.MalformedDataException;
import keel.core.document.Document;
import keel.storage.composition.CompositionBundle;
import keel.storage.composition.KeptCompositions;
import keel.storage.file.Encodings;
import keel.storage.file.Failures;
import keel.storage.log.LogContent;
import keel.storage.segment.SiteRanges;

/** Applies logs to a document. Compositions with no edit between them are merged together. */
final class LogReplay {
  private final Document document;
  private final KeptCompositions keptCompositions;

  // The compositions that wait for their merge, their logs, and the edits that they add.
  private final List<CompositionBundle> compositions = new ArrayList<>();
  private final List<LogContent> compositionLogs = new ArrayList<>();
  private final SiteRanges pendingGains = new SiteRanges();

  private LogReplay(Document document, KeptCompositions keptCompositions) {
    this.document = document;
    this.keptCompositions = keptCompositions;
  }

  /** Replays {@code logs} in order, and adds their compositions to {@code kept}. */
  static void replayLogs(Document document, KeptCompositions kept, List<LogContent> logs) {
    LogReplay replay = new LogReplay(document, kept);
    logs.forEach(replay::replayLog);
    replay.mergeCompositions();
  }

  private void replayLog(LogContent log) {
    if (log.startDigest() != 0
        && log.startDigest() != pendingGains.addToDigest(document.getVersion().getDigest())) {
      throw Failures.createCorrupt(
          getFileName(log), "it follows other edits than this directory holds");
    }
    runStep(
        log,
        () ->
            Recovery.keepComposition(keptCompositions, log)
                .ifPresent(composition -> addPending(composition, log)));
    List<Edit> edits = log.edits();
    if (!edits.isEmpty() || !document.isComplete()) {
      mergeCompositions();
    }
    runStep(
        log,
        () -> {
          for (int start = 0, end; start < edits.size(); start = end) {
            end = Encodings.findRunEnd(edits, start, Recovery.REPLAY_BATCH_BYTES);
            document.integrate(edits.subList(start, end));
          }
        });
  }

  private void addPending(CompositionBundle composition, LogContent log) {
    compositions.add(composition);
    compositionLogs.add(log);
    SiteRanges gained = SiteRanges.subtract(composition.getRange().to(), document.getVersion());
    gained.removePrefixes(pendingGains);
    pendingGains.addEncoded(gained.encode());
  }

  private void mergeCompositions() {
    if (compositions.isEmpty()) {
      return;
    }
    try {
      document.startBulkMerge(CompositionBundle.listMembers(compositions)).mergeAndCommit();
    } catch (MalformedDataException e) { // Separate merges show which file is invalid.
      for (int index = 0; index < compositions.size(); index++) {
        CompositionBundle bundle = compositions.get(index);
        runStep(compositionLogs.get(index), () -> bundle.members().forEach(document::merge));
      }
    }
    compositions.clear();
    compositionLogs.clear();
    pendingGains.clear();
  }

  private static void runStep(LogContent log, Runnable step) {
    try {
      step.run();
    } catch (MalformedDataException e) {
      throw Failures.createCorrupt(getFileName(log), "replay failed: " + e.getMessage());
    }
  }

  private static String getFileName(LogContent log) {
    return log.index().getFormat().getFileName();
  }
}
