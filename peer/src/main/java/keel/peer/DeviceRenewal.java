package keel.peer;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Objects;
import keel.peer.link.NettyTransport;
import keel.peer.people.KeyFiles;
import keel.peer.people.SignIns;
import keel.peer.sync.Synchronizer;
import keel.replication.holding.DirectoryLocation;
import keel.storage.StorageException;
import keel.storage.directory.DataDirectory;

/** Precedes the start of a peer, which would create a new device key. */
public final class DeviceRenewal {
  private DeviceRenewal() {}

  /**
   * Calls {@link Synchronizer#renewDeviceId} if {@code dataDirectory} has no device key, and
   * deletes its people's keys and sign-ins, which name the former device.
   */
  public static void renewIdIfKeyIsMissing(Path dataDirectory) throws IOException {
    if (Files.notExists(dataDirectory.resolve(NettyTransport.DEVICE_KEY_FILE_NAME))) {
      try {
        DataDirectory directory = new DataDirectory(dataDirectory);
        Synchronizer.renewDeviceId(
            directory, location -> isOtherDirectory(location, dataDirectory));
        KeyFiles keyFiles = new KeyFiles(directory);
        keyFiles.listCredentialIds().forEach(keyFiles::deleteKey);
        new SignIns(directory).deleteAll();
      } catch (StorageException e) {
        throw new IOException(e.getMessage(), e);
      }
    }
  }

  /** Returns what a rename of {@code directory} keeps, and a copy does not. */
  static String readDirectoryIdentity(Path directory) throws IOException {
    BasicFileAttributes attributes = Files.readAttributes(directory, BasicFileAttributes.class);
    // fileKey is null on Windows. Elsewhere creationTime can be the time of the last change.
    return Objects.requireNonNullElse(attributes.fileKey(), attributes.creationTime()).toString();
  }

  /**
   * A path of this host that no longer exists is the former name of {@code dataDirectory}, unless
   * the stored identity differs. Release 0.4.0 has stored none.
   */
  private static boolean isOtherDirectory(DirectoryLocation stored, Path dataDirectory) {
    String hostAndPath = stored.hostAndPath();
    String hostPrefix = PeerNetwork.readHostPrefix();
    if (!hostAndPath.startsWith(hostPrefix)) {
      return true;
    }
    try {
      if (!stored.directoryIdentity().isEmpty()
          && !stored.directoryIdentity().equals(readDirectoryIdentity(dataDirectory))) {
        return true;
      }
      Path previous = Path.of(hostAndPath.substring(hostPrefix.length()));
      return !Files.notExists(previous) && !Files.isSameFile(previous, dataDirectory);
    } catch (IOException | InvalidPathException e) {
      return true;
    }
  }
}
