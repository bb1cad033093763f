package keel.storage.transfer;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import keel.core.ByteReader;
import keel.core.ByteWriter;
import keel.core.Edit;
import keel.core.document.Document;
import keel.storage.CompositionPolicy;
import keel.storage.StoredEdits;
import keel.storage.file.Compression;
import keel.storage.file.Encodings;
import keel.storage.file.Failures;
import keel.storage.table.RecordTable;
import keel.storage.table.TableStore;

/**
 * The latest edits of a checkpoint, which travel with it. Without them, a joiner could give a peer
 * that lacks one of them only its whole state. They are also the edits that the source alone may
 * hold, and on which the joiner's own edits depend if it must join again.
 *
 * @param edits end with those of {@code store}, or later ones, and have no gap
 * @param maxBytes bounds the uncompressed size
 */
public record RecentHistory(TableStore store, StoredEdits edits, long maxBytes) {
  /** About a shift of the whole yard. */
  private static final int MAX_BYTES = 4 << 20;

  private static final int STATE_BYTES_PER_HISTORY_BYTE = 4;

  /** Bounds the history by a share of the state's size, so that it adds little to a join. */
  public RecentHistory(TableStore store, StoredEdits edits, CompositionPolicy policy) {
    this(
        store,
        edits,
        Math.clamp(
            (store.listTables().stream().mapToLong(RecordTable::getSize).sum()
                    - policy.getLargeEditBytes())
                / STATE_BYTES_PER_HISTORY_BYTE,
            policy.minJoinHistoryBytes(),
            MAX_BYTES));
  }

  static List<Edit> decodeEdits(byte[] body) {
    List<Edit> decoded = new ArrayList<>();
    if (body.length > 0) {
      Encodings.readEdits(new ByteReader(Compression.decompress(body)), decoded);
    }
    return decoded;
  }

  /** Runs on a worker. */
  byte[] encodeEdits() {
    List<Edit> selected = selectEdits();
    ByteWriter writer = new ByteWriter(Encodings.estimateFieldBytes(selected));
    selected.forEach(edit -> Encodings.writeField(writer, edit.bytes()));
    return selected.isEmpty() ? new byte[0] : Compression.compress(writer.toByteArray());
  }

  private List<Edit> selectEdits() {
    Document state = Document.open(store, 0, new SplittableRandom(0));
    // Every peer has the edits that created the manual.
    long creatingSite = state.getRootId().site();
    List<Edit> selected = new ArrayList<>();
    long[] byteCount = {0};
    Predicate<Edit> addEdit =
        edit -> {
          if (!state.getVersion().contains(edit.getId())) {
            return true;
          }
          byteCount[0] += edit.bytes().length;
          return byteCount[0] <= maxBytes && edit.site() != creatingSite && selected.add(edit);
        };
    synchronized (edits) {
      // The edits after a damaged block are enough, and the disk's monitor starts its repair.
      Failures.findDamage(() -> edits.forEachEditBackward(null, addEdit));
    }
    return selected.reversed();
  }
}
