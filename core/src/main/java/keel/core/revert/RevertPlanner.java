package keel.core.revert;

import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import keel.core.Edit;
import keel.core.Id;
import keel.core.Operation;
import keel.core.Version;
import keel.core.codec.EditDecoder;
import keel.core.codec.InverseEncoder;
import keel.core.edit.context.Arguments;
import keel.core.edit.text.SentenceContext;
import keel.core.history.EditSubjects;
import keel.core.history.NodeReplay;
import keel.core.state.Entry;
import keel.core.state.EntryKind;
import keel.core.state.Inverse;
import keel.core.state.Node;
import keel.core.state.NodeSource;
import keel.core.state.PackedIds;
import keel.core.state.SiteTable;
import org.jspecify.annotations.Nullable;

/**
 * Plans the revert of anyone's edits, of any age, from the {@link LatestSplices} or else by a
 * replay of the nodes that they name. Used by one thread at a time.
 */
public final class RevertPlanner {
  /** The splices of different nodes are independent, so a bulk edit can finish them in parts. */
  private static final int PART_SIZE = 256;

  private final NodeSource current;
  private final SiteTable sites;
  private final Version version;
  private final EditSubjects subjects;
  private final NodeReplay replay;
  private final RepeatedDeletions repeatedDeletions;
  private final ConcurrentSplices concurrentSplices;

  /** By the id of each edit or repeated delete marker to revert, its first counter. */
  private final NavigableMap<Id, Integer> firstCounters = new TreeMap<>();

  private final List<Inverse> inverses = new ArrayList<>();
  private final List<Inverse> latestSplices = new ArrayList<>();

  /** They revert nothing, and say which slots of merged cells the authors of the edits saw. */
  private final List<Inverse> contentRecords = new ArrayList<>(0);

  /** For each of {@link #inverses}, the timestamp of its edit. */
  private final IdentityHashMap<Inverse, Long> timestamps = new IdentityHashMap<>();

  /** For each of {@link #inverses} that belongs to one edit, the id of that. */
  private final IdentityHashMap<Inverse, Id> editIds = new IdentityHashMap<>();

  /** The nodes whose inverses need the replay, and the edits of them that it has yet to reach. */
  private final LongSet replayedIds;

  private final Set<Id> remainingEdits;

  /**
   * The state {@code current}, which has {@code version}, must hold {@code edits}. If {@code root}
   * is given, the caller must pass it to {@link #retainSubtree}.
   */
  public RevertPlanner(
      NodeSource current,
      Version version,
      EditSubjects subjects,
      Collection<Edit> edits,
      @Nullable Id root) {
    this.current = current;
    sites = current.sites;
    this.version = version;
    this.subjects = subjects;
    for (Edit edit : edits) {
      if (subjects.isCreation(edit)) {
        throw Arguments.createBadRequest(
            "edit " + edit.getId() + " created the manual, and cannot be reverted");
      }
      firstCounters.put(edit.getId(), edit.firstCounter());
    }
    LongPredicate isSkipped =
        root == null ? _ -> false : new UnrelatedTexts(current, edits, sites.pack(root))::contains;
    replayedIds =
        new LongLinkedOpenHashSet(
            LatestSplices.findInverses(current, edits, isSkipped, latestSplices, contentRecords));
    remainingEdits =
        edits.stream()
            .filter(
                edit ->
                    !replayedIds.isEmpty()
                        && EditOutline.read(edit, sites, replayedIds).namesNode())
            .map(Edit::getId)
            .collect(Collectors.toCollection(HashSet::new));
    replay = new NodeReplay(current, replayedIds, false);
    repeatedDeletions =
        new RepeatedDeletions(
            sites, id -> firstCounters.put(sites.unpack(id), PackedIds.getCounter(id)));
    Predicate<Id> isReverted = createRevertedTest(firstCounters);
    concurrentSplices =
        new ConcurrentSplices(
            current,
            edits.stream().filter(edit -> remainingEdits.contains(edit.getId())).toList(),
            replayedIds,
            id -> isReverted.test(sites.unpack(id)));
  }

  /** Returns the nodes whose edits {@link #addEdit} needs. */
  public List<Id> listSourceNodes() {
    return replay.listSourceNodes();
  }

  /** Replays the next edit in causal order. */
  public void addEdit(Edit edit) {
    if (!version.contains(edit.getId())) {
      return;
    }
    repeatedDeletions.addEdit(edit, firstCounters.containsKey(edit.getId()));
    if (isComplete()) {
      return;
    }
    EditOutline outline =
        remainingEdits.contains(edit.getId()) ? EditOutline.read(edit, sites, replayedIds) : null;
    if (outline == null) {
      EditDecoder.inspect(edit, sites, replay);
    } else if (outline.canReplayOn(replay.getNodes())) {
      List<Inverse> recorded = InverseRecorder.replayEdit(current, replay, edit, outline);
      recorded.forEach(inverse -> addInverse(inverse, edit.timestamp()));
      recorded.forEach(inverse -> editIds.put(inverse, edit.getId()));
      recorded.forEach(inverse -> revertDeletionsFirst(inverse, edit));
      remainingEdits.remove(edit.getId());
    }
    replay.finishEdit();
    concurrentSplices.addEdit(edit);
    if (isComplete()) {
      combineConcurrentSplices();
    }
  }

  /** Returns false until each edit to revert has been added, after the creation of its nodes. */
  public boolean isComplete() {
    return remainingEdits.isEmpty();
  }

