package keel.storage.file;

import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import keel.storage.StorageException;
import keel.storage.disk.Disk;
import keel.storage.disk.ForwardingDisk;

/** The disk of a running replica. It requests a repair when a reader meets damage. Thread-safe. */
public final class MonitoredDisk extends ForwardingDisk {
  private final CompletableFuture<StorageException> damage = new CompletableFuture<>();

  public MonitoredDisk(Disk disk) {
    super(disk);
  }

  /** Reports {@code cause} if it is damage and {@code disk} is monitored; returns it. */
  public static StorageException reportDamage(Disk disk, StorageException cause) {
    if (disk instanceof MonitoredDisk monitored
        && cause.getCode() == StorageException.Code.CORRUPT
        && !monitored.damage.isDone()) {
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
}
