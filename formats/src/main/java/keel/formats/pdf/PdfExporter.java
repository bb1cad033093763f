package keel.formats.pdf;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import keel.core.NodeView;
import keel.formats.exporter.ManualIndex;
import keel.formats.html.IndexedPage;
import keel.formats.html.PageHeader;
import keel.formats.picture.BlobSource;
import keel.formats.picture.PictureType;
import keel.formats.xml.TextOutput;
import keel.formats.xml.XmlHandler;
import keel.formats.xml.XmlNode;
import keel.formats.xml.XmlSyntax;
import keel.formats.xml.XmlWriter;

/**
 * Writes the elements of the HTML export as XML, with a file for each picture, and has {@link
 * RendererProcess} typeset them.
 */
public final class PdfExporter implements XmlHandler {
  private static final String BLOB_ATTRIBUTE = "data-blob";

  private final Path directory;
  private final BlobSource blobs;
  private final TextOutput source;
  private final Deque<String> openTags = new ArrayDeque<>();

  /** The name is empty for a missing picture. */
  private final Map<String, String> fileNamesByHash = new HashMap<>();

  private PdfExporter(Path directory, BlobSource blobs, OutputStream source) {
    this.directory = directory;
    this.blobs = blobs;
    this.source = new TextOutput(source);
  }

  /** Uses the empty {@code directory} for intermediate files, which the caller deletes. */
  public static void writeDocument(
      ManualIndex index, IndexedPage page, BlobSource blobs, Path directory, OutputStream output)
      throws IOException {
    try (OutputStream source = Files.newOutputStream(directory.resolve("source.xml"))) {
      new PdfExporter(directory, blobs, source).writeSource(index, page);
    }
    RendererProcess.renderDirectory(directory, output);
  }

  private void writeSource(ManualIndex index, IndexedPage page) throws IOException {
    NodeView root = index.presenter.tree.getNode(index.ancestors.getFirst().id());
    String manualTitle = PageHeader.formatHeading(index.presenter, index.ancestors.getLast());
    PageHeader header = new PageHeader(index, page, root);
    startElement(
        new XmlNode(
            "body",
            Map.of(
                "title", PageHeader.formatHeading(index.presenter, root),
                "status", page.formatStatus(root),
                "footer",
                    Stream.of(manualTitle, index.caption, "Version " + index.getVersion())
                        .filter(part -> !part.isEmpty())
                        .collect(Collectors.joining(". ")))));
    source.buffer.append("<header>" + header.formatTitleBlock(header.formatPath()) + "</header>");
    page.renderBody(this);
    endElement();
    source.writeBuffer();
  }

  @Override
  public void startElement(XmlNode element) throws IOException {
    String hash = element.attributes.get(BLOB_ATTRIBUTE);
    if (hash != null) {
      element.setAttribute("src", writePicture(hash));
    }
    source.buffer.append('<').append(element.name);
    element.attributes.forEach(
        (name, value) -> XmlWriter.appendAttribute(source.buffer, name, value));
    source.buffer.append('>');
    openTags.push(element.name);
  }

  @Override
  public void endElement() throws IOException {
    source.buffer.append("</").append(openTags.pop()).append('>');
    source.writeIfFull();
  }

  @Override
  public void addLeaf(XmlNode leaf) {
    XmlSyntax.appendEscaped(source.buffer, leaf.text, false);
  }

  private String writePicture(String hash) throws IOException {
    String fileName = fileNamesByHash.get(hash);
    if (fileName == null) {
      byte[] content = blobs.readContent(hash);
      fileName = "";
      if (content != null) {
        fileName = PictureType.formatFileName("picture" + fileNamesByHash.size(), content);
        Files.write(directory.resolve(fileName), content);
      }
      fileNamesByHash.put(hash, fileName);
    }
    return fileName;
  }
}
