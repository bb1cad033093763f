package keel.storage.disk;

import java.io.IOException;

/** A file could not be created or extended for lack of space. */
public final class DiskFullException extends IOException {
  public DiskFullException(IOException cause) {
    super(cause.getMessage(), cause);
  }
}
