package keel.peer.http;

/**
 * The limits that keep requests within the heap. A full heap does not fail a request: the collector
 * then runs without end, and the peer hangs.
 */
public final class MemoryLimits {
  private static final long HEAP_BYTES = Runtime.getRuntime().maxMemory();

  /** An inserted node has at least two JSON values, and takes about 400 bytes until it is saved. */
  public static final int MAX_JSON_VALUE_COUNT = (int) Math.min(1_000_000, HEAP_BYTES / 640);

  /** A line of a staged import has at least 80 bytes. */
  public static final long MAX_IMPORT_BYTES = HEAP_BYTES / 16;

  /** Parsed, a body takes up to five times its size. */
  static final int MAX_TOTAL_BODY_BYTES =
      Math.clamp(HEAP_BYTES / 16, BodyBudget.MAX_BODY_BYTES, 3 * BodyBudget.MAX_BODY_BYTES);

  /** Direct buffers have the same limit as the heap. */
  static final long MAX_UNSENT_BYTES = Math.min(256 << 20, HEAP_BYTES / 8);

  private MemoryLimits() {}
}
