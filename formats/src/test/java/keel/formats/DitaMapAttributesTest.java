package keel.formats;

import static keel.formats.SourceFixture.formatMap;
import static keel.formats.SourceFixture.formatTopic;
import static keel.formats.SourceFixture.printText;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import keel.testing.ExpectedToFail;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The instructions of a DITA map entry that change what a DITA processor prints. */
class DitaMapAttributesTest {
  @TempDir Path directory;

  @Test
  @ExpectedToFail(symptom = "See \\[missing: Copy.dita]")
  void referenceToACopyToNameFindsItsTopic() throws IOException {
    assertThat(
            printMap(
                "<topicref href='Pump.dita' copy-to='Copy.dita'/><topicref href='Link.dita'/>"))
        .doesNotContain("[missing");
  }

  @Test
  @ExpectedToFail(symptom = "1 Pump 50 Nm\" not to be equal")
  void topicThatIsNotForPrintIsOmittedOrSaysSo() throws IOException {
    assertThat(printMap("<topicref href='Pump.dita' print='no'/>"))
        .isNotEqualTo(printMap("<topicref href='Pump.dita'/>"));
  }

  @Test
  @ExpectedToFail(symptom = "50 Nm \\[ditavalref]")
  void branchFilterIsNotPrintedAsItsElementName() throws IOException {
    assertThat(printMap("<topicref href='Pump.dita'><ditavalref href='tug.ditaval'/></topicref>"))
        .doesNotContain("[ditavalref]");
  }

  private String printMap(String entries) throws IOException {
    return printText(
        SourceFixture.importSources(
            directory,
            "m.ditamap",
            formatMap(entries),
            "Pump.dita",
            formatTopic("Pump", "<p>50 Nm</p>"),
            "Link.dita",
            formatTopic("Link", "<p>See <xref href='Copy.dita'/></p>"),
            "tug.ditaval",
            "<val><prop att='product' val='tug' action='exclude'/></val>"));
  }
}
