package keel.storage.file;

import java.nio.file.Path;

/** The free space below which background work stops, so that it never causes a refused save. */
public final class SpaceReserve {
  public static final long MIN_FREE_BYTES = 256 << 20;

  private SpaceReserve() {}

  public static boolean isAvailable(Path dataDirectory) {
    return dataDirectory.toFile().getUsableSpace() >= MIN_FREE_BYTES;
  }
}
