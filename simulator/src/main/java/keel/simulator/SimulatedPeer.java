package keel.simulator;

import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import keel.core.Edit;
import keel.core.Id;
import keel.core.document.Document;
import keel.peer.sync.Synchronizer;
import keel.replication.Link;
import keel.replication.LinkListener;
import keel.replication.ReplicationListener;
import keel.replication.engine.Replicator;
import keel.simulator.network.SimulatedProcess;
import keel.storage.CompositionPolicy;
import keel.storage.Manifest;
import keel.storage.OpenedManual;
import keel.storage.Replica;
import keel.storage.ReplicaListener;
import keel.storage.StorageEnvironment;
import keel.storage.StorageException;
import keel.storage.directory.DataDirectory;
import keel.storage.recovery.OrphanFiles;
import keel.storage.repair.SalvageFile;
import org.jspecify.annotations.Nullable;

/**
 * One run of a peer: the product's storage and replication, wired as {@code keel.peer.Peer} wires
 * them. After each of its tasks, the state that it shows is checked if it has changed.
 */
final class SimulatedPeer extends SimulatedProcess implements ReplicaListener, ReplicationListener {

  /**
   * Simulated backlogs are small, and would otherwise seldom be composed or leave the owner thread.
   */
  private static final CompositionPolicy COMPOSITION_POLICY =
      new CompositionPolicy(4, 0, 16 << 10, CompositionPolicy.DEFAULT.minWorkerNodeCount());

  /** Exceeds a slice of the merger, so that other tasks run between the batches of a catch-up. */
  private static final int SLOW_MERGE_MICROS = 3000;

  private static final int MAINTENANCE_INTERVAL_MILLIS = 1000;

  private static final String UNCONFIRMED_TAIL = "has an unconfirmed tail";

  final Machine machine;

  /** The edits of this process, which it can undo. */
  final List<Id> ownEdits = new ArrayList<>();

  /** Null until a join has made the manual editable. */
  @Nullable Replica replica;

  /** The state that was last checked; null while the peer shows none. */
  SafetyChecker.@Nullable Observation observation;

  /** As {@link #observation}, but it stays after damage. */
  SafetyChecker.@Nullable Observation lastObservation;

  /** Runs once, before the next call of {@link Replica#runMaintenance}. */
  @Nullable Runnable beforeMaintenance;

  boolean isClientSubmitting;

  /** By request hash, the recorder of an undo that the replica plans on a worker. */
  final Map<Long, Consumer<Edit>> deferredRecorders = new HashMap<>();

  private final Simulation simulation;
  private @Nullable Synchronizer synchronizer;
  private BitSet shownEdits = new BitSet();
  private long checkedDigest;
  private boolean isClosing;
  private boolean hasMetDamage;
  private boolean hasHistoryGap;

  SimulatedPeer(Simulation simulation, Machine machine) {
    super(simulation.network, machine.address);
    this.simulation = simulation;
    this.machine = machine;
  }

  Replicator getReplicator() {
    return Objects.requireNonNull(synchronizer).getReplicator();
  }

  boolean isStarted() {
    return synchronizer != null;
  }

  boolean hasMetDamage() {
    return hasMetDamage;
  }

  boolean isClosing() {
    return isClosing;
  }

