package keel.core.history;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongConsumer;
import keel.core.ByteReader;
import keel.core.NodeStore;
import keel.core.codec.NodeDecoder;
import keel.core.search.SearchText;
import keel.core.search.TermFilter;
import org.jspecify.annotations.Nullable;

/** Reports at least the keys of the records whose label or shown text contains a query. */
final class RecordFilter implements NodeStore.RecordVisitor {
  private static final int CASE_BIT = 0x20;

  private final LongConsumer consumer;
  private final boolean passesJoins;

  /** The longest part of the query that only ASCII characters fold to, for a Horspool search. */
  private final byte[] anchor;

  private final int[] shifts = new int[256];
  private final @Nullable TermFilter termFilter;

  RecordFilter(String foldedQuery, boolean passesJoins, LongConsumer consumer) {
    this.consumer = consumer;
    this.passesJoins = passesJoins;
    // U+0130 folds to an i and U+0307, and the kelvin sign to a k.
    anchor =
        findLongestPart(foldedQuery, "[^\\x00-\\x7f]|[ik]").getBytes(StandardCharsets.US_ASCII);
    Arrays.fill(shifts, anchor.length);
    for (int index = 0; index < anchor.length - 1; index++) {
      shifts[anchor[index]] = anchor.length - 1 - index;
      shifts[Character.toUpperCase(anchor[index])] = anchor.length - 1 - index;
    }
    String term = SearchText.foldTerm(foldedQuery);
    termFilter = term.isEmpty() ? null : new TermFilter(List.of(term));
  }

  @Override
  public int findCandidate(byte[] bytes, int from, int to) {
    if (anchor.length == 0) {
      return from;
    }
    int last = anchor.length - 1;
    int lastByte = anchor[last] | CASE_BIT;
    for (int end = from + last; end < to; end += shifts[bytes[end] & 0xff]) {
      if ((bytes[end] | CASE_BIT) == lastByte && startsAnchor(bytes, end - last)) {
        return end - last;
      }
    }
    return to;
  }

  @Override
  public boolean isAlwaysVisited(byte firstByte) {
    return passesJoins && NodeDecoder.isMember(firstByte);
  }

  @Override
  public boolean visitRecord(long key, byte[] bytes, int from, int to) {
    if (mayContainQuery(bytes, from, to) || mayHaveJoin(bytes, from, to)) {
      consumer.accept(key);
    }
    return true;
  }

  boolean mayContainQuery(byte[] bytes, int from, int to) {
    return termFilter == null
        || (findCandidate(bytes, from, to) < to
            && termFilter.hasAllTerms(termFilter.findTerms(bytes, from, to)));
  }

  private boolean startsAnchor(byte[] bytes, int start) {
    for (int index = 0; index < anchor.length; index++) {
      if ((bytes[start + index] | CASE_BIT) != (anchor[index] | CASE_BIT)) {
        return false;
      }
    }
    return true;
  }

  private static String findLongestPart(String text, String separatorPattern) {
    String longest = "";
    for (String part : text.split(separatorPattern, -1)) {
      longest = part.length() > longest.length() ? part : longest;
    }
    return longest;
  }

  /** A match in joined text can span records, so no byte filter finds it. */
  private boolean mayHaveJoin(byte[] bytes, int from, int to) {
    if (!isAlwaysVisited(bytes[from])) {
      return false;
    }
    ByteReader fields = new ByteReader(bytes, from + 1, to);
    fields.advance(fields.readCount());
    return NodeDecoder.mayHaveJoin(fields);
  }
}
