package keel.peer.access;

import java.io.IOException;

/** A key, a revocation or an access file is unusable. The message is meant for the user. */
public final class AccessException extends IOException {
  private static final long serialVersionUID = 1;

  public AccessException(String message) {
    super(message);
  }
}
