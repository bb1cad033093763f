package keel.formats;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import keel.core.NodeView;
import keel.core.Operation;
import keel.core.document.Document;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MixedContentExportTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "<dmodule><content><description><para>Use<randomList><listItem><para>Oil</para></listItem>"
            + "</randomList>Torque 255 bolts</para></description></content></dmodule>",
        "<article xmlns='http://docbook.org/ns/docbook' version='5.0'><title>T</title>"
            + "<para>Use<note><para>Hot</para></note>Torque 255 bolts</para></article>",
        "<!DOCTYPE topic PUBLIC '-//OASIS//DTD DITA Topic//EN' 'topic.dtd'><topic id='t'><title>T</title>"
            + "<body><p>Use<note>Hot</note>Torque 255 bolts</p></body></topic>",
        "<!DOCTYPE topic PUBLIC '-//OASIS//DTD DITA Topic//EN' 'topic.dtd'><topic id='t'><title>T</title>"
            + "<body><ul><li>Use<note>Hot</note>Torque 255 bolts</li></ul></body></topic>"
      })
  void keepsAParagraphBreakInTextThatFollowsABlock(String xml, @TempDir Path directory)
      throws IOException {
    Document document = SourceFixture.importSources(directory, "a.xml", xml);
    XmlFixture.applyEdit(
        document,
        new Operation.SplitText(
            XmlFixture.findNode(document, "Torque 255 bolts").id(), "Torque 25".length(), null));
    String exported = XmlFixture.exportText(document, ExportFormat.XML);

    assertThat(exported).doesNotContainPattern("</(p|para)>\\s*</\\1>");
    assertThat(XmlFixture.listNodes(SourceFixture.importSources(directory, "b.xml", exported)))
        .as(exported)
        .extracting(NodeView::text)
        .containsSubsequence("Torque 25", "5 bolts");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void referenceNamesTheNumberThatAnS1000dStepHasInTheExport(
      boolean isDita, @TempDir Path directory) throws IOException {
    Document document =
        SourceFixture.importSources(
            directory,
            isDita ? "map.ditamap" : "book.xml",
            isDita ? SourceFixture.formatMap("") : SourceFixture.formatBook(""));
    String steps =
        """
        <procedure><mainProcedure><proceduralStep><para>Stop.</para>
        <proceduralStep id='valve'><para>Close.</para></proceduralStep></proceduralStep>
        <proceduralStep><para>Repeat <internalRef internalRefId='valve'/>.</para></proceduralStep>
        </mainProcedure></procedure>
        """;
    SourceFixture.addSources(
        document, directory, "pump.xml", XmlFixture.formatModule("040", "001", steps));
    String exported = XmlFixture.exportText(document, ExportFormat.XML);

    assertThat(SourceFixture.printText(SourceFixture.importSources(directory, "b.xml", exported)))
        .containsPattern("1\\. Stop\\. a\\. Close\\. 2\\. Repeat (Step )?1\\.a\\.$");
  }
}
