package keel.storage.repair;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Function;
import keel.core.DocumentView;
import keel.core.Edit;
import keel.core.FixedVersion;
import keel.core.Id;
import keel.core.NodeState;
import keel.core.NodeStore;
import keel.core.NodeView;
import keel.core.RecordScan;
import keel.core.document.BlobReferences;
import keel.core.document.Document;
import keel.core.document.DocumentSnapshot;
import keel.storage.Manifest;
import keel.storage.StorageException;
import keel.storage.VerificationReport;
import keel.storage.archive.ArchiveFile;
import keel.storage.checkpoint.Checkpoint;
import keel.storage.checkpoint.ConflictIndexFiles;
import keel.storage.disk.Disk;
import keel.storage.file.Failures;
import keel.storage.file.FileNames;
import keel.storage.recovery.BackupMarker;
import keel.storage.recovery.LogRestorer;
import keel.storage.recovery.OrphanFiles;
import keel.storage.recovery.Recovery;
import keel.storage.segment.EditSegment;
import keel.storage.segment.SiteRanges;
import keel.storage.table.MemorySegmentTable;
import keel.storage.table.RecordTable;
import keel.storage.table.TableStore;
import org.jspecify.annotations.Nullable;

/** Checks a data directory without changing it, and goes on after a problem. One use. */
public final class Verifier {
  private static final int MAX_PROBLEM_COUNT = 100;

  private final Disk disk;
  private final boolean decodesMemoryArea;
  private final Set<String> problems = new LinkedHashSet<>();
  private final Set<Id> visitedNodes = new HashSet<>();

  /** Those of the history too, which releases and deleted nodes need. */
  private final Set<String> blobHashes = new HashSet<>();

  private int fileCount;
  private long editCount;
  private int nodeCount;
  private boolean hasHistoryGap;

  /** Without {@code decodesMemoryArea}, deleted nodes are checked only by their checksums. */
  public Verifier(Disk disk, boolean decodesMemoryArea) {
    this.disk = disk;
    this.decodesMemoryArea = decodesMemoryArea;
  }

  public VerificationReport verify(
      Manifest manifest, Function<DocumentSnapshot, List<String>> stateCheck) {
    fileCount = 2;
    runCheck(
        () -> {
          OrphanFiles.checkAbsent(disk, manifest.logDeviceId());
          Recovery recovery = Recovery.read(disk, manifest, new SplittableRandom(0));
          new LogRestorer(disk, manifest.logDeviceId()).checkLogsComplete();
          runCheck(() -> new BackupMarker(disk).checkComplete(recovery.document().getVersion()));
          fileCount++;
          // First, because a running peer deletes logs, while mapped tables stay readable.
          checkHistory(recovery);
          runCheck(() -> Scrubber.checkSpares(disk));
          for (FileNames.Numbered file : FileNames.listNumbered(disk, FileNames.Kind.COMPOSED)) {
            fileCount++;
            runCheck(() -> Scrubber.checkComposition(disk, file.toString()));
          }
          for (RecordTable table : recovery.checkpoint().listTables()) {
            fileCount++;
            runCheck(() -> checkTable(table));
          }
          checkTree(recovery.document().createSnapshot());
          TableStore store = recovery.checkpoint().store();
          if (decodesMemoryArea
              && store.hasMemoryArea()
              && !RecordCheck.checkRecords(
                  recovery.document().createSnapshot(), this::addProblem)) {
            Scrubber.checkTreeHash(store);
          }
          checkConflictIndex(recovery.document());
          store.listTables().forEach(RecordTable::closeDescriptor);
          stateCheck.apply(recovery.document().createSnapshot()).forEach(this::addProblem);
          if (BlobReferences.mayNameBlob(recovery.document())) {
            blobHashes.addAll(BlobReferences.findHashes(recovery.document().createSnapshot()));
          }
        });
    return new VerificationReport(
        fileCount, editCount, nodeCount, List.copyOf(problems), blobHashes, hasHistoryGap);
  }

  private void runCheck(Failures.IoAction check) {
    try {
      check.run();
    } catch (IOException | RuntimeException e) {
      addProblem(String.valueOf(Failures.translate(e).getMessage()));
    }
  }

  private void addProblem(String problem) {
    if (problems.size() < MAX_PROBLEM_COUNT) {
      problems.add(problem);
    }
  }

