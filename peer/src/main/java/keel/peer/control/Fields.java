package keel.peer.control;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import keel.core.InvalidOperationException;

/**
 * The stored form of an annotation: each field is its length in UTF-16 code units, a colon and its
 * text. The first names the kind. A reader skips unknown kinds and further fields.
 */
public final class Fields {
  private static final int MAX_TEXT_LENGTH = 10_000;

  private Fields() {}

  static String joinFields(Object... fields) {
    StringBuilder joined = new StringBuilder();
    for (Object field : fields) {
      String text =
          field instanceof Collection<?> elements
              ? joinFields(elements.toArray())
              : field.toString();
      joined.append(text.length()).append(':').append(text);
    }
    return joined.toString();
  }

  /** Returns no field if {@code joined} is malformed. */
  static List<String> splitFields(String joined) {
    List<String> fields = new ArrayList<>();
    try {
      for (int index = 0; index < joined.length(); ) {
        int start = joined.indexOf(':', index) + 1;
        index = start + Integer.parseInt(joined, index, start - 1, 10);
        fields.add(joined.substring(start, index));
      }
      return fields;
    } catch (NumberFormatException | IndexOutOfBoundsException e) {
      return List.of();
    }
  }

  /** Returns 0 for a malformed {@code field}. */
  static long parseNumber(String field) {
    try {
      return Long.parseLong(field);
    } catch (NumberFormatException e) {
      return 0;
    }
  }

  /** Returns {@code text}, the value of the request's field {@code name}, if it can be stored. */
  public static String checkText(String name, String text, boolean mayBeBlank) {
    if (text.length() > MAX_TEXT_LENGTH
        || (!mayBeBlank && text.isBlank())
        || !StandardCharsets.UTF_8.newEncoder().canEncode(text)) {
      throw new InvalidOperationException(
          InvalidOperationException.Code.BAD_REQUEST,
          "%s has length %d, expected %d to %d characters of valid Unicode"
              .formatted(name, text.strip().length(), mayBeBlank ? 0 : 1, MAX_TEXT_LENGTH));
    }
    return text;
  }
}
