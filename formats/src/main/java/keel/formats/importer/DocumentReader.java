package keel.formats.importer;

import com.ctc.wstx.api.WstxInputProperties;
import com.ctc.wstx.stax.WstxInputFactory;
import java.io.CharConversionException;
import java.io.IOException;
import java.io.InputStream;
import java.io.StringReader;
import java.io.UnsupportedEncodingException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import javax.xml.stream.Location;
import javax.xml.stream.XMLInputFactory;
import javax.xml.stream.XMLResolver;
import javax.xml.stream.XMLStreamConstants;
import javax.xml.stream.XMLStreamException;
import javax.xml.transform.stream.StreamSource;
import keel.formats.schema.Schema;
import keel.formats.xml.DitaReferences;
import keel.formats.xml.Reserved;
import keel.formats.xml.Vocabulary;
import keel.formats.xml.Whitespace;
import keel.formats.xml.XmlHandler;
import keel.formats.xml.XmlNode;
import keel.formats.xml.XmlSyntax;
import org.codehaus.stax2.XMLInputFactory2;
import org.codehaus.stax2.XMLStreamReader2;
import org.jspecify.annotations.Nullable;

/**
 * Parses one XML file into events, with its entities expanded and its XIncludes resolved. Every
 * failure is an {@link ImportException} with the file and line. Used once, by one thread.
 */
final class DocumentReader {
  static final String XINCLUDE_NAMESPACE = "http://www.w3.org/2001/XInclude";

  /** A document may have this many entity references, plus one per source byte. */
  private static final long BASE_ENTITY_COUNT = 1_000_000;

  private static final int MAX_TEXT_LENGTH = 64_000_000;

  /** Admits the largest picture as a {@code data:} URI. */
  private static final int MAX_ATTRIBUTE_LENGTH = 24_000_000;

  /** What a node counts as in {@link SourceTree#addContent}, beside its text. */
  private static final int NODE_COST = 32;

  /**
   * The standard DTDs declare these as ids or tokens, which a parser normalizes if it reads the
   * DTD.
   */
  private static final Set<String> TOKEN_ATTRIBUTES =
      Set.of(
          "endterm",
          "id",
          "internalRefId",
          "linkend",
          "nextActionRefId",
          "otherterm",
          "startref",
          "xml:id");

  final Prolog prolog = new Prolog();
  final SourceTree sources;
  final Path file;

  private final Includes includes;
  private final Entities entities;
  private final StringBuilder pendingText = new StringBuilder();
  private @Nullable XMLStreamReader2 openReader;
  private @Nullable Path declaredBase;
  private boolean keepsDefaultAttributes;
  private final Set<Path> decodedFiles = new HashSet<>();
  private long fileSize;

  /** {@code includes} is shared with the documents that include this one. */
  DocumentReader(SourceTree sources, Includes includes, Path file) {
    this.sources = sources;
    this.includes = includes;
    this.file = file;
    entities = new Entities(sources, file);
  }

  /** Sends the root element to {@code handler}, fills {@link #prolog}, and closes {@code input}. */
  void readDocument(InputStream input, XmlHandler handler) throws IOException {
    try (input;
        entities) {
      InputStream content = ParameterEntityLimit.checkDtd(sources, file, input);
      fileSize = Files.size(file);
      XMLStreamReader2 reader =
          (XMLStreamReader2)
              createFactory().createXMLStreamReader(TextFiles.createSource(file, content));
      openReader = reader;
      boolean hasRoot = false;
      while (reader.hasNext()) {
        switch (reader.next()) {
          case XMLStreamConstants.DTD -> {
            prolog.readDeclarations(reader);
            prolog.readDoctype(reader, entities.getStandardExternalId());
            keepsDefaultAttributes =
                !entities.hasReadStandardDtd() || reader.getText().contains("<!ATTLIST");
          }
          case XMLStreamConstants.START_ELEMENT -> {
            readElement(reader, handler);
            hasRoot = true;
          }
          case XMLStreamConstants.COMMENT, XMLStreamConstants.PROCESSING_INSTRUCTION ->
              (hasRoot ? prolog.trailingNodes : prolog.leadingNodes).add(readLeaf(reader));
          default -> {}
        }
      }
    } catch (XMLStreamException e) {
      throw describeFailure(e);
    } catch (SourceTree.LimitException e) {
      throw createError(String.valueOf(e.getMessage()));
    }
  }

