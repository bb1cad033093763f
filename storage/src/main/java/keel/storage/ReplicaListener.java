package keel.storage;

import java.util.List;
import keel.core.Edit;

/** Observes a replica on its owner thread. A callback's exception is rethrown by a later task. */
public interface ReplicaListener {
  /**
   * Reports edits that have just entered {@link Replica#getSendableVersion}: remote edits from
   * within {@link Replica#appendRemoteEdits}, and local edits once they are durable. The order over
   * all calls is causal. Local edits are reported before their futures complete.
   */
  default void onEditsSendable(List<Edit> edits, boolean isLocal) {}

  /**
   * Reports that the versions have advanced without {@link #onEditsSendable} or a change listener:
   * by a composition, or by a checkpoint, which also replaces {@link Replica#getDocument}.
   */
  default void onDocumentReplaced() {}

  /**
   * Reports that remote edits refused with {@link keel.core.ArchiveUnavailableException} should be
   * retried: the memory area has arrived, or a checkpoint installation has ended.
   */
  default void onRemoteEditsUnblocked() {}

  /** Reports a local edit, a client's or the replica's own, that is shown but not yet durable. */
  default void onLocalEditApplied(Edit edit) {}

  /** Reports that salvaged edits, which no other peer may hold, have been applied. */
  default void onEditsSalvaged() {}

  /**
   * Reports, once, that a file is damaged. Close the replica and call {@link
   * DataDirectory#openOrRepair}. Until then, reads of the damaged part fail.
   */
  default void onDamageFound(StorageException cause) {}

  /** Reports a failure of background work, which will be retried. Nothing is lost. */
  default void onMaintenanceFailed(StorageException cause) {}

  /** Reports, once, that the log cannot be made durable. The process should exit. */
  default void onFailed(StorageException cause) {}
}
