package keel.core.history;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import keel.core.Edit;
import keel.core.Id;
import keel.core.codec.EditDecoder;
import keel.core.state.Entry;
import keel.core.state.EntryKind;
import keel.core.state.SiteTable;
import keel.core.state.StepSink;
import keel.core.text.Patch;

/** The steps of one edit on the texts of the nodes {@code sourceIds}. */
final class TextSteps implements StepSink {
  private static final Set<EntryKind> MERGE_KINDS =
      Set.of(
          EntryKind.TOMBSTONE,
          EntryKind.TEXT_GAP,
          EntryKind.TEXT_SIDE,
          EntryKind.TEXT_MERGE,
          EntryKind.MARK_TOMBSTONE);

  final Edit edit;
  final List<Entry.TextHead> heads = new ArrayList<>(1);
  final List<Patch.Item<Entry.TextSides>> sideEntries = new ArrayList<>(0);
  final LongList removedEntryIds = new LongArrayList();
  final long firstId;

  /** The steps without the entries that only a merge reads, which can be most of the bytes. */
  final List<Consumer<StepSink>> shownSteps = new ArrayList<>();

  boolean changesCharacters;
  boolean hasJoin;
  boolean insertsMark;

  private boolean hasMergeEntry;
  private final LongSet sourceIds;

  /** The sources, and the parts that this edit or an earlier one has split from them. */
  private final LongSet replayedIds;

  private TextSteps(Edit edit, long firstId, LongSet sourceIds, LongSet replayedIds) {
    this.replayedIds = replayedIds;
    this.firstId = firstId;
    this.edit = edit;
    this.sourceIds = sourceIds;
  }

  /** Adds the replayed nodes that {@code edit} creates to {@code replayedIds}. */
  static TextSteps decodeEdit(Edit edit, SiteTable sites, LongSet sourceIds, LongSet replayedIds) {
    TextSteps steps =
        new TextSteps(
            edit, sites.pack(new Id(edit.site(), edit.firstCounter())), sourceIds, replayedIds);
    EditDecoder.inspect(edit, sites, steps);
    return steps;
  }

  /** Returns false if the edit changes no replayed node. */
  boolean hasSteps() {
    return hasMergeEntry || !shownSteps.isEmpty();
  }

  @Override
  public void createNode(
      Entry.Placement initial, String type, long childFamily, long textFamily, String text) {
    if (sourceIds.contains(initial.id())
        || sourceIds.contains(childFamily)
        || sourceIds.contains(textFamily)) {
      replayedIds.add(initial.id());
      shownSteps.add(sink -> sink.createNode(initial, type, childFamily, textFamily, text));
    }
  }

  @Override
  public void insertEntry(long nodeId, Entry entry) {
    if (entry instanceof Entry.TextHead head && sourceIds.contains(nodeId)) {
      heads.add(head);
    } else if (entry instanceof Entry.TextSides sides && sourceIds.contains(nodeId)) {
      sideEntries.add(new Patch.Item<>(nodeId, sides));
    }
    hasMergeEntry |= MERGE_KINDS.contains(entry.kind()) && replayedIds.contains(nodeId);
    if (!MERGE_KINDS.contains(entry.kind())) {
      addShownStep(nodeId, sink -> sink.insertEntry(nodeId, entry));
    }
    insertsMark |= entry.kind() == EntryKind.MARK && sourceIds.contains(nodeId);
    hasJoin |= entry instanceof Entry.Join && sourceIds.contains(nodeId);
  }

  @Override
  public void removeEntry(long nodeId, long entryId) {
    addShownStep(nodeId, sink -> sink.removeEntry(nodeId, entryId));
    if (sourceIds.contains(nodeId)) {
      removedEntryIds.add(entryId);
    }
  }

  @Override
  public void insertText(long family, int[] key, String characters, long copy) {
    addShownStep(family, sink -> sink.insertText(family, key, characters, copy));
    changesCharacters |= sourceIds.contains(family);
  }

  @Override
  public void removeText(long family, int siteIndex, int offset, int length, long copy) {
    addShownStep(family, sink -> sink.removeText(family, siteIndex, offset, length, copy));
    changesCharacters |= sourceIds.contains(family);
  }

  private void addShownStep(long nodeId, Consumer<StepSink> step) {
    if (replayedIds.contains(nodeId)) {
      shownSteps.add(step);
    }
  }
}
