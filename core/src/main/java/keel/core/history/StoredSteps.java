package keel.core.history;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import keel.core.Edit;
import keel.core.Id;
import keel.core.WorkScope;
import keel.core.codec.EditDecoder;
import keel.core.state.Entry;
import keel.core.state.Node;
import keel.core.state.SiteTable;
import keel.core.state.StepSink;
import org.jspecify.annotations.Nullable;

/**
 * The decoded steps of some nodes and of their components. A component has the nodes that splits
 * and joins have ever connected, including undone ones. Used by one thread at a time.
 */
final class StoredSteps {
  /** The steps of one edit on a component. */
  record ReplayedEdit(Edit edit, List<Consumer<StepSink>> actions) {
    void applyTo(StepSink sink) {
      WorkScope.checkCancellation();
      actions.forEach(action -> action.accept(sink));
    }
  }

  private record Step(int sequence, Edit edit, Consumer<StepSink> action) {}

  final LongSet sourceIds = new LongOpenHashSet();

  /** The families in which any of {@link #sourceIds} has had a placement. */
  final LongSet parentIds = new LongOpenHashSet();

  private final ComparedState current;
  private final SiteTable sites;
  private final Long2ObjectMap<List<Step>> stepsByNode = new Long2ObjectOpenHashMap<>();
  private final Long2ObjectMap<LongSet> linksByNode = new Long2ObjectOpenHashMap<>();
  private final Long2ObjectMap<LongSet> componentsByNode = new Long2ObjectOpenHashMap<>();
  private final Map<Id, Map<Long, Entry.TextHead>> headsByEdit = new HashMap<>();
  private final Set<Id> mergingEdits = new HashSet<>();
  private final Set<Id> sideOpeningEdits = new HashSet<>();
  private final Map<Id, LongSet> namedNodesByEdit = new HashMap<>();
  private final Map<Id, LongSet> createdNodesByEdit = new HashMap<>();
  private final IdentityHashMap<LongSet, List<ReplayedEdit>> editsByComponent =
      new IdentityHashMap<>();
  private int stepCount;

  StoredSteps(ComparedState current, Collection<Id> nodes, EditReader edits, boolean hasGaps) {
    this.current = current;
    sites = current.nodes().sites;
    // Only the edits name a link that has been undone, so they can require another pass.
    while (addComponents(nodes)) {
      readSteps(edits, hasGaps);
    }
  }

  /** Returns null if {@code node} was not requested, or a history gap affects its component. */
  @Nullable LongSet findComponent(Id node) {
    LongSet component = componentsByNode.get(sites.pack(node));
    return component != null && stepsByNode.keySet().containsAll(component) ? component : null;
  }

  /** Returns the edits of {@code component} in causal order. */
  List<ReplayedEdit> listEdits(LongSet component) {
    return editsByComponent.computeIfAbsent(component, this::groupSteps);
  }

  private List<ReplayedEdit> groupSteps(LongSet component) {
    List<Step> steps = new ArrayList<>();
    component.forEach(id -> steps.addAll(stepsByNode.get(id)));
    steps.sort(Comparator.comparingInt(Step::sequence));
    List<ReplayedEdit> edits = new ArrayList<>();
    int previousSequence = -1;
    for (Step step : steps) {
      if (edits.isEmpty() || !edits.getLast().edit.getId().equals(step.edit.getId())) {
        edits.add(new ReplayedEdit(step.edit, new ArrayList<>()));
      }
      if (step.sequence != previousSequence) {
        edits.getLast().actions.add(step.action);
      }
      previousSequence = step.sequence;
    }
    return edits;
  }

  /**
   * Returns the edits of {@code component} that match {@code isExcluded}, and each edit that names
   * a node created by a returned one, and so has seen that edit.
   */
  Set<Id> findEditsWithDependents(LongSet component, Predicate<Edit> isExcluded) {
    Set<Id> edits = new HashSet<>();
    LongSet createdNodes = new LongOpenHashSet();
    for (ReplayedEdit each : listEdits(component)) {
      Id id = each.edit.getId();
      if (isExcluded.test(each.edit)
          || namedNodesByEdit
              .getOrDefault(id, LongSet.of())
              .longStream()
              .anyMatch(createdNodes::contains)) {
        edits.add(id);
        createdNodes.addAll(createdNodesByEdit.getOrDefault(id, LongSet.of()));
      }
    }
    return edits;
  }

