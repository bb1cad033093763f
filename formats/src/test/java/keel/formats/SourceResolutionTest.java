package keel.formats;

import static keel.formats.SourceFixture.SVG;
import static keel.formats.SourceFixture.formatBook;
import static keel.formats.SourceFixture.formatMap;
import static keel.formats.SourceFixture.formatPublication;
import static keel.formats.SourceFixture.formatTopic;
import static keel.formats.SourceFixture.importSources;
import static keel.formats.SourceFixture.listIds;
import static keel.formats.SourceFixture.printText;
import static keel.formats.SourceFixture.writeSources;
import static keel.formats.XmlFixture.exportText;
import static keel.formats.XmlFixture.formatModule;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import keel.core.Blob;
import keel.core.document.Document;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An import takes the file, fragment, entity or variant that its source names, or says why not. */
class SourceResolutionTest {
  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "<xi:include href='pump/chapter.xml'/>",
        "<xi:include href='pump/chapter.xml' xpointer='element(/1)'/>",
        "<chapter xml:base='pump/'><graphic fileref='image.svg'/></chapter>"
      })
  void picturePathIsRelativeToItsOwnFile(String chapter) throws IOException {
    Document document =
        importSources(
            directory,
            "book.xml",
            formatBook(chapter),
            "image.svg",
            SVG.formatted("hull"),
            "pump/chapter.xml",
            "<chapter><graphic fileref='image.svg'/></chapter>",
            "pump/image.svg",
            SVG.formatted("pump"));
    assertThat(document.getNode(listIds(document, "graphic").getFirst()).attributes())
        .containsEntry(
            "blob",
            Blob.fromContent(
                    "image/svg+xml", SVG.formatted("pump").getBytes(StandardCharsets.UTF_8))
                .sha256());
  }

  @Test
  void pictureThatIsNotStoredShowsOnlyItsName() throws IOException {
    Document document =
        importSources(
            directory,
            "a.dita",
            formatTopic(
                "a",
                "<hazardstatement><hazardsymbol href='voltage.svg'/></hazardstatement><image href='../private.svg'/><codeblock><coderef href='limits.txt'/></codeblock>"));
    assertThat(exportText(document, ExportFormat.HTML))
        .contains("[Image: voltage.svg]", "private.svg]", "limits.txt")
        .doesNotContain("<img");
  }

  @Test
  void fragmentIdSelectsOneElement() throws IOException {
    String torques = "<section><para id='a'>50 Nm</para><para id='b'>85 Nm</para></section>";
    assertThat(
            printText(
                importSources(
                    directory,
                    "book.xml",
                    formatBook("<xi:include href='t.xml' fragid='b'/>"),
                    "t.xml",
                    torques)))
        .contains("85 Nm")
        .doesNotContain("50 Nm");
    assertThatThrownBy(
            () ->
                importSources(
                    directory,
                    "book.xml",
                    formatBook("<xi:include href='t.xml' parse='text' fragid='line=1'/>"),
                    "t.xml",
                    torques))
        .hasMessageContaining("fragid");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "[<!ENTITY % hull SYSTEM '../hull.dtd'>%hull;<!ENTITY part 'default'>]",
        "[<!ENTITY % hull PUBLIC '-//Yard//Hull//EN' 'hull.dtd'>%hull;<!ENTITY part 'default'>]",
        "SYSTEM '../hull.dtd'"
      })
  void unreadEntityDeclarationsAreReported(String doctype) {
    assertThatThrownBy(
            () ->
                importSources(
                    directory,
                    "book.xml",
                    "<!DOCTYPE book " + doctype + "><book><para>&part;</para></book>"))
        .hasMessageContaining("hull.dtd");
  }

  @Test
  void defaultAttributeOfAnExternalDtdIsKept() throws IOException {
    assertThat(
            printText(
                importSources(
                    directory,
                    "a.xml",
                    "<!DOCTYPE manual SYSTEM 'a.dtd'><manual><torque>50</torque></manual>",
                    "a.dtd",
                    "<!ELEMENT torque (#PCDATA)><!ATTLIST torque unit CDATA 'lbf-ft'>")))
        .contains("50 lbf-ft");
  }

  @Test
  void publicationGetsTheVariantThatItNames() throws IOException {
    String extension = "<identExtension extensionProducer='YARD' extensionCode='%s'/>";
    String module =
        formatModule("520", "001", "<para>For %s</para>")
            .replace("<dmIdent>", "<dmIdent>" + extension);
    Path publication =
        writeSources(
            directory,
            "pm.xml",
            formatPublication("520"),
            "a.xml",
            module.replace("%s", "FERRY"),
            "b.xml",
            module.replace("%s", "TUG"));
    assertThatThrownBy(() -> Formats.importFile(publication))
        .hasMessageContaining("YARD-FERRY, YARD-TUG");
    Files.writeString(
        publication,
        formatPublication("520")
            .replace("<dmRefIdent>", "<dmRefIdent>" + extension.replace("%s", "TUG")));
    assertThat(printText(XmlFixture.importDocument(publication))).contains("For TUG");
  }

  @Test
  void nestedMarkdownHeadingsStayApart() throws IOException {
    assertThat(
            printText(
                importSources(
                    directory,
                    "a.ditamap",
                    formatMap("<topicref href='a.md'/>"),
                    "a.md",
                    "# Valves\n\n> ### Tank 2\n> #### 40 bar\n")))
        .contains("Tank 2 40 bar");
  }
}
