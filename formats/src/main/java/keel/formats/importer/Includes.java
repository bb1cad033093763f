package keel.formats.importer;

import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.Charset;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import keel.formats.xml.TreeCollector;
import keel.formats.xml.XmlHandler;
import keel.formats.xml.XmlNode;
import org.jspecify.annotations.Nullable;

/** Resolves the XIncludes of one document, and tracks the nesting across its files. */
final class Includes {
  /** Bounds the recursion of the parser and of the mapping. */
  static final int MAX_DEPTH = 500;

  /** Why an include yields nothing. */
  record Failure(ImportException error, boolean isMissingFile, boolean allowsFallback) {}

  /** For each open element, the default namespace within it. */
  private final Deque<String> defaultNamespaces = new ArrayDeque<>();

  /** The file and pointer of each include in progress. */
  private final Set<String> activeIncludes = new HashSet<>();

  /** The files that are being read again to resolve a pointer into themselves. */
  private final Set<Path> rereadFiles = new HashSet<>();

  /** Where each picture element stands, until the importer has taken it. */
  final IdentityHashMap<XmlNode, PictureImporter.Location> pictureLocations =
      new IdentityHashMap<>();

  String getDefaultNamespace() {
    return Objects.requireNonNullElse(defaultNamespaces.peek(), "");
  }

  void enterElement(XmlNode element) throws SourceTree.LimitException {
    if (defaultNamespaces.size() == MAX_DEPTH) {
      throw new SourceTree.LimitException(
          "elements and includes are nested deeper than the limit of " + MAX_DEPTH);
    }
    defaultNamespaces.push(element.attributes.getOrDefault("xmlns", getDefaultNamespace()));
  }

  void leaveElement() {
    defaultNamespaces.pop();
  }

  /** Sends what {@code include} names to {@code handler}. Returns null if it succeeds. */
  @Nullable Failure resolveInclude(DocumentReader parent, XmlNode include, XmlHandler handler)
      throws IOException {
    String href = include.attributes.getOrDefault("href", "");
    String pointer =
        include.attributes.getOrDefault("xpointer", include.attributes.getOrDefault("fragid", ""));
    String parse = include.attributes.getOrDefault("parse", "xml");
    if (href.contains("#") || !(parse.equals("xml") || parse.equals("text"))) {
      throw parent.createError(
          "the include has href=\"%s\" and parse=\"%s\", expected no fragment, and xml or text"
              .formatted(href, parse));
    }
    if (parse.equals("text") && !pointer.isEmpty()) {
      throw parent.createError(
          "the include has parse=\"text\" and the xpointer or fragid \"%s\", which is not supported"
              .formatted(pointer));
    }
    Path file;
    try {
      file =
          href.isEmpty() ? parent.file : parent.sources.resolveFile(parent.getCurrentFile(), href);
    } catch (SourceTree.UnavailableException e) {
      ImportException error =
          parent.createError("the included file \"" + href + "\" " + e.getMessage());
      if (e.isOutside) {
        return new Failure(
            error, true, false); // A fallback would silently replace content that may exist.
      }
      return new Failure(error, true, true);
    }
    if (parse.equals("text")) {
      handler.addLeaf(XmlNode.createText(readText(parent, include, file)));
      return null;
    }
    boolean isSameFile = file.equals(parent.file) && !pointer.isEmpty();
    if (isSameFile && rereadFiles.contains(file)) {
      handler.addLeaf(XmlNode.createInstruction(XPointers.UNRESOLVED_INCLUDE, pointer));
      return null;
    }
    String key = file + "#" + pointer;
    if (!activeIncludes.add(key)) {
      throw parent.createError("the file \"" + href + "\" includes itself");
    }
    if (isSameFile) {
      rereadFiles.add(file);
    }
    DocumentReader reader = new DocumentReader(parent.sources, this, file);
    XmlHandler target = new RootAdapter(parent, reader, pointer.isEmpty(), handler);
    ImportException error = null;
    if (pointer.isEmpty()) {
      reader.readDocument(parent.sources.openFile(file), target);
      handler.addTrees(reader.prolog.trailingNodes);
    } else {
      TreeCollector collector = new TreeCollector();
      reader.readDocument(parent.sources.openFile(file), collector);
      List<XmlNode> selection = XPointers.selectNodes(parent, collector.getRoots(), pointer);
      target.addTrees(selection);
      if (selection.isEmpty()) {
        error =
            parent.createError(
                "xpointer=\"%s\" selects nothing in \"%s\"".formatted(pointer, href));
      }
    }
    parent.prolog.declarations.addAll(reader.prolog.declarations);
    activeIncludes.remove(key);
    if (isSameFile) {
      rereadFiles.remove(file);
    }
    return error == null ? null : new Failure(error, false, true);
  }

  private static String readText(DocumentReader parent, XmlNode include, Path file)
      throws IOException {
    String encoding = include.attributes.getOrDefault("encoding", "UTF-8");
    Charset charset = Charset.forName(encoding, null);
    if (charset == null) {
      throw parent.createError("the include has the unknown encoding \"" + encoding + "\"");
    }
    try (InputStream input = parent.sources.openFile(file)) {
      String text = TextFiles.decodeText(file, input.readAllBytes(), charset);
      parent.sources.addContent(text.length());
      return text;
    }
  }

  /** Gives included top-level elements the base URI and default namespace that they had. */
  private final class RootAdapter implements XmlHandler {
    private final String outerNamespace = getDefaultNamespace();
    private final Path outerDirectory;
    private final DocumentReader reader;
    private final boolean isWholeDocument;
    private final XmlHandler target;
    private int depth;

    RootAdapter(
        DocumentReader parent, DocumentReader reader, boolean isWholeDocument, XmlHandler target) {
      this.outerDirectory = Objects.requireNonNull(parent.file.getParent());
      this.reader = reader;
      this.isWholeDocument = isWholeDocument;
      this.target = target;
    }

    @Override
    public void startElement(XmlNode element) throws IOException {
      if (depth++ == 0) {
        if (isWholeDocument) {
          target.addTrees(reader.prolog.leadingNodes);
        }
        if (!outerNamespace.isEmpty() && !element.attributes.containsKey("xmlns")) {
          element.setAttribute("xmlns", "");
        }
        if (!outerDirectory.equals(reader.file.getParent())
            && !element.attributes.containsKey("xml:base")) {
          element.setAttribute(
              "xml:base", SourceTree.formatRelativePath(outerDirectory, reader.file));
        }
      }
      target.startElement(element);
    }

    @Override
    public void endElement() throws IOException {
      depth--;
      target.endElement();
    }

    @Override
    public void addLeaf(XmlNode leaf) throws IOException {
      target.addLeaf(leaf);
    }
  }
}
