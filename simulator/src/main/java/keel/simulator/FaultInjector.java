package keel.simulator;

import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import keel.simulateddisk.MemoryDisk;
import keel.simulator.network.AccessLink;
import keel.simulator.network.SimulatedLink;
import keel.simulator.network.SimulatedNetwork;

/** Injects random faults, and ends them all. It never destroys the last complete directory. */
final class FaultInjector {
  /** Two opposite errors stay under the two days for which replies are kept. */
  private static final long MAX_CLOCK_ERROR_MILLIS = 20 * 60 * 60 * 1000L;

  private static final long HEALTHY_DELAY_MICROS = 500;

  private static final int MAX_SITE_COUNT = 3;

  private final Simulation simulation;
  private final SimulatedNetwork network;
  private final List<Machine> machines;
  private final RandomGenerator random;

  FaultInjector(Simulation simulation) {
    this.simulation = simulation;
    this.network = simulation.network;
    this.machines = simulation.machines;
    this.random = simulation.random.split();
    network.delayMicros = HEALTHY_DELAY_MICROS;
  }

  void injectFault() {
    List<Fault> faults = simulation.settings.faults();
    Fault fault = faults.get(random.nextInt(faults.size()));
    Machine machine = pickMachine();
    simulation.trace(machine, "gets the fault " + fault);
    switch (fault) {
      case DELAY -> network.delayMicros = random.nextLong(200, 150_000);
      case PACKET_LOSS -> {
        network.lossRate = random.nextDouble(0.3);
        scheduleEnd(() -> network.lossRate = 0);
      }
      case PARTITION, ONE_WAY_PARTITION -> {
        partitionNetwork();
        network.isPartitionOneWay = fault == Fault.ONE_WAY_PARTITION;
        scheduleEnd(this::healNetwork);
      }
      case FLAPPING_PARTITION -> flapPartition(machine, random.nextInt(3, 12));
      case LINK_RESET -> runOnPeer(machine, this::resetLinks);
      case SLOW_LINK -> {
        machine.setAccessLink(new AccessLink(random.nextDouble(0.25, 8), random.nextInt(40)));
      }
      case SITES -> divideIntoSites();
      // An inviter stays reachable, since it may be the only address that a joiner knows.
      case BLOCKED_INBOUND_PORT -> machine.setInboundBlocked(!simulation.isInviter(machine));
      case OFFLINE -> switchPeer(machine, FaultInjector::setOffline);
      case CLEAN_RESTART -> runOnPeer(machine, SimulatedPeer::close);
      case KILL -> machine.crashAndRestart(false);
      case POWER_LOSS -> machine.crashAndRestart(true);
      case POWER_LOSS_OF_ALL -> machines.forEach(other -> other.crashAndRestart(true));
      case CRASH_AT_STORAGE_STEP -> {
        if (random.nextInt(4) == 0) {
          machine.crashAndRestart(random.nextBoolean());
        }
        machine.hasDiskFault = true;
        machine.disk.crashAfterSteps(random.nextInt(random.nextBoolean() ? 8 : 50));
      }
      case PAUSE -> switchPeer(machine, SimulatedPeer::setPaused);
      case SLEEP -> switchPeer(machine, SimulatedPeer::setAsleep);
      case CLOCK_JUMP -> {
        long bound = random.nextBoolean() ? 5000 : MAX_CLOCK_ERROR_MILLIS;
        machine.setClockOffset(random.nextLong(-bound, bound));
      }
      case FAILED_FSYNC -> {
        machine.hasDiskFault = true;
        machine.diskRecord.hasHadWriteFault = true;
        MemoryDisk disk = machine.disk;
        disk.setSyncFailing(true);
        scheduleEnd(() -> disk.setSyncFailing(false));
      }
      case FULL_DISK -> {
        machine.hasDiskFault = true;
        machine.diskRecord.hasHadWriteFault = true;
        MemoryDisk disk = machine.disk;
        disk.setCapacityBytes(random.nextBoolean() ? 0 : disk.getUsedBytes() + random.nextInt(900));
        scheduleEnd(() -> disk.setCapacityBytes(Long.MAX_VALUE));
      }
      case TRANSIENT_IO_ERROR -> {
        machine.hasDiskFault = true;
        machine.diskRecord.hasHadWriteFault = true;
        machine.isCrashTransient = true;
        machine.disk.crashAfterSteps(random.nextInt(random.nextBoolean() ? 8 : 50));
      }
      case FLIPPED_BIT -> flipBit(machine);
      case REPLACED_FILES -> {
        machine.replaceFilesByCopies();
        // Until its next sync, the peer appends to a log that a kill would discard.
        machine.diskRecord.mayHaveTornWrite |= machine.peer != null;
      }
      case OLD_COPY_OVER_DIRECTORY -> copyOverDirectory(machine);
      case MERGED_COPIES -> mergeCopies(machine, pickMachine());
      case OLD_DISK -> copyDisk(machine, machine);
      case CLONED_DISK -> copyDisk(pickMachine(), machine);
      case EMPTY_DISK -> emptyDisk(machine);
      case SOURCE_LOST_DURING_JOIN -> {
        Machine source = simulation.getInviter(machine);
        Runnable stopSource =
            random.nextBoolean() ? () -> emptyDisk(source) : () -> source.crashAndRestart(false);
        new SourceLoss(simulation, machine, () -> emptyDisk(machine), stopSource).start(random);
      }
    }
  }