  /** A snapshot lists conflicts from the stored index, and the document by a full search. */
  private void checkConflictIndex(Document document) {
    if (document.header.conflicts.countPendingWork().isPresent()
        && !document.createSnapshot().listConflicts().equals(document.listConflicts())) {
      addProblem(
          ConflictIndexFiles.INDEX_NAME
              + " differs from a search of the manual; it is a cache, so stop the peer and delete it");
    }
  }

  private void checkTable(RecordTable table) {
    if (!decodesMemoryArea && table instanceof MemorySegmentTable) {
      table.checkBytes();
      return;
    }
    long previousKey = 0;
    for (RecordScan records = table.scanRecords(); records.advance(); ) {
      long key = records.key;
      if (key <= previousKey) {
        throw Failures.createCorrupt(table.getName(), "key " + key + " follows " + previousKey);
      }
      previousKey = key;
    }
    table.forEachIndexed(-1, NodeStore.ANY_VALUE, (_, _, _, _) -> {});
  }

  /** Checks that the segments and gaps hold each edit of the document once, in order. */
  private void checkHistory(Recovery recovery) {
    SiteRanges expected = SiteRanges.subtract(recovery.document().getVersion(), FixedVersion.EMPTY);
    List<EditSegment> segments = recovery.history().listSegments();
    fileCount += segments.size();
    segments.add(recovery.logs().getLast().index().createSegment());
    ArrayDeque<Checkpoint.Gap> gaps = new ArrayDeque<>(recovery.history().listGaps());
    hasHistoryGap = !gaps.isEmpty();
    int earlierProblemCount = problems.size();
    for (EditSegment segment : segments) {
      while (!gaps.isEmpty() && gaps.getFirst().getPosition().compareTo(segment.first()) < 0) {
        expected.removePrefixes(SiteRanges.decode(gaps.removeFirst().ranges()));
      }
      // After one problem, later edits of the same sites would all be reported as out of order.
      boolean checksOrder = problems.size() == earlierProblemCount;
      runCheck(() -> checkSegment(segment, checksOrder ? expected : null));
    }
    if (problems.size() == earlierProblemCount && !expected.isEmpty()) {
      addProblem("the edit archive lacks " + expected.countCounters() + " counters of the manual");
    }
  }

  private void checkSegment(EditSegment segment, @Nullable SiteRanges expected) throws IOException {
    EditSegment.Blocks blocks = segment.openBlocks(disk);
    if (blocks instanceof ArchiveFile file) {
      file.forEachPair(disk, (_, _) -> {});
      var _ = file.readPredecessors(disk);
    }
    int blockCount = blocks.readSummaries(disk).size();
    for (int index = 0; index < blockCount; index++) {
      for (Edit edit : blocks.readBlock(disk, index)) {
        editCount++;
        blobHashes.addAll(BlobReferences.findHashes(edit));
        if (expected != null && !expected.removeIfNext(edit)) {
          throw new StorageException(
              StorageException.Code.CORRUPT,
              "edit "
                  + edit.getId()
                  + " in segment "
                  + segment.first().sequence()
                  + " is out of order; an earlier file of the edit archive may be missing");
        }
      }
    }
  }

  private void checkTree(DocumentView document) {
    walkVisibleNodes(document);
    nodeCount = visitedNodes.size();
    if (nodeCount != document.getNodeCount()) {
      addProblem(nodeCount + " nodes are reachable, but nodeCount is " + document.getNodeCount());
    }
  }

  private void walkVisibleNodes(DocumentView document) {
    List<Id> path = new ArrayList<>();
    document.walkSubtree(
        document.getRootId(),
        new DocumentView.Visitor() {
          private @Nullable Id lastEntered;

          @Override
          public boolean enterNode(NodeView node, int depth) {
            path.subList(depth, path.size()).clear();
            Id parent = depth == 0 ? null : path.getLast();
            path.add(node.id());
            lastEntered = node.id();
            if (!Objects.equals(parent, node.parent())) {
              addProblem("node " + node.id() + " is under " + parent + ", not " + node.parent());
            }
            if (!node.state().isVisible()) {
              addProblem("node " + node.id() + " under " + parent + " is " + node.state());
            }
            if (!visitedNodes.add(node.id())) {
              addProblem("node " + node.id() + " is reachable twice");
              return false;
            }
            return true;
          }

          @Override
          public void leaveNode(NodeView node, int depth) {
            if (node.state() == NodeState.RETAINED && node.id().equals(lastEntered)) {
              addProblem("retained node " + node.id() + " has no visible child");
            }
          }
        });
  }
}
