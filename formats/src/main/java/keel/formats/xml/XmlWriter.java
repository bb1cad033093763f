package keel.formats.xml;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Serializes events as namespace-well-formed XML, whatever the names and the text are. It omits
 * {@link Reserved} attributes, declares the prefixes of a node that was moved away from their
 * declaration, and indents only where white space is insignificant.
 */
public final class XmlWriter implements XmlHandler {
  private static final String INDENTATION = "\n" + " ".repeat(24);
  private static final String DECLARATION_PREFIX = "xmlns:";
  private static final String RESERVED_NAMESPACES =
      "http://www.w3.org/(XML/1998/namespace|2000/xmlns/)";

  private static final class OpenElement {
    String name = "";
    boolean isVerbatim;
    boolean endsWithBlock;
    Map<String, String> namespaces = Map.of();
  }

  private final TextOutput output;
  private final StringBuilder buffer;
  private final Vocabulary vocabulary;
  private final UnaryOperator<XmlNode> tagMapper;
  private final Map<String, String> knownNamespaces;
  private final Map<String, String> escapedNames = new HashMap<>();
  private final Deque<OpenElement> openElements = new ArrayDeque<>();

  /** The namespaces and local names of the attributes in the current start tag. */
  private final Set<String> attributeNames = new HashSet<>();

  private OpenElement current = new OpenElement();
  private boolean isStartTagOpen;

  /**
   * {@code knownNamespaces} maps the prefixes that the manual declares anywhere to their URIs.
   * {@code tagMapper} returns the start tag to write for an element.
   */
  public XmlWriter(
      TextOutput output,
      Vocabulary vocabulary,
      Map<String, String> knownNamespaces,
      UnaryOperator<XmlNode> tagMapper) {
    this.tagMapper = tagMapper;
    this.output = output;
    this.buffer = output.buffer;
    this.vocabulary = vocabulary;
    this.knownNamespaces = knownNamespaces;
  }

  /** Returns the prefix that an attribute legally declares, or null. */
  public static @Nullable String findDeclaredPrefix(String name, String value) {
    if (!name.startsWith(DECLARATION_PREFIX)) {
      return null;
    }
    String prefix = name.substring(DECLARATION_PREFIX.length());
    boolean isLegal =
        XmlSyntax.isLocalName(prefix)
            && !prefix.equals("xml")
            && !prefix.equals("xmlns")
            && !value.isEmpty()
            && !value.matches(RESERVED_NAMESPACES);
    return isLegal ? prefix : null;
  }

  @Override
  public void startElement(XmlNode source) {
    XmlNode element = tagMapper.apply(source);
    beginNode(element);
    OpenElement parent = current;
    openElements.push(parent);
    current = new OpenElement();
    current.isVerbatim = parent.isVerbatim || element.isInline || vocabulary.isVerbatim(element);
    current.namespaces = parent.namespaces;
    element.attributes.forEach(
        (name, value) -> {
          String prefix = findDeclaredPrefix(name, value);
          if (prefix != null) {
            bindPrefix(prefix, value);
          }
        });
    current.name = resolveName(element.name);
    buffer.append('<').append(current.name);
    attributeNames.clear();
    element.attributes.forEach((name, value) -> writeAttribute(element, name, value));
    if (!current.namespaces.equals(parent.namespaces)) {
      current.namespaces.forEach(
          (prefix, uri) -> {
            if (!uri.equals(parent.namespaces.get(prefix))) {
              appendAttribute(buffer, DECLARATION_PREFIX + prefix, uri);
            }
          });
    }
    isStartTagOpen = true;
  }

  @Override
  public void endElement() throws IOException {
    OpenElement element = current;
    current = openElements.pop();
    if (isStartTagOpen) {
      buffer.append("/>");
      isStartTagOpen = false;
    } else {
      if (element.endsWithBlock) {
        startLine();
      }
      buffer.append("</").append(element.name).append('>');
    }
    output.writeIfFull();
  }

