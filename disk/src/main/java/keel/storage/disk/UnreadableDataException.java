package keel.storage.disk;

import java.io.IOException;

/** The medium could not deliver a part of an open file. */
public final class UnreadableDataException extends IOException {
  public UnreadableDataException(String fileName, long offset, IOException cause) {
    super(fileName + " is unreadable at offset " + offset + " (" + cause.getMessage() + ")", cause);
  }
}
