package keel.formats.word;

import java.util.List;
import java.util.stream.Stream;

/**
 * Counts the footnotes or the endnotes as Word does. A note keeps that number as its label, since
 * text may name it without a field.
 */
final class NoteNumbers {
  private static final int MAX_START = 10_000_000;

  private final String formatName;
  private final boolean isExact;
  private final ImportReport report;
  private int nextOrdinal;

  /** {@code type} is "footnote" or "endnote". */
  NoteNumbers(String type, WordElement document, ImportReport report) {
    this.report = report;
    WordElement body = document.getChild("body");
    List<WordElement> settings =
        Stream.concat(body.children().stream().map(block -> block.getChild("pPr")), Stream.of(body))
            .map(parent -> parent.getChild("sectPr"))
            .filter(WordElement::isPresent)
            .map(section -> section.getChild(type + "Pr"))
            .toList();
    WordElement first = settings.isEmpty() ? WordElement.ABSENT : settings.getFirst();
    String format = first.getChild("numFmt").getValue();
    formatName = !format.isEmpty() ? format : type.equals("endnote") ? "lowerRoman" : "decimal";
    nextOrdinal = Math.clamp(first.getChild("numStart").parseInteger("val", 1), 0, MAX_START);
    isExact =
        Numbering.isKnownFormat(formatName)
            && settings.stream()
                .allMatch(
                    other ->
                        other.getChild("numFmt").getValue().equals(format)
                            && other.getChild("numRestart").getValue().matches("(continuous)?"));
  }

  String countNote() {
    if (!isExact) {
      report.addWarning(
          "notes are numbered through the document, unlike in Word; check the references that are typed as text");
    }
    return Numbering.formatOrdinal(nextOrdinal++, formatName);
  }
}
