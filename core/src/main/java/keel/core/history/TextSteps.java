package keel.core.history;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;
import keel.core.Edit;
import keel.core.codec.EditDecoder;
import keel.core.state.Entry;
import keel.core.state.EntryKind;
import keel.core.state.SiteTable;
import keel.core.state.StepSink;
import keel.core.text.Patch;

/** The steps of one edit on the texts of the nodes {@code sourceIds}. */
final class TextSteps implements StepSink {
  final Edit edit;
  final List<Entry.TextHead> heads = new ArrayList<>(1);
  final List<Patch.Item<Entry.TextSides>> sideEntries = new ArrayList<>(0);
  final LongList removedEntryIds = new LongArrayList();
  boolean changesCharacters;
  boolean hasJoin;
  boolean insertsMark;

  private final LongSet sourceIds;

  private TextSteps(Edit edit, LongSet sourceIds) {
    this.edit = edit;
    this.sourceIds = sourceIds;
  }

  static TextSteps decodeEdit(Edit edit, SiteTable sites, LongSet sourceIds) {
    TextSteps steps = new TextSteps(edit, sourceIds);
    EditDecoder.inspect(edit, sites, steps);
    return steps;
  }

  @Override
  public void createNode(
      Entry.Placement initial, String type, long childFamily, long textFamily, String text) {}

  @Override
  public void insertEntry(long nodeId, Entry entry) {
    if (entry instanceof Entry.TextHead head && sourceIds.contains(nodeId)) {
      heads.add(head);
    } else if (entry instanceof Entry.TextSides sides && sourceIds.contains(nodeId)) {
      sideEntries.add(new Patch.Item<>(nodeId, sides));
    }
    insertsMark |= entry.kind() == EntryKind.MARK && sourceIds.contains(nodeId);
    hasJoin |= entry instanceof Entry.Join && sourceIds.contains(nodeId);
  }

  @Override
  public void removeEntry(long nodeId, long entryId) {
    if (sourceIds.contains(nodeId)) {
      removedEntryIds.add(entryId);
    }
  }

  @Override
  public void insertText(long family, int[] key, String characters, long copy) {
    changesCharacters |= sourceIds.contains(family);
  }

  @Override
  public void removeText(long family, int siteIndex, int offset, int length, long copy) {
    changesCharacters |= sourceIds.contains(family);
  }
}
