package keel.formats.jsonl;

/** The nodes that an export holds. The lower-case name is the name in the public interfaces. */
public enum ExportScope {
  /** The visible nodes. */
  MANUAL,
  /** The visible nodes, then the memory area. */
  ALL
}
