package keel.peer.control;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import keel.core.Id;
import keel.core.Operation;
import keel.core.view.Annotations;
import keel.core.view.StateView;
import keel.formats.approval.SectionContent;
import keel.peer.access.AccessException;
import keel.peer.people.Claim;
import keel.peer.people.People;
import keel.peer.people.PersonalSigner;
import keel.peer.people.Statement;
import org.jspecify.annotations.Nullable;

/**
 * What an approver decided about one section. One signature covers a batch of them: each is a leaf
 * of a hash tree, and is stored with its path to the signed root.
 *
 * @param id the hash of the leaf and its statement, so a copy of the annotation has the same
 * @param annotationId its edit has the {@link ApprovedContent}
 */
public record Decision(String id, Id annotationId, Leaf leaf, Statement statement) {
  static final String KIND = "decision";

  /** The name is stored. */
  public enum Verdict {
    APPROVED,
    REJECTED,
    WITHDRAWN
  }

  /**
   * What is signed about one section.
   *
   * @param contentHash what the approver saw
   * @param supersededIds the decisions and requests of {@code section} that it ends
   * @param title that of {@code section} when it was signed; null before format 5
   */
  public record Leaf(
      Id section,
      Verdict verdict,
      String contentHash,
      String reason,
      List<String> supersededIds,
      boolean isSelfApproval,
      @Nullable String title) {
    private String encodeFields() {
      return Fields.joinFields(
          section,
          verdict.name(),
          contentHash,
          reason,
          supersededIds,
          isSelfApproval,
          Objects.requireNonNull(title));
    }
  }

  /** Returns {@code people} with the statements that a demotion or cancellation must retain. */
  public static People addSignedBatches(People people, StateView state) {
    Set<String> statements = new HashSet<>();
    forEachDecision(state, decision -> statements.add(decision.statement.encoded()));
    return people.withStatements(statements);
  }

  /** Returns whether {@code later} has a decision that {@code earlier} lacks. It decodes none. */
  public static boolean hasNewDecision(StateView earlier, StateView later) {
    Annotations annotations = new Annotations(later);
    String prefix = Fields.joinFields(KIND);
    return earlier.getVersion().getDigest() != later.getVersion().getDigest()
        && annotations.listAnnotatedNodes().stream()
            .flatMap(node -> annotations.listAnnotations(node).stream())
            .anyMatch(
                each ->
                    !earlier.getVersion().contains(each.id()) && each.content().startsWith(prefix));
  }

  /** Reports the well-formed decisions of all fetched nodes. It verifies no signature. */
  public static void forEachDecision(StateView state, Consumer<Decision> consumer) {
    Annotations annotations = new Annotations(state);
    for (Id node : annotations.listAnnotatedNodes()) {
      annotations.listAnnotations(node).stream()
          .map(each -> decodeAnnotation(node, each))
          .filter(Objects::nonNull)
          .forEach(consumer);
    }
  }

  /** Returns the annotation of each of {@code leaves}. */
  static List<Operation> signLeaves(PersonalSigner signer, List<Leaf> leaves)
      throws AccessException {
    List<List<String>> proofs = leaves.stream().<List<String>>map(_ -> new ArrayList<>()).toList();
    List<String> level = leaves.stream().map(leaf -> hashLeaf(leaf.encodeFields())).toList();
    for (int height = 0; level.size() > 1; height++) {
      for (int index = 0; index < leaves.size(); index++) {
        int sibling = (index >> height) ^ 1;
        if (sibling < level.size()) {
          proofs.get(index).add(level.get(sibling));
        }
      }
      List<String> parents = new ArrayList<>();
      for (int index = 0; index < level.size(); index += 2) {
        parents.add(
            index + 1 < level.size()
                ? hashPair(level.get(index), level.get(index + 1))
                : level.get(index));
      }
      level = parents;
    }
    String statement = signer.signClaim(new Claim.Decisions(level.getFirst())).encoded();
    return IntStream.range(0, leaves.size())
        .<Operation>mapToObj(
            index ->
                new Operation.Annotate(
                    leaves.get(index).section,
                    Fields.joinFields(
                        KIND, leaves.get(index).encodeFields(), proofs.get(index), statement)))
        .toList();
  }

  /** Returns null unless {@code annotation} is a decision about {@code holder} under its root. */
  static @Nullable Decision decodeAnnotation(Id holder, Annotations.Annotation annotation) {
    List<String> fields = Fields.splitFields(annotation.content());
    if (fields.size() < 4 || !fields.getFirst().equals(KIND)) {
      return null;
    }
    List<String> leaf = Fields.splitFields(fields.get(1));
    Statement statement = Statement.decode(fields.get(3));
    String leafHash = hashLeaf(fields.get(1));
    String rootHash =
        Fields.splitFields(fields.get(2)).stream().reduce(leafHash, Decision::hashPair);
    if (leaf.size() < 6
        || !leaf.getFirst().equals(holder.toString())
        || Arrays.stream(Verdict.values()).noneMatch(each -> each.name().equals(leaf.get(1)))
        || statement == null
        || !statement.claim().equals(new Claim.Decisions(rootHash))) {
      return null;
    }
    return new Decision(
        hashPair(leafHash, statement.id().toString()),
        annotation.id(),
        new Leaf(
            holder,
            Verdict.valueOf(leaf.get(1)),
            leaf.get(2),
            leaf.get(3),
            Fields.splitFields(leaf.get(4)),
            Boolean.parseBoolean(leaf.get(5)),
            leaf.size() > 6 ? leaf.get(6) : null),
        statement);
  }

  private static String hashLeaf(String encoded) {
    return SectionContent.hashStrings(List.of(encoded));
  }

  /** The order of the arguments has no effect, so a proof needs no directions. */
  private static String hashPair(String first, String second) {
    return SectionContent.hashStrings(Stream.of(first, second).sorted().toList());
  }
}
