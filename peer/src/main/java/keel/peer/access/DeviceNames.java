package keel.peer.access;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Chooses the name under which a device enrolls. It uses no DNS, which can block for seconds. */
public final class DeviceNames {
  private DeviceNames() {}

  /** Returns {@code KEEL_DEVICE_NAME}, else {@code USER@HOST/DIRECTORY}. */
  public static String chooseName(Path dataDirectory) {
    String configured = System.getenv("KEEL_DEVICE_NAME");
    if (configured != null && !configured.isBlank()) {
      return configured.strip();
    }
    return System.getProperty("user.name")
        + "@"
        + readHostName()
        + "/"
        + dataDirectory.toAbsolutePath().normalize().getFileName();
  }

  public static String readHostName() {
    try {
      return Files.readString(Path.of("/proc/sys/kernel/hostname")).strip();
    } catch (IOException e) {
      return System.getenv().getOrDefault("COMPUTERNAME", System.getProperty("os.name"));
    }
  }
}
