package keel.formats.presentation;

import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import keel.core.Id;
import keel.core.MergeRules;
import keel.core.NodeView;
import keel.core.view.CachingView;
import keel.formats.xml.DitaReferences;

/** Resolves DITA's {@code conrefend}. See journal/bugs/moved-step-leaves-reused-range.md. */
public final class ReusedRanges {
  private ReusedRanges() {}

  /**
   * Returns the siblings from {@code start} to the element that {@code endUri} names, or none if
   * that is no sibling at or after it. Other siblings that were imported between the two still
   * count; before format 5, only adjacent ones.
   */
  static List<Id> listRange(ManualTree tree, NodeView start, String endUri) {
    List<Id> siblings =
        start.parent() == null ? List.of() : tree.getChildren(tree.getNode(start.parent()));
    int firstIndex = siblings.indexOf(start.id());
    int lastIndex = Math.max(0, firstIndex);
    while (lastIndex < siblings.size() && !isEnd(tree, siblings.get(lastIndex), endUri)) {
      lastIndex++;
    }
    if (firstIndex < 0 || lastIndex == siblings.size()) {
      return List.of();
    }
    Id end = siblings.get(lastIndex);
    // An import assigns counters in document order.
    Predicate<Id> wasInRange =
        id ->
            start.id().site() == end.site()
                && start.id().compareTo(id) < 0
                && id.compareTo(end) < 0;
    if (tree.getDocument().getRules().compareTo(MergeRules.FORMAT_5) >= 0) {
      Set<Id> range = new HashSet<>(siblings.subList(firstIndex, lastIndex + 1));
      return siblings.stream().filter(id -> range.contains(id) || wasInRange.test(id)).toList();
    }
    while (firstIndex > 0 && wasInRange.test(siblings.get(firstIndex - 1))) {
      firstIndex--;
    }
    while (lastIndex + 1 < siblings.size() && wasInRange.test(siblings.get(lastIndex + 1))) {
      lastIndex++;
    }
    return siblings.subList(firstIndex, lastIndex + 1);
  }

  /**
   * Returns the nodes that were imported in the range of {@code reference}, which begins at {@code
   * start}, or split off one of those, and have been moved to another parent, unless their mover
   * has then set its {@code conrefend}.
   */
  static List<NodeView> listDepartedNodes(ManualTree tree, NodeView reference, NodeView start) {
    String endUri = reference.attributes().getOrDefault("conrefend", "");
    List<Id> range = listRange(tree, start, endUri);
    CachingView document = tree.getDocument();
    if (range.isEmpty() || document.getRules().compareTo(MergeRules.FORMAT_5) < 0) {
      return List.of();
    }
    Id end = range.stream().filter(id -> isEnd(tree, id, endUri)).findFirst().orElseThrow();
    Set<Id> printed = new HashSet<>(range);
    return document.listCreatedSiblings(start.id(), end, range).stream()
        .filter(id -> !printed.contains(id))
        .filter(id -> !document.isAttributeSetAfterMove(id, reference.id(), "conrefend"))
        .map(tree::getNode)
        .filter(node -> !Objects.equals(start.parent(), node.parent()))
        .filter(node -> tree.listPath(node).stream().noneMatch(step -> printed.contains(step.id())))
        .toList();
  }

  /** Returns whether the range has siblings that a DITA processor would omit. */
  public static boolean exceedsEnds(ManualTree tree, NodeView start, String endUri) {
    List<Id> range = listRange(tree, start, endUri);
    return !range.isEmpty()
        && !(range.getFirst().equals(start.id()) && isEnd(tree, range.getLast(), endUri));
  }

  private static boolean isEnd(ManualTree tree, Id node, String endUri) {
    return DitaReferences.getTargetId(endUri).equals(tree.getNode(node).attributes().get("id"));
  }
}
