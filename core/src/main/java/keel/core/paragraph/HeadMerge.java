package keel.core.paragraph;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.List;
import keel.core.ArchiveUnavailableException;
import keel.core.MergeLimitException;
import keel.core.MergeRules;
import keel.core.WorkScope;
import keel.core.state.Entry;
import keel.core.state.EntryKind;
import keel.core.state.Node;
import keel.core.state.NodeSource;
import keel.core.state.PackedIds;
import keel.core.state.Run;
import keel.core.state.SharedMerges;
import keel.core.state.Text;
import keel.core.text.Patch;
import keel.core.tree.Joins;
import org.jspecify.annotations.Nullable;

/**
 * The merge of the heads of connected text families. A costly one is computed once for a document
 * and its snapshots, and is valid while the nodes that it has read have the same entries and runs.
 * So a worker can compute it for the thread that saves. See journal/contended-paragraph-costs.md.
 */
record HeadMerge(Patch patch, LongSet overriddenJoins, LongSet resumedJoins) {
  /** No thread reads the texts of {@code merge}, which index themselves on demand. */
  private record Shared(HeadMerge merge, Long2ObjectMap<LongList> fingerprintsByNode) {}

  /** Records the nodes that a merge reads besides its families. */
  private static final class RecordingSource extends NodeSource {
    final Long2ObjectMap<Node> readNodes = new Long2ObjectLinkedOpenHashMap<>(2);
    boolean hasMissingNode;

    private final NodeSource source;

    RecordingSource(NodeSource source, List<Node> families) {
      super(source);
      this.source = source;
      families.forEach(family -> readNodes.put(family.id, family));
    }

    @Override
    public @Nullable Node findNode(long id) {
      Node node = readNodes.get(id);
      if (node == null) {
        try {
          node = source.findNode(id);
        } finally {
          hasMissingNode |= node == null;
        }
        if (node != null) {
          readNodes.put(id, node);
        }
      }
      return node;
    }
  }

  /** About 2 ms, in the units of {@link WorkScope#addMergeWork}. */
  private static final long MIN_SHARED_WORK = 100_000;

  /** No merge reads these, so an edit may set a label or an attribute before its splice. */
  private static final long UNREAD_KIND_MASK =
      EntryKind.LABEL.getMask()
          | EntryKind.ATTRIBUTE.getMask()
          | EntryKind.RETRACTION.getMask()
          | EntryKind.CROSSING_CONTEXT.getMask();

  /** {@code families} are in the order of their ids. */
  static HeadMerge of(NodeSource nodes, List<Node> families) {
    long id = families.getFirst().id;
    SharedMerges cache = nodes.getRules() == MergeRules.CURRENT ? nodes.getSharedMerges() : null;
    if (cache != null
        && cache.findMerge(id) instanceof Shared shared
        && isValid(shared, nodes, families)) {
      return shared.merge.copyTexts();
    }
    RecordingSource source = new RecordingSource(nodes, families);
    long startWork = WorkScope.getMergeWork();
    HeadMerge merge;
    try {
      merge = mergeHeads(source, families);
    } catch (MergeLimitException _) {
      throw new MergeLimitException(nodes.sites.unpack(id));
    }
    if (cache != null
        && nodes.isCommitted()
        && !source.hasMissingNode
        && WorkScope.getMergeWork() - startWork >= MIN_SHARED_WORK) {
      merge.addToCache(cache, id, source.readNodes);
    }
    return merge;
  }

  private static HeadMerge mergeHeads(NodeSource nodes, List<Node> families) {
    Joins joins = new Joins(nodes);
    TextHeads heads = new TextHeads(nodes, joins, families);
    Patch patch =
        heads.needsMerge() ? new TextLayout(nodes, joins, families, heads).merge() : Patch.EMPTY;
    if (heads.hasFormatOneHead && !patch.isEmpty()) {
      // That head stands for several authors, so its text is no later version of one side.
      patch
          .removedEntries()
          .removeIf(item -> item.content() instanceof Entry.TextSides sides && !sides.isClosed());
    }
    return new HeadMerge(patch, heads.overriddenJoins, heads.resumedJoins);
  }

  private void addToCache(SharedMerges cache, long id, Long2ObjectMap<Node> readNodes) {
    Long2ObjectMap<LongList> fingerprints = new Long2ObjectLinkedOpenHashMap<>();
    long size = 0;
    for (Node node : readNodes.values()) {
      fingerprints.put(node.id, createFingerprint(node));
      size += fingerprints.get(node.id).size() + node.text.length();
    }
    cache.putMerge(id, new Shared(copyTexts(), fingerprints), size);
  }

  private static boolean isValid(Shared shared, NodeSource nodes, List<Node> families) {
    RecordingSource source = new RecordingSource(nodes, families);
    try {
      for (Long2ObjectMap.Entry<LongList> read : shared.fingerprintsByNode.long2ObjectEntrySet()) {
        Node node = source.findNode(read.getLongKey());
        if (node == null || !createFingerprint(node).equals(read.getValue())) {
          return false;
        }
      }
      return source.readNodes.size() == shared.fingerprintsByNode.size();
    } catch (ArchiveUnavailableException _) {
      return false;
    }
  }

  /** The id of a committed entry or character determines its content. */
  private static LongList createFingerprint(Node node) {
    LongList values = LongArrayList.of(node.state.ordinal(), node.placement.id());
    values.add(node.isPinned ? 1 : 0);
    for (Entry entry : node.getEffectiveEntries()) {
      if ((entry.kind().getMask() & UNREAD_KIND_MASK) == 0) {
        values.add(entry.id());
      }
    }
    values.add(PackedIds.NONE);
    for (Run run : node.text.getRuns()) {
      values.add((long) run.getSiteIndex() << Integer.SIZE | run.length());
      values.add((long) run.getOffset() << Integer.SIZE | run.copies().length);
      values.addElements(values.size(), run.copies());
    }
    return values;
  }

  private HeadMerge copyTexts() {
    return new HeadMerge(
        new Patch(
            copyTexts(patch.removedText()),
            copyTexts(patch.insertedText()),
            List.copyOf(patch.removedEntries()),
            List.copyOf(patch.insertedEntries())),
        overriddenJoins,
        resumedJoins);
  }

  private static List<Patch.Item<Text>> copyTexts(List<Patch.Item<Text>> items) {
    return items.stream()
        .map(
            item ->
                new Patch.Item<>(
                    item.family(),
                    Text.fromRuns(item.content().getCharacters(), item.content().getRuns())))
        .toList();
  }
}
