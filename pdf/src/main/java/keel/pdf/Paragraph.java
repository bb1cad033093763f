package keel.pdf;

import java.net.URI;
import java.net.URISyntaxException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.xml.sax.SAXException;

/** Running text, as runs of one face, so that it can be measured before it is written. */
final class Paragraph {
  static final String ALERT_COLOR = "#b00020";

  private static final double SCRIPT_SCALE = 0.72;
  private static final double MAX_PICTURE_HEIGHT = 400;

  /** The fonts draw a combining accent for these letters. Above any other, it must be raised. */
  private static final String SHORT_LETTERS =
      "acegmnopqrsuvwxyzıαγεηικμνοπρστυχωавгежзиклмнопрстухцчшщыэюя";

  /** In em. */
  private static final double ACCENT_HEIGHT = 0.2;

  /** The columns between tab stops, as in a browser. */
  private static final int TAB_WIDTH = 8;

  private static final char ZERO_WIDTH_SPACE = '\u200B';
  private static final Set<String> LINK_SCHEMES = Set.of("http", "https", "mailto");

  /** {@code scale} and {@code shift}, the rise of the baseline, are in em of the paragraph. */
  private record Format(
      Face face, double scale, double shift, String color, String decoration, String link) {
    Format withFace(Face newFace) {
      return new Format(newFace, scale, shift, color, decoration, link);
    }

    Format enterElement(Element element) {
      Format inner =
          switch (element.tag()) {
            case "b" -> withFace(face.toBold());
            case "i" -> withFace(face.toItalic());
            case "code" -> withFace(Face.MONOSPACE);
            case "sup" -> shiftBaseline(0.38);
            case "sub" -> shiftBaseline(-0.2);
            case "u" -> new Format(face, scale, shift, color, "underline", link);
            case "s" -> new Format(face, scale, shift, color, "line-through", link);
            case "a" ->
                new Format(face, scale, shift, "#14508c", decoration, element.getAttribute("href"));
            default -> this;
          };
      return element.hasClass("conflict") || element.hasClass("unresolved")
          ? inner.toAlert()
          : inner;
    }

    Format toAlert() {
      return new Format(face, scale, shift, ALERT_COLOR, decoration, link);
    }

    Format raiseAccent(double rise) {
      return rise == 0
          ? this
          : new Format(face, scale, shift + rise * scale, color, decoration, link);
    }

    private Format shiftBaseline(double rise) {
      return new Format(face, scale * SCRIPT_SCALE, shift + rise * scale, color, decoration, link);
    }
  }

  private record Run(Format format, StringBuilder text, Pictures.@Nullable Picture picture) {}

  /** The widths in em of the widest unbreakable word, and of all content on one line. */
  record Extent(double wordWidth, double lineWidth) {}

  private final Face face;
  private final Pictures pictures;
  private final List<Run> runs = new ArrayList<>();
  private double nextAccentRise;

  /** The characters since the last line break, without combining marks. */
  private int columnIndex;

  Paragraph(List<Element> content, Face face, Pictures pictures) {
    this.face = face;
    this.pictures = pictures;
    Format format = new Format(face, 1, 0, "", "", "");
    content.forEach(element -> addElement(element, format));
  }

  int countCharacters() {
    return runs.stream().mapToInt(run -> run.text.length() + 1).sum();
  }

  Extent measureExtent() {
    double maxWordWidth = 0;
    WordWidth wordWidth = new WordWidth();
    double lineWidth = 0;
    for (Run run : runs) {
      if (run.picture != null) {
        double width = run.picture.width() / Style.FONT_SIZE;
        maxWordWidth = Math.max(maxWordWidth, Math.min(width, 12));
        lineWidth += width;
      }
      for (int codePoint : run.text.codePoints().toArray()) {
        double width = measureCharacter(run, codePoint);
        maxWordWidth = Math.max(maxWordWidth, wordWidth.addCharacter(codePoint, width));
        lineWidth += width;
      }
    }
    return new Extent(maxWordWidth, lineWidth);
  }

