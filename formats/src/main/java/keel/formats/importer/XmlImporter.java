package keel.formats.importer;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import keel.core.NodeContent;
import keel.formats.presentation.ModuleDigest;
import keel.formats.presentation.SourceScope;
import keel.formats.xml.DitaReferences;
import keel.formats.xml.Reserved;
import keel.formats.xml.Vocabulary;
import keel.formats.xml.Whitespace;
import keel.formats.xml.XmlNode;
import org.jspecify.annotations.Nullable;

/**
 * Imports one XML document, and then each file that it reaches, once. A DITA topic or map becomes a
 * child of its first printed reference, and a file that only content references reach becomes a
 * last child of the root. An S1000D module follows its first reference in a publication.
 */
public final class XmlImporter {
  /** Marks a reference while the import runs, with its index in {@link #references}. */
  private static final String REFERENCE_INDEX = Reserved.PREFIX + "reference-index";

  private static final Pattern MARKDOWN_PATH = Pattern.compile("(?i)^[^#]*\\.(md|markdown)(?=#|$)");

  /** Ends a cycle of maps that each start a key scope. */
  private static final int MAX_KEY_SCOPE_LENGTH = 500;

  private enum Use {
    PRINTED,
    RESOURCE,
    CONTENT
  }

  private interface FileLocator {
    /** Returns null if the reference names no file. */
    @Nullable Path findFile() throws IOException;
  }

  /** {@code subject} names the file in an error message. */
  private record Reference(
      int index,
      Use use,
      String subject,
      FileLocator locator,
      Supplier<String> uri,
      Path sourceFile,
      int lineNumber,
      SourceScope keyScope) {}

  private final SourceTree sources;
  private final Path entryFile;
  private final ImportedPictures pictures = new ImportedPictures();
  private final PictureImporter pictureImporter;
  private final List<Reference> references = new ArrayList<>();
  private final Set<Path> loadedFiles = new HashSet<>();

  /** A file is read once for each key scope that prints it, as its keys may differ there. */
  private final Map<Path, Set<SourceScope>> keyScopesByFile = new HashMap<>();

  /** The topic id that each printed reference to a file names, by the index of the reference. */
  private final Map<Map.Entry<Path, SourceScope>, Map<Integer, String>> topicIdsByFile =
      new HashMap<>();

  private final Map<String, NodeContent> filesByReference = new HashMap<>();

  private final Map<String, Reference> keyDefinitions = new HashMap<>();
  private final Map<String, ImportException> unreadableKeys = new HashMap<>();
  private Vocabulary vocabulary = Vocabulary.GENERIC;
  private @Nullable ModuleCatalog modules;

  private XmlImporter(SourceTree sources, Path entryFile) {
    this.sources = sources;
    this.entryFile = entryFile;
    pictureImporter = new PictureImporter(sources, entryFile, pictures);
  }

  /** Reads {@code file}, whose content is {@code input}. */
  public static ImportedManual importDocument(Path file, InputStream input, ImportOptions options)
      throws IOException {
    Path directory = Objects.requireNonNull(file.toAbsolutePath().getParent()).toRealPath();
    Path entryFile = directory.resolve(file.getFileName());
    SourceTree sources =
        new SourceTree(
            Objects.requireNonNullElse(options.sourceRoot(), directory),
            options.progressListener());
    XmlImporter importer = new XmlImporter(sources, entryFile);
    importer.loadedFiles.add(entryFile);
    NodeContent root = importer.readFile(entryFile, sources.countBytes(entryFile, input), null);
    root = importer.references.isEmpty() ? root : importer.addReferencedFiles(root);
    sources.reportMissingFiles(options.missingFileListener());
    List<String> warnings = new ArrayList<>(sources.listSkippedFiles());
    if (importer.vocabulary == Vocabulary.S1000D) {
      warnings.addAll(MissingWarnings.listMessages(file, root));
      root = ModuleDigest.addDigests(root);
    } else if (importer.vocabulary == Vocabulary.DITA) {
      ReusedCells.copySpans(root);
    }
    return new ImportedManual(
        ImportScopes.bindScopes(root), List.of(), importer.pictures, warnings);
  }

