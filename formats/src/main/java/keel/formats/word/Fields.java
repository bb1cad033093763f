package keel.formats.word;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;
import keel.formats.word.InlineBuilder.Format;
import org.jspecify.annotations.Nullable;

/**
 * The open fields of a story. A field has an instruction, then a result, and may span paragraphs.
 */
final class Fields {
  private static final Pattern TOKEN = Pattern.compile("\"([^\"]*)\"|\\\\?[^\\s\"\\\\]+");
  private static final int MAX_DEPTH = 100;

  /** Fields that show nothing in Word either. */
  private static final Set<String> INVISIBLE_TYPES =
      Set.of(
          "",
          "XE",
          "TC",
          "TA",
          "RD",
          "SET",
          "ASK",
          "ADDIN",
          "PRIVATE",
          "ADVANCE",
          "SEQ",
          "FORMTEXT");

  private static final class Field {
    final StringBuilder instruction = new StringBuilder();
    WordElement formData = WordElement.ABSENT;
    List<String> tokens = List.of();
    String type = "";
    boolean isInResult;
    boolean isOmitted;
    boolean hasResult;
    @Nullable Format link;
  }

  private final Deque<Field> openFields = new ArrayDeque<>();
  private final Conversion conversion;

  Fields(Conversion conversion) {
    this.conversion = conversion;
  }

  void beginField(WordElement formData) throws IOException {
    if (openFields.size() == MAX_DEPTH) {
      throw new IOException("fields are nested deeper than " + MAX_DEPTH);
    }
    openFields.push(new Field());
    openFields.getFirst().formData = formData;
  }

  void addInstruction(String text) {
    if (!openFields.isEmpty()) {
      openFields.getFirst().instruction.append(text);
    }
  }

  void beginResult(InlineBuilder output) {
    Field field = openFields.peek();
    if (field == null || field.isInResult) {
      return;
    }
    field.isInResult = true;
    field.tokens =
        TOKEN
            .matcher(field.instruction)
            .results()
            .map(match -> match.group(1) != null ? match.group(1) : match.group())
            .toList();
    field.type = getToken(field, 0).toUpperCase(Locale.ROOT);
    String argument = getToken(field, 1);
    switch (field.type) {
      case "TOC", "INDEX", "TOA" -> {
        conversion.report.addWarning("a generated table of contents or index is left out");
        field.isOmitted = true;
      }
      case "HYPERLINK" ->
          field.link =
              conversion.references.createLink(
                  argument.startsWith("\\") ? "" : argument, getSwitchValue(field, "\\l"));
      case "REF", "PAGEREF", "NOTEREF" ->
          field.link = conversion.references.createReference(field.type, argument, field.tokens);
      case "SEQ" -> output.hasSequenceNumber = true;
      default -> {}
    }
  }

  /** Adds the text of a field that Word draws without storing a result. */
  void endField(InlineBuilder output, List<Format> formats) {
    beginResult(output);
    Field field = openFields.poll();
    if (field == null || field.hasResult || field.isOmitted || !isVisible()) {
      return;
    }
    String text = formatMissingResult(field);
    output.addText(text, formats);
    if (!text.isEmpty()) {
      recordResult();
    }
  }

  private String formatMissingResult(Field field) {
    WordElement checkBox = field.formData.getChild("checkBox");
    WordElement dropDown = field.formData.getChild("ddList");
    if (checkBox.isPresent()) {
      WordElement checked = checkBox.getChild("checked");
      return (checked.isPresent() ? checked : checkBox.getChild("default")).isEnabled() ? "☒" : "☐";
    } else if (dropDown.isPresent()) {
      List<WordElement> entries = dropDown.listChildren("listEntry");
      int index =
          dropDown
              .getChild("result")
              .parseInteger("val", dropDown.getChild("default").parseInteger("val", 0));
      return index >= 0 && index < entries.size() ? entries.get(index).getValue() : "";
    } else if (field.type.equals("SYMBOL") && getToken(field, 1).matches("[1-9][0-9]{0,3}")) {
      String symbol =
          Symbols.decodeCode(
              Integer.parseInt(getToken(field, 1)),
              getSwitchValue(field, "\\f"),
              field.tokens.contains("\\u"),
              conversion.report);
      if (symbol != null) {
        return symbol;
      }
    } else if (field.type.equals("MACROBUTTON") && field.tokens.size() > 2) {
      return String.join(" ", field.tokens.subList(2, field.tokens.size()));
    } else if (INVISIBLE_TYPES.contains(field.type)) {
      return "";
    }
    String instruction = field.instruction.toString().strip();
    conversion.report.addWarning(
        "the field " + ImportReport.quoteText(instruction) + " has no stored result");
    // Word computes these when it draws the page, so something visible is missing.
    return field.type.matches("EQ|LISTNUM|AUTONUM.*|SYMBOL")
        ? "[not imported: " + instruction + "]"
        : "";
  }

  /** Returns whether content at this position is imported. */
  boolean isVisible() {
    for (Field field : openFields) {
      if (!field.isInResult || field.isOmitted) {
        return false;
      }
    }
    return true;
  }

  void recordResult() {
    openFields.forEach(field -> field.hasResult = true);
  }

  /** Returns the link of the innermost field that has one. */
  @Nullable Format findLink() {
    for (Field field : openFields) {
      if (field.link != null) {
        return field.link;
      }
    }
    return null;
  }

  /** Fails if an unterminated field has hidden the rest of the story. */
  void checkTermination() throws IOException {
    if (!isVisible()) {
      throw new IOException("the field " + openFields.getFirst().instruction + " has no end");
    }
  }

  private static String getToken(Field field, int index) {
    return index < field.tokens.size() ? field.tokens.get(index) : "";
  }

  private static String getSwitchValue(Field field, String name) {
    return field.tokens.contains(name) ? getToken(field, field.tokens.indexOf(name) + 1) : "";
  }
}
