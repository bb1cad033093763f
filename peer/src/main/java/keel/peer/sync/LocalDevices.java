package keel.peer.sync;

import java.util.List;
import java.util.concurrent.TimeUnit;
import keel.core.document.Document;
import keel.storage.StorageException;
import keel.storage.directory.DataDirectory;
import keel.storage.file.DeviceIds;
import keel.storage.file.DeviceIds.Relation;

/** The sites whose edits count as unsent until confirmed: those of all {@link DeviceIds}. */
final class LocalDevices {
  private final DataDirectory directory;
  private final List<String> markerNames;
  private List<Integer> deviceIds = List.of();

  LocalDevices(DataDirectory directory) {
    this.directory = directory;
    markerNames = directory.listSideFiles(DeviceIds.MARKER_PATTERN);
  }

  /** Sets the id of the manifest, and returns whether it lacks its marker. */
  boolean addDevice(int deviceId) {
    deviceIds = new DeviceIds(deviceId, markerNames).listIds(Relation.values());
    return !markerNames.contains(DeviceIds.formatMarkerName(deviceId, Relation.OWN));
  }

  /** Blocks, and may be called on any thread. */
  void writeMarker(int deviceId) {
    try {
      directory.writeSideFile(DeviceIds.formatMarkerName(deviceId, Relation.OWN), new byte[0]);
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
