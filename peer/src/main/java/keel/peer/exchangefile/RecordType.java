package keel.peer.exchangefile;

import keel.core.ByteReader;
import keel.core.ByteWriter;
import keel.peer.access.Encodings;

/** The first byte of a record, which has fields. Ordinals are stored in files. */
enum RecordType {
  /** The first record: credentials, the writer's report, and the range of its differences. */
  INTRODUCTION,
  /** A description and bytes, as on a link. */
  DIFFERENCE,
  /** Likewise. */
  HISTORY,
  /** A media type and content. */
  BLOB,
  /** The range of a gap that the recipient has reported, which the next history records fill. */
  REPORTED_GAP;

  byte[] encodeRecord(byte[]... fields) {
    ByteWriter writer = new ByteWriter(256);
    writer.writeByte(ordinal());
    for (byte[] field : fields) {
      Encodings.writeField(writer, field);
    }
    return writer.toByteArray();
  }

  static RecordType readFrom(ByteReader reader) {
    return values()[reader.readInt(values().length - 1)];
  }
}
