package keel.testkit.network;

import java.io.IOException;

/** The caller was too late for a step of a {@link ScheduledNetwork}. Later slots remain usable. */
public final class MissedSlotException extends IOException {
  private static final long serialVersionUID = 1;

  MissedSlotException(String message) {
    super(message);
  }
}
