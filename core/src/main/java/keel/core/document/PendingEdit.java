package keel.core.document;

import java.util.List;
import java.util.Objects;
import keel.core.Edit;
import keel.core.Id;
import keel.core.edit.EditBuilder;
import org.jspecify.annotations.Nullable;

/** A local edit that is applied tentatively. End it before any other use of its document. */
public abstract class PendingEdit {
  final EditBuilder builder;
  private @Nullable Edit edit;
  private byte[] inverses = {};

  PendingEdit(EditBuilder builder) {
    this.builder = builder;
  }

  public final Edit getEdit() {
    return Objects.requireNonNull(edit, "the edit is not built");
  }

  /** Returns the ids of the new nodes, in preorder. */
  public final List<Id> getCreated() {
    return builder.getCreatedNodes();
  }

  /**
   * Returns what an undo of the edit needs, for an {@link
   * keel.core.edit.context.UndoHistory.Store}.
   */
  public final byte[] getInverses() {
    return inverses;
  }

  /** Replaces the edit by {@link Edit#withRequestHash}. Call it at most once. */
  public final void setRequestHash(long requestHash) {
    edit = getEdit().withRequestHash(requestHash);
  }

  public abstract void commit();

  /** Returns the document to its state before the edit. */
  public abstract void abort();

  /** Encodes the operations that the builder has applied. */
  final void finishEdit(long wallClockMillis, String author) {
    edit = builder.finish(wallClockMillis, author);
    inverses = builder.encodeInverses();
  }
}
