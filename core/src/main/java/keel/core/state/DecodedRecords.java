package keel.core.state;

import java.util.Map;
import java.util.WeakHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The immutable parts of the latest large records, which a document shares with its forks and
 * snapshots. Each of those would otherwise decode megabytes for a contended paragraph. Thread-safe.
 */
public final class DecodedRecords {
  /** A smaller record is decoded in less than a millisecond. */
  private static final int MIN_RECORD_BYTES = 32 << 10;

  private static final int MAX_RECORD_COUNT = 8;

  /** By the identity of the record. No thread reads these nodes but to copy them. */
  @SuppressWarnings("UndefinedEquals")
  private final Map<byte[], Node> nodesByRecord = new WeakHashMap<>(0);

  /**
   * Says that {@code record}, which is never modified, encodes the present state of {@code node}.
   */
  public void addRecord(byte[] record, Node node) {
    if (record.length >= MIN_RECORD_BYTES
        && node.hasKind(EntryKind.TEXT_HEAD)
        && node.getChildCount() == 0
        && node.getInheritedEntries().isEmpty()) {
      Node copy = copyStoredFields(node);
      synchronized (this) {
        nodesByRecord.values().removeIf(older -> older.id == node.id);
        if (nodesByRecord.size() >= MAX_RECORD_COUNT) {
          nodesByRecord.clear();
        }
        nodesByRecord.put(record, copy);
      }
    }
  }

  /** Returns a new object for the node that all of {@code record} encodes, or null. */
  public @Nullable Node findNode(byte[] record) {
    if (record.length < MIN_RECORD_BYTES) {
      return null;
    }
    synchronized (this) {
      Node node = nodesByRecord.get(record);
      return node == null ? null : copyStoredFields(node);
    }
  }

  /** Unlike {@link Node#copy}, it shares nothing that is derived on demand. */
  private static Node copyStoredFields(Node node) {
    Text text =
        node.text.isInitial()
            ? Text.createInitial(node.text.getCharacters())
            : Text.fromRuns(node.text.getCharacters(), node.text.getRuns());
    Node copy =
        new Node(
            node.id,
            node.type,
            node.childFamily,
            node.textFamily,
            node.getEntries(),
            node.placement,
            text);
    copy.state = node.state;
    copy.isListed = node.isListed;
    copy.isPinned = node.isPinned;
    copy.mayHaveLateEdit = node.mayHaveLateEdit;
    return copy;
  }
}