  /** Returns the file that the parser is in, which may be an external entity. */
  Path getCurrentFile() {
    return openReader == null ? file : entities.getFile(openReader.getLocation().getSystemId());
  }

  /** Returns where {@code picture} stands, which may be in an included file. */
  PictureImporter.Location takePictureLocation(XmlNode picture) {
    return Objects.requireNonNullElseGet(
        includes.pictureLocations.remove(picture),
        () -> new PictureImporter.Location(file, 1, null, prolog));
  }

  int getLineNumber() {
    return openReader == null ? 1 : Math.max(1, openReader.getLocation().getLineNumber());
  }

  ImportException createError(String cause) {
    return new ImportException(getCurrentFile(), getLineNumber(), cause);
  }

  /** Reads the element whose start tag is the current event, up to its end tag. */
  private void readElement(XMLStreamReader2 reader, XmlHandler handler)
      throws IOException, XMLStreamException {
    XmlNode element = readStartTag(reader);
    if (element.name.equals("textdata") && element.attributes.containsKey("fileref")) {
      readTextData(reader, element, handler);
    } else if (!XINCLUDE_NAMESPACE.equals(reader.getNamespaceURI())) {
      includes.enterElement(element);
      Path outerBase = declaredBase;
      declaredBase = findDeclaredBase(element);
      if (PictureImporter.namesPicture(element)) {
        includes.pictureLocations.put(
            element,
            new PictureImporter.Location(getCurrentFile(), getLineNumber(), declaredBase, prolog));
      }
      handler.startElement(element);
      readContent(reader, handler);
      handler.endElement();
      declaredBase = outerBase;
      includes.leaveElement();
    } else if (reader.getLocalName().equals("include")) {
      readInclude(reader, element, handler);
    } else {
      throw createError("<" + element.name + "> is not inside an XInclude include element");
    }
  }

  /** Returns the file against which {@code xml:base} resolves paths in {@code element}, or null. */
  private @Nullable Path findDeclaredBase(XmlNode element) throws ImportException {
    String uri = element.attributes.getOrDefault("xml:base", "");
    if (uri.isEmpty() || DitaReferences.isAbsolute(uri)) {
      return declaredBase;
    }
    try {
      return Objects.requireNonNullElseGet(declaredBase, this::getCurrentFile)
          .resolveSibling(DitaReferences.getPath(uri) + (uri.endsWith("/") ? "index.xml" : ""));
    } catch (InvalidPathException e) {
      throw createError("xml:base=\"" + uri + "\" is not a valid path: " + e.getReason());
    }
  }

  private void readContent(XMLStreamReader2 reader, XmlHandler handler)
      throws IOException, XMLStreamException {
    while (true) {
      int event = reader.next();
      if (event == XMLStreamConstants.CHARACTERS
          || event == XMLStreamConstants.CDATA
          || event == XMLStreamConstants.SPACE) {
        sources.addContent(reader.getTextLength());
        pendingText.append(
            reader.getTextCharacters(), reader.getTextStart(), reader.getTextLength());
        continue;
      }
      if (!pendingText.isEmpty()) {
        handler.addLeaf(XmlNode.createText(checkDecoded(pendingText.toString())));
        pendingText.setLength(0);
      }
      switch (event) {
        case XMLStreamConstants.END_ELEMENT -> {
          return;
        }
        case XMLStreamConstants.START_ELEMENT -> readElement(reader, handler);
        default -> handler.addLeaf(readLeaf(reader));
      }
    }
  }

  /** DocBook's {@code textdata} includes a text file. Its parent takes text only in a phrase. */
  private void readTextData(XMLStreamReader2 reader, XmlNode data, XmlHandler handler)
      throws IOException, XMLStreamException {
    XmlNode include = XmlNode.createElement("include", List.of());
    include.setAttribute("href", data.attributes.get("fileref"));
    include.setAttribute("parse", "text");
    include.setAttribute("encoding", data.attributes.get("encoding"));
    for (String name : List.of("encoding", "fileref", "format")) {
      data.setAttribute(name, null);
    }
    data.name = "phrase";
    handler.startElement(data);
    readInclude(reader, include, handler);
    handler.endElement();
  }

