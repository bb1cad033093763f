package keel.formats.xml;

import com.ctc.wstx.api.WstxInputProperties;
import com.ctc.wstx.stax.WstxInputFactory;
import java.io.StringReader;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import javax.xml.stream.XMLInputFactory;
import javax.xml.stream.XMLStreamConstants;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamReader;
import org.codehaus.stax2.XMLInputFactory2;

/** The XML that an attribute holds, such as a footnote's content. Thread-safe. */
public final class Fragments {
  /** A fragment's prefixes are declared outside it, so namespace processing is off. */
  private static final XMLInputFactory FACTORY = new WstxInputFactory();

  static {
    FACTORY.setProperty(XMLInputFactory.IS_NAMESPACE_AWARE, false);
    FACTORY.setProperty(XMLInputFactory.SUPPORT_DTD, false);
    FACTORY.setProperty(XMLInputFactory.IS_COALESCING, true);
    FACTORY.setProperty(XMLInputFactory2.P_LAZY_PARSING, false);
    FACTORY.setProperty(WstxInputProperties.P_MAX_ATTRIBUTE_SIZE, Integer.MAX_VALUE);
  }

  private Fragments() {}

  /** Serializes parsed nodes, whose names are legal and whose depth is bounded. */
  public static String formatNodes(List<XmlNode> nodes) {
    StringBuilder buffer = new StringBuilder();
    appendNodes(buffer, nodes);
    return buffer.toString();
  }

  /** Returns inline nodes. A value that a client set may be malformed, and is then plain text. */
  public static List<XmlNode> parseNodes(String xml) {
    if (xml.isEmpty()) {
      return List.of();
    }
    TreeCollector collector = new TreeCollector();
    try {
      XMLStreamReader reader =
          FACTORY.createXMLStreamReader(new StringReader("<fragment>" + xml + "</fragment>"));
      while (reader.hasNext()) {
        switch (reader.next()) {
          case XMLStreamConstants.START_ELEMENT -> collector.startElement(readElement(reader));
          case XMLStreamConstants.END_ELEMENT -> collector.endElement();
          case XMLStreamConstants.CHARACTERS ->
              collector.addLeaf(XmlNode.createText(reader.getText()));
          case XMLStreamConstants.COMMENT ->
              collector.addLeaf(XmlNode.createComment(reader.getText()));
          case XMLStreamConstants.PROCESSING_INSTRUCTION ->
              collector.addLeaf(
                  XmlNode.createInstruction(reader.getPITarget(), reader.getPIData()));
          default -> {}
        }
      }
      reader.close();
    } catch (XMLStreamException e) {
      return List.of(XmlNode.createText(xml));
    }
    XmlNode root = collector.getRoots().getFirst();
    root.listSubtree().forEach(node -> node.isInline = true);
    return root.getChildren();
  }

  /** Parses the content of an object, whose elements get the scope in its {@code attributes}. */
  public static List<XmlNode> parseObject(String xml, Map<String, String> attributes) {
    List<XmlNode> nodes = parseNodes(xml);
    String scope = attributes.get(Reserved.SCOPE);
    if (scope != null) {
      XmlNode.createElement("object", nodes).listSubtree().stream()
          .filter(node -> !node.attributes.isEmpty())
          .forEach(element -> element.setAttribute(Reserved.SCOPE, scope));
    }
    return nodes;
  }

  private static XmlNode readElement(XMLStreamReader reader) {
    Map<String, String> attributes = new TreeMap<>();
    for (int index = 0; index < reader.getAttributeCount(); index++) {
      attributes.put(reader.getAttributeLocalName(index), reader.getAttributeValue(index));
    }
    return new XmlNode(reader.getLocalName(), attributes);
  }

  private static void appendNodes(StringBuilder buffer, List<XmlNode> nodes) {
    for (XmlNode node : nodes) {
      if (node.isElement()) {
        buffer.append('<').append(node.name);
        node.attributes.forEach((name, value) -> XmlWriter.appendAttribute(buffer, name, value));
        appendNodes(buffer.append('>'), node.getChildren());
        buffer.append("</").append(node.name).append('>');
      } else {
        XmlWriter.appendLeaf(buffer, node);
      }
    }
  }
}
