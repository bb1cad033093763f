package keel.storage.directory;

import keel.storage.disk.Disk;
import org.jspecify.annotations.Nullable;

/**
 * How {@link DataDirectory#copyTo} writes and verifies a copy.
 *
 * @param decodesMemoryArea false to check deleted nodes only by their checksums, which find every
 *     fault of the copying. A restore decodes them, since it can repair a wrong record.
 * @param previous an earlier copy, whose files of equal content the new one shares as hard links
 */
public record CopyOptions(boolean decodesMemoryArea, @Nullable Disk previous) {
  public static final CopyOptions RESTORE = new CopyOptions(true, null);

  public static CopyOptions forBackup(@Nullable Disk previous) {
    return new CopyOptions(false, previous);
  }
}
