package keel.core.view;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import keel.core.state.Node;
import keel.core.state.NodeSource;
import org.jspecify.annotations.Nullable;

/**
 * Records which nodes and child lists of a snapshot one computation reads. A source caches derived
 * texts, whose reads a second computation would not repeat, so each has a recorder of its own.
 */
final class ReadRecorder extends NodeSource {
  private static final int MAX_CACHED_NODE_COUNT = 1024;

  private final NodeSource source;

  /** Consecutive computations read the same ancestors. The latest read is last. */
  private final Long2ObjectLinkedOpenHashMap<Node> cache;

  private final Set<Node> readNodes = new HashSet<>();
  private final LongArrayList conditionReads = new LongArrayList(0);

  /** During {@link #testConditions}, the nodes that it has found, with their masks before that. */
  private @Nullable Map<Node, Long> formerMasks;

  ReadRecorder(NodeSource source) {
    this(source, new Long2ObjectLinkedOpenHashMap<>());
  }

  private ReadRecorder(NodeSource source, Long2ObjectLinkedOpenHashMap<Node> cache) {
    super(source);
    this.source = source;
    this.cache = cache;
  }

  /** Returns the recorder of the next computation, which takes over the decoded nodes. */
  ReadRecorder createSuccessor() {
    while (cache.size() > MAX_CACHED_NODE_COUNT) {
      cache.removeFirst();
    }
    return new ReadRecorder(source, cache);
  }

  @Override
  public @Nullable Node findNode(long id) {
    Node node = cache.getAndMoveToLast(id);
    if (node == null) {
      node = source.findNode(id);
      if (node == null) {
        return null;
      }
      cache.put(id, node);
    }
    if (formerMasks != null) {
      formerMasks.putIfAbsent(node, node.readKindMask);
    } else if (readNodes.add(node)) {
      NodeAspects.clearReads(node);
    }
    return node;
  }

  @Override
  public boolean testConditions(boolean isRecorded, BooleanSupplier test) {
    Map<Node, Long> masks = new HashMap<>();
    formerMasks = masks;
    try {
      return test.getAsBoolean();
    } finally {
      formerMasks = null;
      masks.forEach((node, mask) -> node.readKindMask = mask);
      if (isRecorded) {
        masks.keySet().forEach(node -> conditionReads.add(NodeAspects.getConditions(node.id)));
      }
    }
  }

  /** Returns the reads as {@link NodeAspects}. */
  long[] listReads() {
    LongArrayList reads = new LongArrayList(readNodes.size());
    readNodes.forEach(node -> NodeAspects.forEachRead(node, reads::add));
    conditionReads.longStream().distinct().forEach(reads::add);
    return reads.toLongArray();
  }
}
