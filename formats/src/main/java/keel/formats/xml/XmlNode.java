package keel.formats.xml;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.Supplier;
import keel.core.Id;
import org.jspecify.annotations.Nullable;

/**
 * An element, text, comment or processing instruction; mutable, and owned by one import or export.
 * An element's children may be loaded on each request, so that a traversal holds only one path of a
 * large manual.
 */
public final class XmlNode {
  public static final String TEXT = "#text";
  public static final String COMMENT = "#comment";
  public static final String INSTRUCTION = "#pi";

  /** The attribute that holds the target of a processing instruction. */
  public static final String TARGET = "target";

  /** A qualified element name, {@link #TEXT}, {@link #COMMENT} or {@link #INSTRUCTION}. */
  public String name;

  /** Iterates in ascending order of name. May be shared, so it is replaced and never changed. */
  public Map<String, String> attributes;

  /** The content of anything but an element. */
  public String text = "";

  /** Whether this is part of a text run, where a serializer may add no white space. */
  public boolean isInline;

  /** The node that this element stands for, in an export. */
  public @Nullable Id nodeId;

  /** The DITA file or S1000D module within which ids are unique, in an export; else empty. */
  public String scope = "";

  /** How this element reads if it is empty, such as a reference, in an export. */
  public Supplier<String> generatedWords = () -> "";

  private List<XmlNode> children = List.of();
  private @Nullable Supplier<List<XmlNode>> childLoader;

  public XmlNode(String name, Map<String, String> attributes) {
    this.name = name;
    this.attributes = attributes;
  }

  public static XmlNode createElement(String name, List<XmlNode> children) {
    XmlNode element = new XmlNode(name, Map.of());
    element.children = children;
    return element;
  }

  public static XmlNode createText(String text) {
    XmlNode node = new XmlNode(TEXT, Map.of());
    node.text = text;
    node.isInline = true;
    return node;
  }

  public static XmlNode createComment(String text) {
    XmlNode node = new XmlNode(COMMENT, Map.of());
    node.text = text;
    return node;
  }

  public static XmlNode createInstruction(String target, String data) {
    XmlNode node = new XmlNode(INSTRUCTION, Map.of(TARGET, target));
    node.text = data;
    return node;
  }

  /** Returns an element with the same tag and the same source of children. */
  public XmlNode copyElement() {
    XmlNode copy = new XmlNode(name, attributes);
    copy.isInline = isInline;
    copy.nodeId = nodeId;
    copy.scope = scope;
    copy.children = children;
    copy.childLoader = childLoader;
    return copy;
  }

  public boolean isText() {
    return name.equals(TEXT);
  }

  public boolean isElement() {
    return name.charAt(0) != '#' || !(isText() || name.equals(COMMENT) || name.equals(INSTRUCTION));
  }

  /** Returns whether a content model ignores this: a comment, an instruction or white space. */
  public boolean isIgnorable() {
    return isText() ? Whitespace.isBlank(text) : !isElement();
  }

  public boolean isInstruction(String target) {
    return name.equals(INSTRUCTION) && target.equals(attributes.get(TARGET));
  }

  /** Returns the children, which the caller must not add to or remove from. */
  public List<XmlNode> getChildren() {
    return childLoader == null ? children : childLoader.get();
  }

  /** As {@link #getChildren}, and keeps them, so that changes to them persist. */
  public List<XmlNode> pinChildren() {
    setChildren(getChildren());
    return children;
  }

  public void setChildren(List<XmlNode> newChildren) {
    children = newChildren;
    childLoader = null;
  }

  public void setChildLoader(Supplier<List<XmlNode>> loader) {
    childLoader = loader;
  }

  /** Adds {@code nodes} before the child at {@code index}, or last if the index is past the end. */
  public void insertChildren(int index, List<XmlNode> nodes) {
    List<XmlNode> all = new ArrayList<>(getChildren());
    all.addAll(Math.min(index, all.size()), nodes);
    setChildren(all);
  }

  /** Sets an attribute; a null {@code value} removes it. */
  public void setAttribute(String attributeName, @Nullable String value) {
    if (value != null || attributes.containsKey(attributeName)) {
      Map<String, String> changed = new TreeMap<>(attributes);
      changed.compute(attributeName, (_, _) -> value);
      attributes = changed;
    }
  }

  /** Returns {@code xml:id}, else {@code id}, else null. */
  public @Nullable String getXmlId() {
    return findXmlId(attributes);
  }

  public static @Nullable String findXmlId(Map<String, String> attributes) {
    String id = attributes.get("xml:id");
    return id != null ? id : attributes.get("id");
  }

  /** Returns the first of this node and its descendants that matches, in document order. */
  public @Nullable XmlNode findFirst(Predicate<XmlNode> condition) {
    Deque<XmlNode> pending = new ArrayDeque<>(List.of(this));
    while (!pending.isEmpty()) {
      XmlNode node = pending.pop();
      if (condition.test(node)) {
        return node;
      }
      node.getChildren().reversed().forEach(pending::push);
    }
    return null;
  }

  /** Returns this node and its descendants, in document order. */
  public List<XmlNode> listSubtree() {
    List<XmlNode> nodes = new ArrayList<>();
    findFirst(node -> !nodes.add(node));
    return nodes;
  }
}
