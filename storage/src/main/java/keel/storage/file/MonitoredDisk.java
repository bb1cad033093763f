package keel.storage.file;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import keel.storage.StorageException;
import keel.storage.disk.Disk;
import keel.storage.disk.DiskFile;
import org.jspecify.annotations.Nullable;

/** The disk of a running replica. It requests a repair when a reader meets damage. Thread-safe. */
public final class MonitoredDisk implements Disk {
  private final Disk disk;
  private final CompletableFuture<StorageException> damage = new CompletableFuture<>();

  public MonitoredDisk(Disk disk) {
    this.disk = disk;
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

  /** Returns a future of the first damage, which completes on the thread that meets it. */
  public CompletableFuture<StorageException> getDamage() {
    return damage;
  }

  @Override
  public void createDirectory() throws IOException {
    disk.createDirectory();
  }

  @Override
  public List<String> listFiles() throws IOException {
    return disk.listFiles();
  }

  @Override
  public DiskFile createFile(String name) throws IOException {
    return disk.createFile(name);
  }

  @Override
  public DiskFile openFile(String name, boolean isWritable) throws IOException {
    return disk.openFile(name, isWritable);
  }

  @Override
  public ByteBuffer mapFile(String name) throws IOException {
    return disk.mapFile(name);
  }

  @Override
  public void renameFile(String source, String target) throws IOException {
    disk.renameFile(source, target);
  }

  @Override
  public void deleteFile(String name) throws IOException {
    disk.deleteFile(name);
  }

  @Override
  public void syncDirectory() throws IOException {
    disk.syncDirectory();
  }

  @Override
  public @Nullable Closeable tryLock(boolean isShared) throws IOException {
    return disk.tryLock(isShared);
  }

  @Override
  public String toString() {
    return disk.toString();
  }
}
