package keel.peer.control;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import keel.core.Id;
import keel.core.InvalidOperationException;
import keel.core.Operation;
import keel.formats.approval.SectionContent;
import keel.formats.presentation.Presenter;
import keel.peer.access.AccessException;
import keel.peer.people.Person;
import keel.peer.people.PersonalSigner;
import keel.storage.StoredEdits;

/** Signs one approver's decision about a section, or about it and its subsections. */
public record DecisionPlanner(
    Approvals approvals, StoredEdits edits, Id section, boolean includesSubsections) {
  /** Each edit has one signature, and each further doubling adds a hash to every section. */
  private static final int MAX_BATCH_SIZE = 64;

  /**
   * Visits the sections that the decision covers, and returns the hash that a request names. That
   * of several sections includes which need an approval, since only those are displayed. It
   * includes the open rejections and withdrawals, which a decision ends.
   */
  public String hashSections(BiConsumer<Id, SectionContent> visitor) {
    List<String> hashes = new ArrayList<>();
    approvals.reader.visitSections(
        section,
        (id, content) -> {
          boolean isSeveral =
              includesSubsections
                  && (!id.equals(section) || !content.warningsBySubsection().isEmpty());
          boolean isOmitted = isSeveral && !needsApproval(id);
          hashes.add(SectionContent.hashLines(content.lines()) + (isOmitted ? " approved" : ""));
          approvals.readReview(id).listObjections().forEach(each -> hashes.add(each.id()));
          visitor.accept(id, content);
          return includesSubsections;
        });
    return hashes.size() == 1 ? hashes.getFirst() : SectionContent.hashStrings(hashes);
  }

  /**
   * Returns the operations of each edit; none if nothing would change.
   *
   * @param seenHash the {@link #hashSections} that the approver saw; a withdrawal needs none
   * @param storedBlobs the hashes of this peer's pictures
   */
  public List<List<Operation>> planEdits(
      PersonalSigner signer,
      Decision.Verdict verdict,
      String seenHash,
      String reason,
      Set<String> storedBlobs)
      throws AccessException {
    if (!signer.person().mayApprove(approvals.listPathIds(section))) {
      throw new AccessException(
          "section "
              + section
              + " is outside the subtrees that "
              + signer.person().name()
              + " may approve");
    }
    List<Id> sections = new ArrayList<>();
    String hash = hashSections((id, _) -> sections.add(id));
    if (verdict != Decision.Verdict.WITHDRAWN && !hash.equals(seenHash)) {
      throw new InvalidOperationException(
          InvalidOperationException.Code.STALE_REVISION,
          "the content or its status has changed since it was displayed; review it again");
    }
    ApprovalDifferences differences = new ApprovalDifferences(approvals, edits);
    List<List<Operation>> planned = new ArrayList<>();
    List<Decision.Leaf> leaves = new ArrayList<>();
    Map<Id, ApprovedContent> contents = new LinkedHashMap<>();
    // A rejection is about the changes, if there are any, and keeps the other sections approved.
    boolean rejectsChanges =
        verdict == Decision.Verdict.REJECTED && !sections.stream().allMatch(this::isApproved);
    for (Id id : sections) {
      Approvals.Review review = approvals.readReview(id);
      SectionContent content = approvals.reader.readSection(id);
      boolean keepsApproval = rejectsChanges && isApproved(id);
      if (!hasEffect(verdict, id, review)
          || (keepsApproval && !id.equals(section) && review.requests().isEmpty())) {
        continue;
      }
      // The hash of all sections is that of no content, so it only records the reason and answers
      // requests.
      List<String> contentHashes =
          keepsApproval ? List.of(hash) : SectionContent.listHashes(content.lines());
      boolean isSelfApproval = false;
      if (verdict == Decision.Verdict.APPROVED) {
        checkObstacles(id, storedBlobs);
        contents.put(
            id,
            ApprovedContent.fromLines(
                approvals.reader.presenter.tree.getDocument(),
                content.lines(),
                approvals.listPathIds(id)));
        isSelfApproval =
            review.decisions().stream()
                    .anyMatch(
                        each ->
                            each.leaf().isSelfApproval()
                                && contentHashes.contains(each.leaf().contentHash())
                                && isSignedBy(each, signer.person()))
                || differences.listAuthors(id, content.lines()).stream()
                    .anyMatch(
                        author ->
                            signer.person().id().equals(approvals.people.findAuthorId(author)));
      }
      Presenter presenter = approvals.reader.presenter;
      leaves.add(
          new Decision.Leaf(
              id,
              verdict,
              contentHashes.getFirst(),
              reason,
              listSupersededIds(verdict, contentHashes, review),
              isSelfApproval,
              presenter.formatTitle(presenter.tree.getNode(id))));
      if (leaves.size() == MAX_BATCH_SIZE) {
        planned.add(takeBatch(signer, leaves, contents));
      }
    }
    if (!leaves.isEmpty()) {
      planned.add(takeBatch(signer, leaves, contents));
    }
    return planned;
  }

  /** Returns whether an approval would sign the section {@code id}. */
  public boolean needsApproval(Id id) {
    return hasEffect(Decision.Verdict.APPROVED, id, approvals.readReview(id));
  }

  private boolean isApproved(Id id) {
    return approvals.getOwnStatus(id).status() == Approvals.Status.APPROVED;
  }

  private boolean isSignedBy(Decision decision, Person person) {
    Person signer = approvals.people.findIssuer(decision.statement());
    return signer != null && signer.id().equals(person.id());
  }

  private boolean hasEffect(Decision.Verdict verdict, Id id, Approvals.Review review) {
    return switch (verdict) {
      case APPROVED ->
          !isApproved(id) || !review.requests().isEmpty() || review.decisions().size() > 1;
      case REJECTED -> true;
      case WITHDRAWN -> !review.listDecisions(Decision.Verdict.APPROVED).isEmpty();
    };
  }

  private void checkObstacles(Id id, Set<String> storedBlobs) {
    String obstacle = approvals.findSigningObstacle(id, storedBlobs);
    if (obstacle != null) {
      Presenter presenter = approvals.reader.presenter;
      throw new InvalidOperationException(
          InvalidOperationException.Code.BAD_REQUEST,
          "section %s (\"%s\") cannot be approved: %s"
              .formatted(id, presenter.formatTitle(presenter.tree.getNode(id)), obstacle));
    }
  }

  /**
   * The rejection of a change keeps the earlier approval, so a revert makes that count again. Only
   * an approval, or another rejection of its content, supersedes a rejection.
   */
  private static List<String> listSupersededIds(
      Decision.Verdict verdict, List<String> contentHashes, Approvals.Review review) {
    Stream<Decision> decisions =
        review.decisions().stream()
            .filter(
                each ->
                    switch (verdict) {
                      case APPROVED -> true;
                      case REJECTED ->
                          each.leaf().verdict() == Decision.Verdict.WITHDRAWN
                              || contentHashes.contains(each.leaf().contentHash());
                      case WITHDRAWN -> each.leaf().verdict() != Decision.Verdict.REJECTED;
                    });
    List<Message> requests = verdict == Decision.Verdict.WITHDRAWN ? List.of() : review.requests();
    return Stream.concat(
            decisions.map(Decision::id), requests.stream().map(each -> each.id().toString()))
        .toList();
  }

  private static List<Operation> takeBatch(
      PersonalSigner signer, List<Decision.Leaf> leaves, Map<Id, ApprovedContent> contents)
      throws AccessException {
    List<Operation> operations = new ArrayList<>(Decision.signLeaves(signer, leaves));
    if (!contents.isEmpty()) {
      operations.add(new Operation.AttachContent(ApprovedContent.encodeSections(contents)));
    }
    leaves.clear();
    contents.clear();
    return operations;
  }
}
