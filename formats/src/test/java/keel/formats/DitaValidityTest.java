package keel.formats;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import keel.core.Id;
import keel.core.InvalidOperationException;
import keel.core.Mark;
import keel.core.NodeContent;
import keel.core.NodeView;
import keel.core.Operation;
import keel.core.Position;
import keel.core.document.Document;
import keel.formats.presentation.ManualTree;
import keel.formats.presentation.Presenter;
import keel.formats.presentation.Role;
import keel.formats.presentation.TargetIndex;
import keel.formats.xml.Reserved;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Whatever a client's operations do to a DITA manual, each exported file validates against its DTD.
 */
class DitaValidityTest {
  private static final int SEED_COUNT = Integer.getInteger("keel.ditaSeedCount", 24);
  private static final Pattern WORD = Pattern.compile("word[0-9]+");
  private static final Set<String> TABLE_PARTS =
      Set.of("tgroup", "colspec", "thead", "tbody", "row", "entry");

  @TempDir Path directory;
  private int wordCount;

  @BeforeEach
  void writeSources() throws IOException {
    writeSource(
        "drain.dita",
        "task",
        "Task",
        """
        <task id='drain'><title>Drain the <keyword>pump</keyword></title><shortdesc>Weekly.</shortdesc>
        <prolog><metadata><keywords><keyword>oil</keyword></keywords></metadata></prolog>
        <taskbody><prereq>Stop it.</prereq><context><p>It is hot.</p></context><steps>
        <step><cmd>Open the valve.</cmd></step><step><cmd>Wait.</cmd></step>
        <step><cmd>Close it.</cmd><info>Slowly.</info><substeps><substep><cmd>Turn.</cmd></substep></substeps>
        <stepresult>It is shut.</stepresult></step></steps><postreq>Refill.</postreq></taskbody></task>
        """);
    writeSource(
        "pumps.dita",
        "concept",
        "Concept",
        """
        <concept id='pumps'><title>Pumps</title><conbody><p>Two.</p><ul><li>Port</li></ul>
        <section><title>Seals</title><p>Lip seals.</p></section></conbody></concept>
        """);
    writeSource(
        "parts.dita",
        "reference",
        "Reference",
        """
        <reference id='parts'><title>Parts</title><refbody><section><dl><dlentry><dt>Seal</dt><dd>A ring</dd></dlentry></dl></section>
        <simpletable><strow><stentry>M8</stentry></strow></simpletable></refbody></reference>
        """);
    writeSource(
        "map.ditamap",
        "map",
        "Map",
        """
        <map><title>Tug</title><topichead navtitle='Work'><topicref href='drain.dita'/></topichead>
        <topicref href='pumps.dita'><topicref href='parts.dita'/></topicref></map>
        """);
    writeSource(
        "book.ditamap",
        "bookmap",
        "BookMap",
        """
        <bookmap><booktitle><mainbooktitle>Tug</mainbooktitle></booktitle><frontmatter><booklists><toc/></booklists>
        <preface href='pumps.dita'/></frontmatter><chapter href='drain.dita'/><appendix href='parts.dita'/>
        <reltable><relrow><relcell><topicref href='drain.dita'/></relcell></relrow></reltable></bookmap>
        """);
  }

  @Test
  void renameOfAnEntryOrItsTopicReachesEveryExport() throws IOException {
    Document document = XmlFixture.importDocument(directory.resolve("map.ditamap"));
    XmlFixture.applyEdit(
        document,
        new Operation.Relabel(
            XmlFixture.findNode(document, "Drain the pump").parent(), "Empty the pump"));
    XmlFixture.applyEdit(
        document, new Operation.Relabel(XmlFixture.findNode(document, "Parts").id(), "Spares"));
    XmlFixture.applyEdit(
        document,
        new Operation.Relabel(document.getChildren(document.getRootId()).getFirst(), "Jobs"));
    Map<String, String> files = XmlFixture.exportFiles(document);
    assertThat(files.get("drain.dita"))
        .contains("<title>Empty the <keyword>pump</keyword></title>");
    assertThat(files.get("parts.dita")).contains("<title>Spares</title>");
    assertThat(files.get("map.ditamap")).contains("navtitle=\"Jobs\"").doesNotContain("Empty");
    assertThat(XmlFixture.listPrintedLines(XmlFixture.exportText(document, ExportFormat.HTML)))
        .contains("1 Jobs", "1.1 Empty the pump", "2.2 Spares");
  }

