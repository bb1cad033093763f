package keel.storage;

import java.util.UUID;

/**
 * The immutable identity of a data directory.
 *
 * @param secret {@link #SECRET_BYTES} bytes that all peers of the manual share; never modified
 * @param deviceId non-negative and random; differs between data directories
 * @param logDeviceId the device id in the checksums of the logs, which stays if {@code deviceId} is
 *     renewed
 */
public record Manifest(UUID manualId, byte[] secret, int deviceId, int logDeviceId) {
  public static final int SECRET_BYTES = 32;

  public Manifest(UUID manualId, byte[] secret, int deviceId) {
    this(manualId, secret, deviceId, deviceId);
  }

  /** Omits the secret. */
  @Override
  public String toString() {
    return "Manifest[manualId=" + manualId + ", deviceId=" + deviceId + "]";
  }
}
