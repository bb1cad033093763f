package keel.peer.control;

import static keel.peer.control.Message.REQUEST;

import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import keel.core.Conflict;
import keel.core.Id;
import keel.core.NodeView;
import keel.core.Operation;
import keel.core.document.DocumentSnapshot;
import keel.core.view.Annotations;
import keel.formats.approval.SectionContent;
import keel.formats.approval.SectionReader;
import keel.formats.presentation.ManualTree;
import keel.formats.xml.ConflictNotes;
import keel.formats.xml.Reserved;
import keel.peer.people.People;
import org.jspecify.annotations.Nullable;

/** The approval status of the sections of one state. It verifies signatures, so use a worker. */
public final class Approvals {
  /** A sheet's footer has limited width, so further signatures are only counted. */
  private static final int MAX_LISTED_SIGNATURE_COUNT = 3;

  /** The lower-case name is the name in the HTTP interface. */
  public enum Status {
    DRAFT,
    APPROVED,
    CHANGED,
    /** This peer lacks a part of the state on which the status depends. */
    UNCHECKED
  }

  /**
   * What is open about one section.
   *
   * @param decisions the authentic ones that no authentic one supersedes, the oldest first
   * @param requests those that no valid decision has answered
   * @param decisionsById all authentic ones
   */
  public record Review(
      List<Decision> decisions, List<Message> requests, Map<String, Decision> decisionsById) {
    /** Returns the open rejections and withdrawals. */
    public List<Decision> listObjections() {
      return decisions.stream()
          .filter(each -> each.leaf().verdict() != Decision.Verdict.APPROVED)
          .toList();
    }

    /**
     * Returns the hashes of the rejected contents that the signer of {@code approval} did not know
     * of. An approval supersedes all that its computer holds, directly or not.
     */
    Set<String> listUnseenRejections(Decision approval) {
      Map<String, Decision> unseen = new HashMap<>(decisionsById);
      for (Deque<String> pending = new ArrayDeque<>(List.of(approval.id())); !pending.isEmpty(); ) {
        Decision seen = unseen.remove(pending.pop());
        if (seen != null) {
          pending.addAll(seen.leaf().supersededIds());
        }
      }
      return unseen.values().stream()
          .map(Decision::leaf)
          .filter(leaf -> leaf.verdict() == Decision.Verdict.REJECTED)
          .map(Decision.Leaf::contentHash)
          .collect(Collectors.toSet());
    }

    public List<Decision> listDecisions(Decision.Verdict verdict) {
      return decisions.stream().filter(each -> each.leaf().verdict() == verdict).toList();
    }
  }

  /** The status without regard to subsections, and the approval that it refers to. */
  public record OwnStatus(Status status, @Nullable Decision approval) {}

  public final SectionReader reader;
  public final People people;
  final DocumentSnapshot snapshot;
  private final ManualTree tree;
  private final boolean isComplete;
  private final Map<Id, OwnStatus> ownStatuses = new HashMap<>();

  /** For each section that is approved without regard to them, its subsections. */
  private final Map<Id, List<Id>> subsections = new HashMap<>();

  private @Nullable Set<Id> disputedNodes;
  private final Set<Id> sectionsWithDisputedWarning = new HashSet<>();

  /** Reads with the conflict notes of an export. Null if no conflict is over a value. */
  private @Nullable SectionReader annotatingReader;

  /** {@code isComplete} is false while a join is unfinished, when conflicts may be unknown. */
  public Approvals(DocumentSnapshot snapshot, People people, boolean isComplete) {
    this.snapshot = snapshot;
    this.people = people;
    this.isComplete = isComplete;
    reader = new SectionReader(snapshot);
    tree = reader.presenter.tree;
  }

  public static Operation planRequest(Id section, String encodedAuthor, String text) {
    return new Operation.Annotate(section, Message.encodeFields(REQUEST, encodedAuthor, text));
  }

  /** A section is approved only if all its subsections are. */
  public Status getStatus(Id section) {
    Status own = getOwnStatus(section).status;
    return own == Status.APPROVED && listSubtreeApprovals(section) == null ? Status.CHANGED : own;
  }

