package keel.storage.past;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import keel.core.Edit;
import keel.core.FixedVersion;
import keel.core.Id;
import keel.core.Version;

/**
 * The edits that were made up to a time.
 *
 * <p>Wall clocks do not respect causality, so the cut is at a hybrid timestamp, which does. But one
 * fast clock advances the timestamps of all peers. The cut is therefore the timestamp that a {@link
 * ClockVote} selects. Below it, timestamps that a fast clock has advanced only count edits, so
 * there the authors' own clocks decide. Peers with the same edits agree on the result.
 *
 * @param maxTimestamp the highest timestamp with which an edit after the time affects the result
 * @param scanned the edits that were considered
 * @param isAmbiguous whether clocks disagree about the time, and no majority of devices decides
 */
public record DatedVersion(
    long timeMillis, long maxTimestamp, Version version, Version scanned, boolean isAmbiguous) {
  /**
   * Reads only the edits after {@code base}, all of whose timestamps are up to the time. Fails with
   * {@code HISTORY_UNAVAILABLE} if one is not stored.
   */
  static DatedVersion findVersion(History history, long timeMillis, Version base) {
    ClockVote vote = new ClockVote(timeMillis, history.present().createEditSubjects()::getDeviceId);
    Version version =
        selectEdits(
            history,
            base,
            edit -> {
              vote.addCandidate(edit);
              return edit.timestamp() <= vote.getMinTimestamp();
            });
    boolean isAmbiguous = false;
    if (vote.hasCandidates()) {
      forEachEdit(history, version, vote::countEdit);
      ClockVote.Result cut = vote.selectTimestamp();
      isAmbiguous = cut.isAmbiguous();
      CausalCut selected = new CausalCut(version);
      forEachEdit(
          history,
          version,
          edit -> {
            if (edit.timestamp() <= cut.timestamp()
                && (edit.wallClockMillis() <= timeMillis || !ClockVote.isClockBehind(edit))) {
              selected.addEdit(edit);
            }
          });
      version = selected.buildVersion();
    }
    return new DatedVersion(
        timeMillis,
        vote.getMaxTimestamp(),
        version,
        FixedVersion.copyOf(history.present().getVersion()),
        isAmbiguous);
  }

  /** Reads only the new edits, and calls {@code finder} if one of them is early. */
  public DatedVersion updateVersion(History history, Supplier<DatedVersion> finder) {
    List<Id> earlyEdits = new ArrayList<>();
    forEachEdit(
        history,
        scanned,
        edit -> {
          if (edit.wallClockMillis() <= timeMillis || edit.timestamp() <= maxTimestamp) {
            earlyEdits.add(edit.getId());
          }
        });
    return earlyEdits.isEmpty()
        ? new DatedVersion(
            timeMillis,
            maxTimestamp,
            version,
            FixedVersion.copyOf(history.present().getVersion()),
            isAmbiguous)
        : finder.get();
  }

  private static Version selectEdits(History history, Version base, Predicate<Edit> isSelected) {
    FixedVersion.Builder version = new FixedVersion.Builder(base.countSites());
    base.forEachSite(version);
    forEachEdit(
        history,
        base,
        edit -> {
          if (isSelected.test(edit)) {
            version.accept(edit.site(), edit.lastCounter());
          }
        });
    return version.build();
  }

  private static void forEachEdit(History history, Version from, Consumer<Edit> consumer) {
    Version present = history.present().getVersion();
    if (!history.edits().hasEdits(from, present)) {
      throw History.createUnavailable();
    }
    history.edits().forEachEdit(from, present, consumer);
  }
}
