package keel.formats.html;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Set;
import keel.formats.picture.BlobSource;
import keel.formats.picture.PictureFiles;
import keel.formats.xml.Resources;
import keel.formats.xml.TextOutput;
import keel.formats.xml.XmlHandler;
import keel.formats.xml.XmlNode;
import keel.formats.xml.XmlSyntax;
import keel.formats.xml.XmlWriter;

/** Serializes events as HTML. All text and attribute values are escaped. */
public class HtmlWriter implements XmlHandler {
  private static final Set<String> INLINE_TAGS =
      Resources.parseNames("a b code i s span sub sup u");

  private final TextOutput output;
  private final StringBuilder buffer;
  private final BlobSource blobs;
  private final Deque<String> openTags = new ArrayDeque<>();

  public HtmlWriter(TextOutput output, BlobSource blobs) {
    this.blobs = blobs;
    this.output = output;
    this.buffer = output.buffer;
  }

  @Override
  public void startElement(XmlNode element) throws IOException {
    String hash = element.attributes.get(TextRenderer.BLOB_ATTRIBUTE);
    if (hash != null) {
      embedPicture(element, hash);
    }
    buffer.append('<').append(element.name);
    element.attributes.forEach((name, value) -> XmlWriter.appendAttribute(buffer, name, value));
    buffer.append('>');
    openTags.push(element.name);
  }

  private void embedPicture(XmlNode image, String hash) throws IOException {
    byte[] content = blobs.readContent(hash);
    if (content == null) {
      image.setAttribute("class", "alert");
      image.setAttribute("alt", "[MISSING PICTURE: it had not reached this computer.]");
    } else {
      image.setAttribute("src", resolvePictureUri(hash, content));
    }
  }

  /** Returns the {@code src} of the picture with {@code hash} and {@code content}. */
  protected String resolvePictureUri(String hash, byte[] content) throws IOException {
    return PictureFiles.formatDataUri(content);
  }

  @Override
  public void endElement() throws IOException {
    String tag = openTags.pop();
    if (!tag.equals("img")) {
      buffer.append("</").append(tag).append(INLINE_TAGS.contains(tag) ? ">" : ">\n");
    }
    output.writeIfFull();
  }

  @Override
  public void addLeaf(XmlNode leaf) {
    if (!"img".equals(openTags.peek())) { // An image's text is its alt attribute.
      XmlSyntax.appendEscaped(buffer, leaf.text, false);
    }
  }
}
