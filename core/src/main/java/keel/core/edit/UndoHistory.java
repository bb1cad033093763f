package keel.core.edit;

import java.util.LinkedHashMap;
import keel.core.Id;
import org.jspecify.annotations.Nullable;

/**
 * The encoded inverses of local edits: the most recent on the heap, and others in a {@link Store}.
 * They do not depend on a site table, so the history can pass to another document of the manual.
 */
public final class UndoHistory {
  /** Keeps inverses beyond the heap's limit and the end of the process. */
  public interface Store {
    byte @Nullable [] findInverses(Id edit);
  }

  private static final int MAX_EDIT_COUNT = 2000;
  private static final int MAX_BYTES = 4 << 20;

  private final LinkedHashMap<Id, byte[]> edits = new LinkedHashMap<>();
  private Store store = _ -> null;
  private long byteCount;

  public void setStore(Store newStore) {
    store = newStore;
  }

  /** Records an edit once it is committed. */
  public void addEdit(Id id, byte[] inverses) {
    edits.put(id, inverses);
    byteCount += inverses.length;
    while (edits.size() > MAX_EDIT_COUNT || (byteCount > MAX_BYTES && edits.size() > 1)) {
      byteCount -= edits.pollFirstEntry().getValue().length;
    }
  }

  /** Takes over the edits and the store of {@code other}. */
  public void addAll(UndoHistory other) {
    other.edits.forEach(this::addEdit);
    store = other.store;
  }

  byte @Nullable [] findInverses(Id id) {
    byte[] inverses = edits.get(id);
    return inverses != null ? inverses : store.findInverses(id);
  }
}
