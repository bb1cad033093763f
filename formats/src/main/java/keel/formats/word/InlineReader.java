package keel.formats.word;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import keel.formats.word.InlineBuilder.Format;
import keel.formats.xml.XmlNode;
import org.jspecify.annotations.Nullable;

/** Reads the runs of the paragraphs of one story. */
final class InlineReader {
  /** A short run that is raised or lowered by this many half points is a script. */
  private static final int MIN_SCRIPT_OFFSET = 4;

  private static final int MAX_OFFSET_SCRIPT_LENGTH = 4;

  final Fields fields;
  private final Conversion conversion;
  private final Part part;
  private final StringBuilder hiddenText = new StringBuilder();
  private InlineBuilder output = new InlineBuilder();
  private String paragraphStyleId = "";

  /** How far the first text of the paragraph is raised, since a whole line may be. */
  private int baselineOffset;

  InlineReader(Conversion conversion, Part part) {
    this.conversion = conversion;
    this.part = part;
    fields = new Fields(conversion);
  }

  void readParagraph(WordElement paragraph, InlineBuilder builder) throws IOException {
    output = builder;
    paragraphStyleId = paragraph.getChild("pPr").getChild("pStyle").getValue();
    baselineOffset =
        paragraph.children().stream()
            .filter(run -> !run.getChild("t").text().isBlank())
            .findFirst()
            .map(run -> resolveOwnProperties(run).findProperty("position").parseInteger("val", 0))
            .orElse(0);
    readChildren(paragraph, null);
    if (!hiddenText.toString().isBlank()) {
      conversion.report.addWarning(
          "the hidden text "
              + ImportReport.quoteText(hiddenText.toString().strip())
              + " is left out");
    }
    hiddenText.setLength(0);
  }

  private void readChildren(WordElement parent, @Nullable Format link) throws IOException {
    for (WordElement child : parent.children()) {
      switch (child.name()) {
        case "pPr" -> {}
        case "r" -> readRun(child, link);
        case "bookmarkStart" -> output.bookmarks.add(child.getAttribute("name"));
        case "hyperlink" ->
            readChildren(
                child,
                conversion.references.createLink(
                    part.getTargetUri(child.getAttribute("r:id")), child.getAttribute("anchor")));
        case "fldSimple" -> {
          fields.beginField(WordElement.ABSENT);
          fields.addInstruction(child.getAttribute("instr"));
          fields.beginResult(output);
          readChildren(child, link);
          fields.endField(output, List.of());
        }
        case "m:oMath", "m:oMathPara" -> {
          if (fields.isVisible()) {
            new Equations(output, conversion.report).writeElement(child);
          }
        }
        case "subDoc" -> Drawings.addGap("a subdocument", output, conversion.report);
        default -> readChildren(child, link);
      }
    }
  }

  private void readRun(WordElement run, @Nullable Format link) throws IOException {
    WordElement direct = run.getChild("rPr");
    String styleId = direct.getChild("rStyle").getValue();
    Styles.Properties properties =
        conversion.styles.resolveProperties(direct, "rPr", styleId, paragraphStyleId);
    boolean isHidden = properties.findProperty("vanish").isEnabled();
    for (WordElement child : run.children()) {
      switch (child.name()) {
        case "rPr", "lastRenderedPageBreak", "softHyphen" -> {}
        case "instrText", "delInstrText" -> fields.addInstruction(child.text());
        case "fldChar" -> {
          switch (child.getAttribute("fldCharType")) {
            case "begin" -> fields.beginField(child.getChild("ffData"));
            case "separate" -> fields.beginResult(output);
            default -> fields.endField(output, listFormats(run, properties, link));
          }
        }
        case "commentReference" ->
            conversion.report.addWarning(
                "the comment %s is left out"
                    .formatted(
                        ImportReport.quoteText(
                            conversion.comments.getOrDefault(child.getAttribute("id"), ""))));
        default -> {
          if (fields.isVisible()) {
            fields.recordResult();
            if (isHidden) {
              hiddenText.append(
                  child.children().isEmpty() && !child.name().endsWith("Reference")
                      ? child.text()
                      : "[picture or note]");
            } else {
              readContent(child, properties, listFormats(run, properties, link));
            }
          }
        }
      }
    }
  }