  private void readInclude(XMLStreamReader2 reader, XmlNode include, XmlHandler handler)
      throws IOException, XMLStreamException {
    includes.enterElement(include);
    Includes.Failure failure = includes.resolveInclude(this, include, handler);
    while (reader.next() != XMLStreamConstants.END_ELEMENT) {
      if (reader.isStartElement()) {
        if (failure != null
            && failure.allowsFallback()
            && XINCLUDE_NAMESPACE.equals(reader.getNamespaceURI())
            && reader.getLocalName().equals("fallback")) {
          failure = null;
          readContent(reader, handler);
        } else {
          reader.skipElement();
        }
      }
    }
    if (failure != null && !failure.isMissingFile()) {
      throw failure.error();
    } else if (failure != null) {
      sources.addMissingFile(failure.error());
      XmlNode notice = XmlNode.createText(describeGap(include.attributes.getOrDefault("href", "")));
      boolean isText = "text".equals(include.attributes.get("parse"));
      handler.addTrees(List.of(isText ? notice : XmlNode.createElement("para", List.of(notice))));
    }
    includes.leaveElement();
  }

  private XmlNode readLeaf(XMLStreamReader2 reader) throws IOException {
    XmlNode leaf =
        reader.getEventType() == XMLStreamConstants.COMMENT
            ? XmlNode.createComment(reader.getText())
            : XmlNode.createInstruction(reader.getPITarget(), reader.getPIData());
    sources.addContent(NODE_COST + checkDecoded(leaf.text).length());
    return leaf;
  }

  private XmlNode readStartTag(XMLStreamReader2 reader) throws IOException {
    sources.addContent(NODE_COST);
    // The profiles list DocBook's elements without a prefix.
    boolean dropsPrefix =
        !reader.getPrefix().isEmpty()
            && Vocabulary.DOCBOOK_NAMESPACE.equals(reader.getNamespaceURI());
    String name = dropsPrefix ? reader.getLocalName() : reader.getPrefixedName();
    if (reader.getAttributeCount() + reader.getNamespaceCount() == 0 && !dropsPrefix) {
      return new XmlNode(name, Map.of());
    }
    Map<String, String> attributes = new TreeMap<>();
    for (int index = 0; index < reader.getNamespaceCount(); index++) {
      String prefix = Objects.requireNonNullElse(reader.getNamespacePrefix(index), "");
      String uri = Objects.requireNonNullElse(reader.getNamespaceURI(index), "");
      if (!uri.equals(XINCLUDE_NAMESPACE)) {
        attributes.put(prefix.isEmpty() ? "xmlns" : "xmlns:" + prefix, uri);
      }
    }
    if (dropsPrefix && !includes.getDefaultNamespace().equals(Vocabulary.DOCBOOK_NAMESPACE)) {
      attributes.put("xmlns", Vocabulary.DOCBOOK_NAMESPACE);
    }
    for (int index = 0; index < reader.getAttributeCount(); index++) {
      String prefix = Objects.requireNonNullElse(reader.getAttributePrefix(index), "");
      String localName = reader.getAttributeLocalName(index);
      String key = prefix.isEmpty() ? localName : (prefix + ':' + localName).intern();
      if (keepsDefaultAttributes
          || reader.isAttributeSpecified(index)
          || !isStandardAttribute(name, key)) {
        String value = checkDecoded(reader.getAttributeValue(index));
        sources.addContent(NODE_COST + value.length());
        if (TOKEN_ATTRIBUTES.contains(key)) {
          value = Whitespace.normalizeText(value);
        }
        attributes.put(key.startsWith(Reserved.PREFIX) ? Reserved.ESCAPE_PREFIX + key : key, value);
      }
    }
    return new XmlNode(name, attributes);
  }

  /** The default of such an attribute is technical, and the export names its DTD again. */
  private static boolean isStandardAttribute(String elementName, String name) {
    return name.matches("class|domains|specializations|ditaarch:.*|xml:space")
        || Stream.of(Vocabulary.DOCBOOK4, Vocabulary.DITA)
            .map(vocabulary -> Schema.getSchema(vocabulary).findType(elementName))
            .anyMatch(type -> type != null && type.declaresAttribute(name));
  }

