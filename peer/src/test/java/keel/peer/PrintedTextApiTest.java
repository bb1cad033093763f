package keel.peer;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Pattern;
import keel.formats.Formats;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Replacements, searches and change bars where the printed text is not the stored one. */
class PrintedTextApiTest {
  @TempDir Path directory;
  private PeerFixture peer;

  @AfterEach
  void stopPeer() {
    peer.close();
  }

  @Test
  void replacementChangesFootnotesAndIsReverted() throws Exception {
    importChapter(
        "<title>Pump</title><para>Use 50 Nm.<footnote><para>At most <emphasis>50</emphasis> Nm &amp; 50 Nm.</para></footnote></para><para>Cold<footnote><para>50 Nm</para></footnote></para>");
    String original = peer.getExport("manual");
    assertThat(countMatches("50 Nm")).isEqualTo(4);
    String edit = replaceWord("50 Nm", "35 Nm");
    assertThat(peer.getExport("manual"))
        .isEqualTo(original.replace("50 Nm", "35 Nm").replace(">50<", ">35<"));
    peer.sendPost("/edits/" + edit + "/revert", "").getJson();
    assertThat(peer.getExport("manual")).isEqualTo(original);
  }

  @ParameterizedTest
  @CsvSource({
    "in.2, in.<sup>2</sup>",
    "in all, in all",
    "in2 each, in<sup>2</sup> each",
    "1 in2, 1 in<sup>2</sup>"
  })
  void changedWordKeepsOnlyItsExponentRaised(String replace, String expected) throws Exception {
    String word = "in<superscript>2</superscript>";
    importChapter(
        "<title>(ft<superscript>2</superscript>)</title><para>(%1$s)<footnote><para>(<phrase>%1$s</phrase>)</para></footnote></para>"
            .formatted(word));

    peer.applyEdit(
        "{'op':'relabel','node':'%s','label':'(%s)'}",
        peer.getChildren("root").getLast(), replace.replaceFirst("in", "ft"));
    replaceWord("in2", replace);

    String text = peer.exportDocument("html").replaceAll("(?s)<nav>.*</nav>|<(?!/?sup>)[^>]*>", "");
    assertThat(text.replace("ft", "in").split(Pattern.quote("(" + expected + ")"), -1)).hasSize(4);
  }

  @Test
  void replacementCountsOnlyPrintedTitlesAndNumbers() throws Exception {
    importChapter(
        "<info><title>SAE oil</title></info><para>10<superscript>3</superscript> or 103</para>");
    assertThat(countMatches("103")).isEqualTo(1);
    assertThat(countMatches("SAE")).isEqualTo(1);
    peer.applyEdit(
        "{'op':'relabel','node':'%s','label':'Grease'}", peer.getChildren("root").getLast());
    assertThat(countMatches("SAE")).isZero();
  }

