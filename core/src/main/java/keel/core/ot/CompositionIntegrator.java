package keel.core.ot;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import keel.core.ArchiveUnavailableException;
import keel.core.composition.CharacterRange;
import keel.core.composition.CounterRange;
import keel.core.composition.NodeDelta;
import keel.core.state.Entry;
import keel.core.state.Node;
import keel.core.state.NodeSource;
import keel.core.state.Run;

/**
 * Integrates the net steps of remote edits: of one live edit, of a backlog, or of a whole state. It
 * knows no merge rule. {@link #transform} rewrites a node's steps for a receiver that holds some of
 * the edits, and {@link #apply} has {@link IndexedIntegrator} transform each remaining step against
 * all concurrent ones. Used by the thread of its nodes.
 */
public final class CompositionIntegrator {
  /**
   * A run that was typed into another has the longer key, and a restored copy needs no free range.
   * In this order, therefore, no present character lies within a new original run.
   */
  private static final Comparator<CharacterRange> INSERTION_ORDER =
      Comparator.comparingInt(
          range -> range.copy() == Run.ORIGINAL ? range.key().length : Integer.MAX_VALUE);

  private final NodeSource nodes;
  private final IndexedIntegrator steps;

  public CompositionIntegrator(NodeSource nodes, IndexedIntegrator steps) {
    this.nodes = nodes;
    this.steps = steps;
  }

  /**
   * Rewrites {@code delta} to the net steps of the edits that the receiver lacks.
   *
   * @param held by site index, the composed edits that the receiver holds
   */
  public void transform(NodeDelta delta, Int2ObjectMap<CounterRange> held) {
    if (!held.isEmpty()) {
      Node current = nodes.findFetchedNode(delta.node);
      if (current != null) {
        delta.addCancelledRemovals(current, held);
      }
      delta.mayLackRemovals = current == null;
      delta.dropHeldInsertions(held);
    }
  }

  /**
   * Applies transformed steps; the caller then resolves the tree. Returns false if it has skipped
   * steps within a part of the memory area that is not fetched, which no reader can see.
   *
   * @throws ArchiveUnavailableException if the visible manual may depend on that part
   */
  public boolean apply(List<NodeDelta> deltas) {
    createNodes(deltas);
    boolean isComplete = true;
    for (NodeDelta delta : deltas) {
      if (delta.isEmpty() && !delta.mayLackRemovals) {
        continue; // All steps have cancelled, so the record is not read.
      }
      Node node;
      try {
        node = nodes.getNode(delta.node);
      } catch (ArchiveUnavailableException e) {
        // A removal does not state the kind of its entry, which may be the last delete marker.
        boolean mayRemoveMarker = delta.mayLackRemovals || !delta.removedEntries.isEmpty();
        if (mayRemoveMarker
            || delta.insertedEntries.stream().anyMatch(CompositionIntegrator::mayRevealNode)) {
          throw e;
        }
        isComplete = false;
        continue;
      }
      applyToNode(node, delta);
    }
    return isComplete;
  }

  /** Applies the transformed steps on a node that exists. */
  private void applyToNode(Node node, NodeDelta delta) {
    if (!delta.removedEntries.isEmpty()) {
      steps.removeEntries(node, delta.removedEntries);
    }
    for (int index = 0; index < delta.removedText.size(); index++) {
      CharacterRange range = delta.removedText.get(index);
      steps.removeText(node.id, range.siteIndex(), range.offset(), range.length(), range.copy());
    }
    if (delta.insertedText.size() > 1) {
      delta.insertedText.sort(INSERTION_ORDER);
    }
    for (int index = 0; index < delta.insertedText.size(); index++) {
      CharacterRange range = delta.insertedText.get(index);
      steps.insertText(node.id, range.key(), range.characters(), range.copy());
    }
    if (!delta.insertedEntries.isEmpty()) {
      steps.insertEntries(node, delta.insertedEntries);
    }
  }

  /** Creates each node after the families that it names, which other sites may have created. */
  private void createNodes(List<NodeDelta> deltas) {
    int creationCount = 0;
    for (NodeDelta delta : deltas) {
      creationCount += delta.creation == null ? 0 : 1;
    }
    Long2ObjectLinkedOpenHashMap<NodeDelta.Creation> remaining =
        new Long2ObjectLinkedOpenHashMap<>(creationCount);
    for (NodeDelta delta : deltas) {
      if (delta.creation != null) {
        remaining.put(delta.node, delta.creation);
      }
    }
    List<NodeDelta.Creation> stack = new ArrayList<>();
    while (!remaining.isEmpty() || !stack.isEmpty()) {
      if (stack.isEmpty()) {
        stack.add(remaining.removeFirst());
      }
      NodeDelta.Creation creation = stack.getLast();
      NodeDelta.Creation family = remaining.remove(creation.initial().family());
      family = family != null ? family : remaining.remove(creation.childFamily());
      family = family != null ? family : remaining.remove(creation.textFamily());
      if (family != null) {
        stack.add(family);
      } else {
        createNode(stack.removeLast());
      }
    }
  }

  private void createNode(NodeDelta.Creation creation) {
    try {
      steps.createNode(
          creation.initial(),
          creation.type(),
          creation.childFamily(),
          creation.textFamily(),
          creation.text());
    } catch (ArchiveUnavailableException e) {
      // Its parent is not fetched. The node then counts as not fetched either.
      if (nodes.findFetchedNode(creation.initial().id()) != null) {
        throw e;
      }
    }
  }

  private static boolean mayRevealNode(Entry entry) {
    return switch (entry.kind()) {
      case ATTRIBUTE, DELETE, DISMISSAL, REPETITION, RETRACTION, MARK, NEXT_SIBLING -> false;
      case CHOICE, CROSSING, CROSSING_CONTEXT, SEEN_ORDER, WITHDRAWAL, SLOT -> false;
      default -> !entry.kind().isContent();
    };
  }
}
