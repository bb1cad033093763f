package keel.replication.engine;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import keel.core.Edit;
import keel.core.EditRange;
import keel.replication.Replica;
import keel.replication.catchup.HistoryDownload;
import keel.replication.version.Counters;
import keel.replication.version.EditRanges;
import keel.replication.wire.Context;
import keel.replication.wire.Tuning;

/**
 * Counts the edits of this device whose history no neighbour has confirmed, however they came into
 * the document. The count falls only once a confirmation is saved, so a kill does not raise it
 * again. The exception is edits behind an unconfirmed one, which one counter cannot describe.
 */
final class UnsentEdits {
  /** Bounds the size of a heartbeat. */
  private static final int MAX_LISTED_SITE_COUNT = 32;

  private final Context context;
  private final UnconfirmedRanges ranges;
  private long currentSite;
  private boolean isReadScheduled;

  // The edits that were confirmed in this run, and those of them that a save has covered.
  private long confirmedCount;
  private long savingCount;
  private long savedCount;

  UnsentEdits(Context context, UnconfirmedRanges.Saved saved) {
    this.context = context;
    ranges = new UnconfirmedRanges(saved, context.version, context.replica::findLocalStartMillis);
    readUnsplitRange();
    context.version.setListener(this::onCounterRaised);
  }

  int getEditCount() {
    return ranges.getRangeCount() + (int) (confirmedCount - savedCount);
  }

  boolean hasUnsavedConfirmation() {
    return confirmedCount > savingCount;
  }

  /** Returns the confirmed counters of the sites about which a heartbeat asks. */
  Counters listUnconfirmedSites() {
    Counters counters = ranges.listUnconfirmedSites(MAX_LISTED_SITE_COUNT);
    if (currentSite != 0) {
      counters.setCounter(currentSite, ranges.getConfirmedCounter(currentSite));
    }
    return counters;
  }

  /** Records a local edit, before it is published. */
  void addEdit(Edit edit) {
    currentSite = edit.site();
    ranges.addEdit(edit);
  }

  /**
   * Applies a neighbour's {@link HistoryDownload#listStoredRanges}. Of the edits in {@code ownGaps}
   * only the effect is left to send, so the neighbour's state confirms them.
   *
   * @return whether {@link #listUnconfirmedSites} now has sites that did not fit before
   */
  boolean confirmEdits(List<EditRange> stored, List<EditRange> ownGaps) {
    int previousRangeCount = ranges.getRangeCount();
    int previousSiteCount = ranges.getSiteCount();
    for (EditRange range : stored) {
      range
          .to()
          .forEachSite(
              (site, to) -> {
                ranges.confirmRange(site, range.from().getCounter(site), to);
                for (EditRange gap : ownGaps) {
                  ranges.confirmRange(
                      site, gap.from().getCounter(site), Math.min(to, gap.to().getCounter(site)));
                }
              });
    }
    confirmedCount += Math.max(0, previousRangeCount - ranges.getRangeCount());
    return previousSiteCount > MAX_LISTED_SITE_COUNT && ranges.getSiteCount() < previousSiteCount;
  }

  /** Counts all edits of this device again, since no record says who has confirmed which. */
  void discardConfirmations() {
    ranges.discardConfirmations();
    readUnsplitRange();
  }

  Counters listConfirmedCounters() {
    return ranges.listConfirmedCounters();
  }

  /**
   * Lowers the count once {@code save}, of the present {@link #listConfirmedCounters}, has ended.
   */
  void observeSave(CompletableFuture<Void> save) {
    long count = confirmedCount;
    savingCount = count;
    Consumer<Object> onEnd = _ -> savedCount = Math.max(savedCount, count);
    context.awaitResult(save, onEnd::accept, onEnd::accept);
  }

  /** Edits of this device also come from a join, from salvage files and from other peers. */
  private void onCounterRaised(long site, int counter) {
    if (context.replica.findLocalStartMillis(site) >= 0
        && ranges.extendSite(site, counter)
        && !isReadScheduled) {
      isReadScheduled = true;
      context.scheduler.execute(this::readUnsplitRange);
    }
  }

  private void readUnsplitRange() {
    isReadScheduled = false;
    EditRange range = ranges.takeUnsplitRange();
    Replica.HistoryReader reader =
        EditRanges.countIds(range) == 0 ? null : context.replica.openHistoryReader(range);
    if (reader != null) {
      splitRanges(reader);
    }
  }

  private void splitRanges(Replica.HistoryReader reader) {
    context.awaitResult(
        reader.readPart(Tuning.BLOCK_BYTES),
        part -> {
          part.edits().forEach(ranges::splitRange);
          if (!part.edits().isEmpty() && ranges.getRangeCount() > 0) {
            splitRanges(reader);
          }
        },
        failure -> context.reportWarning("cannot count unsent edits: " + failure.getMessage()));
  }
}
