package keel.core.history;

import java.util.List;
import java.util.function.Consumer;
import keel.core.Edit;
import keel.core.Id;
import keel.core.Version;

/** Reads the stored edits of some nodes. */
@FunctionalInterface
public interface EditReader {
  /** Reports, in causal order, at least each stored edit that names one of {@code nodes}. */
  void forEachEdit(List<Id> nodes, Consumer<Edit> consumer);

  /**
   * As {@link #forEachEdit}, but may omit the edits of {@code version}. Returns false, and reports
   * nothing, if another edit is not stored, or if that would be no faster.
   */
  default boolean forEachEditSince(Version version, List<Id> nodes, Consumer<Edit> consumer) {
    return false;
  }
}
