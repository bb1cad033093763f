package keel.formats.word;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import keel.formats.word.InlineBuilder.Format;
import keel.formats.xml.XmlNode;
import org.jspecify.annotations.Nullable;

/** Reads the runs of the paragraphs of one story. */
final class InlineReader {
  /** A word that is raised or lowered by this many half points is a script. */
  private static final int MIN_SCRIPT_OFFSET = 4;

  /** A number with a unit, whose meaning may depend on the letter case. */
  private static final Pattern LOWERCASE_UNIT =
      Pattern.compile("\\d\\h*\\p{L}{0,2}\\p{Ll}\\p{L}{0,2}(?!\\p{L})");

  private static final Pattern CASED_LETTERS = Pattern.compile("[\\p{Ll}&&[^µμß]]+");

  final Fields fields;
  private final Conversion conversion;
  private final Part part;
  private final StringBuilder hiddenText = new StringBuilder();
  private InlineBuilder output = new InlineBuilder();
  private String paragraphStyleId = "";

  /** How far the first text of the paragraph is raised, since a whole line may be. */
  private int baselineOffset;

  /** The number of tabs since the last text of the paragraph, or -1 before its first. */
  private int tabCount;

  /** Whether a tab precedes text in this paragraph; the next one's leading tabs then count. */
  private boolean hasTabColumns;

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
            .map(this::findOffset)
            .orElse(0);
    tabCount = hasTabColumns ? 0 : -1;
    hasTabColumns = false;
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
        case "r" -> readRun(child, properties -> listFormats(child, properties, link));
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
            new Equations(output, this).writeElement(child);
          }
        }
        case "bdo" -> {
          conversion.report.addWarning(
              "the direction of the text %s is left out"
                  .formatted(ImportReport.quoteText(child.collectText())));
          readChildren(child, link);
        }
        case "subDoc" -> Drawings.addGap("a subdocument", output, conversion.report);
        default -> readChildren(child, link);
      }
    }
  }

  /** Reads a run of an equation, with the {@code outerFormats} of its position there. */
  void readMathRun(WordElement run, List<Format> outerFormats) throws IOException {
    readRun(
        run,
        properties -> {
          List<Format> formats = new ArrayList<>(outerFormats);
          for (Format format : listFormats(run, properties, null)) {
            if (format.isScript() && outerFormats.stream().anyMatch(Format::isScript)) {
              output.addText(format.equals(Format.SUBSCRIPT) ? "_" : "^", outerFormats);
            } else if (format.isScript()
                || (format.equals(Format.STRIKETHROUGH) && !formats.contains(format))) {
              formats.add(format);
            }
          }
          return formats;
        });
  }

  private void readRun(WordElement run, Function<Styles.Properties, List<Format>> formatLister)
      throws IOException {
    Styles.Properties properties =
        conversion.styles.resolveRunProperties(run.getChild("rPr"), paragraphStyleId);
    boolean isHidden = properties.findProperty("vanish").isEnabled();
    for (WordElement child : run.children()) {
      switch (child.name()) {
        case "rPr", "m:rPr", "lastRenderedPageBreak", "softHyphen" -> {}
        case "instrText", "delInstrText" -> fields.addInstruction(child.text());
        case "fldChar" -> {
          switch (child.getAttribute("fldCharType")) {
            case "begin" -> fields.beginField(child.getChild("ffData"));
            case "separate" -> fields.beginResult(output);
            default -> fields.endField(output, formatLister.apply(properties));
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
            } else if (child.name().endsWith("noteReference")) {
              if (readNote(child, run)) {
                return;
              }
            } else {
              readContent(child, properties, formatLister.apply(properties));
            }
          }
        }
      }
    }
  }

  private void readContent(WordElement content, Styles.Properties properties, List<Format> formats)
      throws IOException {
    switch (content.name()) {
      case "t", "delText", "m:t", "sym" -> {
        String text = decodeContent(content, properties);
        if (!text.isBlank()) {
          if (tabCount > 1) {
            conversion.report.addWarning(
                "several tabs before %s become one space; check its column"
                    .formatted(ImportReport.quoteText(text)));
          }
          hasTabColumns |= tabCount > 0;
          tabCount = 0;
        }
        output.addText(text, formats);
      }
      case "tab", "ptab" -> {
        tabCount += tabCount < 0 ? 0 : 1;
        output.addText(" ", formats);
      }
      case "noBreakHyphen" -> output.addText("\u2011", formats);
      case "br", "cr" -> output.breakLine();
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

  /** Returns the characters that Word shows for a text or symbol element. */
  private String decodeContent(WordElement content, Styles.Properties properties) {
    if (content.name().equals("sym")) {
      String code = content.getAttribute("char");
      String text =
          code.matches("\\p{XDigit}{1,4}")
              ? String.valueOf((char) Integer.parseInt(code, 16))
              : "\uF000";
      return Symbols.decodeText(text, content.getAttribute("font"), conversion.report);
    }
    String text =
        Symbols.decodeText(
            content.text(),
            properties.findAttribute("rFonts", "asciiTheme", "ascii", "hAnsi"),
            conversion.report);
    boolean hasCapitals = properties.findProperty("caps").isEnabled();
    if ((hasCapitals || properties.findProperty("smallCaps").isEnabled())
        && LOWERCASE_UNIT.matcher(text).find()) {
      conversion.report.addWarning(
          "the typed text %s is formatted as capitals; check its units"
              .formatted(ImportReport.quoteText(text)));
    }
    if (hasCapitals) {
      // The capital of the micro sign looks like the prefix for mega.
      text =
          CASED_LETTERS
              .matcher(text)
              .replaceAll(letters -> letters.group().toUpperCase(Locale.ROOT));
    }
    return text;
  }

  /** Returns whether the rest of {@code run} was the note's custom mark, which is now its label. */
  private boolean readNote(WordElement reference, WordElement run) throws IOException {
    String type = reference.name().replace("Reference", "");
    Conversion.Note note = conversion.notes.remove(type + reference.getAttribute("id"));
    NoteNumbers numbers = conversion.noteNumbers.get(type);
    if (note == null || numbers == null) {
      Drawings.addGap("a footnote without content", output, conversion.report);
      return false;
    }
    boolean hasCustomMark = reference.getAttribute("customMarkFollows").matches("1|true|on");
    Styles.Properties properties =
        conversion.styles.resolveRunProperties(run.getChild("rPr"), paragraphStyleId);
    String label =
        hasCustomMark
            ? run
                .children()
                .subList(run.children().indexOf(reference), run.children().size())
                .stream()
                .filter(child -> child.name().equals("t") || child.name().equals("sym"))
                .map(child -> decodeContent(child, properties))
                .collect(Collectors.joining())
                .strip()
            : numbers.countNote();
    List<XmlNode> content =
        new BlockReader(conversion, note.part(), false).readNestedStory(note.content());
    XmlNode footnote =
        Block.createElement(
            "footnote",
            content.isEmpty() ? List.of(Block.createElement("para", List.of())) : content);
    footnote.setAttribute("label", label.isEmpty() ? "*" : label);
    if (isStruck(properties)) {
      footnote.setAttribute(Format.STRIKETHROUGH.attribute(), Format.STRIKETHROUGH.value());
    }
    conversion.references.addNoteTarget(output.bookmarks, footnote);
    output.addObject(footnote);
    return hasCustomMark && !label.isEmpty();
  }

  /** Returns how far {@code run} is raised, in half points. */
  private int findOffset(WordElement run) {
    return WordElement.parseHalfPoints(
        resolveOwnProperties(run).findProperty("position").getValue());
  }

  private Styles.Properties resolveOwnProperties(WordElement run) {
    WordElement direct = run.getChild("rPr");
    return conversion.styles.resolveProperties(direct, "rPr", direct.getChild("rStyle").getValue());
  }

  private static boolean isStruck(Styles.Properties properties) {
    return properties.findProperty("strike").isEnabled()
        || properties.findProperty("dstrike").isEnabled();
  }

  /** Emphasis that a paragraph's style gives to all its text is layout, and is not listed. */
  private List<Format> listFormats(
      WordElement run, Styles.Properties properties, @Nullable Format hyperlink) {
    List<Format> formats = new ArrayList<>();
    if (isStruck(properties)) {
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
    int offset = findOffset(run);
    offset = offset == 0 ? 0 : offset - baselineOffset;
    String text = offset == 0 || alignment.endsWith("script") ? "" : run.collectText();
    if (!text.isEmpty() && (Math.abs(offset) < MIN_SCRIPT_OFFSET || text.contains(" "))) {
      conversion.report.addWarning(
          "the raised or lowered text %s is set on the line"
              .formatted(ImportReport.quoteText(text)));
      offset = 0;
    }
    if (alignment.equals("superscript") || offset >= MIN_SCRIPT_OFFSET) {
      formats.add(Format.SUPERSCRIPT);
    } else if (alignment.equals("subscript") || offset <= -MIN_SCRIPT_OFFSET) {
      formats.add(Format.SUBSCRIPT);
    }
    return formats;
  }
}
