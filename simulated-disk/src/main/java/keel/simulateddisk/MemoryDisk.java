package keel.simulateddisk;

import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import keel.storage.disk.Disk;
import keel.storage.disk.DiskFile;
import org.jspecify.annotations.Nullable;

/**
 * A directory on the heap with injectable faults, for tests and simulation. It tracks what has been
 * synced. A crash is modeled by a copy, on which the next process starts.
 */
public final class MemoryDisk implements Disk {
  private static final int SECTOR_BYTES = 512;

  private final Map<String, Inode> files = new TreeMap<>();
  private final Map<String, Inode> durableFiles = new TreeMap<>();

  /** The directory operations since the last directory sync, in order. */
  private final List<Consumer<Map<String, Inode>>> unsyncedOperations = new ArrayList<>();

  private long capacityBytes = Long.MAX_VALUE;
  private long stepCount;
  private long crashStep = Long.MAX_VALUE;
  private boolean isSyncFailing;

  /** -1 for an exclusive lock, else the number of shared locks. */
  private int lockCount;

  /** Makes a write fail once the files would exceed {@code capacityBytes} in total. */
  public synchronized void setCapacityBytes(long capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  public synchronized long getUsedBytes() {
    long usedBytes = 0;
    for (Inode inode : files.values()) {
      usedBytes += inode.size;
    }
    return usedBytes;
  }

  public synchronized void setSyncFailing(boolean isSyncFailing) {
    this.isSyncFailing = isSyncFailing;
  }

  /** Returns the number of steps so far: calls that create, write, sync, rename or delete. */
  public synchronized long getStepCount() {
    return stepCount;
  }

  /** Lets {@code allowedStepCount} more steps succeed; all later ones fail without effect. */
  public synchronized void crashAfterSteps(long allowedStepCount) {
    crashStep = stepCount + allowedStepCount;
  }

  /** Returns whether a step has failed because of {@link #crashAfterSteps}. */
  public synchronized boolean hasCrashed() {
    return stepCount > crashStep;
  }

  /** Inverts one bit of a file, on the medium and in the cache. */
  public synchronized void flipBit(String name, long bitIndex) throws IOException {
    Inode inode = getInode(name);
    int offset = (int) (bitIndex / Byte.SIZE);
    byte mask = (byte) (1 << (bitIndex % Byte.SIZE));
    inode.bytes[offset] ^= mask;
    if (offset < inode.durableBytes.length) {
      inode.durableBytes[offset] ^= mask;
    }
  }

  /**
   * Returns the disk after the process is killed: unsynced data is readable, and still unsynced.
   */
  public synchronized MemoryDisk copyAfterKill() {
    MemoryDisk copy = new MemoryDisk();
    files.forEach((name, inode) -> copy.files.put(name, inode.copy()));
    durableFiles.forEach(
        (name, inode) ->
            copy.durableFiles.put(
                name, inode.equals(files.get(name)) ? copy.files.get(name) : inode.copy()));
    return copy;
  }

  /**
   * Returns the disk after a power loss. Each unsynced sector, size change and directory operation
   * survives or not, independently of the others; the survival rate itself is drawn first.
   */
  public synchronized MemoryDisk copyAfterPowerLoss(RandomGenerator random) {
    double survivalRate = Math.clamp(random.nextDouble(-0.3, 1.1), 0, 1);
    Map<String, Inode> survivors = new TreeMap<>(durableFiles);
    for (Consumer<Map<String, Inode>> operation : unsyncedOperations) {
      if (random.nextDouble() < survivalRate) {
        operation.accept(survivors);
      }
    }
    MemoryDisk copy = new MemoryDisk();
    survivors.forEach((name, inode) -> copy.files.put(name, inode.tear(random, survivalRate)));
    copy.durableFiles.putAll(copy.files);
    return copy;
  }

  @Override
  public void createDirectory() {}

  @Override
  public synchronized List<String> listFiles() {
    return new ArrayList<>(files.keySet());
  }

  @Override
  public synchronized DiskFile createFile(String name) throws IOException {
    takeStep();
    Inode inode = new Inode(new byte[0], new byte[0]);
    applyOperation(directory -> directory.put(name, inode));
    return new Handle(inode, true);
  }

  @Override
  public synchronized DiskFile openFile(String name, boolean isWritable) throws IOException {
    return new Handle(getInode(name), isWritable);
  }

  @Override
  public synchronized ByteBuffer mapFile(String name) throws IOException {
    Inode inode = getInode(name);
    return ByteBuffer.wrap(inode.bytes).slice(0, inode.size);
  }

  @Override
  public synchronized void renameFile(String source, String target) throws IOException {
    takeStep();
    Inode inode = getInode(source);
    applyOperation(
        directory -> {
          directory.remove(source);
          directory.put(target, inode);
        });
  }

  @Override
  public synchronized void deleteFile(String name) throws IOException {
    takeStep();
    applyOperation(directory -> directory.remove(name));
  }

  @Override
  public synchronized void syncDirectory() throws IOException {
    takeSyncStep();
    durableFiles.clear();
    durableFiles.putAll(files);
    unsyncedOperations.clear();
  }

  @Override
  public synchronized @Nullable Closeable tryLock(boolean isShared) {
    if (lockCount < 0 || (lockCount > 0 && !isShared)) {
      return null;
    }
    int change = isShared ? 1 : -1;
    lockCount += change;
    return () -> {
      synchronized (this) {
        lockCount -= change;
      }
    };
  }

  @Override
  public String toString() {
    return "the in-memory directory";
  }

  private void applyOperation(Consumer<Map<String, Inode>> operation) {
    operation.accept(files);
    unsyncedOperations.add(operation);
  }

  private Inode getInode(String name) throws NoSuchFileException {
    Inode inode = files.get(name);
    if (inode == null) {
      throw new NoSuchFileException(name);
    }
    return inode;
  }

  private void takeStep() throws IOException {
    if (++stepCount > crashStep) {
      throw new IOException("simulated crash after step " + crashStep);
    }
  }

  private void takeSyncStep() throws IOException {
    takeStep();
    if (isSyncFailing) {
      throw new IOException("Input/output error");
    }
  }

  private static final class Inode {
    byte[] bytes;
    int size;
    byte[] durableBytes;
    final TreeSet<Integer> dirtySectors = new TreeSet<>();

    Inode(byte[] bytes, byte[] durableBytes) {
      this.bytes = bytes;
      this.size = bytes.length;
      this.durableBytes = durableBytes;
    }

    Inode copy() {
      Inode copy = new Inode(Arrays.copyOf(bytes, size), durableBytes.clone());
      copy.dirtySectors.addAll(dirtySectors);
      return copy;
    }

    void markDirty(int start, int end) {
      for (int sector = start / SECTOR_BYTES; sector * SECTOR_BYTES < end; sector++) {
        dirtySectors.add(sector);
      }
    }

    void copySector(int sector, byte[] target) {
      int start = sector * SECTOR_BYTES;
      int length = Math.min(SECTOR_BYTES, Math.min(size, target.length) - start);
      if (length > 0) {
        System.arraycopy(bytes, start, target, start, length);
      }
    }

    Inode tear(RandomGenerator random, double survivalRate) {
      int tornSize = durableBytes.length;
      if (random.nextDouble() < survivalRate) {
        tornSize = size > tornSize && random.nextBoolean() ? random.nextInt(tornSize, size) : size;
      }
      byte[] torn = Arrays.copyOf(durableBytes, tornSize);
      for (int sector : dirtySectors) {
        if (random.nextDouble() < survivalRate) {
          copySector(sector, torn);
        }
      }
      return new Inode(torn, torn.clone());
    }
  }

  private final class Handle implements DiskFile {
    private final Inode inode;
    private final boolean isWritable;
    private boolean isClosed;

    Handle(Inode inode, boolean isWritable) {
      this.inode = inode;
      this.isWritable = isWritable;
    }

    @Override
    public long getSize() {
      synchronized (MemoryDisk.this) {
        return inode.size;
      }
    }

    @Override
    public void readFully(long position, ByteBuffer target) throws IOException {
      int length = target.remaining();
      synchronized (MemoryDisk.this) {
        checkUsable(false);
        if (position + length > inode.size) {
          throw new EOFException("file ends before offset " + (position + length));
        }
        target.put(inode.bytes, (int) position, length);
      }
    }

    @Override
    public void write(long position, byte[] bytes, int length) throws IOException {
      synchronized (MemoryDisk.this) {
        checkUsable(true);
        takeStep();
        int start = Math.toIntExact(position);
        int end = start + length;
        if (end > inode.size && capacityBytes != Long.MAX_VALUE) {
          end = (int) Math.min(end, inode.size + Math.max(0, capacityBytes - getUsedBytes()));
        }
        if (end > inode.bytes.length) {
          inode.bytes = Arrays.copyOf(inode.bytes, Math.max(end, inode.size + inode.size / 2));
        }
        if (end > start) {
          System.arraycopy(bytes, 0, inode.bytes, start, end - start);
          inode.size = Math.max(inode.size, end);
          inode.markDirty(start, end);
        }
        if (end < start + length) {
          throw new IOException("No space left on device");
        }
      }
    }

    @Override
    public void truncate(long size) throws IOException {
      synchronized (MemoryDisk.this) {
        checkUsable(true);
        takeStep();
        if (size < inode.size) {
          Arrays.fill(inode.bytes, (int) size, inode.size, (byte) 0);
          inode.markDirty((int) size, inode.size);
          inode.size = (int) size;
        }
      }
    }

    @Override
    public void sync() throws IOException {
      synchronized (MemoryDisk.this) {
        checkUsable(false);
        if (isSyncFailing) {
          // As on Linux, the pages stay readable but are never written again.
          inode.dirtySectors.clear();
        }
        takeSyncStep();
        if (inode.durableBytes.length != inode.size) {
          inode.durableBytes = Arrays.copyOf(inode.durableBytes, inode.size);
        }
        for (int sector : inode.dirtySectors) {
          inode.copySector(sector, inode.durableBytes);
        }
        inode.dirtySectors.clear();
      }
    }

    @Override
    public void close() {
      synchronized (MemoryDisk.this) {
        isClosed = true;
      }
    }

    private void checkUsable(boolean isWrite) throws IOException {
      if (isClosed || (isWrite && !isWritable)) {
        throw new IOException("file has isClosed=" + isClosed + ", isWritable=" + isWritable);
      }
    }
  }
}