  /**
   * Ends every fault except the clock errors, the blocked ports and the sites, and starts every
   * stopped peer.
   */
  void endFaults() {
    healNetwork();
    connectSites(() -> new AccessLink(50, 80));
    network.lossRate = 0;
    network.delayMicros = Math.min(network.delayMicros, 25_000);
    for (Machine machine : machines) {
      machine.setAccessLink(null);
      machine.disk.setSyncFailing(false);
      machine.disk.setCapacityBytes(Long.MAX_VALUE);
      machine.disk.crashAfterSteps(Integer.MAX_VALUE);
      if (machine.peer != null) {
        machine.peer.setPaused(false);
        machine.peer.setAsleep(false);
        setOffline(machine.peer, false);
      }
      machine.startPeer();
    }
  }

  private Machine pickMachine() {
    return machines.get(random.nextInt(machines.size()));
  }

  /** Schedules the end of a fault. One that outlasts the faulty phase ends with it. */
  private void scheduleEnd(Runnable action) {
    int bound = random.nextBoolean() ? 1500 : simulation.settings.durationMillis();
    simulation.scheduleWhileFaulty(1 + random.nextInt(bound), action);
  }

  /** Spreads the machines over sites, with a narrow or a long link between each two. */
  private void divideIntoSites() {
    int siteCount = random.nextInt(2, MAX_SITE_COUNT + 1);
    connectSites(
        () ->
            new AccessLink(
                random.nextDouble(0.25, 8), random.nextBoolean() ? 4 : random.nextInt(40, 700)));
    for (Machine machine : machines) {
      machine.setZone(random.nextInt(siteCount));
      runOnPeer(
          machine,
          peer ->
              peer.listOpenLinks().stream()
                  .filter(link -> link.getRemoteEnd().owner.zone != peer.zone)
                  .forEach(SimulatedLink::close));
    }
  }

  private void connectSites(Supplier<AccessLink> linkFactory) {
    for (int second = 1; second < MAX_SITE_COUNT; second++) {
      for (int first = 0; first < second; first++) {
        network.connectZones(first, second, linkFactory.get());
      }
    }
  }

  private void partitionNetwork() {
    int sideCount = random.nextInt(2, 4);
    machines.forEach(machine -> machine.setSide(random.nextInt(sideCount)));
  }

  private void healNetwork() {
    simulation.trace(machines.getFirst(), "and all others are reconnected");
    machines.forEach(machine -> machine.setSide(0));
  }

  private void flapPartition(Machine machine, int remainingCount) {
    machine.setSide(remainingCount % 2);
    if (remainingCount > 0) {
      simulation.scheduleWhileFaulty(
          random.nextInt(20, 900), () -> flapPartition(machine, remainingCount - 1));
    }
  }

  private void resetLinks(SimulatedPeer peer) {
    for (SimulatedLink link : peer.listOpenLinks()) {
      if (random.nextBoolean()) {
        link.close();
      }
    }
  }

  private static void runOnPeer(Machine machine, Consumer<SimulatedPeer> action) {
    SimulatedPeer peer = machine.peer;
    if (peer != null) {
      peer.execute(() -> action.accept(peer));
    }
  }

  private interface PeerSwitch {
    void set(SimulatedPeer peer, boolean isOn);
  }

  private void switchPeer(Machine machine, PeerSwitch peerSwitch) {
    SimulatedPeer peer = machine.peer;
    if (peer != null) {
      peerSwitch.set(peer, true);
      scheduleEnd(() -> peerSwitch.set(peer, false));
    }
  }

