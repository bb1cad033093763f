package keel.peer;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import keel.peer.link.NettyTransport;
import keel.peer.sync.Synchronizer;
import keel.storage.StorageException;
import keel.storage.directory.DataDirectory;

/** Precedes the start of a peer, which would create a new device key. */
public final class DeviceRenewal {
  private DeviceRenewal() {}

  /** Calls {@link Synchronizer#renewDeviceId} if {@code dataDirectory} has no device key. */
  public static void renewIdIfKeyIsMissing(Path dataDirectory) throws IOException {
    if (Files.notExists(dataDirectory.resolve(NettyTransport.DEVICE_KEY_FILE_NAME))) {
      try {
        Synchronizer.renewDeviceId(
            new DataDirectory(dataDirectory),
            hostAndPath -> isOtherDirectory(hostAndPath, dataDirectory));
      } catch (StorageException e) {
        throw new IOException(e.getMessage(), e);
      }
    }
  }

  /** A path of this host that no longer exists is the former name of {@code dataDirectory}. */
  private static boolean isOtherDirectory(String hostAndPath, Path dataDirectory) {
    String hostPrefix = PeerNetwork.readHostPrefix();
    if (!hostAndPath.startsWith(hostPrefix)) {
      return true;
    }
    try {
      Path previous = Path.of(hostAndPath.substring(hostPrefix.length()));
      return !Files.notExists(previous) && !Files.isSameFile(previous, dataDirectory);
    } catch (IOException | InvalidPathException e) {
      return true;
    }
  }
}