  /** Returns the operations of the revert, which are none if there is nothing to revert. */
  public List<Operation> planOperations() {
    List<List<Inverse>> parts = new ArrayList<>();
    int start = 0;
    for (int end = 1; end <= latestSplices.size(); end++) {
      if (end == latestSplices.size()
          || (end - start >= PART_SIZE
              && latestSplices.get(end).node() != latestSplices.get(end - 1).node())) {
        parts.add(latestSplices.subList(start, end));
        start = end;
      }
    }
    if (!inverses.isEmpty()) {
      parts.addFirst(inverses);
    }
    if (!parts.isEmpty()) { // The last part is applied first.
      parts.add(Stream.concat(parts.removeLast().stream(), contentRecords.stream()).toList());
    }
    return parts.reversed().stream().map(this::createOperation).toList();
  }

  /** Limits the revert to the {@link RevertScope} of {@code root}; returns a test for its edits. */
  public Predicate<Edit> retainSubtree(Id root) {
    RevertScope scope = new RevertScope(current, subjects, sites.pack(root));
    inverses.forEach(inverse -> scope.addInverse(inverse, getTimestamp(inverse)));
    Predicate<Inverse> isExcluded =
        inverse -> !scope.containsChange(findSubject(inverse), getTimestamp(inverse));
    inverses.removeIf(isExcluded);
    latestSplices.removeIf(isExcluded);
    return edit ->
        subjects.listSubjects(edit).stream()
            .anyMatch(id -> scope.containsChange(sites.pack(id), edit.timestamp()));
  }

  private void addInverse(Inverse inverse, long timestamp) {
    inverses.add(inverse);
    timestamps.put(inverse, timestamp);
  }

  /** The edit of one of the {@link #latestSplices} has written the only head of its text. */
  private long getTimestamp(Inverse inverse) {
    return timestamps.computeIfAbsent(
        inverse,
        _ ->
            current
                .getNode(inverse.node())
                .<Entry.TextHead>getList(EntryKind.TEXT_HEAD)
                .getFirst()
                .timestamp());
  }

  /**
   * The replay can reach a split or join after a concurrent deletion of its node. The revert must
   * withdraw that deletion first, as it leaves deleted nodes alone.
   */
  private void revertDeletionsFirst(Inverse inverse, Edit edit) {
    if (!(inverse instanceof Inverse.RemoveSplit || inverse instanceof Inverse.RevertBreak)) {
      return;
    }
    Node node = replay.getNodes().getNode(inverse.node());
    for (Entry.DeleteMarker marker : node.getDeleteMarkers()) {
      if (sites.unpack(marker.id()).site() != edit.site()) {
        List<Inverse> deletions =
            inverses.stream()
                .filter(
                    other ->
                        other instanceof Inverse.RevertDelete delete
                            && delete.timestamp() == marker.timestamp()
                            && replay.getNodes().getNode(delete.node()).findEntry(marker.id()) >= 0)
                .toList();
        inverses.removeAll(deletions);
        inverses.addAll(deletions);
      }
    }
  }

  private void combineConcurrentSplices() {
    Map<Long, Long> timestampsByText = new LinkedHashMap<>();
    for (Inverse inverse : inverses) {
      if (inverse instanceof Inverse.RevertSplice splice
          && (UnseenText.hasUnknownWord(splice)
              || splice.sentenceHash() == SentenceContext.UNSEEN_HASH)) {
        timestampsByText.put(concurrentSplices.getTextId(splice.node()), getTimestamp(splice));
      }
    }
    Map<Long, List<Inverse>> combined = new LinkedHashMap<>();
    timestampsByText
        .keySet()
        .forEach(id -> combined.computeIfAbsent(id, concurrentSplices::findInverses));
    inverses.removeIf(
        inverse ->
            inverse instanceof Inverse.RevertSplice
                && combined.containsKey(concurrentSplices.getTextId(inverse.node())));
    timestampsByText.forEach(
        (id, timestamp) ->
            combined
                .getOrDefault(id, List.of())
                .forEach(inverse -> addInverse(inverse, timestamp)));
  }

  private Operation createOperation(List<Inverse> selected) {
    List<Integer> editSizes = new ArrayList<>();
    List<@Nullable Id> edits = new ArrayList<>();
    for (int start = 0, end = 1; end <= selected.size(); end++) {
      if (end == selected.size()
          || !Objects.equals(editIds.get(selected.get(start)), editIds.get(selected.get(end)))) {
        editSizes.add(end - start);
        edits.add(editIds.get(selected.get(start)));
        start = end;
      }
    }
    return new Operation.Revert(
        InverseEncoder.encode(selected, sites),
        editSizes,
        edits,
        createRevertedTest(firstCounters));
  }

  /** Static, because an operation must not keep the replay alive. */
  private static Predicate<Id> createRevertedTest(NavigableMap<Id, Integer> firstCounters) {
    return id -> {
      Map.Entry<Id, Integer> edit = firstCounters.ceilingEntry(id);
      return edit != null && edit.getKey().site() == id.site() && edit.getValue() <= id.counter();
    };
  }

  private long findSubject(Inverse inverse) {
    return switch (inverse) {
      case Inverse.RevertSplice splice ->
          subjects.findTextOwner(
              splice.node(),
              (splice.removed().length() > 0 ? splice.removed() : splice.inserted()).getKey(0));
      case Inverse.RevertResize resize ->
          subjects.findTextOwner(
              resize.node(),
              Arrays.equals(resize.before().first(), resize.after().first())
                  ? resize.after().last()
                  : resize.after().first());
      case Inverse.RevertMark mark -> subjects.findTextOwner(mark.node(), mark.markup().first());
      default -> inverse.node();
    };
  }
}
