package keel.peer.exchangefile;

import java.nio.file.Path;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import keel.core.Version;
import keel.peer.access.Device;
import keel.replication.ReplicationStatus;
import keel.replication.version.EditRanges;

/** How far the devices are behind that no link has reported, by their latest exchange files. */
public final class FileBacklogs {
  private FileBacklogs() {}

  /**
   * Returns, for each of {@code devices} that has a report and is none of {@code members}, how many
   * ids of {@code version} it lacked. Reads the disk.
   */
  public static Map<Device, Long> readBacklogs(
      Path dataDirectory,
      Collection<Device> devices,
      Collection<ReplicationStatus.Member> members,
      Version version) {
    Set<Long> memberKeys =
        members.stream().map(ReplicationStatus.Member::deviceKey).collect(Collectors.toSet());
    Map<Device, Long> backlogs = new LinkedHashMap<>();
    for (Device device : devices) {
      long key = device.id().high();
      if (device.status() != Device.Status.REVOKED && !memberKeys.contains(key)) {
        DeviceReport report =
            DeviceReport.decodeUnlessEmpty(PartStore.readReport(dataDirectory, key));
        if (report != null) {
          backlogs.put(device, EditRanges.countIds(EditRanges.subtract(version, report.version())));
        }
      }
    }
    return backlogs;
  }
}
