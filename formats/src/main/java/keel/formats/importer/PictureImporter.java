package keel.formats.importer;

import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Stream;
import keel.core.Blob;
import keel.core.NodeContent;
import keel.formats.picture.PictureFiles;
import keel.formats.picture.PictureType;
import keel.formats.xml.InlineContent;
import keel.formats.xml.PictureReferences;
import keel.formats.xml.Reserved;
import keel.formats.xml.XmlNode;
import org.jspecify.annotations.Nullable;

/**
 * Finds the files of an import's pictures within its {@link SourceTree}. A picture that is missing,
 * outside the tree or unsupported stays a reference, with a warning.
 */
public final class PictureImporter {

  private static final int MAX_QUOTED_LENGTH = 200;

  /** Where an element stands; {@code declaredBase} is the file that {@code xml:base} names. */
  record Location(Path file, int lineNumber, @Nullable Path declaredBase, Prolog prolog) {}

  private final SourceTree sources;
  private final Path entryFile;
  private final ImportedPictures pictures;

  PictureImporter(SourceTree sources, Path entryFile, ImportedPictures pictures) {
    this.sources = sources;
    this.entryFile = entryFile;
    this.pictures = pictures;
  }

  /** Returns whether the name of {@code file} is that of a picture, supported or not. */
  public static boolean isPictureFile(Path file) {
    return PictureReferences.isPicturePath(file.toString())
        || file.toString().matches("(?i).*\\.(avif|bmp|cgm|emf|eps|heic|tiff?|wmf)");
  }

  /** Returns one node of the type {@code image}. */
  public static ImportedManual importPicture(Path file) throws IOException {
    ImportedPictures pictures = new ImportedPictures();
    try {
      Map<String, String> attributes = Map.of(Blob.ATTRIBUTE, pictures.addFile(file));
      return new ImportedManual(
          new NodeContent(PictureReferences.IMAGE_TYPE, "", "", attributes, List.of(), List.of()),
          List.of(),
          pictures);
    } catch (PictureFiles.UnsupportedException e) {
      throw new ImportException(file + " " + e.getMessage());
    }
  }

  /** Adds {@code pictures/HASH.EXTENSION}, beside the JSON Lines {@code file}, for each blob. */
  public static void addNamedBlobs(Path file, ImportedManual manual) throws IOException {
    Set<String> hashes = new TreeSet<>();
    for (List<NodeContent> pending = new ArrayList<>(List.of(manual.root()));
        !pending.isEmpty(); ) {
      NodeContent node = pending.removeLast();
      pending.addAll(node.children());
      Consumer<Map<String, String>> collector =
          attributes -> Optional.ofNullable(Blob.findHash(attributes)).ifPresent(hashes::add);
      collector.accept(node.attributes());
      InlineContent.forEachElement(node.marks(), collector);
    }
    if (hashes.isEmpty()) {
      return;
    }
    Path directory = Objects.requireNonNull(file.toAbsolutePath().getParent()).toRealPath();
    Path entryFile = directory.resolve(file.getFileName());
    PictureImporter importer =
        new PictureImporter(new SourceTree(directory, _ -> {}), entryFile, manual.pictures());
    for (String hash : hashes) {
      String stem = PictureFiles.DIRECTORY_NAME + "/" + hash;
      try {
        if (!importer.addFirstFile(entryFile, appendExtensions(stem)).equals(hash)) {
          importer.addWarning(file.toString(), stem, "has another SHA-256");
        }
      } catch (SourceTree.UnavailableException | PictureFiles.UnsupportedException e) {
        importer.addWarning(file.toString(), stem, e.getMessage());
      }
    }
  }

  static boolean namesPicture(XmlNode element) {
    String href = element.attributes.getOrDefault("href", "");
    return PictureReferences.ELEMENTS.contains(element.name)
        || (element.attributes.containsKey("keys")
            && (PictureReferences.isPicturePath(href) || href.startsWith("data:image/")));
  }

  /** Gives {@code element} the hash of the picture that it names, if any. */
  void importElement(DocumentReader reader, XmlNode element) {
    if (!namesPicture(element)) {
      return;
    }
    Location location = reader.takePictureLocation(element);
    String uri = PictureReferences.findUri(element.attributes, location.prolog.declarations);
    String entityName = PictureReferences.findEntityName(element.attributes);
    List<String> uris = new ArrayList<>(Stream.ofNullable(uri).toList());
    if (entityName != null) {
      uris.addAll(appendExtensions(entityName));
    }
    try {
      if (!uris.isEmpty() && !importDataUri(element)) {
        element.setAttribute(
            Blob.ATTRIBUTE,
            addFirstFile(Objects.requireNonNullElse(location.declaredBase, location.file), uris));
      }
      if (!uris.isEmpty() && element.attributes.containsKey("keyref")) {
        element.setAttribute(Reserved.FALLBACK_BLOB, element.attributes.get(Blob.ATTRIBUTE));
      }
    } catch (IOException e) {
      addWarning(
          location.file + ":" + location.lineNumber,
          Objects.requireNonNullElse(uri, entityName),
          e instanceof FileSystemException ? "cannot be read" : e.getMessage());
    }
  }

  /** Moves an embedded picture out of the element, and returns whether there was one. */
  private boolean importDataUri(XmlNode element) throws IOException {
    String name = PictureReferences.findUriAttribute(element.attributes);
    Blob blob =
        name == null ? null : PictureFiles.parseDataUri(element.attributes.getOrDefault(name, ""));
    if (name == null || blob == null) {
      return false;
    }
    pictures.addEmbeddedBlob(blob);
    element.setAttribute(Blob.ATTRIBUTE, blob.sha256());
    element.setAttribute(
        name,
        PictureFiles.DIRECTORY_NAME
            + "/"
            + PictureType.formatFileName(blob.sha256(), blob.bytes()));
    return true;
  }

  /**
   * Returns the hash of the first of {@code uris} that is a picture, or throws the first failure.
   * Many DocBook tools resolve a URI against the entry file, so that is tried too.
   */
  private String addFirstFile(Path baseFile, List<String> uris) throws IOException {
    List<IOException> failures = new ArrayList<>();
    for (String uri : uris) {
      for (Path base : List.of(baseFile, entryFile)) {
        try {
          return pictures.addFile(sources.resolveFile(base, uri));
        } catch (SourceTree.UnavailableException | PictureFiles.UnsupportedException e) {
          failures.add(e);
        }
      }
    }
    throw failures.getFirst();
  }

  private static List<String> appendExtensions(String stem) {
    return Arrays.stream(PictureType.values())
        .map(PictureType::getExtension)
        .flatMap(extension -> Stream.of(extension, extension.toUpperCase(Locale.ROOT)))
        .map(extension -> stem + "." + extension)
        .toList();
  }

  private void addWarning(String location, String name, @Nullable String reason) {
    String quoted = name.substring(0, Math.min(name.length(), MAX_QUOTED_LENGTH));
    pictures.addWarning("%s: the picture \"%s\" %s".formatted(location, quoted, reason));
  }
}
