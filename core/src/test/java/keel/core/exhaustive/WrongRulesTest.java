package keel.core.exhaustive;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import java.util.function.BinaryOperator;
import java.util.function.Predicate;
import keel.core.Id;
import keel.core.NodeContent;
import keel.core.Operation;
import keel.core.document.Document;
import keel.core.exhaustive.ConcurrentEdits.Outcome;
import keel.core.exhaustive.SmallTree.AuthoredEdit;
import keel.core.ot.PairwiseIntegrator;
import keel.core.ot.Step;
import keel.core.state.Entry;
import keel.core.state.EntryOrder;
import org.junit.jupiter.api.Test;

/** Shows that the exhaustive checks can fail, and that the product passes the classic puzzles. */
class WrongRulesTest {
  @Test
  void tiesByIndexViolateTp2() {
    ConcurrentEdits edits =
        findMinimalCounterexample(
            candidate ->
                candidate.satisfiesTp2(WrongRules.createTransformByIndex(candidate.tree().sites)));
    assertThat(edits).hasToString("root: erase at 0, type at 1, type at 0");
    assertThat(edits.satisfiesTp1(WrongRules.createTransformByIndex(edits.tree().sites))).isTrue();
    assertThat(edits.satisfiesTp2(edits.getTransform())).isTrue();
  }

  @Test
  void checkingPairsOfMovesLeavesACycle() {
    ConcurrentEdits edits =
        findMinimalCounterexample(
            candidate -> candidate.isValidTree(WrongRules.resolveCyclesInPairs(candidate)));
    assertThat(edits).hasToString("root(a b c): move a under b, move b under c, move c under a");
    assertThat(edits.isValidTree(Outcome.readDocument(edits.deliverBatch(edits.edits())))).isTrue();
  }

  @Test
  void deleteAlwaysWinsLosesAMovedSection() {
    ConcurrentEdits edits =
        findMinimalCounterexample(
            candidate -> candidate.keepsMovedNodes(WrongRules.resolveDeleteAlwaysWins(candidate)));
    assertThat(edits).hasToString("root(a): delete a, move a under root");
    assertThat(edits.keepsMovedNodes(Outcome.readDocument(edits.deliverBatch(edits.edits()))))
        .isTrue();
  }

  /** Erasing "b" gives two inserts on either side of it the same index. */
  @Test
  void falseTieHasOneResultInEveryOrder() {
    SmallTree tree = new SmallTree(NodeContent.of("paragraph", "", "abc"));
    ConcurrentEdits edits =
        new ConcurrentEdits(
            tree,
            List.of(
                spliceText(tree, tree.openAuthor(1), 2, 0, "x"),
                spliceText(tree, tree.openAuthor(2), 1, 1, ""),
                spliceText(tree, tree.openAuthor(3), 1, 0, "y")));
    BinaryOperator<List<Step>> byIndex = WrongRules.createTransformByIndex(tree.sites);
    assertThat(edits.listOrders())
        .extracting(order -> getText(edits, ConcurrentEdits.foldTransform(byIndex, order)))
        .containsOnly("ayxc", "axyc");
    assertThat(edits.listOrders())
        .extracting(
            order -> getText(edits, ConcurrentEdits.foldTransform(edits.getTransform(), order)))
        .containsOnly("ayxc");
    assertThat(edits.listOrders())
        .extracting(order -> edits.deliverBatch(order).getNode(tree.document.getRootId()).text())
        .as("the latest author's word")
        .containsOnly("aybc");
  }

  /** dOPT transforms r against p, although r was defined after q and p was not. */
  @Test
  void doptPuzzleConverges() {
    SmallTree tree = new SmallTree(NodeContent.of("paragraph", "", "ab"));
    Id root = tree.document.getRootId();
    Document second = tree.openAuthor(2);
    AuthoredEdit p = spliceText(tree, tree.openAuthor(1), 0, 1, "");
    AuthoredEdit q = spliceText(tree, second, 0, 0, "x");
    AuthoredEdit r = spliceText(tree, second, 1, 1, "");
    ConcurrentEdits edits = new ConcurrentEdits(tree, List.of(p, q, r));

    BinaryOperator<List<Step>> byIndex = WrongRules.createTransformByIndex(tree.sites);
    List<Step> wrong = byIndex.apply(listCharacterSteps(r), p.steps());
    assertThat(getText(edits, List.of(p.steps(), byIndex.apply(q.steps(), p.steps()), wrong)))
        .isEqualTo("b");

    PairwiseIntegrator integrator = new PairwiseIntegrator(new EntryOrder(tree.sites));
    List<List<Step>> integrated =
        List.of(
            integrator.integrate(p.edit().getId(), p.steps(), _ -> false),
            integrator.integrate(q.edit().getId(), q.steps(), _ -> false),
            integrator.integrate(r.edit().getId(), r.steps(), q.edit().getId()::equals));
    assertThat(getText(edits, integrated)).isEqualTo("xb");
    assertThat(List.of(List.of(p, q, r), List.of(q, p, r), List.of(q, r, p)))
        .extracting(order -> edits.deliverBatch(order).getNode(root).text())
        .containsOnly("xb");
  }

  /** Searches by the number of nodes, then by the number of edits. */
  private static ConcurrentEdits findMinimalCounterexample(Predicate<ConcurrentEdits> property) {
    for (int nodeCount = 1; nodeCount <= 4; nodeCount++) {
      for (int editCount = 1; editCount <= 3; editCount++) {
        for (SmallTree tree : SmallTree.listTrees(nodeCount)) {
          Optional<ConcurrentEdits> found =
              ConcurrentEdits.streamAll(tree, editCount).filter(property.negate()).findFirst();
          if (found.isPresent()) {
            return found.get();
          }
        }
      }
    }
    throw new AssertionError("the wrong rule passes on all trees of up to 4 nodes");
  }

  private static AuthoredEdit spliceText(
      SmallTree tree, Document author, int offset, int deleteCount, String insert) {
    return tree.commitOperation(
        author, new Operation.Splice(author.getRootId(), offset, deleteCount, insert, null));
  }

  private static List<Step> listCharacterSteps(AuthoredEdit edit) {
    return edit.steps().stream().filter(step -> step.entry() instanceof Entry.CodeUnit).toList();
  }

  private static String getText(ConcurrentEdits edits, List<List<Step>> operations) {
    long root = edits.tree().sites.pack(edits.tree().document.getRootId());
    return edits.applyOperations(operations).get(new ConcurrentEdits.ListName(root, true)).stream()
        .map(entry -> String.valueOf(((Entry.CodeUnit) entry).value()))
        .collect(joining());
  }
}
