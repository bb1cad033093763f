package keel.peer.api.editor;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import keel.core.ByteReader;
import keel.core.ByteWriter;
import keel.core.Id;
import keel.core.MalformedDataException;
import keel.formats.json.Json;
import keel.formats.jsonl.NodeJson;
import org.jspecify.annotations.Nullable;

/**
 * Where one open editor is. Wire layout: {@link #MAGIC} and {@link #FORMAT_VERSION} (a byte each),
 * the session and the name (strings), then varints for the sequence, the device id, the anchor and
 * the head, the cursor's node (a string, empty for none), and the path (a count and strings).
 *
 * @param sequence increases within a session, because broadcasts may arrive out of order
 * @param path the ids from the root to the open section; empty once the editor has closed
 */
record Presence(
    String session,
    String name,
    int sequence,
    int deviceId,
    List<Id> path,
    @Nullable Id cursorNode,
    int anchor,
    int head) {
  private static final int MAGIC = 'P';
  private static final int FORMAT_VERSION = 1;

  /**
   * Returns null for another kind of message or a newer format, which this peer ignores.
   *
   * @throws MalformedDataException if the message is corrupt
   */
  static @Nullable Presence decode(byte[] message) {
    ByteReader reader = new ByteReader(message);
    if (reader.readByte() != MAGIC || reader.readByte() > FORMAT_VERSION) {
      return null;
    }
    String session = reader.readString();
    String name = reader.readString();
    int sequence = reader.readInt(Integer.MAX_VALUE);
    int deviceId = reader.readInt(Integer.MAX_VALUE);
    int anchor = reader.readInt(Integer.MAX_VALUE);
    int head = reader.readInt(Integer.MAX_VALUE);
    Id cursorNode = Id.parse(reader.readString());
    List<Id> path = new ArrayList<>();
    for (int count = reader.readCount(); count > 0; count--) {
      String text = reader.readString();
      Id id = Id.parse(text);
      if (id == null) {
        throw new MalformedDataException("a presence path holds " + text + ", expected an id");
      }
      path.add(id);
    }
    return new Presence(session, name, sequence, deviceId, path, cursorNode, anchor, head);
  }

  byte[] encode() {
    ByteWriter writer = new ByteWriter(160);
    writer.writeByte(MAGIC);
    writer.writeByte(FORMAT_VERSION);
    writer.writeString(session);
    writer.writeString(name);
    writer.writeVarint(sequence);
    writer.writeVarint(deviceId);
    writer.writeVarint(anchor);
    writer.writeVarint(head);
    writer.writeString(cursorNode == null ? "" : cursorNode.toString());
    writer.writeVarint(path.size());
    path.forEach(id -> writer.writeString(id.toString()));
    return writer.toByteArray();
  }

  void writeFields(JsonGenerator json) throws IOException {
    json.writeStringField("session", session);
    json.writeStringField("name", name);
    json.writeNumberField("deviceId", deviceId);
    NodeJson.writeIds(json, "path", path);
    Json.writeNullableField(json, "node", cursorNode);
    json.writeNumberField("anchor", anchor);
    json.writeNumberField("head", head);
  }
}
