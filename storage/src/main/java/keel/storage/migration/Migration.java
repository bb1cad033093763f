package keel.storage.migration;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import keel.storage.disk.Disk;
import keel.storage.disk.DiskFile;
import keel.storage.file.DiskFiles;
import keel.storage.file.FileFormat;
import keel.storage.file.FileNames;
import keel.storage.repair.SalvageFile;

/**
 * Converts the files of an earlier release in a locked directory. Each file is converted atomically
 * and by itself, and every start looks at every file. So a crash at any step leaves only fewer
 * files to convert, and there is no progress to record.
 */
public final class Migration {
  private Migration() {}

  public static void migrateFiles(Disk disk) throws IOException {
    List<String> names = new ArrayList<>(disk.listFiles());
    // The earlier release reads the manifest first, and from then on refuses the directory.
    names.sort(Comparator.comparing(name -> !name.startsWith(FileNames.MANIFEST)));
    Map<String, FileFormat> formats = findFormats(disk, names);
    writeReplacements(disk, formats);
    for (Map.Entry<String, FileFormat> file : formats.entrySet()) {
      commitFile(disk, file.getKey(), file.getValue());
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
