package keel.core.state;

import keel.core.state.PersistentList.Location;

/** The immutable characters of a {@link TreeText}, in chunks that its versions share. */
final class Rope {
  /** The polynomial hash of a string, and 31 to the power of its length. */
  private record Hash(int value, int multiplier) {}

  private static final int MAX_CHUNK_LENGTH = 128;

  private static final PersistentList.Summarizer<String, Hash> HASHER =
      new PersistentList.Summarizer<>() {
        private final int[] multipliers = createMultipliers();

        @Override
        public Hash summarize(String chunk) {
          return new Hash(chunk.hashCode(), multipliers[chunk.length()]);
        }

        @Override
        public Hash combine(Hash left, Hash right) {
          return new Hash(
              left.value * right.multiplier + right.value, left.multiplier * right.multiplier);
        }
      };

  private final PersistentList<String> chunks;

  /** The chunk that was read last, as word boundaries are searched one character at a time. */
  private String recentChunk = "";

  private int recentOffset;

  Rope(String characters) {
    this(createChunks(characters));
  }

  private Rope(PersistentList<String> chunks) {
    this.chunks = chunks;
  }

  char charAt(int index) {
    if (index < recentOffset || index >= recentOffset + recentChunk.length()) {
      Location<String> location = chunks.findByOffset(index);
      recentChunk = location.element();
      recentOffset = location.offset();
    }
    return recentChunk.charAt(index - recentOffset);
  }

  String substring(int from, int to) {
    if (from >= recentOffset && to <= recentOffset + recentChunk.length()) {
      return recentChunk.substring(from - recentOffset, to - recentOffset);
    }
    if (from == to) {
      return "";
    }
    Location<String> first = chunks.findByOffset(from);
    String joined = joinChunks(first.index(), chunks.findByOffset(to - 1).index() + 1);
    return joined.substring(from - first.offset(), to - first.offset());
  }

  /** Returns the {@link String#hashCode} of the characters. */
  int hashCharacters() {
    return chunks.size == 0 ? 0 : chunks.getSummary(HASHER).value();
  }

  Rope replace(int from, int to, String replacement) {
    if (chunks.size == 0) {
      return new Rope(replacement);
    }
    // The rewritten chunks include the characters on both sides, so emptied ones do not remain.
    Location<String> first = chunks.findByOffset(Math.max(0, from - 1));
    Location<String> last = chunks.findByOffset(Math.min(chunks.weight - 1, to));
    String head = first.element().substring(0, from - first.offset());
    String tail = last.element().substring(to - last.offset());
    return new Rope(
        chunks.replace(
            first.index(), last.index() + 1, createChunks(head.concat(replacement).concat(tail))));
  }

  /** The range must not be empty. */
  Rope slice(int from, int to) {
    Location<String> first = chunks.findByOffset(from);
    Rope whole = new Rope(chunks.slice(first.index(), chunks.findByOffset(to - 1).index() + 1));
    return whole
        .replace(to - first.offset(), whole.chunks.weight, "")
        .replace(0, from - first.offset(), "");
  }

  private String joinChunks(int from, int to) {
    return String.join("", chunks.copyTo(from, to, new String[to - from], 0));
  }

  private static PersistentList<String> createChunks(String characters) {
    int count = Math.ceilDiv(characters.length(), MAX_CHUNK_LENGTH);
    String[] parts = new String[count];
    int start = 0;
    for (int index = 1; index <= count; index++) {
      int end = (int) ((long) characters.length() * index / count);
      parts[index - 1] = characters.substring(start, end);
      start = end;
    }
    return PersistentList.fromArray(parts, 0, count, String::length);
  }

  private static int[] createMultipliers() {
    int[] multipliers = new int[MAX_CHUNK_LENGTH + 1];
    multipliers[0] = 1;
    for (int length = 1; length < multipliers.length; length++) {
      multipliers[length] = 31 * multipliers[length - 1];
    }
    return multipliers;
  }
}
