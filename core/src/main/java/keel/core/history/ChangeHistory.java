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
import keel.core.history.StoredSteps.ReplayedEdit;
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
  /** A replay of the first {@code editCount} edits of a component. */
  private record Prefix(int editCount, NodeReplay replay) {}

  private static final int MIN_SUFFIX_LENGTH = 32;

  private final IdentityHashMap<LongSet, Prefix> prefixesByComponent = new IdentityHashMap<>();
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
        steps.listEdits(component).stream()
            .map(ReplayedEdit::edit)
            .filter(
                edit ->
                    edit.site() == first.site()
                        && edit.firstCounter() >= first.firstCounter()
                        && edit.lastCounter() <= last.lastCounter())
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
        replayFromPrefix(
            component,
            isEarlier.and(
                edit -> edit.site() != first.site() || edit.lastCounter() < first.firstCounter()));
    ComparedState after =
        replayFromPrefix(component, isEarlier.or(edit -> edit.getId().equals(last.getId())));
    Node present = Objects.requireNonNull(current.findNode(node));
    // Text that has been split off since was in an earlier member.
    Id owner = after.findNode(node) == null ? current.findSharedPredecessor(present, after) : node;
    return owner == null ? List.of() : ChangeFinder.listChanges(before, after, List.of(owner));
  }

  private static Change createUnknownChange(Id node) {
    return new Change(node, Change.Kind.UNKNOWN, null, "", "", null);
  }

  /** As {@link #replayEdits} without a resolver. It repeats few of the edits that all share. */
  private ComparedState replayFromPrefix(LongSet component, Predicate<Edit> isIncluded) {
    List<ReplayedEdit> all = steps.listEdits(component);
    int sharedCount = (int) all.stream().takeWhile(each -> isIncluded.test(each.edit())).count();
    Prefix prefix = prefixesByComponent.get(component);
    if (prefix == null || prefix.editCount > sharedCount) {
      // A page goes back in time, so the distance from the end doubles.
      int editCount =
          Math.max(0, sharedCount - Math.max(MIN_SUFFIX_LENGTH, all.size() - sharedCount));
      prefix = new Prefix(editCount, new NodeReplay(current.nodes().sites, component, true));
      BatchedReplay batch = new BatchedReplay(prefix.replay);
      all.subList(0, editCount).forEach(each -> each.applyTo(batch));
      batch.finishEdits();
      prefixesByComponent.put(component, prefix);
    }
    NodeReplay replay = prefix.replay.copy();
    BatchedReplay batch = new BatchedReplay(replay);
    FixedVersion.Builder version = new FixedVersion.Builder();
    for (int index = 0; index < all.size(); index++) {
      Edit edit = all.get(index).edit();
      if (index < sharedCount || isIncluded.test(edit)) {
        if (index >= prefix.editCount) {
          all.get(index).applyTo(batch);
        }
        version.accept(edit.site(), edit.lastCounter());
      }
    }
    batch.finishEdits();
    return new ComparedState(replay.getNodes(), version.build(), current.nodes());
  }

  /** {@code isIncluded} is asked in causal order. */
  private ComparedState replayEdits(
      LongSet component, Consumer<Node> resolver, Predicate<Edit> isIncluded) {
    NodeReplay replay = new NodeReplay(current.nodes().sites, component, true);
    FixedVersion.Builder version = new FixedVersion.Builder();
    for (ReplayedEdit each : steps.listEdits(component)) {
      if (isIncluded.test(each.edit())) {
        each.applyTo(replay);
        version.accept(each.edit().site(), each.edit().lastCounter());
      }
    }
    replay.resolveNodes();
    replay.resolveInTree(resolver);
    replay.finishEdit();
    return new ComparedState(replay.getNodes(), version.build(), current.nodes());
  }
}
