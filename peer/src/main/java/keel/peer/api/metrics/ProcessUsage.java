package keel.peer.api.metrics;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;

/** The CPU time and memory of this process, as far as the operating system reports them. */
public final class ProcessUsage {
  private static final Path LINUX_STATUS = Path.of("/proc/self/status");
  private static final Map<String, String> MEMORY_FIELDS =
      Map.of(
          "VmRSS", "residentBytes",
          "RssAnon", "anonymousResidentBytes",
          "VmHWM", "peakResidentBytes");

  private ProcessUsage() {}

  /** Writes the field {@code process}. */
  public static void writeUsage(JsonGenerator json) throws IOException {
    json.writeObjectFieldStart("process");
    for (Map.Entry<String, Long> field : readUsage().entrySet()) {
      json.writeNumberField(field.getKey(), field.getValue());
    }
    json.writeEndObject();
  }

  /** Returns the values that this system reports, by the names of the fields of {@code process}. */
  public static Map<String, Long> readUsage() throws IOException {
    Map<String, Long> usage = new LinkedHashMap<>();
    Duration cpuTime = ProcessHandle.current().info().totalCpuDuration().orElse(null);
    if (cpuTime != null) {
      usage.put("cpuMillis", cpuTime.toMillis());
    }
    if (Files.isReadable(LINUX_STATUS)) {
      for (String line : Files.readAllLines(LINUX_STATUS, StandardCharsets.ISO_8859_1)) {
        int colonIndex = line.indexOf(':');
        String name = MEMORY_FIELDS.get(line.substring(0, Math.max(0, colonIndex)));
        if (name != null) {
          String kibibytes = line.substring(colonIndex + 1).replace("kB", "").strip();
          usage.put(name, Long.parseLong(kibibytes) << 10);
        }
      }
    }
    return usage;
  }
}