  @ParameterizedTest
  @ValueSource(strings = {"map.ditamap", "book.ditamap", "special.ditamap"})
  void singleFileFormClaimsNoDoctypeAndImportsWhole(String name) throws IOException {
    writeSource(
        "special.ditamap",
        "yardMap",
        "Yard Map",
        "<yardMap><title>Tug</title><topicref href='drain.dita'/></yardMap>");
    Document document = XmlFixture.importDocument(directory.resolve(name));
    String xml = XmlFixture.exportText(document, ExportFormat.XML);
    assertThat(xml).contains("single-file=\"dita\"", "Open the valve.").doesNotContain("<!DOCTYPE");

    Path file = Files.createDirectory(directory.resolve("alone")).resolve("manual.xml");
    Document copy = XmlFixture.importDocument(Files.writeString(file, xml));
    assertThat(exportWithoutVersion(copy)).isEqualTo(exportWithoutVersion(document));
  }

  @Test
  void singleTopicKeepsItsDoctype() throws IOException {
    Document document = XmlFixture.importDocument(directory.resolve("drain.dita"));
    assertThat(XmlFixture.exportText(document, ExportFormat.XML))
        .contains("<!DOCTYPE task")
        .doesNotContain("single-file");
  }

  @Test
  void ordinaryEditsGetTheirUsualMarkup() throws Exception {
    Document document = XmlFixture.importDocument(directory.resolve("map.ditamap"));
    Id step = XmlFixture.findNode(document, "Open the valve.").parent();
    XmlFixture.applyEdit(
        document, new Operation.Insert(step, Position.LAST, NodeContent.of("warning", "", "Hot")));
    XmlFixture.applyEdit(
        document,
        new Operation.Move(XmlFixture.findNode(document, "Wait.").parent(), step, Position.LAST));
    NodeContent paragraph = NodeContent.of("para", "", "Text");
    XmlFixture.applyEdit(
        document,
        new Operation.Insert(
            XmlFixture.findNode(document, "Drain the pump").id(),
            Position.LAST,
            XmlFixture.createParent("section", "Checks", paragraph)));
    XmlFixture.applyEdit(
        document,
        new Operation.Insert(
            document.getRootId(),
            Position.LAST,
            XmlFixture.createParent("section", "Valves", paragraph)));
    Id valves = XmlFixture.findNode(document, "Valves").id();
    XmlFixture.applyEdit(
        document,
        new Operation.Insert(
            XmlFixture.findNode(document, "Seals").id(), Position.LAST, createReference(valves)));
    Map<String, String> files = XmlFixture.exportFiles(document);
    XmlFixture.assertValidDita(XmlFixture.writeFiles(files, directory.resolve("export")));
    files.replaceAll((_, xml) -> xml.replaceAll(">\\s+<", "><"));
    assertThat(files.get("drain.dita"))
        .contains(
            "<step><cmd>Open the valve.</cmd><info><note type=\"warning\">Hot</note></info><substeps><substep><cmd>Wait.</cmd></substep></substeps></step>",
            "<title>Checks</title><taskbody><context><p>Text</p></context></taskbody></task></task>");
    String path = "topic-" + valves + ".dita";
    assertThat(files.get(path))
        .contains(
            "<topic id=\"keel-"
                + valves
                + "\"><title>Valves</title><body><p>Text</p></body></topic>");
    assertThat(files.get("map.ditamap")).contains("<topicref href=\"" + path + "\"");
    assertThat(files.get("pumps.dita"))
        .contains("<xref href=\"" + path + "#keel-" + valves + "\"/>");
  }

