package keel.formats;

import static keel.formats.SourceFixture.SVG;
import static keel.formats.SourceFixture.addSources;
import static keel.formats.SourceFixture.formatBook;
import static keel.formats.SourceFixture.formatKey;
import static keel.formats.SourceFixture.formatMap;
import static keel.formats.SourceFixture.formatPublication;
import static keel.formats.SourceFixture.formatTopic;
import static keel.formats.SourceFixture.importSources;
import static keel.formats.SourceFixture.listIds;
import static keel.formats.SourceFixture.printText;
import static keel.formats.SourceFixture.reimportArchive;
import static keel.formats.SourceFixture.writeSources;
import static keel.formats.XmlFixture.applyEdit;
import static keel.formats.XmlFixture.exportFiles;
import static keel.formats.XmlFixture.exportText;
import static keel.formats.XmlFixture.findNode;
import static keel.formats.XmlFixture.formatModule;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import keel.core.Id;
import keel.core.Mark;
import keel.core.NodeContent;
import keel.core.NodeView;
import keel.core.Operation;
import keel.core.Position;
import keel.core.document.Document;
import keel.formats.importer.ImportOptions;
import keel.formats.presentation.MovedScopes;
import keel.formats.xml.Reserved;
import keel.testing.ExpectedToFail;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An id, key or path names the same element after a move, a further import and an export. */
class SourceScopeTest {
  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void movedStepKeepsItsWarningAndItsReferences(boolean isFurtherImport) throws IOException {
    String content =
        "<warningsAndCautions><warning id='w'><warningAndCautionPara>%1$s hazard</warningAndCautionPara></warning></warningsAndCautions><procedure><mainProcedure>"
            + "<proceduralStep id='s' warningRefs='w'><para>%1$s step</para></proceduralStep><proceduralStep><para>%1$s needs <internalRef internalRefId='s'/>.</para></proceduralStep></mainProcedure></procedure>";
    String deck = formatModule("720", "001", content.formatted("Deck"));
    Document document =
        importSources(
            directory,
            "pm.xml",
            isFurtherImport ? formatPublication("520") : formatPublication("520", "720"),
            "panel.xml",
            formatModule("520", "001", content.formatted("Panel")),
            "deck.xml",
            deck);
    if (isFurtherImport) {
      addSources(document, directory, "deck.xml", deck);
    }
    applyEdit(
        document,
        new Operation.Move(
            findNode(document, "Panel step").parent(),
            listIds(document, "mainProcedure").getLast(),
            Position.FIRST));

    for (Document manual : List.of(document, reimportArchive(document, directory, "pm.xml"))) {
      assertThat(printText(manual))
          .contains(
              "Panel hazard Panel step",
              "Deck hazard Deck step",
              "Panel needs Step 1",
              "Deck needs Step 2.");
    }
    assertThat(exportFiles(document).get("panel.xml"))
        .contains("Step 1 in Section")
        .doesNotContain("internalRef");
  }

  @Test
  void publicationListsItsModulesAsTheManualDoes() throws IOException {
    Document document =
        importSources(
            directory,
            "pm.xml",
            formatPublication("100", "200", "300"),
            "a.xml",
            formatModule("100", "001", "<para>Open</para>"),
            "b.xml",
            formatModule("200", "001", "<para>Isolate</para>"),
            "c.xml",
            formatModule("300", "001", "<para>Close</para>"));
    List<Id> modules = listIds(document, "dmodule");
    applyEdit(
        document,
        new Operation.Move(
            modules.get(1), listIds(document, "pmEntry").getFirst(), Position.FIRST));
    applyEdit(document, new Operation.Delete(modules.get(2)));
    assertThat(printText(reimportArchive(document, directory, "pm.xml")))
        .containsSubsequence("Isolate", "Open")
        .doesNotContain("Close");
  }

