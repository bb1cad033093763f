package keel.peer.control;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.IntStream;
import keel.core.Id;
import keel.core.InvalidOperationException;
import keel.core.Mark;
import keel.core.NodeContent;
import keel.core.NodeState;
import keel.core.NodeView;
import keel.core.Operation;
import keel.core.Position;
import keel.core.view.Annotations;
import keel.peer.access.AdminKey;
import keel.peer.people.EnrolmentCode;
import keel.peer.people.Issuer;
import keel.peer.people.People;
import keel.peer.people.Person;
import keel.peer.people.PersonalSigner;
import keel.peer.people.Role;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Random edits, moves, grants and decisions on three replicas, which exchange edits at random. */
class ApprovalPropertiesTest {
  private static final int STEP_COUNT = 120;

  /** {@code seenEdits} are those that its replica held. */
  private record SignedView(String content, Id edit, Set<Id> seenEdits) {}

  private record IssuedGrant(Id edit, Set<Id> seenEdits, boolean isApprover, Set<Id> scope) {}

  private final AdminKey adminKey = AdminKey.generate();
  private final People emptyPeople = new People(adminKey.signingKey().getFingerprint());
  private final List<Site> sites = new ArrayList<>();
  private final Map<String, SignedView> viewsByDecision = new HashMap<>();
  private final List<IssuedGrant> grants = new ArrayList<>();
  private SplittableRandom random;
  private String approverId;
  private int approvedCount;

  private final class Site extends InMemorySite {
    Site() {
      super(sites.size() + 1, random, emptyPeople);
    }

    List<NodeView> listNodes(Id root, boolean areSections) {
      List<NodeView> nodes = new ArrayList<>();
      document.walkSubtree(root, (node, _) -> nodes.add(node));
      return nodes.stream()
          .filter(node -> node.type().matches("book|section") == areSections)
          .toList();
    }

    NodeView pickNode(boolean isSection) {
      List<NodeView> nodes = listNodes(document.getRootId(), isSection);
      return nodes.isEmpty()
          ? document.getNode(document.getRootId())
          : nodes.get(random.nextInt(nodes.size()));
    }

    /** A reading of the section that shares no code with the hash. */
    String describeSection(NodeView section) {
      StringBuilder text = new StringBuilder(section.label());
      for (NodeView node = section; node.parent() != null; node = document.getNode(node.parent())) {
        List<Id> siblings = document.getChildren(node.parent());
        siblings.subList(0, siblings.indexOf(node.id())).stream()
            .map(document::getNode)
            .filter(each -> each.type().equals("warning"))
            .forEach(each -> text.append("|inherited ").append(each.text()));
      }
      for (Id id : document.getChildren(section.id())) {
        NodeView child = document.getNode(id);
        text.append('|')
            .append(
                child.type().equals("section") ? id : child.type() + child.text() + child.marks());
      }
      return text.toString();
    }
  }