  /** Reads the entry file if {@code reference} is null. */
  private NodeContent readFile(Path file, InputStream input, @Nullable Reference reference)
      throws IOException {
    DocumentReader reader = new DocumentReader(sources, new Includes(), file);
    NodeBuilder builder =
        new NodeBuilder(
            reader,
            reference == null ? null : vocabulary,
            new ReferenceFinder(
                reader,
                reference == null || reference.use == Use.PRINTED,
                reference == null ? SourceScope.NONE : reference.keyScope));
    String path = sources.getRelativePath(file);
    if (reference != null && MARKDOWN_PATH.matcher(path).find()) {
      try (input) {
        reader.prolog.externalId = DitaReferences.TOPIC_DOCTYPE;
        builder.addTrees(
            List.of(
                MarkdownTopic.convertText(
                    file, TextFiles.decodeText(file, input.readAllBytes(), UTF_8))));
      }
    } else {
      reader.readDocument(input, builder);
    }
    XmlNode root = builder.getRoot();
    if (reference == null) {
      vocabulary = builder.getVocabulary();
      root.setAttribute(Reserved.VOCABULARY, vocabulary.getPublicName());
    } else if (reference.use == Use.CONTENT) {
      root.setAttribute(Reserved.RESOURCE, "");
    }
    if ((vocabulary == Vocabulary.DITA || !references.isEmpty())
        && !root.attributes.containsKey(Reserved.FILE)) {
      root.setAttribute(Reserved.FILE, renameMarkdown(path));
    }
    return builder.buildRoot();
  }

  /** A Markdown topic is exported as DITA, in a file whose name gets a second extension. */
  private static String renameMarkdown(String uri) {
    return MARKDOWN_PATH.matcher(uri).replaceFirst("$0.dita");
  }

  private NodeContent addReferencedFiles(NodeContent root) throws IOException {
    List<NodeContent> resources = new ArrayList<>();
    for (Use use : Use.values()) {
      // Reading a file appends to the list.
      for (int index = 0; index < references.size(); index++) {
        Reference reference = references.get(index);
        NodeContent content =
            reference.use.compareTo(use) <= 0 ? readReferencedFile(reference) : null;
        if (content != null && reference.use == Use.CONTENT) {
          resources.add(content);
        } else if (content != null) {
          filesByReference.put(Integer.toString(reference.index), content);
        }
      }
    }
    for (Map<Integer, String> topicIds : topicIdsByFile.values()) {
      filesByReference.computeIfPresent(
          topicIds.keySet().iterator().next().toString(),
          (_, file) -> TopicSelection.selectTopic(file, List.copyOf(topicIds.values())));
    }
    List<NodeContent> roots = new ArrayList<>(List.of(copyNode(root)));
    roots.getFirst().children().addAll(resources);
    Deque<List<NodeContent>> pending = new ArrayDeque<>(List.of(roots));
    while (!pending.isEmpty()) {
      List<NodeContent> siblings = pending.pop();
      for (int index = 0; index < siblings.size(); index++) {
        if (siblings.get(index).attributes().containsKey(REFERENCE_INDEX)) {
          attachFile(siblings, index);
        }
        pending.push(siblings.get(index).children());
      }
    }
    return roots.getFirst();
  }

  /** Returns null if the file has been read, or is missing. */
  private @Nullable NodeContent readReferencedFile(Reference reference) throws IOException {
    try {
      Path file = reference.locator.findFile();
      if (file != null && reference.use == Use.PRINTED) {
        topicIdsByFile
            .computeIfAbsent(Map.entry(file, reference.keyScope), _ -> new LinkedHashMap<>())
            .put(reference.index, DitaReferences.parseTopicId(reference.uri.get()));
      }
      Set<SourceScope> keyScopes = reference.use == Use.PRINTED ? keyScopesByFile.get(file) : null;
      if (file == null
          || !(keyScopes != null ? keyScopes.add(reference.keyScope) : loadedFiles.add(file))) {
        return null;
      }
      NodeContent content = readFile(file, sources.openFile(file), reference);
      if (reference.use == Use.PRINTED
          && reference.keyScope.keyScope().length() < MAX_KEY_SCOPE_LENGTH) {
        keyScopesByFile.computeIfAbsent(file, _ -> new HashSet<>()).add(reference.keyScope);
      } else {
        keyScopesByFile.remove(file);
      }
      return content;
    } catch (SourceTree.UnavailableException | SourceTree.LimitException e) {
      ImportException error =
          new ImportException(
              reference.sourceFile, reference.lineNumber, reference.subject + " " + e.getMessage());
      if (e instanceof SourceTree.LimitException) {
        throw error;
      }
      sources.addMissingFile(error);
      return null;
    }
  }

