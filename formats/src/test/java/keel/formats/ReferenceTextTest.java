package keel.formats;

import static keel.formats.SourceFixture.formatBook;
import static keel.formats.SourceFixture.importSources;
import static keel.formats.SourceFixture.printText;
import static keel.formats.XmlFixture.applyEdit;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import keel.core.Id;
import keel.core.Mark;
import keel.core.NodeContent;
import keel.core.Operation;
import keel.core.Position;
import keel.core.document.Document;
import keel.formats.xml.Reserved;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The words of a cross-reference whose target is long or missing. */
class ReferenceTextTest {
  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(
      strings = {"1250 Nm", "1 250 000 Pa", "0.125 mm", "55 lbf ft", "10 to 20 bar", "M12x1.5"})
  void truncatedTextHasAQuantityWholeOrNotAtAll(String quantity) throws IOException {
    for (int length = 100; length < 122; length++) {
      String warning = "x".repeat(length) + " " + quantity + " afterwards, and inspect the studs.";
      String text =
          printText(
              importSources(
                  directory,
                  "a.xml",
                  formatBook(
                      "<para xml:id='w'>"
                          + warning
                          + "</para><para>See <xref linkend='w'/></para>")));
      assertThat(text.substring(text.indexOf("See ")))
          .matches("See x+( \\Q" + quantity + "\\E[a-z, ]*)?…");
    }
  }

  @Test
  void wordsMarkEachReferenceToADeletedTarget() throws IOException {
    Document document =
        importSources(
            directory,
            "a.xml",
            formatBook(
                "<chapter xml:id='t'><title>Torque</title></chapter><para>Use <link linkend='t'>the table</link></para>"));
    Id target = XmlFixture.findNode(document, "Torque").id();
    Mark reference =
        new Mark(4, 5, "xref", Map.of(Reserved.OBJECT, "", Reserved.TARGET, target.toString()));
    applyEdit(
        document,
        new Operation.Insert(
            document.getRootId(),
            Position.LAST,
            new NodeContent("para", "", "See \uFFFC", Map.of(), List.of(reference), List.of())));
    assertThat(printText(document)).doesNotContain("missing");

    applyEdit(document, new Operation.Delete(target));
    assertThat(printText(document))
        .endsWith("Use the table [missing target] See [missing: Torque]");
  }
}
