package keel.peer.control;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import keel.core.Id;
import keel.core.InvalidOperationException;
import keel.core.NodeContent;
import keel.core.NodeView;
import keel.core.Operation;
import keel.core.Position;
import keel.core.document.DocumentSnapshot;
import keel.formats.Formats;
import keel.formats.comparison.ChangeBars;
import keel.formats.html.SectionRenderer;
import keel.formats.picture.BlobSource;
import keel.formats.presentation.Hulls;
import keel.formats.presentation.ManualTree;
import keel.formats.presentation.TargetIndex;
import keel.peer.access.AdminKey;
import keel.peer.people.EnrolmentCode;
import keel.peer.people.Issuer;
import keel.peer.people.People;
import keel.peer.people.PersonalSigner;
import keel.peer.people.Role;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Random edits and decisions on two replicas of a manual with hulls, keys, reuse, tables and
 * inherited warnings. The expected status comes from the HTML that each hull's reader gets.
 */
class ExportedApprovalTest {
  private static final int STEP_COUNT = 50;
  private static final Map<String, String> FILES =
      Map.of(
          "manual.ditamap",
          """
          <map><title>Manual</title>
            <keydef keys="torque" product="HA"><topicmeta><keywords><keyword>fifty</keyword></keywords></topicmeta></keydef>
            <keydef keys="torque" product="HB"><topicmeta><keywords><keyword>sixty</keyword></keywords></topicmeta></keydef>
            <keydef keys="parts" product="HA" href="first.dita"/><keydef keys="parts" product="HB" href="second.dita"/>
            <topicref href="safety.dita"><topicref href="pump.dita"/><topicref href="seal.dita"/></topicref>
            <topicref href="valve.dita"/></map>""",
          "first.dita",
          """
          <topic id="first"><title>First</title><body><note id="hot" type="warning">Hot oil</note>
            <ul id="list"><li>Bolt</li></ul><p>Use <ph id="grease">blue grease</ph></p></body></topic>""",
          "second.dita",
          """
          <topic id="second"><title>Second</title><body><note id="hot" type="warning">Steam</note>
            <ul id="list"><li>Stud</li><li>Nut</li></ul></body></topic>""",
          "safety.dita",
          """
          <topic id="safety"><title>Safety</title><body><note conkeyref="parts/hot"/>
            <ol><li>Rule<note type="caution">Listed caution</note></li></ol><p>WARNING: High voltage</p></body></topic>""",
          "pump.dita",
          """
          <topic id="pump"><title>Pump</title><body><p>Tighten to <keyword keyref="torque"/> with
            <ph conref="first.dita#first/grease"/>.</p><ul conkeyref="parts/list"/></body></topic>""",
          "seal.dita",
          """
          <topic id="seal"><title>Seal</title><body><p>See <xref href="valve.dita#valve/open"/></p>
            <table><tgroup cols="2"><tbody><row><entry>bolt</entry><entry>ten</entry></row>
            <row><entry>nut</entry><entry>twenty</entry></row></tbody></tgroup></table></body></topic>""",
          "valve.dita",
          """
          <topic id="valve"><title>Valve</title><body><p id="open">Open slowly</p>
            <p product="HA">Drain to <keyword keyref="torque"/></p></body></topic>""");

  /** {@code pages} are what the readers of the section got when {@code edit} was signed. */
  private record SignedPages(Decision.Leaf leaf, List<String> pages, Id edit, Set<Id> seenEdits) {}

  @TempDir Path directory;
  private final List<InMemorySite> sites = new ArrayList<>();
  private final Map<String, SignedPages> pagesByDecision = new HashMap<>();
  private SplittableRandom random;
  private String approverId;
  private int approvedCount;

