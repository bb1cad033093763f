package keel.formats.dita;

import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import keel.formats.schema.ElementType;
import keel.formats.schema.Schema;
import keel.formats.xml.DitaReferences;
import keel.formats.xml.Reserved;
import keel.formats.xml.Vocabulary;
import keel.formats.xml.XmlNode;
import keel.formats.xml.XmlSyntax;

/** Renames DITA elements, and removes the attributes that edits or a new name make invalid. */
final class Tags {
  static final Schema SCHEMA = Schema.getSchema(Vocabulary.DITA);

  private Tags() {}

  /** Returns whether {@code element} is a section by a name of DocBook, S1000D or the editor. */
  static boolean isDivision(XmlNode element) {
    return !element.isInline
        && (Vocabulary.DOCBOOK5.divisions.contains(element.name)
            || Vocabulary.S1000D.divisions.contains(element.name)
            || isTopic(element));
  }

  static boolean isTopic(XmlNode element) {
    return Vocabulary.DITA.divisions.contains(element.name) && !element.name.endsWith("map");
  }

  static boolean isFile(XmlNode element) {
    return element.attributes.containsKey(Reserved.FILE)
        && !Vocabulary.S1000D.divisions.contains(element.name);
  }

  /** Returns whether {@code node} belongs in a map, whatever its parent is. */
  static boolean isMapContent(XmlNode node) {
    return isFile(node)
        || (!node.isInline && DitaReferences.MAP_GROUPS.contains(node.name))
        || (!node.isInline
            && DitaReferences.TOPIC_REFERENCES.contains(node.name)
            && (DitaReferences.hasTarget(node.attributes) || !isDivision(node)));
  }

  /**
   * Returns whether {@code node} is a specialization or of a later version, and so is left as it
   * is.
   */
  static boolean isExtension(XmlNode node) {
    return node.isElement()
        && SCHEMA.findType(node.name) == null
        && (node.attributes.containsKey(Reserved.UNCHECKED_TAG)
            || (XmlSyntax.isLocalName(node.name.replace(':', '_'))
                && !isDivision(node)
                && !Vocabulary.S1000D.blocks.contains(node.name)
                && Schema.getSchema(Vocabulary.DOCBOOK4).findType(node.name) == null));
  }

  /**
   * Renames {@code element}, and keeps the attributes that it then may not have in instructions.
   */
  static void renameElement(XmlNode element, String name) {
    element.pinChildren();
    element.name = name;
    element.setAttribute("class", null);
    element.setAttribute(Reserved.UNCHECKED_CONTENT, null);
    removeAttributes(element, _ -> true);
  }

  /** Removes the attributes that the editor or an import gave {@code element} as one of DocBook. */
  static void removeDocBookAttributes(XmlNode element) {
    if (!element.attributes.isEmpty() && !element.attributes.containsKey(Reserved.UNCHECKED_TAG)) {
      Schema docBook = Schema.getSchema(Vocabulary.DOCBOOK5);
      ElementType type =
          Objects.requireNonNullElse(
              docBook.findType(element.name), docBook.findType("orderedlist"));
      removeAttributes(element, type::declaresAttribute);
    }
  }

  private static void removeAttributes(XmlNode element, Predicate<String> isSuspect) {
    ElementType type = SCHEMA.findType(element.name);
    element.attributes.forEach(
        (name, value) -> {
          if (type != null && isSuspect.test(name) && !type.acceptsAttribute(name, value)) {
            element.setAttribute(name, null);
            if (!name.startsWith("xmlns") && !type.initialState.transitions.isEmpty()) {
              XmlNode instruction =
                  XmlNode.createInstruction(Reserved.ATTRIBUTE_INSTRUCTION, name + "=" + value);
              instruction.isInline = true;
              element.insertChildren(Integer.MAX_VALUE, List.of(instruction));
            }
          }
        });
  }
}
