package keel.formats.presentation;

import java.util.ArrayList;
import java.util.List;
import keel.core.Id;
import keel.core.NodeView;
import org.jspecify.annotations.Nullable;

/**
 * Numbers the items of reused content where a content reference shows them.
 *
 * @param presenter that of {@code reference} itself
 * @param outer the same for the content that holds {@code reference}, if that is reused too
 */
record ReusedNumbers(Presenter presenter, NodeView reference, @Nullable ReusedNumbers outer) {
  /**
   * Returns the {@link Numeral#path} of {@code item} here, given that at its source. It is the same
   * unless the reference or one of its siblings reuses the item.
   */
  String relocatePath(NodeView item, String path) {
    ManualTree tree = presenter.tree;
    List<Id> ancestors = tree.listPath(item).stream().map(NodeView::id).toList();
    List<Id> candidates = new ArrayList<>(List.of(reference.id()));
    if (reference.parent() != null) {
      candidates.addAll(tree.getChildren(tree.getNode(reference.parent())));
    }
    for (Id id : candidates) {
      NodeView candidate = tree.getNode(id);
      int offset = 0;
      for (NodeView source : presenter.listReusedNodes(candidate)) {
        String sourcePath = ancestors.contains(source.id()) ? findItemPath(source, 0) : null;
        if (sourcePath != null && path.startsWith(sourcePath)) {
          String relocated =
              (findItemPath(candidate, offset)
                      + (sourcePath.isEmpty() ? "." : "")
                      + path.substring(sourcePath.length()))
                  .replaceFirst("^\\.", "");
          return outer == null ? relocated : outer.relocatePath(candidate, relocated);
        }
        offset += Role.fromType(source.type()) == Role.ITEM ? 1 : 0;
      }
    }
    return path;
  }

  /** Returns the path of the nearest numbered item that is or contains {@code node}, or "". */
  private String findItemPath(NodeView node, int offset) {
    return presenter.tree.listPath(node).reversed().stream()
        .takeWhile(step -> !presenter.tree.isSection(step))
        .map(
            step ->
                presenter
                    .numberFollowingItem(step, step.id().equals(node.id()) ? offset : 0)
                    .path())
        .filter(path -> !path.isEmpty())
        .findFirst()
        .orElse("");
  }
}