  /** Returns the approvals of {@code section} and its subsections, or null if one lacks it. */
  private @Nullable List<Decision> listSubtreeApprovals(Id section) {
    List<Decision> approvals = new ArrayList<>();
    for (Deque<Id> pending = new ArrayDeque<>(List.of(section)); !pending.isEmpty(); ) {
      Id next = pending.pop();
      OwnStatus own = getOwnStatus(next);
      if (own.status != Status.APPROVED) {
        return null;
      }
      approvals.add(Objects.requireNonNull(own.approval));
      subsections.getOrDefault(next, List.of()).reversed().forEach(pending::push);
    }
    return approvals;
  }

  /**
   * Returns whether {@code section} is unchanged, and only draft subsections keep it from approval.
   */
  public boolean hasOnlyDraftObstacles(Id section) {
    boolean hasDraft = false;
    for (Deque<Id> pending = new ArrayDeque<>(List.of(section)); !pending.isEmpty(); ) {
      Id next = pending.pop();
      Status status = getOwnStatus(next).status;
      if (status != Status.APPROVED && (status != Status.DRAFT || next.equals(section))) {
        return false;
      }
      hasDraft |= status == Status.DRAFT;
      pending.addAll(subsections.getOrDefault(next, List.of()));
    }
    return hasDraft;
  }

  public OwnStatus getOwnStatus(Id section) {
    return ownStatuses.computeIfAbsent(section, this::computeOwnStatus);
  }

  /**
   * Returns the line of a printed sheet. It covers the subsections, so it names their approvers.
   */
  public String formatStatus(Id section) {
    OwnStatus own = getOwnStatus(section);
    if (own.approval == null) {
      return "Draft: " + Objects.requireNonNullElse(findDraftCause(section), "not approved");
    } else if (own.status == Status.UNCHECKED) {
      return "Approval not yet checked";
    }
    List<Decision> approvals = listSubtreeApprovals(section);
    if (approvals == null) {
      return (hasOnlyDraftObstacles(section)
              ? "SUBSECTION NOT APPROVED, own text signed "
              : "CHANGED SINCE APPROVAL, which was given ")
          + formatSignature(own.approval);
    }
    List<String> signatures =
        approvals.stream()
            .sorted(Comparator.comparingLong(each -> -each.statement().timeMillis()))
            .map(this::formatSignature)
            .distinct()
            .toList();
    int listedCount = Math.min(signatures.size(), MAX_LISTED_SIGNATURE_COUNT);
    return (signatures.size() == 1 ? "Approved " : "Approved in parts ")
        + String.join(", ", signatures.subList(0, listedCount))
        + (listedCount < signatures.size()
            ? ", and " + (signatures.size() - listedCount) + " more"
            : "");
  }

  /**
   * Describes the latest unauthorized decision about the draft {@code section}, or returns null.
   */
  public @Nullable String findDraftCause(Id section) {
    for (Decision decision : readReview(section).decisions.reversed()) {
      if (!isAuthorized(decision)) {
        String action =
            switch (decision.leaf().verdict()) {
              case APPROVED -> "signed ";
              case REJECTED -> "rejected ";
              case WITHDRAWN -> "approval withdrawn ";
            };
        return action
            + formatSignature(decision)
            + ", whose role, key or scope no longer covers it; it needs a new approval";
      }
    }
    return null;
  }

  private String formatSignature(Decision decision) {
    String reissuer = people.findCodeReissuerName(decision.statement());
    return "by "
        + people.getIssuerName(decision.statement())
        + " on "
        + LocalDate.ofInstant(
            Instant.ofEpochMilli(decision.statement().timeMillis()), ZoneOffset.UTC)
        + (decision.leaf().isSelfApproval() ? " (self-approval)" : "")
        + (reissuer == null ? "" : " (code reissued by " + reissuer + ")");
  }

  /** Returns whether {@code decision} is valid, and its section is within its signer's scope. */
  public boolean isAuthorized(Decision decision) {
    return people.isValidAt(decision.statement(), listPathIds(decision.leaf().section()));
  }

