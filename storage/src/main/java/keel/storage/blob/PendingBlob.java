package keel.storage.blob;

import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The file of a blob whose import may not be saved. It is durable, but is offered to no peer. */
public record PendingBlob(String hash, String importName) {
  private static final Pattern FILE_NAME = Pattern.compile("([0-9a-f]{64})\\.(.+)\\.pending");

  /** Skips the other files among {@code fileNames}. */
  static List<PendingBlob> parseFileNames(List<String> fileNames) {
    return fileNames.stream()
        .map(FILE_NAME::matcher)
        .filter(Matcher::matches)
        .map(match -> new PendingBlob(match.group(1), match.group(2)))
        .toList();
  }

  String formatFileName() {
    return hash + "." + importName + ".pending";
  }
}
