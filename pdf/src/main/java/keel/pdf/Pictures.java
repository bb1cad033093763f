package keel.pdf;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import javax.imageio.ImageIO;
import org.apache.fop.apps.FOUserAgent;
import org.apache.xmlgraphics.image.loader.ImageException;
import org.apache.xmlgraphics.image.loader.ImageSize;
import org.xml.sax.SAXException;

/** Prepares the pictures of the source directory, and finds those that FOP cannot draw. */
final class Pictures {
  sealed interface Result {}

  record Picture(String uri, double width, double height) implements Result {}

  /** {@code notice} is printed instead of the picture. */
  record Failure(String notice) implements Result {}

  private static final double POINTS_PER_PIXEL = 0.75;

  private final Path directory;
  private final Formatter formatter;
  private final Map<String, Result> resultsByName = new HashMap<>();

  Pictures(Path directory, Formatter formatter) {
    this.directory = directory;
    this.formatter = formatter;
  }

  /** {@code fileName} is empty for a picture that the peer does not hold. */
  Result loadPicture(String fileName) {
    return fileName.isEmpty()
        ? new Failure("[MISSING PICTURE: it had not reached this computer.]")
        : resultsByName.computeIfAbsent(fileName, this::preparePicture);
  }

  private Result preparePicture(String fileName) {
    try {
      Path file = directory.resolve(fileName);
      if (fileName.endsWith(".svg")) {
        SvgFiles.normalizeFile(file);
      } else if (fileName.endsWith(".webp")) { // FOP detects the type from the content.
        var image = ImageIO.read(file.toFile());
        try (OutputStream output = Files.newOutputStream(file)) {
          ImageIO.write(image, "png", output);
        }
      }
      String uri = "picture:/" + fileName;
      verifyPicture(uri);
      FOUserAgent agent = formatter.createUserAgent();
      ImageSize size =
          agent.getImageManager().getImageInfo(uri, agent.getImageSessionContext()).getSize();
      return new Picture(
          uri, size.getWidthPx() * POINTS_PER_PIXEL, size.getHeightPx() * POINTS_PER_PIXEL);
    } catch (IOException | SAXException | ImageException | RuntimeException e) {

      return new Failure("[PICTURE NOT PRINTED: PDF cannot show this file; see it in Keel.]");
    }
  }

  /** Draws the picture in a document of its own: FOP would leave a blank for a defective one. */
  private void verifyPicture(String uri) throws IOException, SAXException {
    List<String> errors = new ArrayList<>();
    FoOutput output = formatter.startDocument(OutputStream.nullOutputStream(), "", errors::add);
    output.startElement("root");
    output.startElement("layout-master-set");
    output.startElement("simple-page-master", "master-name", "page");
    output.writeElement("region-body");
    output.endElements(2);
    output.startElement("page-sequence", "master-reference", "page");
    output.startElement("flow", "flow-name", "xsl-region-body");
    output.startElement("block");
    output.writeElement(
        "external-graphic", "src", uri, "content-width", "99pt", "content-height", "99pt");
    output.endElements(4);
    if (!errors.isEmpty()) {
      throw new IOException(errors.getFirst());
    }
  }
}
