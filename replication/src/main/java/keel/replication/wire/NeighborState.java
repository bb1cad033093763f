package keel.replication.wire;

import keel.core.ByteReader;
import keel.core.ByteWriter;

/**
 * What a neighbour's latest heartbeat says about it.
 *
 * @param isComplete whether it holds every effect of its edits, and so can serve a join
 * @param isLinkSuspect whether it has received nothing on this link lately
 * @param isChild whether it has chosen this peer as its parent in the tree
 * @param acceptsEdits false while live edits would only wait in its inbox
 * @param isActive whether it needs heartbeats at the usual interval
 * @param isIdle whether its next heartbeat may take {@link Tuning#IDLE_HEARTBEAT_MILLIS}
 * @param historyPartCount grows whenever it has stored more history
 * @param allowanceMillis its {@link StallMeter#getAllowanceMillis}
 */
public record NeighborState(
    boolean hasManual,
    boolean isComplete,
    int neighborCount,
    boolean isLinkSuspect,
    boolean isChild,
    boolean acceptsEdits,
    boolean isActive,
    boolean isIdle,
    long historyPartCount,
    int allowanceMillis) {
  static final NeighborState UNKNOWN =
      new NeighborState(false, false, 0, false, false, false, true, false, 0, 0);

  public static NeighborState readFrom(ByteReader reader) {
    return new NeighborState(
        reader.readInt(1) == 1,
        reader.readInt(1) == 1,
        reader.readInt(Integer.MAX_VALUE),
        reader.readInt(1) == 1,
        reader.readInt(1) == 1,
        reader.readInt(1) == 1,
        reader.readInt(1) == 1,
        reader.readInt(1) == 1,
        reader.readVarint(),
        reader.readInt(StallMeter.MAX_ALLOWANCE_MILLIS));
  }

  public void writeTo(ByteWriter writer) {
    writer.writeByte(hasManual ? 1 : 0);
    writer.writeByte(isComplete ? 1 : 0);
    writer.writeVarint(neighborCount);
    writer.writeByte(isLinkSuspect ? 1 : 0);
    writer.writeByte(isChild ? 1 : 0);
    writer.writeByte(acceptsEdits ? 1 : 0);
    writer.writeByte(isActive ? 1 : 0);
    writer.writeByte(isIdle ? 1 : 0);
    writer.writeVarint(historyPartCount);
    writer.writeVarint(allowanceMillis);
  }
}
