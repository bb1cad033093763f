package keel.formats.presentation;

import java.util.Map;
import keel.core.NodeView;
import org.jspecify.annotations.Nullable;

/**
 * An element of the source, whether it became a node or a mark, so that both read alike.
 *
 * @param holder the node itself, or the node whose text has the mark
 * @param isEmpty whether the element has no content
 */
public record Markup(
    String type, Map<String, String> attributes, NodeView holder, boolean isEmpty) {
  /** Returns the attribute {@code name}, or the empty string. */
  String getAttribute(String name) {
    return attributes.getOrDefault(name, "");
  }

  /** Returns the first of the attributes {@code names} that is present. */
  @Nullable String findAttribute(String... names) {
    for (String name : names) {
      String value = attributes.get(name);
      if (value != null) {
        return value;
      }
    }
    return null;
  }
}
