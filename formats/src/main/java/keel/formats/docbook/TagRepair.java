package keel.formats.docbook;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import keel.formats.schema.ElementType;
import keel.formats.schema.Schema;
import keel.formats.xml.Reserved;
import keel.formats.xml.Vocabulary;
import keel.formats.xml.Whitespace;
import keel.formats.xml.XmlNode;

/**
 * Makes an element's name, attributes, id and references valid, in document order. An attribute
 * that DocBook lacks becomes a processing instruction, and a replaced name goes to {@code remap}.
 */
final class TagRepair {
  private static final Map<String, String> INFORMAL_NAMES =
      Map.of("table", "informaltable", "figure", "informalfigure", "example", "informalexample");

  private static final Set<String> TITLE_NAMES = Set.of("title", "caption", "info", "blockinfo");

  private final Vocabulary vocabulary;
  private final Schema schema;
  private final Set<String> definedIds;
  private final Set<String> uncheckedIds;
  private final Set<String> writtenIds = new HashSet<>();
  private int createdIdCount;

  TagRepair(Vocabulary vocabulary, Set<String> definedIds, Set<String> uncheckedIds) {
    this.vocabulary = vocabulary;
    this.schema = Schema.getSchema(vocabulary);
    this.definedIds = definedIds;
    this.uncheckedIds = uncheckedIds;
  }

  static void renameElement(XmlNode element, String name) {
    if (!element.attributes.containsKey("remap")) {
      element.setAttribute("remap", element.name);
    }
    element.name = name;
    element.setAttribute(Reserved.UNCHECKED_TAG, null);
    element.setAttribute(Reserved.UNCHECKED_CONTENT, null);
  }

  static boolean startsWithTitle(XmlNode element) {
    List<XmlNode> children = element.pinChildren();
    return !children.isEmpty() && children.getFirst().name.equals("title");
  }

  /**
   * Gives {@code element} a name that the schema has, and whose required attributes it has. An
   * unknown name from the source stays, unless it {@code isRejectedByParent}.
   */
  void repairName(XmlNode element, boolean isRejectedByParent) {
    ElementType type = schema.findType(element.name);
    if (type != null) {
      removeBrokenReferences(element, type);
    }
    if (element.attributes.containsKey(Reserved.UNCHECKED_TAG)
        && (type != null || !isRejectedByParent)) {
      return;
    }
    if (element.name.equals("danger") && !element.isInline) { // New in DocBook 5.2.
      renameElement(element, "warning");
      Rearrangements.insertSignalWord(element, "Danger");
    } else if (type == null || !type.hasRequiredAttributes(element)) {
      if (element.isInline && type != null && element.getChildren().isEmpty()) {
        element.setChildren(List.of(XmlNode.createText(describeBrokenReference(element))));
      }
      renameElement(
          element, element.isInline ? "phrase" : startsWithTitle(element) ? "section" : "para");
    } else if (!element.attributes.containsKey(Reserved.UNCHECKED_CONTENT)) {
      selectFormality(element);
    }
  }

  /** Returns the instructions that hold the attributes which {@code element} may not have. */
  List<XmlNode> repairAttributes(XmlNode element) {
    if (element.attributes.isEmpty()) {
      return List.of();
    }
    ElementType type = schema.findType(element.name);
    String idName = vocabulary.getIdAttribute();
    List<XmlNode> instructions = new ArrayList<>();
    for (Map.Entry<String, String> attribute : element.attributes.entrySet()) {
      String name = attribute.getKey();
      String value = attribute.getValue();
      boolean isRepeatedId =
          name.equals(idName) && !writtenIds.add(value) && !uncheckedIds.contains(value);
      if (isRepeatedId
          || (type != null
              && !element.attributes.containsKey(Reserved.UNCHECKED_TAG)
              && !type.acceptsAttribute(name, value))) {
        element.setAttribute(name, isRepeatedId ? createId() : null);
        if (!name.startsWith("xmlns")) {
          XmlNode instruction =
              XmlNode.createInstruction(Reserved.ATTRIBUTE_INSTRUCTION, name + "=" + value);
          instruction.isInline = element.isInline;
          instructions.add(instruction);
        }
      }
    }
    return instructions;
  }

  /** Returns an empty element that a content model requires, with neutral required attributes. */
  XmlNode createFiller(String name) {
    XmlNode filler = XmlNode.createElement(name, List.of());
    ElementType type = Objects.requireNonNull(schema.findType(name));
    for (String attributeName : type.requiredAttributes) {
      filler.setAttribute(attributeName, "1");
      if (attributeName.equals(vocabulary.getIdAttribute())
          || type.getReferenceAttributes().contains(attributeName)) {
        String id = createId();
        filler.setAttribute(vocabulary.getIdAttribute(), id);
        filler.setAttribute(attributeName, id);
      }
    }
    if (name.endsWith("data") && type.acceptsAttribute("fileref", "")) {
      filler.setAttribute("fileref", ""); // Or entityref, a choice that a DTD cannot express.
    }
    return filler;
  }

  private String createId() {
    String id;
    do {
      id = Reserved.PREFIX + "id." + ++createdIdCount;
    } while (definedIds.contains(id));
    return id;
  }

  private static String describeBrokenReference(XmlNode element) {
    return "[missing: " + element.attributes.getOrDefault(Reserved.TARGET, element.name) + "]";
  }

  private void removeBrokenReferences(XmlNode element, ElementType type) {
    for (Map.Entry<String, String> attribute : element.attributes.entrySet()) {
      if (type.getReferenceAttributes().contains(attribute.getKey())) {
        List<String> ids = Whitespace.splitWords(attribute.getValue());
        List<String> validIds =
            ids.stream()
                .filter(id -> definedIds.contains(id) || uncheckedIds.contains(id))
                .toList();
        if (validIds.size() < ids.size()) {
          element.setAttribute(
              attribute.getKey(), validIds.isEmpty() ? null : String.join(" ", validIds));
          element.setAttribute(Reserved.TARGET, attribute.getValue());
        }
      }
    }
  }

  /** DocBook has one element for a table, figure or example with a title, and one without. */
  private static void selectFormality(XmlNode element) {
    String informalName = INFORMAL_NAMES.get(element.name);
    if (informalName != null
        && element.pinChildren().stream().noneMatch(child -> TITLE_NAMES.contains(child.name))) {
      element.name = informalName;
    } else if (INFORMAL_NAMES.containsValue(element.name) && startsWithTitle(element)) {
      element.name = element.name.substring("informal".length());
    }
  }
}
