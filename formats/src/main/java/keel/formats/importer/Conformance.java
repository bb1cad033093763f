package keel.formats.importer;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import keel.formats.schema.ElementType;
import keel.formats.schema.Schema;
import keel.formats.xml.Reserved;
import keel.formats.xml.S1000dStructure;
import keel.formats.xml.Translator;
import keel.formats.xml.Vocabulary;
import keel.formats.xml.Whitespace;
import keel.formats.xml.XmlNode;

/**
 * Flags the source elements that an export would translate or repair. The export then changes only
 * what edits made invalid, and a customized or loose source comes back as it was.
 */
final class Conformance {
  private final Set<String> ids = new HashSet<>();
  private final Set<String> references = new HashSet<>();
  private final Set<String> repeatedIds = new HashSet<>();

  void checkElement(Vocabulary vocabulary, XmlNode element) {
    XmlNode translated = new XmlNode(element.name, element.attributes);
    Translator.translateTag(vocabulary, translated);
    boolean isTagValid =
        translated.name.equals(element.name) && translated.attributes.equals(element.attributes);
    List<XmlNode> children = element.getChildren();
    boolean isContentValid;
    if (vocabulary.isDocBook()) {
      Schema schema = Schema.getSchema(vocabulary);
      ElementType type = schema.findType(element.name);
      ElementType contentType = type != null ? type : schema.findContentType(element.name);
      isTagValid &= type != null && type.acceptsAttributes(element);
      isContentValid = contentType != null && contentType.acceptsChildren(children);
      recordIds(element, type == null ? Set.of() : type.getReferenceAttributes());
    } else if (vocabulary == Vocabulary.DITA) {
      Schema schema = Schema.getSchema(vocabulary);
      ElementType type = schema.findType(element.name);
      isTagValid &= type != null && type.hasRequiredAttributes(element);
      // The repair skips a specialization or a later version's element, wherever it stands.
      isContentValid =
          type == null
              || type.acceptsChildren(
                  children.stream()
                      .filter(
                          child ->
                              child.isText()
                                  || (schema.findType(child.name) != null
                                      && !child.attributes.containsKey(Reserved.FILE)))
                      .toList());
    } else {
      boolean holdsNoText = Translator.findTextWrapper(vocabulary, element.name) != null;
      boolean holdsNoRows = element.name.equals("table");
      isContentValid =
          children.stream()
              .noneMatch(
                  child ->
                      (holdsNoText && child.isText() && !child.isIgnorable())
                          || (vocabulary == Vocabulary.S1000D
                              && S1000dStructure.isBareList(element, child))
                          || (holdsNoRows && child.name.matches("row|thead|tbody|tfoot")));
    }
    if (!isTagValid) {
      element.setAttribute(Reserved.UNCHECKED_TAG, vocabulary.getPublicName());
    }
    if (!isContentValid) {
      element.setAttribute(Reserved.UNCHECKED_CONTENT, vocabulary.getPublicName());
    }
  }

  /** Stores {@link Reserved#UNCHECKED_IDS} in {@code root}, after all elements are checked. */
  void storeUncheckedIds(XmlNode root) {
    Set<String> uncheckedIds = new TreeSet<>(repeatedIds);
    references.stream().filter(id -> !ids.contains(id)).forEach(uncheckedIds::add);
    if (!uncheckedIds.isEmpty()) {
      root.setAttribute(Reserved.UNCHECKED_IDS, String.join(" ", uncheckedIds));
    }
  }

  private void recordIds(XmlNode element, Set<String> referenceAttributes) {
    String id = element.getXmlId();
    if (id != null && !ids.add(id)) {
      repeatedIds.add(id);
    }
    element.attributes.forEach(
        (name, value) -> {
          if (referenceAttributes.contains(name)) {
            references.addAll(Whitespace.splitWords(value));
          }
        });
  }
}
