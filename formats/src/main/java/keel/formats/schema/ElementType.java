package keel.formats.schema;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import keel.formats.xml.Reserved;
import keel.formats.xml.Resources;
import keel.formats.xml.Vocabulary;
import keel.formats.xml.Whitespace;
import keel.formats.xml.XmlNode;
import keel.formats.xml.XmlSyntax;

/** The content model and the attributes of one element. Immutable. */
public final class ElementType {
  /** DocBook 5 requires their title, directly or in {@code info}, which a DTD cannot express. */
  private static final Set<String> TITLED_NAMES =
      Resources.parseNames(
          """
          appendix article bibliodiv chapter example figure formalpara glossdiv part
          preface reference refsect1 refsect2 refsect3 refsection sect1 sect2 sect3 sect4 sect5
          section set simplesect task
          """);

  public final ContentState initialState;
  public final List<String> requiredAttributes = new ArrayList<>();

  private final boolean isDocBook5;
  private final boolean requiresTitle;
  private final boolean requiresLinkTarget;
  private final Map<String, String> attributeTypes = new HashMap<>();

  private final Set<String> referenceAttributes = new HashSet<>();

  ElementType(Vocabulary vocabulary, String name, String model, String attributes) {
    initialState = ContentModelCompiler.compileModel(model);
    isDocBook5 = vocabulary == Vocabulary.DOCBOOK5;
    requiresTitle = isDocBook5 && TITLED_NAMES.contains(name);
    requiresLinkTarget = vocabulary.isDocBook() && (name.equals("xref") || name.equals("link"));
    for (String declaration : Whitespace.splitWords(attributes)) {
      String attributeName = declaration.substring(0, declaration.indexOf('='));
      String type = declaration.substring(attributeName.length() + 1).replace("!", "");
      attributeTypes.put(attributeName, type);
      if (declaration.endsWith("!")) {
        requiredAttributes.add(attributeName);
      }
      if (type.startsWith("IDREF")) {
        referenceAttributes.add(attributeName);
      }
    }
  }

  /** Returns the attributes whose values are ids of other elements. */
  public Set<String> getReferenceAttributes() {
    return referenceAttributes;
  }

  public boolean declaresAttribute(String name) {
    return attributeTypes.containsKey(name);
  }

  public boolean acceptsAttributes(XmlNode element) {
    for (Map.Entry<String, String> attribute : element.attributes.entrySet()) {
      if (!acceptsAttribute(attribute.getKey(), attribute.getValue())) {
        return false;
      }
    }
    return hasRequiredAttributes(element);
  }

  public boolean acceptsChildren(List<XmlNode> children) {
    ContentState state = initialState;
    for (XmlNode child : children) {
      state = child.isIgnorable() ? state : state.findNext(child.name);
      if (state == null) {
        return false;
      }
    }
    return state.isFinal && !lacksTitle(children);
  }

  public boolean lacksTitle(List<XmlNode> children) {
    if (!requiresTitle) {
      return false;
    }
    for (XmlNode child : children) {
      if (child.name.equals("title")
          || (child.name.equals("info")
              && child.pinChildren().stream().anyMatch(node -> node.name.equals("title")))) {
        return false;
      } else if (!child.isIgnorable() && !child.name.matches("subtitle|titleabbrev")) {
        break;
      }
    }
    return true;
  }

  public boolean hasRequiredAttributes(XmlNode element) {
    Map<String, String> attributes = element.attributes;
    for (String name : requiredAttributes) {
      if (!attributes.containsKey(name)) {
        return false;
      }
    }
    return !requiresLinkTarget
        || attributes.containsKey("linkend") != attributes.containsKey("xlink:href");
  }

  public boolean acceptsAttribute(String name, String value) {
    if (name.equals("xmlns")) {
      return isDocBook5 && value.equals(Vocabulary.DOCBOOK_NAMESPACE);
    } else if (name.startsWith("xmlns:")) {
      return isDocBook5;
    } else if (name.startsWith(Reserved.PREFIX)) {
      return !name.startsWith(Reserved.ESCAPE_PREFIX);
    }
    String type = attributeTypes.getOrDefault(name, "");
    return switch (type) {
      case "CDATA", "IDREF", "IDREFS", "ENTITY" -> true;
      case "ID" -> XmlSyntax.isLocalName(value);
      case "NUMBER" -> value.matches("[0-9]{1,9}");
      case "NMTOKEN" -> !value.isEmpty() && XmlSyntax.isLocalName("_" + value);
      default -> value.indexOf('|') < 0 && type.contains('|' + value + '|');
    };
  }
}
