package keel.core.document;

import java.util.List;
import keel.core.Edit;
import keel.core.TreeChange;

/** Receives the executed form of each edit, in the order in which the document shows the edits. */
public interface ChangeListener {
  /** Called once {@code edit} is committed. May read the document, but not change it. */
  void onEdit(Edit edit, List<TreeChange> changes);

  /**
   * An edit that certainly has more changes than this is passed to {@link #onOverflow} instead. So
   * is the rest of a group of edits whose text merges cost as much.
   */
  default int getMaxChangeCount() {
    return Integer.MAX_VALUE;
  }

  /**
   * Called before the executed form of a remote edit repeats the merge of a text, or resolves its
   * joins. That takes far longer than the edit itself, and ends with {@link #onEdit}.
   */
  default void onTextMergeStarted() {}

  /** Called once {@code edit} is committed, if its executed form was not computed. */
  default void onOverflow(Edit edit) {}
}
