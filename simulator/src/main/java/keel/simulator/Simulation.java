package keel.simulator;

import java.io.PrintStream;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import keel.core.Edit;
import keel.core.EditRange;
import keel.core.EmptyNodeStore;
import keel.core.Hashes;
import keel.core.NodeView;
import keel.core.document.Document;
import keel.replication.PeerAddress;
import keel.simulator.network.SimulatedNetwork;
import keel.storage.Manifest;
import keel.storage.Replica;
import keel.storage.StorageEnvironment;
import keel.storage.directory.DataDirectory;
import org.jspecify.annotations.Nullable;

/**
 * One run, which is a function of its seed and peer count. Peers join, edit and suffer faults; then
 * the faults end, and all peers must converge. Used by one thread.
 */
public final class Simulation {
  /**
   * The outcome of a run.
   *
   * @param fingerprint a hash of every frame that was delivered, with its time
   * @param failure null if every promise held
   * @param convergenceMillis the virtual time from the end of the faults to identical peers
   */
  public record Result(
      long fingerprint, Set<Branch> branches, int convergenceMillis, @Nullable Throwable failure) {}

  private static final int MAX_DOWNTIME_MILLIS = 2000;

  final SimulatedNetwork network;
  final SplittableRandom random;
  final Settings settings;
  final List<Machine> machines = new ArrayList<>();
  final Ledger ledger = new Ledger();
  final SafetyChecker checker;
  final Manifest manifest;

  /** The machine whose task runs or ran last. */
  Machine activeMachine;

  private final @Nullable PrintStream traceOutput;
  private final Set<Branch> branches = EnumSet.noneOf(Branch.class);
  private boolean isFaulty = true;
  private long fingerprint;

  private Simulation(long seed, int peerCount, @Nullable PrintStream traceOutput) {
    this.traceOutput = traceOutput;
    network = new SimulatedNetwork(seed);
    random = network.random.split();
    settings = Settings.draw(random, peerCount);
    checker = new SafetyChecker(this::countBranch, ledger);
    for (int index = 0; index < settings.peerCount(); index++) {
      machines.add(new Machine(this, index));
    }
    activeMachine = machines.getFirst();
    manifest = createManual(activeMachine);
  }

  /**
   * Runs one seed.
   *
   * @param peerCount 0 to draw it from the seed
   * @param traceOutput receives a line for each fault, edit and state change; may be null
   */
  public static Result runSeed(long seed, int peerCount, @Nullable PrintStream traceOutput) {
    Simulation simulation = new Simulation(seed, peerCount, traceOutput);
    try {
      int convergenceMillis = simulation.runPhases();
      return new Result(simulation.fingerprint, simulation.branches, convergenceMillis, null);
    } catch (RuntimeException | AssertionError e) {
      simulation.trace(simulation.activeMachine, "was active at the failure");
      simulation.traceStatus();
      return new Result(simulation.fingerprint, simulation.branches, 0, e);
    }
  }

  void runFor(long millis) {
    network.runFor(millis);
  }

  /** Runs {@code action} after {@code delayMillis}, unless the faults have ended by then. */
  void scheduleWhileFaulty(long delayMillis, Runnable action) {
    network.schedule(
        delayMillis * 1000,
        () -> {
          if (isFaulty) {
            action.run();
          }
        });
  }

  void scheduleStart(Machine machine) {
    int bound = isFaulty && random.nextBoolean() ? MAX_DOWNTIME_MILLIS : 100;
    network.schedule(random.nextLong(1000, bound * 1000L), () -> startPeer(machine));
  }

  /** Returns the addresses of a peer's invitation: a tree that is rooted at the founder. */
  List<PeerAddress> listSeedAddresses(Machine machine) {
    // The founder's inviter may be behind a firewall. Its invitation then names further peers.
    return Stream.concat(
            Stream.of(getInviter(machine)),
            machines.stream()
                .filter(
                    other ->
                        getInviter(machine).isInboundBlocked()
                            && !other.equals(machine)
                            && !other.isInboundBlocked()))
        .map(other -> other.address)
        .toList();
  }

  Machine getInviter(Machine machine) {
    return machines.get(machine.index == 0 ? machines.size() - 1 : (machine.index - 1) / 8);
  }

  boolean isInviter(Machine machine) {
    return machine.index <= (machines.size() - 2) / 8;
  }

  /** Returns the records of all present and former disks. */
  List<DiskRecord> listDiskRecords() {
    List<DiskRecord> records = new ArrayList<>();
    for (Machine machine : machines) {
      records.addAll(machine.formerDiskRecords);
      records.add(machine.diskRecord);
    }
    return records;
  }

  /** Returns whether some directory is damaged or gone. */
  boolean hasDestroyedDisk() {
    return machines.stream()
        .anyMatch(
            machine ->
                machine.diskRecord.flippedBitCount > 0
                    || machine.diskRecord.mayHaveOverwrittenHistory
                    || !machine.formerDiskRecords.isEmpty());
  }

