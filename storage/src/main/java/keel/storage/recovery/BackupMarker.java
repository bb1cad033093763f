package keel.storage.recovery;

import java.io.IOException;
import java.util.List;
import java.util.regex.Pattern;
import keel.core.FixedVersion;
import keel.core.Version;
import keel.storage.StorageException;
import keel.storage.disk.Disk;
import keel.storage.file.DiskFiles;
import keel.storage.file.Failures;
import keel.storage.file.Quarantine;
import keel.storage.segment.SiteRanges;
import org.jspecify.annotations.Nullable;

/**
 * The empty file {@code backup-N}, which states that a backup was written with N counters of edits.
 * A log that is truncated together with its mirror would otherwise look like a shorter one.
 */
public record BackupMarker(Disk disk) {
  private static final String PREFIX = "backup-";
  private static final Pattern NAME_PATTERN = Pattern.compile(PREFIX + "\\d{1,18}");

  public static boolean isMarkerName(String name) {
    return NAME_PATTERN.matcher(name).matches();
  }

  public static String formatName(Version version) {
    return PREFIX + countCounters(version);
  }

  /** Fails with {@code CORRUPT} if {@code version} has fewer edits than the backup had. */
  public void checkComplete(Version version) throws IOException {
    for (String name : listNames()) {
      long expectedCount = Long.parseLong(name.substring(PREFIX.length()));
      long counterCount = countCounters(version);
      if (counterCount < expectedCount) {
        throw new StorageException(
            StorageException.Code.CORRUPT,
            "the backup is incomplete: it has %d of the %d counters of edits with which it was written"
                .formatted(counterCount, expectedCount));
      }
    }
  }

  /** Deletes the markers of a starting directory. Notes a loss, unless {@code version} is null. */
  public void deleteAfterCheck(@Nullable Version version) {
    try {
      String problem = version == null ? null : Failures.findDamage(() -> checkComplete(version));
      if (problem != null) {
        new Quarantine(disk)
            .addNote(problem + "; the others are lost unless another peer has them");
      }
      listNames().forEach(name -> DiskFiles.deleteQuietly(disk, name));
    } catch (IOException | StorageException ignored) {
      // A peer starts on a full disk. The next start repeats the check.
    }
  }

  private List<String> listNames() throws IOException {
    return disk.listFiles().stream().filter(BackupMarker::isMarkerName).toList();
  }

  private static long countCounters(Version version) {
    return SiteRanges.subtract(version, FixedVersion.EMPTY).countCounters();
  }
}