  void start() {
    Settings settings = simulation.settings;
    StorageEnvironment environment =
        new StorageEnvironment(
            this,
            createExecutor(settings.maxSyncMicros()),
            createExecutor(settings.maxWorkerMicros()),
            () -> Instant.ofEpochMilli(getWallClockMillis()),
            simulation.random.split(),
            settings.checkpointPolicy(),
            COMPOSITION_POLICY);
    DataDirectory directory = new DataDirectory(machine.disk.mount());
    int noteCount = directory.readRepairNotes().size();
    DiskRecord disk = machine.diskRecord;
    new TableLoss(simulation, machine).recordIntactEdits();
    OpenedManual stored = directory.openOrRepair(environment);
    Replica opened = stored == null ? null : stored.replica();
    for (String note : directory.readRepairNotes().stream().skip(noteCount).toList()) {
      simulation.trace(machine, "repairs: " + note);
      if (note.contains(UNCONFIRMED_TAIL) && machine.diskRecord.mayHaveTornWrite) {
        simulation.countBranch(Branch.LOG_TAIL_QUARANTINED);
        continue;
      }
      if (disk.hasMixedCopies
          && (note.startsWith(OrphanFiles.PROBLEM) || note.endsWith(".mirror"))) {
        simulation.countBranch(Branch.COPIES_MERGED);
        continue;
      }
      if (note.contains("; restored from") && note.endsWith(".mirror")) {
        simulation.countBranch(Branch.LOG_RESTORED_FROM_MIRROR);
      }
      if (note.matches("\\S+\\.(live|memory) .*restored from its second copy.*")) {
        simulation.countBranch(Branch.TABLE_RESTORED_FROM_SPARE);
      }
      simulation.countBranch(
          opened == null ? Branch.REJOINED_AFTER_DAMAGE : Branch.REPAIRED_LOCALLY);
      if (disk.flippedBitCount == 0
          && !((disk.mayHaveOverwrittenHistory || disk.hasOverwrittenUnmirroredRecord)
              && note.matches(
                  "\\d+-0\\.(wal|\\w+\\.mirror) .*|a file of the edit archive is missing.*"))) {
        throw new Violation("storage", "repair of an undamaged disk: " + note);
      }
    }
    disk.mayHaveTornWrite = false;
    disk.mayLackMirroredRecords = false;
    disk.lacksRedundancy = false;
    if (opened == null) {
      Manifest manual = stored == null ? simulation.manifest : stored.manifest();
      new TableLoss(simulation, machine).excuseDestroyedEdits(stored != null);
      synchronizer =
          Synchronizer.forJoin(
              directory, manual.manualId(), manual.secret(), environment, this, this);
      var _ = synchronizer.getReplica().thenAccept(this::checkJoin);
    } else {
      checkRecovery(opened);
      synchronizer = Synchronizer.forReplica(directory, opened, environment, this, this);
    }
    var _ =
        synchronizer
            .getReplica()
            .whenComplete(
                (joined, failure) -> {
                  if (failure instanceof StorageException cause) {
                    onFailed(cause);
                  } else {
                    attachReplica(joined);
                  }
                });
    getReplicator().start(this, address);
    simulation.listSeedAddresses(machine).forEach(getReplicator()::addAddress);
    checkState();
  }

  /** Shuts down in order, and is then started again. */
  void close() {
    if (isClosing) {
      return;
    }
    isClosing = true;
    Objects.requireNonNull(synchronizer).close();
    if (replica == null) {
      execute(() -> machine.crashAndRestart(false));
    } else {
      var _ = replica.close().whenComplete((_, _) -> execute(() -> machine.crashAndRestart(false)));
    }
  }

  /** Checks the state that the peer shows, unless it has been checked. */
  void checkState() {
    if (replica == null || hasMetDamage) {
      return;
    }
    Document document = replica.getDocument();
    if (observation == null
        || document.getVersion().getDigest() != checkedDigest
        || document.getTreeHash() != observation.treeHash()) {
      var _ = callUnlessDamaged(this::observeDocument);
    }
  }

  private TreeView observeDocument() {
    Replica current = Objects.requireNonNull(replica);
    Document document = current.getDocument();
    TreeView tree = TreeView.read(document);
    acceptTree(document, tree);
    return tree;
  }

  /** Runs a reader of the document. If it meets a flipped bit, this peer shows nothing more. */
  <T> @Nullable T callUnlessDamaged(Supplier<T> reader) {
    try {
      return reader.get();
    } catch (StorageException e) {
      if (!isInjectedDamage(e)) {
        throw e;
      }
      hasMetDamage = true;
      observation = null;
      return null;
    }
  }

  boolean isInjectedDamage(StorageException cause) {
    return cause.getCode() == StorageException.Code.CORRUPT
        && machine.diskRecord.flippedBitCount > 0;
  }

  /** Checks {@code tree}, which has just been read from this peer. */
  void acceptTree(TreeView tree) {
    Document document = Objects.requireNonNull(replica).getDocument();
    acceptTree(document, tree);
  }

