package keel.storage.checkpoint;

import java.io.IOException;
import java.util.List;
import keel.storage.disk.Disk;
import keel.storage.disk.DiskFile;
import keel.storage.file.DiskFiles;
import keel.storage.file.FileNames;
import keel.storage.file.MonitoredDisk;
import keel.storage.table.RecordTable;

/**
 * Keeps a second copy of the node tables while some edits are stored in no other form, as after a
 * join. No replay can rebuild such a table, and every later edit depends on it. One worker at a
 * time.
 */
public record TableMirrors(Disk disk) {
  private static final String SUFFIX = "spare";

  public static String getSpareName(String tableName) {
    return tableName + SUFFIX;
  }

  public static String getTableName(String spareName) {
    return spareName.substring(0, spareName.length() - SUFFIX.length());
  }

  public static boolean isSpareName(String name) {
    return FileNames.isTableSpare(name);
  }

  public List<String> listNames() throws IOException {
    return disk.listFiles().stream().filter(TableMirrors::isSpareName).toList();
  }

  /** Copies those of {@code tables} that lack a spare. A failed copy is left out. */
  public void writeMissingFiles(List<RecordTable> tables) {
    if (MonitoredDisk.hasBeenFull(disk)) {
      return; // Another copy could fill the disk during a save. The next start writes the spares.
    }
    try {
      List<String> existing = listNames();
      for (RecordTable table : tables) {
        if (!existing.contains(getSpareName(table.getName()))) {
          try (DiskFile file = disk.openFile(table.getName(), false)) {
            DiskFiles.copyFileAtomically(file, disk, getSpareName(table.getName()));
          }
        }
      }

    } catch (IOException e) {
      // A disk without room for the spares still takes a join or a checkpoint.
    }
  }

  public void deleteFiles() throws IOException {
    listNames().forEach(name -> DiskFiles.deleteQuietly(disk, name));
  }
}
