package keel.storage.disk;

import java.io.IOException;

/** Another program kept a file open until the timeout. The operation has changed nothing. */
public final class FileInUseException extends IOException {
  FileInUseException(IOException cause) {
    super(
        cause.getMessage()
            + "; if a virus scanner or a backup program holds the file, exclude the data directory from it",
        cause);
  }
}
