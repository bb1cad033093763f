package keel.core.history;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import keel.core.WorkScope;
import keel.core.codec.EditDecoder;
import keel.core.state.Entry.TextHead;
import keel.core.state.EntryKind;
import keel.core.state.Node;
import keel.core.state.NodeSource;
import keel.core.state.PackedIds;
import keel.core.state.SiteTable;
import org.jspecify.annotations.Nullable;

/**
 * Replays the version that each head of a text covers. A replay starts from a copy of the longest
 * prefix of the history that the head covers, so it costs the edits that were concurrent.
 */
final class HeadVersions {
  private static final int EDITS_PER_CHECKPOINT = 16;

  private final SiteTable sites;
  private final LongSet sourceIds;
  private final List<TextSteps> edits;

  /** By site, the ascending indexes of the edits that belong only to the heads that cover them. */
  private final Int2ObjectMap<IntList> indexesBySite = new Int2ObjectOpenHashMap<>();

  /** The indexes of the edits that belong to every version. */
  private final IntList sharedIndexes = new IntArrayList();

  /** The indexes of the edits of format 1 that change characters. */
  private final IntList headlessIndexes = new IntArrayList();

  /** Element i has the first i times {@link #EDITS_PER_CHECKPOINT} edits. Filled on demand. */
  private final List<NodeReplay> checkpoints = new ArrayList<>();

  /** {@code edits} are all those of {@code sourceIds}, in causal order. */
  HeadVersions(SiteTable sites, LongSet sourceIds, List<TextSteps> edits) {
    this.sites = sites;
    this.sourceIds = sourceIds;
    this.edits = edits;
    for (int index = 0; index < edits.size(); index++) {
      TextSteps steps = edits.get(index);
      if (steps.heads.isEmpty() && !steps.changesCharacters) {
        sharedIndexes.add(index);
      } else {
        indexesBySite
            .computeIfAbsent(PackedIds.getSiteIndex(steps.firstId), _ -> new IntArrayList())
            .add(index);
        if (steps.heads.isEmpty()) {
          headlessIndexes.add(index);
        }
      }
    }
    checkpoints.add(new NodeReplay(sites, sourceIds, true));
  }

  /** Returns null if the author of {@code head} may have seen an edit of format 1 that it omits. */
  @Nullable NodeSource replayHead(TextHead head) {
    if (!headlessIndexes.intStream().allMatch(index -> head.covers(edits.get(index).firstId))) {
      return null;
    }
    int prefixLength = edits.size();
    for (IntList indexes : indexesBySite.values()) {
      int count = countPrefix(indexes, index -> head.covers(edits.get(index).firstId));
      prefixLength =
          count < indexes.size() ? Math.min(prefixLength, indexes.getInt(count)) : prefixLength;
    }
    int checkpoint = prefixLength / EDITS_PER_CHECKPOINT;
    NodeReplay replay = getCheckpoint(checkpoint).copy();
    listCoveredEdits(head, checkpoint * EDITS_PER_CHECKPOINT)
        .forEach(index -> applyShownSteps(index, replay));
    return needsMerge(replay.getNodes()) ? replayAllSteps(head) : replay.getNodes();
  }

  /** Returns the ascending indexes, from {@code firstIndex} on, of the edits of {@code head}. */
  private IntList listCoveredEdits(TextHead head, int firstIndex) {
    IntList covered =
        new IntArrayList(
            sharedIndexes.subList(
                countPrefix(sharedIndexes, index -> index < firstIndex), sharedIndexes.size()));
    for (IntList indexes : indexesBySite.values()) {
      covered.addAll(
          indexes.subList(
              countPrefix(indexes, index -> index < firstIndex),
              countPrefix(indexes, index -> head.covers(edits.get(index).firstId))));
    }
    covered.unstableSort(null);
    return covered;
  }

  private NodeReplay getCheckpoint(int checkpoint) {
    while (checkpoints.size() <= checkpoint) {
      NodeReplay replay = checkpoints.getLast().copy();
      int end = checkpoints.size() * EDITS_PER_CHECKPOINT;
      for (int index = end - EDITS_PER_CHECKPOINT; index < end; index++) {
        applyShownSteps(index, replay);
      }
      checkpoints.add(replay);
    }
    return checkpoints.get(checkpoint);
  }

  private void applyShownSteps(int index, NodeReplay replay) {
    WorkScope.checkCancellation();
    edits.get(index).shownSteps.forEach(step -> step.accept(replay));
    replay.finishEdit();
  }

  /** Only a merge reads the entries that {@link TextSteps#shownSteps} omits. */
  private boolean needsMerge(NodeSource version) {
    for (long id : sourceIds) {
      Node node = version.findNode(id);
      if (node != null && (node.hasDerivedText() || node.hasKind(EntryKind.WORD_CHANGE))) {
        return true;
      }
    }
    return false;
  }

  private NodeSource replayAllSteps(TextHead head) {
    NodeReplay replay = new NodeReplay(sites, sourceIds, true);
    for (int index : listCoveredEdits(head, 0)) {
      EditDecoder.inspect(edits.get(index).edit, sites, replay);
      replay.finishEdit();
    }
    return replay.getNodes();
  }

  /** Returns the length of the prefix of {@code indexes} that passes {@code isInPrefix}. */
  private static int countPrefix(IntList indexes, IntPredicate isInPrefix) {
    int low = 0;
    int high = indexes.size();
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (isInPrefix.test(indexes.getInt(middle))) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }
}
