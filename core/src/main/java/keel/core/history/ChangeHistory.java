package keel.core.history;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import keel.core.Change;
import keel.core.Edit;
import keel.core.FixedVersion;
import keel.core.Id;
import keel.core.NodeState;
import keel.core.WorkScope;
import keel.core.state.Entry;
import keel.core.state.Node;
import keel.core.tree.Candidates;
import keel.core.tree.Deletions;
import org.jspecify.annotations.Nullable;

/**
 * Names how some nodes changed between any two points of their history. It decodes their edits
 * once, and keeps the steps by node. Any other node has one change of the kind {@code UNKNOWN}.
 * Used by one thread at a time.
 */
public final class ChangeHistory {
  private final ComparedState current;
  private final StoredSteps steps;
  private final EditReader edits;
  private @Nullable PastTree pastTree;

  /** Each compares the state at the mark of {@link #pastTree} with the current one. */
  private final IdentityHashMap<LongSet, ChangeFinder> findersByComponent = new IdentityHashMap<>();

  public ChangeHistory(
      ComparedState current, Collection<Id> nodes, EditReader edits, boolean hasGaps) {
    this.current = current;
    this.edits = edits;
    steps = new StoredSteps(current, nodes, edits, hasGaps);
  }

  /**
   * Returns what {@code node} has now and lacked at {@code mark}. A reader knows their own edits
   * too, up to the first unread one by another author.
   */
  public List<Change> listUnreadChanges(Id node, ReadMark mark, ChangeReader reader) {
    LongSet component = steps.findComponent(node);
    PastTree tree = getPastTree(mark, reader);
    ChangeFinder finder =
        component == null
            ? null
            : findersByComponent.computeIfAbsent(component, _ -> createFinder(component, tree));
    if (finder == null) {
      return List.of(createUnknownChange(node));
    }
    List<Change> changes = finder.listChangesOf(node);
    Change.Kind kind = findRetentionChange(node, finder.before);
    if (kind != null && changes.stream().noneMatch(change -> change.node().equals(node))) {
      changes.add(new Change(node, kind, null, "", "", null));
    }
    return changes;
  }

  /** Returns null if a gap of the history hides where a node of {@code component} was. */
  private @Nullable ChangeFinder createFinder(LongSet component, PastTree tree) {
    if (!component.longStream().allMatch(tree::hasCompletePath)) {
      return null;
    }
    boolean[] hasUnreadEdit = {false};
    ComparedState before =
        replayEdits(
            component,
            replayed -> resolveInTree(replayed, tree),
            edit -> {
              boolean isRead = tree.mark.version().contains(edit.getId());
              hasUnreadEdit[0] |= !isRead && !tree.reader.isAuthorOf(edit);
              return isRead || !hasUnreadEdit[0];
            });
    return new ChangeFinder(before, current);
  }

  /** Returns whether the descendants of the deleted {@code id} have shown or hidden it. */
  private Change.@Nullable Kind findRetentionChange(Id id, ComparedState before) {
    NodeState state = Objects.requireNonNull(current.findNode(id)).state;
    Node old = before.findNode(id);
    NodeState oldState = old == null ? state : old.state;
    if (oldState == state || oldState == NodeState.LIVE || state == NodeState.LIVE) {
      return null;
    }
    return state.isVisible() ? Change.Kind.RESTORED : Change.Kind.DELETED;
  }

  private PastTree getPastTree(ReadMark mark, ChangeReader reader) {
    if (pastTree == null || !pastTree.mark.equals(mark) || !pastTree.reader.equals(reader)) {
      pastTree = new PastTree(current, mark, reader, edits);
      findersByComponent.clear();
      pastTree.loadEntries(
          LongArrayList.toList(
              LongStream.concat(steps.sourceIds.longStream(), steps.parentIds.longStream())));
    }
    return pastTree;
  }

  /**
   * A replay lacks the ancestors that reject a move or delete a node, and the descendants that
   * retain it.
   */
  private static void resolveInTree(Node replayed, PastTree tree) {
    Node resolved = tree.resolvePath(replayed.id).getFirst();
    if (Candidates.getFirst(resolved).id() == replayed.placement.id()) {
      replayed.setPlacement(resolved.placement);
    }
    if (tree.mark.retainedNodes().contains(tree.sites.unpack(replayed.id))) {
      replayed.state = NodeState.RETAINED;
    } else {
      replayed.state =
          Deletions.isDeletedDirectly(replayed) || tree.isDeleted(replayed.id)
              ? NodeState.DELETED
              : NodeState.LIVE;
    }
  }