  @Test
  void movedEntryAndParagraphKeepTheirFiles() throws IOException {
    Document document =
        importSources(
            directory,
            "a.ditamap",
            formatMap("<topicref href='a.dita'/><mapref href='fuel/a.ditamap'/>"),
            "a.dita",
            formatTopic("ship", "<p id='v'>Ship value</p><p conref='b.dita#b/p'/>"),
            "b.dita",
            formatTopic("b", "<p id='p'>Ship limit</p>"),
            "fuel/a.ditamap",
            formatMap("<topicref href='a.dita'/>"),
            "fuel/a.dita",
            formatTopic(
                "fuel",
                "<p conref='#fuel/v'/><lq><p id='v'>Fuel value</p><p conref='b.dita#b/p'/></lq>"),
            "fuel/b.dita",
            formatTopic("b", "<p id='p'>Fuel limit</p>"));
    applyEdit(
        document,
        new Operation.Move(
            findNode(document, "fuel").parent(), document.getRootId(), Position.LAST));
    applyEdit(
        document,
        new Operation.Move(
            listIds(document, "lq").getFirst(),
            listIds(document, "body").getFirst(),
            Position.FIRST));

    assertThat(printText(document))
        .contains("1 ship Fuel value Fuel limit Ship value Ship limit", "2 fuel Fuel value")
        .isEqualTo(printText(reimportArchive(document, directory, "a.ditamap")));
  }

  @Test
  void eachImportHasTheKeysOfItsOutermostMap() throws IOException {
    String topic = formatTopic("a", "<p>Torque <keyword keyref='k'/></p>");
    Document document =
        importSources(
            directory,
            "a.ditamap",
            formatMap(
                "<mapref href='b.ditamap'/>" + formatKey("k", "50") + "<topicref href='a.dita'/>"),
            "b.ditamap",
            formatMap(formatKey("k", "10")),
            "a.dita",
            topic);
    addSources(
        document,
        directory,
        "a.ditamap",
        formatMap(formatKey("k", "80") + "<topicref href='a.dita'/>"),
        "a.dita",
        topic);

    assertThat(printText(document)).containsSubsequence("Torque 50", "Torque 80");
    assertThat(String.join("", exportFiles(document).values())).containsOnlyOnce("keyref=\"k\"");
    assertThat(printText(reimportArchive(document, directory, "a.ditamap")))
        .containsSubsequence("Torque 50", "Torque 80")
        .doesNotContain("missing");
  }

  @Test
  void equalIdsOfTwoImportsStayApart() throws IOException {
    Document document =
        importSources(
            directory,
            "a.xml",
            formatBook("<chapter xml:id='general'><title>General</title></chapter>"));
    for (String name : List.of("Deck", "Boiler")) {
      addSources(
          document,
          directory,
          "a.xml",
          "<chapter><title>%1$s</title><para><xref linkend='s'/>; <xref linkend='general'/></para><section id='s'><title>%1$s safety</title></section></chapter>"
              .formatted(name));
    }
    assertThat(printText(reimportArchive(document, directory, "manual.xml")))
        .contains("“Deck safety”; Chapter 1", "“Boiler safety”; Chapter 1");

    applyEdit(document, new Operation.Delete(findNode(document, "Boiler safety").id()));
    for (Document manual : List.of(document, reimportArchive(document, directory, "manual.xml"))) {
      assertThat(printText(manual)).contains("Boiler [missing: s]");
    }
  }

  @Test
  void archiveHasTheOrderOfMovedEntries() throws IOException {
    for (boolean isInTopic : List.of(true, false)) {
      Document document =
          importSources(
              directory,
              "a.ditamap",
              formatMap("<topicref href='a.dita'/><topicref href='b.dita'/>"),
              "a.dita",
              formatTopic("a", "<p>Stop</p><p>Open</p>"),
              "b.dita",
              formatTopic("b", "<p>Isolate</p>"));
      List<Id> entries = listIds(document, "topicref");
      NodeView stop = findNode(document, "Stop");
      applyEdit(
          document,
          new Operation.Move(
              entries.getLast(),
              isInTopic ? stop.parent() : entries.getFirst(),
              isInTopic ? new Position.After(stop.id()) : Position.FIRST));
      assertThat(printText(reimportArchive(document, directory, "a.ditamap")))
          .containsSubsequence("Isolate", "Open");
      assertThat(exportFiles(document).get("a.ditamap")).containsOnlyOnce("a.dita");
    }
  }

  @Test
  void mapReachesBothPartsOfASplitTopic() throws IOException {
    Document document =
        importSources(
            directory,
            "a.ditamap",
            formatMap("<topicref href='a.dita'/>"),
            "a.dita",
            "<topic id='a'><title>A</title><body><p>See <xref href='#b'/></p></body><topic id='b'><title>Assembly</title></topic></topic>");
    NodeView nested = findNode(document, "Assembly");
    applyEdit(document, new Operation.Split(nested.parent(), nested.id(), "New"));
    assertThat(printText(reimportArchive(document, directory, "a.ditamap")))
        .isEqualTo(printText(document))
        .doesNotContain("missing");
  }

