package keel.benchmarks.search;

import static keel.benchmarks.search.Vocabulary.SEPARATOR;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import keel.core.ByteReader;
import keel.core.ByteWriter;
import keel.core.Id;
import keel.core.search.SearchText;

/**
 * An append-only filter for substring search: an inverted index from words to blocks of nodes. Each
 * word of a query is a substring of a word of any text that matches, so only blocks with such words
 * hold candidates, which the caller checks against the document. Used by one thread at a time.
 *
 * <p>The postings of all words are one log, in the order of the blocks. A posting is the distance
 * back to the same word's previous posting, or 0; its address in the log tells its block.
 */
final class WordTable {
  private static final int BLOCK_NODE_COUNT = 16;
  private static final int PAGE_BYTES = 1 << 14;
  private static final int MAX_POSTING_BYTES = 5;
  private static final int NO_POSTING = -1;

  /** A fragment with more postings is too common to be worth filtering by. */
  private static final int MAX_POSTING_COUNT = 100_000;

  /** Punctuation that joins numbers and codes; without it they would fill the vocabulary. */
  private static final String SEPARATORS = " .,:;-/()";

  private static final byte[] LATIN_CODES = createLatinCodes();

  private final Vocabulary vocabulary = new Vocabulary();

  /** For each word, the address of its last posting. */
  private final IntArrayList lastPostings = new IntArrayList();

  /** The log without its open page. No posting crosses the end of a page. */
  private final List<byte[]> pages = new ArrayList<>();

  private final ByteWriter openPage = new ByteWriter(PAGE_BYTES);

  /** For each block, the open one included, the address of its postings; strictly ascending. */
  private final IntArrayList blockStarts = IntArrayList.of(0);

  /** For each closed block, each id as an index into {@link #sites} and a counter difference. */
  private final List<byte[]> blockIds = new ArrayList<>();

  private final List<Long> sites = new ArrayList<>();
  private final Map<Long, Integer> siteIndexes = new HashMap<>();
  private final ByteWriter openIds = new ByteWriter(256);
  private int openNodeCount;
  private int previousCounter;

  /** Adds a node, which may be in the table already with an older text. */
  void addNode(Id id, String label, String text) {
    int siteIndex = siteIndexes.computeIfAbsent(id.site(), _ -> sites.size());
    if (siteIndex == sites.size()) {
      sites.add(id.site());
    }
    openIds.writeVarint(siteIndex);
    openIds.writeSignedVarint((long) id.counter() - previousCounter);
    previousCounter = id.counter();
    forEachWord(label, this::addPosting);
    forEachWord(text, this::addPosting);
    if (++openNodeCount >= BLOCK_NODE_COUNT && getLogSize() > blockStarts.topInt()) {
      blockStarts.add(getLogSize());
      blockIds.add(openIds.toByteArray());
      openIds.clear();
      openNodeCount = 0;
      previousCounter = 0;
    }
  }

  /** Passes each node that may contain all {@code terms}, until {@code visitor} returns false. */
  void visitCandidates(List<String> terms, Predicate<Id> visitor) {
    BitSet blocks = new BitSet();
    blocks.set(0, blockStarts.size());
    for (String term : terms) {
      forEachWord(
          term,
          (codes, from, to) -> {
            // A separator beside the word ties it to the start or the end of a text's word.
            int end = Math.min(codes.length, to + 1);
            filterBlocks(blocks, Arrays.copyOfRange(codes, Math.max(0, from - 1), end));
          });
    }
    for (int block = blocks.nextSetBit(0); block >= 0; block = blocks.nextSetBit(block + 1)) {
      ByteReader reader =
          new ByteReader(block < blockIds.size() ? blockIds.get(block) : openIds.toByteArray());
      int counter = 0;
      while (reader.hasRemaining()) {
        long site = sites.get((int) reader.readVarint());
        counter += (int) reader.readSignedVarint();
        if (!visitor.test(new Id(site, counter))) {
          return;
        }
      }
    }
  }

  private void addPosting(byte[] codes, int from, int to) {
    int word = vocabulary.addWord(codes, from, to);
    if (word == lastPostings.size()) {
      lastPostings.add(NO_POSTING);
    }
    int previous = lastPostings.getInt(word);
    if (previous >= blockStarts.topInt()) {
      return;
    }
    if (openPage.size() + MAX_POSTING_BYTES > PAGE_BYTES) {
      pages.add(openPage.toByteArray());
      openPage.clear();
    }
    int address = getLogSize();
    openPage.writeVarint(previous == NO_POSTING ? 0 : address - previous);
    lastPostings.set(word, address);
  }

  /** Clears the {@code blocks} in which no word contains {@code fragment}, unless it is common. */
  private void filterBlocks(BitSet blocks, byte[] fragment) {
    if (blocks.isEmpty()) {
      return;
    }
    byte[] lastPage = openPage.toByteArray();
    BitSet matches = new BitSet(blockStarts.size());
    int postingCount = 0;
    for (int word = vocabulary.findWord(fragment, 0);
        word >= 0;
        word = vocabulary.findWord(fragment, word + 1)) {
      int address = lastPostings.getInt(word);
      for (int distance = 1; distance != 0; address -= distance) {
        if (++postingCount > MAX_POSTING_COUNT) {
          return;
        }
        matches.set(Vocabulary.findInterval(blockStarts, address));
        int pageIndex = address / PAGE_BYTES;
        byte[] page = pageIndex < pages.size() ? pages.get(pageIndex) : lastPage;
        distance = (int) new ByteReader(page, address % PAGE_BYTES, page.length).readVarint();
      }
    }
    blocks.and(matches);
  }

  private int getLogSize() {
    return pages.size() * PAGE_BYTES + openPage.size();
  }

  private interface WordVisitor {
    void visitWord(byte[] codes, int from, int to);
  }

  /** A character's code is one byte of its folded form. Equal codes only add candidates. */
  private static void forEachWord(String text, WordVisitor visitor) {
    byte[] codes = new byte[text.length()];
    for (int index = 0; index < codes.length; index++) {
      char character = text.charAt(index);
      codes[index] =
          character < LATIN_CODES.length ? LATIN_CODES[character] : encodeCharacter(character);
    }
    int from = 0;
    for (int index = 0; index <= codes.length; index++) {
      if (index == codes.length || codes[index] == SEPARATOR) {
        if (from < index) {
          visitor.visitWord(codes, from, index);
        }
        from = index + 1;
      }
    }
  }

  private static byte encodeCharacter(char character) {
    char folded = SearchText.foldCharacter(character);
    return SEPARATORS.indexOf(folded) >= 0 ? SEPARATOR : (byte) (folded + 61 * (folded >>> 8));
  }

  private static byte[] createLatinCodes() {
    byte[] codes = new byte[256];
    for (char character = 0; character < codes.length; character++) {
      codes[character] = encodeCharacter(character);
    }
    return codes;
  }
}
