package keel.peer.http;

/**
 * Bounds the memory of request bodies, for each request and for all together. A small body is never
 * counted, so large uploads cannot block an ordinary save. Owned by the event loop.
 */
final class BodyBudget {
  static final int MAX_BODY_BYTES = 16 << 20;
  static final int SMALL_BODY_BYTES = 64 << 10;

  private int usedBytes;

  /** Throws the error reply if one body may not have {@code byteCount} bytes. */
  static void checkBodySize(long byteCount) {
    if (byteCount > MAX_BODY_BYTES) {
      throw HttpException.createTooLarge(
          "the request body exceeds the limit of " + MAX_BODY_BYTES + " bytes");
    }
  }

  /** Records that a body grows from {@code oldSize} to {@code newSize}, or throws the reply. */
  void growBody(int oldSize, int newSize) {
    checkBodySize(newSize);
    int newUsedBytes = usedBytes - computeCost(oldSize) + computeCost(newSize);
    if (newUsedBytes > MemoryLimits.MAX_TOTAL_BODY_BYTES) {
      throw HttpException.createBusy(
          "large request bodies in progress exceed "
              + MemoryLimits.MAX_TOTAL_BODY_BYTES
              + " bytes; retry later");
    }
    usedBytes = newUsedBytes;
  }

  void releaseBody(int size) {
    usedBytes -= computeCost(size);
  }

  private static int computeCost(int size) {
    return Math.max(0, size - SMALL_BODY_BYTES);
  }
}
