package keel.replication.holding;

/** Identifies one of the plain copies of a data directory, which share a device key. */
record CopyKey(long deviceKey, long copyId) {
  /** The {@code copyId} of a receipt that format 3 stored. */
  static final long UNKNOWN_COPY_ID = 0;
}