  @Test
  void replacementSeparatesAValueFromItsTolerance() throws Exception {
    importFile(
        "module.xml",
        "<dmodule><identAndStatusSection/><content><description><para>Nut <quantity><quantityGroup><quantityValue>30</quantityValue><quantityTolerance>4</quantityTolerance></quantityGroup></quantity> of steel 304</para></description></content></dmodule>");
    replaceWord("304", "316");
    replaceWord("30", "28");
    assertThat(peer.exportDocument("html").replaceAll("<[^>]*>", ""))
        .contains("Nut 28 ±4 of steel 316");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "To <ph product='tanker'>50</ph> Nm.|50 Nm|60 Nm|To 60 [product: tanker] Nm.",
        "To <ph product='tanker'>50</ph>Nm.|50Nm|60Nm|To 60 [product: tanker]",
        "To <ph product='tanker'>50</ph>Nm.|50|60|To 60 [product: tanker]",
        "An <tm tmtype='reg'>Acme</tm> pump|Acme pump|Apex fan|An Apex® fan",
        "Shut the <q>red</q> valve|the red valve|the blue valve|Shut the “blue” valve"
      })
  void replacementMatchesAcrossGeneratedWords(
      String markup, String find, String replace, String expected) throws Exception {
    importFile(
        "pump.dita",
        "<!DOCTYPE topic PUBLIC '-//OASIS//DTD DITA Topic//EN' 'topic.dtd'><topic id='pump'><title>Pump</title><body><p>%s</p></body></topic>"
            .formatted(markup));
    assertThat(countMatches(find)).isEqualTo(1);
    replaceWord(find, replace);
    assertThat(peer.exportDocument("html").replaceAll("<[^>]*>", "")).contains(expected);
  }

  @Test
  void searchFindsAWarningWhereItIsReused() throws Exception {
    importFile(
        "pump.dita",
        "<topic id='a'><title>Pump</title><body><note id='w' type='warning'><p>Isolate 440 V.</p></note><section><title>Seals</title><note conref='#a/w'/></section></body></topic>");

    assertThat(peer.sendGet("/search?q=isolate").getJson().get("items")).hasSize(2);
  }

  @Test
  void pageStatesTheConditionsOfItsAncestors() throws Exception {
    importChapter("<title>Pump</title>");
    String section =
        peer.insertNode(
                "root",
                "{'type':'chapter','attributes':{'condition':'tug'},'children':[{'type':'section','label':'Seals'}]}")
            .getLast();

    assertThat(peer.sendGet("/pages/" + section).getJson().findValue("notices").toString())
        .contains("[condition: tug]");
  }

  @Test
  void searchCountsAFormattedTitleOnceAndIgnoresRepeatedSpaces() throws Exception {
    importChapter(
        "<title>No <emphasis>asbestos</emphasis></title>" + "<para>Has asbestos.</para>".repeat(5));
    assertThat(peer.sendGet("/search?q=asbestos&limit=3").getJson().get("hasMore").asBoolean())
        .isTrue();
    peer.insertNode("root", "{'type':'para','text':'Use 50  Nm.'}");
    assertThat(peer.sendGet("/search?q=%2250+Nm%22").getJson().get("items")).hasSize(1);
  }

  @Test
  void changedReusedContentHasChangeBarsAndIsFoundAtOnce() throws Exception {
    Files.writeString(
        directory.resolve("pump.dita"),
        "<topic id='pump'><title>Pump</title><body><note conref='shared.dita#shared/limit'/><p>Tighten to <keyword keyref='torque'/>.</p><p id='other'>Dry.</p></body></topic>");
    Files.writeString(
        directory.resolve("shared.dita"),
        "<topic id='shared'><title>Shared</title><body><note id='limit'><p>At most 50 Nm.</p></note></body></topic>");
    importFile(
        "manual.ditamap",
        "<map><keydef keys='torque'><topicmeta><keywords><keyword>50 Nm</keyword></keywords></topicmeta></keydef><topicref href='pump.dita'/><topicref href='shared.dita' processing-role='resource-only'/></map>");
    peer.sendPost("/releases", "{'name':'A'}").getJson();
    assertThat(peer.sendGet("/search?q=tighten+35").getJson().get("items")).isEmpty();
    replaceWord("50", "35");
    assertThat(peer.sendGet("/search?q=tighten+35").getJson().get("items")).hasSize(1);
    // The note, its reused paragraph, and the paragraph with the key.
    assertThat(
            Pattern.compile("class=\"\\w+ changed")
                .matcher(peer.sendGet("/export?format=html&sinceRelease=A").body())
                .results())
        .hasSize(3);
  }

  @ParameterizedTest
  @CsvSource({
    "50&#160;Nm",
    "<emphasis>50 </emphasis> Nm",
    "50<indexterm><primary>torque</primary></indexterm> Nm",
    "50 <indexterm><primary>torque</primary></indexterm> Nm",
    "<?start?>50<?end?> N<!--unit-->m",
    "50<anchor xml:id='torque'/> Nm",
    "50<footnote><para>or 50<?end?><indexterm><primary>cold</primary></indexterm> Nm</para></footnote> Nm"
  })
  void replacementMatchesAcrossSpacesAndObjectsAndKeepsThem(String markup) throws Exception {
    importChapter("<title>Pump</title><para>Tighten to " + markup + ".</para>");
    String original = peer.getExport("manual");
    replaceWord("50 Nm", "777 Nm");
    assertThat(peer.exportDocument("html").replaceAll("(?s)^.*Tighten|<[^>]*>", ""))
        .contains("to 777")
        .doesNotContain("50");
    replaceWord("777 Nm", "50 Nm");
    assertThat(peer.getExport("manual")).isEqualTo(original);
  }

  @ParameterizedTest
  @CsvSource({
    "50 Nm[1] or 60 Nm, 55 Nm[1] or 65 Nm",
    "50 Nm[1] or 60 Nm, 37 lbf[1] or 44 lbf",
    "50 Nm[1] or 60 Nm, 60 Nm[1] or 70 Nm",
    "50 Nm[1] or 60 Nm, 40 Nm[1] or 50 Nm",
    "2[1]–3, 4[1]–5",
    "2[1]–3, 1[1]–2",
    "1.5[1] to 2, 2[1] to 2.5"
  })
  void footnoteStaysAfterItsReplacedValue(String before, String expected) throws Exception {
    importChapter(
        "<title>Pump</title><para>Use %s.</para>"
            .formatted(before.replace("[1]", "<footnote><para>Oiled</para></footnote>")));
    replaceWord(before.replace("[1]", ""), expected.replace("[1]", ""));
    assertThat(peer.exportDocument("html").replaceAll("<[^>]*>", ""))
        .contains("Use " + expected + ".");
  }

  @Test
  void replacementMatchesAcrossNoPrintedObject() throws Exception {
    importChapter(
        "<title xml:id='pump'>Pump</title><para>50<xref linkend='pump'/> Nm, 50 <inlinemediaobject><imageobject><imagedata fileref='max.png'/></imageobject></inlinemediaobject> Nm, 5<sbr/>0 Nm, 5<?split?>0 Nm</para>");
    assertThat(countMatches("50 Nm")).isEqualTo(1);
  }

  @Test
  void wholeWordsExcludePartsOfANumberWithASignedExponent() throws Exception {
    importChapter(
        "<title>Pump</title><para>6 at 10: 10<superscript>-6</superscript> 10<superscript>+6</superscript> 1.5E-6 10⁻⁶</para>");
    replaceWord("6", "8");
    replaceWord("10", "12");
    assertThat(peer.exportDocument("html"))
        .contains("8 at 12: 10<sup>-6</sup> 10<sup>+6</sup> 1.5E-6 10⁻⁶");
  }

  @ParameterizedTest
  @CsvSource({"6, 10⁶", "−6, 10⁻⁶", "12, 10¹²"})
  void searchFindsAMarkedExponentByItsSuperscriptCharacters(String exponent, String query)
      throws Exception {
    importChapter(
        "<title>Pump</title><para>10<superscript>%s</superscript></para><para>%s</para>"
            .formatted(exponent, query));
    assertThat(
            peer.sendGet("/search?q=" + URLEncoder.encode(query, StandardCharsets.UTF_8))
                .getJson()
                .get("items"))
        .hasSize(2);
  }

  private int countMatches(String find) throws Exception {
    return peer.sendPost("/replacements/preview", "{'find':'%s','replace':'x'}".formatted(find))
        .getJson()
        .get("matchCount")
        .asInt();
  }

  private String replaceWord(String find, String replace) throws Exception {
    return peer.sendPost(
            "/replacements",
            "{'find':'%s','replace':'%s','wholeWord':true}".formatted(find, replace))
        .getJson()
        .get("edit")
        .asText();
  }

  private void importChapter(String content) throws Exception {
    importFile(
        "book.xml",
        "<book xmlns='http://docbook.org/ns/docbook' version='5.0'><title>Manual</title><chapter>"
            + content
            + "</chapter></book>");
  }

  private void importFile(String name, String content) throws Exception {
    Manuals.createManual(
        directory.resolve("data"),
        Formats.importFile(Files.writeString(directory.resolve(name), content)));
    peer = PeerFixture.startPeer(directory.resolve("data"), null);
  }
}
