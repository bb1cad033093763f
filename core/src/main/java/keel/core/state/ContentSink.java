package keel.core.state;

/**
 * Receives the steps of a <i>content edit</i>: one that changes nothing but the text, word changes
 * and label of one existing node.
 */
public interface ContentSink extends StepSink {
  /** Discards the steps, so that decoding only validates the edit. */
  ContentSink DISCARD =
      new ContentSink() {
        @Override
        public void insertEntry(long node, Entry entry) {}

        @Override
        public void removeEntry(long node, long entryId) {}

        @Override
        public void insertText(long family, int[] key, String characters, long copy) {}

        @Override
        public void removeText(long family, int siteIndex, int offset, int length, long copy) {}
      };

  @Override
  default void createNode(
      Entry.Placement initial, String type, long childFamily, long textFamily, String text) {
    throw new IllegalStateException("a content edit creates no node");
  }
}