  /**
   * The parser decodes an invalid byte of a legacy encoding as U+FFFD or a control character,
   * without an error.
   */
  private String checkDecoded(String text) throws IOException {
    if (text.indexOf('\uFFFD') >= 0 || TextFiles.findControlCharacter(text) >= 0) {
      for (Path source : entities.getFiles()) {
        if (decodedFiles.add(source) && Files.isRegularFile(source)) {
          TextFiles.checkDeclaredEncoding(source, source.equals(file));
        }
      }
    }
    return text;
  }

  private XMLInputFactory createFactory() {
    XMLInputFactory factory = new WstxInputFactory();
    factory.setProperty(XMLInputFactory2.P_LAZY_PARSING, false);
    factory.setProperty(WstxInputProperties.P_MAX_ENTITY_COUNT, getMaxEntityCount());
    factory.setProperty(WstxInputProperties.P_MAX_TEXT_LENGTH, MAX_TEXT_LENGTH);
    factory.setProperty(WstxInputProperties.P_MAX_ATTRIBUTE_SIZE, MAX_ATTRIBUTE_LENGTH);
    factory.setProperty(WstxInputProperties.P_MAX_ELEMENT_DEPTH, Integer.MAX_VALUE);
    XMLResolver entityResolver =
        (_, systemId, baseUri, name) -> {
          Object source = openEntity(systemId, baseUri, name);
          Objects.requireNonNull(openReader)
              .setProperty(WstxInputProperties.P_MAX_ENTITY_COUNT, getMaxEntityCount());
          return source;
        };
    factory.setProperty(WstxInputProperties.P_ENTITY_RESOLVER, entityResolver);
    factory.setProperty(
        WstxInputProperties.P_DTD_RESOLVER,
        (XMLResolver)
            (publicId, systemId, baseUri, name) ->
                entities.openDeclarations(publicId, systemId, baseUri, name, getLineNumber()));
    factory.setProperty(
        WstxInputProperties.P_UNDECLARED_ENTITY_RESOLVER,
        (XMLResolver) (_, _, _, name) -> entities.expandUndeclared(name));
    return factory;
  }

  private StreamSource openEntity(String systemId, @Nullable String baseUri, String name)
      throws XMLStreamException {
    try {
      return entities.openSource(systemId, baseUri);
    } catch (SourceTree.UnavailableException e) {
      Location location = Objects.requireNonNull(openReader).getLocationInfo().getCurrentLocation();
      sources.addMissingFile(
          new ImportException(
              entities.getFile(location.getSystemId()),
              location.getLineNumber(),
              Entities.describeUnavailable("&" + name, systemId, e)));
      StringBuilder notice = new StringBuilder();
      XmlSyntax.appendEscaped(notice, describeGap(systemId), false);
      return new StreamSource(new StringReader(notice.toString()), file.toUri().toString());
    } catch (IOException e) {
      throw new XMLStreamException(e);
    }
  }

  static String describeGap(String path) {
    return "[missing: " + path + "]";
  }

  private long getMaxEntityCount() {
    return BASE_ENTITY_COUNT + fileSize + entities.getByteCount();
  }

  private ImportException describeFailure(XMLStreamException error) throws IOException {
    Throwable cause = Objects.requireNonNullElse(error.getNestedException(), error);
    if (cause instanceof CharConversionException || cause instanceof CharacterCodingException) {
      // The parser decodes ahead, so its location is not that of the byte.
      for (Path candidate : entities.getFiles().reversed()) {
        if (Files.isRegularFile(candidate)) {
          TextFiles.checkUtf8(candidate);
        }
      }
    }
    String message = String.valueOf(cause.getMessage()).lines().findFirst().orElse("");
    if (message.contains("Illegal processing instruction target (\"xml\")")) {
      message = "the XML declaration must be at the very start; remove what precedes it";
    } else if (cause instanceof UnsupportedEncodingException) {
      message = "the declared encoding is not supported: " + message;
    }
    Location location = error.getLocation();
    if (location == null && openReader != null) {
      location = openReader.getLocationInfo().getCurrentLocation();
    }
    return location == null
        ? createError(message)
        : new ImportException(
            entities.getFile(location.getSystemId()),
            Math.max(1, location.getLineNumber()),
            message);
  }
}
