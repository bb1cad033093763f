package keel.formats.exporter;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import keel.core.Blob;
import keel.formats.picture.BlobSource;
import keel.formats.picture.PictureFiles;
import keel.formats.picture.PictureType;
import keel.formats.xml.DitaReferences;
import keel.formats.xml.PictureReferences;
import keel.formats.xml.Reserved;
import keel.formats.xml.Titles;
import keel.formats.xml.Translator;
import keel.formats.xml.Vocabulary;
import keel.formats.xml.XmlNode;

/**
 * Gives each element that names a blob the markup of its vocabulary. One document embeds the
 * picture as a {@code data:} URI. An archive has it as a file, under its imported path unless
 * another picture has taken that. Owned by one export.
 */
final class PictureElements {

  private final ManualIndex index;
  private final BlobSource blobs;
  private final boolean isArchive;

  /** Windows and macOS extract paths that differ only in case to one file. */
  private final TreeMap<String, String> hashesByPath = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);

  private final Map<String, String> defaultUris = new HashMap<>();

  PictureElements(ManualIndex index, BlobSource blobs, boolean isArchive) {
    this.index = index;
    this.blobs = blobs;
    this.isArchive = isArchive;
    if (index.vocabulary == Vocabulary.S1000D) {
      index.undeclaredBlobHashes.forEach(this::declareEntity);
    }
  }

  /** Returns the hash of each file that the elements written so far refer to, by its path. */
  Map<String, String> getFiles() {
    return hashesByPath;
  }

  /** Replaces an {@code image} by the vocabulary's elements for a picture with a caption. */
  void expandImage(XmlNode image) {
    String hash = Blob.findHash(image.attributes);
    if (hash == null) {
      return;
    }
    Vocabulary vocabulary = index.vocabulary;
    boolean isNative =
        vocabulary == Vocabulary.GENERIC
            || (vocabulary == Vocabulary.DITA
                && (image.isInline || DitaReferences.hasTarget(image.attributes)));

    if (!image.name.equals(PictureReferences.IMAGE_TYPE) || isNative) {
      deferUri(image, hash);
      return;
    }
    XmlNode source = image.copyElement();
    XmlNode data =
        createElement(
            image,
            vocabulary.isDocBook()
                ? "imagedata"
                : vocabulary == Vocabulary.DITA ? PictureReferences.IMAGE_TYPE : "graphic",
            List.of());
    deferUri(data, hash);
    image.setAttribute(Blob.ATTRIBUTE, null);
    PictureReferences.URI_ATTRIBUTES.forEach(name -> image.setAttribute(name, null));
    if (vocabulary.isDocBook()) {
      image.name = image.isInline ? "inlinemediaobject" : "mediaobject";
    } else {
      image.name = vocabulary == Vocabulary.DITA ? "fig" : "figure";
    }
    image.setChildLoader(() -> arrangeFigure(image, data, source.getChildren()));
  }

  private List<XmlNode> arrangeFigure(XmlNode figure, XmlNode data, List<XmlNode> caption) {
    String paragraphName =
        switch (index.vocabulary) {
          case DITA -> "p";
          case S1000D -> Titles.DEFAULT_NAME;
          default -> "para";
        };
    // A label and a text form one caption.
    List<XmlNode> content = new ArrayList<>(caption);
    if (!content.isEmpty() && content.getFirst().name.equals(Titles.DEFAULT_NAME)) {
      List<XmlNode> label = content.removeFirst().getChildren();
      if (!content.isEmpty() && content.getFirst().isInline) {
        content.addFirst(XmlNode.createText(": "));
      }
      content.addAll(0, label);
    }
    List<XmlNode> blocks = Translator.wrapInlineRuns(content, paragraphName);
    if (index.vocabulary.isDocBook()) {
      XmlNode object = createElement(figure, "imageobject", List.of(data));
      return blocks.isEmpty()
          ? List.of(object)
          : List.of(object, createElement(figure, "caption", blocks));
    }
    boolean needsTitle = index.vocabulary == Vocabulary.S1000D;
    if (needsTitle && (blocks.isEmpty() || !blocks.getFirst().name.equals(paragraphName))) {
      blocks.addFirst(createElement(figure, paragraphName, List.of()));
    }
    blocks.add(needsTitle ? 1 : 0, data);
    return blocks;
  }

  /** Makes {@code element} valid for the repairs, which run before {@link #resolveUri}. */
  private void deferUri(XmlNode element, String hash) {
    element.setAttribute(Blob.ATTRIBUTE, null);
    element.setAttribute(Reserved.BLOB, hash);
    index.blobHashes.add(hash); // Reused content may stand outside the subtree.

    String uri = PictureReferences.findUri(element.attributes, index.declarations);
    if (index.vocabulary == Vocabulary.S1000D
        && !hash.equals(
            index.hashesByEntity.get(PictureReferences.findEntityName(element.attributes)))) {
      uri = null;
      element.setAttribute(PictureReferences.S1000D_ENTITY_ATTRIBUTE, formatEntityName(hash));
    }
    element.setAttribute(PictureReferences.DOCBOOK_ENTITY_ATTRIBUTE, null);
    element.setAttribute(getUriAttribute(element), uri != null ? uri : getDefaultUri(hash));
  }

  /** Returns {@code element} as it is written in the file {@code filePath}. */
  XmlNode resolveUri(XmlNode element, String filePath) {
    String hash = element.attributes.getOrDefault(Reserved.BLOB, "");
    // The paths in an archive are relative to the file, whose includes are expanded.
    boolean removesBase =
        isArchive && !index.blobHashes.isEmpty() && element.attributes.containsKey("xml:base");
    if (!index.blobHashes.contains(hash) && !removesBase) {
      return element;
    }
    XmlNode resolved = element.copyElement();
    resolved.setAttribute("xml:base", null);
    if (index.blobHashes.contains(hash)) {
      String name = getUriAttribute(element);
      String uri = element.attributes.getOrDefault(name, "");
      resolved.setAttribute(
          name, isArchive ? addFile(hash, uri, filePath) : embedContent(hash, uri));
    }
    return resolved;
  }

  private String addFile(String hash, String uri, String filePath) {
    String path = DitaReferences.resolvePath(filePath, uri);
    if (DitaReferences.isAbsolute(uri)
        || !PictureReferences.isPicturePath(path)
        || !hashesByPath.getOrDefault(path, hash).equals(hash)) {
      path = DitaReferences.resolvePath(filePath, getDefaultUri(hash));
    }
    while (!hashesByPath.computeIfAbsent(path, _ -> hash).equals(hash)) {
      path = path.replaceFirst("[^/]*$", "copy-$0");
    }
    return DitaReferences.createUri(filePath, Objects.requireNonNull(hashesByPath.floorKey(path)));
  }

  private String embedContent(String hash, String uri) {
    byte[] content = blobs.readContent(hash);
    return content == null ? uri : PictureFiles.formatDataUri(content);
  }

  private String getUriAttribute(XmlNode element) {
    String name = PictureReferences.findUriAttribute(element.attributes);
    if (name != null) {
      return name;
    }
    return index.vocabulary.isDocBook()
        ? "fileref"
        : index.vocabulary == Vocabulary.S1000D ? "xlink:href" : "href";
  }

  private String getDefaultUri(String hash) {
    return defaultUris.computeIfAbsent(
        hash,
        _ ->
            PictureFiles.DIRECTORY_NAME
                + "/"
                + PictureType.formatFileName(
                    hash, Objects.requireNonNullElse(blobs.readContent(hash), new byte[0])));
  }

  private void declareEntity(String hash) {
    String uri = getDefaultUri(hash);
    String notation = Reserved.PREFIX + uri.substring(uri.lastIndexOf('.') + 1);
    index.declarations.add(
        "<!ENTITY %s SYSTEM \"%s\" NDATA %s>".formatted(formatEntityName(hash), uri, notation));
    index.declarations.add("<!NOTATION %1$s SYSTEM \"%1$s\">".formatted(notation));
  }

  private static String formatEntityName(String hash) {
    return "ICN-KEEL-" + hash.toUpperCase(Locale.ROOT);
  }

  private static XmlNode createElement(XmlNode parent, String name, List<XmlNode> children) {
    XmlNode element = XmlNode.createElement(name, children);
    element.scope = parent.scope;
    element.isInline = parent.isInline;
    return element;
  }
}