  @Test
  void jsonLinesKeepCrossReferences() throws IOException {
    Document document =
        importSources(
            directory, "a.xml", formatBook("<chapter><title>Isolation</title></chapter>"));
    Id chapter = findNode(document, "Isolation").id();
    addReference(document, chapter, chapter);
    Document copy = importSources(directory, "a.jsonl", exportText(document, ExportFormat.JSONL));
    addSources(
        copy,
        directory,
        "a.jsonl",
        XmlFixture.exportSubtree(copy, ExportFormat.JSONL, findNode(copy, "Isolation").id()));
    for (Document manual : List.of(copy, reimportArchive(copy, directory, "manual.xml"))) {
      assertThat(printText(manual))
          .endsWith("1 Isolation Chapter 1, “Isolation” 2 Isolation Chapter 2, “Isolation”");
    }
  }

  @Test
  void referenceToADeletedNodeIsMarkedInEveryVocabulary() throws IOException {
    for (String source :
        List.of(formatTopic("a", "<p>Lock</p>"), formatModule("520", "001", "<para>Lock</para>"))) {
      Document document = importSources(directory, "a.xml", source);
      NodeView target = findNode(document, "Lock");
      addReference(document, target.parent(), target.id());
      applyEdit(document, new Operation.Delete(target.id()));
      assertThat(exportText(document, ExportFormat.XML)).contains("[missing: " + target.id() + "]");
    }
  }

  @Test
  void missingSubmapAndModuleAreMarked() throws IOException {
    for (String source :
        List.of(formatMap("<mapref href='b.ditamap'/>"), formatPublication("520"))) {
      NodeContent root =
          Formats.importFile(
                  writeSources(directory, "a.xml", source),
                  new ImportOptions(null, _ -> {}, _ -> {}))
              .root();
      assertThat(printText(XmlFixture.createDocument(root))).contains("[missing");
    }
  }

  private static void addReference(Document document, Id parent, Id target) {
    Mark mark = new Mark(0, 1, "xref", Map.of("keel-object", "", "keel-target", target.toString()));
    applyEdit(
        document,
        new Operation.Insert(
            parent,
            Position.LAST,
            new NodeContent("para", "", "\uFFFC", Map.of(), List.of(mark), List.of())));
  }

