package keel.peer.sync;

import java.util.HashSet;
import java.util.HexFormat;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import keel.core.document.Document;
import keel.storage.StorageException;
import keel.storage.directory.DataDirectory;

/**
 * The device ids under which a directory has run. A backup that is copied over it replaces the id
 * in the manifest, so each id also names an empty marker file, which no copy removes.
 */
final class LocalDevices {
  private static final String PREFIX = "device-";
  private static final Pattern NAME_PATTERN = Pattern.compile(PREFIX + "[0-9a-f]{8}");

  private final DataDirectory directory;
  private final Set<Integer> deviceIds = new HashSet<>();

  LocalDevices(DataDirectory directory) {
    this.directory = directory;
    for (String name : directory.listSideFiles(NAME_PATTERN)) {
      deviceIds.add(HexFormat.fromHexDigits(name.substring(PREFIX.length())));
    }
  }

  /** Adds {@code deviceId} in memory, and returns whether it is new. */
  boolean addDevice(int deviceId) {
    return deviceIds.add(deviceId);
  }

  /** Blocks, and may be called on any thread. */
  void writeMarker(int deviceId) {
    try {
      directory.writeSideFile(PREFIX + HexFormat.of().toHexDigits(deviceId), new byte[0]);
    } catch (StorageException ignored) {
      // A peer must run on a full disk. The next start writes the marker.
    }
  }

  /** Implements {@link keel.replication.Replica#findLocalStartMillis}. */
  long findStartMillis(Document document, long site) {
    for (int deviceId : deviceIds) {
      if (document.isSiteOfDevice(site, deviceId) && site != document.getRootId().site()) {
        return TimeUnit.MICROSECONDS.toMillis(document.getStartTimestamp(site));
      }
    }
    return -1;
  }
}