  private void attachFile(List<NodeContent> siblings, int referenceIndex) {
    NodeContent reference = copyNode(siblings.get(referenceIndex));
    siblings.set(referenceIndex, reference);
    NodeContent file = filesByReference.get(reference.attributes().remove(REFERENCE_INDEX));
    List<NodeContent> children = reference.children();
    if (file != null && vocabulary == Vocabulary.S1000D) {
      siblings.add(referenceIndex + 1, file);
    } else if (file != null) {
      children.add(
          !children.isEmpty() && children.getFirst().type().equals("topicmeta") ? 1 : 0, file);
    }
  }

  /** Returns a copy of {@code node} whose attributes and children are mutable. */
  private static NodeContent copyNode(NodeContent node) {
    return new NodeContent(
        node.type(),
        node.label(),
        node.text(),
        new HashMap<>(node.attributes()),
        node.marks(),
        new ArrayList<>(node.children()));
  }

  private Path findModule(ModuleCatalog.Identity identity) throws IOException {
    if (modules == null) {
      modules = new ModuleCatalog(sources, entryFile);
    }
    Path file = modules.findFile(identity);
    if (file == null) {
      throw new SourceTree.UnavailableException("is in no file beside the publication", false);
    }
    return file;
  }

  private @Nullable Reference findKeyDefinition(SourceScope keyScope, String key) {
    return keyScope.listKeyNames(key).stream()
        .map(keyDefinitions::get)
        .filter(Objects::nonNull)
        .findFirst()
        .orElse(null);
  }

  /** A missing file is reported at the definition of {@code key}. */
  private @Nullable Path findKeyedFile(SourceScope keyScope, String key) throws IOException {
    Reference definition = findKeyDefinition(keyScope, key);
    if (definition == null) {
      keyScope.listKeyNames(key).stream()
          .map(unreadableKeys::get)
          .filter(Objects::nonNull)
          .forEach(sources::addSkippedFile);
    }
    try {
      return definition == null ? null : definition.locator.findFile();
    } catch (SourceTree.UnavailableException e) {
      return null;
    }
  }

  /** Records the references of one file to others. */
  private final class ReferenceFinder implements NodeBuilder.ElementListener {
    private final DocumentReader reader;
    private final boolean isFilePrinted;

    /** The key scope of each open element, the innermost first. */
    private final Deque<SourceScope> keyScopes = new ArrayDeque<>();

    ReferenceFinder(DocumentReader reader, boolean isFilePrinted, SourceScope keyScope) {
      keyScopes.push(keyScope);
      this.reader = reader;
      this.isFilePrinted = isFilePrinted;
    }

    @Override
    public void onStartTag(Vocabulary fileVocabulary, XmlNode element, List<XmlNode> ancestors) {
      keyScopes.push(keyScopes.getFirst().enterKeyScope(element.attributes));
      SourceScope keyScope = keyScopes.getFirst();
      if (fileVocabulary != Vocabulary.DITA || isExport(ancestors)) {
        return;
      }
      Map<String, String> attributes = element.attributes;
      boolean hasLocalScope =
          attributes.containsKey("href")
              && (attributes.containsKey("scope") || inheritsLocalScope(ancestors));
      boolean isLocal = hasLocalScope && DitaReferences.isLocalTopic(attributes);
      if (isLocal) {
        useRealPath(element, "href");
      }
      useRealPath(element, "conref");
      useRealPath(element, "conrefend");
      attributes = element.attributes;
      String uri = attributes.getOrDefault("href", "");
      if (DitaReferences.TOPIC_REFERENCES.contains(element.name)
          || attributes.getOrDefault("class", "").contains(" map/topicref ")) {
        boolean isPrinted = isFilePrinted;
        for (XmlNode node : Stream.concat(ancestors.stream(), Stream.of(element)).toList()) {
          isPrinted =
              (isPrinted || DitaReferences.isExplicitlyPrinted(node.attributes))
                  && !DitaReferences.isResourceOnly(node.name, node.attributes);
        }
        isPrinted &= ancestors.stream().noneMatch(node -> node.name.equals("reltable"));
        String key = attributes.get("keyref");
        if (isLocal) {
          markReference(element);
          addFileReference(isPrinted ? Use.PRINTED : Use.RESOURCE, uri);
          Whitespace.splitWords(attributes.getOrDefault("keys", ""))
              .forEach(
                  name ->
                      keyDefinitions.putIfAbsent(keyScope.keyScope() + name, references.getLast()));
        } else if (hasLocalScope && DitaReferences.isLocalFile(attributes)) {
          addUnreadableFile(attributes, isPrinted);
        } else if (isPrinted && key != null && uri.isEmpty()) {
          markReference(element);
          addReference(
              Use.PRINTED,
              "the topic of the key \"" + key + "\"",
              () -> findKeyedFile(keyScope, key),
              () -> Objects.requireNonNull(findKeyDefinition(keyScope, key)).uri.get());
        }
      }
      if (isLocal && !renameMarkdown(uri).equals(uri)) {
        element.setAttribute("href", renameMarkdown(uri));
        element.setAttribute("format", "dita");
      }
      String reused = attributes.getOrDefault("conref", "");
      if (!DitaReferences.getPath(reused).isEmpty() && !reused.startsWith("-dita-use")) {
        addFileReference(Use.CONTENT, reused);
      }
    }

