package keel.formats.word;

import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Lists what an import leaves out or changes, each with the heading that precedes it. */
final class ImportReport {
  private static final int MAX_QUOTED_LENGTH = 200;

  private final Path file;
  private final Map<String, Integer> countsByWarning = new LinkedHashMap<>();
  private String heading = "";

  ImportReport(Path file) {
    this.file = file;
  }

  static String quoteText(String text) {
    return text.codePointCount(0, text.length()) > MAX_QUOTED_LENGTH
        ? "“" + text.substring(0, text.offsetByCodePoints(0, MAX_QUOTED_LENGTH)) + "…”"
        : "“" + text + "”";
  }

  /** Sets the location of later warnings; "" for none. */
  void setHeading(String text) {
    heading = text;
  }

  void addWarning(String message) {
    String location = heading.isEmpty() ? "" : "under " + quoteText(heading) + ", ";
    countsByWarning.merge(file + ": " + location + message, 1, Integer::sum);
  }

  List<String> listWarnings() {
    return countsByWarning.entrySet().stream()
        .map(
            entry ->
                entry.getKey() + (entry.getValue() > 1 ? " (" + entry.getValue() + " times)" : ""))
        .toList();
  }
}
