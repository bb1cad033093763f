package keel.formats;

import static keel.formats.SourceFixture.formatBook;
import static keel.formats.SourceFixture.formatTask;
import static keel.formats.SourceFixture.formatTopic;
import static keel.formats.SourceFixture.importSources;
import static keel.formats.SourceFixture.listIds;
import static keel.formats.SourceFixture.printText;
import static keel.formats.XmlFixture.applyEdit;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import javax.xml.xpath.XPathFactory;
import keel.core.Id;
import keel.core.Mark;
import keel.core.NodeContent;
import keel.core.Operation;
import keel.core.Position;
import keel.core.document.Document;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.xml.sax.InputSource;

/** An XML export that rearranges content keeps its conditions, references and values. */
class RepairedMeaningTest {
  @TempDir Path directory;

  static Stream<Arguments> listConditionalSteps() {
    return Stream.of(
        Arguments.of(
            "li", "product", formatTopic("a", "<ol><li>One</li><li product='tug'>Two</li></ol>")),
        Arguments.of(
            "step",
            "product",
            formatTask(
                "a",
                "<steps><step><cmd>One</cmd></step><step product='tug barge'><cmd product='tug ferry'>Two</cmd></step></steps>")),
        Arguments.of(
            "step",
            "condition",
            formatBook(
                "<chapter><title>A</title><procedure><step><para>One</para></step><step condition='tug'><para>Two</para></step></procedure></chapter>")),
        Arguments.of(
            "proceduralStep",
            "applicRefId",
            XmlFixture.formatModule(
                "520",
                "001",
                "<procedure><mainProcedure><proceduralStep><para>One</para></proceduralStep><proceduralStep applicRefId='tug'><para>Two</para></proceduralStep></mainProcedure></procedure>")));
  }

  @ParameterizedTest
  @MethodSource("listConditionalSteps")
  void warningBesideAConditionalStepStaysUnconditional(
      String stepType, String attribute, String source) throws Exception {
    for (int index = 0; index < 2; index++) {
      Document document = importSources(directory, "a.xml", source);
      insertWarningAfter(document, listIds(document, stepType).get(index));
      String conditionPath = "//text()[contains(., '%s')]/ancestor::*/@" + attribute;
      assertThat(evaluatePath(document, "/")).contains("Hot");
      assertThat(evaluatePath(document, conditionPath.formatted("Hot"))).isEmpty();
      assertThat(evaluatePath(document, conditionPath.formatted("Two"))).isEqualTo("tug");
    }
  }

  @ParameterizedTest
  @MethodSource("listConditionalSteps")
  void stepKeepsAConditionThatIsDisjointFromItsContent(
      String stepType, String attribute, String source) throws Exception {
    Document document =
        importSources(directory, "a.xml", source.replace("Two</li>", "<p>Two</p></li>"));
    List<Id> steps = listIds(document, stepType);
    applyEdit(
        document,
        new Operation.SetAttribute(
            document.getChildren(steps.getLast()).getFirst(), attribute, "cold"));
    insertWarningAfter(document, steps.getFirst());
    String countPath =
        "count(//text()[contains(., '%s')]/ancestor::*[contains(@" + attribute + ", '%s')])";
    assertThat(evaluatePath(document, countPath.formatted("Hot", "tug"))).isEqualTo("0");
    assertThat(evaluatePath(document, countPath.formatted("Two", "cold"))).isEqualTo("1");
    assertThat(evaluatePath(document, "count(//cmd/following-sibling::*[self::cmd or self::note])"))
        .isEqualTo("0");
    if (stepType.equals("proceduralStep")) {
      assertThat(evaluatePath(document, countPath.formatted("Two", "tug"))).isEqualTo("1");
    } else {
      assertThat(evaluatePath(document, "/"))
          .containsSubsequence("Hot", "[" + attribute + ": tug", "Two");
      assertThat(evaluatePath(document, countPath.formatted(": tug", "tug"))).isEqualTo("0");
    }
  }

  @Test
  void warningBesideAReusedStepIsInNoContentReference() throws Exception {
    for (int index = 0; index < 2; index++) {
      Document document =
          importSources(
              directory,
              "a.dita",
              formatTopic("a", "<ol><li id='s'>Vent</li><li conref='#a/s'/></ol>"));
      insertWarningAfter(document, listIds(document, "li").get(index));
      assertThat(evaluatePath(document, "count(//*[@conref]//note)")).isEqualTo("0");
      assertThat(evaluatePath(document, "//li[2]")).contains("Hot", "Vent");
    }
  }

  @Test
  void flattenedElementStatesItsCondition() throws Exception {
    Document document =
        importSources(
            directory,
            "a.dita",
            formatTopic("a", "<note><p>Hot</p></note><note product='tug'>50 Nm</note>"));
    List<Id> notes = listIds(document, "note");
    applyEdit(document, new Operation.Move(notes.getLast(), notes.getFirst(), Position.LAST));
    assertThat(evaluatePath(document, "/")).contains("[product: tug] 50 Nm");
  }

  @Test
  void formatThatEndsInAReusedPhraseDoesNotDivideIt() throws IOException {
    Document document =
        importSources(
            directory,
            "a.dita",
            formatTopic("a", "<p>To <ph id='v'>50 Nm</ph></p><p>Use <ph conref='#a/v'/>.</p>"));
    addBoldPrefix(document, listIds(document, "p").getFirst(), "To 50");
    assertThat(printExport(document)).endsWith("To 50 Nm Use 50 Nm.");
  }

