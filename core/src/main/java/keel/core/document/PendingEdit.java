package keel.core.document;

import java.util.List;
import keel.core.Edit;
import keel.core.Id;

/** A local edit that is applied tentatively. End it before any other use of its document. */
public interface PendingEdit {
  Edit getEdit();

  /** Returns the ids of the new nodes, in preorder. */
  List<Id> getCreated();

  /** Returns what an undo of the edit needs, for an {@link keel.core.edit.UndoHistory.Store}. */
  byte[] getInverses();

  /** Replaces the edit by {@link Edit#withRequestHash}. Call it at most once. */
  void setRequestHash(long requestHash);

  void commit();

  /** Returns the document to its state before the edit. */
  void abort();
}
