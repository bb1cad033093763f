package keel.storage.migration;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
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
    for (String name : names) {
      if (FileNames.isReserved(name) || SalvageFile.isSalvageName(name)) {
        migrateFile(disk, name);
      }
    }
  }

  private static void migrateFile(Disk disk, String name) throws IOException {
    FileFormat format;
    try (DiskFile file = disk.openFile(name, false)) {
      format = FormatOne.findFormat(name, file);
    }
    if (format == null) {
      return;
    }
    if (FormatOne.hasEnvelopes(format)) {
      DiskFiles.replaceFile(disk, name, DiskFiles.readFile(new MigratedView(disk), name));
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