  @Override
  public void addLeaf(XmlNode leaf) {
    beginNode(leaf);
    appendLeaf(buffer, leaf);
  }

  static void appendLeaf(StringBuilder buffer, XmlNode leaf) {
    if (leaf.isText()) {
      XmlSyntax.appendEscaped(buffer, leaf.text, false);
    } else if (leaf.name.equals(XmlNode.COMMENT)) {
      XmlSyntax.appendSeparated(buffer.append("<!--"), leaf.text, '-', '-');
      buffer.append("-->");
    } else {
      String target = XmlSyntax.escapeName(leaf.attributes.getOrDefault(XmlNode.TARGET, ""));
      buffer.append("<?").append(target.equalsIgnoreCase("xml") ? "_" + target : target);
      XmlSyntax.appendSeparated(buffer.append(leaf.text.isEmpty() ? "" : " "), leaf.text, '?', '>');
      buffer.append("?>");
    }
  }

  public static void appendAttribute(StringBuilder buffer, String name, String value) {
    XmlSyntax.appendEscaped(buffer.append(' ').append(name).append("=\""), value, true);
    buffer.append('"');
  }

  private void beginNode(XmlNode node) {
    if (isStartTagOpen) {
      buffer.append('>');
      isStartTagOpen = false;
    }
    boolean isBlock = !node.isInline && !current.isVerbatim;
    if (isBlock || current.endsWithBlock) {
      startLine();
    }
    current.endsWithBlock = isBlock;
  }

  private void startLine() {
    buffer.append(INDENTATION, 0, Math.min(1 + openElements.size(), INDENTATION.length()));
  }

  private void writeAttribute(XmlNode element, String name, String value) {
    if (name.startsWith(Reserved.ESCAPE_PREFIX + Reserved.PREFIX)) {
      appendAttribute(
          buffer,
          resolveAttributeName(name.substring(Reserved.ESCAPE_PREFIX.length()), element),
          value);
    } else if (!(name.equals("xmlns") && value.matches(RESERVED_NAMESPACES))
        && !name.startsWith(Reserved.PREFIX)
        && !name.startsWith(DECLARATION_PREFIX)) {
      appendAttribute(buffer, resolveAttributeName(name, element), value);
    }
  }

  /**
   * Escaping, or two prefixes for one namespace, can make names equal. A legal name keeps its form.
   */
  private String resolveAttributeName(String name, XmlNode element) {
    String resolved = resolveName(name);
    int colonIndex = resolved.indexOf(':');
    String prefix = resolved.substring(0, Math.max(0, colonIndex));
    String namespace = current.namespaces.getOrDefault(prefix, prefix);
    while ((!resolved.equals(name) && element.attributes.containsKey(resolved))
        || !attributeNames.add(namespace + " " + resolved.substring(colonIndex + 1))) {
      resolved += "_";
    }
    return resolved;
  }

  /** Returns the name to write, and binds its prefix on the current element if necessary. */
  private String resolveName(String name) {
    int colonIndex = name.indexOf(':');
    if (colonIndex > 0) {
      String prefix = name.substring(0, colonIndex);
      String uri = current.namespaces.getOrDefault(prefix, knownNamespaces.get(prefix));
      if (uri != null) {
        bindPrefix(prefix, uri);
      }
      if (uri != null || prefix.equals("xml")) {
        return prefix + ':' + escapeName(name.substring(colonIndex + 1));
      }
    }
    return escapeName(name);
  }

  private String escapeName(String name) {
    return escapedNames.computeIfAbsent(name, XmlSyntax::escapeName);
  }

  private void bindPrefix(String prefix, String uri) {
    if (!uri.equals(current.namespaces.get(prefix))) {
      current.namespaces = new TreeMap<>(current.namespaces);
      current.namespaces.put(prefix, uri);
    }
  }
}
