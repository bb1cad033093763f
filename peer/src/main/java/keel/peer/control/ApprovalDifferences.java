package keel.peer.control;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import keel.core.Id;
import keel.core.view.ContentIds;
import keel.core.view.StateView;
import keel.formats.approval.SectionContent.Line;
import keel.storage.StoredEdits;
import org.jspecify.annotations.Nullable;

/** Compares sections with what was last approved of them. It reads the history, on one thread. */
public final class ApprovalDifferences {
  /**
   * A line that is new, gone, changed or at another position.
   *
   * @param movedAfter for a moved line, the text that now precedes it; else null
   * @param encodedAuthors those whose edits of it the approver did not see
   */
  public record LineChange(
      @Nullable Line before,
      @Nullable Line after,
      @Nullable String movedAfter,
      List<String> encodedAuthors) {}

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
    Set<Integer> unmovedIndexes =
        findUnmovedIndexes(indexes.keySet(), formerIndexes, section, approved);
    String precedingText = "";
    for (Map.Entry<LineKey, Integer> entry : indexes.entrySet()) {
      Line after = lines.get(entry.getValue());
      Integer formerIndex = formerIndexes.get(entry.getKey());
      Line before = formerIndex == null ? null : approved.lines().get(formerIndex);
      boolean isMoved = formerIndex != null && !unmovedIndexes.contains(formerIndex);
      while (formerIndex != null
          && !isMoved
          && !removedIndexes.isEmpty()
          && removedIndexes.getFirst() < formerIndex) {
        changes.add(createRemoval(section, removedIndexes.remove(), approved));
      }
      if (before == null
          || isMoved
          || !(before.text().equals(after.text()) || before.text().equals(after.formatFourText()))
          || !before.getHashedMarkup().equals(after.getHashedMarkup())) {
        changes.add(
            new LineChange(
                before,
                after,
                isMoved ? precedingText : null,
                listUnseenAuthors(section, after, approved)));
      }
      precedingText = after.text().isEmpty() ? precedingText : after.text();
    }
    removedIndexes.forEach(index -> changes.add(createRemoval(section, index, approved)));
    return changes;
  }

  /**
   * Returns the former indexes of the heaviest subsequence that has kept its order. A line weighs
   * little if an edit has moved it, so that the lines which it passed are not reported instead.
   */
  private Set<Integer> findUnmovedIndexes(
      Set<LineKey> keys,
      Map<LineKey, Integer> formerIndexes,
      Id section,
      ApprovedContent approved) {
    record Chain(int formerIndex, long weight, @Nullable Chain previous) {}
    // Ascending in both index and weight.
    NavigableMap<Integer, Chain> chains = new TreeMap<>(Map.of(-1, new Chain(-1, 0, null)));
    for (LineKey key : keys) {
      Integer index = formerIndexes.get(key);
      if (index != null) {
        boolean hasMoveEdit =
            listPath(key.node, section).stream()
                .flatMap(id -> ContentIds.listPositionIds(state, id).stream())
                .anyMatch(range -> !approved.seenIds().contains(range.last()));
        Chain previous = Objects.requireNonNull(chains.lowerEntry(index)).getValue();
        Chain chain = new Chain(index, previous.weight + (hasMoveEdit ? 1 : keys.size()), previous);
        chains.put(index, chain);
        for (Iterator<Chain> later = chains.tailMap(index, false).values().iterator();
            later.hasNext() && later.next().weight <= chain.weight; ) {
          later.remove();
        }
      }
    }
    Set<Integer> unmovedIndexes = new HashSet<>();
    for (Chain chain = chains.lastEntry().getValue(); chain != null; chain = chain.previous) {
      unmovedIndexes.add(chain.formerIndex);
    }
    return unmovedIndexes;
  }

  /** Returns {@code node} and its ancestors below {@code section}; only itself if it is outside. */
  private List<Id> listPath(Id node, Id section) {
    List<Id> path = approvals.listPathIds(node);
    return path.contains(section)
        ? path.subList(path.indexOf(section) + 1, path.size())
        : List.of(node);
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

  private LineChange createRemoval(Id section, int index, ApprovedContent approved) {
    Line line = approved.lines().get(index);
    return new LineChange(line, null, null, listUnseenAuthors(section, line, approved));
  }

  /** A line without an edit of its own has come or gone with an ancestor, or with its section. */
  private List<String> listUnseenAuthors(Id section, Line line, ApprovedContent approved) {
    List<ContentIds.Range> ids =
        EditAuthors.listUnseen(ApprovedContent.listContentIds(state, line), approved.seenIds());
    if (ids.isEmpty()) {
      Stream<List<ContentIds.Range>> causes =
          line.isInherited()
              ? approvals.listPathIds(section).stream()
                  .map(id -> ContentIds.listPositionIds(state, id))
              : listPath(line.node(), section).stream().map(id -> ContentIds.listIds(state, id));
      ids = EditAuthors.listUnseen(causes.flatMap(List::stream).toList(), approved.seenIds());
    }
    return authors.listAuthors(ids);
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
