package keel.cli;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import keel.formats.importer.ImportedManual;
import keel.peer.Manuals;
import keel.peer.access.AdminKey;
import keel.storage.disk.Disk;
import org.jspecify.annotations.Nullable;

/** Hands a new manual's administrator key to the user. It never enters the data directory. */
final class AdminKeyOutput {
  private static final String ADVICE =
      """
      Only this key can revoke a lost device (`keel revoke`), and it cannot be recovered.
      Keep it off the machines that hold the manual, for example in a password manager.""";

  private AdminKeyOutput() {}

  /**
   * Creates the manual and returns its node count. The key goes to the new file {@code keyFile}, or
   * to standard error if that is null.
   */
  static int createManual(Path dataDirectory, ImportedManual manual, @Nullable Path keyFile)
      throws IOException {
    AdminKey key = AdminKey.generate();
    if (keyFile == null) {
      int nodeCount = Manuals.createManual(dataDirectory, manual, key);
      System.err.println("The administrator key, printed only once and stored nowhere:");
      System.err.println(key.encode());
      System.err.println(ADVICE);
      return nodeCount;
    }
    OutputPaths.requireOutside("--admin-key", keyFile, dataDirectory);
    createPrivateFile(keyFile);
    try {
      // The key is durable first, so that no manual exists without it.
      writeKey(keyFile, key);
      int nodeCount = Manuals.createManual(dataDirectory, manual, key);
      System.err.println("Wrote the administrator key to " + keyFile);
      System.err.println(ADVICE);
      return nodeCount;
    } catch (IOException | RuntimeException e) {
      if (!InitCommand.holdsManual(dataDirectory)) {
        Files.deleteIfExists(keyFile);
      }
      throw e;
    }
  }

  /** {@code file} exists. */
  static void writeKey(Path file, AdminKey key) throws IOException {
    Files.write(file, (key.encode() + "\n").getBytes(US_ASCII), WRITE, SYNC);
    Disk.syncParentDirectory(file);
  }

  static void createPrivateFile(Path file) throws IOException {
    if (file.getFileSystem().supportedFileAttributeViews().contains("posix")) {
      Files.createFile(
          file, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
    } else {
      Files.createFile(file);
    }
  }
}
