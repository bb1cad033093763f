package keel.pdf;

import java.io.IOException;
import java.io.OutputStream;
import java.io.StringReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Collectors;
import javax.xml.parsers.DocumentBuilder;
import javax.xml.parsers.DocumentBuilderFactory;
import javax.xml.parsers.ParserConfigurationException;
import javax.xml.transform.TransformerException;
import javax.xml.transform.TransformerFactory;
import javax.xml.transform.dom.DOMSource;
import javax.xml.transform.stream.StreamResult;
import org.w3c.dom.Document;
import org.w3c.dom.Node;
import org.w3c.dom.Text;
import org.xml.sax.InputSource;
import org.xml.sax.SAXException;
import org.xml.sax.helpers.DefaultHandler;

/** Rewrites an SVG file so that Batik, which implements SVG 1.1, draws what a browser does. */
final class SvgFiles {
  private static final String NAMESPACE = "http://www.w3.org/2000/svg";
  private static final String XLINK_NAMESPACE = "http://www.w3.org/1999/xlink";
  private static final double PAGE_WIDTH_PIXELS = 640;

  private SvgFiles() {}

  static void normalizeFile(Path file) throws IOException, SAXException {
    try {
      DocumentBuilder builder = DocumentBuilderFactory.newDefaultNSInstance().newDocumentBuilder();
      builder.setEntityResolver((_, _) -> new InputSource(new StringReader("")));
      builder.setErrorHandler(new DefaultHandler());
      Document document = builder.parse(file.toFile());
      org.w3c.dom.Element root = document.getDocumentElement();
      normalizeSubtree(root);
      setAbsoluteSize(root);
      root.appendChild(document.createElementNS(NAMESPACE, "style"))
          .setTextContent("* { font-family: any, " + Face.CJK + " !important }");
      try (OutputStream output = Files.newOutputStream(file)) {
        TransformerFactory.newDefaultInstance()
            .newTransformer()
            .transform(new DOMSource(root), new StreamResult(output));
      }
    } catch (ParserConfigurationException | TransformerException e) {
      throw new IOException(e);
    }
  }

  private static void normalizeSubtree(Node node) throws IOException {
    if (node instanceof Text text) {
      text.setData(
          text.getData()
              .codePoints()
              .mapToObj(
                  codePoint ->
                      Face.isMissing(codePoint)
                          ? Face.formatMissingCharacter(codePoint)
                          : Character.toString(codePoint))
              .collect(Collectors.joining()));
    } else if (node instanceof org.w3c.dom.Element element) {
      if (element.hasAttribute("href")) {
        element.setAttributeNS(XLINK_NAMESPACE, "xlink:href", element.getAttribute("href"));
      }
      // Batik omits HTML labels without an error, and their fallback text may be truncated.
      if (element.getLocalName().equals("foreignObject") && !element.getTextContent().isBlank()) {
        throw new IOException("the picture has text in a foreignObject");
      }
    }
    for (Node child = node.getFirstChild(); child != null; child = child.getNextSibling()) {
      normalizeSubtree(child);
    }
  }

  /** A picture with only a {@code viewBox} fills the line, as in a browser. */
  private static void setAbsoluteSize(org.w3c.dom.Element root) {
    String[] box = root.getAttribute("viewBox").strip().split("[\\s,]+", -1);
    String absoluteLength = "[\\d.]+[a-z]*";
    if (box.length == 4
        && !(root.getAttribute("width").matches(absoluteLength)
            && root.getAttribute("height").matches(absoluteLength))) {
      double aspectRatio = Double.parseDouble(box[3]) / Double.parseDouble(box[2]);
      root.setAttribute("width", Double.toString(PAGE_WIDTH_PIXELS));
      root.setAttribute("height", Double.toString(PAGE_WIDTH_PIXELS * aspectRatio));
    }
  }
}
