package keel.storage.disk;

import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.AclEntry;
import java.nio.file.attribute.AclEntryFlag;
import java.nio.file.attribute.AclEntryPermission;
import java.nio.file.attribute.AclEntryType;
import java.nio.file.attribute.AclFileAttributeView;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;

/**
 * What {@link LocalDisk} does differently on a file system without POSIX semantics. Thread-safe.
 */
final class WindowsFiles {
  private static final int MAX_ATTEMPT_COUNT = 100;
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(20);

  @FunctionalInterface
  interface Action {
    void run() throws IOException;
  }

  private final Path directory;
  private final Set<String> pendingDeletions = new HashSet<>();

  WindowsFiles(Path directory) {
    this.directory = directory;
  }

  /** Gives only the owner access to {@code directory} and to the files later created in it. */
  static void restrictToOwner(Path directory) throws IOException {
    AclFileAttributeView view = Files.getFileAttributeView(directory, AclFileAttributeView.class);
    if (view != null && Files.getFileStore(directory).supportsFileAttributeView("acl")) {
      view.setAcl(
          List.of(
              AclEntry.newBuilder()
                  .setType(AclEntryType.ALLOW)
                  .setPrincipal(view.getOwner())
                  .setPermissions(AclEntryPermission.values())
                  .setFlags(AclEntryFlag.FILE_INHERIT, AclEntryFlag.DIRECTORY_INHERIT)
                  .build()));
    }
  }

  /** Retries a rename, which fails while a backup or a virus scanner has the target open. */
  static void retryWhileInUse(Action rename) throws IOException {
    for (int attempt = 1; ; attempt++) {
      try {
        rename.run();
        return;
      } catch (FileSystemException e) {
        if (e instanceof NoSuchFileException || attempt == MAX_ATTEMPT_COUNT) {
          throw e;
        }
        LockSupport.parkNanos(RETRY_INTERVAL.toNanos());
      }
    }
  }

  /** Deletes a file now or, since a mapped file cannot be deleted, during a later call. */
  synchronized void deleteWhenUnmapped(String name) {
    pendingDeletions.add(name);
    pendingDeletions.removeIf(this::tryDelete);
  }

  /** Keeps a new file from being deleted in place of an earlier one of the same name. */
  synchronized void cancelDeletion(String name) {
    pendingDeletions.remove(name);
  }

  private boolean tryDelete(String name) {
    try {
      Files.deleteIfExists(directory.resolve(name));
      return true;
    } catch (IOException e) {
      return false;
    }
  }
}
