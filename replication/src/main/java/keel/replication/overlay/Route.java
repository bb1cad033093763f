package keel.replication.overlay;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import keel.core.ByteReader;
import keel.core.ByteWriter;

/**
 * A peer's way to the root of its tree, as it offers it to one neighbour.
 *
 * @param cost of reaching the root through that peer
 * @param path the instance ids from the root to that peer
 */
public record Route(Claim claim, int cost, List<Long> path) {
  static final int MAX_PATH_LENGTH = 64;
  static final int MAX_COST = 1 << 20;

  /**
   * A peer's claim to be the root.
   *
   * @param sequence grows with each heartbeat of that peer, which shows that it is reachable
   * @param sinceMillis the wall-clock time of the claim; an error changes only which peer wins
   */
  public record Claim(long instanceId, long sequence, boolean isSlow, long sinceMillis) {
    /** The best first. The older claim wins, so that a returning laptop changes no other route. */
    static final Comparator<Claim> ORDER =
        Comparator.comparing(Claim::isSlow)
            .thenComparingLong(Claim::sinceMillis)
            .thenComparingLong(Claim::instanceId);
  }

  public static Route readFrom(ByteReader reader) {
    Claim claim =
        new Claim(
            reader.readLong(), reader.readVarint(), reader.readInt(1) == 1, reader.readVarint());
    int cost = reader.readInt(MAX_COST);
    List<Long> path = new ArrayList<>();
    for (int count = reader.readInt(MAX_PATH_LENGTH); count > 0; count--) {
      path.add(reader.readLong());
    }
    return new Route(claim, cost, path);
  }

  public void writeTo(ByteWriter writer) {
    writer.writeLong(claim.instanceId);
    writer.writeVarint(claim.sequence);
    writer.writeByte(claim.isSlow ? 1 : 0);
    writer.writeVarint(claim.sinceMillis);
    writer.writeVarint(cost);
    writer.writeVarint(path.size());
    path.forEach(writer::writeLong);
  }
}
