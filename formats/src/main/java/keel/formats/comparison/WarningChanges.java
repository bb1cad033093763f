package keel.formats.comparison;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import keel.core.Id;
import keel.core.NodeView;
import keel.formats.exporter.PrecedingWarnings.Warning;
import keel.formats.presentation.Presenter;

/**
 * How the warnings that a page repeats at one position differ from those that the baseline had
 * there. They stand outside the printed tree, so the walk of that misses them.
 *
 * @param addedIds the warnings that are new at this position, or have other conditions
 * @param removalNotices one for each warning that is no longer at this position
 */
public record WarningChanges(Set<Id> addedIds, List<String> removalNotices) {
  public static final WarningChanges NONE = new WarningChanges(Set.of(), List.of());

  /** {@code presenter} presents the state that has the {@code current} warnings. */
  static WarningChanges compareWarnings(
      Map<Id, Warning> former, Map<Id, Warning> current, Presenter presenter) {
    Set<Id> addedIds = new HashSet<>();
    current.forEach(
        (id, warning) -> {
          Warning earlier = former.get(id);
          if (earlier == null || !earlier.alternatives().equals(warning.alternatives())) {
            addedIds.add(id);
          }
        });
    List<String> notices = new ArrayList<>();
    former.forEach(
        (id, warning) -> {
          if (current.containsKey(id)) {
            return;
          }
          NodeView node = presenter.tree.findNode(id);
          boolean isVisible = node != null && node.state().isVisible();
          // A joined paragraph is shown in its host.
          if (node == null || !current.containsKey(presenter.tree.getDocument().findTextHost(id))) {
            notices.add(formatNotice(isVisible, id, warning));
          }
        });
    return new WarningChanges(addedIds, notices);
  }

  private static String formatNotice(boolean isVisible, Id id, Warning warning) {
    Presenter baseline = warning.presenter();
    NodeView node = baseline.tree.getNode(id);
    return "[%s: “%s”%s]"
        .formatted(
            isVisible ? "No longer applies here" : "Deleted",
            baseline.summarizeNode(node).text(),
            baseline.formatSummaryConditions(node));
  }
}