  @ParameterizedTest
  @ValueSource(strings = {"map.ditamap", "book.ditamap", "drain.dita"})
  void randomOperationsLeaveValidFilesWithAllText(String name) throws Exception {
    assertValidAfterOperations(directory.resolve(name), SEED_COUNT, 30);
  }

  @ParameterizedTest
  @ValueSource(strings = {"User_Guide", "Integrator_admin", "master_control", "proposal_template"})
  void editedRealManualStaysValid(String name) throws Exception {
    Path source = XmlFixture.CORPUS.resolve("dita/thunderbird/" + name + ".ditamap");
    XmlFixture.assumeCorpus();
    assertValidAfterOperations(source, Math.ceilDiv(SEED_COUNT, 24), 300);
  }

  private void assertValidAfterOperations(Path source, int seedCount, int operationCount)
      throws Exception {
    List<Path> paths = new ArrayList<>();
    for (int seed = 0; seed < seedCount; seed++) {
      Document document = XmlFixture.importDocument(source);
      SplittableRandom random = new SplittableRandom(seed);
      for (int count = 0; count < operationCount; count++) {
        applyRandomOperation(document, random);
      }
      Map<String, String> files = XmlFixture.exportFiles(document);
      // The label of a map entry replaces that of its topic.
      Presenter presenter = new Presenter(new ManualTree(document), () -> TargetIndex.EMPTY);
      List<String> stored =
          listWords(
              XmlFixture.listNodes(document).stream()
                  .map(
                      node ->
                          (presenter.findLabelNode(node).equals(node) ? node.label() : "")
                              + " "
                              + node.text()));
      List<String> exported = listWords(files.values().stream());
      assertThat(exported).as("seed %d", seed).hasSameElementsAs(stored);
      // A reference that is spelled out repeats a word, as it does in print.
      List<String> shown =
          listWords(
              Stream.concat(
                  Stream.of(SourceFixture.printText(document)),
                  XmlFixture.listNodes(document).stream()
                      .filter(node -> !presenter.tree.getOrigin(node).isPrinted())
                      .map(node -> node.label() + " " + node.text())));
      assertThat(exported)
          .as("seed %d", seed)
          .allMatch(
              word ->
                  Collections.frequency(exported, word)
                      <= Math.max(1, Collections.frequency(shown, word)));
      String allXml = String.join("", files.values());
      assertThat(files.keySet())
          .as("seed %d", seed)
          .filteredOn(path -> path.contains("topic-"))
          .allMatch(path -> allXml.contains(path.replaceFirst(".*/", "")));
      paths.addAll(XmlFixture.writeFiles(files, directory.resolve("seed-" + seed)));
      removeRepeatingReferences(document);
      assertThat(listWords(XmlFixture.exportFiles(document).values().stream()))
          .as("seed %d", seed)
          .containsExactlyInAnyOrderElementsOf(stored);
    }
    XmlFixture.assertValidDita(paths);
  }

  /** Unlinks the content references, and the map entries that read "See" and a title. */
  private static void removeRepeatingReferences(Document document) {
    ManualTree tree = new ManualTree(document);
    List<Operation> removals = new ArrayList<>();
    for (NodeView node : XmlFixture.listNodes(document)) {
      boolean hasLostTopic =
          node.attributes().containsKey(Reserved.FILE_REFERENCE) && tree.findTopic(node) == null;
      for (String name :
          hasLostTopic ? List.of("href", "keyref") : List.of("conref", "conkeyref")) {
        if (node.attributes().containsKey(name)) {
          removals.add(new Operation.SetAttribute(node.id(), name, null));
        }
      }
    }
    removals.forEach(removal -> XmlFixture.applyEdit(document, removal));
  }