  /** A rejection or withdrawal may report a wrong value, so it applies even if unauthorized. */
  public boolean isInEffect(Decision decision) {
    return decision.leaf().verdict() != Decision.Verdict.APPROVED || isAuthorized(decision);
  }

  public List<Id> listPathIds(Id section) {
    return tree.listPath(tree.getNode(section)).stream().map(NodeView::id).toList();
  }

  /** Returns why a peer that has {@code storedBlobs} cannot approve {@code section}, or null. */
  public @Nullable String findSigningObstacle(Id section, Set<String> storedBlobs) {
    SectionContent content = reader.readSection(section);
    return storedBlobs.containsAll(content.listPrintedBlobs())
        ? findObstacle(section, content)
        : "one of its pictures has not reached this computer";
  }

  /** Returns why no approval of {@code section}, which has {@code content}, counts, or null. */
  private @Nullable String findObstacle(Id section, SectionContent content) {
    if (content.isIncomplete()) {
      return "a deleted part is missing from it";
    }
    Set<Id> disputed = getDisputedNodes();
    if (content.lines().stream()
        .anyMatch(line -> disputed.contains(line.node()) && !line.isSubsection())) {
      return "it has an open conflict";
    }
    if (listPathIds(section).stream()
        .anyMatch(each -> !each.equals(section) && sectionsWithDisputedWarning.contains(each))) {
      return "a deleted warning of an enclosing section has an open conflict";
    }
    return annotatingReader != null
            && !annotatingReader.readSection(section).lines().equals(content.lines())
        ? "a title, text or condition that it takes from elsewhere has an open conflict"
        : null;
  }

  /** Returns the visible sections that have an open request, the longest waiting first. */
  public Map<Id, List<Message>> listRequests() {
    Annotations annotations = new Annotations(tree.getDocument());
    String prefix = Fields.joinFields(REQUEST);
    Map<Id, List<Message>> requests = new LinkedHashMap<>();
    annotations.listAnnotatedNodes().stream()
        .filter(
            id ->
                annotations.listAnnotations(id).stream()
                    .anyMatch(each -> each.content().startsWith(prefix)))
        .filter(id -> tree.getNode(id).state().isVisible())
        .map(id -> Map.entry(id, readReview(id).requests))
        .filter(entry -> !entry.getValue().isEmpty())
        .sorted(
            Comparator.comparing(entry -> entry.getValue().getFirst(), Message.CHRONOLOGICAL_ORDER))
        .forEachOrdered(entry -> requests.put(entry.getKey(), entry.getValue()));
    return requests;
  }

  public Review readReview(Id section) {
    Map<String, Decision> decisionsById = new HashMap<>();
    List<Message> requests = new ArrayList<>();
    for (Annotations.Annotation annotation :
        new Annotations(tree.getDocument()).listAnnotations(section)) {
      List<String> fields = Fields.splitFields(annotation.content());
      Decision decision = Decision.decodeAnnotation(section, annotation);
      if (decision != null && people.isAuthentic(decision.statement())) {
        decisionsById.putIfAbsent(decision.id(), decision);
      } else if (fields.size() >= Message.FIELD_COUNT && fields.getFirst().equals(REQUEST)) {
        requests.add(Message.fromFields(annotation.id(), fields));
      }
    }
    Map<String, Decision> allById = Map.copyOf(decisionsById);
    for (Decision decision : allById.values()) {
      // An invalid decision still ends an approval, as an invalid grant still removes roles.
      decision.leaf().supersededIds().forEach(decisionsById::remove);
      requests.removeIf(
          request ->
              decision.leaf().supersededIds().contains(request.id().toString())
                  && people.isValid(decision.statement()));
    }
    requests.sort(Message.CHRONOLOGICAL_ORDER);
    return new Review(
        decisionsById.values().stream()
            .sorted(
                Comparator.<Decision>comparingLong(each -> each.statement().timeMillis())
                    .thenComparing(Decision::id))
            .toList(),
        requests,
        allById);
  }

