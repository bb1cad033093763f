package keel.formats.importer;

import java.io.IOException;
import java.nio.file.Path;

/** Reports an invalid input file. The message names the file, the line and the cause. */
public class ImportException extends IOException {
  public ImportException(Path file, int lineNumber, String cause) {
    super(file + ":" + lineNumber + ": " + cause);
  }

  /** {@code report} has a line for each of several causes. */
  public ImportException(String report) {
    super(report);
  }
}
