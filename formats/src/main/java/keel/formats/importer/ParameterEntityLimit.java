package keel.formats.importer;

import java.io.BufferedInputStream;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.file.Path;
import javax.xml.parsers.ParserConfigurationException;
import javax.xml.parsers.SAXParser;
import javax.xml.parsers.SAXParserFactory;
import org.jspecify.annotations.Nullable;
import org.xml.sax.Attributes;
import org.xml.sax.InputSource;
import org.xml.sax.SAXException;
import org.xml.sax.SAXParseException;
import org.xml.sax.ext.DefaultHandler2;

/**
 * Bounds the parameter entities of a DTD. Woodstox expands them within entity values without a
 * limit, so the JDK's parser, which has one, reads the DTD first and stops at the root element.
 */
final class ParameterEntityLimit extends DefaultHandler2 {
  private static final int MAX_ENTITY_LENGTH = 4_000_000;
  private static final int MAX_TOTAL_LENGTH = 32_000_000;
  private static final int MAX_EXPANSION_COUNT = 1_000_000;

  /** Starts each of the JDK's messages about an exceeded limit, in every locale. */
  private static final String LIMIT_CODE = "JAXP0001";

  private final SourceTree sources;
  private final Path file;

  private ParameterEntityLimit(SourceTree sources, Path file) {
    this.sources = sources;
    this.file = file;
  }

  /**
   * Checks the DTD at the start of {@code source}, the content of {@code file}, and returns a
   * stream of the whole content. A pipe cannot be opened twice, so the bytes read here are
   * buffered.
   */
  static InputStream checkDtd(SourceTree sources, Path file, InputStream source)
      throws IOException {
    InputStream input =
        new BufferedInputStream(source) {
          @Override
          public void close() {} // The parser closes its input, but the caller owns the source.
        };
    input.mark(Integer.MAX_VALUE);
    try {
      SAXParser parser = SAXParserFactory.newDefaultInstance().newSAXParser();
      parser.setProperty("jdk.xml.maxParameterEntitySizeLimit", MAX_ENTITY_LENGTH);
      parser.setProperty("jdk.xml.maxGeneralEntitySizeLimit", MAX_ENTITY_LENGTH);
      parser.setProperty("jdk.xml.totalEntitySizeLimit", MAX_TOTAL_LENGTH);
      parser.setProperty("jdk.xml.entityExpansionLimit", MAX_EXPANSION_COUNT);
      parser.parse(input, new ParameterEntityLimit(sources, file), file.toUri().toString());
    } catch (SAXParseException e) {
      if (String.valueOf(e.getMessage()).startsWith(LIMIT_CODE)) {
        throw new ImportException(
            file,
            1,
            "the DTD's entities exceed the limit of %d characters each, %d in all, or %d expansions"
                .formatted(MAX_ENTITY_LENGTH, MAX_TOTAL_LENGTH, MAX_EXPANSION_COUNT));
      }
    } catch (SAXException | IOException e) {
      // The root was reached, or the file has an error that the main parser reports.
    } catch (ParserConfigurationException e) {
      throw new IllegalStateException(e);
    }
    input.reset();
    input.mark(0); // Stops the buffer from growing.
    return input;
  }

  @Override
  public InputSource resolveEntity(
      @Nullable String name, @Nullable String publicId, @Nullable String baseUri, String systemId)
      throws IOException {
    try {
      Path baseFile =
          baseUri != null && baseUri.startsWith("file:") ? Path.of(URI.create(baseUri)) : file;
      Path entityFile = sources.resolveFile(baseFile, systemId);
      InputSource source = new InputSource(sources.openFile(entityFile));
      source.setSystemId(entityFile.toUri().toString());
      return source;
    } catch (SourceTree.UnavailableException e) {
      return new InputSource(new ByteArrayInputStream(new byte[0]));
    }
  }

  @Override
  public void startElement(String uri, String localName, String name, Attributes attributes)
      throws SAXException {
    throw new SAXException("the DTD has ended");
  }
}
