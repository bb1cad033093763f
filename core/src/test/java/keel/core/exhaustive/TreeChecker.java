package keel.core.exhaustive;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import keel.core.Id;
import keel.core.Operation;
import keel.core.TreeChange;
import keel.core.document.Document;
import keel.core.exhaustive.ConcurrentEdits.Outcome;
import keel.core.exhaustive.SmallTree.AuthoredEdit;
import keel.core.ot.Step;
import keel.core.property.Dumps;
import keel.core.property.ListState;
import keel.core.property.MirrorTree;

/**
 * Checks every triple of concurrent operations on one tree, in every order.
 *
 * <p>A document depends only on the edits that it has received. So a property of the first one or
 * two edits of an order is not checked again for each continuation, but only for the one whose
 * edits all have {@link #firstOperation}.
 */
final class TreeChecker implements Callable<Long> {
  private final SmallTree tree;
  private final Operation firstOperation;

  /** The executed form of the edit that creates the tree. */
  private final List<TreeChange> initialChanges = new ArrayList<>();

  private long tripleCount;

  TreeChecker(SmallTree tree) {
    this.tree = tree;
    firstOperation = tree.listOperations().getFirst();
    Document document = tree.createReceiver(_ -> {});
    document.setChangeListener((_, changes) -> initialChanges.addAll(changes));
    document.integrate(List.of(tree.base.edit()));
  }

  /** Returns the number of triples. */
  @Override
  public Long call() {
    ConcurrentEdits.streamAll(tree, 3)
        .forEach(
            triple -> {
              try {
                checkTriple(triple);
              } catch (AssertionError | RuntimeException e) {
                throw new AssertionError(triple + ": " + e.getMessage(), e);
              }
              tripleCount++;
            });
    return tripleCount;
  }

  private void checkTriple(ConcurrentEdits triple) {
    if (triple.edits().stream().anyMatch(this::hasFirstOperation)) {
      checkProperty(triple.satisfiesTp1(triple.getTransform()), "TP1");
    }
    checkProperty(triple.satisfiesTp2(triple.getTransform()), "TP2");
    Document batch = triple.deliverBatch(triple.edits());
    Outcome outcome = Outcome.readDocument(batch);
    checkProperty(triple.isValidTree(outcome), "every node leads to the root");
    checkProperty(triple.keepsMovedNodes(outcome), "a moved node stays");
    List<Object> expected = Dumps.describeDocument(batch);
    for (List<AuthoredEdit> order : triple.listOrders()) {
      checkProperty(
          Dumps.describeDocument(deliverEach(triple, order)).equals(expected), "convergence");
    }
    Document merged = triple.deliverBatch(triple.edits().subList(0, 2));
    merged.mergeState(triple.deliverBatch(triple.edits().subList(1, 3)).createSnapshot());
    checkProperty(Dumps.describeDocument(merged).equals(expected), "a merge equals delivery");
  }

  /** Delivers edit by edit, and checks each transformed operation and each executed form. */
  private Document deliverEach(ConcurrentEdits triple, List<AuthoredEdit> order) {
    List<Step> observed = new ArrayList<>();
    Document document = tree.createReceiver(observed::add);
    MirrorTree mirror = new MirrorTree();
    document.integrate(List.of(tree.base.edit()));
    mirror.onEdit(tree.base.edit(), initialChanges);
    document.setChangeListener(mirror);
    Id root = document.getRootId();
    List<List<Step>> folded = ConcurrentEdits.foldTransform(triple.getTransform(), order);
    for (int index = 0; index < order.size(); index++) {
      observed.clear();
      document.integrate(List.of(order.get(index).edit()));
      if (!order.subList(index + 1, order.size()).stream().allMatch(this::hasFirstOperation)) {
        continue;
      }
      checkProperty(
          describeLists(triple, folded.subList(0, index), observed)
              .equals(describeLists(triple, folded.subList(0, index), folded.get(index))),
          "the integrator's steps have the effect of the pairwise fold");
      checkProperty(
          mirror.exportSubtree(root).equals(Dumps.exportSubtree(document, root)),
          "the executed form gives the new tree");
    }
    return document;
  }

  /** Applies {@code earlier} and then {@code steps}, by their indexes alone. */
  private static Map<ConcurrentEdits.ListName, List<String>> describeLists(
      ConcurrentEdits triple, List<List<Step>> earlier, List<Step> steps) {
    List<List<Step>> operations = new ArrayList<>(earlier);
    operations.add(steps);
    Map<ConcurrentEdits.ListName, List<String>> lists = new HashMap<>();
    triple
        .applyOperations(operations)
        .forEach(
            (name, list) -> lists.put(name, list.stream().map(ListState::describeEntry).toList()));
    return lists;
  }

  private boolean hasFirstOperation(AuthoredEdit edit) {
    return edit.operation().equals(firstOperation);
  }

  private static void checkProperty(boolean holds, String property) {
    if (!holds) {
      throw new AssertionError("violates: " + property);
    }
  }
}
