package keel.replication.version;

import static keel.replication.version.VersionTree.DIGIT_BITS;
import static keel.replication.version.VersionTree.FANOUT;
import static keel.replication.version.VersionTree.MAX_DEPTH;

import java.util.ArrayList;
import java.util.List;
import keel.core.ByteReader;
import keel.core.ByteWriter;
import keel.core.MalformedDataException;

/**
 * Finds the sites on which a neighbour is ahead, by descending both {@link VersionTree}s where
 * their digests differ. Both versions may grow meanwhile: the summaries and the local version
 * together cover the neighbour's version at its first answer, and its stream reports the rest.
 */
public final class VersionExchange {
  /** Up to this many sites, the whole version is sent and the exchange takes one round trip. */
  private static final int MAX_ROOT_SITES = 2048;

  private static final int MAX_LISTED_SITES = 64;

  private final VersionTree version;
  private List<Integer> prefixes = List.of(0);
  private int depth;

  public VersionExchange(VersionTree version) {
    this.version = version;
  }

  /** Writes, for each queried prefix, 0 and its counters, or 1 and the digests of its children. */
  public static void writeSummary(VersionTree version, ByteReader query, ByteWriter writer) {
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
  }

  /** Writes the depth, a count, and that many prefixes. */
  public void writeQuery(ByteWriter writer) {
    writer.writeVarint(depth);
    writer.writeVarint(prefixes.size());
    for (int prefix : prefixes) {
      writer.writeVarint(prefix);
    }
  }

  /**
   * Reads the answer to the last query, and raises {@code remote} to the counters that it lists.
   */
  public void readSummary(ByteReader summary, Counters remote) {
    List<Integer> differing = new ArrayList<>();
    for (int prefix : prefixes) {
      if (summary.readInt(depth == MAX_DEPTH ? 0 : 1) == 0) {
        Counters.readFrom(summary).forEachSite(remote::raiseCounter);
      } else {
        long[] digests = version.getChildDigests(depth, prefix);
        for (int digit = 0; digit < FANOUT; digit++) {
          long remoteDigest = summary.readLong();
          if (remoteDigest != digests[digit] && remoteDigest != 0) {
            differing.add(prefix << DIGIT_BITS | digit);
          }
        }
      }
    }
    prefixes = differing;
    depth++;
  }

  public boolean isComplete() {
    return prefixes.isEmpty();
  }
}
