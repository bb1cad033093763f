package keel.core;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * One atomic edit in its encoded form, which is the same in the log, in the archive and on the
 * wire. The edits of a site take consecutive counter ranges that start at 1.
 *
 * <p>Layout: site (8 bytes); if its top bit is set, the {@link #getRequestHash request hash} (8
 * bytes); then varints {@code firstCounter}, {@code lastCounter - firstCounter}, {@code timestamp}
 * and {@code timestamp / 1000 - wallClockMillis} (signed), the device id (a varint; in the first
 * edit of a site only), the author (a string), and the body.
 *
 * @param bytes the encoding; never modified
 * @param timestamp the hybrid logical time in microseconds, above that of every causal predecessor
 * @param authorOffset the index in {@code bytes} of the author string
 */
public record Edit(
    byte[] bytes,
    long site,
    int firstCounter,
    int lastCounter,
    long timestamp,
    long wallClockMillis,
    int deviceId,
    int authorOffset) {
  /** The highest counter of a site. */
  public static final int MAX_COUNTER = (1 << 30) - 1;

  /**
   * The version of the encoding and of the merge rules. Peers exchange edits only if theirs are
   * equal. Every edit of version 1 is also one of version 2, with the same bytes.
   */
  public static final int FORMAT_VERSION = 5;

  private static final long HAS_REQUEST_HASH = Long.MIN_VALUE;

  /**
   * Decodes the header and keeps {@code bytes} without a copy.
   *
   * @throws MalformedDataException if the header is invalid
   */
  public static Edit parse(byte[] bytes) {
    ByteReader reader = new ByteReader(bytes);
    long site = reader.readLong();
    if ((site & HAS_REQUEST_HASH) != 0) {
      site &= ~HAS_REQUEST_HASH;
      reader.advance(Long.BYTES);
    }
    int firstCounter = reader.readInt(MAX_COUNTER);
    int lastCounter = firstCounter + reader.readInt(MAX_COUNTER - firstCounter);
    long timestamp = reader.readVarint();
    long wallClockMillis = timestamp / 1000 - reader.readSignedVarint();
    int deviceId = firstCounter == 1 ? reader.readInt(Integer.MAX_VALUE) : 0;
    if (site <= 0 || firstCounter == 0 || timestamp <= 0) {
      throw new MalformedDataException(
          "edit has site="
              + site
              + ", firstCounter="
              + firstCounter
              + ", timestamp="
              + timestamp
              + "; expected positive values");
    }
    return new Edit(
        bytes,
        site,
        firstCounter,
        lastCounter,
        timestamp,
        wallClockMillis,
        deviceId,
        reader.getPosition());
  }

  /** Returns the id of this edit: its site and last counter. */
  public Id getId() {
    return new Id(site, lastCounter);
  }

  public Attribution getAttribution() {
    return Attribution.parse(getEncodedAuthor());
  }

  /** Returns the author field after {@link Attribution#appendSite}. */
  public String getEncodedAuthor() {
    return Attribution.appendSite(getStoredAuthor(), site);
  }

  public String getStoredAuthor() {
    return new ByteReader(bytes, authorOffset, bytes.length).readString();
  }

  /** Returns the hash of the device and the idempotency key that made this edit, or 0. */
  public long getRequestHash() {
    return (LittleEndian.getLong(bytes, 0) & HAS_REQUEST_HASH) == 0
        ? 0
        : LittleEndian.getLong(bytes, Long.BYTES);
  }

  /** Returns this edit, which must have no request hash, with {@code requestHash}. */
  public Edit withRequestHash(long requestHash) {
    byte[] extended = new byte[bytes.length + Long.BYTES];
    System.arraycopy(bytes, 0, extended, Long.BYTES, bytes.length);
    LittleEndian.setLong(extended, 0, site | HAS_REQUEST_HASH);
    LittleEndian.setLong(extended, Long.BYTES, requestHash);
    return parse(extended);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Edit edit && Arrays.equals(bytes, edit.bytes);
  }

  @Override
  public int hashCode() {
    return getId().hashCode();
  }

  @Override
  public String toString() {
    return "Edit " + getId();
  }
}