  /** In a release of format 4, only an open rejection ends {@code approval}. */
  private Set<String> listRejectedHashes(Review review, Decision approval) {
    return tree.predatesFormatFive()
        ? review.listDecisions(Decision.Verdict.REJECTED).stream()
            .map(each -> each.leaf().contentHash())
            .collect(Collectors.toSet())
        : review.listUnseenRejections(approval);
  }

  private OwnStatus computeOwnStatus(Id section) {
    Review review = readReview(section);

    List<Decision> approvals =
        review.listDecisions(Decision.Verdict.APPROVED).stream()
            .filter(
                each ->
                    !listRejectedHashes(review, each).contains(each.leaf().contentHash())
                        && isInEffect(each))
            .toList();
    if (approvals.isEmpty()) {
      return new OwnStatus(Status.DRAFT, null);
    } else if (!isComplete) {
      return new OwnStatus(Status.UNCHECKED, approvals.getLast());
    } else if (!tree.getNode(section).state().isVisible()
        || !tree.isSection(tree.getNode(section))) {
      return new OwnStatus(Status.CHANGED, approvals.getLast());
    }
    SectionContent content = reader.readSection(section);
    List<String> hashes = SectionContent.listHashes(content.lines());
    for (Decision approval : approvals.reversed()) {
      if (hashes.contains(approval.leaf().contentHash())
          && Collections.disjoint(hashes, listRejectedHashes(review, approval))
          && findObstacle(section, content) == null) {
        subsections.put(section, List.copyOf(content.warningsBySubsection().keySet()));
        return new OwnStatus(Status.APPROVED, approval);
      }
    }
    return new OwnStatus(Status.CHANGED, approvals.getLast());
  }

  /**
   * A conflict of a deleted node counts for its nearest visible ancestor. The first call also
   * initializes {@link #annotatingReader} and {@link #sectionsWithDisputedWarning}.
   */
  private Set<Id> getDisputedNodes() {
    if (disputedNodes == null) {
      disputedNodes = new HashSet<>();
      Map<Id, List<Conflict>> valueConflicts = new HashMap<>();
      for (Conflict conflict : snapshot.listConflicts()) {
        if (conflict.kind().isOverValue()) {
          valueConflicts.computeIfAbsent(conflict.node(), _ -> new ArrayList<>()).add(conflict);
        }
        NodeView node = tree.getNode(conflict.node());
        boolean isDeletedWarning = false;
        while (!node.state().isVisible()) {
          isDeletedWarning =
              (isDeletedWarning || reader.presenter.warnings.isWarning(node))
                  && !reader.presenter.warnings.endsScope(node);
          node = tree.getNode(Objects.requireNonNull(node.parent()));
        }
        if (isDeletedWarning
            && !tree.predatesFormatFive()
            && tree.listPath(node).reversed().stream()
                .takeWhile(each -> !tree.isSection(each))
                .noneMatch(reader.presenter.warnings::endsScope)) {
          sectionsWithDisputedWarning.add(tree.findSection(node).id());
        }
        disputedNodes.add(node.id());
      }
      if (!valueConflicts.isEmpty()) {
        annotatingReader =
            new SectionReader(
                snapshot,
                node ->
                    markDisputedValues(node, valueConflicts.getOrDefault(node.id(), List.of())));
      }
    }
    return disputedNodes;
  }

  /** Also alters each disputed attribute, so that every line that depends on one changes. */
  private NodeView markDisputedValues(NodeView stored, List<Conflict> conflicts) {
    if (conflicts.isEmpty()) {
      return stored;
    }
    NodeView node = ConflictNotes.annotateNode(stored, conflicts);
    if (tree.predatesFormatFive()) {
      return node;
    }
    Map<String, String> attributes = new TreeMap<>(node.attributes());
    conflicts.stream()
        .map(Conflict::attribute)
        .filter(name -> name != null && !name.startsWith(Reserved.PREFIX))
        .forEach(name -> attributes.merge(name, "disputed", String::concat));
    return new NodeView(
        node.id(),
        node.parent(),
        node.type(),
        node.label(),
        node.text(),
        attributes,
        node.marks(),
        node.state());
  }
}
