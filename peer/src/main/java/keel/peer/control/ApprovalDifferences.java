package keel.peer.control;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import keel.core.Id;
import keel.core.view.ContentIds;
import keel.core.view.StateView;
import keel.formats.approval.SectionContent.Line;
import keel.storage.StoredEdits;
import org.jspecify.annotations.Nullable;

/** Compares sections with what was last approved of them. It reads the history, on one thread. */
public final class ApprovalDifferences {
  /**
   * A line that is new, gone, changed or, if both are equal, at another position.
   *
   * @param encodedAuthors those whose edits of it the approver did not see
   */
  public record LineChange(
      @Nullable Line before, @Nullable Line after, List<String> encodedAuthors) {}

  /** Content references can repeat a node, and a table has two lines. */
  private record LineKey(Id node, int occurrence) {}

  private final Approvals approvals;
  private final StateView state;
  private final ApprovedContent.Loader loader;
  private final EditAuthors authors;

  public ApprovalDifferences(Approvals approvals, StoredEdits edits) {
    this.approvals = approvals;
    state = approvals.reader.presenter.tree.getDocument();
    loader = new ApprovedContent.Loader(edits);
    authors = new EditAuthors(edits);
  }

  /** Returns null if {@code section} has no approval, or this peer lacks the approved content. */
  public @Nullable List<LineChange> findChanges(Id section, List<Line> lines) {
    ApprovedContent approved = findApprovedContent(section);
    if (approved == null) {
      return null;
    }
    Map<LineKey, Integer> formerIndexes = indexLines(approved.lines());
    Map<LineKey, Integer> indexes = indexLines(lines);
    Deque<Integer> removedIndexes = new ArrayDeque<>();
    formerIndexes.forEach(
        (key, index) -> {
          if (!indexes.containsKey(key)) {
            removedIndexes.add(index);
          }
        });
    List<LineChange> changes = new ArrayList<>();
    int previousIndex = -1;
    for (Map.Entry<LineKey, Integer> entry : indexes.entrySet()) {
      Line after = lines.get(entry.getValue());
      Integer formerIndex = formerIndexes.get(entry.getKey());
      if (formerIndex == null) {
        changes.add(new LineChange(null, after, listUnseenAuthors(after, approved)));
        continue;
      }
      while (!removedIndexes.isEmpty() && removedIndexes.getFirst() < formerIndex) {
        changes.add(createRemoval(removedIndexes.remove(), approved));
      }
      Line before = approved.lines().get(formerIndex);
      if (formerIndex < previousIndex
          || !before.text().equals(after.text())
          || !before.markup().equals(after.markup())) {
        changes.add(new LineChange(before, after, listUnseenAuthors(after, approved)));
      }
      previousIndex = formerIndex;
    }
    removedIndexes.forEach(index -> changes.add(createRemoval(index, approved)));
    return changes;
  }

  /**
   * Returns who has written {@code lines} since the last approval of {@code section}, or at all.
   */
  List<String> listAuthors(Id section, List<Line> lines) {
    List<LineChange> changes = findChanges(section, lines);
    return changes != null
        ? changes.stream().flatMap(change -> change.encodedAuthors.stream()).toList()
        : authors.listAuthors(
            lines.stream()
                .flatMap(line -> ContentIds.listIds(state, line.node()).stream())
                .toList());
  }

  private @Nullable ApprovedContent findApprovedContent(Id section) {
    Decision approval = approvals.getOwnStatus(section).approval();
    return approval == null ? null : loader.findContent(approval);
  }

  private LineChange createRemoval(int index, ApprovedContent approved) {
    Line line = approved.lines().get(index);
    return new LineChange(line, null, listUnseenAuthors(line, approved));
  }

  private List<String> listUnseenAuthors(Line line, ApprovedContent approved) {
    return authors.listAuthors(
        ApprovedContent.listContentIds(state, line).stream()
            .filter(id -> !approved.seenIds().contains(id))
            .toList());
  }

  private static Map<LineKey, Integer> indexLines(List<Line> lines) {
    Map<Id, Integer> counts = new HashMap<>();
    Map<LineKey, Integer> indexes = new LinkedHashMap<>();
    for (Line line : lines) {
      indexes.put(
          new LineKey(line.node(), counts.merge(line.node(), 1, Integer::sum)), indexes.size());
    }
    return indexes;
  }
}