  private void acceptTree(Document document, TreeView tree) {
    observation = simulation.checker.checkState(document, tree, shownEdits, machine.diskRecord);
    lastObservation = observation;
    shownEdits = observation.edits();
    checkedDigest = document.getVersion().getDigest();

    machine.diskRecord.isComplete = true;
    machine.diskRecord.addShownEdits(shownEdits);
    if (simulation.isTracing()) {
      simulation.trace(machine, "shows " + shownEdits);
    }
  }

  @Override
  protected LinkListener getLinkListener() {
    return getReplicator();
  }

  @Override
  protected void receiveFrame(Link link, byte[] frame) {
    simulation.addToFingerprint(Arrays.hashCode(frame));

    super.receiveFrame(link, frame);
    if (getReplicator().getStatus().pendingEditCount() > 0) {
      simulation.countBranch(Branch.DIFFERENCE_DOWNLOADED);
    }
  }

  @Override
  protected void runTask(Runnable task) {
    simulation.activeMachine = machine;
    task.run();
    if (isStopped()) {
      return;
    }
    if (machine.disk.hasCrashed() && machine.isCrashTransient) {
      machine.disk.crashAfterSteps(Integer.MAX_VALUE);
    }
    if (machine.disk.hasCrashed()) {
      simulation.countBranch(Branch.CRASH_AT_STORAGE_STEP);
      machine.crashAndRestart(simulation.random.nextBoolean());
    } else {
      checkState();
    }
  }

  @Override
  public void onEditsSendable(List<Edit> edits, boolean isLocal) {
    if (!isLocal && machine.index % 3 == 1) {
      consumeCpuTime(SLOW_MERGE_MICROS);
    }
  }

  @Override
  public void onDocumentReplaced() {
    observation = null;
    simulation.countBranch(Branch.CHECKPOINT_CATCH_UP);
    simulation.trace(machine, "installed a checkpoint");
  }

  /** Records a deferred undo, or an edit that marks two edits of one request. */
  @Override
  public void onLocalEditApplied(Edit edit) {
    if (isClientSubmitting) {
      return;
    }
    if (edit.getRequestHash() > 0) {
      simulation.countBranch(Branch.UNDO_PLANNED_FROM_HISTORY);
      Objects.requireNonNull(deferredRecorders.remove(edit.getRequestHash())).accept(edit);
      return;
    }
    simulation.countBranch(Branch.REPETITION_MARKED);
    Document document = Objects.requireNonNull(replica).getDocument();
    simulation.ledger.addMark(edit, document.getVersion(), machine.diskRecord);
  }

  @Override
  public void onEditsSalvaged() {
    simulation.countBranch(Branch.EDIT_SALVAGED);
  }

  @Override
  public void onDamageFound(StorageException cause) {
    simulation.countBranch(Branch.DAMAGE_MET_WHILE_RUNNING);
    requireDiskFault(cause);
    execute(this::close);
  }

  @Override
  public void onMaintenanceFailed(StorageException cause) {
    simulation.countBranch(Branch.CHECKPOINT_FAILED);
    requireDiskFault(cause);
  }

  @Override
  public void onFailed(StorageException cause) {
    simulation.countBranch(Branch.FSYNC_FAILURE_STOPPED_PEER);
    requireDiskFault(cause);
    execute(this::close);
  }

  @Override
  public void onDivergence(String message) {
    simulation.reportViolation("P2", message);
  }

  @Override
  public void onTrace(String line) {
    simulation.trace(machine, line);
  }

  @Override
  public void onWarning(String message) {
    simulation.trace(machine, "warns: " + message);
    if (message.startsWith("closed the link")) {
      simulation.reportViolation("protocol", message);
    }
  }

  private void requireDiskFault(StorageException cause) {
    simulation.trace(machine, "reports: " + cause.getMessage());
    if (!machine.hasDiskFault && !isInjectedDamage(cause)) {
      simulation.reportViolation("storage", "failure on a healthy disk: " + cause.getMessage());
    }
  }

  /** Returns an executor whose tasks take random times, so that they finish in any order. */
  private Executor createExecutor(int maxMicros) {
    return task -> scheduleMicros(task, simulation.random.nextInt(50, maxMicros));
  }

  private void attachReplica(Replica opened) {
    replica = opened;
    machine.diskRecord.deviceId = opened.getManifest().deviceId();
    opened.addListener(this);
    schedule(this::runMaintenance, MAINTENANCE_INTERVAL_MILLIS);
  }