    /**
     * Reports the file of a map entry in a format that Keel does not read, if any entry prints it.
     */
    private void addUnreadableFile(Map<String, String> entry, boolean isPrinted) {
      ImportException error =
          reader.createError(
              "the referenced file \"%s\" is neither DITA nor Markdown, so its content is not imported"
                  .formatted(entry.get("href")));
      if (isPrinted) {
        sources.addSkippedFile(error);
      }
      Whitespace.splitWords(entry.getOrDefault("keys", ""))
          .forEach(
              name -> unreadableKeys.putIfAbsent(keyScopes.getFirst().keyScope() + name, error));
    }

    /** A wrapper around a publication already holds its modules, so only a root counts. */
    @Override
    public void onEndTag(XmlNode element, List<XmlNode> ancestors) {
      keyScopes.pop();
      pictureImporter.importElement(reader, element);
      if (ancestors.isEmpty()
          || !ancestors.getLast().name.equals("pmEntry")
          || !ancestors.getFirst().name.equals("pm")
          || !element.name.matches("[dp]mRef")
          || isExport(ancestors)) {
        return;
      }
      ModuleCatalog.Identity identity = ModuleCatalog.Identity.readElement(element);
      if (identity != null) {
        markReference(element);
        addReference(
            Use.PRINTED,
            Whitespace.normalizeText(
                "the module %s %s %s %s"
                    .formatted(
                        identity.code(),
                        identity.extension(),
                        identity.issue(),
                        identity.language())),
            () -> findModule(identity),
            () -> "");
      }
    }

    /**
     * A file is stored under its real path, which a reference may spell in another case or by a
     * link.
     */
    private void useRealPath(XmlNode element, String attributeName) {
      String uri = element.attributes.getOrDefault(attributeName, "");
      if (DitaReferences.getPath(uri).isEmpty()) {
        return;
      }
      try {
        String basePath = sources.getRelativePath(reader.getCurrentFile());
        String realPath =
            sources.getRelativePath(sources.resolveFile(reader.getCurrentFile(), uri));
        if (!realPath.equals(DitaReferences.resolvePath(basePath, uri))) {
          String fragment = uri.replaceFirst("^[^#]*", "");
          element.setAttribute(
              attributeName, DitaReferences.createUri(basePath, realPath) + fragment);
        }
      } catch (IOException ignored) {
        // A file that the import needs is reported when it is read.
      }
    }

    /** An export already holds the files that it refers to. */
    private static boolean isExport(List<XmlNode> ancestors) {
      return !ancestors.isEmpty() && ancestors.getFirst().attributes.containsKey(Reserved.FILE);
    }

    private static boolean inheritsLocalScope(List<XmlNode> ancestors) {
      return ancestors.reversed().stream()
          .map(ancestor -> ancestor.attributes.get("scope"))
          .filter(Objects::nonNull)
          .findFirst()
          .orElse("local")
          .equals("local");
    }

    /** Makes {@code element} the position of the file of the next reference. */
    private void markReference(XmlNode element) {
      element.setAttribute(REFERENCE_INDEX, Integer.toString(references.size()));
    }

    private void addFileReference(Use use, String uri) {
      Path baseFile = reader.getCurrentFile();
      FileLocator locator = () -> sources.resolveFile(baseFile, uri);
      addReference(use, "the referenced file \"" + uri + "\"", locator, () -> uri);
    }

    private void addReference(Use use, String subject, FileLocator locator, Supplier<String> uri) {
      references.add(
          new Reference(
              references.size(),
              use,
              subject,
              locator,
              uri,
              reader.getCurrentFile(),
              reader.getLineNumber(),
              keyScopes.getFirst()));
    }
  }
}
