package keel.formats.comparison;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import keel.core.Change;
import keel.core.Id;
import keel.core.NodeView;
import keel.formats.exporter.PrecedingWarnings;
import keel.formats.exporter.PrecedingWarnings.Warning;
import keel.formats.presentation.Presentation;
import keel.formats.presentation.PresentedText;
import keel.formats.presentation.Presenter;
import keel.formats.xml.Whitespace;
import org.jspecify.annotations.Nullable;

/**
 * Compares what nodes print in two states. That can differ without an edit of the node, through
 * reused content, a key or a reference. Used by one thread.
 */
final class PrintedDifferences {
  private record ReusedNode(Id id, Presenter before, Presenter after) {}

  private final Presenter before;
  private final Presenter after;
  private final Map<ReusedNode, Boolean> resultsByReusedNode = new HashMap<>();

  PrintedDifferences(Presenter before, Presenter after) {
    this.before = before;
    this.after = after;
  }

  /** {@code former} and {@code node} are one node in the two states. Its children do not count. */
  boolean hasDifference(NodeView former, NodeView node) {
    return hasOwnDifference(former, node)
        || listReusedNodes(after, node).stream()
            .map(id -> new ReusedNode(id, before.enterReuse(former), after.enterReuse(node)))
            .anyMatch(this::hasReusedDifference);
  }

  /** Returns the difference of a node whose own label, text and marks are unchanged. */
  Optional<Change> findDerivedChange(NodeView former, NodeView node) {
    if (!former.label().equals(node.label())
        || !former.text().equals(node.text())
        || !former.marks().equals(node.marks())
        || !hasDifference(former, node)) {
      return Optional.empty();
    }
    NodeView source = after.findReusedNode(node);
    return Optional.of(
        new Change(
            node.id(),
            Change.Kind.DERIVED,
            null,
            formatNode(before, former),
            formatNode(after, node),
            source == null ? null : source.id()));
  }

  /** Returns a change for each warning that governs the node otherwise than in the baseline. */
  List<Change> listGoverningChanges(NodeView former, NodeView node) {
    Map<Id, Warning> formerWarnings = PrecedingWarnings.listWarnings(before, former);
    Map<Id, Warning> warnings = PrecedingWarnings.listWarnings(after, node);
    return Stream.concat(formerWarnings.keySet().stream(), warnings.keySet().stream())
        .distinct()
        .map(
            id ->
                new Change(
                    id,
                    Change.Kind.DERIVED,
                    null,
                    formatWarning(id, formerWarnings.get(id)),
                    formatWarning(id, warnings.get(id)),
                    null))
        .filter(change -> !change.before().equals(change.after()))
        .toList();
  }

  private static String formatWarning(Id id, @Nullable Warning warning) {
    return warning == null
        ? ""
        : warning.presenter().formatSubtree(warning.presenter().tree.getNode(id))
            + warning.listConditionNotices(id).stream()
                .map(notice -> " [" + notice.text() + "]")
                .collect(Collectors.joining());
  }

  private static String formatNode(Presenter presenter, NodeView node) {
    Presentation presentation = presenter.presentNode(node);
    return Whitespace.normalizeText(
        String.join(
            " ",
            presentation.heading(),
            presentation.title().formatPrinted(),
            presentation.formatAllText(),
            presenter.formatReusedNodes(node)));
  }

  private boolean hasReusedDifference(ReusedNode reused) {
    return resultsByReusedNode.computeIfAbsent(
        reused,
        _ -> new PrintedDifferences(reused.before, reused.after).hasSubtreeDifference(reused.id));
  }

  private boolean hasOwnDifference(NodeView former, NodeView node) {
    return !former.text().equals(node.text())
        || ((Presenter.mayGenerateText(node) || !node.label().isEmpty())
            && !describeNode(before, former).equals(describeNode(after, node)));
  }

  private boolean hasSubtreeDifference(Id root) {
    Set<Id> visited = new HashSet<>(Set.of(root));
    Deque<Id> pending = new ArrayDeque<>(visited);
    while (!pending.isEmpty()) {
      NodeView node = after.tree.getNode(pending.pop());
      NodeView former = before.tree.getNode(node.id());
      List<Id> children = after.tree.getChildren(node);
      if (!former.label().equals(node.label())
          || !former.attributes().equals(node.attributes())
          || !former.marks().equals(node.marks())
          || !children.equals(before.tree.getChildren(former))
          || hasOwnDifference(former, node)) {
        return true;
      }
      Stream.concat(children.stream(), listReusedNodes(after, node).stream())
          .filter(visited::add)
          .forEach(pending::push);
    }
    return false;
  }

  private static List<Object> describeNode(Presenter presenter, NodeView node) {
    Presentation presentation = presenter.presentNode(node);
    return List.of(
        presentation.heading(),
        presentation.title().formatPrinted(),
        presentation.title().spans().stream().map(PresentedText.Span::style).toList(),
        presentation.formatAllText(),
        listReusedNodes(presenter, node),
        Stream.concat(
                Stream.of(presentation.generated()),
                presentation.text().spans().stream().map(PresentedText.Span::generated))
            .map(Presentation.Generated::blob)
            .filter(Objects::nonNull)
            .toList());
  }

  private static List<Id> listReusedNodes(Presenter presenter, NodeView node) {
    NodeView source = presenter.findReusedNode(node);
    return source == null
        ? List.of()
        : Stream.concat(Stream.of(source.id()), presenter.listFurtherReusedNodes(node).stream())
            .toList();
  }
}
