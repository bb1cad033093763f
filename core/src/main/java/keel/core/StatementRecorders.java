package keel.core;

/** Tells which devices have recorded the signed statements of a manual. Thread-safe. */
@FunctionalInterface
public interface StatementRecorders {
  /**
   * Returns whether {@code site}, or an earlier site of its device, has recorded the encoded {@code
   * statement}.
   */
  boolean hasRecorded(long site, String statement);
}
