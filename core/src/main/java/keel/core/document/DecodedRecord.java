package keel.core.document;

import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.Set;
import keel.core.Mark;
import keel.core.codec.NodeEncoder;
import keel.core.state.Entry;
import keel.core.state.EntryKind;
import keel.core.state.HiddenSide;
import keel.core.state.Node;
import keel.core.state.SymbolTable;
import keel.core.state.Text;
import org.jspecify.annotations.Nullable;

/**
 * A saved contended paragraph that is encoded only on demand. A document shares it with its forks
 * and snapshots, each of which would otherwise encode and decode all its entries. Thread-safe.
 */
final class DecodedRecord {
  /** A record with fewer elements is encoded in less than a millisecond. */
  static final int MIN_ELEMENT_COUNT = 1024;

  private static final long MERGE_KIND_MASK =
      EntryKind.TOMBSTONE.getMask()
          | EntryKind.TEXT_GAP.getMask()
          | EntryKind.TEXT_SIDE.getMask()
          | EntryKind.TEXT_MERGE.getMask();

  final int elementCount;

  /** No thread reads it but to copy it. */
  private final Node node;

  private final Set<Entry.TextSides> sideEntries =
      Collections.newSetFromMap(new IdentityHashMap<>());
  private volatile byte @Nullable [] bytes;

  /**
   * Adds the symbols of the sides to {@code symbols}, which has those of the {@code previous}
   * record of the node; {@link #encodeStub} adds all others.
   */
  DecodedRecord(
      Node source, int elementCount, SymbolTable symbols, @Nullable DecodedRecord previous) {
    this.elementCount = elementCount;
    node = copyStoredFields(source, source.getEntries());
    for (Entry.TextSides entry : source.<Entry.TextSides>getList(EntryKind.TEXT_SIDE)) {
      sideEntries.add(entry);
      if (previous != null && previous.sideEntries.contains(entry)) {
        continue;
      }
      for (HiddenSide side : entry.sides()) {
        for (Mark mark : side.marks()) {
          symbols.intern(mark.type());
          mark.attributes().keySet().forEach(symbols::intern);
        }
      }
    }
  }

  /** Returns the number of entries, sides and merged tombstones; 0 for an uncontended node. */
  static int countElements(Node node) {
    if (!(node.hasKind(EntryKind.TEXT_SIDE) || node.hasKind(EntryKind.TEXT_MERGE))
        || node.getChildCount() > 0
        || !node.getInheritedEntries().isEmpty()) {
      return 0;
    }
    int count = node.getEntries().length;
    for (Entry.TextSides entry : node.<Entry.TextSides>getList(EntryKind.TEXT_SIDE)) {
      count += entry.sides().size();
    }
    for (Entry.TextMerge merge : node.<Entry.TextMerge>getList(EntryKind.TEXT_MERGE)) {
      count += merge.tombstones().size();
    }
    return count;
  }

  Node createNode() {
    return copyStoredFields(node, node.getEntries());
  }

  /** Returns a valid record without the entries and contexts that only a text merge reads. */
  byte[] encodeStub(NodeEncoder encoder) {
    return encoder.encode(
        copyStoredFields(
            node,
            Arrays.stream(node.getEntries())
                .filter(entry -> (entry.kind().getMask() & MERGE_KIND_MASK) == 0)
                .map(DecodedRecord::removeHeadContext)
                .toArray(Entry[]::new)));
  }

  private static Entry removeHeadContext(Entry entry) {
    return entry instanceof Entry.TextHead head
        ? new Entry.TextHead(head.id(), head.timestamp(), LongArrays.EMPTY_ARRAY)
        : entry;
  }

  /** Every {@code encoder} gives the same bytes, as its table has all symbols of the node. */
  byte[] encodeRecord(NodeEncoder encoder) {
    byte[] record = bytes;
    if (record == null) {
      record = encoder.encode(createNode());
      bytes = record;
    }
    return record;
  }

  /** Unlike {@link Node#copy}, it shares nothing that is derived on demand. */
  private static Node copyStoredFields(Node node, Entry[] entries) {
    Text text =
        node.text.isInitial()
            ? Text.createInitial(node.text.getCharacters())
            : Text.fromRuns(node.text.getCharacters(), node.text.getRuns());
    Node copy =
        new Node(
            node.id, node.type, node.childFamily, node.textFamily, entries, node.placement, text);
    copy.state = node.state;
    copy.isListed = node.isListed;
    copy.isPinned = node.isPinned;
    copy.mayHaveLateEdit = node.mayHaveLateEdit;
    return copy;
  }
}