  @Test
  void formatThatEndsInAQuantityDoesNotDivideIt() throws IOException {
    Document document =
        importSources(
            directory,
            "a.xml",
            XmlFixture.formatModule(
                "520",
                "001",
                "<para>To <quantity><quantityGroup quantityUnitOfMeasure='N.m'><quantityValue>20</quantityValue><quantityTolerance>2</quantityTolerance></quantityGroup></quantity></para>"));
    addBoldPrefix(document, listIds(document, "para").getFirst(), "To 20");
    assertThat(printExport(document)).endsWith("To 20 ±2 N.m");
  }

  @ParameterizedTest
  @CsvSource({
    "simpletable, sthead, stentry, stentry, strow, stentry, stentry",
    "properties, prophead, proptypehd, propvaluehd, property, proptype, propvalue"
  })
  void headingAfterAnotherRowStaysARow(
      String table,
      String heading,
      String firstHeading,
      String secondHeading,
      String row,
      String firstCell,
      String secondCell)
      throws Exception {
    String rowFormat = "<%1$s><%2$s>%4$s</%2$s><%3$s>%5$s</%3$s></%1$s>";
    Document document =
        importSources(
            directory,
            "a.dita",
            "<reference id='a'><title>A</title><refbody><%1$s>%2$s%3$s</%1$s></refbody></reference>"
                .formatted(
                    table,
                    rowFormat.formatted(heading, firstHeading, secondHeading, "Dry", "Oiled"),
                    rowFormat.formatted(row, firstCell, secondCell, "50", "40")));
    applyEdit(
        document,
        new Operation.Move(
            listIds(document, row).getFirst(),
            listIds(document, table).getFirst(),
            Position.FIRST));
    assertThat(evaluatePath(document, "//" + table + "/" + row + "[2]/*[2]")).isEqualTo("Oiled");
  }

  @Test
  void continuedDitaListStatesItsFirstNumber() throws IOException {
    Document document =
        importSources(
            directory,
            "a.dita",
            formatTopic("a", "<ol><li>Stop</li><li>Vent</li></ol><ol><li>Open</li></ol>"));
    applyEdit(
        document,
        new Operation.SetAttribute(listIds(document, "ol").getLast(), "continuation", "continues"));
    assertThat(printExport(document)).contains("Vent [The next list starts at number 3.]");
  }

  private static void insertWarningAfter(Document document, Id step) {
    applyEdit(
        document,
        new Operation.Insert(
            document.getNode(step).parent(),
            new Position.After(step),
            new NodeContent("warning", "", "Hot", Map.of(), List.of(), List.of())));
  }

  private static void addBoldPrefix(Document document, Id node, String prefix) {
    applyEdit(
        document,
        new Operation.AddMark(
            node, new Mark(0, prefix.length(), "emphasis", Map.of("role", "bold")), null));
  }

  private String printExport(Document document) throws IOException {
    return printText(
        importSources(directory, "export.xml", XmlFixture.exportText(document, ExportFormat.XML)));
  }

  private static String evaluatePath(Document document, String expression) throws Exception {
    String xml =
        XmlFixture.exportText(document, ExportFormat.XML).replaceFirst("<!DOCTYPE[^>]*>", "");
    return XPathFactory.newInstance()
        .newXPath()
        .evaluate(expression, new InputSource(new StringReader(xml)));
  }

  @ParameterizedTest
  @CsvSource({
    "Pub _newline, 1 25",
    "asciidoc-br, 1 25",
    "linebreak, 1 25",
    "normal-line-break, 1 25",
    "Pub _font, 125",
    "Pub _nolinebreak, 125"
  })
  void onlyABreakInstructionSeparatesNumbers(String instruction, String expected)
      throws IOException {
    Document document =
        importSources(
            directory,
            "a.xml",
            SourceFixture.formatBook("<para>1<?" + instruction + "?>25</para>"));
    assertThat(printText(document)).endsWith(expected);
  }

  @ParameterizedTest
  @CsvSource({
    "properties, section",
    "properties, entry",
    "choicetable, section",
    "simpletable, entry"
  })
  void misplacedTableKeepsItsColumns(String tableType, String parentType) throws Exception {
    Document document =
        importSources(
            directory,
            "a.dita",
            "<reference id='a'><title>A</title><refbody><properties><prophead><proptypehd>Bolt</proptypehd><propvaluehd>Dry</propvaluehd><propdeschd>Oiled</propdeschd></prophead>"
                + "<property><proptype>M8</proptype><propdesc>20</propdesc></property></properties><section><p>End</p></section>"
                + "<table><tgroup cols='1'><tbody><row><entry/></row></tbody></tgroup></table>"
                + "<simpletable><strow><stentry>M8</stentry><stentry/><stentry>20</stentry></strow></simpletable></refbody>"
                + "<task id='b'><title>B</title><taskbody><steps><step><cmd/><choicetable><chrow><choption/><chdesc>20</chdesc></chrow></choicetable></step></steps></taskbody></task></reference>");
    applyEdit(
        document,
        new Operation.Move(
            listIds(document, tableType).getFirst(),
            listIds(document, parentType).getFirst(),
            Position.LAST));

    assertThat(
            evaluatePath(
                document,
                "//%s//strow/stentry[%d]"
                    .formatted(parentType, tableType.equals("choicetable") ? 2 : 3)))
        .isEqualTo("20");
  }
}
