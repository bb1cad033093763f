package keel.core.edit.context;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import keel.core.ByteReader;
import keel.core.Edit;
import keel.core.Id;
import keel.core.Operation;
import keel.core.Version;
import keel.core.codec.InverseDecoder;
import keel.core.state.Inverse;
import keel.core.state.SiteTable;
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
  private static final int MAX_AUTHOR_CHANGE_COUNT = 20_000;
  private static final int MAX_BYTES = 4 << 20;

  private final LinkedHashMap<Id, byte[]> edits = new LinkedHashMap<>();

  /** By site and first counter, each author who has taken over from another at this peer. */
  private final Map<Long, NavigableMap<Integer, String>> authors = new HashMap<>();

  private Store store = _ -> null;
  private long byteCount;

  public void setStore(Store newStore) {
    store = newStore;
  }

  /** Records an edit once it is committed. */
  public void addEdit(Edit edit, byte[] inverses) {
    setAuthor(new Id(edit.site(), edit.firstCounter()), edit.getStoredAuthor());
    addInverses(edit.getId(), inverses);
  }

  private void addInverses(Id id, byte[] inverses) {
    edits.put(id, inverses);
    byteCount += inverses.length;
    while (edits.size() > MAX_EDIT_COUNT || (byteCount > MAX_BYTES && edits.size() > 1)) {
      byteCount -= edits.pollFirstEntry().getValue().length;
    }
  }

  /** Takes over the edits and the store of {@code other}. */
  public void addAll(UndoHistory other) {
    other.edits.forEach(this::addInverses);
    authors.putAll(other.authors);
    store = other.store;
  }

  /** Records that {@code author} spends the ids of a site from {@code firstId} on. */
  private void setAuthor(Id firstId, String author) {
    if (!author.equals(findAuthor(firstId))) {
      NavigableMap<Integer, String> changes =
          authors.computeIfAbsent(firstId.site(), _ -> new TreeMap<>());
      changes.put(firstId.counter(), author);
      if (changes.size() > MAX_AUTHOR_CHANGE_COUNT) {
        changes.pollFirstEntry();
      }
    }
  }

  /** Returns who has spent {@code id}, or null if that was not recently and in this process. */
  public @Nullable String findAuthor(Id id) {
    NavigableMap<Integer, String> changes = authors.get(id.site());
    Map.Entry<Integer, String> change = changes == null ? null : changes.floorEntry(id.counter());
    return change == null ? null : change.getValue();
  }

  /** Returns how many ids the edit {@code id} has spent, or 1 if its inverses are not kept. */
  public int countIds(Id id, SiteTable sites) {
    byte[] inverses = findInverses(id);
    return inverses == null ? 1 : InverseDecoder.decodeIdCount(inverses, sites);
  }

  /** Returns whether one of {@code operations} undoes or reverts the edit that spent {@code id}. */
  public boolean isUndoneBy(List<Operation> operations, Id id, SiteTable sites) {
    return operations.stream()
        .anyMatch(
            operation ->
                switch (operation) {
                  case Operation.Undo(Id edit) -> createIdTest(edit, sites).test(id);
                  case Operation.Revert revert -> revert.isReverted().test(id);
                  default -> false;
                });
  }

  private Predicate<Id> createIdTest(Id edit, SiteTable sites) {
    int firstCounter = edit.counter() - countIds(edit, sites) + 1;
    return id ->
        id.site() == edit.site() && firstCounter <= id.counter() && id.counter() <= edit.counter();
  }

  /** They are stored with the inverses, so a repeated request gets the same reply. */
  public List<Id> listSkippedNodes(Id id, SiteTable sites) {
    byte[] inverses = findInverses(id);
    return inverses == null
        ? List.of()
        : InverseDecoder.decode(inverses, sites).stream()
            .filter(Inverse.Skipped.class::isInstance)
            .map(skipped -> sites.unpack(skipped.node()))
            .toList();
  }

  /**
   * Returns {@code operation}, unless it undoes at least {@code minCount} changes. It then returns
   * the equivalent revert, which needs no history and so can be built on a fork.
   */
  public Operation expandLargeUndo(
      Operation operation, Version version, SiteTable sites, int minCount) {
    if (operation instanceof Operation.Undo(Id edit) && version.contains(edit)) {
      byte[] inverses = findInverses(edit);
      int count = inverses == null ? 0 : new ByteReader(inverses).readCount();
      if (inverses != null && count >= minCount) {
        return new Operation.Revert(
            inverses, List.of(count), List.of(edit), createIdTest(edit, sites));
      }
    }
    return operation;
  }

  public boolean hasInverses(Id id) {
    return findInverses(id) != null;
  }

  public byte @Nullable [] findInverses(Id id) {
    byte[] inverses = edits.get(id);
    return inverses != null ? inverses : store.findInverses(id);
  }
}
