package keel.storage.repair;

import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import keel.core.ByteReader;
import keel.core.ByteWriter;
import keel.core.Id;
import keel.storage.disk.Disk;
import keel.storage.file.DiskFiles;
import keel.storage.file.FileFormat;

/**
 * A salvaged edit whose changes of {@code node} have been saved again as the edit {@code copy}. If
 * another peer supplies {@code original} after all, the two are listed as a conflict there.
 */
public record ResavedEdit(Id original, Id copy, Id node) {
  /** Holds the first record of each node and site, as three ids each. */
  public static final String FILE_NAME = "resaved-edits";

  /** Returns none if both copies in the file are damaged. */
  public static List<ResavedEdit> readAll(Disk disk) throws IOException {
    byte[] bytes = DiskFiles.readFileIfPresent(disk, FILE_NAME);
    List<ResavedEdit> records = new ArrayList<>();
    byte[] intact = bytes == null ? null : FileFormat.SALVAGE.restoreCopy(FILE_NAME, bytes);
    if (intact == null) {
      return records;
    }
    ByteReader reader = FileFormat.SALVAGE.decodeTwice(FILE_NAME, intact);
    while (reader.hasRemaining()) {
      records.add(new ResavedEdit(readId(reader), readId(reader), readId(reader)));
    }
    return records;
  }

  /** Adds {@code records} to the file, durably. */
  static void appendAll(Disk disk, List<ResavedEdit> records) throws IOException {
    Map<List<Object>, ResavedEdit> distinct = new LinkedHashMap<>();
    for (List<ResavedEdit> group : List.of(readAll(disk), records)) {
      group.forEach(each -> distinct.putIfAbsent(List.of(each.original.site(), each.node), each));
    }
    ByteWriter writer = new ByteWriter(256);
    for (ResavedEdit record : distinct.values()) {
      for (Id id : List.of(record.original, record.copy, record.node)) {
        writer.writeLong(id.site());
        writer.writeVarint(id.counter());
      }
    }
    DiskFiles.replaceFile(disk, FILE_NAME, FileFormat.SALVAGE.encodeTwice(writer.toByteArray()));
    disk.syncDirectory();
  }

  private static Id readId(ByteReader reader) {
    return new Id(reader.readLong(), reader.readInt(Integer.MAX_VALUE));
  }
}
