package keel.formats;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import keel.core.DocumentView;
import keel.core.Edit;
import keel.core.EmptyNodeStore;
import keel.core.Id;
import keel.core.NodeContent;
import keel.core.NodeView;
import keel.core.Operation;
import keel.core.Position;
import keel.core.document.Document;
import keel.core.document.PendingEdit;
import keel.formats.jsonl.ExportScope;
import keel.formats.picture.BlobSource;

/** Builds manuals, and runs the external programs that check their exports. */
final class XmlFixture {
  /** Real manuals by other authors. The tests that need them are skipped if it does not exist. */
  static final Path CORPUS =
      Path.of(System.getenv().getOrDefault("KEEL_CORPUS", "../../shared/corpus"));

  private static final Path SCHEMAS = Path.of("/usr/share/xml/docbook/schema");

  private XmlFixture() {}

  /** Skips the test without the corpus. .ci/check-skipped-tests recognizes the message. */
  static void assumeCorpus() {
    assumeTrue(Files.isDirectory(CORPUS), "the corpus is not beside the checkout");
  }

  static Document createDocument(NodeContent root) {
    Document document = Document.open(EmptyNodeStore.INSTANCE, 1, new SplittableRandom(1));
    applyEdit(document, new Operation.Insert(null, Position.LAST, root));
    return document;
  }

  static Document importDocument(Path file) throws IOException {
    return createDocument(Formats.importFile(file).root());
  }

  static Edit applyEdit(Document document, Operation operation) {
    PendingEdit pending = document.prepareEdit("", List.of(operation), 0);
    Edit edit = pending.getEdit();
    pending.commit();
    return edit;
  }

  static List<NodeView> listNodes(DocumentView document) {
    List<NodeView> nodes = new ArrayList<>();
    document.walkSubtree(document.getRootId(), (node, _) -> nodes.add(node));
    return nodes;
  }

  static byte[] exportBytes(DocumentView document, ExportFormat format) throws IOException {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    Formats.exportDocument(document, format, ExportScope.MANUAL, output);
    return output.toByteArray();
  }

  static String exportText(DocumentView document, ExportFormat format) throws IOException {
    return new String(exportBytes(document, format), UTF_8);
  }

  /** Returns the output of a program that must succeed; skips the test if it is not installed. */
  static String runProgram(List<String> command) throws IOException, InterruptedException {
    assumeTrue(
        Stream.of(System.getenv("PATH").split(File.pathSeparator, -1))
            .anyMatch(directory -> Files.isExecutable(Path.of(directory, command.getFirst()))),
        command.getFirst() + " is not installed");
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor())
        .as(
            output
                .lines()
                .limit(24)
                .map(line -> line.substring(0, Math.min(260, line.length())))
                .toList()
                .toString())
        .isZero();
    return output;
  }

  static void assertValidDocBook(int version, List<Path> files) throws Exception {
    Path schema = SCHEMAS.resolve(version == 5 ? "rng/5.0/docbook.rng" : "dtd/4.5/docbookx.dtd");
    assumeTrue(Files.exists(schema), schema + " is not installed");
    List<String> command =
        new ArrayList<>(
            version == 5
                ? List.of("jing")
                : List.of("xmllint", "--nonet", "--noout", "--huge", "--dtdvalid"));
    command.add(schema.toString());
    files.forEach(file -> command.add(file.toString()));
    runProgram(command);
  }

  static NodeContent createParent(String type, String label, NodeContent... children) {
    return new NodeContent(type, label, "", Map.of(), List.of(), List.of(children));
  }

  /** Returns the first node whose label or text is {@code content}. */
  static NodeView findNode(DocumentView document, String content) {
    return listNodes(document).stream()
        .filter(node -> node.label().equals(content) || node.text().equals(content))
        .findFirst()
        .orElseThrow();
  }

  static String exportSubtree(DocumentView document, ExportFormat format, Id root)
      throws IOException {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    Formats.exportDocument(
        document, new ExportRequest(format, ExportScope.MANUAL, root), BlobSource.EMPTY, output);
    return output.toString(UTF_8);
  }

  /** Returns the content of each file in the ZIP export, by its path. */
  static Map<String, String> exportFiles(DocumentView document) throws IOException {
    return readArchive(exportBytes(document, ExportFormat.ZIP));
  }

  static Map<String, String> readArchive(byte[] bytes) throws IOException {
    Map<String, String> files = new TreeMap<>();
    try (ZipInputStream archive = new ZipInputStream(new ByteArrayInputStream(bytes))) {
      for (ZipEntry entry = archive.getNextEntry(); entry != null; entry = archive.getNextEntry()) {
        files.put(entry.getName(), new String(archive.readAllBytes(), UTF_8));
      }
    }
    return files;
  }

  static List<Path> writeFiles(Map<String, String> files, Path directory) throws IOException {
    List<Path> paths = new ArrayList<>();
    for (Map.Entry<String, String> file : files.entrySet()) {
      Path path = directory.resolve(file.getKey());
      Files.createDirectories(path.getParent());
      paths.add(Files.writeString(path, file.getValue()));
    }
    return paths;
  }

  /** Returns the text of each block and list marker of an HTML export, without the contents. */
  static List<String> listPrintedLines(String html) {
    return html.substring(html.indexOf("<body>"))
        .replaceFirst("(?s)<nav>.*</nav>", "")
        .replaceAll("<(p|div|pre)[ >]", "\n$0")
        .replaceAll("<[^>]*>", "")
        .replace("&gt;", ">")
        .lines()
        .map(line -> line.strip().replaceAll(" +", " "))
        .filter(line -> !line.isEmpty())
        .toList();
  }

  /** Returns an S1000D module with the title "Bilge pump – Task INFOCODE". */
  static String formatModule(String infoCode, String issue, String content) {
    return """
 <dmodule><identAndStatusSection><dmAddress><dmIdent>%s<issueInfo issueNumber='%s' inWork='00'/></dmIdent>
 <dmAddressItems><dmTitle><techName>Bilge pump</techName><infoName>Task %s</infoName></dmTitle></dmAddressItems>
 </dmAddress></identAndStatusSection><content>%s</content></dmodule>
 """
        .formatted(formatModuleCode(infoCode), issue, infoCode, content);
  }

  static String formatModuleReference(String infoCode) {
    return "<dmRef><dmRefIdent>" + formatModuleCode(infoCode) + "</dmRefIdent></dmRef>";
  }

  private static String formatModuleCode(String infoCode) {
    return "<dmCode modelIdentCode='TUG' systemDiffCode='A' systemCode='28' subSystemCode='1'"
        + " subSubSystemCode='0' assyCode='05' disassyCode='00' disassyCodeVariant='A'"
        + " infoCode='%s' infoCodeVariant='B' itemLocationCode='C'/>".formatted(infoCode);
  }

  /** Validates each file against the DTD that its DOCTYPE names, from Debian's dita-ot. */
  static void assertValidDita(List<Path> files) throws Exception {
    Path catalog = Path.of("/usr/share/dita-ot/catalog-dita.xml");
    assumeTrue(Files.exists(catalog), "dita-ot is not installed");
    List<String> command =
        new ArrayList<>(
            List.of(
                "env",
                "XML_CATALOG_FILES=" + catalog,
                "xmllint",
                "--nonet",
                "--noout",
                "--huge",
                "--valid"));
    files.forEach(file -> command.add(file.toString()));
    assertThat(runProgram(command)).isEmpty();
  }
}
