package keel.core.history;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.function.Predicate;

/**
 * Passes at least the stored records whose label or text contains a query. A record holds them as
 * UTF-8, so most records are rejected by a Horspool search of their bytes. Immutable.
 */
final class RecordFilter implements Predicate<byte[]> {
  private final String foldedQuery;

  /** The longest part of the query that only ASCII characters fold to. */
  private final byte[] anchor;

  private final int[] shifts = new int[256];

  RecordFilter(String foldedQuery) {
    this.foldedQuery = foldedQuery;
    String longest = "";
    // U+0130 folds to an i and U+0307, and the kelvin sign to a k.
    for (String part : foldedQuery.split("[^\\x00-\\x7f]|[ik]", -1)) {
      longest = part.length() > longest.length() ? part : longest;
    }
    anchor = longest.getBytes(StandardCharsets.US_ASCII);
    Arrays.fill(shifts, anchor.length);
    for (int index = 0; index < anchor.length - 1; index++) {
      shifts[anchor[index]] = anchor.length - 1 - index;
      shifts[Character.toUpperCase(anchor[index])] = anchor.length - 1 - index;
    }
  }

  @Override
  public boolean test(byte[] record) {
    return (anchor.length == 0 || containsAnchor(record))
        && MemoryArea.foldCase(new String(record, StandardCharsets.UTF_8)).contains(foldedQuery);
  }

  private boolean containsAnchor(byte[] record) {
    int last = anchor.length - 1;
    for (int end = last; end < record.length; end += shifts[record[end] & 0xff]) {
      int matched = 0;
      while (foldByte(record[end - matched]) == anchor[last - matched]) {
        if (matched++ == last) {
          return true;
        }
      }
    }
    return false;
  }

  private static int foldByte(byte value) {
    return value >= 'A' && value <= 'Z' ? value + ('a' - 'A') : value;
  }
}