  /** Writes the inline content for lines of {@code width}. Links lead only to {@code anchors}. */
  void writeContent(FoOutput output, double width, double fontSize, Set<String> anchors)
      throws SAXException {
    WordWidth wordWidth = new WordWidth();
    for (Run run : runs) {
      Format format = run.format;
      int depth = startLink(output, format.link, anchors) ? 1 : 0;
      if (!format.equals(new Format(face, 1, 0, "", "", ""))) {
        // An fo:wrapper adds no area, but cannot shift the baseline.
        output.startElement(
            format.shift == 0 ? "wrapper" : "inline",
            "font-family",
            format.face.name(),
            "font-size",
            FoOutput.formatLength(fontSize * format.scale),
            "baseline-shift",
            format.shift == 0 ? "" : FoOutput.formatLength(fontSize * format.shift),
            "color",
            format.color,
            "text-decoration",
            format.decoration);
        depth++;
      }
      if (run.picture != null) {
        writePicture(output, run.picture, width);
      }
      StringBuilder text = new StringBuilder();
      for (int codePoint : run.text.codePoints().toArray()) {
        double advance = fontSize * measureCharacter(run, codePoint);
        // Only a word that is longer than the line wraps inside.
        if (wordWidth.addCharacter(codePoint, advance) > width) {
          text.append(ZERO_WIDTH_SPACE);
          wordWidth.restartWord(advance);
        } else if (wordWidth.needsExplicitBreak()) {
          text.append(ZERO_WIDTH_SPACE);
        }
        text.appendCodePoint(codePoint);
      }
      output.writeText(text.toString());
      output.endElements(depth);
    }
  }

  private static void writePicture(FoOutput output, Pictures.Picture picture, double width)
      throws SAXException {
    double scale =
        Math.min(1, Math.min(width / picture.width(), MAX_PICTURE_HEIGHT / picture.height()));
    output.writeText(String.valueOf(ZERO_WIDTH_SPACE));
    output.writeElement(
        "external-graphic",
        "src",
        picture.uri(),
        "content-width",
        FoOutput.formatLength(picture.width() * scale),
        "content-height",
        FoOutput.formatLength(picture.height() * scale),
        "vertical-align",
        "middle");
    output.writeText(String.valueOf(ZERO_WIDTH_SPACE));
  }

  private static boolean startLink(FoOutput output, String link, Set<String> anchors)
      throws SAXException {
    if (link.startsWith("#") && anchors.contains(link.substring(1))) {
      output.startElement("basic-link", "internal-destination", link.substring(1));
      return true;
    }
    URI uri;
    try {
      uri = new URI(link);
    } catch (URISyntaxException e) {
      return false; // The words are printed without a link.
    }
    if (uri.getScheme() == null || !LINK_SCHEMES.contains(uri.getScheme())) {
      return false;
    }
    output.startElement("basic-link", "external-destination", "url(" + uri.toASCIIString() + ")");
    return true;
  }

  private static double measureCharacter(Run run, int codePoint) {
    return run.format.scale * Math.max(0, run.format.face.measureCharacter(codePoint));
  }

  private void addElement(Element element, Format outer) {
    Format format = outer.enterElement(element);
    if (element.tag().equals("img")) {
      switch (pictures.loadPicture(element.getAttribute("src"))) {
        case Pictures.Picture picture -> runs.add(new Run(format, new StringBuilder(), picture));
        case Pictures.Failure(String notice) ->
            addText(
                notice + " " + element.getAttribute("alt") + " ",
                format.withFace(Face.BOLD).toAlert());
      }
      return;
    }
    addText(element.text(), format);
    element.children().forEach(child -> addElement(child, format));
  }

  private void addText(String text, Format format) {
    for (int codePoint : text.codePoints().toArray()) {
      if (codePoint == '\t') {
        addText(" ".repeat(TAB_WIDTH - columnIndex % TAB_WIDTH), format);
        continue;
      }
      Face fallback = codePoint == '\n' ? format.face : format.face.findFaceWith(codePoint);
      if (fallback != null) {
        Format shown = fallback == format.face ? format : format.withFace(fallback);
        if (isAccentAbove(codePoint)) {
          shown = shown.raiseAccent(nextAccentRise);
          nextAccentRise += ACCENT_HEIGHT;
        } else if (Character.getType(codePoint) != Character.NON_SPACING_MARK) {
          columnIndex = codePoint == '\n' ? 0 : columnIndex + 1;
          nextAccentRise = SHORT_LETTERS.indexOf(codePoint) >= 0 ? 0 : ACCENT_HEIGHT;
        }
        getRun(shown).appendCodePoint(codePoint);
      } else if (Face.isMissing(codePoint)) {
        addText(Face.formatMissingCharacter(codePoint), format.toAlert());
      } else if (Character.isWhitespace(codePoint)) {
        columnIndex++;
        getRun(format).append(' ');
      }
    }
  }

  private static boolean isAccentAbove(int codePoint) {
    return (codePoint >= 0x300 && codePoint <= 0x314)
        || (codePoint >= 0x33D && codePoint <= 0x344)
        || "\u20D0\u20D1\u20D6\u20D7\u20DB\u20DC".indexOf(codePoint) >= 0;
  }

  private StringBuilder getRun(Format format) {
    if (runs.isEmpty() || runs.getLast().picture != null || !runs.getLast().format.equals(format)) {
      runs.add(new Run(format, new StringBuilder(), null));
    }
    return runs.getLast().text;
  }
}
