package keel.formats;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import keel.core.Id;
import keel.core.NodeContent;
import keel.core.Operation;
import keel.core.Position;
import keel.core.document.Document;
import keel.formats.presentation.ManualTree;
import keel.formats.presentation.Presenter;
import keel.formats.presentation.TargetIndex;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * How imported markup reads. Unless a test says otherwise, it checks the presenter and the HTML
 * export.
 */
class PresentationTest {
  private static final String MODULE_CODE = "DMC-TUG-A-28-10-05-00A-520B-C";

  @TempDir Path directory;
  private Document document;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
      Torque <quantity><quantityGroup quantityUnitOfMeasure='N.m'><quantityValue>20</quantityValue><quantityTolerance>2</quantityTolerance></quantityGroup></quantity>. | Torque 20 ±2 N.m.
      Lift <quantity><quantityGroup><quantityValue quantityUnitOfMeasure='kg'>40</quantityValue></quantityGroup></quantity> slowly | Lift 40 kg slowly
      Gap <quantityGroup quantityUnitOfMeasure='mm'> <quantityValue>0.7</quantityValue> <quantityTolerance quantityToleranceType='plus'>0.1</quantityTolerance><quantityTolerance quantityToleranceType='minus'>0.2</quantityTolerance></quantityGroup> | Gap 0.7 +0.1 −0.2 mm
      Set <quantityGroup quantityGroupType='minimum'><quantityValue>18</quantityValue></quantityGroup><quantityGroup quantityGroupType='maximum'><quantityValue>22</quantityValue></quantityGroup> | Set minimum 18 maximum 22
      Heat to <quantityValue quantityUnitOfMeasure='degC'>90</quantityValue> for <quantityValue quantityUnitOfMeasure='um51'>2</quantityValue> | Heat to 90 °C for 2 um51
      Set <changeInline changeType='delete'>45</changeInline><changeInline changeType='add'>50</changeInline>. | Set [deleted: 45] 50.
      Use <toolRef toolNumber='T-17'/> | Use tool T-17
      The <acronym><acronymTerm>PTO</acronymTerm><acronymDefinition>power take-off</acronymDefinition></acronym> | The PTO (power take-off)
      """)
  void s1000dValuesKeepTheirUnitsAndSigns(String markup, String expected) throws IOException {
    importModule("<description><para>" + markup + "</para></description>");
    assertLines(expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
      <menuchoice><guimenu>Edit</guimenu><guimenuitem>Preferences</guimenuitem></menuchoice> | Edit > Preferences
      <menuchoice> <guimenu>Edit</guimenu> <guimenuitem>P<accel>r</accel>int</guimenuitem></menuchoice> | Edit > Print
      <keycombo><keycap function='control'/><keycap>C</keycap></keycombo> | Control+C
      <keycombo><emphasis role='bold'><keycap>F1</keycap></emphasis><keycap>2</keycap></keycombo> | F1+2
      <keycombo><emphasis><keycap>F1</keycap><keycap>2</keycap></emphasis><subscript><keycap>3</keycap></subscript></keycombo> | F1+2+3
      <simplelist type='inline'><member>12</member><member>14</member></simplelist> | 12, 14
      <personname><firstname>Ada</firstname><surname>Berg</surname></personname> says <quote>stop</quote> | Ada Berg says “stop”
      Two <acronym>PLC</acronym>s, 5 m<superscript>2</superscript>, <emphasis>4</emphasis><emphasis role='bold'>5</emphasis> | Two PLCs, 5 m2, 45
      From <low>20</low><high>2</high> to<limit unit='bar' margin='0.5'>7</limit>. | From 20 2 to 7 bar [margin: 0.5].
      <whole>20</whole><tenths>.5</tenths> | 20 .5
      Set <phrase revisionflag='added'>50</phrase><phrase revisionflag='deleted'>45</phrase>. | Set 50 [deleted: 45].
      Set <relief pressure='12'/> | Set [relief – pressure: 12]
      <phrase condition='diesel'>Bleed</phrase> it | Bleed [condition: diesel] it
      """)
  void inlineMarkupFusesNoTextAndHidesNoValue(String markup, String expected) throws IOException {
    importBook("<chapter><title>Pumps</title><para>" + markup + "</para></chapter>");
    assertLines(expected);
  }

  @Test
  void blockThatARevisionDeletedIsMarked() throws IOException {
    importText(
        """
        <task id='t'><title>Drain</title><taskbody><context><p status='deleted'>Wait.</p></context>
        <steps><step status='deleted'><cmd>Open it.</cmd></step><step status='new'><cmd>Vent it.</cmd></step></steps></taskbody></task>
        """);
    assertThat(String.join(" ", listPrintedLines()))
        .contains("[deleted: Wait.] 1. [deleted] Open it. 2. Vent it.");
  }

  @Test
  void exponentStaysApartFromItsBaseInPlainText() throws IOException {
    importBook(
        """
        <chapter xml:id='c'><title>After 10<superscript>3</superscript> hours</title>
        <para>The 1<superscript>st</superscript> 5 m<superscript>2</superscript> of <xref linkend='c'/></para></chapter>
        """);
    assertLines("The 1st 5 m2 of Chapter 1, “After 10^3 hours”");
    assertThat(XmlFixture.exportText(document, ExportFormat.HTML))
        .contains(">1 After 10^3 hours</a>", "After 10<sup>3</sup> hours</h2>");
  }

  @Test
  void moduleCodeIsInItsStandardOrder() throws IOException {
    importModule(
        "<description><para>See "
            + XmlFixture.formatModuleReference("520")
            + ".</para></description>");
    assertLines("See " + MODULE_CODE + ".");
  }

  @Test
  void referenceNamesTheSpareAndAWarningIsPrintedInFull() throws IOException {
    importModule(
        """
        <warningsAndCautions><warning id='hot'><warningAndCautionPara>The oil is hot.</warningAndCautionPara></warning></warningsAndCautions>
        <warningsAndCautionsRef><warningRef id='live' warningIdentNumber='w-1'/><cautionRef id='absent' cautionIdentNumber='c-9'/></warningsAndCautionsRef>
        <warningRepository><warningSpec><warningIdent warningIdentNumber='w-1'/><warningAndCautionPara>440 V is present.</warningAndCautionPara></warningSpec></warningRepository>
        <procedure><spareDescr id='seal'><name>Shaft seal</name><reqQuantity unitOfMeasure='EA'>2</reqQuantity></spareDescr>
        <mainProcedure><proceduralStep warningRefs='hot live' cautionRefs='absent'><para>Discard the <internalRef internalRefId='seal'/>.</para></proceduralStep></mainProcedure></procedure>
        """);
    assertLines("Quantity: 2 EA", "Discard the Shaft seal.");
    assertThat(listPrintedLines())
        .containsSubsequence(
            "Warning: The oil is hot.",
            "Warning: 440 V is present. (w-1)",
            "Caution: [missing caution] (c-9)",
            "Discard the Shaft seal.");
  }

  @Test
  void faultIsolationKeepsItsAnswersAndLimits() throws IOException {
    importModule(
        """
        <isolationMainProcedure>
        <isolationStep><isolationStepQuestion>Does it leak?</isolationStepQuestion>
        <yesNoAnswer><yesAnswer nextActionRefId='stop'/><noAnswer nextActionRefId='run'/></yesNoAnswer></isolationStep>
        <isolationProcedureEnd id='run'><action>Run it.</action></isolationProcedureEnd>
        <isolationProcedureEnd id='stop'><action>Stop it.</action></isolationProcedureEnd>
        </isolationMainProcedure>
        <limit><threshold thresholdUnitOfMeasure='th06'><thresholdValue>500</thresholdValue><tolerance toleranceLow='10' toleranceHigh='25'/></threshold></limit>
        <limit><threshold thresholdUnitOfMeasure='th06'><thresholdValue>90</thresholdValue><tolerance toleranceType='plusorminus' toleranceValue='5'/></threshold></limit>
        <limit><threshold><thresholdValue>30</thresholdValue><tolerance toleranceType='minus' toleranceLow='2'/></threshold></limit>
        """);
    assertLines("Does it leak?", "Yes: Go to Step 3", "No: Go to Step 2");
    assertThat(String.join(" ", listPrintedLines()))
        .contains(
            "2. Run it. 3. Stop it.", "500 −10 +25 days", "90 ±5 days", "tolerance type: minus");
  }

  @Test
  void docBookReferencesNameTheirOwnTargets() throws IOException {
    importBook(
        """
        <chapter label='7'><title>Pumps</title>
        <para><xref linkend='html'/>; <xref linkend='cals'/>; <xref linkend='item'/>; <xref linkend='term'/>;
        <xref linkend='step'/>; <xref linkend='word'/>; <xref linkend='mark'/>; <xref linkend='absent'/></para>
        <table xml:id='html'><caption>Flows</caption><tr><td>5</td></tr></table>
        <table xml:id='cals'><title>Bolts</title><tgroup cols='1'><tbody><row><entry>M8</entry></row></tbody></tgroup></table>
        <orderedlist><listitem><para>One</para></listitem><listitem xml:id='item'><para>Two</para></listitem></orderedlist>
        <variablelist><varlistentry xml:id='term'><term>Lift</term><listitem><para>Height</para></listitem></varlistentry></variablelist>
        <procedure><step><para>Stop</para><substeps><step><para>Lock</para></step><step xml:id='step'><para>Tag</para></step></substeps></step></procedure>
        <glosslist><glossentry xml:id='word'><glossterm>Sump</glossterm><glossdef><para>A well</para></glossdef></glossentry></glosslist>
        <screen>pump <co xml:id='first'/> -f <co xml:id='mark'/></screen>
        <calloutlist><callout arearefs='mark'><para>Fast</para></callout></calloutlist></chapter>
        """);
    assertLines(
        "Table 7-1, “Flows”; Table 7-2, “Bolts”; 2; Lift; Step 1.b; Sump; (2); [missing: absent]",
        "pump (1) -f (2)");
    assertThat(String.join(" ", listPrintedLines()))
        .contains(
            "7 Pumps", "Table 7-1 Flows", "Table 7-2 Bolts", "1. Stop a. Lock b. Tag", "2. Fast");
  }

  @Test
  void listsContinueAndStartWhereTheSourceSays() throws IOException {
    String item = "<listitem><para>x</para></listitem>";
    importBook(
        """
        <chapter><title>Pumps</title><orderedlist>%1$s%1$s</orderedlist><note><para>Wait</para></note>
        <orderedlist continuation='continues'>%1$s</orderedlist>
        <section><title>More</title><orderedlist continuation='continues'>%1$s</orderedlist>
        <orderedlist startingnumber='5' numeration='loweralpha'>%1$s%1$s</orderedlist>
        <orderedlist numeration='upperroman'><listitem override='9'><para>x</para></listitem>%1$s</orderedlist></section></chapter>
        """
            .formatted(item));
    assertThat(listNumbers("listitem")).containsExactly("1", "2", "3", "4", "e", "f", "IX", "X");
    assertThat(listPrintedLines())
        .containsSubsequence("1.", "2.", "3.", "4.", "e.", "f.", "IX.", "X.");
  }

  @Test
  void chapterKeepsItsNumberAndReferencesWhenExportedAlone() throws IOException {
    importBook(
        """
        <preface><title>Scope</title></preface>
        <part><title>Hull</title><chapter xml:id='plates'><title>Plates</title></chapter><chapter><title>Paint</title></chapter></part>
        <part><title>Engine</title><chapter><title>Pumps</title><section><title>Seals</title><para>See <xref linkend='plates'/>.</para></section></chapter></part>
        <appendix><title>Tools</title><section><title>Keys</title></section></appendix>
        """);
    assertThat(listNumbers("preface|part|chapter|section|appendix"))
        .containsExactly("", "Part I", "1", "2", "Part II", "3", "3.1", "A", "A.1");
    assertThat(listPrintedLines()).contains("Part II Engine", "3 Pumps", "A.1 Keys");
    Id chapter = XmlFixture.findNode(document, "Pumps").id();
    assertThat(
            XmlFixture.listPrintedLines(
                XmlFixture.exportSubtree(document, ExportFormat.HTML, chapter)))
        .containsSubsequence("3 Pumps", "3.1 Seals", "See Chapter 1, “Plates”.");
    assertThat(XmlFixture.exportSubtree(document, ExportFormat.XML, chapter))
        .contains("label=\"3\"", "See <phrase>Chapter 1, “Plates”</phrase>.");
  }

  @Test
  void bookmapIsNumberedAsABookAndTitlesKeepTheirKeyedNames() throws IOException {
    writeTopic("about", "About", "");
    writeTopic(
        "names",
        "Names",
        "<p><ph id='ship'>Tern</ph></p><note id='hot' type='warning'>It is hot.</note>");
    writeTopic(
        "start",
        "Start the <keyword keyref='pump'/> on <ph conkeyref='names/ship'/>",
        "<note conref='names.dita#names/hot'/>");
    writeTopic("stop", "Stop", "<p>Reverse <xref href='start.dita'/>.</p>");
    writeTopic("tools", "Tools", "<p>For <xref keyref='stop'/>.</p>");
    importText(
        """
        <bookmap><booktitle><mainbooktitle>Tug</mainbooktitle></booktitle><frontmatter>
        <keydef keys='pump'><topicmeta><keywords><keyword>AquaMax</keyword></keywords></topicmeta></keydef>
        <keydef keys='names' href='names.dita'/><keydef keys='stop' href='stop.dita'/><preface href='about.dita'/></frontmatter>
        <chapter href='start.dita'><topicref keyref='stop'/></chapter><appendix href='tools.dita'/></bookmap>
        """);
    assertLines("Reverse Chapter 1, “Start the AquaMax on Tern”.", "For Section 1.1, “Stop”.");
    assertThat(listPrintedLines())
        .containsSubsequence(
            "About", "1 Start the AquaMax on Tern", "Warning", "It is hot.", "1.1 Stop", "A Tools")
        .doesNotContain("Names");
  }

  @Test
  void cyclesOfReferencesEnd() throws IOException {
    importText(
        """
        <topic id='t'><title>Loop <xref href='#t'/></title><body><p id='a' conref='#t/b'/><p id='b' conref='#t/a'/>
        <p><ph id='c'>x <ph conref='#t/c'/><ph conref='#t/c'/></ph></p>
        <ul id='d'><li>y<ul conref='#t/d'><li/></ul><ul conref='#t/d'><li/></ul></li></ul></body></topic>
        """);
    assertThat(listPrintedLines())
        .contains("[A content reference includes itself.]", "[Further reused content is omitted.]");
  }

  @Test
  void deepNestingIsPrintedWhole() throws IOException {
    document = XmlFixture.createDocument(NodeContent.of("book", "Manual", ""));
    Id parent = document.getRootId();
    for (int depth = 0; depth < 6000; depth++) {
      XmlFixture.applyEdit(
          document,
          new Operation.Insert(
              parent,
              Position.LAST,
              NodeContent.of(depth < 3000 ? "section" : "step", "", "level" + depth)));
      parent = document.getChildren(parent).getFirst();
    }
    assertThat(listPrintedLines()).contains("level0", "level5999");
  }

  @Test
  void struckOutValueIsMarkedWithAndWithoutStyles() throws IOException {
    document =
        SourceFixture.importSources(
            directory,
            "a.xml",
            "<book><para>Set <emphasis role='strikethrough'>45</emphasis>50</para></book>");
    assertThat(createPresenter().presentNode(XmlFixture.listNodes(document).getLast()).formatText())
        .isEqualTo("Set [deleted: 45] 50");
    assertThat(XmlFixture.exportText(document, ExportFormat.HTML)).contains("Set <s>45</s> 50");
  }

  private void assertLines(String... expected) throws IOException {
    Presenter presenter = createPresenter();
    assertThat(
            XmlFixture.listNodes(document).stream()
                .map(node -> presenter.presentNode(node).formatText()))
        .containsSubsequence(expected);
    assertThat(listPrintedLines()).containsSubsequence(expected);
  }

  private List<String> listNumbers(String typePattern) {
    Presenter presenter = createPresenter();
    return XmlFixture.listNodes(document).stream()
        .filter(node -> node.type().matches(typePattern))
        .map(node -> presenter.presentNode(node).number())
        .toList();
  }

  private List<String> listPrintedLines() throws IOException {
    return XmlFixture.listPrintedLines(XmlFixture.exportText(document, ExportFormat.HTML));
  }

  private Presenter createPresenter() {
    TargetIndex index = TargetIndex.build(document, _ -> {});
    return new Presenter(new ManualTree(document), () -> index);
  }

  private void writeTopic(String id, String title, String body) throws IOException {
    Files.writeString(
        directory.resolve(id + ".dita"),
        "<topic id='%s'><title>%s</title><body>%s</body></topic>".formatted(id, title, body));
  }

  private void importBook(String content) throws IOException {
    importText(
        "<book xmlns='http://docbook.org/ns/docbook'><title>Tug</title>" + content + "</book>");
  }

  private void importModule(String content) throws IOException {
    importText(XmlFixture.formatModule("040", "001", content));
  }

  private void importText(String xml) throws IOException {
    document = XmlFixture.importDocument(Files.writeString(directory.resolve("source.xml"), xml));
  }
}
