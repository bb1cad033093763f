package keel.formats;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import keel.core.DocumentView;
import keel.core.Id;
import keel.core.NodeContent;
import keel.core.NodeView;
import keel.core.Operation;
import keel.core.Position;
import keel.core.document.Document;
import keel.formats.importer.ImportScopes;

/** Builds small source files of each vocabulary, and reads the text of their exports. */
final class SourceFixture {
  static final String SVG = "<svg xmlns='http://www.w3.org/2000/svg'><text>%s</text></svg>";

  private SourceFixture() {}

  /** Writes alternating paths and contents below {@code directory}, and returns the first file. */
  static Path writeSources(Path directory, String... pathsAndContents) throws IOException {
    Map<String, String> files = new LinkedHashMap<>();
    for (int index = 0; index < pathsAndContents.length; index += 2) {
      files.put(pathsAndContents[index], pathsAndContents[index + 1]);
    }
    return XmlFixture.writeFiles(files, Files.createTempDirectory(directory, "source")).getFirst();
  }

  static Document importSources(Path directory, String... pathsAndContents) throws IOException {
    return XmlFixture.importDocument(writeSources(directory, pathsAndContents));
  }

  /** Returns the text of the HTML export as one line, with a superscript as ^TEXT. */
  static String printText(DocumentView document) throws IOException {
    return extractText(XmlFixture.exportText(document, ExportFormat.HTML));
  }

  static String extractText(String markup) {
    return markup
        .replaceAll(
            "(?s)^.*</head>|<nav>.*?</nav>|<p class=\"version\">.*?</p>|<\\?.*?\\?>|<!--.*?-->", "")
        .replaceAll("(?i)<(sup|superscript)>", "^")
        .replaceAll(
            "(?i)</?(a|b|i|span|sup|superscript|phrase|emphasis|link|ph|uicontrol|xref)( [^>]*)?/?>",
            "")
        .replaceAll("<[^>]*>", " ")
        .replaceAll("\\s+", " ")
        .strip();
  }

  static List<Id> listIds(DocumentView document, String type) {
    return XmlFixture.listNodes(document).stream()
        .filter(node -> node.type().equals(type))
        .map(NodeView::id)
        .toList();
  }

  static String formatBook(String content) {
    return "<book xmlns='http://docbook.org/ns/docbook' xmlns:xi='http://www.w3.org/2001/XInclude' version='5.0'><title>Manual</title>"
        + content
        + "</book>";
  }

  static String formatMap(String content) {
    return "<!DOCTYPE map PUBLIC '-//OASIS//DTD DITA Map//EN' 'map.dtd'><map><title>Manual</title>"
        + content
        + "</map>";
  }

  static String formatKey(String name, String value) {
    return "<keydef keys='%s'><topicmeta><keywords><keyword>%s</keyword></keywords></topicmeta></keydef>"
        .formatted(name, value);
  }

  static String formatTopic(String id, String content) {
    return "<!DOCTYPE topic PUBLIC '-//OASIS//DTD DITA Topic//EN' 'topic.dtd'>"
        + "<topic id='%1$s'><title>%1$s</title><body>%2$s</body></topic>".formatted(id, content);
  }

  static String formatTask(String id, String content) {
    return "<!DOCTYPE task PUBLIC '-//OASIS//DTD DITA Task//EN' 'task.dtd'>"
        + "<task id='%1$s'><title>%1$s</title><taskbody>%2$s</taskbody></task>"
            .formatted(id, content);
  }

  static String formatPublication(String... infoCodes) {
    return "<pm><content><pmEntry><pmEntryTitle>Systems</pmEntryTitle>"
        + Stream.of(infoCodes).map(XmlFixture::formatModuleReference).collect(Collectors.joining())
        + "</pmEntry></content></pm>";
  }

  /** Adds the first of the files to the root of {@code document}, as a further import. */
  static void addSources(Document document, Path directory, String... pathsAndContents)
      throws IOException {
    addFile(document, writeSources(directory, pathsAndContents));
  }

  static void addFile(Document document, Path file) throws IOException {
    NodeContent root = Formats.importFile(file).root();
    XmlFixture.applyEdit(
        document,
        new Operation.Insert(
            document.getRootId(),
            Position.LAST,
            ImportScopes.isolateImport(root, "import" + document.getNodeCount())));
  }

  /** Returns the manual that an import of the file {@code entryPath} of the ZIP export gives. */
  static Document reimportArchive(DocumentView document, Path directory, String entryPath)
      throws IOException {
    Path archiveDirectory = Files.createTempDirectory(directory, "archive");
    XmlFixture.writeFiles(XmlFixture.exportFiles(document), archiveDirectory);
    return XmlFixture.importDocument(archiveDirectory.resolve(entryPath));
  }
}
