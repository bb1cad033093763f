package keel.replication.wire;

/** The durations and sizes that several parts of the protocol must agree on. */
public final class Tuning {
  /** The least time between two probes, two changes of route, or two writes towards the root. */
  public static final long MIN_INTERVAL_MILLIS = 10;

  /** The time for which messages to all peers are collected into one write. */
  public static final long BATCH_MILLIS = 25;

  /**
   * The interval of markers, keepalives and urgent probes. A stream that is silent for longer may
   * be repaired over another link.
   */
  public static final long POLL_MILLIS = 100;

  /** The time until a refused request or merge is repeated. */
  public static final long RETRY_MILLIS = 250;

  public static final long HEARTBEAT_MILLIS = 500;

  /** The interval of heartbeats on an idle far link, which may be metered. */
  public static final long IDLE_HEARTBEAT_MILLIS = 30_000;

  /** The longest silence on an idle far link of the tree, so that a failure is noticed in time. */
  public static final long IDLE_KEEPALIVE_MILLIS = 4000;

  /**
   * The delay that a busy peer can cause. Only after it does a costlier alternative start, such as
   * another link instead of the tree, or the whole state instead of a difference.
   */
  public static final long FALLBACK_MILLIS = 2000;

  /** A longer round trip shows a pause or a partition, not the speed of a link. */
  public static final int MAX_ROUND_TRIP_MILLIS = 4000;

  /** The time for which bytes that have been sent stay in memory for a further request. */
  public static final long RETENTION_MILLIS = 30_000;

  /**
   * A peer adds a random link at this interval, and does not restore a spare one before it ends.
   */
  public static final long SHUFFLE_MILLIS = 60_000;

  /** The unit of reading and sending. Larger ones would outlive the young generation. */
  public static final int BLOCK_BYTES = 256 << 10;

  /** The received bytes of one stream or transfer that may wait for their merge. */
  public static final int MAX_BUFFER_BYTES = 4 << 20;

  private Tuning() {}
}
