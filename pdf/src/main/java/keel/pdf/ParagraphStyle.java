package keel.pdf;

/**
 * The appearance of a paragraph, after manual.css.
 *
 * @param scale the font size in em of the surrounding text
 * @param spaceBefore in em of the surrounding text
 */
record ParagraphStyle(
    Face face, double scale, double spaceBefore, String color, boolean keepsWithNext) {
  static ParagraphStyle fromElement(Element paragraph, Face face) {
    int level = paragraph.getHeadingLevel();
    if (level > 0) {
      double scale = level == 1 ? 2 : level == 2 ? 1.5 : level == 3 ? 1.2 : 1.05;
      return new ParagraphStyle(Face.BOLD, scale, 1.3, "", true);
    } else if (paragraph.tag().equals("pre")) {
      return new ParagraphStyle(Face.MONOSPACE, 0.85, 0.5, "", false);
    } else if (paragraph.hasClass("title")) {
      return new ParagraphStyle(Face.BOLD, 1, 0.8, "", true);
    } else if (paragraph.hasClass("signal") || paragraph.hasClass("edition")) {
      return new ParagraphStyle(Face.BOLD, 1, 0.3, "", true);
    } else if (paragraph.hasClass("excluded")) {
      return new ParagraphStyle(face.toItalic(), 1, 0.45, "#444444", false);
    } else if (paragraph.hasClass("alert")) {
      return new ParagraphStyle(Face.BOLD, 1, 0.5, Paragraph.ALERT_COLOR, false);
    } else if (paragraph.hasClass("version") || paragraph.hasClass("removed")) {
      return new ParagraphStyle(face, 0.85, 0.3, "#444444", paragraph.hasClass("approval"));
    }
    return new ParagraphStyle(face, paragraph.hasClass("footnote") ? 0.85 : 1, 0.45, "", false);
  }
}
