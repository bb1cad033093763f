package keel.cli;

import java.time.Duration;
import java.time.Instant;
import java.util.List;

/** Lists devices by the ids and names of {@code keel devices}, with one further column. */
final class DeviceTable {
  /** As many digits as {@code keel revoke} needs. */
  private static final int SHORT_ID_LENGTH = 8;

  private static final String ROW_FORMAT = "%-8s  %-12s  %-14s  %s";

  private final JsonValues reply;
  private final long nowMillis;

  DeviceTable(JsonValues reply, long nowMillis) {
    this.reply = reply;
    this.nowMillis = nowMillis;
  }

  static String formatHeader(String columnName) {
    return ROW_FORMAT.formatted("ID", "LAST SEEN", columnName, "NAME");
  }

  /** Returns the pointers of the devices that are not revoked. */
  List<String> listDevices() {
    return reply.listElements("/devices", "id").stream()
        .filter(device -> !hasStatus(device, "revoked"))
        .toList();
  }

  boolean hasStatus(String device, String status) {
    return reply.getText(device + "/status").equals(status);
  }

  String formatRow(String device, boolean isConnected, String columnValue) {
    long seenMillis = Instant.parse(reply.getText(device + "/lastSeen")).toEpochMilli();
    String age = seenMillis <= 0 ? "never" : formatAge(nowMillis - seenMillis);
    String lastSeen = isConnected ? "connected" : age;
    return ROW_FORMAT.formatted(
        reply.getText(device + "/id").substring(0, SHORT_ID_LENGTH),
        hasStatus(device, "self") ? "this device" : lastSeen,
        columnValue,
        reply.getText(device + "/name"));
  }

  private static String formatAge(long ageMillis) {
    Duration age = Duration.ofMillis(Math.max(0, ageMillis));
    if (age.toDays() >= 2) {
      return age.toDays() + " days ago";
    }
    if (age.toHours() >= 2) {
      return age.toHours() + " h ago";
    }
    return age.toMinutes() >= 2 ? age.toMinutes() + " min ago" : age.toSeconds() + " s ago";
  }
}
