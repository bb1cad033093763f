package keel.formats.word;

import com.ctc.wstx.api.WstxInputProperties;
import com.ctc.wstx.stax.WstxInputFactory;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.xml.namespace.QName;
import javax.xml.stream.XMLInputFactory;
import javax.xml.stream.XMLStreamConstants;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamReader;
import keel.formats.xml.Whitespace;

/**
 * An element of a part. A name of WordprocessingML has no prefix, one of Office Math has {@code
 * m:}, and any other {@code x:}, in both the transitional and the strict namespaces. An attribute
 * has its local name, with {@code r:} if it names a relationship.
 */
record WordElement(
    String name, Map<String, String> attributes, List<WordElement> children, String text) {
  /** Stands for an absent element, so that lookups can be chained. */
  static final WordElement ABSENT = new WordElement("", Map.of(), List.of(), "");

  private static final int MAX_DEPTH = 300;

  /** The extensions whose {@code mc:Choice} is read instead of the fallback. */
  private static final Set<String> KNOWN_EXTENSIONS = Set.of("wps", "wpg", "wpc", "w14", "wp14");

  private static final Set<String> WRAPPERS = Set.of("customXml", "smartTag", "sdt", "sdtContent");
  private static final Set<String> WRAPPER_PROPERTIES =
      Set.of("customXmlPr", "smartTagPr", "sdtPr", "sdtEndPr");
  private static final Set<String> OFF_VALUES = Set.of("0", "false", "off", "none");

  private static final Pattern MEASURE =
      Pattern.compile("([-+]?[0-9]{1,8}(?:\\.[0-9]+)?)(mm|cm|in|pt|pc|pi)?");
  private static final Map<String, Double> POINTS_BY_UNIT =
      Map.of("mm", 72 / 25.4, "cm", 72 / 2.54, "in", 72.0, "pt", 1.0, "pc", 12.0, "pi", 12.0);

  /** Returns the root, with wrappers and alternative content replaced by their content. */
  static WordElement parsePart(Part part) throws IOException {
    return parsePart(part, UnaryOperator.identity());
  }

  /** {@code controlResolver} gets each content control, before that is replaced by its content. */
  static WordElement parsePart(Part part, UnaryOperator<WordElement> controlResolver)
      throws IOException {
    try (InputStream input = part.openContent()) {
      return parseXml(input, controlResolver);
    } catch (XMLStreamException e) {
      throw new IOException(
          part.getFileName() + ": " + Whitespace.normalizeText(String.valueOf(e.getMessage())), e);
    }
  }

  private static WordElement parseXml(InputStream input, UnaryOperator<WordElement> controlResolver)
      throws XMLStreamException {
    XMLInputFactory factory = new WstxInputFactory();
    factory.setProperty(XMLInputFactory.SUPPORT_DTD, false);
    factory.setProperty(XMLInputFactory.IS_COALESCING, true);
    factory.setProperty(WstxInputProperties.P_MAX_ELEMENT_DEPTH, MAX_DEPTH);
    factory.setProperty(WstxInputProperties.P_MAX_ATTRIBUTE_SIZE, Integer.MAX_VALUE);
    factory.setProperty("com.ctc.wstx.lazyParsing", false);
    XMLStreamReader reader = factory.createXMLStreamReader(input);
    reader.nextTag();
    return readElement(reader, new HashMap<>(), controlResolver);
  }

  private static WordElement readElement(
      XMLStreamReader reader, Map<QName, String> names, UnaryOperator<WordElement> controlResolver)
      throws XMLStreamException {
    String name = names.computeIfAbsent(reader.getName(), WordElement::formatName);
    Map<String, String> attributes = new HashMap<>();
    for (int index = 0; index < reader.getAttributeCount(); index++) {
      String key = reader.getAttributeLocalName(index);
      String namespace = Objects.requireNonNullElse(reader.getAttributeNamespace(index), "");
      if (!key.startsWith("rsid")) {
        attributes.put(
            namespace.endsWith("/relationships") ? "r:" + key : key,
            reader.getAttributeValue(index));
      }
    }
    List<WordElement> children = new ArrayList<>();
    StringBuilder text = new StringBuilder();
    while (reader.next() != XMLStreamConstants.END_ELEMENT) {
      if (reader.isStartElement()) {
        WordElement child = readElement(reader, names, controlResolver);
        children.addAll(
            (child.name.equals("sdt") ? controlResolver.apply(child) : child).unwrapContent());
      } else if (reader.isCharacters() && children.isEmpty()) {
        text.append(reader.getText());
      }
    }
    return new WordElement(
        name, Map.copyOf(attributes), List.copyOf(children), text.isEmpty() ? "" : text.toString());
  }

  private static String formatName(QName name) {
    String namespace = name.getNamespaceURI();
    boolean isMain = namespace.matches(".*/wordprocessingml/(2006/)?main");
    return (isMain ? "" : namespace.endsWith("/math") ? "m:" : "x:") + name.getLocalPart();
  }

  private List<WordElement> unwrapContent() {
    if (name.equals("x:AlternateContent")) {
      return children.stream()
          .filter(
              choice ->
                  KNOWN_EXTENSIONS.containsAll(
                      Whitespace.splitWords(choice.getAttribute("Requires"))))
          .findFirst()
          .orElse(getChild("x:Choice"))
          .children;
    } else if (WRAPPERS.contains(name)) {
      return children.stream().filter(child -> !WRAPPER_PROPERTIES.contains(child.name)).toList();
    }
    return List.of(this);
  }

  boolean isPresent() {
    return !name.isEmpty();
  }

  WordElement getChild(String childName) {
    for (WordElement child : children) {
      if (child.name.equals(childName)) {
        return child;
      }
    }
    return ABSENT;
  }

  List<WordElement> listChildren(String childName) {
    return children.stream().filter(child -> child.name.equals(childName)).toList();
  }

  WordElement findDescendant(String descendantName) {
    for (WordElement child : children) {
      WordElement found =
          child.name.equals(descendantName) ? child : child.findDescendant(descendantName);
      if (found.isPresent()) {
        return found;
      }
    }
    return ABSENT;
  }

  /** Returns "" for an absent attribute. */
  String getAttribute(String key) {
    return attributes.getOrDefault(key, "");
  }

  String getValue() {
    return getAttribute("val");
  }

  int parseInteger(String key, int defaultValue) {
    try {
      return attributes.containsKey(key) ? Integer.parseInt(getAttribute(key)) : defaultValue;
    } catch (NumberFormatException e) {
      return defaultValue;
    }
  }

  /** Returns a length such as "720" or "36pt" in twentieths of a point, or 0 if it is invalid. */
  static int parseTwips(String measure) {
    return parseMeasure(measure, 20);
  }

  /** As {@link #parseTwips}, in half points. */
  static int parseHalfPoints(String measure) {
    return parseMeasure(measure, 2);
  }

  private static int parseMeasure(String measure, int unitsPerPoint) {
    Matcher parts = MEASURE.matcher(measure);
    if (measure.isEmpty() || !parts.matches()) {
      return 0;
    }
    double scale =
        parts.group(2) == null
            ? 1
            : unitsPerPoint * POINTS_BY_UNIT.getOrDefault(parts.group(2), 1.0);
    return Math.clamp(
        Math.round(Double.parseDouble(parts.group(1)) * scale), -100_000_000, 100_000_000);
  }

  /** Returns whether this is a property that is present and not switched off. */
  boolean isEnabled() {
    return isPresent() && !OFF_VALUES.contains(getValue());
  }

  WordElement withChildren(List<WordElement> newChildren) {
    return new WordElement(name, attributes, newChildren, text);
  }

  /** Returns the plain text, with a space after each paragraph and for each tab. */
  String collectText() {
    StringBuilder result = new StringBuilder();
    appendText(result);
    return Whitespace.normalizeText(result.toString());
  }

  private void appendText(StringBuilder result) {
    children.forEach(child -> child.appendText(result));
    switch (name) {
      case "t", "delText", "m:t", "x:t" -> result.append(text);
      case "p", "x:p", "tab", "ptab", "br" -> result.append(' ');
      case "x:textpath" -> result.append(getAttribute("string")).append(' ');
      default -> {}
    }
  }
}
