package keel.peer;

import java.io.IOException;
import keel.storage.StorageException;

/** Reports that a peer has stopped because a file is damaged. The next start repairs it. */
public final class RepairNeededException extends IOException {
  private final boolean isOnline;

  RepairNeededException(StorageException cause, boolean isOnline) {
    super(cause.getMessage(), cause);
    this.isOnline = isOnline;
  }

  /** Returns false if the peer was set to work offline. */
  public boolean isOnline() {
    return isOnline;
  }
}
