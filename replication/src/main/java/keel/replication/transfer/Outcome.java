package keel.replication.transfer;

/** How a transfer has ended. Ordinals are sent on the wire. */
public enum Outcome {
  /** The source has sent all its parts. */
  COMPLETE,
  /** The source may serve the request a little later. */
  BUSY,
  /** The source does not store what was requested, or cannot read it. */
  UNAVAILABLE,
  /** The link has closed or stalled, or the receiver has cancelled the transfer. */
  INTERRUPTED
}
