package keel.storage.checkpoint;

import java.io.IOException;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import keel.core.Edit;
import keel.core.Version;
import keel.core.codec.EncodedComposition;
import keel.core.document.Document;
import keel.core.document.DocumentSnapshot;
import keel.storage.disk.Disk;
import keel.storage.table.RecordTable;
import keel.storage.table.TableStore;

/** Applies edits to a store and writes the result as new tables, in a bounded heap. One use. */
public final class TableReplay {
  private static final int MAX_CHANGED_NODE_COUNT = 30_000;

  private final Disk disk;
  private final CheckpointWriter writer;
  private final TableStore base;
  private final Document document;
  private TableStore store;

  /** The files of {@code base} are only read. */
  public TableReplay(Disk disk, AtomicLong fileNumbers, TableStore base) {
    this.disk = disk;
    this.base = base;
    writer = new CheckpointWriter(disk, fileNumbers);
    document = Document.openForEditing(base, 0, new SplittableRandom(0));
    store = base;
  }

  public Version getVersion() {
    return document.getVersion();
  }

  /** As {@link Document#integrate}. */
  public void applyEdits(List<Edit> edits) throws IOException {
    document.integrate(edits);
    if (document.getChangedNodeCount() > MAX_CHANGED_NODE_COUNT) {
      writeTables();
    }
  }

  /** As {@link Document#merge}. */
  public void mergeComposition(EncodedComposition composition) {
    document.merge(composition);
  }

  /** Returns a store with every edit so far, and deletes the tables that it has replaced. */
  public TableStore writeTables() throws IOException {
    List<RecordTable> previous = store.listTables();
    DocumentSnapshot snapshot = document.createSnapshot();
    store = writer.writeNodes(store, snapshot);
    document.installCheckpoint(snapshot, store);
    CheckpointWriter.deleteObsoleteTables(
        disk, previous, TableStore.concatenate(store.listTables(), base.listTables()));
    return store;
  }
}
