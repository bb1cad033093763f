package keel.storage.repair;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import keel.core.Edit;
import keel.core.EditRange;
import keel.core.FixedVersion;
import keel.core.Version;
import keel.storage.checkpoint.ReplyIndex;
import keel.storage.disk.Disk;
import keel.storage.file.DiskFiles;
import keel.storage.file.FileFormat;
import keel.storage.file.FileNames;
import keel.storage.log.LogFormat;
import keel.storage.repair.SalvageFile.Barrier;
import keel.storage.repair.SalvageFile.Salvaged;
import keel.storage.repair.SalvageFile.Step;
import keel.storage.segment.SiteRanges;
import org.jspecify.annotations.Nullable;

/**
 * Reads every intact record of the logs after a checkpoint, also beyond damaged ones.
 *
 * <p>The record of a local edit names all that was logged since the previous one. That tells what a
 * damaged record before it held, so the edits after the damage can wait for exactly that. Remote
 * edits that follow damage and precede no local edit are dropped, to be fetched again.
 */
final class LogSalvage {
  final List<String> fileNames = new ArrayList<>();

  /** The replies of the edits that a sync marker covers. */
  private final List<byte[]> syncedReplies = new ArrayList<>();

  private record UnsyncedReply(
      long sequence, int offset, LogFormat.Entry entry, boolean followsDamage) {}

  private final ArrayDeque<UnsyncedReply> unsyncedReplies = new ArrayDeque<>();

  /** The records in order, with null for a damaged range. */
  private final List<LogFormat.@Nullable Entry> records = new ArrayList<>();

  /** The digest of the version after {@link #records}, or 0 if it is unknown. */
  private long endDigest;

  private final SiteRanges intactEdits = new SiteRanges();

  /** The edits before the first log, or none if they are unknown. */
  private final SiteRanges earlierEdits;

  /** {@code version} holds the edits before {@code firstLog}; it is null if they are unknown. */
  LogSalvage(Disk disk, int deviceId, long firstLog, @Nullable Version version) throws IOException {
    endDigest = version == null ? 0 : version.getDigest();
    earlierEdits =
        version == null ? new SiteRanges() : SiteRanges.subtract(version, FixedVersion.EMPTY);
    long expectedSequence = firstLog;
    for (FileNames.Numbered file : FileNames.listNumbered(disk, FileNames.Kind.LOG)) {
      if (file.number() >= firstLog) {
        if (file.number() != expectedSequence) {
          records.add(null);
        }
        fileNames.add(file.toString());
        readLog(DiskFiles.readFile(disk, file.toString()), new LogFormat(deviceId, file.number()));
        expectedSequence = file.number() + 1;
      }
    }
  }

  /** Reads the one log or mirror that has the content {@code bytes}. */
  LogSalvage(byte[] bytes, LogFormat format) {
    earlierEdits = new SiteRanges();
    readLog(bytes, format);
  }

  /**
   * Omits the keys of the unsynced edits behind damage, which may wait for a torn write for good.
   */
  List<byte[]> listReplies() {
    return listReplies(unsynced -> !unsynced.followsDamage());
  }

  /**
   * An edit whose key is omitted keeps its inverses, so that it can be undone once it is applied.
   */
  private List<byte[]> listReplies(Predicate<UnsyncedReply> keepsKey) {
    List<byte[]> replies = new ArrayList<>(syncedReplies);
    for (UnsyncedReply unsynced : unsyncedReplies) {
      byte[] reply = Objects.requireNonNull(unsynced.entry().reply());
      replies.add(keepsKey.test(unsynced) ? reply : ReplyIndex.removeKey(reply));
    }
    return replies;
  }

  /** As {@link #listReplies()}, but omits the keys of all unsynced edits. */
  List<byte[]> listRepliesWithSyncedKeys() {
    return listReplies(_ -> false);
  }

  /** Returns the digest of the version before the first log, or 0 if it names none. */
  long getStartDigest() {
    return records.stream()
        .mapToLong(record -> record == null ? 0 : record.startDigest())
        .filter(digest -> digest != 0)
        .findFirst()
        .orElse(0);
  }

  boolean isCoveredBy(Version version) {
    return intactEdits.isCoveredBy(version);
  }

  /** Returns the edits of the intact records, including those of a composition. */
  SiteRanges getIntactEdits() {
    return intactEdits;
  }

  long getEndDigest() {
    return endDigest;
  }

  boolean hasLocalEdit() {
    return records.stream().anyMatch(record -> record != null && record.dependencies() != null);
  }

  boolean hasSyncMarker() {
    return records.stream().anyMatch(record -> record != null && record.durableOffset() > 0);
  }

  /** Returns whether every record up to the end record is valid. */
  boolean isComplete() {
    return !records.contains(null);
  }

