package keel.core.codec;

import it.unimi.dsi.fastutil.ints.IntArrayFIFOQueue;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.LongConsumer;
import keel.core.composition.NodeDelta;

/**
 * Orders the nodes of a composition, so that a receiver can merge it one block at a time.
 *
 * <p>Existing nodes are in ascending order, which for imported ones is the document's. A created
 * node follows its parent, so a block reads few records. A block must not end while a node is
 * <i>required</i>: a created node that an earlier step {@linkplain NodeDelta#forEachRequiredNode
 * needs}, or the family of a created member, which holds that member's boundary. Nodes are numbered
 * from 0 by <i>slots</i>. Used by one thread at a time.
 */
final class BlockOrder {
  private static final int NO_SLOT = SlotMap.NO_SLOT;

  private final SlotMap slots;
  private final LongArrayList nodes;
  private final BitSet createdSlots = new BitSet();
  private final IntArrayList creations = new IntArrayList();
  private final LongArrayList parents = new LongArrayList();

  /** The slots below it have steps. The others are only parents of created nodes. */
  private int nodeCount;

  // By slot, the created children as a linked list, the last added first.
  private int[] lastChildren = {};
  private int[] previousSiblings = {};

  private final BitSet takenSlots = new BitSet();
  private int remainingCount;
  private final LongConsumer requirer = this::requireIfCreated;
  private final IntArrayList stack = new IntArrayList();
  private final IntArrayFIFOQueue requiredSlots = new IntArrayFIFOQueue();

  BlockOrder(int expectedNodeCount) {
    slots = new SlotMap(expectedNodeCount);
    nodes = new LongArrayList(expectedNodeCount);
  }

  /** Returns the slot of {@code node}, which is the next one if the node is new. */
  int addNode(long node) {
    int slot = slots.putIfAbsent(node, nodes.size());
    if (slot == nodes.size()) {
      nodes.add(node);
    }
    return slot;
  }

  /** Reports that the node in {@code slot} is created in the family {@code parent}. */
  void addCreation(int slot, long parent) {
    createdSlots.set(slot);
    creations.add(slot);
    parents.add(parent);
  }

  /** Call it once, after the last addition. */
  void sortNodes() {
    nodeCount = nodes.size();
    remainingCount = nodeCount;
    int[] parentSlots = new int[parents.size()];
    for (int index = 0; index < parentSlots.length; index++) {
      parentSlots[index] = addNode(parents.getLong(index));
    }
    lastChildren = new int[nodes.size()];
    Arrays.fill(lastChildren, NO_SLOT);
    previousSiblings = new int[nodeCount];
    for (int index = 0; index < creations.size(); index++) {
      int slot = creations.getInt(index);
      previousSiblings[slot] = lastChildren[parentSlots[index]];
      lastChildren[parentSlots[index]] = slot;
    }
    slots.forEachDescending(
        slot -> {
          if (!createdSlots.get(slot)) {
            stack.push(slot);
          }
        });
  }

  long getNode(int slot) {
    return nodes.getLong(slot);
  }

  boolean hasNext() {
    return remainingCount > 0 || !requiredSlots.isEmpty();
  }

  /** Returns the slot of the next node, whose steps must then be reported. */
  int takeNext() {
    while (requiredSlots.isEmpty()) {
      // If the stack is empty, the parents of the rest form a cycle, which the receiver refuses.
      requireSlot(stack.isEmpty() ? takenSlots.nextClearBit(0) : stack.popInt());
    }
    return requiredSlots.dequeueInt();
  }

  /** Reports the steps on the latest node. */
  void onNodeTaken(NodeDelta delta) {
    if (delta.creation != null) {
      requireFamily(delta, delta.creation.childFamily());
      requireFamily(delta, delta.creation.textFamily());
    }
    delta.forEachRequiredNode(requirer);
  }

  boolean canEndBlock() {
    return requiredSlots.isEmpty();
  }

  private void requireIfCreated(long node) {
    int slot = slots.findSlot(node);
    if (slot != NO_SLOT && createdSlots.get(slot)) {
      requireSlot(slot);
    }
  }

  private void requireFamily(NodeDelta member, long family) {
    int slot = family == member.node ? NO_SLOT : slots.findSlot(family);
    if (slot != NO_SLOT) {
      requireSlot(slot);
    }
  }

  private void requireSlot(int slot) {
    if (takenSlots.get(slot)) {
      return;
    }
    takenSlots.set(slot);
    if (slot < nodeCount) {
      requiredSlots.enqueue(slot);
      remainingCount--;
    }
    for (int child = lastChildren[slot]; child != NO_SLOT; child = previousSiblings[child]) {
      stack.push(child);
    }
  }
}
