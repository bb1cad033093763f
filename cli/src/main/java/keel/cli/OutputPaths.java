package keel.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import keel.storage.past.StateCache;

/** Rejects the output paths whose files a peer would delete, or that would be lost with it. */
final class OutputPaths {
  private OutputPaths() {}

  /** As {@link #requireOutsideCache}, and also fails if {@code path} is in {@code directory}. */
  static void requireOutside(String optionName, Path path, Path directory) throws IOException {
    if (resolveLinks(path).startsWith(resolveLinks(directory))) {
      throw new IOException(
          "%s %s is inside %s, expected a path that is not lost with that directory"
              .formatted(optionName, path, directory));
    }
    requireOutsideCache(optionName, path);
  }

  /** Fails if {@code path} is the state cache of any data directory. */
  static void requireOutsideCache(String optionName, Path path) throws IOException {
    Path resolved = resolveLinks(path);
    Path parent = resolved.getParent();
    if (parent != null
        && resolved.endsWith(StateCache.DIRECTORY_NAME)
        && InitCommand.holdsManual(parent)) {
      throw new IOException(
          "%s %s is inside the cache of %s, whose peer deletes unknown files there; expected another directory"
              .formatted(optionName, path, parent));
    }
  }

  /** Resolves the symbolic links in the part of {@code path} that exists. */
  private static Path resolveLinks(Path path) throws IOException {
    Path absolute = path.toAbsolutePath();
    Path parent = absolute.getParent();
    if (parent == null || Files.exists(absolute)) {
      return absolute.toRealPath();
    }
    // ".." after a missing directory leads back into the part that exists.
    Path resolved = resolveLinks(parent).resolve(absolute.getFileName()).normalize();
    return Files.exists(resolved) ? resolved.toRealPath() : resolved;
  }
}
