package keel.replication;

import static keel.replication.VersionTree.DIGIT_BITS;
import static keel.replication.VersionTree.FANOUT;
import static keel.replication.VersionTree.MAX_DEPTH;

import java.util.ArrayList;
import java.util.List;
import keel.core.ByteReader;
import keel.core.ByteWriter;
import keel.core.MalformedDataException;

/**
 * Finds the sites of which a neighbour lacks edits, by descending both {@link VersionTree}s where
 * their digests differ. Both versions may grow meanwhile: each summary is a lower bound of the
 * neighbour's, and the caller accounts for the edits that it has published since the start.
 */
final class VersionExchange {
  /** Up to this many sites, the whole version is sent and the exchange takes one round trip. */
  private static final int MAX_ROOT_SITES = 2048;

  private static final int MAX_LISTED_SITES = 64;

  private final VersionTree version;
  private final long number;
  private final Counters lacking = new Counters();
  private List<Integer> prefixes = List.of(0);
  private int depth;

  /** {@code number} tells this exchange's summaries from those of earlier ones on the link. */
  VersionExchange(VersionTree version, long number) {
    this.version = version;
    this.number = number;
  }

  /** Returns the summary that answers a query. */
  static byte[] answerQuery(VersionTree version, ByteReader query) {
    ByteWriter writer = MessageType.SUMMARY.startMessage();
    writer.writeVarint(query.readVarint());
    int depth = query.readInt(MAX_DEPTH);
    int previous = -1;
    for (int count = query.readCount(); count > 0; count--) {
      int prefix = query.readInt((1 << (depth * DIGIT_BITS)) - 1);
      if (prefix <= previous) {
        throw new MalformedDataException("queried prefix " + prefix + " follows " + previous);
      }
      previous = prefix;
      int limit = depth == 0 ? MAX_ROOT_SITES : MAX_LISTED_SITES;
      if (depth == MAX_DEPTH || version.countSites(depth, prefix) <= limit) {
        Counters counters = new Counters();
        version.forEachSite(depth, prefix, counters::setCounter);
        writer.writeByte(0);
        counters.writeTo(writer);
      } else {
        writer.writeByte(1);
        for (long digest : version.getChildDigests(depth, prefix)) {
          writer.writeLong(digest);
        }
      }
    }
    return writer.toByteArray();
  }

  byte[] encodeQuery() {
    ByteWriter writer = MessageType.QUERY.startMessage();
    writer.writeVarint(number);
    writer.writeVarint(depth);
    writer.writeVarint(prefixes.size());
    for (int prefix : prefixes) {
      writer.writeVarint(prefix);
    }
    return writer.toByteArray();
  }

  /**
   * Reads a summary, and returns false if it belongs to another exchange.
   *
   * @param remote is raised to the counters that the summary lists
   */
  boolean acceptSummary(ByteReader summary, Counters remote) {
    if (summary.readVarint() != number) {
      return false;
    }
    List<Integer> differing = new ArrayList<>();
    for (int prefix : prefixes) {
      if (summary.readInt(depth == MAX_DEPTH ? 0 : 1) == 0) {
        Counters listed = Counters.readFrom(summary);
        listed.forEachSite(remote::raiseCounter);
        version.forEachSite(
            depth,
            prefix,
            (site, counter) -> {
              if (listed.getCounter(site) < counter) {
                lacking.setCounter(site, listed.getCounter(site));
              }
            });
      } else {
        long[] digests = version.getChildDigests(depth, prefix);
        for (int digit = 0; digit < FANOUT; digit++) {
          if (summary.readLong() != digests[digit] && digests[digit] != 0) {
            differing.add(prefix << DIGIT_BITS | digit);
          }
        }
      }
    }
    prefixes = differing;
    depth++;
    return true;
  }

  boolean isComplete() {
    return prefixes.isEmpty();
  }

  /** Returns the neighbour's counter for each site on which it was found to be behind. */
  Counters getLacking() {
    return lacking;
  }
}
