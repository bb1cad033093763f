package keel.pdf;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import javax.xml.stream.XMLInputFactory;
import javax.xml.stream.XMLStreamConstants;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamReader;

/** An HTML element of the source, or a text if {@code tag} is empty. */
record Element(String tag, Map<String, String> attributes, List<Element> children, String text) {
  static Element createText(String text) {
    return new Element("", Map.of(), List.of(), text);
  }

  static Element readFile(Path file) throws IOException, XMLStreamException {
    XMLInputFactory factory = XMLInputFactory.newDefaultFactory();
    factory.setProperty(XMLInputFactory.IS_COALESCING, true);
    factory.setProperty(XMLInputFactory.SUPPORT_DTD, false);
    // Each "&lt;" counts as an entity, and without a DTD none can grow.
    factory.setProperty("jdk.xml.totalEntitySizeLimit", 0);
    Map<Map<String, String>, Map<String, String>> sharedAttributes = new HashMap<>();
    Deque<Element> ancestors = new ArrayDeque<>();
    ancestors.push(new Element("document", Map.of(), new ArrayList<>(), ""));
    try (InputStream input = new BufferedInputStream(Files.newInputStream(file))) {
      XMLStreamReader reader = factory.createXMLStreamReader(input);
      while (reader.hasNext()) {
        switch (reader.next()) {
          case XMLStreamConstants.START_ELEMENT -> {
            Map<String, String> attributes = new HashMap<>();
            for (int index = 0; index < reader.getAttributeCount(); index++) {
              attributes.put(reader.getAttributeLocalName(index), reader.getAttributeValue(index));
            }
            ancestors.push(
                new Element(
                    reader.getLocalName(),
                    sharedAttributes.computeIfAbsent(Map.copyOf(attributes), copy -> copy),
                    new ArrayList<>(),
                    ""));
          }
          case XMLStreamConstants.END_ELEMENT -> {
            Element open = ancestors.pop();
            ancestors
                .getFirst()
                .children
                .add(new Element(open.tag, open.attributes, List.copyOf(open.children), ""));
          }
          case XMLStreamConstants.CHARACTERS ->
              ancestors.getFirst().children.add(createText(reader.getText()));
          default -> {}
        }
      }
    }
    return ancestors.getFirst().children.getFirst();
  }

  /** Returns "" for an absent attribute. */
  String getAttribute(String name) {
    return attributes.getOrDefault(name, "");
  }

  boolean hasClass(String name) {
    String classes = getAttribute("class");
    return classes.contains(name) && List.of(classes.split(" ", -1)).contains(name);
  }

  boolean isInline() {
    return switch (tag) {
      case "", "a", "b", "code", "i", "img", "s", "span", "sub", "sup", "u" -> true;
      default -> false;
    };
  }

  /** Returns whether this element holds running text, and no blocks. */
  boolean isParagraph() {
    return tag.equals("p")
        || tag.equals("pre")
        || getHeadingLevel() > 0
        || getAttribute("class").equals("title")
        || getAttribute("class").equals("signal");
  }

  boolean isWarning() {
    return hasClass("warning") || hasClass("caution");
  }

  /** Returns 1 for {@code h1}, and so on, or 0 for any other element. */
  int getHeadingLevel() {
    return tag.length() == 2 && tag.charAt(0) == 'h' ? Character.digit(tag.charAt(1), 10) : 0;
  }

  /** Returns the text, with {@code ^} before a superscript so that 10² does not read as 102. */
  String collectPlainText() {
    StringBuilder result = new StringBuilder();
    visitSubtree(element -> result.append(element.tag.equals("sup") ? "^" : element.text));
    return result.toString();
  }

  void visitSubtree(Consumer<Element> visitor) {
    visitor.accept(this);
    children.forEach(child -> child.visitSubtree(visitor));
  }

  boolean containsMatch(Predicate<Element> condition) {
    return condition.test(this)
        || children.stream().anyMatch(child -> child.containsMatch(condition));
  }
}
