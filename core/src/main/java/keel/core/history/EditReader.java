package keel.core.history;

import java.util.List;
import java.util.function.Consumer;
import keel.core.Edit;
import keel.core.Id;

/** Reads the stored edits of some nodes. */
@FunctionalInterface
public interface EditReader {
  /** Reports, in causal order, at least each stored edit that names one of {@code nodes}. */
  void forEachEdit(List<Id> nodes, Consumer<Edit> consumer);
}
