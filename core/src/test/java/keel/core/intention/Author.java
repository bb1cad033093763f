package keel.core.intention;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import keel.core.MemoryNodeStore;
import keel.core.document.Document;

/** One engineer with a peer of their own. {@link History} changes it. */
final class Author {
  final String name;
  final Document document;
  final long clockSkewMillis;
  final BitSet actions = new BitSet();

  /** The author's actions that are not undone, oldest first. */
  final List<Action> undoStack = new ArrayList<>();

  View view;

  Author(String name, int deviceId, long site, long clockSkewMillis) {
    this.name = name;
    this.clockSkewMillis = clockSkewMillis;
    document = Document.open(MemoryNodeStore.EMPTY, deviceId, () -> site << 1);
  }
}
