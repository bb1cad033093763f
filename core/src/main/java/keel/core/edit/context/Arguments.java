package keel.core.edit.context;

import java.util.Collections;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import keel.core.InvalidOperationException;
import keel.core.NodeState;
import keel.core.state.Node;
import keel.core.state.SiteTable;

/** Checks the arguments of an operation; a failure throws {@link InvalidOperationException}. */
public final class Arguments {
  private Arguments() {}

  /** Returns {@code value} if it can be encoded as UTF-8. */
  public static String checkText(String field, String value) {
    for (int index = 0; index < value.length(); index++) {
      char unit = value.charAt(index);
      if (Character.isSurrogate(unit)) {
        if (index + 1 == value.length()
            || !Character.isSurrogatePair(unit, value.charAt(index + 1))) {
          throw createBadRequest(field + " has an unpaired surrogate at offset " + index);
        }
        index++;
      }
    }
    return value;
  }

  public static String checkName(String field, String value) {
    if (value.isEmpty()) {
      throw createBadRequest(field + " is empty");
    }
    return checkText(field, value);
  }

  /** Returns a sorted, unmodifiable copy of {@code attributes}. */
  public static Map<String, String> checkAttributes(Map<String, String> attributes) {
    if (attributes.isEmpty()) {
      return Map.of();
    }
    Map<String, String> sorted = new TreeMap<>();
    attributes.forEach(
        (name, value) ->
            sorted.put(checkName("attribute name", name), checkText("attribute " + name, value)));
    return Collections.unmodifiableMap(sorted);
  }

  /** Checks a range of {@code text}; {@code to} is a long so that a sum cannot overflow. */
  public static void checkRange(CharSequence text, int from, long to) {
    if (from < 0 || to < from || to > text.length()) {
      throw new InvalidOperationException(
          InvalidOperationException.Code.BAD_RANGE,
          "range " + from + " to " + to + " is outside the text of length " + text.length());
    }
    checkNotInsidePair(text, from);
    checkNotInsidePair(text, (int) to);
  }

  public static void checkMarkRange(CharSequence text, int from, int to) {
    checkRange(text, from, to);
    if (from == to) {
      throw new InvalidOperationException(
          InvalidOperationException.Code.BAD_RANGE,
          "the range of a mark is empty at offset " + from);
    }
  }

  public static void checkLive(Node node, SiteTable sites) {
    if (node.state != NodeState.LIVE) {
      throw new InvalidOperationException(
          InvalidOperationException.Code.NOT_LIVE,
          "node "
              + sites.unpack(node.id)
              + " is "
              + node.state.name().toLowerCase(Locale.ROOT)
              + ", expected live");
    }
  }

  public static InvalidOperationException createBadRequest(String message) {
    return new InvalidOperationException(InvalidOperationException.Code.BAD_REQUEST, message);
  }

  private static void checkNotInsidePair(CharSequence text, int offset) {
    if (offset < text.length() && Character.isLowSurrogate(text.charAt(offset))) {
      throw new InvalidOperationException(
          InvalidOperationException.Code.BAD_RANGE,
          "offset " + offset + " is inside a surrogate pair");
    }
  }
}
