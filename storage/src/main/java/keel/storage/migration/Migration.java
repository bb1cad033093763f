package keel.storage.migration;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import keel.storage.Manifest;
import keel.storage.checkpoint.ManifestFile;
import keel.storage.disk.Disk;
import keel.storage.disk.DiskFile;
import keel.storage.file.DiskFiles;
import keel.storage.file.Failures;
import keel.storage.file.FileFormat;
import keel.storage.file.FileNames;
import keel.storage.log.LogFormat;
import keel.storage.log.LogMirror;
import keel.storage.repair.SalvageFile;

/**
 * Converts the files of an earlier release in a locked directory. Each file is converted atomically
 * and by itself, and every start looks at every file. So a crash at any step leaves only fewer
 * files to convert, and there is no progress to record.
 */
public final class Migration {
  private Migration() {}

  /** Returns whether no start of this release has converted the manifest. */
  public static boolean isPending(Disk disk) throws IOException {
    return !findFormats(disk, List.of(FileNames.MANIFEST)).isEmpty();
  }

  public static void migrateFiles(Disk disk) throws IOException {
    List<String> names = new ArrayList<>(disk.listFiles());
    // The earlier release reads the manifest first, and from then on refuses the directory.
    names.sort(Comparator.comparing(name -> !name.startsWith(FileNames.MANIFEST)));
    Map<String, FileFormat> formats = findFormats(disk, names);
    for (String name : formats.keySet()) {
      FileNames.Numbered file = FileNames.parse(name);
      if (file != null && file.kind() == FileNames.Kind.LOG) {
        // The repair that follows reports any damage.
        Failures.findDamage(() -> mirrorLogOfOtherDevice(disk, file));
      }
    }
    writeReplacements(disk, formats);
    for (Map.Entry<String, FileFormat> file : formats.entrySet()) {
      commitFile(disk, file.getKey(), file.getValue());
    }
  }

  /**
   * After the manifest is replaced by that of a backup, only a mirror's name tells the repair which
   * device id the checksums of {@code log} have. The names of format 1 have no such tag.
   */
  private static void mirrorLogOfOtherDevice(Disk disk, FileNames.Numbered log) throws IOException {
    Disk view = new MigratedView(disk);
    Manifest manifest = ManifestFile.read(view);
    boolean hasTaggedMirror =
        FileNames.listNumbered(disk, FileNames.Kind.MIRROR).stream()
            .anyMatch(mirror -> mirror.number() == log.number() && mirror.tag() != 0);
    if (manifest == null || hasTaggedMirror) {
      return;
    }
    byte[] bytes = DiskFiles.readFile(view, log.toString());
    LogFormat format =
        new LogFormat(manifest.logDeviceId(), log.number()).findFormatOfOtherDevice(bytes);
    if (format != null) {
      DiskFiles.replaceFile(disk, LogMirror.formatName(format, 0), bytes);
      disk.syncDirectory();
    }
  }

  private static Map<String, FileFormat> findFormats(Disk disk, List<String> names)
      throws IOException {
    Map<String, FileFormat> formats = new LinkedHashMap<>();
    for (String name : names) {
      if (FileNames.isReserved(name) || SalvageFile.isSalvageName(name)) {
        try (DiskFile file = disk.openFile(name, false)) {
          FileFormat format = FormatOne.findFormat(name, file);
          if (format != null) {
            formats.put(name, format);
          }
        }
      }
    }
    return formats;
  }

  /**
   * Takes all the space first, so that a full disk leaves a directory that the earlier release
   * opens.
   */
  private static void writeReplacements(Disk disk, Map<String, FileFormat> formats)
      throws IOException {
    List<String> temporaryNames = new ArrayList<>();
    try {
      for (Map.Entry<String, FileFormat> file : formats.entrySet()) {
        if (FormatOne.hasEnvelopes(file.getValue())) {
          temporaryNames.add(file.getKey() + FileNames.TEMPORARY_SUFFIX);
          DiskFiles.writeFile(
              disk,
              temporaryNames.getLast(),
              DiskFiles.readFile(new MigratedView(disk), file.getKey()));
        }
      }
    } catch (IOException e) {
      temporaryNames.forEach(name -> DiskFiles.deleteQuietly(disk, name));
      throw e;
    }
  }

  private static void commitFile(Disk disk, String name, FileFormat format) throws IOException {
    if (FormatOne.hasEnvelopes(format)) {
      disk.renameFile(name + FileNames.TEMPORARY_SUFFIX, name);
      disk.syncDirectory();
    } else {
      // The header lies within one sector, and a copy of the archive might not fit on the disk.
      try (DiskFile file = disk.openFile(name, true)) {
        file.write(0, format.encodeHeader(), FileFormat.HEADER_BYTES);
        file.sync();
      }
    }
  }
}
