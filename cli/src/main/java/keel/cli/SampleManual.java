package keel.cli;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import keel.formats.Formats;
import keel.formats.importer.ImportedManual;

/** The maintenance manual of a fictional ferry. */
final class SampleManual {
  private static final String RESOURCE_NAME = "demo-manual.jsonl";

  private SampleManual() {}

  static ImportedManual readManual() throws IOException {
    Path file = Files.createTempFile("keel-", "-" + RESOURCE_NAME);
    try (InputStream resource = SampleManual.class.getResourceAsStream(RESOURCE_NAME)) {
      Files.copy(resource, file, StandardCopyOption.REPLACE_EXISTING);
      return Formats.importFile(file);
    } finally {
      Files.delete(file);
    }
  }
}
