package keel.simulator;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import keel.core.Id;
import keel.storage.segment.SiteRanges;

/** What one data directory has promised, across all processes that have used it. */
final class DiskRecord {
  /** The edits that it acknowledged or sent to another peer, and their dependencies. */
  final BitSet promised = new BitSet();

  /** The edits whose stored copy a flipped bit may have destroyed. */
  final BitSet damaged = new BitSet();

  /** Those of {@link #damaged} that were lost with a table. */
  final BitSet destroyedWithTable = new BitSet();

  /** Its edits that were not yet promised when it was copied; the copy may spread them. */
  final BitSet copiedEarly = new BitSet();

  /** The edits that it has shown. */
  final BitSet shownCompletely = new BitSet();

  /** By edit index, the edits of the first state in which it showed that edit. */
  private final Map<Integer, BitSet> predecessorsByEdit = new HashMap<>();

  /** The edits that it made and acknowledged, which its later processes can undo. */
  final List<Id> acknowledgedEdits = new ArrayList<>();

  /** The edits in its undamaged logs and archive files, at the last start with damage. */
  final List<SiteRanges> intactEdits = new ArrayList<>();

  int deviceId;

  /** Whether a full disk or an I/O error may have kept the spare of a table from being written. */
  boolean hasHadWriteFault;

  int flippedBitCount;

  /** The files with a flipped bit or an unreadable sector, once for each. */
  final List<String> damagedFiles = new ArrayList<>();

  /** Whether a mirror was damaged after a copy had overwritten its log. */
  boolean hasDamagedSoleMirror;

  boolean hasUnreadableSector;
  int editCountAtLastFlip;

  /** Whether a power loss or an I/O error has occurred since the last undisturbed start. */
  boolean mayLackMirroredRecords;

  /** Whether a power loss may have torn a write since the last completed start. */
  boolean mayHaveTornWrite;

  /** Whether a flipped bit may have destroyed stored replies. */
  boolean hasDamagedReplies;

  /** Whether a process has held the manual in this directory. */
  boolean isComplete;

  /** Whether an old copy has been copied over this directory. */
  boolean hasMixedCopies;

  /**
   * Whether such a copy has overwritten one of two redundant files since the last completed start.
   */
  boolean lacksRedundancy;

  /** Whether a copy has overwritten a record that a fault had kept from the mirror. */
  boolean hasOverwrittenUnmirroredRecord;

  /** Whether a diverged copy has been copied over this directory. */
  boolean mayHaveOverwrittenHistory;

  void addPromise(EditRecord record) {
    promised.or(record.dependencies());
    promised.set(record.index());
  }

  void addShownEdits(BitSet edits) {
    Ledger.subtract(edits, shownCompletely).stream()
        .forEach(index -> predecessorsByEdit.putIfAbsent(index, edits));
    shownCompletely.or(edits);
  }

  /**
   * Returns whether {@code record} was received after a destroyed edit that {@code heldEdits}
   * lacks. An edit does not list its dependencies, so a peer must treat that one as a dependency.
   */
  boolean followsDestroyedEdit(EditRecord record, BitSet heldEdits) {
    return !record.disk().equals(this)
        && Ledger.subtract(predecessorsByEdit.getOrDefault(record.index(), new BitSet()), heldEdits)
            .intersects(destroyedWithTable);
  }

  /** Returns whether a log record may have been damaged without an intact second copy. */
  boolean mayHaveLostLogRecord() {
    return damagedFiles.stream().filter(name -> name.matches(".*\\.(wal|mirror)")).count() > 1;
  }

  DiskRecord copy() {
    DiskRecord copy = new DiskRecord();
    copy.promised.or(promised);
    copy.damaged.or(damaged);
    copy.destroyedWithTable.or(destroyedWithTable);
    copy.predecessorsByEdit.putAll(predecessorsByEdit);
    copy.acknowledgedEdits.addAll(acknowledgedEdits);
    copy.intactEdits.addAll(intactEdits);
    copy.deviceId = deviceId;
    copy.hasHadWriteFault = hasHadWriteFault;
    copy.flippedBitCount = flippedBitCount;
    copy.damagedFiles.addAll(damagedFiles);
    copy.hasDamagedSoleMirror = hasDamagedSoleMirror;
    copy.hasUnreadableSector = hasUnreadableSector;
    copy.editCountAtLastFlip = editCountAtLastFlip;
    copy.hasDamagedReplies = hasDamagedReplies;
    copy.mayHaveTornWrite = mayHaveTornWrite;
    copy.mayLackMirroredRecords = true;
    copy.isComplete = isComplete;
    copy.hasMixedCopies = hasMixedCopies;
    copy.lacksRedundancy = lacksRedundancy;
    copy.mayHaveOverwrittenHistory = mayHaveOverwrittenHistory;
    copy.hasOverwrittenUnmirroredRecord = hasOverwrittenUnmirroredRecord;
    return copy;
  }
}
