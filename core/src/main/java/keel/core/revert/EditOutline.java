package keel.core.revert;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.BitSet;
import keel.core.Edit;
import keel.core.codec.EditDecoder;
import keel.core.state.Entry;
import keel.core.state.NodeSource;
import keel.core.state.Run;
import keel.core.state.SiteTable;
import keel.core.state.StepSink;

/** What a revert needs to know of an edit before it replays the steps. */
final class EditOutline implements StepSink {
  /** The nodes whose inverses are recorded. */
  final LongSet selectedIds;

  /** The indexes of the steps that only stored the merge of a text, and so are nobody's change. */
  final BitSet mergeSteps = new BitSet();

  final Long2ObjectMap<Entry.TextHead> heads = new Long2ObjectOpenHashMap<>(1);

  /** For each step, the id that it has spent, or {@link Long#MAX_VALUE} for a removal. */
  private final LongArrayList spentIds = new LongArrayList();

  private final LongArrayList stepNodes = new LongArrayList();

  /** The selected nodes that the steps name. */
  private final LongSet olderIds = new LongOpenHashSet(2);

  private final LongSet createdIds = new LongOpenHashSet(0);

  /**
   * Format 2 stores the marks of a merge between its text and its sides. This is the index at which
   * they would start, or -1 after any other step.
   */
  private int firstMarkStep = -1;

  private EditOutline(LongSet selectedIds) {
    this.selectedIds = selectedIds;
  }

  static EditOutline read(Edit edit, SiteTable sites, LongSet selectedIds) {
    EditOutline outline = new EditOutline(selectedIds);
    EditDecoder.inspect(edit, sites, outline);
    return outline;
  }

  boolean namesNode() {
    return !olderIds.isEmpty() || !createdIds.isEmpty();
  }

  boolean canReplayOn(NodeSource nodes) {
    return olderIds.longStream().allMatch(id -> nodes.findNode(id) != null);
  }

  @Override
  public void createNode(
      Entry.Placement initial, String type, long childFamily, long textFamily, String text) {
    createdIds.add(initial.id());
    spentIds.add(initial.id());
    stepNodes.add(initial.id());
  }

  @Override
  public void insertEntry(long node, Entry entry) {
    if (entry instanceof Entry.TextMerge merge) {
      for (int index = spentIds.size() - 1;
          index >= 0 && spentIds.getLong(index) >= merge.firstId();
          index--) {
        if (stepNodes.getLong(index) == node) {
          mergeSteps.set(index);
        }
      }
    }
    if (entry instanceof Entry.TextHead head && selectedIds.contains(node)) {
      heads.put(node, head);
    }
    if (entry instanceof Entry.TextSides sides && !sides.isClosed() && firstMarkStep >= 0) {
      mergeSteps.set(firstMarkStep, spentIds.size());
    }
    int earlierMarkStep = entry instanceof Entry.Markup ? firstMarkStep : -1;
    addStep(node, entry.id());
    firstMarkStep = entry instanceof Entry.TextMerge ? spentIds.size() : earlierMarkStep;
  }

  @Override
  public void removeEntry(long node, long entryId) {
    boolean followsMerge = firstMarkStep == spentIds.size();
    addStep(node, Long.MAX_VALUE);
    firstMarkStep = followsMerge ? spentIds.size() : -1;
  }

  @Override
  public void insertText(long family, int[] key, String characters, long copy) {
    addStep(family, copy == Run.ORIGINAL ? Run.getNewestId(key, characters.length()) : copy);
  }

  @Override
  public void removeText(long family, int siteIndex, int offset, int length, long copy) {
    addStep(family, Long.MAX_VALUE);
  }

  private void addStep(long node, long spentId) {
    if (selectedIds.contains(node) && !createdIds.contains(node)) {
      olderIds.add(node);
    }
    spentIds.add(spentId);
    stepNodes.add(node);
    firstMarkStep = -1;
  }
}
