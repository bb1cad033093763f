package keel.formats.word;

import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import keel.formats.importer.ImportException;
import keel.formats.importer.ImportedManual;
import keel.formats.importer.ImportedPictures;
import keel.formats.importer.TrackedChanges;
import keel.formats.importer.TreeImporter;
import keel.formats.xml.XmlNode;
import org.jspecify.annotations.Nullable;

/** The state of one import, which the readers of its parts share. */
final class Conversion {
  /** A footnote or an endnote. */
  record Note(Part part, WordElement content) {}

  final Styles styles;
  final Numbering numbering;
  final ImportReport report;
  final CrossReferences references;
  final ListNumbers listNumbers;
  final ImportedPictures pictures = new ImportedPictures();

  /** The notes that no reference has taken, by their element name and id. */
  final Map<String, Note> notes = new HashMap<>();

  /** The text of each comment, by its id. */
  final Map<String, String> comments = new HashMap<>();

  /** By the element name of the notes. */
  final Map<String, NoteNumbers> noteNumbers = new HashMap<>();

  private final Path file;
  private final Part mainPart;
  private final Revisions revisions;

  Conversion(Path file, Part mainPart, @Nullable TrackedChanges trackedChanges) throws IOException {
    this.file = file;
    this.mainPart = mainPart;
    report = new ImportReport(file);
    revisions = new Revisions(trackedChanges);
    styles = new Styles(parseRelatedPart(mainPart, "styles"));
    numbering = new Numbering(parseRelatedPart(mainPart, "numbering"), styles, report);
    references = new CrossReferences(report);
    listNumbers = new ListNumbers(report);
  }

  ImportedManual convertDocument() throws IOException {
    BoundControls controls = new BoundControls(mainPart, report);
    WordElement document =
        revisions.resolveChanges(WordElement.parsePart(mainPart, controls::resolveControl));
    if (!document.name().equals("document")) {
      throw new ImportException(
          "%s: the main part is %s, expected a Word document"
              .formatted(file, mainPart.getFileName()));
    }
    for (String type : List.of("footnote", "endnote")) {
      noteNumbers.put(type, new NoteNumbers(type, document, report));
      for (Part part : mainPart.listRelatedParts(type + "s")) {
        for (WordElement note :
            revisions
                .resolveChanges(WordElement.parsePart(part, controls::resolveControl))
                .children()) {
          notes.put(note.name() + note.getAttribute("id"), new Note(part, note));
        }
      }
    }
    revisions.reportChanges(file, report);
    for (WordElement comment : parseRelatedPart(mainPart, "comments").children()) {
      comments.put(comment.getAttribute("id"), comment.collectText());
    }
    reportPageMargins();
    String defaultTitle = String.valueOf(file.getFileName()).replaceFirst("(?<=.)\\.[^.]*$", "");
    XmlNode article =
        Sections.buildArticle(
            defaultTitle, new BlockReader(this, mainPart, true).readStory(document), this);
    listNumbers.numberLists(article);
    references.resolveReferences(article, listNumbers);
    return TreeImporter.importDocBook(article, pictures, report.listWarnings());
  }

  private static WordElement parseRelatedPart(Part source, String type) throws IOException {
    List<Part> parts = source.listRelatedParts(type);
    return parts.isEmpty() ? WordElement.ABSENT : WordElement.parsePart(parts.getFirst());
  }

  private void reportPageMargins() throws IOException {
    for (String type : List.of("header", "footer")) {
      for (Part part : mainPart.listRelatedParts(type)) {
        WordElement content = WordElement.parsePart(part);
        String text = content.collectText();
        if (!text.isEmpty()) {
          report.addWarning(
              "the page " + type + " " + ImportReport.quoteText(text) + " is left out");
        }
        if (part.hasRelationship("image")) {
          report.addWarning("a picture in a page " + type + " is left out");
        }
      }
    }
  }
}
