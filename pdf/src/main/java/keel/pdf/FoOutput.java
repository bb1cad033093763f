package keel.pdf;

import java.util.ArrayDeque;
import java.util.Deque;
import org.xml.sax.ContentHandler;
import org.xml.sax.SAXException;
import org.xml.sax.helpers.AttributesImpl;

/** Sends XSL-FO elements to FOP as events, so that no text is ever parsed as markup. */
final class FoOutput {
  /**
   * A keep that yields only if the content is taller than a page. FOP lets such content overflow
   * under {@code always}.
   */
  static final String KEEP = "9";

  private static final String NAMESPACE = "http://www.w3.org/1999/XSL/Format";

  private final ContentHandler handler;
  private final Deque<String> openNames = new ArrayDeque<>();

  FoOutput(ContentHandler handler) {
    this.handler = handler;
  }

  static String formatLength(double points) {
    return (long) (points * 1000) + "mpt";
  }

  /** Omits the properties whose value is empty. */
  void startElement(String name, String... namesAndValues) throws SAXException {
    if (openNames.isEmpty()) {
      handler.startDocument();
    }
    AttributesImpl attributes = new AttributesImpl();
    for (int index = 0; index < namesAndValues.length; index += 2) {
      if (!namesAndValues[index + 1].isEmpty()) {
        attributes.addAttribute(
            "", namesAndValues[index], namesAndValues[index], "CDATA", namesAndValues[index + 1]);
      }
    }
    handler.startElement(NAMESPACE, name, name, attributes);
    openNames.push(name);
  }

  void endElement() throws SAXException {
    String name = openNames.pop();
    handler.endElement(NAMESPACE, name, name);
    if (openNames.isEmpty()) {
      handler.endDocument();
    }
  }

  void endElements(int count) throws SAXException {
    for (int index = 0; index < count; index++) {
      endElement();
    }
  }

  void writeElement(String name, String... namesAndValues) throws SAXException {
    startElement(name, namesAndValues);
    endElement();
  }

  void writeText(String text) throws SAXException {
    handler.characters(text.toCharArray(), 0, text.length());
  }
}