  @Test
  void eachKeyScopeHasItsOwnValues() throws IOException {
    String group = "<topicgroup keyscope='%s'>%s<topicref href='a.dita'/></topicgroup>";
    Document document =
        importSources(
            directory,
            "a.ditamap",
            formatMap(
                formatKey("unit", "V")
                    + group.formatted("lamp", formatKey("k", "24"))
                    + group.formatted("crane", formatKey("k", "440") + formatKey("unit", "kV"))),
            "a.dita",
            formatTopic(
                "a",
                "<p>It has <keyword keyref='k'/> <keyword keyref='unit'/> of <keyword keyref='crane.k'/>.</p>"));
    assertThat(printText(document)).endsWith("It has 24 V of 440. 2 a It has 440 V of 440.");

    applyEdit(
        document,
        new Operation.Move(
            listIds(document, "p").getLast(), listIds(document, "body").getFirst(), Position.LAST));
    for (Document manual : List.of(document, reimportArchive(document, directory, "a.ditamap"))) {
      assertThat(printText(manual)).contains("It has 24 V of 440. It has 440 V of 440.");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void referenceToDeletedContentShowsNoValueOfAnotherTopic(boolean isEarlierImport)
      throws IOException {
    String topic =
        "<topic id='%1$s'><title>%1$s</title><body><p id='v'>%2$s</p></body>%3$s</topic>";
    for (String deleted : List.of("tug", "50 Nm")) {
      Document document =
          importSources(
              directory,
              "a.ditamap",
              formatMap(
                  "<topicref keys='ferry' href='a.dita'/><keydef keys='tug' href='a.dita#tug'/><topicref href='b.dita'/>"),
              "a.dita",
              topic.formatted("ferry", "50 Nm", topic.formatted("tug", "85 Nm", "")),
              "b.dita",
              formatTopic(
                  "b",
                  "<p>Use</p><p conkeyref='ferry/v'/><p conkeyref='tug/v'/><p conref='a.dita#tug/v'/>"));
      if (isEarlierImport) {
        removeScopes(document);
      }
      applyEdit(document, new Operation.Delete(findNode(document, deleted).id()));
      assertThat(printText(document))
          .endsWith(
              deleted.equals("tug")
                  ? "Use 50 Nm [missing: tug/v] [missing: a.dita#tug/v]"
                  : "Use [missing: ferry/v] 85 Nm 85 Nm");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keyOfACompositeFileNamesItsFirstImportedTopic(boolean isEarlierImport) throws IOException {
    String topic = "<topic id='%1$s'><title>%1$s</title><body><p id='v'>%2$s</p></body></topic>";
    for (String deleted : List.of("pump", "50 Nm", "winch")) {
      Document document =
          importKeyedFile(
              "<dita>\n<!-- Values -->\n"
                  + topic.formatted("pump", "50 Nm")
                  + topic.formatted("winch", "900 Nm")
                  + "</dita>",
              isEarlierImport);
      applyEdit(document, new Operation.Delete(findNode(document, deleted).id()));
      assertThat(printText(document))
          .endsWith(deleted.equals("winch") ? "Use 50 Nm" : "Use [missing: a/v]");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keyOfADeletedRootTopicFindsOnlyItsOwnElements(boolean isEarlierImport) throws IOException {
    String topic =
        "<topic id='%1$s'><title>%1$s</title><body><p id='v'>%2$s</p></body>%3$s</topic>";
    for (String moved : List.of("50 Nm", "900 Nm")) {
      Document document =
          importKeyedFile(
              topic.formatted("pump", "50 Nm", topic.formatted("winch", "900 Nm", "")),
              isEarlierImport);
      applyEdit(
          document,
          new Operation.Move(
              findNode(document, moved).id(), listIds(document, "body").getLast(), Position.FIRST));
      applyEdit(document, new Operation.Delete(listIds(document, "topic").getFirst()));
      assertThat(printText(document))
          .endsWith(moved.equals("50 Nm") ? "Use 50 Nm" : "Use [missing: a/v]");
    }
  }

  private Document importKeyedFile(String source, boolean isEarlierImport) throws IOException {
    Document document =
        importSources(
            directory,
            "a.ditamap",
            formatMap("<topicref keys='a' href='a.dita'/><topicref href='b.dita'/>"),
            "a.dita",
            source,
            "b.dita",
            formatTopic("b", "<p>Use</p><p conkeyref='a/v'/>"));
    if (isEarlierImport) {
      removeScopes(document);
    }
    return document;
  }

  @Test
  void referenceFindsWhatAnEarlierReleasePastedIntoAnotherTopic() throws IOException {
    Document imported =
        importSources(
            directory,
            "a.ditamap",
            formatMap("<topicref href='a.dita'/>"),
            "a.dita",
            "<topic id='a'><title>A</title><body><p id='v'>50 Nm</p></body><topic id='b'><title>B</title><body><p conref='a.dita#a/v'/></body></topic></topic>");
    removeScopes(imported);
    Document document = Document.copyOf(imported.createSnapshot(), new SplittableRandom(-1));
    NodeView original = findNode(document, "50 Nm");
    applyEdit(document, new Operation.Delete(original.id()));
    applyEdit(
        document,
        new Operation.Insert(
            listIds(document, "body").getLast(),
            Position.LAST,
            new NodeContent(
                "p", "", original.text(), original.attributes(), List.of(), List.of())));
    assertThat(printText(document)).endsWith("B 50 Nm 50 Nm");
  }

  @Test
  void replacedGraphicLeavesTheEntityThatItShared() throws IOException {
    Document document =
        importSources(
            directory,
            "a.xml",
            "<!DOCTYPE dmodule [<!NOTATION svg SYSTEM 'svg'><!ENTITY ICN-1 SYSTEM 'ICN-1.svg' NDATA svg>]>"
                + formatModule(
                    "520", "001", "<figure><graphic infoEntityIdent='ICN-1'/></figure>".repeat(2)),
            "ICN-1.svg",
            SVG);
    applyEdit(
        document,
        new Operation.SetAttribute(
            listIds(document, "graphic").getFirst(), "blob", "ab".repeat(32)));
    assertThat(exportFiles(document).get("manual.xml"))
        .containsOnlyOnce("infoEntityIdent=\"ICN-1\"");
  }

  @Test
  void moveBindsAStepThatAnEarlierReleaseImported() throws IOException {
    Document document = createUnboundModules();
    Operation move =
        new Operation.Move(
            findNode(document, "Panel step").id(),
            listIds(document, "dmodule").getLast(),
            Position.LAST);
    MovedScopes.bindMovedNodes(document, List.of(move))
        .forEach(operation -> applyEdit(document, operation));
    assertThat(printText(document))
        .endsWith("Deck hazard Deck step • Warning: Panel hazard Panel step");
  }

  @Test
  void stepThatAnEarlierReleaseMovedKeepsItsWarning() throws IOException {
    Document document = createUnboundModules();
    applyEdit(
        document,
        new Operation.Move(
            findNode(document, "Panel step").id(),
            listIds(document, "dmodule").getLast(),
            Position.LAST));
    assertThat(printText(document)).endsWith("Panel hazard Panel step");
  }

  @Test
  void copyOfAStepThatAnEarlierReleaseImportedListsItsWarning() throws IOException {
    Document document = createUnboundModules();
    NodeView step = findNode(document, "Panel step");
    applyEdit(
        document,
        new Operation.Insert(
            listIds(document, "dmodule").getLast(),
            Position.LAST,
            new NodeContent(
                step.type(), "", step.text(), step.attributes(), List.of(), List.of())));
    assertThat(printText(document))
        .doesNotContain("Deck hazard Panel step")
        .endsWith("In others: Panel hazard] Panel step");
  }

  /** Such a paste stored only the type, text and attributes of the original. */
  @Test
  @ExpectedToFail(symptom = "uncertain: this may be a copy")
  void stepThatAnEarlierReleaseCopiedKeepsItsWarning() throws IOException {
    assertThat(printUnboundCopy("Panel step")).endsWith("Panel hazard Isolate");
  }

  @Test
  void stepThatAnEarlierReleaseCopiedWithinItsModuleListsItsWarningFirst() throws IOException {
    assertThat(printUnboundCopy("Deck step"))
        .endsWith("In this module: Deck hazard | In others: Panel hazard] Isolate");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void copyWithoutAScopeStatesThatItsWarningIsUncertain(boolean isMovedAfterwards)
      throws IOException {
    Document document = createUnboundModules();
    List<Id> modules = listIds(document, "dmodule");
    applyEdit(
        document,
        new Operation.Insert(
            modules.getFirst(),
            Position.LAST,
            new NodeContent(
                "proceduralStep",
                "",
                "Isolate",
                Map.of("warningRefs", "w"),
                List.of(),
                List.of())));
    if (isMovedAfterwards) {
      Operation move =
          new Operation.Move(findNode(document, "Isolate").id(), modules.getLast(), Position.LAST);
      MovedScopes.bindMovedNodes(document, List.of(move))
          .forEach(operation -> applyEdit(document, operation));
    }

    String alternatives = "In this module: Panel hazard | In others: Deck hazard]";
    assertThat(printText(document))
        .containsOnlyOnce("[uncertain:")
        .contains(alternatives + " Isolate", "Panel hazard Panel step", "Deck hazard Deck step");
    assertThat(String.join("", exportFiles(document).values())).contains(alternatives);
  }

  @Test
  void entryOfAnEarlierImportStatesWhichContentItDoesNotName() throws IOException {
    Document document = importWithoutSelection("<topicref href='a.dita#tug'/>");
    assertThat(printText(document)).contains("The map names only “Tug”", "may not apply: “Ferry”");

    applyEdit(document, new Operation.Delete(listIds(document, "topic").getFirst()));
    assertThat(printText(document)).doesNotContain("The map names");
    assertThat(printText(importWithoutSelection("<topicref href='a.dita'/>")))
        .doesNotContain("The map names");
  }

  @Test
  void reusedRowStatesThatTheColumnsOfItsSourceWereChanged() throws IOException {
    String table = "<table><tgroup cols='2'><tbody>%s</tbody></tgroup></table>";
    Document document =
        importSources(
            directory,
            "a.dita",
            formatTopic(
                "a",
                table.formatted("<row id='r'><entry>50</entry><entry>40</entry></row>")
                    + table.formatted("<row conref='#a/r'/>")));
    assertThat(printText(document)).doesNotContain("other headings");

    applyEdit(
        document,
        new Operation.SetAttribute(
            listIds(document, "tgroup").getFirst(), "keel-position-1", "2.5"));
    assertThat(printText(document)).containsOnlyOnce("may belong under other headings");
  }

  private static String printUnboundCopy(String originalText) throws IOException {
    Document document = createUnboundModules();
    NodeView original = findNode(document, originalText);
    applyEdit(
        document,
        new Operation.Insert(
            listIds(document, "dmodule").getLast(),
            Position.LAST,
            new NodeContent(
                original.type(), "", "Isolate", original.attributes(), List.of(), List.of())));
    return printText(document);
  }

  @Test
  @ExpectedToFail(symptom = "The rest of its file is printed too")
  void entryOfAnEarlierImportPrintsOnlyTheTopicThatItNames() throws IOException {
    assertThat(printText(importWithoutSelection("<topicref href='a.dita#tug'/>")))
        .contains("Tug")
        .doesNotContain("Ferry");
  }

  @Test
  void topicThatAnEarlierReleasePrintedWithoutItsOwnEntryStaysPrinted() throws IOException {
    Document document =
        importWithoutSelection("<topicref href='a.dita#tug'/><topicref href='a.dita#ferry'/>");
    applyEdit(document, new Operation.Delete(listIds(document, "topicref").getLast()));
    assertThat(printText(document)).contains("Tug", "Ferry");
  }

  private Document importWithoutSelection(String entries) throws IOException {
    Document document =
        importSources(
            directory,
            "a.ditamap",
            formatMap(entries),
            "a.dita",
            "<dita><topic id='ferry'><title>Ferry</title></topic><topic id='tug'><title>Tug</title></topic></dita>");
    removeScopes(document);
    return document;
  }

  private static void removeScopes(Document document) {
    for (NodeView node : XmlFixture.listNodes(document)) {
      Stream.of(Reserved.SCOPE, Reserved.UNSELECTED)
          .filter(node.attributes()::containsKey)
          .forEach(name -> applyEdit(document, new Operation.SetAttribute(node.id(), name, null)));
    }
  }

  private static Document createUnboundModules() {
    List<NodeContent> modules =
        Stream.of("Panel", "Deck")
            .map(
                name ->
                    XmlFixture.createParent(
                        "dmodule",
                        name,
                        new NodeContent(
                            "warning",
                            "",
                            name + " hazard",
                            Map.of("id", "w"),
                            List.of(),
                            List.of()),
                        new NodeContent(
                            "proceduralStep",
                            "",
                            name + " step",
                            Map.of("warningRefs", "w"),
                            List.of(),
                            List.of())))
            .toList();
    return XmlFixture.createDocument(
        new NodeContent("pm", "", "", Map.of("keel-vocabulary", "s1000d"), List.of(), modules));
  }

  @Test
  void entryDoesNotPrintATopicThatWasMovedOutOfIt() throws IOException {
    Document document =
        importSources(
            directory,
            "a.ditamap",
            formatMap("<topicref href='a.dita'/><topicref href='b.dita'/>"),
            "a.dita",
            formatTopic("a", "<p>Open</p>"),
            "b.dita",
            formatTopic("b", "<p>Isolate</p>"));
    applyEdit(
        document,
        new Operation.Move(findNode(document, "a").id(), document.getRootId(), Position.LAST));
    assertThat(printText(reimportArchive(document, directory, "a.ditamap")))
        .containsSubsequence("Isolate", "Open");
  }

  @Test
  void entryPrintsOnlyTheTopicThatItNames() throws IOException {
    Document document =
        importSources(
            directory,
            "a.ditamap",
            formatMap("<topicref href='a.dita#tug'/>"),
            "a.dita",
            "<dita><topic id='ferry'><title>Ferry</title></topic><topic id='tug'><title>Tug</title></topic></dita>");
    assertThat(printText(document)).contains("Tug").doesNotContain("Ferry");
  }

  @ParameterizedTest
  @CsvSource(
      quoteCharacter = '"',
      value = {
        "<topicref href='a.dita#tug'/><topicref href='a.dita#ferry'/>, 80 50",
        "<topicref keyref='k'/><keydef keys='k' href='a.dita#tug'/>, 80",
        "<topicref href='a.dita#tug'/><topicref href='a.dita'/>, 20 50 80",
        "<topicref href='a.dita#all'/>, 20 50 80"
      })
  void entriesPrintEachTopicThatTheyNameOnce(String entries, String expected) throws IOException {
    String topic = "<topic id='%1$s'><title>%1$s</title><body><p>%2$d</p></body>%3$s</topic>";
    Document document =
        importSources(
            directory,
            "a.ditamap",
            formatMap(entries),
            "a.dita",
            topic.formatted(
                "all", 20, topic.formatted("ferry", 50, "") + topic.formatted("tug", 80, "")));
    for (Document manual :
        List.of(
            document,
            reimportArchive(document, directory, "a.ditamap"),
            importSources(directory, "a.xml", XmlFixture.exportText(document, ExportFormat.XML)))) {
      assertThat(printText(manual).split(" ", -1))
          .filteredOn(word -> word.endsWith("0"))
          .containsExactly(expected.split(" ", -1));
    }
  }

  @Test
  void stepThatIsWrittenInMovedContentNamesAWarningOfItsNewModule() throws IOException {
    Document document = createUnboundModules();
    Id step = findNode(document, "Panel step").id();
    applyEdit(document, new Operation.SetAttribute(step, "warningRefs", null));
    applyEdit(
        document, new Operation.Move(step, listIds(document, "dmodule").getLast(), Position.LAST));
    applyEdit(
        document,
        new Operation.Insert(
            step,
            Position.LAST,
            new NodeContent("para", "", "New", Map.of("warningRefs", "w"), List.of(), List.of())));
    // A copy of another module's step would be the same insert.
    assertThat(printText(document))
        .endsWith("In this module: Deck hazard | In others: Panel hazard] New");

    Id paragraph = findNode(document, "New").id();
    applyEdit(document, new Operation.SetAttribute(paragraph, "warningRefs", null));
    applyEdit(document, new Operation.SetAttribute(paragraph, "warningRefs", "w"));
    assertThat(printText(document)).endsWith("Warning: Deck hazard New");
  }

  @ParameterizedTest
  @ValueSource(strings = {"conref='#a/a'", "conref='#./a'", "conkeyref='k/a'"})
  void referenceFindsAnElementThatHasTheIdOfItsTopic(String reference) throws IOException {
    Document document =
        importSources(
            directory,
            "a.ditamap",
            formatMap("<topicref keys='k' href='a.dita'/>"),
            "a.dita",
            formatTopic("a", "<p id='a'>Hot.</p><p>Reuse</p><p " + reference + "/>"));
    assertThat(printText(document)).endsWith("Hot. Reuse Hot.");
    assertThat(printText(reimportArchive(document, directory, "a.ditamap")))
        .endsWith("Hot. Reuse Hot.");
    removeScopes(document);
    assertThat(printText(document)).endsWith("Hot. Reuse Hot.");

    applyEdit(document, new Operation.Delete(findNode(document, "Hot.").id()));
    assertThat(printText(document)).containsOnlyOnce("Reuse").contains("[missing: ");
  }

  @Test
  void referenceFindsATopicThatFollowsItsElementWithTheSameId() throws IOException {
    Document document =
        importSources(
            directory,
            "a.ditamap",
            formatMap("<topicref href='b.dita'/><topicref href='a.dita'/>"),
            "a.dita",
            formatTopic(
                "pump",
                "<section id='pump'><title>Seal</title></section><p>See <xref href='#pump'/></p>"),
            "b.dita",
            formatTopic("b", "<p>Open</p>"));
    applyEdit(
        document,
        new Operation.Move(
            findNode(document, "Seal").id(), listIds(document, "body").getFirst(), Position.LAST));
    assertThat(printText(document)).containsOnlyOnce("Seal").containsPattern("See .*pump");
  }

  @ParameterizedTest
  @ValueSource(strings = {"ol", "section"})
  void partOfATopicKeepsItsInternalReferences(String type) throws IOException {
    Document document =
        importSources(
            directory,
            "a.dita",
            formatTopic(
                "a",
                "<section><title>Seal</title><ol><li><ph id='v'>50 Nm</ph></li><li>Check <ph conref='#a/v'/></li></ol></section>"));
    String xml =
        XmlFixture.exportSubtree(document, ExportFormat.XML, listIds(document, type).getFirst());
    assertThat(printText(importSources(directory, "part.dita", xml))).endsWith("Check 50 Nm");
  }
}
