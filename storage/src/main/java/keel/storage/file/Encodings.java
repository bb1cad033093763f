package keel.storage.file;

import java.util.List;
import keel.core.ByteReader;
import keel.core.ByteWriter;
import keel.core.Edit;

/** Length-prefixed fields, which several formats share. */
public final class Encodings {
  private Encodings() {}

  public static void writeField(ByteWriter writer, byte[] field) {
    writer.writeVarint(field.length);
    writer.writeBytes(field);
  }

  public static byte[] readField(ByteReader reader) {
    return reader.readBytes(reader.readCount());
  }

  /** Returns a capacity at which a writer takes {@code edits} as fields without growing. */
  public static int estimateFieldBytes(List<Edit> edits) {
    int byteCount = 16;
    for (int index = 0; index < edits.size(); index++) {
      byteCount += edits.get(index).bytes().length + 5;
    }
    return byteCount;
  }

  /** Reads each remaining field as an edit. */
  public static void readEdits(ByteReader reader, List<Edit> edits) {
    while (reader.hasRemaining()) {
      edits.add(Edit.parse(readField(reader)));
    }
  }

  /** Returns the end of the run of edits from {@code start} that first reaches {@code bytes}. */
  public static int findRunEnd(List<Edit> edits, int start, int bytes) {
    int end = start;
    for (long total = 0; end < edits.size() && total < bytes; end++) {
      total += edits.get(end).bytes().length;
    }
    return end;
  }
}
