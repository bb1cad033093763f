package keel.formats.importer;

/** What an import does with all the pending tracked changes of a Word document. */
public enum TrackedChanges {
  ACCEPT,
  REJECT
}