  /** Fails the run from within a callback, whose exceptions the product might catch. */
  void reportViolation(String promise, String detail) {
    reportViolation(promise, detail, null);
  }

  void reportViolation(String promise, String detail, @Nullable Throwable cause) {
    Violation violation = new Violation(promise, detail);
    violation.initCause(cause);
    network.schedule(
        0,
        () -> {
          throw violation;
        });
  }

  void countBranch(Branch branch) {
    branches.add(branch);
  }

  void addToFingerprint(long value) {
    fingerprint = Hashes.combine(Hashes.combine(fingerprint, network.getMicros()), value);
  }

  boolean isFaulty() {
    return isFaulty;
  }

  boolean isTracing() {
    return traceOutput != null;
  }

  void trace(Machine machine, String event) {
    if (traceOutput != null) {
      traceOutput.printf("%10.3f ms  %s %s%n", network.getMicros() / 1000.0, machine, event);
    }
  }

  private void traceStatus() {
    for (Machine machine : isTracing() ? machines : List.<Machine>of()) {
      SimulatedPeer peer = machine.peer;
      trace(machine, "has " + machine.disk.listFiles());
      if (peer != null && peer.isStarted()) {
        trace(machine, "has " + peer.getReplicator().getStatus());
      }
      for (EditRange gap :
          peer == null || peer.replica == null
              ? List.<EditRange>of()
              : peer.replica.listHistoryGaps()) {
        trace(
            machine,
            "lacks the history "
                + Ledger.subtract(ledger.selectEdits(gap.to()), ledger.selectEdits(gap.from())));
      }
    }
  }

  private int runPhases() {
    trace(activeMachine, "founds the manual; " + settings);
    Clients clients = new Clients(this);
    FaultInjector injector = new FaultInjector(this);
    int durationMillis = settings.durationMillis();
    for (Machine machine : machines) {
      boolean isLate = machine.index > 0 && random.nextInt(4) == 0;
      scheduleWhileFaulty(isLate ? random.nextInt(durationMillis) : 0, () -> startPeer(machine));
    }
    for (int count = 0; count < settings.editCount(); count++) {
      scheduleWhileFaulty(random.nextInt(durationMillis), clients::makeEdit);
    }
    for (int count = 0; count < settings.faultCount(); count++) {
      int millis = random.nextInt(durationMillis);
      scheduleWhileFaulty(millis, injector::injectFault);
      // Faults are most dangerous while an edit is in flight.
      scheduleWhileFaulty(Math.max(0, millis - random.nextInt(3)), clients::makeEdit);
    }
    runFor(durationMillis);
    isFaulty = false;
    trace(machines.getFirst(), "and all others are free of faults");
    injector.endFaults();
    FinalChecker finalChecker = new FinalChecker(this);
    int convergenceMillis = finalChecker.awaitConvergence();
    finalChecker.scrubDamagedDisks();
    finalChecker.checkRepetitions();
    finalChecker.compareWithReference();
    QuiescenceChecker quiescence = new QuiescenceChecker(this);
    quiescence.checkStoredEdits(machines.get(random.nextInt(machines.size())));
    quiescence.awaitIdleStatus();
    finalChecker.verifyDirectory();
    return convergenceMillis;
  }

  private void startPeer(Machine machine) {
    activeMachine = machine;
    machine.startPeer();
  }

  /** Creates the manual on the disk of {@code founder}, and records its first edit. */
  private Manifest createManual(Machine founder) {
    InstantSource clock = InstantSource.fixed(Instant.ofEpochSecond(1_700_000_000));
    DataDirectory directory = new DataDirectory(founder.disk);
    Manifest created =
        directory.create(
            OperationGenerator.createWithSurrogatePairs(random).createContent(3), clock, random);
    Replica replica =
        directory.open(
            new StorageEnvironment(Runnable::run, Runnable::run, Runnable::run, clock, random));
    Document empty = Document.open(EmptyNodeStore.INSTANCE, 0, random);
    Edit edit =
        replica
            .readEdits(empty.getVersion(), replica.getSendableVersion())
            .readBatch(1)
            .join()
            .getFirst();
    List<NodeView> nodes = TreeView.read(replica.getDocument()).nodes();
    replica.close().join();
    EditRecord record =
        new EditRecord(
            0,
            edit,
            "import",
            founder.diskRecord,
            new BitSet(),
            nodes.stream().map(NodeView::id).toList(),
            List.of(),
            Set.of(),
            new TreeView(List.of(), Map.of()),
            null);
    ledger.addRecord(record);
    founder.diskRecord.addPromise(record);
    founder.diskRecord.isComplete = true;
    return created;
  }
}