  static IntStream listSeeds() {
    return IntStream.range(0, Integer.getInteger("keel.approvalSeeds", 12));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void pageThatSaysApprovedIsWhatWasApprovedAndNotRejected(int seed) throws Exception {
    createSites(seed);
    for (int step = 0; step < STEP_COUNT; step++) {
      InMemorySite site = pickElement(sites);
      switch (random.nextInt(10)) {
        case 0, 1 -> site.receiveEdits(pickElement(sites));
        case 2, 3 -> recordDecision(site, site.document.getRootId(), Decision.Verdict.APPROVED);
        case 4 -> recordDecision(site, pickElement(listSections(site)), Decision.Verdict.REJECTED);
        case 5 -> tryEdit(site, new Operation.Undo(pickElement(List.copyOf(site.edits.keySet()))));
        default -> tryEdit(site, pickElement(listEdits(pickElement(listNodes(site)))));
      }
      checkPages(site);
    }
    assertThat(approvedCount).isPositive();
  }

  @Test
  void noSingleEditChangesAnApprovedPageAndItsUndoRestoresTheStatus() throws Exception {
    InMemorySite site = createSites(0);
    for (NodeView node : listNodes(site)) {
      for (Operation operation : listEdits(node)) {
        Id edit = tryEdit(site, operation);
        if (edit != null) {
          checkPages(site);
          tryEdit(site, new Operation.Undo(edit));
          assertThat(site.readApprovals().getStatus(site.document.getRootId()))
              .as("after the undo of %s", operation)
              .isEqualTo(Approvals.Status.APPROVED);
        }
      }
    }
  }

  private InMemorySite createSites(int seed) throws Exception {
    random = new SplittableRandom(seed);
    for (Map.Entry<String, String> file : FILES.entrySet()) {
      Files.writeString(directory.resolve(file.getKey()), file.getValue());
    }
    AdminKey adminKey = AdminKey.generate();
    People people = new People(adminKey.getManualId());
    sites.addAll(List.of(new InMemorySite(1, random, people), new InMemorySite(2, random, people)));
    InMemorySite first = sites.getFirst();
    NodeContent root = Formats.importFile(directory.resolve("manual.ditamap")).root();
    first.applyEdit(List.of(new Operation.Insert(null, Position.LAST, root)));
    for (String hull : List.of("HA", "HB")) {
      first.applyEdit(List.of(Hulls.planListing(first.document, hull, true)));
    }
    Issuer issuer = Issuer.forAdministrator(people, adminKey);
    approverId = issuer.addPerson("Ada", Set.of(Role.APPROVER), Set.of());
    EnrolmentCode.Enrolment key = issuer.issueCode(approverId).enrolKey(people, "device", Set.of());
    first.applyEdit(List.of(new Operation.RecordStatements(key.statements())));
    sites.forEach(site -> site.key = key);
    recordDecision(first, first.document.getRootId(), Decision.Verdict.APPROVED);
    sites.getLast().receiveEdits(first);
    return first;
  }

  private static List<Operation> listEdits(NodeView node) {
    List<Operation> operations = new ArrayList<>();
    if (!node.text().isBlank()) {
      operations.add(new Operation.Splice(node.id(), node.text().length(), 0, " not", null));
    }
    if (node.parent() != null) {
      operations.add(new Operation.Delete(node.id()));
      operations.add(new Operation.Move(node.id(), node.parent(), Position.FIRST));
      operations.add(new Operation.SetAttribute(node.id(), "product", "HB"));
    }
    operations.add(
        new Operation.Insert(node.id(), Position.FIRST, NodeContent.of("warning", "", "Gas")));
    return operations;
  }

  private static Id tryEdit(InMemorySite site, Operation operation) {
    // The hulls stay listed: a hull's export omits what its approver saw as marked for others.
    if (operation instanceof Operation.Undo undo
        && List.copyOf(site.edits.keySet()).indexOf(undo.edit()) < 3) {
      return null;
    }
    try {
      return site.applyEdit(List.of(operation));
    } catch (InvalidOperationException refusal) {
      return null; // For example, the undo of another site's edit.
    }
  }

  private void recordDecision(InMemorySite site, Id section, Decision.Verdict verdict)
      throws Exception {
    Approvals approvals = site.readApprovals();
    DecisionPlanner planner =
        new DecisionPlanner(approvals, site, section, verdict == Decision.Verdict.APPROVED);
    PersonalSigner signer =
        new PersonalSigner(
            approvals.people,
            approvals.people.findPerson(approverId),
            site.key.credential(),
            site.key.key());
    List<List<Operation>> planned;
    try {
      planned =
          planner.planEdits(signer, verdict, planner.hashSections((_, _) -> {}), "", Set.of());
    } catch (InvalidOperationException refusal) {
      assertThat(refusal).hasMessageContaining("cannot be approved");
      return;
    }
    for (List<Operation> operations : planned) {
      Set<Id> seenEdits = new HashSet<>(site.edits.keySet());
      Id edit = site.applyEdit(operations);
      Decision.forEachDecision(
          site.document,
          each ->
              pagesByDecision.computeIfAbsent(
                  each.id(),
                  _ ->
                      new SignedPages(
                          each.leaf(), renderPages(site, each.leaf().section()), edit, seenEdits)));
    }
  }

  private void checkPages(InMemorySite site) {
    Approvals approvals = site.readApprovals();
    for (Id section : listSections(site)) {
      Approvals.OwnStatus own = approvals.getOwnStatus(section);
      if (own.status() == Approvals.Status.APPROVED) {
        approvedCount++;
        SignedPages approval = pagesByDecision.get(own.approval().id());
        assertThat(renderPages(site, section)).isEqualTo(approval.pages);
        assertThat(pagesByDecision.values())
            .filteredOn(
                each ->
                    each.leaf.verdict() == Decision.Verdict.REJECTED
                        && site.edits.containsKey(each.edit))
            .filteredOn(
                each ->
                    each.leaf.section().equals(section)
                        && each.leaf.contentHash().equals(approval.leaf.contentHash()))
            .allMatch(each -> approval.seenEdits.contains(each.edit));
      }
    }
  }

  /** Returns the page of each hull and of all, without anchors, numbers and subsections. */
  private static List<String> renderPages(InMemorySite site, Id section) {
    DocumentSnapshot snapshot = site.document.createSnapshot();
    TargetIndex targets = TargetIndex.build(snapshot);
    return Stream.of(null, "HA", "HB")
        .map(
            hull -> {
              try {
                String html =
                    new SectionRenderer(snapshot, section, hull, () -> targets)
                        .renderSection(ChangeBars.NONE, _ -> "", BlobSource.EMPTY);
                return html.substring(html.indexOf("<body"))
                    .replaceAll(
                        "(?s)<div class=\"subsection\">.*?</div>| (id|href)=\"[^\"]*\"|[\\d.\\n]",
                        "");
              } catch (IOException e) {
                throw new AssertionError(e);
              }
            })
        .toList();
  }

  private static List<NodeView> listNodes(InMemorySite site) {
    List<NodeView> nodes = new ArrayList<>();
    site.document.walkSubtree(site.document.getRootId(), (node, _) -> nodes.add(node));
    return nodes;
  }

  private static List<Id> listSections(InMemorySite site) {
    return listNodes(site).stream()
        .filter(new ManualTree(site.document)::isSection)
        .map(NodeView::id)
        .toList();
  }

  private <T> T pickElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }
}
