package keel.peer.access;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.SecureRandom;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import keel.peer.link.DeviceId;
import keel.storage.Manifest;
import org.jspecify.annotations.Nullable;

/**
 * What the administrator asks for. A device is named by its name or by a prefix of its id.
 *
 * @param lostSince a device that was first seen from then on is <em>recent</em>: it may have been
 *     enrolled with the lost device's secret
 * @param keptDevices recent or excluded devices that are to be members
 * @param excludesRecent whether the other recent devices are excluded; if not, any is an error
 * @param idempotencyKey is equal in a request and its retries
 */
public record RevocationRequest(
    AdminKey key,
    List<String> lostDevices,
    Instant lostSince,
    List<String> keptDevices,
    boolean excludesRecent,
    @Nullable String idempotencyKey) {
  private static final int RANDOM_SECRET_BYTES = Manifest.SECRET_BYTES - Long.BYTES;
  private static final int MIN_ID_PREFIX_LENGTH = 8;
  private static final int MAX_LISTED_DEVICE_COUNT = 20;

  /** The decision for each device. {@code excluded} devices can return with a new invitation. */
  public record Outcome(List<Device> revoked, List<Device> retained, List<Device> excluded) {}

  /** Returns random bytes and a tag by which any peer that has the secret recognizes a retry. */
  byte[] createSecret() {
    byte[] secret = new byte[Manifest.SECRET_BYTES];
    new SecureRandom().nextBytes(secret);
    return ByteBuffer.wrap(secret).putLong(RANDOM_SECRET_BYTES, computeTag(secret)).array();
  }

  boolean hasCreatedSecret(byte[] secret) {
    return idempotencyKey != null
        && ByteBuffer.wrap(secret).getLong(RANDOM_SECRET_BYTES) == computeTag(secret);
  }

  private long computeTag(byte[] secret) {
    String randomPart = HexFormat.of().formatHex(secret, 0, RANDOM_SECRET_BYTES);
    List<?> fields =
        List.of(randomPart, key.getManualId(), lostDevices, lostSince, keptDevices, excludesRecent);
    return Encodings.computeHash((fields + " " + idempotencyKey).getBytes(StandardCharsets.UTF_8))
        .getMostSignificantBits();
  }

  /** With {@code isRetry}, the revocation exists, so each remaining member counts as retained. */
  Outcome classifyDevices(List<Device> devices, Instant now, boolean isRetry)
      throws AccessException {
    if (lostSince.isAfter(now)) {
      throw new AccessException("the time of the loss, " + lostSince + ", is in the future");
    }
    Set<DeviceId> lost = findDevices(lostDevices, devices);
    Set<DeviceId> kept = findDevices(keptDevices, devices);
    Outcome outcome = new Outcome(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
    for (Device device : devices) {
      boolean isSelf = device.status() == Device.Status.SELF;
      boolean isKept = kept.contains(device.id());
      if (lost.contains(device.id())) {
        if (isSelf) {
          throw new AccessException(
              device.id() + " is this peer or a clone of it; revoke it on another peer");
        }
        outcome.revoked.add(device);
      } else if (device.status() != Device.Status.REVOKED
          && (isKept || device.status() != Device.Status.EXCLUDED)) {
        boolean isRetained = isRetry || isSelf || isKept || device.firstSeen().isBefore(lostSince);
        (isRetained ? outcome.retained : outcome.excluded).add(device);
      }
    }
    if (!outcome.excluded.isEmpty()
        && outcome.retained.stream()
            .allMatch(
                device ->
                    device.status() == Device.Status.SELF
                        && !device.firstSeen().isBefore(lostSince))) {
      throw new AccessException(
          "nothing was revoked: this peer first saw all devices, itself included, after the loss, so"
              + " it would exclude every other device and none would receive the revocation. Revoke on a"
              + " peer that is older than the loss, or name each device below with --keep or as a lost device."
              + formatDevices(outcome.excluded));
    }
    if (!outcome.excluded.isEmpty() && !excludesRecent) {
      throw new AccessException(
          "nothing was revoked: this peer first saw the devices below after the loss, so the lost"
              + " device may have enrolled them. Name each genuine one with --keep; add"
              + " --exclude-recent to exclude the rest until they get a new invitation."
              + formatDevices(outcome.excluded));
    }
    if (excludesRecent) {
      // A retry reports the devices that its first attempt has excluded.
      devices.stream()
          .filter(device -> device.status() == Device.Status.EXCLUDED)
          .filter(device -> !device.firstSeen().isBefore(lostSince))
          .filter(device -> !lost.contains(device.id()) && !kept.contains(device.id()))
          .forEach(outcome.excluded::add);
    }
    return outcome;
  }

  private static Set<DeviceId> findDevices(List<String> selectors, List<Device> devices)
      throws AccessException {
    Set<DeviceId> ids = new HashSet<>();
    for (String selector : selectors) {
      ids.add(findDevice(selector, devices).id());
    }
    return ids;
  }

  /**
   * Returns the one of {@code devices} whose name, or the start of whose id, is {@code selector}.
   */
  public static Device findDevice(String selector, List<Device> devices) throws AccessException {
    // Ids take precedence, because a device can choose another's id as its name.
    List<Device> matches =
        devices.stream()
            .filter(_ -> selector.length() >= MIN_ID_PREFIX_LENGTH)
            .filter(device -> device.id().toString().startsWith(selector))
            .toList();
    if (matches.isEmpty()) {
      matches = devices.stream().filter(device -> device.name().equals(selector)).toList();
    }
    if (matches.size() != 1) {
      throw new AccessException(
          "\"%s\" matches %d devices, expected one; give a name or at least %d digits of an id from `keel devices`%s"
              .formatted(selector, matches.size(), MIN_ID_PREFIX_LENGTH, formatDevices(matches)));
    }
    return matches.getFirst();
  }

  private static String formatDevices(List<Device> devices) {
    StringBuilder text = new StringBuilder();
    devices.stream()
        .limit(MAX_LISTED_DEVICE_COUNT)
        .forEach(next -> text.append("\n  " + next.id() + "  " + next.name()));
    if (devices.size() > MAX_LISTED_DEVICE_COUNT) {
      text.append("\n  and " + (devices.size() - MAX_LISTED_DEVICE_COUNT) + " more");
    }
    return text.toString();
  }
}
