package keel.core.history;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import keel.core.state.Entry;
import keel.core.state.StepSink;

/**
 * Passes the steps of many edits to a replay that nobody reads before {@link #finishEdits}. It
 * holds back the new entries that change no tree, so a node's array is not copied for each of them.
 */
final class BatchedReplay implements StepSink {
  private final NodeReplay replay;
  private final Long2ObjectMap<Long2ObjectMap<Entry>> entriesByNode =
      new Long2ObjectLinkedOpenHashMap<>();

  BatchedReplay(NodeReplay replay) {
    this.replay = replay;
  }

  void finishEdits() {
    entriesByNode.forEach((node, entries) -> replay.insertEntries(node, entries.values()));
    entriesByNode.clear();
    replay.finishEdit();
  }

  @Override
  public void createNode(
      Entry.Placement initial, String type, long childFamily, long textFamily, String text) {
    replay.createNode(initial, type, childFamily, textFamily, text);
  }

  @Override
  public void insertEntry(long node, Entry entry) {
    if (entry.kind().changesTree()) {
      replay.insertEntry(node, entry);
    } else {
      entriesByNode
          .computeIfAbsent(node, _ -> new Long2ObjectLinkedOpenHashMap<>())
          .put(entry.id(), entry);
    }
  }

  @Override
  public void removeEntry(long node, long entryId) {
    Long2ObjectMap<Entry> entries = entriesByNode.get(node);
    if (entries == null || entries.remove(entryId) == null) {
      replay.removeEntry(node, entryId);
    }
  }

  @Override
  public void insertText(long family, int[] key, String characters, long copy) {
    replay.insertText(family, key, characters, copy);
  }

  @Override
  public void removeText(long family, int siteIndex, int offset, int length, long copy) {
    replay.removeText(family, siteIndex, offset, length, copy);
  }
}
