package keel.peer.link;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/**
 * Decides which devices may open a link. Immutable; reads no clock.
 *
 * <p>A device proves that it knows a secret with a <em>membership tag</em>: an HMAC of its public
 * key under that secret. TLS proves that it holds the private key, so a copied tag is useless.
 *
 * <p>A device is admitted if it is not revoked, and either has a tag under the current secret or is
 * listed as retained. Revoking a device therefore replaces the secret, which that device knows, and
 * retains the other members, which may be offline and know only a retired secret.
 */
public final class AccessPolicy {
  static final int TAG_BYTES = 32;
  static final int FINGERPRINT_BYTES = 16;

  private final byte[] manualId;

  private final boolean hasCurrentSecret;

  /** The current secret, if any, then those that admit nobody. */
  private final List<byte[]> secrets;

  private final Set<DeviceId> retainedDevices;
  private final Set<DeviceId> revokedDevices;

  private AccessPolicy(
      byte[] manualId,
      boolean hasCurrentSecret,
      List<byte[]> secrets,
      Set<DeviceId> retainedDevices,
      Set<DeviceId> revokedDevices) {
    this.manualId = manualId;
    this.hasCurrentSecret = hasCurrentSecret;
    this.secrets = secrets;
    this.retainedDevices = retainedDevices;
    this.revokedDevices = revokedDevices;
  }

  /** Returns the policy that admits every device that knows {@code secret}. */
  public static AccessPolicy of(UUID manualId, byte[] secret) {
    return of(manualId, secret, List.of(), Set.of(), Set.of());
  }

  /**
   * Returns the policy that admits {@code retained} and whoever knows {@code currentSecret}, except
   * {@code revoked}. {@code otherSecrets} are proved to other devices, but admit nobody.
   */
  public static AccessPolicy of(
      UUID manualId,
      byte @Nullable [] currentSecret,
      List<byte[]> otherSecrets,
      Set<DeviceId> retained,
      Set<DeviceId> revoked) {
    ByteBuffer encodedId = ByteBuffer.allocate(2 * Long.BYTES);
    encodedId
        .putLong(manualId.getMostSignificantBits())
        .putLong(manualId.getLeastSignificantBits());
    List<byte[]> secrets = new ArrayList<>();
    if (currentSecret != null) {
      secrets.add(currentSecret.clone());
    }
    for (byte[] secret : otherSecrets) {
      if (!Arrays.equals(secret, currentSecret)) {
        secrets.add(secret.clone());
      }
    }
    return new AccessPolicy(
        encodedId.array(),
        currentSecret != null,
        secrets,
        Set.copyOf(retained),
        Set.copyOf(revoked));
  }

  public boolean isRevoked(DeviceId device) {
    return revokedDevices.contains(device);
  }

  /** Returns the tag that proves {@code device}'s membership to peers without a link to it. */
  public long computeEnrollmentTag(DeviceId device) {
    if (!hasCurrentSecret) {
      return 0;
    }
    byte[] id =
        ByteBuffer.allocate(2 * Long.BYTES).putLong(device.high()).putLong(device.low()).array();
    return ByteBuffer.wrap(computeHmac(secrets.getFirst(), "keel enrollment 1", id)).getLong();
  }

  /** Returns whether {@code device} is retained or {@code tag} is under the current secret. */
  public boolean checkEnrollment(DeviceId device, long tag) {
    return retainedDevices.contains(device)
        || (hasCurrentSecret && tag == computeEnrollmentTag(device));
  }

  /**
   * Returns a public name of the manual that reveals neither its id nor its secret, and that
   * revocations do not change.
   */
  public byte[] computeManualFingerprint() {
    return Arrays.copyOf(
        computeHmac(manualId, "keel manual fingerprint 1", new byte[0]), FINGERPRINT_BYTES);
  }

  /**
   * Returns a tag for a discovery {@code announcement}. Its key is the manual's id, which is never
   * sent in the clear and which, unlike the secret, an offline member shares after a revocation.
   */
  public byte[] computeAnnouncementTag(String announcement) {
    byte[] message = announcement.getBytes(StandardCharsets.UTF_8);
    return Arrays.copyOf(computeHmac(manualId, "keel announcement 1", message), FINGERPRINT_BYTES);
  }

  /** Returns a key for each known secret, which is different for each {@code salt}. */
  public List<byte[]> deriveFileKeys(byte[] salt) {
    return secrets.stream()
        .map(secret -> computeHmac(secret, "keel exchange file 1", salt))
        .toList();
  }

  /** Returns whether the first of {@link #deriveFileKeys} is unknown to every revoked device. */
  public boolean hasCurrentSecret() {
    return hasCurrentSecret;
  }

  public byte[] encodeProof(byte[] encodedPublicKey) {
    return createProof(encodedPublicKey).encode();
  }

  /** As {@link #checkProof}, for the result of {@link #encodeProof}. */
  public @Nullable String describeRefusal(byte[] encodedPublicKey, byte[] encodedProof) {
    try {
      Refusal refusal = checkProof(encodedPublicKey, MembershipProof.decode(encodedProof));
      return refusal == null ? null : refusal.getDescription();
    } catch (RefusedException e) {
      return e.getMessage();
    }
  }

  /** Retired secrets get tags too, so that a device that missed a revocation admits this one. */
  MembershipProof createProof(byte[] encodedPublicKey) {
    List<byte[]> tags = new ArrayList<>();
    for (byte[] secret : secrets) {
      tags.add(computeTag(secret, encodedPublicKey));
    }
    return new MembershipProof(computeManualFingerprint(), tags);
  }

  /** Returns why the holder of {@code encodedPublicKey} is refused, or null if it is admitted. */
  @Nullable Refusal checkProof(byte[] encodedPublicKey, MembershipProof proof) {
    if (!Arrays.equals(proof.manualFingerprint(), computeManualFingerprint())) {
      return Refusal.OTHER_MANUAL;
    }
    DeviceId device = DeviceId.fromPublicKey(encodedPublicKey);
    if (revokedDevices.contains(device)) {
      return Refusal.REVOKED_DEVICE;
    }
    if (retainedDevices.contains(device)) {
      return null;
    }
    for (int index = 0; index < secrets.size(); index++) {
      byte[] expected = computeTag(secrets.get(index), encodedPublicKey);
      for (byte[] tag : proof.tags()) {
        if (MessageDigest.isEqual(expected, tag)) {
          return index == 0 && hasCurrentSecret ? null : Refusal.RETIRED_SECRET;
        }
      }
    }
    return Refusal.WRONG_SECRET;
  }

  private byte[] computeTag(byte[] secret, byte[] encodedPublicKey) {
    return computeHmac(
        computeHmac(secret, "keel membership key 1", manualId),
        "keel membership tag 1",
        encodedPublicKey);
  }

  /** Returns the HMAC-SHA-256 of {@code label} followed by {@code message}. */
  public static byte[] computeHmac(byte[] key, String label, byte[] message) {
    try {
      Mac mac = Mac.getInstance("HmacSHA256");
      mac.init(new SecretKeySpec(key, "HmacSHA256"));
      mac.update(label.getBytes(StandardCharsets.US_ASCII));
      return mac.doFinal(message);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("the Java runtime lacks HmacSHA256", e);
    }
  }
}
