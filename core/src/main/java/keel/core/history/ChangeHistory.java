package keel.core.history;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import keel.core.Change;
import keel.core.Edit;
import keel.core.FixedVersion;
import keel.core.Id;
import keel.core.NodeState;
import keel.core.codec.EditDecoder;
import keel.core.state.Entry;
import keel.core.state.Node;
import keel.core.state.SiteTable;
import keel.core.state.StepSink;
import keel.core.tree.Deletions;
import org.jspecify.annotations.Nullable;

/**
 * Names how some nodes changed between any two points of their history. It decodes their edits
 * once, and keeps the steps by node. Any other node has one change of the kind {@code UNKNOWN}.
 * Used by one thread at a time.
 */
public final class ChangeHistory {
  private record StoredStep(int sequence, Edit edit, Consumer<StepSink> action) {}

  private final ComparedState current;
  private final SiteTable sites;
  private final LongSet sourceIds;
  private final Long2ObjectMap<List<StoredStep>> stepsByNode = new Long2ObjectOpenHashMap<>();
  private int stepCount;

  public ChangeHistory(ComparedState current, Collection<Id> nodes) {
    this.current = current;
    sites = current.nodes().sites;
    sourceIds =
        ReplaySources.findSources(
            current.nodes(), LongArrayList.toList(nodes.stream().mapToLong(sites::pack)));
  }

  /** Returns the nodes whose edits {@link #addEdit} needs. */
  public List<Id> listSourceNodes() {
    return sourceIds.longStream().mapToObj(sites::unpack).toList();
  }

  /** Adds the next edit in causal order. */
  public void addEdit(Edit edit) {
    if (current.version().contains(edit.getId())) {
      EditDecoder.inspect(edit, sites, new Recorder(edit));
    }
  }

  /**
   * Returns what {@code node} has now and lacked at {@code mark}. A reader knows their own edits
   * too, up to the first unread one by another author.
   */
  public List<Change> listUnreadChanges(Id node, ReadMark mark, String reader) {
    if (!hasSources(node)) {
      return List.of(createUnknownChange(node));
    }
    boolean[] hasUnreadEdit = {false};
    ComparedState before =
        replayEdits(
            node,
            replayed -> findState(replayed, mark),
            edit -> {
              boolean isRead = mark.version().contains(edit.getId());
              hasUnreadEdit[0] |= !isRead && !edit.getAuthor().equals(reader);
              return isRead || !hasUnreadEdit[0];
            });
    List<Change> changes = ChangeFinder.listChanges(before, current, List.of(node));
    Change.Kind kind = findRetentionChange(node, before);
    if (kind != null && changes.stream().noneMatch(change -> change.node().equals(node))) {
      changes.add(new Change(node, kind, null, "", "", null));
    }
    return changes;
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

  /** A replay lacks the ancestors that delete a node, and the descendants that retain it. */
  private NodeState findState(Node replayed, ReadMark mark) {
    if (mark.retainedNodes().contains(sites.unpack(replayed.id))) {
      return NodeState.RETAINED;
    }
    Node parent = current.nodes().getParent(replayed);
    return parent != null
            && Deletions.isReachedBy(
                current.nodes(),
                parent,
                replayed,
                marker -> mark.version().contains(sites.unpack(marker)))
        ? NodeState.DELETED
        : replayed.state;
  }

  /** Returns what the consecutive edits of one site from {@code first} to {@code last} changed. */
  public List<Change> listChanges(Id node, Edit first, Edit last) {
    if (!hasSources(node)) {
      return List.of(createUnknownChange(node));
    }
    // Both states have what other sites changed between the two edits.
    Predicate<Edit> isEarlier = edit -> edit.timestamp() < last.timestamp();
    ComparedState before =
        replayEdits(
            node,
            replayed -> replayed.state,
            isEarlier.and(
                edit -> edit.site() != first.site() || edit.lastCounter() < first.firstCounter()));
    ComparedState after =
        replayEdits(
            node,
            replayed -> replayed.state,
            isEarlier.or(edit -> edit.getId().equals(last.getId())));
    Node present = Objects.requireNonNull(current.findNode(node));
    // Text that has been split off since was in an earlier member.
    Id owner = after.findNode(node) == null ? current.findSharedPredecessor(present, after) : node;
    return owner == null ? List.of() : ChangeFinder.listChanges(before, after, List.of(owner));
  }

  /** Returns whether the creation of each source of {@code node} has been added. */
  private boolean hasSources(Id node) {
    return stepsByNode
        .keySet()
        .containsAll(ReplaySources.findSources(current.nodes(), LongList.of(sites.pack(node))));
  }

  private static Change createUnknownChange(Id node) {
    return new Change(node, Change.Kind.UNKNOWN, null, "", "", null);
  }

  /** {@code isIncluded} is asked in causal order. */
  private ComparedState replayEdits(
      Id node, Function<Node, NodeState> states, Predicate<Edit> isIncluded) {
    NodeReplay replay = new NodeReplay(current.nodes(), LongList.of(sites.pack(node)), true);
    FixedVersion.Builder version = new FixedVersion.Builder();
    SortedMap<Integer, StoredStep> steps = new TreeMap<>();
    replay
        .getSourceIds()
        .forEach(id -> stepsByNode.get(id).forEach(step -> steps.put(step.sequence, step)));
    for (StoredStep step : steps.values()) {
      if (isIncluded.test(step.edit)) {
        step.action.accept(replay);
        version.accept(step.edit.site(), step.edit.lastCounter());
      }
    }
    replay.resolveNodes();
    replay.setStates(states);
    replay.finishEdit();
    return new ComparedState(replay.getNodes(), version.build(), current.nodes());
  }

  /** Keeps the steps on the source nodes. The creation of a part is also a step on its family. */
  private final class Recorder implements StepSink {
    private final Edit edit;

    Recorder(Edit edit) {
      this.edit = edit;
    }

    @Override
    public void createNode(
        Entry.Placement initial, String type, long childFamily, long textFamily, String text) {
      long id = initial.id();
      long family = childFamily == id ? textFamily : childFamily;
      if (sourceIds.contains(id)) {
        stepsByNode.put(id, new ArrayList<>());
      }
      Consumer<StepSink> action =
          sink -> sink.createNode(initial, type, childFamily, textFamily, text);
      StoredStep step = new StoredStep(stepCount++, edit, action);
      for (long holder : new long[] {id, family}) {
        if (stepsByNode.containsKey(holder)) {
          stepsByNode.get(holder).add(step);
        }
      }
    }

    @Override
    public void insertEntry(long node, Entry entry) {
      addStep(node, sink -> sink.insertEntry(node, entry));
    }

    @Override
    public void removeEntry(long node, long entryId) {
      addStep(node, sink -> sink.removeEntry(node, entryId));
    }

    @Override
    public void insertText(long family, int[] key, String characters, long copy) {
      addStep(family, sink -> sink.insertText(family, key, characters, copy));
    }

    @Override
    public void removeText(long family, int siteIndex, int offset, int length, long copy) {
      addStep(family, sink -> sink.removeText(family, siteIndex, offset, length, copy));
    }

    private void addStep(long node, Consumer<StepSink> action) {
      List<StoredStep> steps = stepsByNode.get(node);
      if (steps != null) {
        steps.add(new StoredStep(stepCount++, edit, action));
      }
    }
  }
}
