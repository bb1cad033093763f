package keel.storage.file;

import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import keel.storage.StorageException;
import keel.storage.disk.Disk;
import keel.storage.disk.DiskFile;
import keel.storage.disk.DiskFullException;
import keel.storage.disk.ForwardingDisk;
import keel.storage.disk.ForwardingFile;

/**
 * The disk of a running replica. It requests a repair when a reader meets damage, and deletes the
 * table spares when another file needs their space. Thread-safe.
 */
public final class MonitoredDisk extends ForwardingDisk {
  private final CompletableFuture<StorageException> damage = new CompletableFuture<>();
  private volatile boolean hasDamage;
  private volatile boolean hasBeenFull;
  private boolean hasDeletedSpares;

  public MonitoredDisk(Disk disk) {
    super(disk);
  }

  /** Reports {@code cause} if it is damage and {@code disk} is monitored; returns it. */
  public static StorageException reportDamage(Disk disk, StorageException cause) {
    if (disk instanceof MonitoredDisk monitored
        && cause.getCode() == StorageException.Code.CORRUPT
        && !monitored.damage.isDone()) {
      monitored.hasDamage = true;
      try {
        RepairRequest.create(disk);
      } catch (IOException e) {
        // The next run meets the damage again.
        cause.addSuppressed(e);
      }
      monitored.damage.complete(cause);
    }
    return cause;
  }

  /** As {@link Failures#decode}, and reports the damage that {@code reader} meets. */
  public static <T> T readChecked(Disk disk, String name, Failures.IoSupplier<T> reader)
      throws IOException {
    try {
      return Failures.decode(name, reader);
    } catch (StorageException e) {
      throw reportDamage(disk, e);
    }
  }

  /** Returns a future of the first damage, which completes on the thread that meets it. */
  public CompletableFuture<StorageException> getDamage() {
    return damage;
  }

  /** Returns whether {@code disk} is monitored and a write has failed for lack of space. */
  public static boolean hasBeenFull(Disk disk) {
    return disk instanceof MonitoredDisk monitored && monitored.hasBeenFull;
  }

  @Override
  public DiskFile createFile(String name) throws IOException {
    return monitorWrites(name, retryIfFull(name, () -> super.createFile(name)));
  }

  @Override
  public DiskFile openFile(String name, boolean isWritable) throws IOException {
    DiskFile file = super.openFile(name, isWritable);
    return isWritable ? monitorWrites(name, file) : file;
  }

  private DiskFile monitorWrites(String name, DiskFile target) {
    return new ForwardingFile(target) {
      @Override
      public void write(long position, byte[] bytes, int length) throws IOException {
        retryIfFull(
            name,
            () -> {
              super.write(position, bytes, length);
              return length;
            });
      }
    };
  }

  /** Repeats an idempotent {@code write} to the file {@code name} after deleting the spares. */
  private <T> T retryIfFull(String name, Failures.IoSupplier<T> write) throws IOException {
    try {
      return write.get();
    } catch (DiskFullException e) {
      hasBeenFull = true;
      // The repair of reported damage may need a spare.
      if (hasDamage
          || FileNames.isTableSpare(name.replace(FileNames.TEMPORARY_SUFFIX, ""))
          || !deleteTableSpares()) {
        throw e;
      }
      return write.get();
    }
  }

  /** Returns whether any call has deleted a spare, since concurrent writes can fail together. */
  private synchronized boolean deleteTableSpares() throws IOException {
    for (String name : listFiles()) {
      if (FileNames.isTableSpare(name)) {
        DiskFiles.deleteQuietly(this, name);
        hasDeletedSpares = true;
      }
    }
    return hasDeletedSpares;
  }
}