  /**
   * Edits any node that the page or the outline shows. The editor's tests run its real commands.
   */
  private void applyRandomOperation(Document document, SplittableRandom random) {
    Presenter presenter = new Presenter(new ManualTree(document), () -> TargetIndex.EMPTY);
    List<NodeView> nodes = new ArrayList<>();
    document.walkSubtree(
        document.getRootId(),
        (node, _) ->
            presenter.findRole(node) != Role.HIDDEN
                && (TABLE_PARTS.contains(node.type()) || nodes.add(node)));
    NodeView node = nodes.get(random.nextInt(nodes.size()));
    NodeView other = nodes.get(random.nextInt(nodes.size()));
    NodeView section = presenter.tree.findSection(node);
    boolean isInside =
        node.parent() == null || (presenter.findRole(node) != Role.TABLE && random.nextInt(3) == 0);
    Id parent = isInside ? node.id() : node.parent();
    Position position =
        !isInside
            ? new Position.After(node.id())
            : random.nextBoolean() ? Position.FIRST : Position.LAST;
    Operation operation =
        switch (random.nextInt(12)) {
          case 0, 1 -> new Operation.Move(other.id(), parent, position);
          case 2 ->
              new Operation.Move(
                  presenter.tree.findSection(other).id(), section.id(), Position.LAST);
          case 3 -> new Operation.Relabel(presenter.findLabelNode(section).id(), createWord());
          case 4 -> new Operation.Delete(node.id());
          case 5 ->
              new Operation.Split(
                  Objects.requireNonNullElse(node.parent(), node.id()), node.id(), createWord());
          case 6 -> new Operation.Insert(section.id(), Position.LAST, createSection("section"));
          case 7 ->
              section.parent() == null
                  ? new Operation.Insert(section.id(), Position.FIRST, createSection("chapter"))
                  : new Operation.Insert(
                      section.parent(),
                      new Position.After(section.id()),
                      createSection(section.type()));
          case 8 ->
              node.text().isEmpty()
                  ? new Operation.Insert(parent, position, createReference(other.id()))
                  : new Operation.SplitText(node.id(), node.text().length(), null);
          default -> new Operation.Insert(parent, position, createBlock(random));
        };
    try {
      XmlFixture.applyEdit(document, operation);
    } catch (InvalidOperationException e) {
      // A cycle, or a command on the root; the editor refuses these too.
    }
  }

  private static Map<String, String> exportWithoutVersion(Document document) throws IOException {
    Map<String, String> files = XmlFixture.exportFiles(document);
    files.replaceAll((_, xml) -> xml.replaceFirst("<\\?keel-export [^>]*>", ""));
    return files;
  }

  private NodeContent createBlock(SplittableRandom random) {
    return switch (random.nextInt(7)) {
      case 0 ->
          XmlFixture.createParent(
              "procedure",
              random.nextBoolean() ? createWord() : "",
              createLeaf("step"),
              createLeaf("step"));
      case 1 -> XmlFixture.createParent("itemizedlist", "", createLeaf("listitem"));
      case 2 ->
          XmlFixture.createParent(
              "table", createWord(), XmlFixture.createParent("row", "", createLeaf("entry")));
      case 3 -> createLeaf("warning");
      case 4 -> createLeaf("step");
      case 5 -> createSection("section");
      default -> createLeaf("para");
    };
  }

  private NodeContent createSection(String type) {
    return XmlFixture.createParent(type, createWord(), createLeaf("para"));
  }

  private NodeContent createLeaf(String type) {
    return new NodeContent(
        type,
        "",
        "a " + createWord(),
        Map.of(),
        List.of(new Mark(0, 1, "emphasis", Map.of("role", "bold"))),
        List.of());
  }

  private static NodeContent createReference(Id target) {
    Mark mark = new Mark(0, 1, "xref", Map.of("keel-object", "", "keel-target", target.toString()));
    return new NodeContent("para", "", "\uFFFC", Map.of(), List.of(mark), List.of());
  }

  private String createWord() {
    return "word" + wordCount++;
  }

  private static List<String> listWords(Stream<String> texts) {
    return texts
        .flatMap(text -> WORD.matcher(text).results())
        .map(MatchResult::group)
        .sorted()
        .toList();
  }

  private void writeSource(String name, String root, String doctype, String xml)
      throws IOException {
    Files.writeString(
        directory.resolve(name),
        "<!DOCTYPE %1$s PUBLIC '-//OASIS//DTD DITA %2$s//EN' '%1$s.dtd'>%3$s"
            .formatted(root, doctype, xml));
  }
}
