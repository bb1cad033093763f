package keel.storage;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import keel.core.Difference;
import keel.core.Edit;
import keel.core.Id;
import keel.core.Version;
import keel.core.history.EditReader;
import org.jspecify.annotations.Nullable;

/**
 * Looks edits up by id, node or version, in the log and the edit archive as they were at one
 * moment. Methods read the disk, so call them on a worker, and on one at a time.
 */
public interface StoredEdits {
  /** Returns, for each of {@code ids}, the edit whose counters include it, if that is stored. */
  Map<Id, Edit> findEdits(Collection<Id> ids);

  /**
   * Reports, once each and in causal order, at least the edits that name one of {@code nodes}.
   * Edits before a gap are left out, so that none is missing after the first that is reported. Some
   * edits may be newer than this object.
   */
  void forEachEditOfNodes(List<Id> nodes, Consumer<Edit> consumer);

  /** As {@link #forEachEditOfNodes}, but reports the edits before the first gap. */
  void forEachEditBeforeGaps(List<Id> nodes, Consumer<Edit> consumer);

  /** As {@link #forEachEditOfNodes}, but leaves out only the edits in the gaps. */
  void forEachEditAcrossGaps(List<Id> nodes, Consumer<Edit> consumer);

  /** Returns a reader of the edits that {@link #forEachEditAcrossGaps} reports. */
  default EditReader createEditReader() {
    return this::forEachEditAcrossGaps;
  }

  /**
   * Reports the stored edits in reverse causal order while {@code consumer} returns true.
   *
   * @param start the id of the first edit to report, or null for the last stored one
   */
  void forEachEditBackward(@Nullable Id start, Predicate<Edit> consumer);

  /**
   * Returns whether no edit that is in {@code to} and not in {@code from} is in a gap. Does no I/O.
   */
  default boolean hasEdits(Version from, Version to) {
    return countMissingCounters(from, to) == 0;
  }

  /** Returns how many counters in {@code to} and not in {@code from} are in a gap. Does no I/O. */
  long countMissingCounters(Version from, Version to);

  /**
   * Reports the edits that are in {@code to} and not in {@code from}, in causal order.
   *
   * @throws StorageException with {@code HISTORY_UNAVAILABLE} if one of them is not stored
   */
  void forEachEdit(Version from, Version to, Consumer<Edit> consumer);

  /**
   * Returns whether each edit that is in {@code to} and not in {@code from} is stored, or is in a
   * received composition whose range and dependencies end within {@code to}.
   */
  default boolean hasDifferences(Version from, Version to) {
    return hasEdits(from, to);
  }

  /** As {@link #forEachEdit}, with compositions in place of gaps; see {@link #hasDifferences}. */
  default void forEachDifference(Version from, Version to, Consumer<Difference> consumer) {
    forEachEdit(from, to, edit -> consumer.accept(new Difference.Edits(List.of(edit))));
  }
}
