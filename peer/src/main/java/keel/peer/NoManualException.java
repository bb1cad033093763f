package keel.peer;

import java.io.IOException;
import java.nio.file.Path;

/** Reports that a peer was started with neither a manual nor an invitation. */
public final class NoManualException extends IOException {
  NoManualException(Path dataDirectory) {
    super(dataDirectory + " holds no manual; create one with `keel init`, or join one with --join");
  }
}
