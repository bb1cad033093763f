package keel.core.codec;

/** The columns of an {@link EncodedComposition}, in their stored order. Each holds one field. */
enum CompositionColumn {
  HEADER,
  /** For each node, its distance from the previous one, or 0 and its site and counter. */
  NODES,
  /** For each node, whether it is created, and the number of its steps of each type. */
  STEP_COUNTS,
  ENTRY_KINDS,
  /** For each id, whether it is absent, near a recent id and how near, or spelled out. */
  ENTRY_IDS,
  KEY_IDS,
  OTHER_IDS,
  /** With the next two, the ids that are spelled out. */
  SITES,
  COUNTER_LOW_BYTES,
  COUNTER_HIGH_BITS,
  SEGMENT_TAGS,
  INITIAL_OFFSETS,
  MILLISECONDS,
  MICROSECONDS,
  SYMBOLS,
  LENGTHS,
  CONTENT,
  /** Whatever else {@link EntryEncoder} writes, so a new kind of entry needs no change here. */
  OTHER_FIELDS;

  static final int COUNT = values().length;
}
