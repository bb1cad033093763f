package keel.cli;

import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.ToLongFunction;
import java.util.function.UnaryOperator;

/** Formats the JSON of {@code GET /status?detail=true} for people. */
final class StatusReport {
  private final JsonValues status;

  private final boolean isRunning;
  private final long nowMillis;

  StatusReport(InputStream status, boolean isRunning, long nowMillis) throws IOException {
    this.isRunning = isRunning;
    this.nowMillis = nowMillis;
    this.status = new JsonValues(status);
  }

  List<String> formatLines() {
    List<String> lines = new ArrayList<>();
    lines.add(formatRow("State", describeState()));
    lines.add(
        formatRow(
            "Manual",
            "%s, %,d nodes",
            status.getText("/manualId"),
            status.getNumber("/nodeCount")));
    lines.add(
        formatRow(
            "Version",
            "%s, tree hash %s",
            status.getText("/version"),
            status.getText("/treeHash")));
    lines.add(
        formatRow(
            "Disk",
            "live %s, memory area %s, log %s, edit archive %s",
            formatSize("liveBytes"),
            formatSize("memoryAreaBytes"),
            formatSize("logBytes"),
            formatSize("editArchiveBytes")));
    addNotices(lines);
    addSites(lines);
    addDevices(lines);
    return lines;
  }

  private String describeState() {
    if (!isRunning) {
      return "stopped";
    }
    return status.isTrue("/online")
        ? "running, connected peers: " + status.getNumber("/connectedPeerCount")
        : "running, set to work offline";
  }

  private void addNotices(List<String> lines) {
    long unsentBlobCount = status.getNumber("/unsentBlobCount");
    long unsentEditCount = status.getNumber("/unsentEditCount") - unsentBlobCount;
    if (unsentEditCount > 0) {
      lines.add(formatRow("Unsent", "edits only on this device: %,d", unsentEditCount));
    }
    if (unsentBlobCount > 0) {
      lines.add(formatRow("Unsent", "pictures only on this device: %,d", unsentBlobCount));
    }
    if (status.isTrue("/catchingUp")) {
      lines.add(
          formatRow(
              "Fetching", "a backlog; edits arriving: %,d", status.getNumber("/pendingEditCount")));
    }
    if (!status.isTrue("/hasMemoryArea") || !status.isTrue("/hasHistory")) {
      lines.add(formatRow("Fetching", "deleted nodes or old edits have not all arrived"));
    }
    if (status.getNumber("/missingBlobCount") > 0) {
      lines.add(
          formatRow(
              "Fetching",
              "pictures that have not arrived: %,d",
              status.getNumber("/missingBlobCount")));
    }
    if (status.hasValue("/exclusion")) {
      boolean isRevoked = status.getText("/exclusion").equals("revoked");
      lines.add(
          formatRow(
              "REFUSED",
              "this device %s",
              isRevoked ? "has been revoked" : "needs a new invitation"));
    }
    if (status.hasValue("/divergence")) {
      lines.add(formatRow("DIVERGED", "%s", status.getText("/divergence")));
    }
    for (int index = 0; status.hasValue("/repairs/" + index); index++) {
      lines.add(formatRow("Repaired", "%s", status.getText("/repairs/" + index)));
    }
  }

  private void addSites(List<String> lines) {
    for (String site : status.listElements("/sites", "own")) {
      int deviceCount = 0;
      while (status.hasValue(site + "/deviceIds/" + deviceCount)) {
        deviceCount++;
      }
      StringBuilder text =
          new StringBuilder(
              status.isTrue(site + "/own")
                  ? "this one"
                  : "of " + findDeviceName(site + "/deviceIds/0"));
      text.append(", devices: ").append(deviceCount);
      if (status.hasValue(site + "/gatewayDeviceId")) {
        text.append(", linked by ")
            .append(findDeviceName(site + "/gatewayDeviceId"))
            .append(" to ")
            .append(findDeviceName(site + "/uplinkDeviceId"));
      }
      if (!status.isTrue(site + "/own")) {
        text.append(
            String.format(
                Locale.ROOT,
                ", changes behind: %,d (reported %,d s ago)",
                status.getNumber(site + "/missingIdCount"),
                Math.max(0, nowMillis - status.getNumber(site + "/lastSeenMillis")) / 1000));
      }
      lines.add(formatRow("Site", "%s", text));
    }
  }

  /** Returns the name of the device whose {@code deviceId} is at {@code pointer}. */
  private String findDeviceName(String pointer) {
    long deviceId = status.getNumber(pointer);
    if (deviceId == status.getNumber("/deviceId")) {
      return "this device";
    }
    return status.listElements("/members", "address").stream()
        .filter(member -> status.getNumber(member + "/deviceId") == deviceId)
        .map(
            member ->
                status.getText(member + (status.hasValue(member + "/name") ? "/name" : "/address")))
        .findFirst()
        .orElse("an unknown device");
  }

  private void addDevices(List<String> lines) {
    Map<String, String> membersById = new HashMap<>();
    for (String member : status.listElements("/members", "address")) {
      membersById.putIfAbsent(status.getText(member + "/id"), member);
      if (status.isTrue(member + "/needsUpgrade")) {
        lines.add(
            formatRow(
                "Upgrade",
                "%s runs an older Keel, and exchanges no edits until it is upgraded",
                (status.getText(member + "/name") + " " + status.getText(member + "/address"))
                    .strip()));
      }
    }
    UnaryOperator<String> findMember =
        device -> membersById.getOrDefault(status.getText(device + "/id"), device);
    ToLongFunction<String> getLag =
        device -> status.getNumber(findMember.apply(device) + "/missingIdCount");
    DeviceTable table = new DeviceTable(status, nowMillis);
    List<String> devices =
        table.listDevices().stream()
            .filter(device -> !table.hasStatus(device, "self"))
            .sorted(Comparator.comparingLong(getLag).reversed())
            .toList();
    long behindCount = devices.stream().mapToLong(getLag).filter(lag -> lag > 0).count();
    long unreportedCount =
        devices.stream().filter(device -> findMember.apply(device).equals(device)).count();
    lines.add(
        formatRow(
            "Peers",
            "%d known, %d behind%s",
            devices.size(),
            behindCount,
            unreportedCount == 0 ? "" : ", " + unreportedCount + " without a report"));
    if (!devices.isEmpty()) {
      lines.add("");
      lines.add(DeviceTable.formatHeader("CHANGES BEHIND"));
    }
    for (String device : devices) {
      String member = findMember.apply(device);
      long lag = getLag.applyAsLong(device);
      String address = status.getText(member + "/address");
      lines.add(
          table.formatRow(
                  device,
                  status.isTrue(member + "/connected"),
                  member.equals(device)
                      ? "unknown"
                      : lag == 0 ? "-" : String.format(Locale.ROOT, "%,d", lag))
              + (address.isEmpty() ? "" : " (" + address + ")"));
    }
  }

  private String formatSize(String tier) {
    return String.format(Locale.ROOT, "%.1f MB", status.getNumber("/sizes/" + tier) / 1e6);
  }

  @SuppressWarnings("AnnotateFormatMethod") // The annotation is not on the class path.
  private static String formatRow(String label, String format, Object... arguments) {
    return String.format("%-10s%s", label, String.format(Locale.ROOT, format, arguments));
  }
}
