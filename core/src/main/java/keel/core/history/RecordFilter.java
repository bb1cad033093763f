package keel.core.history;

import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.LongConsumer;
import keel.core.ByteReader;
import keel.core.NodeStore;
import keel.core.codec.NodeDecoder;
import keel.core.search.AnchorFilter;
import keel.core.search.TermFilter;

/** Reports, for each node that has all terms, at least its record or that of its text family. */
final class RecordFilter implements NodeStore.RecordVisitor {
  private final LongConsumer consumer;
  private final boolean passesJoins;
  private final AnchorFilter anchorFilter;
  private final TermFilter termFilter;

  RecordFilter(List<String> terms, boolean passesJoins, LongConsumer consumer) {
    this.consumer = consumer;
    this.passesJoins = passesJoins;
    // A split-off node has its label and its text in two records, so only one term is required.
    List<String> longest = List.of(Collections.max(terms, Comparator.comparingInt(String::length)));
    anchorFilter = new AnchorFilter(longest);
    termFilter = new TermFilter(longest);
  }

  @Override
  public int findCandidate(byte[] bytes, int from, int to) {
    return anchorFilter.findAnchor(bytes, from, to);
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
    return termFilter.mayHaveAllTerms(bytes, from, to, anchorFilter);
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
