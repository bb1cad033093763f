package keel.replication.holding;

import keel.core.ByteReader;
import keel.core.ByteWriter;

/**
 * What one device has said about one edit.
 *
 * @param isCurrent whether it has just answered; otherwise this is from its last receipt
 * @param holdsEdit whether the edit, and so every edit that its author had, was durable there
 * @param isFetching whether it then still lacked some history or pictures
 * @param reportMillis when it said so, by its own clock
 * @param copyCount the number of known copies of the data directory that this report combines
 */
public record Holding(
    long deviceKey,
    boolean isCurrent,
    boolean holdsEdit,
    boolean isFetching,
    long reportMillis,
    int copyCount) {
  private static final int IS_CURRENT = 1;
  private static final int HOLDS_EDIT = 2;
  private static final int IS_FETCHING = 4;

  /** Creates the report of one copy. */
  public Holding(
      long deviceKey, boolean isCurrent, boolean holdsEdit, boolean isFetching, long reportMillis) {
    this(deviceKey, isCurrent, holdsEdit, isFetching, reportMillis, 1);
  }

  /** Combines the reports of different copies. A device holds an edit only if all of them do. */
  static Holding combineCopies(Holding first, Holding second) {
    boolean isFirst = first.holdsEdit == second.holdsEdit ? first.isCurrent : !first.holdsEdit;
    Holding selected = isFirst ? first : second;
    return new Holding(
        selected.deviceKey,
        selected.isCurrent,
        selected.holdsEdit,
        first.isFetching || second.isFetching,
        selected.reportMillis,
        first.copyCount + second.copyCount);
  }

  static Holding readFrom(ByteReader reader) {
    long deviceKey = reader.readLong();
    int flags = reader.readInt(IS_CURRENT | HOLDS_EDIT | IS_FETCHING);
    return new Holding(
        deviceKey,
        (flags & IS_CURRENT) != 0,
        (flags & HOLDS_EDIT) != 0,
        (flags & IS_FETCHING) != 0,
        reader.readVarint());
  }

  void writeTo(ByteWriter writer) {
    writer.writeLong(deviceKey);
    writer.writeByte(
        (isCurrent ? IS_CURRENT : 0)
            | (holdsEdit ? HOLDS_EDIT : 0)
            | (isFetching ? IS_FETCHING : 0));
    writer.writeVarint(reportMillis);
  }

  /**
   * Returns the later of two reports, since a device may have come back with an older disk. Two
   * current ones are from copies of one data directory, and the one without the edit counts.
   */
  public static Holding selectReport(Holding first, Holding second) {
    if (first.isCurrent != second.isCurrent) {
      return first.isCurrent ? first : second;
    }
    boolean isFirst =
        (first.isCurrent || first.reportMillis == second.reportMillis)
            ? !first.holdsEdit
            : first.reportMillis > second.reportMillis;
    return isFirst ? first : second;
  }
}
