package keel.peer.access;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicReference;
import keel.peer.link.DeviceId;
import keel.peer.link.Exclusion;
import keel.storage.directory.DataDirectory;
import org.jspecify.annotations.Nullable;

/**
 * Tells the commands on a stopped peer that it was last refused. The side file holds the device's
 * id and the exclusion, and is absent after an admission. No link depends on it. Thread-safe.
 */
final class ExclusionFile {
  private static final String FILE_NAME = "exclusion";

  private final DataDirectory directory;

  /** Empty after an admission, and null until a peer has admitted or refused this one. */
  private final AtomicReference<byte @Nullable []> latestContent = new AtomicReference<>();

  private byte @Nullable [] savedContent;

  ExclusionFile(DataDirectory directory) {
    this.directory = directory;
  }

  /** Returns null if the file is absent, damaged, or about another key than {@code device}. */
  @Nullable Exclusion readExclusion(DeviceId device) {
    byte[] content = directory.readSideFile(FILE_NAME);
    return Arrays.stream(Exclusion.values())
        .filter(exclusion -> Arrays.equals(content, encodeContent(device, exclusion)))
        .findFirst()
        .orElse(null);
  }

  void setExclusion(DeviceId device, @Nullable Exclusion exclusion) {
    latestContent.set(exclusion == null ? new byte[0] : encodeContent(device, exclusion));
  }

  /** Blocks until the value of {@link #setExclusion} is stored. */
  synchronized void writePending() {
    byte[] content = latestContent.get();
    if (content == null || Arrays.equals(content, savedContent)) {
      return;
    }
    if (content.length == 0) {
      directory.deleteSideFile(FILE_NAME);
    } else {
      directory.writeSideFile(FILE_NAME, content);
    }
    savedContent = content;
  }

  private static byte[] encodeContent(DeviceId device, Exclusion exclusion) {
    return (device + " " + exclusion + "\n").getBytes(StandardCharsets.US_ASCII);
  }
}
