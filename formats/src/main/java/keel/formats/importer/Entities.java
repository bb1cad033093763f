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

  private final SourceTree sources;
  private final Path documentFile;
  private final List<InputStream> openedInputs = new ArrayList<>();
  private final List<Path> files = new ArrayList<>();
  private @Nullable String skippedDtdNote;
  private String standardExternalId = "";
  private long byteCount;

  Entities(SourceTree sources, Path documentFile) {
    this.sources = sources;
    this.documentFile = documentFile;
    files.add(documentFile);
  }

  /** Returns the external id of the DocBook DTD that a chain of local DTDs ended at, or "". */
  String getStandardExternalId() {
    return standardExternalId;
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
      @Nullable String publicId, String systemId, @Nullable String baseUri, @Nullable String name)
      throws XMLStreamException {
    if (publicId != null && publicId.contains("DTD DocBook") && standardExternalId.isEmpty()) {
      standardExternalId = Prolog.formatExternalId(publicId, systemId);
    }
    try {
      return openSource(systemId, baseUri);
    } catch (SourceTree.UnavailableException e) {
      boolean isStandard = publicId != null || systemId.endsWith(".dtd") || systemId.contains("//");
      if (name != null && !isStandard) {
        throw new XMLStreamException(describeUnavailable("%" + name, systemId, e));
      }
      if (skippedDtdNote == null) {
        skippedDtdNote = "the DTD \"" + systemId + "\" " + e.getMessage();
      }
      return new StreamSource(new StringReader(""), documentFile.toUri().toString());
    } catch (IOException e) {
      throw new XMLStreamException(e);
    }
  }

  /** Returns the replacement text of an entity that the document does not declare. */
  String expandUndeclared(String name) throws XMLStreamException {
    String codePoints = STANDARD_ENTITIES.getProperty(name);
    if (codePoints == null) {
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
