package keel.storage.past;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import keel.core.DocumentView;
import keel.core.MergeRules;
import keel.core.Release;
import keel.core.ReleasedContent;
import keel.core.document.Document;
import keel.core.document.DocumentSnapshot;
import keel.core.view.ConflictCache;
import keel.storage.table.RecordTable;
import keel.storage.table.TableStore;
import org.jspecify.annotations.Nullable;

/** The manual at one version. Thread-safe, and readable even after its files are deleted. */
public final class PastState {
  private final Document document;
  private final List<RecordTable> tables;
  private volatile Map<Function<DocumentView, ?>, Object> indexes = new ConcurrentHashMap<>();
  private MergeRules rules = MergeRules.CURRENT;
  private @Nullable ReleasedContent content;
  private ConflictCache releaseConflicts = new ConflictCache();

  PastState(Document document, TableStore store) {
    this.document = document;
    tables = store.listTables();
  }

  /** Returns a view for one thread. */
  public synchronized DocumentSnapshot createSnapshot() {
    DocumentSnapshot snapshot = document.createSnapshot();
    snapshot.setRules(rules);
    snapshot.setReleasedContent(content);
    snapshot.shareReleaseConflicts(releaseConflicts);
    return snapshot;
  }

  /** Makes this state show {@code release}, and returns whether it has that one's content. */
  public synchronized boolean selectRelease(Release release, History history) {
    rules = release.rules();
    if (content == null && rules.compareTo(MergeRules.FORMAT_4) >= 0) {
      content = history.findContent(release);
      if (content != null) {
        indexes = new ConcurrentHashMap<>();
        releaseConflicts = new ConflictCache();
      }
    }
    return content != null;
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
