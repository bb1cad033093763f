package keel.core.text;

import keel.core.state.OrderKeys;
import keel.core.state.Run;
import keel.core.state.SiteTable;

/**
 * Content, stored or removed, that some head may lack.
 *
 * @param characters empty unless the kind is text; {@code run} then has one key
 */
public record Piece(Kind kind, Run run, String characters, Lifetime lifetime) {
  /** What has the lifetime. A boundary and its joins are pieces once it has been removed. */
  public enum Kind {
    TEXT,
    BOUNDARY,
    JOIN,
    GAP,
    /** A gap that {@link Gap#endsWithSeparator}. */
    SEPARATED_GAP
  }

  public Piece(int[] key, String characters, Lifetime lifetime) {
    this(Kind.TEXT, new Run(key, characters.length(), Run.ORIGINAL_ONLY), characters, lifetime);
  }

  public Piece(Kind kind, int[] key, Lifetime lifetime) {
    this(kind, new Run(key, 1, Run.ORIGINAL_ONLY), "", lifetime);
  }

  /** Returns the characters from {@code from} to before {@code to}. */
  public Piece slice(int from, int to) {
    return to - from == run.length()
        ? this
        : new Piece(kind, run.slice(from, to), characters.substring(from, to), lifetime);
  }

  boolean isGap() {
    return kind == Kind.GAP || kind == Kind.SEPARATED_GAP;
  }

  public int countKeysBelow(int[] bound, SiteTable sites) {
    return OrderKeys.compare(run.key(), bound, sites) < 0 ? run.countKeys(bound, false) : 0;
  }
}
