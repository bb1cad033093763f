package keel.formats.word;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import keel.formats.word.InlineBuilder.Format;

/** Writes Office Math as one line, with parentheses where its layout grouped the operands. */
final class Equations {
  private final InlineBuilder output;
  private final InlineReader reader;
  private final List<Format> formats = new ArrayList<>();
  private int arrayDepth;

  Equations(InlineBuilder output, InlineReader reader) {
    this.output = output;
    this.reader = reader;
  }

  void writeElement(WordElement element) throws IOException {
    WordElement properties = element.getChild(element.name() + "Pr");
    WordElement base = element.getChild("m:e");
    switch (element.name()) {
      case "m:r", "r" ->
          reader.readMathRun(arrayDepth > 0 ? removeAlignment(element) : element, formats);
      case "m:f" -> {
        boolean hasBar = !properties.getChild("m:type").getValue().equals("noBar");
        writeText("(");
        writeOperand(element.getChild("m:num"));
        writeText(hasBar ? "/" : " over ");
        writeOperand(element.getChild("m:den"));
        writeText(")");
      }
      case "m:sSup", "m:sSub", "m:sSubSup" -> {
        boolean isGrouped = endsInScript(base);
        writeList(isGrouped ? "(" : "", List.of(base), "", isGrouped ? ")" : "");
        writeScripts(element);
      }
      case "m:sPre" -> {
        writeText(" ");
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
      case "m:eqArr" -> {
        arrayDepth++;
        writeList("", element.listChildren("m:e"), "; ", "");
        arrayDepth--;
      }
      case "m:borderBox" -> {
        boolean isStruck =
            !formats.contains(Format.STRIKETHROUGH)
                && properties.children().stream()
                    .anyMatch(child -> child.name().startsWith("m:strike") && child.isEnabled());
        if (isStruck) {
          formats.add(Format.STRIKETHROUGH);
        }
        writeElement(base);
        if (isStruck) {
          formats.removeLast();
        }
      }
      case "m:oMathPara" -> writeList("", element.listChildren("m:oMath"), "; ", "");
      case "m:phant" -> {
        WordElement show = properties.getChild("m:show");
        writeElement(show.isPresent() && !show.isEnabled() ? WordElement.ABSENT : base);
      }
      default -> writeList("", element.children(), "", "");
    }
  }

  /** In an equation array, "&" marks an alignment point, and "#" starts the equation's number. */
  private static WordElement removeAlignment(WordElement element) {
    return new WordElement(
        element.name(),
        element.attributes(),
        element.children().stream().map(Equations::removeAlignment).toList(),
        element.text().replaceAll("(?<=\\d)&(?=\\d)|#", " ").replace("&", ""));
  }

  /** Returns whether a further script would fuse with one at the end of {@code base}. */
  private static boolean endsInScript(WordElement base) {
    List<WordElement> content =
        base.children().stream().filter(child -> !child.name().endsWith("Pr")).toList();
    return base.name().matches("m:sSup|m:sSub|m:sSubSup|m:limLow|m:limUpp")
        || base.getChild("rPr").getChild("vertAlign").getValue().endsWith("script")
        || (!base.name().equals("m:d") && !content.isEmpty() && endsInScript(content.getLast()));
  }

  private static String getCharacter(WordElement properties, String name, String defaultValue) {
    WordElement property = properties.getChild(name);
    return property.isPresent() ? property.getValue() : defaultValue;
  }

  private void writeOperand(WordElement operand) throws IOException {
    boolean isAtom =
        operand.collectText().matches("[0-9.]+|\\p{L}")
            && operand.children().stream().allMatch(child -> child.name().matches("m:r|.*Pr"));
    writeList(isAtom ? "" : "(", List.of(operand), "", isAtom ? "" : ")");
  }

  private void writeList(String prefix, List<WordElement> items, String separator, String suffix)
      throws IOException {
    writeText(prefix);
    for (int index = 0; index < items.size(); index++) {
      writeText(index == 0 ? "" : separator);
      writeElement(items.get(index));
    }
    writeText(suffix);
  }

  private void writeScripts(WordElement element) throws IOException {
    writeScript(element.getChild("m:sub"), Format.SUBSCRIPT);
    writeScript(element.getChild("m:sup"), Format.SUPERSCRIPT);
  }

  /** Marks do not nest, so a script within a script is spelled out. */
  private void writeScript(WordElement script, Format format) throws IOException {
    if (formats.stream().noneMatch(Format::isScript)) {
      formats.add(format);
      writeElement(script);
      formats.removeLast();
    } else if (!script.collectText().isEmpty()) {
      writeList(format.equals(Format.SUBSCRIPT) ? "_(" : "^(", List.of(script), "", ")");
    }
  }

  private void writeText(String text) {
    output.addText(text, formats);
  }
}