  private void runMaintenance() {
    if (isClosing || replica == null) {
      return;
    }
    schedule(this::runMaintenance, MAINTENANCE_INTERVAL_MILLIS);
    if (beforeMaintenance != null) {
      beforeMaintenance.run();
      beforeMaintenance = null;
    }
    replica.runMaintenance();
    if (replica.getRepairStatus().waitingEditCount() > 0) {
      simulation.countBranch(Branch.SALVAGED_EDIT_WAITED);
    }
    boolean hadHistoryGap = hasHistoryGap;
    hasHistoryGap = !replica.hasHistory();
    if (hadHistoryGap && !hasHistoryGap) {
      simulation.countBranch(Branch.HISTORY_GAP_FILLED);
    }
  }

  /** A peer that joins again must show its saved edits at once, unless a dependency is missing. */
  private void checkJoin(Replica joined) {
    simulation.countBranch(Branch.JOIN_COMPLETED);
    BitSet edits = simulation.ledger.selectEdits(joined.getDocument().getVersion());
    BitSet missing = Ledger.subtract(machine.diskRecord.promised, edits);
    for (EditRecord record : simulation.ledger.listRecords(missing)) {
      if (!machine.diskRecord.damaged.get(record.index())
          && !machine.diskRecord.followsDestroyedEdit(record, edits)
          && Ledger.subtract(record.dependencies(), edits).isEmpty()) {
        simulation.reportViolation(
            "P1", machine + " has joined again without its saved edit " + record.index());
      }
    }
    BitSet unsent = (BitSet) edits.clone();
    simulation.listDiskRecords().stream()
        .filter(disk -> !disk.equals(machine.diskRecord))
        .forEach(disk -> unsent.andNot(disk.shownCompletely));
    if (unsent.intersects(machine.diskRecord.promised)) {
      simulation.countBranch(Branch.EDIT_SALVAGED);
    }
  }

  /**
   * Requires a note that admits a loss, and excuses an intact edit only if the note's copy of the
   * log holds it.
   */
  private void checkLossIsReported(BitSet lost, List<String> notes) {
    if (notes.stream()
        .noneMatch(note -> note.matches(".*(lost unless|fetched (from|if) another peer).*"))) {
      throw new Violation(
          "P1", "the saved edits " + lost + " are missing, and no note says so: " + notes);
    }
    for (String name : machine.disk.listFiles()) {
      if (machine.diskRecord.mayHaveLostLogRecord()
          && notes.stream()
              .anyMatch(note -> note.contains("kept in " + name + "; the log is trunc"))) {
        String content = machine.readFile(name);
        for (EditRecord record : simulation.ledger.listRecords(lost)) {
          if (content.contains(new String(record.edit().bytes(), StandardCharsets.ISO_8859_1))) {
            machine.diskRecord.damaged.set(record.index());
          }
        }
      }
    }
  }

  private void checkRecovery(Replica opened) {
    DiskRecord disk = machine.diskRecord;
    BitSet recovered = simulation.ledger.selectEdits(opened.getDocument().getVersion());
    BitSet lost = Ledger.subtract(disk.promised, recovered);
    if (!lost.isEmpty() && disk.damaged.isEmpty() && !disk.mayHaveLostLogRecord()) {
      throw new Violation("P1", "the saved edits " + lost + " are missing after a restart");
    }
    if (!lost.isEmpty()) {
      checkLossIsReported(lost, opened.getRepairStatus().notes());
    }
    // Recovery syncs all that it replays, so a cloned directory answers for its edits too.
    disk.promised.or(recovered);
    for (int index = 0; index < simulation.ledger.getEditCount(); index++) {
      if (!recovered.get(index) && simulation.ledger.getRecord(index).disk().equals(disk)) {
        simulation.countBranch(Branch.UNSYNCED_EDIT_LOST);
      }
    }
    if (machine.disk.listFiles().stream().anyMatch(SalvageFile::isSalvageName)
        && opened.getDocument().getChangedNodeCount() > 0) {
      simulation.countBranch(Branch.EDIT_SALVAGED);
    }
  }
}
