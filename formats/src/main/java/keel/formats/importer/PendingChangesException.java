package keel.formats.importer;

/** The source has tracked changes, and {@link ImportOptions#trackedChanges} is null. */
public final class PendingChangesException extends ImportException {
  public PendingChangesException(String summary) {
    super(summary);
  }
}
