package keel.replication.wire;

import java.util.ArrayList;
import java.util.List;
import keel.core.ByteReader;
import keel.core.ByteWriter;
import keel.core.Edit;
import keel.replication.version.Counters;

/**
 * Encodes one sequence of edits and markers, or decodes it. The fields at the start of an edit,
 * which no general compressor can predict, are replaced by differences from earlier ones.
 *
 * <pre>
 * edit   = id of its first counter, 2 * (lastCounter - firstCounter) + flag,
 *          request hash if the flag is 1, timestamp difference, size, rest
 * marker = count, ids
 * </pre>
 */
public final class EditCodec {
  private static final int MAX_HEADER_BYTES = 40;

  private final SiteDictionary dictionary = new SiteDictionary();
  private long timestamp;

  public static long sumBytes(List<Edit> edits) {
    long byteCount = 0;
    for (Edit edit : edits) {
      byteCount += edit.bytes().length;
    }
    return byteCount;
  }

  public byte[] encodeEdits(List<Edit> edits) {
    ByteWriter writer = new ByteWriter(Math.toIntExact(sumBytes(edits) + MAX_HEADER_BYTES));
    for (Edit edit : edits) {
      int index = dictionary.writeId(writer, edit.site(), edit.firstCounter() - 1);
      dictionary.setCounter(index, edit.lastCounter());
      ByteReader original = new ByteReader(edit.bytes());
      boolean hasRequestHash = original.readLong() < 0;
      writer.writeVarint(
          (edit.lastCounter() - edit.firstCounter()) * 2L + (hasRequestHash ? 1 : 0));
      if (hasRequestHash) {
        writer.writeLong(original.readLong());
      }
      original.readVarint(); // The counters.
      original.readVarint();
      writer.writeSignedVarint(original.readVarint() - timestamp);
      timestamp = edit.timestamp();
      int restBytes = original.getEnd() - original.getPosition();
      writer.writeVarint(restBytes);
      writer.writeBytes(edit.bytes(), original.getPosition(), restBytes);
    }
    return writer.toByteArray();
  }

  public List<Edit> decodeEdits(byte[] encoded) {
    List<Edit> edits = new ArrayList<>();
    ByteReader reader = new ByteReader(encoded);
    ByteWriter original = new ByteWriter(256);
    while (reader.hasRemaining()) {
      int index = dictionary.readId(reader);
      original.clear();
      long span = reader.readVarint();
      original.writeLong(dictionary.getSite(index) | span << (Long.SIZE - 1));
      if ((span & 1) == 1) {
        original.writeLong(reader.readLong());
      }
      original.writeVarint(dictionary.getCounter(index) + 1L);
      original.writeVarint(span >>> 1);
      timestamp += reader.readSignedVarint();
      original.writeVarint(timestamp);
      int restBytes = reader.readCount();
      original.writeBytes(encoded, reader.advance(restBytes), restBytes);
      edits.add(Edit.parse(original.toByteArray()));
      dictionary.setCounter(index, edits.getLast().lastCounter());
    }
    return edits;
  }

  public void writeMarker(ByteWriter writer, Counters marker) {
    writer.writeVarint(marker.size());
    marker.forEachEntry((site, counter) -> dictionary.writeId(writer, site, counter));
  }

  public Counters readMarker(ByteReader reader) {
    int siteCount = reader.readCount();
    Counters marker = new Counters(siteCount);
    for (int count = 0; count < siteCount; count++) {
      int index = dictionary.readId(reader);
      marker.setCounter(dictionary.getSite(index), dictionary.getCounter(index));
    }
    return marker;
  }
}