  /** Returns what the consecutive edits of one site from {@code first} to {@code last} changed. */
  public List<Change> listChanges(Id node, Edit first, Edit last) {
    LongSet component = steps.findComponent(node);
    if (component == null) {
      return List.of(createUnknownChange(node));
    }
    List<Edit> ownEdits =
        steps.listSteps(component).stream()
            .map(StoredSteps.Step::edit)
            .filter(
                edit ->
                    edit.site() == first.site()
                        && edit.firstCounter() >= first.firstCounter()
                        && edit.lastCounter() <= last.lastCounter())
            .distinct()
            .toList();
    // A stored conflict hides one author's text, which is no change by the edit that stores it.
    List<Change> changes = new ArrayList<>();
    int start = 0;
    for (int end = 1; end <= ownEdits.size(); end++) {
      if (end == ownEdits.size() || steps.storesConflict(ownEdits.get(end))) {
        changes.addAll(listOwnChanges(node, component, ownEdits.subList(start, end)));
        start = end;
      }
    }
    return changes;
  }

  /** Both compared states have the earlier edits of other sites, except unseen changes of text. */
  private List<Change> listOwnChanges(Id node, LongSet component, List<Edit> ownEdits) {
    Edit first = ownEdits.getFirst();
    Edit last = ownEdits.getLast();
    Map<Long, Entry.TextHead> ownHeads = new HashMap<>();
    ownEdits.forEach(edit -> ownHeads.putAll(steps.getHeads(edit)));
    // A context has the ids of changes, which may precede that of their head.
    Predicate<Edit> isSeen =
        edit ->
            steps.getHeads(edit).entrySet().stream()
                .allMatch(
                    head ->
                        ownHeads
                            .getOrDefault(head.getKey(), head.getValue())
                            .covers(
                                current
                                    .nodes()
                                    .sites
                                    .pack(new Id(edit.site(), edit.firstCounter()))));
    Set<Id> unseenEdits =
        steps.findEditsWithDependents(
            component, edit -> edit.site() != last.site() && !isSeen.test(edit));
    // An own edit without a head can name a part that arrived after the last own head.
    if (ownEdits.stream().anyMatch(edit -> unseenEdits.contains(edit.getId()))) {
      unseenEdits.clear();
    }
    Predicate<Edit> isEarlier =
        edit -> edit.timestamp() < last.timestamp() && !unseenEdits.contains(edit.getId());
    ComparedState before =
        replayEdits(
            component,
            _ -> {},
            isEarlier.and(
                edit -> edit.site() != first.site() || edit.lastCounter() < first.firstCounter()));
    ComparedState after =
        replayEdits(component, _ -> {}, isEarlier.or(edit -> edit.getId().equals(last.getId())));
    Node present = Objects.requireNonNull(current.findNode(node));
    // Text that has been split off since was in an earlier member.
    Id owner = after.findNode(node) == null ? current.findSharedPredecessor(present, after) : node;
    return owner == null ? List.of() : ChangeFinder.listChanges(before, after, List.of(owner));
  }

  private static Change createUnknownChange(Id node) {
    return new Change(node, Change.Kind.UNKNOWN, null, "", "", null);
  }

  /** {@code isIncluded} is asked in causal order. */
  private ComparedState replayEdits(
      LongSet component, Consumer<Node> resolver, Predicate<Edit> isIncluded) {
    NodeReplay replay = new NodeReplay(current.nodes().sites, component, true);
    FixedVersion.Builder version = new FixedVersion.Builder();
    for (StoredSteps.Step step : steps.listSteps(component)) {
      WorkScope.checkCancellation();
      if (isIncluded.test(step.edit())) {
        step.action().accept(replay);
        version.accept(step.edit().site(), step.edit().lastCounter());
      }
    }
    replay.resolveNodes();
    replay.resolveInTree(resolver);
    replay.finishEdit();
    return new ComparedState(replay.getNodes(), version.build(), current.nodes());
  }
}
