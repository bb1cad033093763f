package keel.cli;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import keel.formats.Json;

/** Formats the JSON of {@code GET /status?detail=true} for people. */
final class StatusReport {
  private record Member(
      String address, boolean isConnected, long lastSeenMillis, long missingIdCount) {}

  /** The non-null scalars, by JSON Pointer. */
  private final Map<String, String> values = new HashMap<>();

  private final boolean isRunning;
  private final long nowMillis;

  StatusReport(InputStream status, boolean isRunning, long nowMillis) throws IOException {
    this.isRunning = isRunning;
    this.nowMillis = nowMillis;
    try (JsonParser parser = Json.createParser(status)) {
      for (JsonToken token = parser.nextToken(); token != null; token = parser.nextToken()) {
        if (token.isScalarValue() && token != JsonToken.VALUE_NULL) {
          // Some values come from other peers, and must not control the terminal.
          String text = parser.getText().replaceAll("\\p{Cc}", "?");
          values.put(parser.getParsingContext().pathAsPointer().toString(), text);
        }
      }
    }
  }

  List<String> formatLines() {
    List<String> lines = new ArrayList<>();
    lines.add(formatRow("State", describeState()));
    lines.add(formatRow("Manual", "%s, %,d nodes", getText("/manualId"), getNumber("/nodeCount")));
    lines.add(formatRow("Version", "%s, tree hash %s", getText("/version"), getText("/treeHash")));
    lines.add(
        formatRow(
            "Disk",
            "live %s, memory area %s, log %s, edit archive %s",
            formatSize("liveBytes"),
            formatSize("memoryAreaBytes"),
            formatSize("logBytes"),
            formatSize("editArchiveBytes")));
    addNotices(lines);
    addMembers(lines);
    return lines;
  }

  private String describeState() {
    if (!isRunning) {
      return "stopped";
    }
    return isTrue("/online")
        ? "running, connected peers: " + getNumber("/connectedPeerCount")
        : "running, set to work offline";
  }

  private void addNotices(List<String> lines) {
    if (getNumber("/unsentEditCount") > 0) {
      lines.add(
          formatRow("Unsent", "edits only on this device: %,d", getNumber("/unsentEditCount")));
    }
    if (isTrue("/catchingUp")) {
      lines.add(
          formatRow("Fetching", "a backlog; edits arriving: %,d", getNumber("/pendingEditCount")));
    }
    if (!isTrue("/hasMemoryArea") || !isTrue("/hasHistory")) {
      lines.add(formatRow("Fetching", "deleted nodes or old edits have not all arrived"));
    }
    if (values.containsKey("/divergence")) {
      lines.add(formatRow("DIVERGED", "%s", getText("/divergence")));
    }
    for (int index = 0; values.containsKey("/repairs/" + index); index++) {
      lines.add(formatRow("Repaired", "%s", getText("/repairs/" + index)));
    }
  }

  private void addMembers(List<String> lines) {
    List<Member> members = new ArrayList<>();
    while (values.containsKey("/members/" + members.size() + "/address")) {
      String prefix = "/members/" + members.size();
      if (isTrue(prefix + "/needsUpgrade")) {
        lines.add(
            formatRow(
                "Upgrade",
                "%s runs an older Keel, and exchanges no edits until it is upgraded",
                getText(prefix + "/address")));
      }
      members.add(
          new Member(
              getText(prefix + "/address"),
              isTrue(prefix + "/connected"),
              getNumber(prefix + "/lastSeenMillis"),
              getNumber(prefix + "/missingIdCount")));
    }
    long behindCount = members.stream().filter(member -> member.missingIdCount > 0).count();
    lines.add(formatRow("Peers", "%d known, %d behind", members.size(), behindCount));
    if (members.isEmpty()) {
      return;
    }
    members.sort(
        Comparator.comparingLong((Member member) -> -member.missingIdCount)
            .thenComparingLong(Member::lastSeenMillis));
    int addressWidth = members.stream().mapToInt(member -> member.address.length()).max().orElse(1);
    String format = "%-" + addressWidth + "s  %-15s %s";
    lines.add("");
    lines.add(String.format(format, "PEER", "LAST SEEN", "CHANGES BEHIND"));
    for (Member member : members) {
      lines.add(
          String.format(
              format,
              member.address,
              member.isConnected ? "connected" : formatAge(nowMillis - member.lastSeenMillis),
              member.missingIdCount == 0
                  ? "-"
                  : String.format(Locale.ROOT, "%,d", member.missingIdCount)));
    }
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

  private String formatSize(String tier) {
    return String.format(Locale.ROOT, "%.1f MB", getNumber("/sizes/" + tier) / 1e6);
  }

  @SuppressWarnings("AnnotateFormatMethod") // The annotation is not on the class path.
  private static String formatRow(String label, String format, Object... arguments) {
    return String.format("%-10s%s", label, String.format(Locale.ROOT, format, arguments));
  }

  private String getText(String pointer) {
    return values.getOrDefault(pointer, "");
  }

  private long getNumber(String pointer) {
    return Long.parseLong(values.getOrDefault(pointer, "0"));
  }

  private boolean isTrue(String pointer) {
    return Boolean.parseBoolean(values.get(pointer));
  }
}
