package keel.core;

import java.util.Map;

/**
 * Inline markup over the UTF-16 range from {@code from} (inclusive) to {@code to} (exclusive) of a
 * node's text. Marks may nest and overlap; of two with one range, the earlier in a list is the
 * outer one. An inline object without text is the character {@link #OBJECT_CHARACTER} under a mark.
 */
public record Mark(int from, int to, String type, Map<String, String> attributes) {
  /** U+FFFC, which stands for an atomic inline object. */
  public static final char OBJECT_CHARACTER = '\uFFFC';

  /** The attribute that holds the content of an inline object, as XML. */
  public static final String OBJECT_ATTRIBUTE = "keel-object";

  public Mark shift(int distance) {
    return new Mark(from + distance, to + distance, type, attributes);
  }
}
