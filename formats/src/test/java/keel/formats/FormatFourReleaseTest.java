package keel.formats;

import static keel.formats.SourceFixture.formatBook;
import static keel.formats.SourceFixture.printText;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import keel.core.MergeRules;
import keel.core.view.CachingView;
import keel.testing.ExpectedToFail;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * A release of format 4 keeps the words that its approvals cover, even misleading ones. Each test
 * prints two releases that differ in meaning, so a corrected wording or a notice would pass it.
 */
class FormatFourReleaseTest {
  @TempDir Path directory;

  @Test
  @ExpectedToFail(symptom = "\\[1] Oiled\\.\" not to be equal")
  void footnoteWithAConditionDiffersFromOneWithout() throws IOException {
    String content = "<para>50 Nm<footnote %s><para>Oiled.</para></footnote></para>";

    assertThat(printChapter(content.formatted("condition='H1'")))
        .isNotEqualTo(printChapter(content.formatted("")));
  }

  @Test
  @ExpectedToFail(symptom = "Ream 250”\" not to be equal")
  void referenceToASubscriptDiffersFromOneToALongerNumber() throws IOException {
    String content =
        "<section xml:id='bore'><title>Ream 25%s</title><para>See <xref linkend='bore'/></para></section>";

    assertThat(
            printChapter(content.formatted("<subscript>0</subscript>")).replaceFirst(".*See", ""))
        .isNotEqualTo(printChapter(content.formatted("0")).replaceFirst(".*See", ""));
  }

  @Test
  @ExpectedToFail(symptom = "Set\\.\" not to be equal")
  void applicabilitiesWithDifferentGroupingDiffer() throws IOException {
    String operand = "<assert applicPropertyIdent='hull' applicPropertyValues='%d'/>";
    Object[] operands = {
      operand.formatted(1), operand.formatted(2), operand.formatted(3), operand.formatted(4)
    };

    assertThat(
            printStep(
                "<evaluate andOr='or'><evaluate andOr='and'>%s%s%s</evaluate>%s</evaluate>"
                    .formatted(operands)))
        .isNotEqualTo(
            printStep(
                "<evaluate andOr='or'><evaluate andOr='and'>%s%s</evaluate>%s%s</evaluate>"
                    .formatted(operands)));
  }

  private String printStep(String applicability) throws IOException {
    String content =
        """
        <referencedApplicGroup><applic id='a'>%s</applic></referencedApplicGroup><procedure><mainProcedure>
        <proceduralStep applicRefId='a'><para>Set.</para></proceduralStep></mainProcedure></procedure>"""
            .formatted(applicability);
    return printRelease(XmlFixture.formatModule("520", "001", content))
        .replaceFirst(".*Applicable to:", "");
  }

  private String printChapter(String content) throws IOException {
    return printRelease(formatBook("<chapter><title>Pumps</title>" + content + "</chapter>"));
  }

  private String printRelease(String xml) throws IOException {
    CachingView release =
        new CachingView(SourceFixture.importSources(directory, "source.xml", xml));
    release.setRules(MergeRules.FORMAT_4);
    return printText(release);
  }
}
