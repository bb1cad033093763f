package keel.peer.api.editor;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import keel.core.Id;
import keel.formats.json.JsonReader;
import org.jspecify.annotations.Nullable;

/** Reads the values that the editor's request bodies share. */
final class RequestFields {
  private RequestFields() {}

  /** Reads an array of at most {@code maxCount} ids. A string that is no id becomes null. */
  static List<@Nullable Id> readIds(JsonReader reader, int maxCount) throws IOException {
    reader.expectArray();
    List<@Nullable Id> ids = new ArrayList<>();
    while (reader.nextElement()) {
      if (ids.size() == maxCount) {
        throw reader.createError("exceeds the limit of " + maxCount + " ids");
      }
      ids.add(Id.parse(reader.readString()));
    }
    return ids;
  }

  static int readInt(JsonReader reader, int maximum) throws IOException {
    int value = reader.readClampedInt();
    if (value < 0 || value > maximum) {
      throw reader.createError("is " + value + ", expected an integer from 0 to " + maximum);
    }
    return value;
  }

  static String readString(JsonReader reader, int maxLength) throws IOException {
    String value = reader.readString();
    if (value.length() > maxLength) {
      throw reader.createError(
          "has " + value.length() + " characters, expected at most " + maxLength);
    }
    return value;
  }
}
