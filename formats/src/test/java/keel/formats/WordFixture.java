package keel.formats;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import keel.formats.importer.ImportOptions;
import keel.formats.importer.ImportedManual;
import keel.formats.importer.TrackedChanges;

/** Builds a Word file from fragments of WordprocessingML. */
final class WordFixture {
  private static final String SCHEMAS = "http://schemas.openxmlformats.org";
  private static final String NAMESPACES =
      """
       xmlns:w='%1$s/wordprocessingml/2006/main' xmlns:r='%1$s/officeDocument/2006/relationships'
       xmlns:m='%1$s/officeDocument/2006/math' xmlns:mc='%1$s/markup-compatibility/2006'
       xmlns:a='%1$s/drawingml/2006/main' xmlns:v='urn:schemas-microsoft-com:vml'
      """
          .formatted(SCHEMAS);

  final Path file;
  private final Map<String, String> entries = new LinkedHashMap<>();
  private final StringBuilder relationships = new StringBuilder();

  WordFixture(Path directory) {
    file = directory.resolve("Pump.docx");
  }

  /** Adds a part whose root element and relationship type are both {@code type}. */
  WordFixture addPart(String type, String content) {
    return addFile(type, type, type + ".xml", formatRoot(type, content));
  }

  WordFixture addFile(String relationshipId, String type, String name, String content) {
    entries.put("word/" + name, content);
    relationships.append(formatRelationship(relationshipId, type, name));
    return this;
  }

  WordFixture addCustomXml(String itemId, String content) {
    entries.put("word/itemProps.xml", "<datastoreItem itemID='" + itemId + "'/>");
    entries.put(
        "word/_rels/item.xml.rels",
        formatRelationships(formatRelationship("properties", "customXmlProps", "itemProps.xml")));
    return addFile("item", "customXml", "item.xml", content);
  }

  /** Defines the list 1. Each of {@code levels} is a format, a space and a template. */
  WordFixture addNumbering(String... levels) {
    StringBuilder definition = new StringBuilder();
    for (int index = 0; index < levels.length; index++) {
      String[] fields = levels[index].split(" ", 2);
      definition.append(
          "<w:lvl w:ilvl='%d'><w:start w:val='1'/><w:numFmt w:val='%s'/><w:lvlText w:val='%s'/></w:lvl>"
              .formatted(index, fields[0], fields[1]));
    }
    return addPart(
        "numbering",
        """
        <w:abstractNum w:abstractNumId='0'>%s</w:abstractNum>
        <w:num w:numId='1'><w:abstractNumId w:val='0'/></w:num>
        <w:num w:numId='2'><w:abstractNumId w:val='0'/>
        <w:lvlOverride w:ilvl='0'><w:startOverride w:val='7'/></w:lvlOverride></w:num>
        """
            .formatted(definition));
  }

  Path writeFile(String... body) throws IOException {
    entries.put(
        "[Content_Types].xml",
        """
        <Types xmlns='%s/package/2006/content-types'>
        <Default Extension='rels' ContentType='application/vnd.openxmlformats-package.relationships+xml'/>
        <Default Extension='xml' ContentType='application/xml'/><Default Extension='bin' ContentType='image/x'/></Types>
        """
            .formatted(SCHEMAS));
    entries.put(
        "_rels/.rels",
        formatRelationships(formatRelationship("main", "officeDocument", "word/document.xml")));
    entries.put("word/_rels/document.xml.rels", formatRelationships(relationships.toString()));
    entries.put(
        "word/document.xml",
        formatRoot("document", "<w:body>" + String.join("", body) + "</w:body>"));
    try (ZipOutputStream zip = new ZipOutputStream(Files.newOutputStream(file))) {
      zip.setLevel(0);
      for (Map.Entry<String, String> entry : entries.entrySet()) {
        zip.putNextEntry(new ZipEntry(entry.getKey()));
        zip.write(entry.getValue().getBytes(UTF_8));
      }
    }
    return file;
  }

  ImportedManual importBody(String... body) throws IOException {
    return Formats.importFile(writeFile(body));
  }

  ImportedManual importFile(TrackedChanges decision) throws IOException {
    return Formats.importFile(file, new ImportOptions(null, _ -> {}, null, decision));
  }

  static String exportManual(ImportedManual manual, ExportFormat format) throws IOException {
    return XmlFixture.exportText(XmlFixture.createDocument(manual.root()), format);
  }

  /** Returns the text of the HTML export after its title, with scripts as ^(…) and _(…). */
  static String printManual(ImportedManual manual) throws IOException {
    return printHtml(exportManual(manual, ExportFormat.HTML));
  }

  static String printHtml(String html) {
    List<String> lines =
        XmlFixture.listPrintedLines(
            html.replaceAll("<sup>([^<]*)</sup>", "^($1)")
                .replaceAll("<sub>([^<]*)</sub>", "_($1)")
                .replaceAll("<(h[1-6]|td|th|caption)[ >]", "\n$0"));
    return String.join(" ", lines);
  }

  static String formatRun(String text) {
    return formatRun(text, "");
  }

  static String formatRun(String text, String properties) {
    return "<w:r><w:rPr>%s</w:rPr><w:t xml:space='preserve'>%s</w:t></w:r>"
        .formatted(properties, text);
  }

  /** {@code content} is plain text, or markup if it starts with a tag. */
  static String formatParagraph(String content) {
    return formatParagraph(content, "");
  }

  static String formatParagraph(String content, String properties) {
    return "<w:p><w:pPr>%s</w:pPr>%s</w:p>"
        .formatted(properties, content.startsWith("<") ? content : formatRun(content));
  }

  static String formatStyled(String styleId, String content) {
    return formatParagraph(content, "<w:pStyle w:val='" + styleId + "'/>");
  }

  static String formatItem(int level, String content) {
    return formatParagraph(content, formatNumbering(1, level));
  }

  static String formatNumbering(int listId, int level) {
    return "<w:numPr><w:ilvl w:val='%d'/><w:numId w:val='%d'/></w:numPr>".formatted(level, listId);
  }

  static String formatField(String instruction, String result) {
    return """
        <w:r><w:fldChar w:fldCharType='begin'/></w:r><w:r><w:instrText>%s</w:instrText></w:r>
        <w:r><w:fldChar w:fldCharType='separate'/></w:r>%s<w:r><w:fldChar w:fldCharType='end'/></w:r>
        """
        .formatted(instruction, formatRun(result));
  }

  static String formatBookmark(String name) {
    return "<w:bookmarkStart w:name='" + name + "'/>";
  }

  static String formatCell(String properties, String text) {
    return "<w:tc><w:tcPr>%s</w:tcPr>%s</w:tc>"
        .formatted(properties, text.startsWith("<w:p>") ? text : formatParagraph(text));
  }

  static String formatTable(String... rows) {
    return "<w:tbl><w:tr>" + String.join("</w:tr><w:tr>", rows) + "</w:tr></w:tbl>";
  }

  private static String formatRoot(String name, String content) {
    return "<w:%s%s>%s</w:%s>".formatted(name, NAMESPACES, content, name);
  }

  private static String formatRelationship(String id, String type, String target) {
    return "<Relationship Id='%s' Type='%s/officeDocument/2006/relationships/%s' Target='%s'/>"
        .formatted(id, SCHEMAS, type, target);
  }

  private static String formatRelationships(String content) {
    return "<Relationships xmlns='%s/package/2006/relationships'>%s</Relationships>"
        .formatted(SCHEMAS, content);
  }
}
