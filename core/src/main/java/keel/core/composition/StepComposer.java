package keel.core.composition;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayList;
import java.util.List;
import keel.core.state.Entry;
import keel.core.state.StepSink;

/** Collects steps by node. It needs no document, and no order among the steps. */
public final class StepComposer implements StepSink {
  /** See {@link #forEachCreation}. */
  public interface CreationConsumer {
    void accept(long node, long parent);
  }

  private final Long2ObjectOpenHashMap<NodeDelta> deltasByNode = new Long2ObjectOpenHashMap<>(2);
  private final LongArrayList createdNodes = new LongArrayList(0);
  private final LongArrayList parents = new LongArrayList(0);

  /** Returns the steps so far, which are not normalized. */
  public Long2ObjectMap<NodeDelta> getDeltasByNode() {
    return deltasByNode;
  }

  /** Reports each created node and its initial family, in ascending order of node. */
  public void forEachCreation(CreationConsumer consumer) {
    LongArrays.quickSort(createdNodes.elements(), parents.elements(), 0, parents.size());
    for (int index = 0; index < parents.size(); index++) {
      consumer.accept(createdNodes.getLong(index), parents.getLong(index));
    }
  }

  /** Returns the steps so far on {@code node}, which from now on counts as touched. */
  public NodeDelta getDelta(long node) {
    NodeDelta delta = deltasByNode.get(node);
    if (delta == null) {
      delta = new NodeDelta(node);
      deltasByNode.put(node, delta);
    }
    return delta;
  }

  /** Adds the steps of {@code added}, whose node from now on counts as touched. */
  public void addDelta(NodeDelta added) {
    NodeDelta.Creation creation = added.creation;
    if (creation != null) {
      createNode(
          creation.initial(),
          creation.type(),
          creation.childFamily(),
          creation.textFamily(),
          creation.text());
    }
    NodeDelta delta = getDelta(added.node);
    delta.insertedEntries.addAll(added.insertedEntries);
    delta.removedEntries.addAll(added.removedEntries);
    delta.insertedText.addAll(added.insertedText);
    delta.removedText.addAll(added.removedText);
  }

  /**
   * Returns the net steps in ascending order of node. A node whose steps all cancel is listed too,
   * as a receiver may hold the insertions and not the removals.
   */
  public List<NodeDelta> listNetSteps() {
    long[] nodes = deltasByNode.keySet().toLongArray();
    LongArrays.unstableSort(nodes);
    List<NodeDelta> deltas = new ArrayList<>(nodes.length);
    for (long node : nodes) {
      NodeDelta delta = getDelta(node);
      delta.normalize();
      deltas.add(delta);
    }
    return deltas;
  }

  @Override
  public void createNode(
      Entry.Placement initial, String type, long childFamily, long textFamily, String text) {
    NodeDelta delta = getDelta(initial.id());
    if (delta.creation == null) {
      createdNodes.add(initial.id());
      parents.add(initial.family());
    }
    delta.creation = new NodeDelta.Creation(initial, type, childFamily, textFamily, text);
  }

  @Override
  public void insertEntry(long node, Entry entry) {
    getDelta(node).insertedEntries.add(entry);
  }

  @Override
  public void removeEntry(long node, long entryId) {
    getDelta(node).removedEntries.add(entryId);
  }

  @Override
  public void insertText(long family, int[] key, String characters, long copy) {
    getDelta(family).insertedText.add(CharacterRange.ofText(key, characters, copy));
  }

  @Override
  public void removeText(long family, int siteIndex, int offset, int length, long copy) {
    getDelta(family).removedText.add(CharacterRange.ofIds(siteIndex, offset, length, copy));
  }
}
