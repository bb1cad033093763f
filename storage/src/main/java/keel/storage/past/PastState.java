package keel.storage.past;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import keel.core.DocumentView;
import keel.core.MergeRules;
import keel.core.document.Document;
import keel.core.document.DocumentSnapshot;
import keel.storage.table.RecordTable;
import keel.storage.table.TableStore;

/** The manual at one version. Thread-safe, and readable even after its files are deleted. */
public final class PastState {
  private final Document document;
  private final List<RecordTable> tables;
  private final Map<Function<DocumentView, ?>, Object> indexes = new ConcurrentHashMap<>();
  private MergeRules rules = MergeRules.CURRENT;

  PastState(Document document, TableStore store) {
    this.document = document;
    tables = store.listTables();
  }

  /** Returns a view for one thread. */
  public synchronized DocumentSnapshot createSnapshot() {
    DocumentSnapshot snapshot = document.createSnapshot();
    snapshot.setRules(rules);
    return snapshot;
  }

  /** Sets the rules of the release that this state belongs to. */
  public synchronized void setRules(MergeRules rules) {
    this.rules = rules;
  }

  /** Returns what the constant {@code builder} makes of this state. It runs once. */
  @SuppressWarnings("unchecked") // Each value is the result of its key.
  public <T> T getIndex(Function<DocumentView, T> builder) {
    return (T) indexes.computeIfAbsent(builder, _ -> builder.apply(createSnapshot()));
  }

  void runMaintenance() {
    tables.forEach(RecordTable::expireChecks);
    tables.forEach(RecordTable::limitResidentPages);
  }

  void closeDescriptors() {
    StateFiles.closeDescriptors(tables);
  }
}