  /** As {@link #listSteps}, but first waits for the earlier edits that a local edit names. */
  List<Step> listStepsAfterBarrier() {
    List<LogFormat.@Nullable Entry> extended = new ArrayList<>(records);
    if (hasLocalEdit()) {
      extended.addFirst(null);
    }
    return convertToSteps(extended);
  }

  /** Returns the edits in stored order, with a barrier for each damaged range. */
  List<Step> listSteps() {
    return convertToSteps(records);
  }

  private List<Step> convertToSteps(List<LogFormat.@Nullable Entry> records) {
    List<Step> reversed = new ArrayList<>();
    // For each site, the counter that the records before the current one reach.
    Map<Long, Integer> counters = null;
    byte[] nextDependencies = new byte[0];
    for (int index = records.size() - 1; index >= 0; index--) {
      LogFormat.Entry record = records.get(index);
      if (record != null) {
        byte[] dependencies = record.dependencies();
        if (dependencies != null) {
          nextDependencies = dependencies;
          counters = new HashMap<>();
          SiteRanges.decode(dependencies).toEditRange().to().forEachSite(counters::put);
        }
        if (record.composition() != null) {
          reversed.add(
              new Barrier(
                  SiteRanges.decode(record.composition().gained()), record.composition().bytes()));
          EditRange gained = SiteRanges.decode(record.composition().gained()).toEditRange();
          Map<Long, Integer> earlier = counters;
          if (earlier != null) {
            gained.to().forEachSite((site, _) -> earlier.put(site, gained.from().getCounter(site)));
          }
        }
        for (Edit edit : record.edits().reversed()) {
          reversed.add(new Salvaged(edit));
          if (counters != null) {
            counters.put(edit.site(), edit.firstCounter() - 1);
          }
        }
      } else if (counters == null) {
        reversed.clear();
      } else {
        SiteRanges required = new SiteRanges();
        counters.forEach((site, counter) -> required.addRange(site, 0, counter));
        // If the damage includes the previous local edit, nothing names the causes of that edit.
        boolean isOrdered = findEditsBefore(records, index).countOverlap(nextDependencies) > 0;
        reversed.add(new Barrier(required, new byte[0], isOrdered));
      }
    }
    return reversed.reversed();
  }

  /** Returns the edits of the last intact record before {@code end} that has any. */
  private SiteRanges findEditsBefore(List<LogFormat.@Nullable Entry> records, int end) {
    for (LogFormat.Entry record : records.subList(0, end).reversed()) {
      SiteRanges edits = record == null ? new SiteRanges() : collectEdits(record);
      if (!edits.isEmpty()) {
        return edits;
      }
    }
    return earlierEdits;
  }

  private static SiteRanges collectEdits(LogFormat.Entry record) {
    SiteRanges edits =
        record.composition() == null
            ? new SiteRanges()
            : SiteRanges.decode(record.composition().gained());
    record.edits().forEach(edits::addEdit);
    return edits;
  }

  /** Treats the unknown predecessors of another copy's log as a damaged range. */
  private void advanceDigest(LogFormat.Entry record) {
    if (record.startDigest() != 0) {
      if (endDigest != 0 && endDigest != record.startDigest()) {
        records.add(null);
      }
      endDigest = record.startDigest();
    }
    SiteRanges added = collectEdits(record);
    added.forEachRange(intactEdits::addRange);
    endDigest = endDigest == 0 ? 0 : added.addToDigest(endDigest);
  }

  private void confirmReplies(long sequence, long durableOffset) {
    while (!unsyncedReplies.isEmpty()
        && (unsyncedReplies.element().sequence() < sequence
            || unsyncedReplies.element().offset() < durableOffset)) {
      syncedReplies.add(Objects.requireNonNull(unsyncedReplies.remove().entry().reply()));
    }
  }

  private void readLog(byte[] bytes, LogFormat format) {
    boolean isInDamage = false;
    boolean followsDamage = records.contains(null);
    for (int offset = FileFormat.HEADER_BYTES; offset < bytes.length; ) {
      LogFormat.Entry record = format.decodeRecord(bytes, offset, 0);
      if (record == null) {
        isInDamage = true;
        followsDamage = true;
        offset++;
        continue;
      }
      if (isInDamage) {
        records.add(null);
        isInDamage = false;
      }
      if (record.type() == LogFormat.END) {
        return;
      }
      advanceDigest(record);
      records.add(record);
      if (record.reply() != null) {
        unsyncedReplies.add(new UnsyncedReply(format.sequence(), offset, record, followsDamage));
      }
      if (record.durableOffset() > 0) {
        confirmReplies(format.sequence(), record.durableOffset());
      }
      offset += record.byteCount();
    }
    records.add(null);
  }
}
