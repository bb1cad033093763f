package keel.formats.presentation;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Function;
import keel.core.NodeContent;
import keel.formats.xml.ModuleCodes;
import keel.formats.xml.Reserved;

/** Computes {@link Reserved#DIGEST}. The result is stored, so the encoding must not change. */
public final class ModuleDigest {
  /** An import of a JSON Lines export may set these anew. */
  private static final Set<String> IMPORT_ATTRIBUTES =
      Set.of(
          Reserved.ALIAS, Reserved.DIGEST, Reserved.FILE, Reserved.FILE_REFERENCE, Reserved.SCOPE);

  private ModuleDigest() {}

  /** Returns a copy of the imported tree {@code node} with the digest on each module. */
  public static NodeContent addDigests(NodeContent node) {
    Map<String, String> attributes = node.attributes();
    if (ModuleCodes.isModule(node.type())) {
      attributes = new TreeMap<>(attributes);
      attributes.put(
          Reserved.DIGEST, computeDigest(node, content -> content, NodeContent::children));
    }
    List<NodeContent> children = new ArrayList<>(node.children());
    if (!node.type().equals("dmodule")) {
      children.replaceAll(ModuleDigest::addDigests);
    }
    return new NodeContent(
        node.type(), node.label(), node.text(), attributes, node.marks(), children);
  }

  /**
   * Hashes {@code module} and its descendants. A nested module counts only with its position.
   *
   * @param contentReader returns the fields of a node; the children in its result are ignored
   */
  static <T> String computeDigest(
      T module, Function<T, NodeContent> contentReader, Function<T, List<T>> childReader) {
    StringBuilder encoding = new StringBuilder();
    for (Deque<T> pending = new ArrayDeque<>(List.of(module)); !pending.isEmpty(); ) {
      T node = pending.pop();
      NodeContent content = contentReader.apply(node);
      if (!encoding.isEmpty() && ModuleCodes.isModule(content.type())) {
        encoding.append(encodeText(content.type()));
        continue;
      }
      List<T> children = childReader.apply(node);
      encoding
          .append(encodeTag(content.type(), content.attributes()))
          .append(encodeText(content.label()))
          .append(encodeText(content.text()))
          .append(
              content.marks().stream()
                  .map(
                      mark ->
                          mark.from() + "-" + mark.to() + encodeTag(mark.type(), mark.attributes()))
                  .sorted()
                  .toList())
          .append(children.size())
          .append('\n');
      children.reversed().forEach(pending::push);
    }
    return UUID.nameUUIDFromBytes(encoding.toString().getBytes(UTF_8)).toString();
  }

  private static String encodeTag(String type, Map<String, String> attributes) {
    StringBuilder tag = new StringBuilder("<").append(encodeText(type));
    new TreeMap<>(attributes)
        .forEach(
            (name, value) -> {
              if (!IMPORT_ATTRIBUTES.contains(name)) {
                tag.append(encodeText(name)).append(encodeText(value));
              }
            });
    return tag.append('>').toString();
  }

  private static String encodeText(String text) {
    return text.length() + ":" + text;
  }
}