  private void readContent(WordElement content, Styles.Properties properties, List<Format> formats)
      throws IOException {
    switch (content.name()) {
      case "t", "delText" -> {
        String font = properties.findAttribute("rFonts", "asciiTheme", "ascii", "hAnsi");
        output.addText(Symbols.decodeText(content.text(), font, conversion.report), formats);
      }
      case "sym" -> {
        String code = content.getAttribute("char");
        String text =
            code.matches("\\p{XDigit}{1,4}")
                ? String.valueOf((char) Integer.parseInt(code, 16))
                : "\uF000";
        output.addText(
            Symbols.decodeText(text, content.getAttribute("font"), conversion.report), formats);
      }
      case "tab", "ptab" -> output.addText(" ", formats);
      case "noBreakHyphen" -> output.addText("\u2011", formats);
      case "br", "cr" -> output.breakLine();
      case "footnoteReference", "endnoteReference" -> readNote(content);
      case "drawing", "pict", "object" ->
          new Drawings(conversion, part, output).readDrawing(content);
      case "contentPart" -> Drawings.addGap("an ink drawing", output, conversion.report);
      case "ruby" -> {
        readChildren(content.getChild("rubyBase"), null);
        output.addText("(" + content.getChild("rt").collectText() + ")", formats);
      }
      default -> {}
    }
  }

  private void readNote(WordElement reference) throws IOException {
    Conversion.Note note =
        conversion.notes.remove(
            reference.name().replace("Reference", "") + reference.getAttribute("id"));
    if (note == null) {
      Drawings.addGap("a footnote without content", output, conversion.report);
      return;
    }
    List<XmlNode> content =
        new BlockReader(conversion, note.part(), false).readNestedStory(note.content());
    XmlNode footnote =
        Block.createElement(
            "footnote",
            content.isEmpty() ? List.of(Block.createElement("para", List.of())) : content);
    conversion.references.addNoteTarget(output.bookmarks, footnote);
    output.addObject(footnote);
  }

  private Styles.Properties resolveOwnProperties(WordElement run) {
    WordElement direct = run.getChild("rPr");
    return conversion.styles.resolveProperties(direct, "rPr", direct.getChild("rStyle").getValue());
  }

  /** Emphasis that a paragraph's style gives to all its text is layout, and is not listed. */
  private List<Format> listFormats(
      WordElement run, Styles.Properties properties, @Nullable Format hyperlink) {
    List<Format> formats = new ArrayList<>();
    if (properties.findProperty("strike").isEnabled()
        || properties.findProperty("dstrike").isEnabled()) {
      formats.add(Format.STRIKETHROUGH);
    }
    Format fieldLink = fields.findLink();
    Format link = fieldLink != null ? fieldLink : hyperlink;
    if (link != null) {
      formats.add(link);
    }
    Styles.Properties own = resolveOwnProperties(run);
    if (own.findProperty("b").isEnabled()) {
      formats.add(Format.BOLD);
    }
    if (own.findProperty("i").isEnabled()) {
      formats.add(Format.ITALIC);
    }
    if (link == null && own.findProperty("u").isEnabled()) {
      formats.add(Format.UNDERLINE);
    }
    String alignment = properties.findProperty("vertAlign").getValue();
    int offset = own.findProperty("position").parseInteger("val", 0);
    offset =
        offset != 0 && run.collectText().length() <= MAX_OFFSET_SCRIPT_LENGTH
            ? offset - baselineOffset
            : 0;
    if (alignment.equals("superscript") || offset >= MIN_SCRIPT_OFFSET) {
      formats.add(Format.SUPERSCRIPT);
    } else if (alignment.equals("subscript") || offset <= -MIN_SCRIPT_OFFSET) {
      formats.add(Format.SUBSCRIPT);
    }
    return formats;
  }
}
