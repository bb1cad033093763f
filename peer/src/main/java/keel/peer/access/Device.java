package keel.peer.access;

import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import keel.peer.link.DeviceId;
import keel.replication.ReplicationStatus;

/**
 * One row of the device list. Times are on this peer's clock.
 *
 * @param name what the device called itself when it enrolled; not verified
 * @param firstSeen when this peer learned of the device; no other peer can influence it
 * @param lastSeen when some peer last had a link to the device, as far as this peer knows; the
 *     epoch if never
 */
public record Device(DeviceId id, String name, Instant firstSeen, Instant lastSeen, Status status) {
  /** Returns {@code members} without those that {@code devices} lists as revoked. */
  public static List<ReplicationStatus.Member> removeRevoked(
      List<ReplicationStatus.Member> members, List<Device> devices) {
    Set<Long> revokedKeys =
        devices.stream()
            .filter(device -> device.status == Status.REVOKED)
            .map(device -> device.id.high())
            .collect(Collectors.toSet());
    return members.stream().filter(member -> !revokedKeys.contains(member.deviceKey())).toList();
  }

  /** The device's relation to this peer. */
  public enum Status {
    SELF,
    LINKED,
    MEMBER,
    /** Not retained by a revocation, and not invited again since. */
    EXCLUDED,
    REVOKED
  }
}