  /** Returns the text heads that {@code edit} wrote, by family. */
  Map<Long, Entry.TextHead> getHeads(Edit edit) {
    return headsByEdit.getOrDefault(edit.getId(), Map.of());
  }

  /** Returns whether {@code edit} stored a merge of texts that has a conflict. */
  boolean storesConflict(Edit edit) {
    return mergingEdits.contains(edit.getId()) && sideOpeningEdits.contains(edit.getId());
  }

  /** Returns whether the components of {@code nodes} have a new source. */
  private boolean addComponents(Collection<Id> nodes) {
    componentsByNode.clear();
    for (Id start : nodes) {
      LongSet component = new LongOpenHashSet(2);
      LongArrayList pending = LongArrayList.of(sites.pack(start));
      pending.removeAll(componentsByNode.keySet());
      while (!pending.isEmpty()) {
        long id = pending.popLong();
        Node node = component.contains(id) ? null : current.nodes().findFetchedNode(id);
        if (node != null) {
          component.add(id);
          componentsByNode.put(id, component);
          addLinks(id, node.childFamily, node.textFamily);
          for (Entry entry : node.getEntries()) {
            addEntryLinks(id, entry);
          }
          pending.addAll(linksByNode.get(id));
        }
      }
    }
    return sourceIds.addAll(componentsByNode.keySet());
  }

  private void addEntryLinks(long node, Entry entry) {
    addLinks(node, listLinkedNodes(entry));
    if (entry instanceof Entry.Placement placement) {
      parentIds.add(placement.family());
    }
  }

  private static long[] listLinkedNodes(Entry entry) {
    return switch (entry) {
      case Entry.Boundary boundary -> new long[] {boundary.member()};
      case Entry.Join join -> new long[] {join.family(), join.member()};
      default -> new long[0];
    };
  }

  private void addLinks(long node, long... linkedIds) {
    linksByNode.computeIfAbsent(node, _ -> new LongOpenHashSet(2)).addAll(LongList.of(linkedIds));
  }

  private void readSteps(EditReader edits, boolean hasGaps) {
    stepsByNode.clear();
    List<Id> sources = sourceIds.longStream().mapToObj(sites::unpack).toList();
    HistoryCheck check = hasGaps ? new HistoryCheck(current, sources) : null;
    edits.forEachEdit(
        sources,
        edit -> {
          if (current.version().contains(edit.getId())) {
            EditDecoder.inspect(edit, sites, new Recorder(edit));
          }
          if (check != null) {
            check.addEdit(edit);
          }
        });
    if (check != null) {
      stepsByNode.keySet().removeIf(id -> !check.hasAllSteps(id));
    }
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
        addNodes(createdNodesByEdit, id);
        addNodes(namedNodesByEdit, family);
      }
      Consumer<StepSink> action =
          sink -> sink.createNode(initial, type, childFamily, textFamily, text);
      Step step = new Step(stepCount++, edit, action);
      for (long holder : new long[] {id, family}) {
        if (stepsByNode.containsKey(holder)) {
          stepsByNode.get(holder).add(step);
        }
      }
    }

    @Override
    public void insertEntry(long node, Entry entry) {
      addStep(node, sink -> sink.insertEntry(node, entry));
      if (stepsByNode.containsKey(node)) {
        addEntryLinks(node, entry);
        addNodes(namedNodesByEdit, listLinkedNodes(entry));
        switch (entry) {
          case Entry.TextHead head ->
              headsByEdit.computeIfAbsent(edit.getId(), _ -> new HashMap<>(2)).put(node, head);
          case Entry.TextMerge _ -> mergingEdits.add(edit.getId());
          case Entry.TextSides sides when !sides.isClosed() -> sideOpeningEdits.add(edit.getId());
          default -> {}
        }
      }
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
      List<Step> steps = stepsByNode.get(node);
      if (steps != null) {
        steps.add(new Step(stepCount++, edit, action));
        addNodes(namedNodesByEdit, node);
      }
    }

    private void addNodes(Map<Id, LongSet> nodesByEdit, long... nodes) {
      nodesByEdit
          .computeIfAbsent(edit.getId(), _ -> new LongOpenHashSet(2))
          .addAll(LongList.of(nodes));
    }
  }
}
