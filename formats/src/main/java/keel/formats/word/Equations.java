package keel.formats.word;

import java.util.ArrayList;
import java.util.List;
import keel.formats.word.InlineBuilder.Format;

/** Writes Office Math as one line, with parentheses where its layout grouped the operands. */
final class Equations {
  private final InlineBuilder output;
  private final ImportReport report;
  private final List<Format> formats = new ArrayList<>();

  Equations(InlineBuilder output, ImportReport report) {
    this.output = output;
    this.report = report;
  }

  void writeElement(WordElement element) {
    WordElement properties = element.getChild(element.name() + "Pr");
    WordElement base = element.getChild("m:e");
    switch (element.name()) {
      case "m:t", "t" -> writeText(element.text());
      case "m:f" -> {
        boolean hasBar = !properties.getChild("m:type").getValue().equals("noBar");
        writeText("(");
        writeOperand(element.getChild("m:num"));
        writeText(hasBar ? "/" : " over ");
        writeOperand(element.getChild("m:den"));
        writeText(")");
      }
      case "m:sSup", "m:sSub", "m:sSubSup" -> {
        writeElement(base);
        writeScripts(element);
      }
      case "m:sPre" -> {
        writeScripts(element);
        writeElement(base);
      }
      case "m:limLow", "m:limUpp" -> {
        writeElement(base);
        writeScript(
            element.getChild("m:lim"),
            element.name().equals("m:limLow") ? Format.SUBSCRIPT : Format.SUPERSCRIPT);
      }
      case "m:rad" -> {
        if (!element.getChild("m:deg").collectText().isEmpty()) {
          writeText(" ");
          writeScript(element.getChild("m:deg"), Format.SUPERSCRIPT);
        }
        writeList("√(", List.of(base), "", ")");
      }
      case "m:nary" -> {
        writeText(getCharacter(properties, "m:chr", "∫"));
        writeScripts(element);
        writeList("(", List.of(base), "", ")");
      }
      case "m:d" ->
          writeList(
              getCharacter(properties, "m:begChr", "("),
              element.listChildren("m:e"),
              getCharacter(properties, "m:sepChr", "|"),
              getCharacter(properties, "m:endChr", ")"));
      case "m:func" -> {
        writeElement(element.getChild("m:fName"));
        writeText(" ");
        writeOperand(base);
      }
      case "m:acc", "m:bar", "m:groupChr" -> {
        writeOperand(base);
        writeText(
            getCharacter(
                properties, "m:chr", element.name().equals("m:acc") ? "\u0302" : "\u0305"));
      }
      case "m:m" -> writeList("[", element.listChildren("m:mr"), "; ", "]");
      case "m:mr" -> writeList("", element.listChildren("m:e"), ", ", "");
      case "m:eqArr" -> writeList("", element.listChildren("m:e"), "; ", "");
      case "m:oMathPara" -> writeList("", element.listChildren("m:oMath"), "; ", "");
      case "m:phant" -> {
        WordElement show = properties.getChild("m:show");
        writeElement(show.isPresent() && !show.isEnabled() ? WordElement.ABSENT : base);
      }
      case "drawing", "pict", "object", "sym", "footnoteReference", "endnoteReference" -> {
        report.addWarning("a picture, symbol or note within an equation is left out");
        writeText("[not imported]");
      }
      default -> element.children().forEach(this::writeElement);
    }
  }

  private static String getCharacter(WordElement properties, String name, String defaultValue) {
    WordElement property = properties.getChild(name);
    return property.isPresent() ? property.getValue() : defaultValue;
  }

  private void writeOperand(WordElement operand) {
    boolean isAtom =
        operand.collectText().matches("[0-9.]+|\\p{L}")
            && operand.children().stream().allMatch(child -> child.name().matches("m:r|.*Pr"));
    writeList(isAtom ? "" : "(", List.of(operand), "", isAtom ? "" : ")");
  }

  private void writeList(String prefix, List<WordElement> items, String separator, String suffix) {
    writeText(prefix);
    for (int index = 0; index < items.size(); index++) {
      writeText(index == 0 ? "" : separator);
      writeElement(items.get(index));
    }
    writeText(suffix);
  }

  private void writeScripts(WordElement element) {
    writeScript(element.getChild("m:sub"), Format.SUBSCRIPT);
    writeScript(element.getChild("m:sup"), Format.SUPERSCRIPT);
  }

  /** Marks do not nest, so a script within a script is spelled out. */
  private void writeScript(WordElement script, Format format) {
    if (formats.isEmpty()) {
      formats.add(format);
      writeElement(script);
      formats.clear();
    } else if (!script.collectText().isEmpty()) {
      writeList(format.equals(Format.SUBSCRIPT) ? "_(" : "^(", List.of(script), "", ")");
    }
  }

  private void writeText(String text) {
    output.addText(text, formats);
  }
}
