package keel.formats.importer;

import java.io.IOException;
import java.io.InputStream;
import java.io.StringReader;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Properties;
import java.util.Set;
import java.util.regex.Pattern;
import javax.xml.stream.XMLStreamException;
import javax.xml.transform.stream.StreamSource;
import keel.formats.xml.Resources;
import keel.formats.xml.Whitespace;
import org.jspecify.annotations.Nullable;

/**
 * Resolves the external entities of one document. No method returns null, which would make the
 * parser open the URL itself. A standard DTD that is not in the source tree counts as empty; that
 * loses no text, because a reference to an entity that nobody declared is an error.
 */
final class Entities implements AutoCloseable {
  private static final Properties STANDARD_ENTITIES =
      Resources.readProperties(Entities.class, "entities.properties");

  /** Names of standard characters that are also words, which a custom DTD may use for its text. */
  private static final Set<String> AMBIGUOUS_NAMES =
      Resources.parseNames(
          "block bottom cap check comp cross cup dot flat gap image int male female map marker mid models num order par part phone prod prop sim star sub sum sup target top");

  /** Matches the public or system id of a DTD or entity set that a standards body publishes. */
  private static final Pattern STANDARD_ID =
      Pattern.compile(
          "(?i)//(OASIS|W3C)//|ISO ?(8879|9573)|(oasis-open|docbook|w3|s1000d)\\.org/|[ /]docbookx?\\.dtd$");

  private final SourceTree sources;
  private final Path documentFile;
  private final List<InputStream> openedInputs = new ArrayList<>();
  private final List<Path> files = new ArrayList<>();
  private @Nullable String skippedDtdNote;
  private String standardExternalId = "";
  private long byteCount;
  private boolean hasReadStandardDtd;

  /**
   * Whether a file of declarations is reported as missing, which fails an import that allows no
   * gap.
   */
  private boolean hasMissingDeclarations;

  /** Whether a skipped DTD is not standard, and so may declare any entity. */
  private boolean hasSkippedCustomDtd;

  Entities(SourceTree sources, Path documentFile) {
    this.sources = sources;
    this.documentFile = documentFile;
    files.add(documentFile);
  }

  /** Returns the external id of the DocBook DTD that a chain of local DTDs ended at, or "". */
  String getStandardExternalId() {
    return standardExternalId;
  }

  boolean hasReadStandardDtd() {
    return hasReadStandardDtd;
  }

  /** Returns the document's file and those of the entities so far, in the order opened. */
  List<Path> getFiles() {
    return files;
  }

  /** Returns the size of the distinct entity files so far. */
  long getByteCount() {
    return byteCount;
  }

  /** Returns the file of a parser location. */
  Path getFile(@Nullable String systemId) {
    return systemId != null && systemId.startsWith("file:")
        ? Path.of(URI.create(systemId))
        : documentFile;
  }

  /** Opens the DOCTYPE's external subset, or the parameter entity {@code name}. */
  StreamSource openDeclarations(
      @Nullable String publicId,
      String systemId,
      @Nullable String baseUri,
      @Nullable String name,
      int lineNumber)
      throws XMLStreamException {
    if (publicId != null && publicId.contains("DTD DocBook") && standardExternalId.isEmpty()) {
      standardExternalId = Prolog.formatExternalId(publicId, systemId);
    }
    boolean isStandard = STANDARD_ID.matcher(publicId + " " + systemId).find();
    try {
      StreamSource source = openSource(systemId, baseUri);
      hasReadStandardDtd |= isStandard && !systemId.endsWith(".ent");
      return source;
    } catch (SourceTree.UnavailableException e) {
      if (name != null && !isStandard) {
        hasMissingDeclarations = true;
        // Its declarations would override all later ones.
        sources.addMissingFile(
            new ImportException(
                getFile(baseUri), lineNumber, describeUnavailable("%" + name, systemId, e)));
      }
      if (skippedDtdNote == null || !isStandard) {
        skippedDtdNote = "the DTD \"" + systemId + "\" " + e.getMessage();
      }
      hasSkippedCustomDtd |= !isStandard;
      return new StreamSource(new StringReader(""), documentFile.toUri().toString());
    } catch (IOException e) {
      throw new XMLStreamException(e);
    }
  }

  /** Returns the replacement text of an entity that the document does not declare. */
  String expandUndeclared(String name) throws XMLStreamException {
    String codePoints = STANDARD_ENTITIES.getProperty(name);
    if (codePoints == null || (hasSkippedCustomDtd && AMBIGUOUS_NAMES.contains(name))) {
      if (hasMissingDeclarations) {
        return DocumentReader.describeGap("&amp;" + name + ";");
      }
      throw new XMLStreamException(
          "the entity &%s; is not declared%s"
              .formatted(name, skippedDtdNote == null ? "" : " (" + skippedDtdNote + ")"));
    }
    StringBuilder references = new StringBuilder();
    Whitespace.splitWords(codePoints)
        .forEach(codePoint -> references.append("&#x").append(codePoint).append(';'));
    return references.toString();
  }

  @Override
  public void close() throws IOException {
    for (InputStream input : openedInputs) {
      input.close();
    }
  }

  StreamSource openSource(String systemId, @Nullable String baseUri) throws IOException {
    Path file = sources.resolveFile(getFile(baseUri), systemId);
    if (!files.remove(file)) {
      byteCount += Files.size(file);
    }
    files.add(file);
    InputStream input = sources.openFile(file);
    openedInputs.add(input);
    return TextFiles.createSource(file, input);
  }

  static String describeUnavailable(String reference, String systemId, IOException e) {
    return "the file \"%s\" of the entity %s; %s".formatted(systemId, reference, e.getMessage());
  }
}
