package keel.formats.presentation;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import keel.core.Id;
import keel.core.NodeView;
import keel.formats.xml.SignalWords;

/** Finds the nodes of a warning whose extent only its layout shows, as in a Word document. */
final class WarningParts {
  private final Presenter presenter;
  private final ManualTree tree;
  private final Map<Id, Boolean> hasWarningByTable = ManualTree.createCache();
  private final Map<Id, Set<Id>> continuationsByParent = ManualTree.createCache();

  WarningParts(Presenter presenter, ManualTree tree) {
    this.presenter = presenter;
    this.tree = tree;
  }

  /**
   * Returns whether {@code node} is a warning by its type or signal word, a table with one, or
   * content that one introduces.
   */
  boolean isWarningPart(NodeView node) {
    Role role = presenter.findRole(node);
    return startsWarning(node)
        || (role == Role.TABLE && containsWarning(node))
        || (node.parent() != null
            && canContinueWarning(node)
            && continuationsByParent
                .computeIfAbsent(node.parent(), this::listContinuations)
                .contains(node.id()));
  }

  /** Any other cell of such a table may hold the text of the warning. */
  boolean containsWarning(NodeView table) {
    return hasWarningByTable.computeIfAbsent(
        table.id(),
        _ -> {
          Deque<Id> pending = new ArrayDeque<>(tree.getChildren(table));
          while (!pending.isEmpty()) {
            NodeView node = tree.getNode(pending.pop());
            if (startsWarning(node)
                || (Role.fromType(node.type()) == Role.ENTRY && hasSignalWord(node))) {
              return true;
            }
            pending.addAll(tree.getChildren(node));
          }
          return false;
        });
  }

  private boolean startsWarning(NodeView node) {
    Role role = presenter.findRole(node);
    return (role == Role.PARAGRAPH || role == Role.ITEM)
        ? hasSignalWord(node)
        : role.isWarning(node);
  }

  private static boolean hasSignalWord(NodeView node) {
    return !SignalWords.findSignalWord(node.text()).matches("|note");
  }

  private boolean canContinueWarning(NodeView node) {
    Role role = presenter.findRole(node);
    return role == Role.PARAGRAPH
        || role == Role.LIST
        || role == Role.TABLE
        || node.type().matches("orderedlist|ol|mediaobject|figure");
  }

  /**
   * A bare signal word or a final colon introduces the next block. In an item, such a warning or
   * one with a signal word as its heading may extend to all the following blocks.
   */
  private Set<Id> listContinuations(Id parentId) {
    NodeView parent = tree.getNode(parentId);
    boolean isInItem = presenter.findRole(parent) == Role.ITEM;
    Set<Id> continuations = new HashSet<>();
    boolean isOpen = false;
    for (Id id : tree.getChildren(parent)) {
      NodeView node = tree.getNode(id);
      if (isOpen && canContinueWarning(node)) {
        continuations.add(id);
      }
      isOpen &= isInItem;
      if (startsWarning(node)) {
        List<Id> children = tree.getChildren(node);
        String firstText = (children.isEmpty() ? node : tree.getNode(children.getFirst())).text();
        String lastText = (children.isEmpty() ? node : tree.getNode(children.getLast())).text();
        isOpen |=
            lastText.strip().endsWith(":")
                || SignalWords.isBareWord(isInItem ? firstText : lastText);
      }
    }
    return continuations;
  }
}
