package keel.core.state;

import keel.core.Version;

/**
 * Receives the steps of an edit, without their indexes: an index is the rank of the step's entry in
 * the receiver's list, so it need not be sent. A step on characters covers a run of them.
 */
public interface StepSink {
  /** Creates the node {@code initial.id()} with its initial placement and initial text. */
  void createNode(
      Entry.Placement initial, String type, long childFamily, long textFamily, String text);

  void insertEntry(long node, Entry entry);

  void removeEntry(long node, long entryId);

  /** Inserts {@code copy} of a run of characters whose first key is {@code key}. */
  void insertText(long family, int[] key, String characters, long copy);

  /** Removes {@code copy} of the run of characters that a site numbered from {@code offset}. */
  void removeText(long family, int siteIndex, int offset, int length, long copy);

  /** Receives the version that the edit releases. It changes no node, so compositions omit it. */
  default void recordVersion(Version version) {}

  /** Receives the compressed {@link keel.core.ReleasedContent} of that release. */
  default void recordContent(byte[] content) {}

  /** Receives a node that the edit, an undo or a revert, has left alone. */
  default void recordSkipped(long node) {}
}