  private static void setOffline(SimulatedPeer peer, boolean isOffline) {
    peer.execute(() -> peer.getReplicator().setOnline(!isOffline));
  }

  /** Damages the disk of a stopped peer, or of a running one when it next rereads its pages. */
  private void flipBit(Machine machine) {
    Runnable damage =
        () -> {
          if (simulation.isFaulty() && hasCompleteCopyElsewhere(machine)) {
            new BitFlip(simulation, machine, random).damageFile();
          }
        };
    if (machine.peer != null && random.nextBoolean()) {
      machine.peer.beforeMaintenance = damage;
    } else {
      machine.crashAndRestart(false);
      damage.run();
    }
  }

  /** Takes a crash-consistent copy now, and starts {@code target} from it later. */
  private void copyDisk(Machine source, Machine target) {
    MemoryDisk copy = source.disk.copyAfterPowerLoss(random);
    DiskRecord record = copyRecord(source);
    scheduleEnd(() -> replaceDisk(target, copy, record));
  }

  /**
   * Copies the directory of a running or stopped peer now. Later it kills the peer, and copies all
   * or some of those files back.
   */
  private void copyOverDirectory(Machine machine) {
    if (random.nextBoolean()) {
      machine.crashAndRestart(false);
    }
    MemoryDisk copy = machine.disk.copyAfterKill();
    DiskRecord record = machine.diskRecord;
    boolean mayHaveTornWrite = record.mayHaveTornWrite;
    boolean isPartial = random.nextInt(4) == 0;
    List<String> names =
        copy.listFiles().stream().filter(_ -> !isPartial || random.nextBoolean()).toList();
    scheduleEnd(
        () -> {
          if (copy.listFiles().contains("manifest")
              && record.equals(machine.diskRecord)
              && record.flippedBitCount == 0) {
            machine.crashAndRestart(false);
            record.mayHaveTornWrite |= mayHaveTornWrite;
            new DirectoryOverwrite(simulation, machine).copyFiles(copy, names);
          }
        });
  }

  private void emptyDisk(Machine machine) {
    replaceDisk(machine, machine.createEmptyDisk(), new DiskRecord());
  }

  /** Starts {@code other} from a copy now, and later copies its files back over the original. */
  private void mergeCopies(Machine machine, Machine other) {
    if (other.equals(machine) || !machine.diskRecord.isComplete) {
      return;
    }
    DiskRecord record = machine.diskRecord;
    DiskRecord copyRecord = copyRecord(machine);
    replaceDisk(other, machine.disk.copyAfterPowerLoss(random), copyRecord);
    scheduleEnd(
        () -> {
          if (record.equals(machine.diskRecord)
              && copyRecord.equals(other.diskRecord)
              && record.flippedBitCount + copyRecord.flippedBitCount == 0) {
            machine.crashAndRestart(false);
            record.mayHaveTornWrite |= copyRecord.mayHaveTornWrite;
            record.mayLackMirroredRecords |= copyRecord.mayLackMirroredRecords;
            record.mayHaveOverwrittenHistory = true;
            // If the copy's checkpoint supersedes an edit, the edit counts as a received one.
            simulation.ledger.listRecords(copyRecord.shownCompletely).stream()
                .filter(edit -> !copyRecord.acknowledgedEdits.contains(edit.edit().getId()))
                .forEach(edit -> record.acknowledgedEdits.removeIf(edit.edit().getId()::equals));
            markCopiedEdits(copyRecord);
            new DirectoryOverwrite(simulation, machine)
                .copyFiles(other.disk, other.disk.listFiles());
          }
        });
  }

  private DiskRecord copyRecord(Machine source) {
    DiskRecord record = source.diskRecord.copy();
    record.mayHaveTornWrite = true;
    markCopiedEdits(source.diskRecord);
    return record;
  }

  private void markCopiedEdits(DiskRecord source) {
    BitSet made = new BitSet();
    made.set(0, simulation.ledger.getEditCount());
    source.copiedEarly.or(Ledger.subtract(made, source.promised));
  }

  private void replaceDisk(Machine machine, MemoryDisk disk, DiskRecord record) {
    if (hasCompleteCopyElsewhere(machine)) {
      machine.replaceDisk(disk, record);
    }
  }

  private boolean hasCompleteCopyElsewhere(Machine machine) {
    return machines.stream()
        .anyMatch(
            other ->
                !other.equals(machine)
                    && other.diskRecord.isComplete
                    && other.diskRecord.flippedBitCount == 0);
  }
}
