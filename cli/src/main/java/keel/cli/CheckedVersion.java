package keel.cli;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import keel.storage.directory.DataDirectory;
import org.jspecify.annotations.Nullable;

/** The version that {@code keel check} last described through the peer of {@code directory}. */
record CheckedVersion(Path directory) {
  private static final String FILE_NAME = "checked-version";

  void saveVersion(String version) {
    new DataDirectory(directory).writeSideFile(FILE_NAME, version.getBytes(StandardCharsets.UTF_8));
  }

  void deleteVersion() {
    new DataDirectory(directory).deleteSideFile(FILE_NAME);
  }

  /** Returns null if there has been no check since the last release. Throws if it is outdated. */
  @Nullable String readCurrentVersion() throws IOException {
    byte[] content = new DataDirectory(directory).readSideFile(FILE_NAME);
    if (content == null) {
      return null;
    }
    String version = new String(content, StandardCharsets.UTF_8);
    PeerQuery.queryRunningPeer(
        directory,
        "/status",
        body -> {
          if (!PeerQuery.readStringField(body, "version").equals(version)) {
            throw new IOException(
                "the manual has changed since `keel check`; check it again, or add --checked=%s to release it as it was checked, or --unchecked to release it as it is now"
                    .formatted(version));
          }
        });
    return version;
  }
}
