package keel.storage.file;

import java.io.IOException;
import keel.storage.disk.Disk;

/** The empty file that makes the next start of a peer check and repair its directory. */
public final class RepairRequest {
  private static final String FILE_NAME = "repair-requested";

  private RepairRequest() {}

  public static void create(Disk disk) throws IOException {
    if (!exists(disk)) {
      disk.createFile(FILE_NAME).close();
    }
    disk.syncDirectory();
  }

  public static boolean exists(Disk disk) throws IOException {
    return disk.listFiles().contains(FILE_NAME);
  }

  public static void delete(Disk disk) throws IOException {
    disk.deleteFile(FILE_NAME);
    disk.syncDirectory();
  }
}
