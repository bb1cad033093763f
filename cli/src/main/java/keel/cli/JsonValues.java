package keel.cli;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import java.io.IOException;
import java.io.InputStream;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import keel.formats.json.Json;

/**
 * The scalars of a JSON reply, by JSON Pointer. An absent or null one reads as empty, 0 or false.
 */
final class JsonValues {
  private final Map<String, String> values = new HashMap<>();

  JsonValues(InputStream json) throws IOException {
    try (JsonParser parser = Json.createParser(json)) {
      for (JsonToken token = parser.nextToken(); token != null; token = parser.nextToken()) {
        if (token.isScalarValue() && token != JsonToken.VALUE_NULL) {
          // Some values come from other peers, and must not control the terminal.
          String text = parser.getText().replaceAll("\\p{Cc}", "?");
          values.put(parser.getParsingContext().pathAsPointer().toString(), text);
        }
      }
    }
  }

  boolean hasValue(String pointer) {
    return values.containsKey(pointer);
  }

  String getText(String pointer) {
    return values.getOrDefault(pointer, "");
  }

  long getNumber(String pointer) {
    return Long.parseLong(values.getOrDefault(pointer, "0"));
  }

  boolean isTrue(String pointer) {
    return Boolean.parseBoolean(values.get(pointer));
  }

  /**
   * Returns the pointers of the objects in {@code array}, each of which has {@code requiredField}.
   */
  List<String> listElements(String array, String requiredField) {
    return IntStream.iterate(
            0, index -> hasValue(array + "/" + index + "/" + requiredField), index -> index + 1)
        .mapToObj(index -> array + "/" + index)
        .toList();
  }
}
