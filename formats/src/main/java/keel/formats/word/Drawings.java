package keel.formats.word;

import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import keel.core.Blob;
import keel.formats.picture.PictureFiles;
import keel.formats.picture.PictureType;
import keel.formats.xml.XmlNode;

/** Reads the pictures and text boxes of one drawing, in DrawingML or VML. */
final class Drawings {
  private final Conversion conversion;
  private final Part part;
  private final InlineBuilder output;
  private String description = "";

  Drawings(Conversion conversion, Part part, InlineBuilder output) {
    this.conversion = conversion;
    this.part = part;
    this.output = output;
  }

  /** Reports {@code subject} as left out, and marks its position in the text. */
  static void addGap(String subject, InlineBuilder output, ImportReport report) {
    report.addWarning(subject + " is left out");
    output.addText(" [not imported: " + subject + "] ", List.of());
  }

  void readDrawing(WordElement drawing) throws IOException {
    description = drawing.findDescendant("x:docPr").getAttribute("descr");
    readElement(drawing);
  }

  private void readElement(WordElement element) throws IOException {
    ImportReport report = conversion.report;
    switch (element.name()) {
      case "txbxContent" -> {
        output.boxes.addAll(new BlockReader(conversion, part, false).readTextBox(element));
        return;
      }
      case "x:blip" -> {
        WordElement source =
            element.attributes().isEmpty() ? element.findDescendant("x:svgBlip") : element;
        addPicture(source.attributes().getOrDefault("r:embed", source.getAttribute("r:link")));
      }
      case "x:imagedata" -> {
        String id = element.attributes().getOrDefault("r:id", element.getAttribute("r:href"));
        if (!id.isEmpty()) {
          addPicture(id);
        }
        if (element.attributes().keySet().stream().anyMatch(key -> key.startsWith("crop"))) {
          report.addWarning("a cropped picture is imported whole");
        }
      }
      case "x:srcRect" -> {
        if (element.attributes().values().stream().anyMatch(value -> value.matches("[1-9].*"))) {
          report.addWarning("a cropped picture is imported whole");
        }
      }
      case "x:pic" -> {
        WordElement transform = element.findDescendant("x:xfrm");
        if (transform.parseInteger("rot", 0) != 0
            || (transform.getAttribute("flipH") + transform.getAttribute("flipV"))
                .matches(".*(1|true).*")) {
          report.addWarning(
              "a rotated or mirrored picture is imported in its original orientation");
        }
      }
      case "x:textpath" -> output.addText(" " + element.getAttribute("string") + " ", List.of());
      case "x:OLEObject", "control" ->
          report.addWarning(
              "the embedded object %s is left out, except for its preview picture"
                  .formatted(
                      ImportReport.quoteText(
                          element
                              .attributes()
                              .getOrDefault("ProgID", element.getAttribute("name")))));
      case "x:graphicData" -> {
        String kind = element.getAttribute("uri").replaceFirst(".*/", "");
        if (!kind.matches("picture|wordprocessing(Shape|Group|Canvas)")) {
          String text = element.collectText();
          addGap(
              (kind.startsWith("chart")
                      ? "a chart"
                      : kind.equals("diagram") ? "a SmartArt diagram" : "a drawing")
                  + (text.isEmpty() ? "" : " with the text " + ImportReport.quoteText(text)),
              output,
              report);
          return;
        }
      }
      case "x:wsp",
          "x:shape",
          "x:rect",
          "x:roundrect",
          "x:oval",
          "x:line",
          "x:polyline",
          "x:arc",
          "x:curve" -> {
        if (element.collectText().isEmpty()
            && !element.attributes().containsKey("hr")
            && !element.findDescendant("x:imagedata").isPresent()
            && !element.findDescendant("x:blip").isPresent()) {
          report.addWarning("a drawn line or shape is left out");
        }
      }
      case "x:shapetype" -> {
        return;
      }
      default -> {}
    }
    for (WordElement child : element.children()) {
      readElement(child);
    }
  }

  /** A picture that cannot be stored keeps its name, which the manual shows. */
  private void addPicture(String relationshipId) throws IOException {
    Part picture = part.findPart(relationshipId);
    String name = picture == null ? part.getTargetUri(relationshipId) : picture.getFileName();
    XmlNode data =
        Block.createElement("imagedata", "fileref", name.isEmpty() ? "missing" : name, List.of());
    String subject = "the picture " + ImportReport.quoteText(name);
    if (picture == null) {
      conversion.report.addWarning(subject + " is not stored in the document, and is left out");
    } else {
      try (InputStream input = picture.openContent()) {
        Blob blob = PictureFiles.readPicture(input);
        conversion.pictures.addEmbeddedBlob(blob);
        data.setAttribute(Blob.ATTRIBUTE, blob.sha256());
        data.setAttribute(
            "fileref",
            PictureFiles.DIRECTORY_NAME
                + "/"
                + PictureType.formatFileName(blob.sha256(), blob.bytes()));
      } catch (PictureFiles.UnsupportedException e) {
        conversion.report.addWarning(subject + " is left out: it " + e.getMessage());
      }
    }
    XmlNode object =
        Block.createElement(
            "inlinemediaobject", List.of(Block.createElement("imageobject", List.of(data))));
    if (!description.isBlank()) {
      object
          .getChildren()
          .addFirst(Block.createElement("alt", List.of(XmlNode.createText(description))));
    }
    output.addObject(object);
  }
}
