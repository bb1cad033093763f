package keel.simulator;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import keel.replication.PeerAddress;
import keel.simulateddisk.MemoryDisk;
import keel.simulateddisk.MemoryDisk.NameCommit;
import keel.simulator.network.AccessLink;
import keel.storage.StorageException;
import keel.storage.disk.DiskFile;
import keel.storage.file.DiskFiles;
import org.jspecify.annotations.Nullable;

/** A computer: its address, clock and disk, and the peer that runs on it, if any. */
final class Machine {
  final int index;
  final PeerAddress address;

  MemoryDisk disk;
  DiskRecord diskRecord = new DiskRecord();

  /** Those of the disks that this machine had before, which are destroyed. */
  final List<DiskRecord> formerDiskRecords = new ArrayList<>();

  /** Whether an injected fault may make the running peer's I/O fail. */
  boolean hasDiskFault;

  /** Whether the peer survives the step at which the disk starts to fail. */
  boolean isCrashTransient;

  @Nullable SimulatedPeer peer;

  private final Simulation simulation;
  private int side;
  private int zone;
  private @Nullable AccessLink accessLink;
  private boolean isInboundBlocked;
  private long clockOffsetMillis;

  Machine(Simulation simulation, int index) {
    this.simulation = simulation;
    this.index = index;
    this.address = new PeerAddress("host-" + index, 7700);
    disk = createEmptyDisk();
  }

  /** Every third machine has one of the two kinds of Windows disk. */
  MemoryDisk createEmptyDisk() {
    MemoryDisk created = new MemoryDisk();
    if (index % 3 == 2) {
      created.emulateWindows(
          simulation.random.nextBoolean() ? NameCommit.DIRECTORY_SYNC : NameCommit.FILE_SYNC);
    }
    return created;
  }

  void setSide(int side) {
    this.side = side;
    if (peer != null) {
      peer.side = side;
    }
  }

  void setZone(int zone) {
    this.zone = zone;
    if (peer != null) {
      peer.zone = zone;
    }
  }

  void setAccessLink(@Nullable AccessLink link) {
    accessLink = link;
    if (peer != null) {
      peer.accessLink = link;
    }
  }

  void setInboundBlocked(boolean isBlocked) {
    isInboundBlocked = isBlocked;
    if (peer != null) {
      peer.isInboundBlocked = isBlocked;
    }
  }

  boolean isInboundBlocked() {
    return isInboundBlocked;
  }

  void setClockOffset(long offsetMillis) {
    clockOffsetMillis = offsetMillis;
    if (peer != null) {
      peer.clockOffsetMillis = offsetMillis;
    }
  }

  /** Starts a peer, unless one is running. */
  void startPeer() {
    if (peer != null) {
      return;
    }
    simulation.trace(this, "starts");
    simulation.activeMachine = this;
    SimulatedPeer started = new SimulatedPeer(simulation, this);
    peer = started;
    setAccessLink(accessLink);
    setInboundBlocked(isInboundBlocked);
    setSide(side);
    setZone(zone);
    setClockOffset(clockOffsetMillis);
    try {
      started.start();
    } catch (StorageException e) {
      if (!hasDiskFault) {
        throw e;
      }
      simulation.countBranch(Branch.CRASH_DURING_RECOVERY);
      crashAndRestart(simulation.random.nextBoolean());
    }
  }

  /** Ends the peer at once. The disk keeps what a kill or a power loss would leave. */
  void stopPeer(boolean isPowerLoss) {
    simulation.trace(this, isPowerLoss ? "loses power" : "stops");
    if (peer != null) {
      if (peer.replica == null) {
        simulation.countBranch(Branch.CRASH_DURING_JOIN);
      }
      peer.stop(isPowerLoss);
      peer = null;
    }
    if (isPowerLoss) {
      diskRecord.mayHaveTornWrite = true;
    }
    diskRecord.mayLackMirroredRecords |= isPowerLoss || hasDiskFault;
    disk = isPowerLoss ? disk.copyAfterPowerLoss(simulation.random) : disk.copyAfterKill();
    hasDiskFault = false;
    isCrashTransient = false;
  }

  void crashAndRestart(boolean isPowerLoss) {
    stopPeer(isPowerLoss);
    simulation.scheduleStart(this);
  }

  void replaceDisk(MemoryDisk newDisk, DiskRecord record) {
    crashAndRestart(true);
    disk = newDisk;

    simulation.trace(this, "gets another disk, which has promised " + record.promised);
    formerDiskRecords.add(diskRecord);
    diskRecord = record;
  }

  /** Replaces each file by an identical copy, as a file synchronization tool does. */
  void replaceFilesByCopies() {
    copyFilesFrom(disk, disk.listFiles());
  }

  void copyFilesFrom(MemoryDisk source, List<String> names) {
    try {
      for (String name : names) {
        disk.copyFileFrom(source, name);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns whether a mirror of the log {@code logName} has {@code content} at {@code offset}. */
  boolean isMirrored(String logName, int offset, String content) {
    return disk.listFiles().stream()
        .filter(name -> name.startsWith(logName.replace("wal", "")) && name.endsWith(".mirror"))
        .anyMatch(name -> readFile(name).startsWith(content, offset));
  }

  /** Returns the content of a file, one character for each byte; empty if it does not exist. */
  String readFile(String name) {
    if (!disk.listFiles().contains(name)) {
      return "";
    }
    try (DiskFile file = disk.openFile(name, false)) {
      return new String(
          DiskFiles.readRange(file, 0, (int) file.getSize()), StandardCharsets.ISO_8859_1);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public String toString() {
    return address.host();
  }
}
