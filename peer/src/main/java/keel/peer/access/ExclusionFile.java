package keel.peer.access;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Objects;
import keel.peer.link.DeviceId;
import keel.peer.link.Exclusion;
import keel.storage.StorageException;
import keel.storage.directory.DataDirectory;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the last refusal across restarts. The side file holds the device's id and the exclusion,
 * and is absent after an admission. No link depends on it. Thread-safe.
 */
final class ExclusionFile {
  private static final String FILE_NAME = "exclusion";

  private final DataDirectory directory;

  /** Empty after an admission. */
  private volatile byte[] latestContent;

  private byte[] savedContent = new byte[0];

  ExclusionFile(DataDirectory directory) {
    this.directory = directory;
    try {
      savedContent = Objects.requireNonNullElse(directory.readSideFile(FILE_NAME), savedContent);
    } catch (StorageException e) {
      AccessFiles.logWarning("ignored the last refusal: " + e.getMessage());
    }
    latestContent = savedContent;
  }

  /**
   * Returns null if the content is absent, damaged, or about another key than {@code device}.
   *
   * @param device null while the key is loading; it is then taken to be unchanged
   */
  @Nullable Exclusion getExclusion(@Nullable DeviceId device) {
    String content = new String(latestContent, StandardCharsets.US_ASCII);
    return Arrays.stream(Exclusion.values())
        .filter(exclusion -> content.endsWith(formatContent(device, exclusion)))
        .findFirst()
        .orElse(null);
  }

  void setExclusion(DeviceId device, @Nullable Exclusion exclusion) {
    latestContent =
        exclusion == null
            ? new byte[0]
            : formatContent(device, exclusion).getBytes(StandardCharsets.US_ASCII);
  }

  /** Blocks until the value of {@link #setExclusion} is stored. */
  synchronized void writePending() {
    byte[] content = latestContent;
    if (Arrays.equals(content, savedContent)) {
      return;
    }
    if (content.length == 0) {
      directory.deleteSideFile(FILE_NAME);
    } else {
      directory.writeSideFile(FILE_NAME, content);
    }
    savedContent = content;
  }

  private static String formatContent(@Nullable DeviceId device, Exclusion exclusion) {
    return Objects.toString(device, "") + " " + exclusion + "\n";
  }
}
