package keel.formats.word;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import keel.formats.importer.ImportException;
import keel.formats.importer.ImportOptions;
import keel.formats.importer.ImportedManual;

/** Recognizes and imports Word files. Loading this class loads none of Apache POI. */
public final class WordImporter {
  private static final String ZIP_SIGNATURE = "PK\3\4";

  /** Starts the binary format of Word 97, and an encrypted document of any version. */
  private static final String COMPOUND_FILE_SIGNATURE = "\u00D0\u00CF\u0011\u00E0";

  private WordImporter() {}

  /** Decides by the name and the signature; {@code input} supports marks, and is not advanced. */
  public static boolean isWordFile(Path file, InputStream input) throws IOException {
    String signature = peekSignature(input);
    return signature.equals(ZIP_SIGNATURE)
        || signature.equals(COMPOUND_FILE_SIGNATURE)
        || file.toString().matches("(?is).*\\.do[ct][xm]?");
  }

  /** Reads {@code file}, whose content is {@code input}, as a DocBook 5 article. */
  public static ImportedManual importDocument(Path file, InputStream input, ImportOptions options)
      throws IOException {
    String signature = peekSignature(input);
    if (signature.equals(COMPOUND_FILE_SIGNATURE)) {
      throw new ImportException(
          file
              + ": the file is encrypted or in the old .doc format; save it in Word as .docx, without a password");
    } else if (!signature.equals(ZIP_SIGNATURE)) {
      throw createDamageError(file, "it is no ZIP archive, as a .docx file is");
    } else if (!Files.isRegularFile(file)) {
      throw new ImportException(file + ": a Word document must be a regular file, not a pipe");
    }
    try (Archive archive =
        PoiClassLoader.OPENER.openFile(
            file, ImportOptions.MAX_EXPANDED_BYTES, options.progressListener())) {
      return new Conversion(file, archive.getMainPart(), options.trackedChanges())
          .convertDocument();
    } catch (ImportException e) {
      throw e;
    } catch (IOException e) {
      throw createDamageError(file, String.valueOf(e.getMessage()));
    } catch (RuntimeException e) {
      // POI reports invalid relationships and part names with many unchecked types.
      ImportException error = createDamageError(file, e.toString());
      error.initCause(e);
      throw error;
    }
  }

  private static ImportException createDamageError(Path file, String cause) {
    return new ImportException(
        "%s: the Word document is damaged (%s); open it in Word, and save it again as .docx"
            .formatted(file, cause));
  }

  private static String peekSignature(InputStream input) throws IOException {
    input.mark(ZIP_SIGNATURE.length());
    String signature = new String(input.readNBytes(ZIP_SIGNATURE.length()), ISO_8859_1);
    input.reset();
    return signature;
  }
}
