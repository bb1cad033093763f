package keel.formats.exporter;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import keel.core.NodeView;
import keel.formats.dita.DitaRepair;
import keel.formats.docbook.StructureRepair;
import keel.formats.picture.BlobSource;
import keel.formats.xml.Fragments;
import keel.formats.xml.Reserved;
import keel.formats.xml.TextOutput;
import keel.formats.xml.Vocabulary;
import keel.formats.xml.XmlHandler;
import keel.formats.xml.XmlNode;
import keel.formats.xml.XmlSyntax;
import keel.formats.xml.XmlWriter;
import keel.formats.xml.ZipWriter;

/**
 * Writes a subtree as one XML document in UTF-8, or as a ZIP archive of its DITA or S1000D files.
 */
public final class XmlExporter {
  private static final String LITERAL = " \"[^\"\\p{Cntrl}\\uFFFE\\uFFFF]*\"";
  private static final String PUBLIC_ID = "PUBLIC \"[-\\w '()+,./:=?;!*#@$%]*\"";
  private static final String NAME = "[A-Za-z_][\\w.-]*";

  /** Clients can set any attribute, so only these forms are copied into a DOCTYPE. */
  private static final Pattern EXTERNAL_ID =
      Pattern.compile("(?:SYSTEM|" + PUBLIC_ID + ")" + LITERAL);

  private static final Pattern DECLARATION =
      Pattern.compile(
          "<!ENTITY %s %s NDATA %s>|<!NOTATION %s (?:%s|%s)>"
              .formatted(NAME, EXTERNAL_ID, NAME, NAME, EXTERNAL_ID, PUBLIC_ID));

  private static final String DOCBOOK4_EXTERNAL_ID =
      "PUBLIC \"-//OASIS//DTD DocBook XML V4.5//EN\""
          + " \"http://www.oasis-open.org/docbook/xml/4.5/docbookx.dtd\"";

  /** The repair follows DocBook 4.5, which also accepts the documents of these versions. */
  private static final Pattern OLDER_DOCBOOK_ID =
      Pattern.compile("PUBLIC \"-//OASIS//DTD DocBook XML V4\\.[0-4]");

  private final ManualIndex index;
  private final Vocabulary vocabulary;
  private final PictureElements pictures;
  private final boolean isArchive;

  /** The files that the files written so far refer to. */
  private final Deque<XmlNode> pendingFiles = new ArrayDeque<>();

  private XmlExporter(ManualIndex index, BlobSource blobs, boolean isArchive) {
    this.isArchive = isArchive;
    this.pictures = new PictureElements(index, blobs, isArchive);
    this.index = index;
    this.vocabulary = index.vocabulary;
  }

  /** Writes one document. Each DITA topic stands within its reference in the map. */
  public static void writeDocument(ManualIndex index, BlobSource blobs, OutputStream output)
      throws IOException {
    XmlExporter exporter = new XmlExporter(index, blobs, false);
    exporter.writeFile(exporter.createRoot(), "", output);
  }

  /**
   * Writes each DITA file or S1000D module under its imported path; any other manual is the one
   * file manual.xml. The pictures follow.
   */
  public static void writeArchive(ManualIndex index, BlobSource blobs, OutputStream output)
      throws IOException {
    XmlExporter exporter = new XmlExporter(index, blobs, true);
    ZipWriter archive = new ZipWriter(output);
    exporter.writeFiles(archive);
    for (Map.Entry<String, String> file : exporter.pictures.getFiles().entrySet()) {
      byte[] content = blobs.readContent(file.getValue());
      if (content != null) {
        archive.writeEntry(file.getKey(), content);
      }
    }
    archive.finishArchive();
  }

  private void writeFiles(ZipWriter archive) throws IOException {
    Set<String> paths = new HashSet<>();
    pendingFiles.add(createRoot());
    while (!pendingFiles.isEmpty()) {
      XmlNode root = pendingFiles.remove();
      String path = isSeparateFile(root) ? root.scope : "manual.xml";
      while (path.isEmpty() || !paths.add(path)) {
        path = path.replaceFirst("[^/]*$", "copy-$0");
      }
      ByteArrayOutputStream content = new ByteArrayOutputStream();
      writeFile(root, path, content);
      archive.writeEntry(path, content.toByteArray());
    }
  }

  private XmlNode createRoot() {
    XmlNode root = new ElementFactory(index, pictures).createRoot(index.ancestors.getFirst().id());
    if (vocabulary.isDocBook()) {
      NodeView node = index.ancestors.getFirst();
      String number = index.presenter.numberNode(node).path();
      if (node.parent() != null && vocabulary.divisions.contains(root.name) && !number.isEmpty()) {
        root.setAttribute("label", number); // A section by itself keeps its number in the manual.
      }
      root = StructureRepair.createDocumentRoot(vocabulary, root);
    } else if (vocabulary == Vocabulary.DITA) {
      root = DitaRepair.repairRoot(root);
    }
    if (vocabulary == Vocabulary.DOCBOOK5) {
      root.setAttribute("xmlns", Vocabulary.DOCBOOK_NAMESPACE);
      if (Vocabulary.findDeclared(root.attributes) == null) {
        root.setAttribute("version", "5.0");
      }
    }
    for (NodeView ancestor : index.ancestors) {
      if (vocabulary == Vocabulary.GENERIC && !root.attributes.containsKey("xmlns")) {
        root.setAttribute("xmlns", ancestor.attributes().get("xmlns"));
      }
    }
    return root;
  }