  static IntStream listSeeds() {
    return IntStream.range(0, Integer.getInteger("keel.approvalSeeds", 20));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void approvedContentWasSeenAndStatusesConverge(int seed) throws Exception {
    random = new SplittableRandom(seed);
    createSites();
    for (int step = 0; step < STEP_COUNT; step++) {
      Site site = sites.get(random.nextInt(sites.size()));
      int choice = random.nextInt(20);
      if (choice < 6) {
        site.receiveEdits(sites.get(random.nextInt(sites.size())));
      } else if (choice < 12) {
        recordDecision(site);
      } else if (choice == 12) {
        replaceGrant(site);
      } else {
        editContent(site);
      }
      checkStatuses(site);
    }
    sites.forEach(sites.getFirst()::receiveEdits);
    sites.forEach(site -> site.receiveEdits(sites.getFirst()));
    assertThat(sites.stream().map(this::checkStatuses).distinct()).hasSize(1);
    assertThat(approvedCount).isPositive();
  }

  @Test
  void alteredCopiedOrReplayedDecisionApprovesNothing() throws Exception {
    random = new SplittableRandom(0);
    createSites();
    Site site = sites.getFirst();
    UUID manualId = adminKey.signingKey().getFingerprint();
    assertThat(SignatureCheck.listProblems(manualId, site.document)).isEmpty();
    List<NodeView> sections = site.listNodes(site.document.getRootId(), true);
    Id section = sections.getLast().id();
    String approval = new Annotations(site.document).listAnnotations(section).getFirst().content();
    recordDecision(site, section, false, Decision.Verdict.WITHDRAWN);
    Id copy = sections.get(sections.size() - 2).id();
    recordDecision(site, copy, false, Decision.Verdict.WITHDRAWN);
    List<String> fields = Fields.splitFields(approval);
    byte[] statement = Base64.getDecoder().decode(fields.get(3));
    statement[statement.length - 10] ^= 1;

    site.applyEdit(
        List.of(
            new Operation.Annotate(section, approval),
            new Operation.Annotate(copy, approval),
            new Operation.Annotate(section, approval.replace("Reason", "Forged")),
            new Operation.Annotate(
                section,
                approval.replace(fields.get(3), Base64.getEncoder().encodeToString(statement)))));

    assertThat(List.of(section, copy))
        .map(site.readApprovals()::getStatus)
        .containsOnly(Approvals.Status.DRAFT);
    assertThat(SignatureCheck.listProblems(manualId, site.document)).hasSize(3);
  }

  private void createSites() throws Exception {
    for (int index = 0; index < 3; index++) {
      sites.add(new Site());
    }
    Site first = sites.getFirst();
    NodeContent chapter =
        createParent(
            "section", NodeContent.of("warning", "", "Hot oil"), createSection(), createSection());
    first.applyEdit(
        List.of(new Operation.Insert(null, Position.LAST, createParent("book", chapter, chapter))));
    Issuer issuer = Issuer.forAdministrator(emptyPeople, adminKey);
    approverId = issuer.addPerson("Ada", Set.of(Role.APPROVER), Set.of());
    EnrolmentCode code = issuer.issueCode(approverId);
    first.applyEdit(List.of(new Operation.RecordStatements(issuer.listStatements())));
    for (Site site : sites) {
      site.key = code.enrolKey(first.readPeople(), "device " + sites.indexOf(site), Set.of());
      first.applyEdit(List.of(new Operation.RecordStatements(site.key.statements())));
    }
    recordDecision(first, first.document.getRootId(), true, Decision.Verdict.APPROVED);
    sites.forEach(site -> site.receiveEdits(first));
    checkStatuses(first);
  }

  private void editContent(Site site) {
    NodeView block = site.pickNode(false);
    Id section = site.pickNode(true).id();
    Position position = random.nextBoolean() ? Position.FIRST : Position.LAST;
    Operation operation =
        switch (random.nextInt(10)) {
          case 0 -> new Operation.Move(block.id(), section, position);
          case 1 -> new Operation.Move(site.pickNode(true).id(), section, position);
          case 2 -> new Operation.Delete(random.nextInt(3) == 0 ? section : block.id());
          case 3 -> new Operation.Insert(section, position, createSection());
          case 4 -> new Operation.Relabel(section, "Title " + random.nextInt(2));
          case 5 ->
              new Operation.AddMark(block.id(), new Mark(1, 2, "superscript", Map.of()), null);
          case 6 -> new Operation.SplitText(block.id(), 3, null);
          case 7 ->
              new Operation.Undo(
                  List.copyOf(site.edits.keySet()).get(random.nextInt(site.edits.size())));
          default ->
              new Operation.Splice(block.id(), 0, 2, random.nextBoolean() ? "50" : "55", null);
        };
    try {
      site.applyEdit(List.of(operation));
    } catch (InvalidOperationException refusal) {
      // A cycle, a range past the text, or an edit of another site.
    }
  }

  private void replaceGrant(Site site) throws Exception {
    boolean isApprover = random.nextInt(4) > 0;
    Set<Id> scope = random.nextInt(3) > 0 ? Set.of() : Set.of(site.pickNode(true).id());
    Issuer issuer =
        Issuer.forAdministrator(
            Decision.addSignedBatches(site.readPeople(), site.document), adminKey);
    issuer.replaceGrant(
        approverId, null, Set.of(isApprover ? Role.APPROVER : Role.READER), scope, Set::of);
    Map<Id, Approvals.Status> before = checkStatuses(site);
    Set<Id> seenEdits = Set.copyOf(site.edits.keySet());
    Id edit = site.applyEdit(List.of(new Operation.RecordStatements(issuer.listStatements())));
    grants.add(new IssuedGrant(edit, seenEdits, isApprover, scope));
    assertThat(checkStatuses(site))
        .as("a grant keeps the approvals that it has seen")
        .isEqualTo(before);
  }

  private void recordDecision(Site site) throws Exception {
    int choice = random.nextInt(8);
    recordDecision(
        site,
        site.pickNode(true).id(),
        random.nextBoolean(),
        Decision.Verdict.values()[choice < 3 ? choice : 0]);
  }

  private void recordDecision(
      Site site, Id section, boolean includesSubsections, Decision.Verdict verdict)
      throws Exception {
    Approvals approvals = site.readApprovals();
    Person person = approvals.people.findPerson(approverId);
    if (!person.mayApprove(approvals.listPathIds(section))) {
      return;
    }
    DecisionPlanner planner = new DecisionPlanner(approvals, site, section, includesSubsections);
    PersonalSigner signer =
        new PersonalSigner(approvals.people, person, site.key.credential(), site.key.key());
    List<List<Operation>> planned;
    try {
      planned =
          planner.planEdits(
              signer, verdict, planner.hashSections((_, _) -> {}), "Reason", Set.of());
    } catch (InvalidOperationException refusal) {
      assertThat(refusal).hasMessageContaining("cannot be approved");
      return;
    }
    for (List<Operation> operations : planned) {
      Set<Id> seenEdits = Set.copyOf(site.edits.keySet());
      Id edit = site.applyEdit(operations);
      Decision.forEachDecision(
          site.document,
          each ->
              viewsByDecision.computeIfAbsent(
                  each.id(),
                  _ ->
                      new SignedView(
                          site.describeSection(site.document.getNode(each.leaf().section())),
                          edit,
                          seenEdits)));
    }
    Approvals after = site.readApprovals();
    Approvals.Status status =
        includesSubsections ? after.getStatus(section) : after.getOwnStatus(section).status();
    assertThat(status == Approvals.Status.APPROVED).isEqualTo(verdict == Decision.Verdict.APPROVED);
  }

  private Map<Id, Approvals.Status> checkStatuses(Site site) {
    Approvals approvals = site.readApprovals();
    Map<Id, Approvals.Status> statuses = new HashMap<>();
    for (NodeView section : site.listNodes(site.document.getRootId(), true)) {
      statuses.put(section.id(), approvals.getStatus(section.id()));
      if (statuses.get(section.id()) == Approvals.Status.APPROVED) {
        approvedCount++;
        site.listNodes(section.id(), true).forEach(each -> checkApproval(site, approvals, each));
        site.document.walkSubtree(
            section.id(),
            (node, _) -> {
              assertThat(site.document.getConflicts(node.id())).isEmpty();
              assertThat(node.state()).isEqualTo(NodeState.LIVE);
              return true;
            });
      }
    }
    return statuses;
  }

  private void checkApproval(Site site, Approvals approvals, NodeView section) {
    SignedView view = viewsByDecision.get(approvals.getOwnStatus(section.id()).approval().id());
    assertThat(site.describeSection(section)).isEqualTo(view.content);
    for (IssuedGrant grant : grants) {
      if (site.edits.containsKey(grant.edit)
          && !grant.seenEdits.contains(view.edit)
          && !view.seenEdits.contains(grant.edit)) {
        assertThat(grant.isApprover).as("a concurrent grant").isTrue();
        assertThat(approvals.listPathIds(section.id())).containsAll(grant.scope);
      }
    }
  }

  private static NodeContent createSection() {
    return createParent("section", NodeContent.of("para", "", "50 Nm on each bolt"));
  }

  private static NodeContent createParent(String type, NodeContent... children) {
    return new NodeContent(type, "Title", "", Map.of(), List.of(), List.of(children));
  }
}
