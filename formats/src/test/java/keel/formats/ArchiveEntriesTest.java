package keel.formats;

import static java.nio.charset.StandardCharsets.UTF_8;
import static keel.formats.SourceFixture.formatBook;
import static keel.formats.SourceFixture.formatKey;
import static keel.formats.SourceFixture.formatMap;
import static keel.formats.SourceFixture.formatTopic;
import static keel.formats.SourceFixture.printText;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.text.Normalizer;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import keel.core.document.Document;
import keel.testing.ExpectedToFail;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The entry names and further files that ZIP archives of real directories have. */
class ArchiveEntriesTest {
  private static final String MAP = formatMap("<topicref href='a.dita'/>");
  private static final String TOPIC = formatTopic("a", "<p>50 Nm</p>");
  private static final String CHAPTER = "<chapter><title>Pump</title><para>50 Nm</para></chapter>";

  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({"NFC,NFD", "NFD,NFC", "NFD,NFD", "NFC,NFC"})
  void referenceFindsAnEntryInEitherNormalizationForm(
      Normalizer.Form referenceForm, Normalizer.Form entryForm) throws IOException {
    String path = "däck/kylvätska.dita";
    String uri = Normalizer.normalize(path, referenceForm);
    Document document =
        importEntries(
            UTF_8,
            "m.ditamap",
            formatMap("<topicref href='" + uri + "'/><topicref href='a.dita'/>"),
            Normalizer.normalize(path, entryForm),
            formatTopic("Coolant", "<p id='volume'>30 l</p>"),
            "a.dita",
            formatTopic(
                "a", "<p conref='%1$s#Coolant/volume'/><p><xref href='%1$s'/></p>".formatted(uri)));

    assertThat(printText(document))
        .containsSubsequence("1 Coolant 30 l", "2 a 30 l", "Coolant")
        .doesNotContain("missing");
    assertThat(printText(SourceFixture.reimportArchive(document, directory, "m.ditamap")))
        .isEqualTo(printText(document));
  }

  @Test
  void appleDoubleFileIsNoMainFile() throws IOException {
    assertThat(
            printText(
                importEntries(
                    UTF_8, "._m.ditamap", "\0\5\26\7", "m.ditamap", MAP, "a.dita", TOPIC)))
        .contains("50 Nm");
  }

  @Test
  void chapterThatAnEntityFileDeclaresIsNoMainFile() throws IOException {
    String book =
        "<!DOCTYPE book [<!ENTITY % chapters SYSTEM 'chapters.ent'>%chapters;]><book><title>Manual</title>&pump;</book>";
    String declarations = "<!ENTITY pump SYSTEM 'pump.xml'>";

    assertThat(
            printText(
                importEntries(
                    UTF_8, "book.xml", book, "chapters.ent", declarations, "pump.xml", CHAPTER)))
        .contains("Manual", "50 Nm");
    assertThatThrownBy(
            () ->
                importEntries(
                    UTF_8,
                    "book.xml",
                    book,
                    "chapters.ent",
                    declarations,
                    "pump.xml",
                    CHAPTER,
                    "other.xml",
                    CHAPTER))
        .hasMessageContaining("several main files, such as book.xml and other.xml");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "<!-- Product names for \"b.xml\" -->",
        "<!--\n<!ENTITY b SYSTEM 'b.xml'>\n-->",
        "<?note <!ENTITY b SYSTEM 'b.xml'> ?>",
        "<!ENTITY name 'b.xml'>",
        "<!ENTITY example \"<!ENTITY b SYSTEM 'b.xml'>\">",
        "<!ENTITY c PUBLIC 'b.xml' 'c.txt'>"
      })
  void fileNameOutsideASystemIdSelectsNoMainFile(String declarations) {
    assertThatThrownBy(() -> importTwoBooks(declarations))
        .hasMessageContaining("several main files, such as a.xml and b.xml");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "<!-- Ann's parts of \"a.xml\" --><!ENTITY b SYSTEM \"./b.xml\"><!-- End -->",
        "<?xml version='1.0' encoding='UTF-8'?><!ENTITY\r\n b PUBLIC \"-//Ann's//EN\"\r\n\t'b.xml'>",
        "<!ENTITY start '<!--'><!ENTITY % b SYSTEM 'b.xml'>"
      })
  void systemIdExcludesAMainFile(String declarations) throws IOException {
    assertThat(printText(importTwoBooks(declarations))).contains("50 Nm").doesNotContain("25 Nm");
  }

  @Test
  @ExpectedToFail(symptom = "file names that are not UTF-8")
  void unusedEntryWithACodePage437NameIsIgnored() throws IOException {
    assertThat(
            printText(
                importEntries(
                    Charset.forName("IBM437"), "m.ditamap", MAP, "a.dita", TOPIC, "läs.txt", "")))
        .contains("50 Nm");
  }

  @Test
  @ExpectedToFail(symptom = "actual: \"Manual Manual\" to contain")
  void mapIsPreferredToAnOuterMapOfKeys() throws IOException {
    Document document =
        importEntries(
            UTF_8,
            "keys.ditamap",
            formatMap(formatKey("oil", "VG 220")),
            "manual/m.ditamap",
            formatMap("<mapref href='../keys.ditamap'/><topicref href='a.dita'/>"),
            "manual/a.dita",
            TOPIC);

    assertThat(printText(document)).contains("50 Nm");
  }

  @Test
  @ExpectedToFail(symptom = "Untitled \\[catalog]")
  void bookIsPreferredToAnOuterCatalog() throws IOException {
    Document document =
        importEntries(
            UTF_8,
            "catalog.xml",
            "<catalog xmlns='urn:oasis:names:tc:entity:xmlns:xml:catalog'/>",
            "manual/book.xml",
            formatBook(CHAPTER));

    assertThat(printText(document)).contains("50 Nm");
  }

  private Document importTwoBooks(String declarations) throws IOException {
    String otherBook = formatBook(CHAPTER.replace("50", "25"));
    return importEntries(
        UTF_8, "a.xml", formatBook(CHAPTER), "b.xml", otherBook, "names.ent", declarations);
  }

  private Document importEntries(Charset nameCharset, String... namesAndContents)
      throws IOException {
    Path file = directory.resolve("manual.zip");
    try (ZipOutputStream zip = new ZipOutputStream(Files.newOutputStream(file), nameCharset)) {
      for (int index = 0; index < namesAndContents.length; index += 2) {
        zip.putNextEntry(new ZipEntry(namesAndContents[index]));
        zip.write(namesAndContents[index + 1].getBytes(UTF_8));
      }
    }
    return XmlFixture.importDocument(file);
  }
}
