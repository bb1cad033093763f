package keel.formats;

import static keel.formats.SourceFixture.formatBook;
import static keel.formats.SourceFixture.importSources;
import static keel.formats.SourceFixture.printText;
import static keel.formats.XmlFixture.applyEdit;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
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
import org.junit.jupiter.params.provider.CsvSource;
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

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "25<sub>0</sub><sup>+0.2</sup> mm | 25_0^+0.2 mm",
        "25<sup>+0.2</sup><sub>−0.1</sub> | 25^+0.2_−0.1",
        "10<sup>n</sup> | 10^n",
        "(2+3)<sup>2</sup> | (2+3)^2",
        "10<sup>2</sup>5 | 10^2 5",
        "10<sup><emphasis>3</emphasis></sup> | 10^3",
        "5 m<sup>3</sup> CO<sub>2</sub> | 5 m3 CO2",
        "2<sup>nd</sup> 40<sup>®</sup> | 2nd 40®"
      })
  void scriptExtendsNoNumberInAReference(String title, String expectedText) throws IOException {
    String markup = title.replace("sub>", "subscript>").replace("sup>", "superscript>");
    Document document =
        importSources(
            directory,
            "a.xml",
            formatBook(
                "<chapter xml:id='t'><title>%s</title><para>See <xref linkend='t'/></para></chapter>"
                    .formatted(markup)));

    assertThat(printText(document)).endsWith("See Chapter 1, “" + expectedText + "”");
  }

  @Test
  void referenceAndFootnoteStateADeletionFlag() throws IOException {
    Document document =
        importSources(
            directory,
            "a.xml",
            formatBook(
                """
                <chapter revisionflag='deleted'><title>Old</title><para xml:id='t'>Use 30 l.</para></chapter>
                <chapter><title>New</title><para>See <xref linkend='t'/>\
                <footnote revisionflag='deleted'><para>Or 40 l.</para></footnote></para></chapter>"""));

    assertThat(printText(document)).endsWith("See Use 30 l. [deleted]^[1] [1] [deleted] Or 40 l.");
  }

  @Test
  void differentApplicabilitiesReadDifferently() throws IOException {
    Map<String, String> expressionsByText = new HashMap<>();
    SplittableRandom random = new SplittableRandom(1);
    for (int count = 0; count < 100; count++) {
      String expression = createExpression(random, 0);
      String content =
          """
          <referencedApplicGroup><applic id='a'>%s</applic></referencedApplicGroup><procedure><mainProcedure>
          <proceduralStep applicRefId='a'><para>Set.</para></proceduralStep></mainProcedure></procedure>"""
              .formatted(expression);
      String text =
          printText(
              importSources(
                  directory, "module.xml", XmlFixture.formatModule("520", "001", content)));

      for (String part : text.split("Applicable to:", 2)) {
        assertThat(expressionsByText.computeIfAbsent(part, _ -> expression)).isEqualTo(expression);
      }
    }
    assertThat(expressionsByText).hasSizeGreaterThan(20);
  }

  private static String createExpression(SplittableRandom random, int depth) {
    if (depth == 3 || (depth > 0 && random.nextInt(3) > 0)) {
      return "<assert applicPropertyIdent='hull' applicPropertyValues='1'/>";
    }
    StringBuilder operands = new StringBuilder();
    for (int count = random.nextInt(2, 4); count > 0; count--) {
      operands.append(createExpression(random, depth + 1));
    }
    return "<evaluate andOr='%s'>%s</evaluate>".formatted(depth % 2 == 0 ? "and" : "or", operands);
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