  private void writeFile(XmlNode root, String path, OutputStream stream) throws IOException {
    root.pinChildren(); // A repair may change the document type.
    TextOutput output = new TextOutput(stream);
    XmlWriter writer =
        new XmlWriter(
            output, vocabulary, index.namespaces, element -> pictures.resolveUri(element, path));
    output.buffer.append("<?xml version=\"1.0\" encoding=\"UTF-8\"?>");
    boolean inlinesFiles = !isArchive && holdsFiles(root);
    String description =
        describeExport() + (inlinesFiles ? " " + vocabulary.formatSingleFileAttribute() : "");
    writer.addLeaf(XmlNode.createInstruction(Reserved.EXPORT_INSTRUCTION, description));
    appendDoctype(output.buffer, root, inlinesFiles);
    writer.addTrees(readOuterNodes(root, Reserved.PROLOG));
    if (vocabulary.isDocBook()) {
      new StructureRepair(vocabulary, index.nodesByXmlId.keySet(), index.uncheckedIds, writer)
          .writeTree(root);
    } else {
      new FileBoundaryFilter(writer, isArchive).addTrees(List.of(root));
    }
    writer.addTrees(readOuterNodes(root, Reserved.EPILOG));
    output.buffer.append('\n');
    output.writeBuffer();
  }

  private String describeExport() {
    StringBuilder edition = new StringBuilder();
    if (!index.caption.isEmpty()) {
      XmlWriter.appendAttribute(edition, "edition", index.caption);
    }
    return "version=\"%s\" open-conflicts=\"%s\" retained-nodes=\"%s\""
            .formatted(index.getVersion(), index.getConflictCount(), index.getRetainedCount())
        + edition;
  }

  /** Each section that was added to a DITA map becomes a file. */
  private boolean holdsFiles(XmlNode root) {
    return index.hasNestedFile
        ? vocabulary == Vocabulary.DITA || vocabulary == Vocabulary.S1000D
        : vocabulary == Vocabulary.DITA && root.name.endsWith("map");
  }

  private void appendDoctype(StringBuilder buffer, XmlNode root, boolean inlinesFiles) {
    String externalId = inlinesFiles ? null : root.attributes.get(Reserved.DOCTYPE);
    if (vocabulary == Vocabulary.DOCBOOK4
        && (Vocabulary.findDeclared(root.attributes) == null
            || (externalId != null && OLDER_DOCBOOK_ID.matcher(externalId).lookingAt()))) {
      externalId = DOCBOOK4_EXTERNAL_ID;
    }
    List<String> declarations =
        index.declarations.stream().filter(DECLARATION.asMatchPredicate()).toList();
    if (externalId == null && declarations.isEmpty()) {
      return;
    }
    buffer.append("\n<!DOCTYPE ").append(XmlSyntax.escapeName(root.name));
    if (externalId != null && EXTERNAL_ID.matcher(externalId).matches()) {
      buffer.append(' ').append(externalId);
    }
    if (!declarations.isEmpty()) {
      buffer.append(" [\n").append(String.join("\n", declarations)).append("\n]");
    }
    buffer.append('>');
  }

  private static List<XmlNode> readOuterNodes(XmlNode root, String attributeName) {
    List<XmlNode> nodes =
        new ArrayList<>(Fragments.parseNodes(root.attributes.getOrDefault(attributeName, "")));
    nodes.removeIf(node -> node.isText() || node.isElement());
    nodes.forEach(node -> node.isInline = false);
    return nodes;
  }

  private boolean isSeparateFile(XmlNode element) {
    return element.attributes.containsKey(Reserved.FILE)
        && (vocabulary == Vocabulary.DITA || vocabulary == Vocabulary.S1000D);
  }

  /** Either defers each nested DITA file to {@link #pendingFiles}, or records its name in line. */
  private final class FileBoundaryFilter implements XmlHandler {
    private final XmlWriter writer;
    private final boolean splitsFiles;
    private final Deque<XmlNode> ancestors = new ArrayDeque<>();

    FileBoundaryFilter(XmlWriter writer, boolean splitsFiles) {
      this.writer = writer;
      this.splitsFiles = splitsFiles;
    }

    @Override
    public boolean skipElement(XmlNode element) {
      XmlNode parent = ancestors.peek();
      if (!splitsFiles || parent == null || !isSeparateFile(element)) {
        return false;
      }
      pendingFiles.add(element);
      return true;
    }

    @Override
    public void startElement(XmlNode element) throws IOException {
      boolean isNested = !ancestors.isEmpty();
      if (isNested) {
        writer.addTrees(readOuterNodes(element, Reserved.PROLOG));
      }
      writer.startElement(element);
      if (!splitsFiles && isSeparateFile(element)) {
        String externalId = element.attributes.get(Reserved.DOCTYPE);
        writer.addLeaf(
            XmlNode.createInstruction(
                Reserved.FILE, element.scope + (externalId == null ? "" : "\n" + externalId)));
        if (element.attributes.containsKey(Reserved.RESOURCE)) {
          writer.addLeaf(XmlNode.createInstruction(Reserved.RESOURCE, ""));
        }
      }
      if (!splitsFiles && isNested && element.attributes.containsKey(Reserved.UNSELECTED)) {
        writer.addLeaf(XmlNode.createInstruction(Reserved.UNSELECTED, ""));
      }
      ancestors.push(element);
    }

    @Override
    public void endElement() throws IOException {
      writer.endElement();
      XmlNode element = ancestors.pop();
      if (!ancestors.isEmpty()) {
        writer.addTrees(readOuterNodes(element, Reserved.EPILOG));
      }
    }

    @Override
    public void addLeaf(XmlNode leaf) {
      writer.addLeaf(leaf);
    }
  }
}
