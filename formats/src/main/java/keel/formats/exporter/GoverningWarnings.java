package keel.formats.exporter;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import keel.core.Id;
import keel.core.NodeView;
import keel.formats.presentation.Presenter;

/** Adjacent sections have the same warnings, so a long run of them is searched only once. */
public final class GoverningWarnings {
  private record Result(int childIndex, Map<Id, PrecedingWarnings.Warning> warnings) {}

  private final Presenter presenter;

  /** For the latest section under each parent node, the warnings that precede it. */
  private final Map<Id, Result> resultsByParent = new HashMap<>();

  public GoverningWarnings(Presenter presenter) {
    this.presenter = presenter;
  }

  /** As {@link PrecedingWarnings#listWarnings}. */
  public Map<Id, PrecedingWarnings.Warning> listWarnings(NodeView node) {
    Id parent = node.parent();
    if (parent == null || !presenter.warnings.endsScope(node)) {
      return PrecedingWarnings.listWarnings(presenter, node);
    }
    List<Id> siblings = presenter.tree.getChildren(presenter.tree.getNode(parent));
    Result latest = resultsByParent.get(parent);
    Result current =
        latest != null
                && latest.childIndex + 1 < siblings.size()
                && siblings.get(latest.childIndex + 1).equals(node.id())
            ? new Result(latest.childIndex + 1, latest.warnings)
            : new Result(
                siblings.indexOf(node.id()), PrecedingWarnings.listWarnings(presenter, node));
    resultsByParent.put(parent, current);
    return current.warnings;
  }
}
