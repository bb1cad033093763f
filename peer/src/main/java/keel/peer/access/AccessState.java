package keel.peer.access;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import keel.core.ByteReader;
import keel.core.ByteWriter;
import keel.core.MalformedDataException;
import keel.peer.link.AccessPolicy;
import keel.peer.link.DeviceId;
import org.jspecify.annotations.Nullable;

/**
 * The revocations that a peer knows and that no other supersedes, with their secrets. Immutable.
 * Merging is commutative and idempotent, so peers converge in any order of delivery.
 *
 * <p>Two revocations that were issued on separated peers both apply. The device that one revokes
 * may have received the other's secret, so neither secret is current until a third covers both.
 */
final class AccessState {
  private final UUID manualId;

  /** The current secret until the first revocation. */
  private final byte[] initialSecret;

  private final List<Revocation> revocations;
  private final Map<UUID, byte[]> secretsByHash;

  /** The ids of the revocations whose stored copies are all damaged. */
  private final Set<Long> missingIds;

  AccessState(UUID manualId, byte[] initialSecret) {
    this(manualId, initialSecret, Set.of());
  }

  /** Creates a state that admits nobody until it receives one that covers {@code missingIds}. */
  AccessState(UUID manualId, byte[] initialSecret, Set<Long> missingIds) {
    this(manualId, initialSecret, List.of(), Map.of(), missingIds);
  }

  private AccessState(
      UUID manualId,
      byte[] initialSecret,
      List<Revocation> revocations,
      Map<UUID, byte[]> secretsByHash,
      Set<Long> missingIds) {
    this.manualId = manualId;
    this.initialSecret = initialSecret;
    this.revocations = revocations;
    this.secretsByHash = secretsByHash;
    this.missingIds = missingIds;
  }

  List<Long> listRevocationIds() {
    return revocations.stream()
        .map(revocation -> Revocation.getId(revocation.secretHash()))
        .toList();
  }

  /** Returns whether this state holds or supersedes the revocation {@code id}. */
  boolean coversRevocation(long id) {
    return revocations.stream().anyMatch(revocation -> revocation.coversRevocation(id));
  }

  boolean hasRevocations() {
    return !revocations.isEmpty();
  }

  /** Returns the secret that admits new devices, or null if none does. */
  byte @Nullable [] findCurrentSecret() {
    return switch (revocations.size()) {
      case 0 -> missingIds.isEmpty() ? initialSecret : null;
      case 1 -> secretsByHash.get(revocations.getFirst().secretHash());
      default -> null;
    };
  }

  byte[] requireCurrentSecret() throws AccessException {
    byte[] secret = findCurrentSecret();
    if (secret == null) {
      throw new AccessException(
          hasRevocations()
              ? "revocations were issued on separated peers, so no secret is current; repeat one"
                  + " `keel revoke` on this peer to create a new secret"
              : AccessFiles.DAMAGE_MESSAGE);
    }
    return secret;
  }

  /** Returns a value that is equal on two peers that hold the same revocations. */
  long computeDigest() {
    return listRevocationIds().stream().reduce(0L, (digest, id) -> digest ^ id);
  }

  /** {@code invitationSecret} is proved to other peers, but admits nobody by itself. */
  AccessPolicy createPolicy(byte @Nullable [] invitationSecret) {
    List<byte[]> otherSecrets = new ArrayList<>(secretsByHash.values());
    if (!missingIds.isEmpty()) {
      otherSecrets.add(initialSecret);
    }
    if (invitationSecret != null) {
      otherSecrets.add(invitationSecret);
    }
    Set<DeviceId> retained = new HashSet<>();
    if (hasRevocations()) {
      retained.addAll(revocations.getFirst().retainedDevices());
      revocations.forEach(revocation -> retained.retainAll(revocation.retainedDevices()));
    }
    return AccessPolicy.of(
        manualId, findCurrentSecret(), otherSecrets, retained, listRevokedDevices());
  }

  /** Returns whether {@code request} has created one of the secrets, current or retired. */
  boolean hasSecretOf(RevocationRequest request) {
    return secretsByHash.values().stream().anyMatch(request::hasCreatedSecret);
  }

  /** Returns the state after a new revocation, which supersedes all known ones. */
  AccessState revokeDevices(
      RevocationRequest request, Set<DeviceId> revoked, Set<DeviceId> retained)
      throws AccessException {
    Map<UUID, byte[]> secrets = new HashMap<>(secretsByHash);
    if (!hasRevocations()) {
      byte[] secret = requireCurrentSecret();
      secrets.put(Encodings.computeHash(secret), secret);
    }
    Set<UUID> retiredHashes = new HashSet<>(secrets.keySet());
    for (Revocation known : revocations) {
      retiredHashes.add(known.secretHash()); // A concurrent one may have come without its secret.
      retiredHashes.addAll(known.retiredSecretHashes());
    }
    Set<DeviceId> allRevoked = listRevokedDevices();
    allRevoked.addAll(revoked);
    byte[] newSecret = request.createSecret();
    UUID hash = Encodings.computeHash(newSecret);
    secrets.put(hash, newSecret);
    Revocation revocation =
        Revocation.sign(request.key(), hash, retiredHashes, allRevoked, retained);
    if (!SigningKey.verifyMessage(manualId, revocation.signedMessage())) {
      throw new AccessException(
          "the key is not the administrator key of the manual " + manualId + "; nothing changed");
    }
    return new AccessState(manualId, initialSecret, List.of(revocation), secrets, Set.of());
  }

  /** Layout: set of field(signed revocation), set of field(secret). */
  byte[] encode() {
    return encodeWithSecrets(new TreeMap<>(secretsByHash).values());
  }

  /**
   * Returns the revocations without any secret, if they are concurrent and the {@link #encode} in
   * {@code reader} has one of them; else null. This much may be sent to a device that is not
   * admitted.
   */
  byte @Nullable [] encodeConcurrentRevocations(ByteReader reader) {
    boolean isConcurrent =
        revocations.size() > 1
            && Encodings.readSet(reader, Encodings::readField).stream()
                .map(message -> Revocation.getId(Revocation.decode(message).secretHash()))
                .anyMatch(listRevocationIds()::contains);
    return isConcurrent ? encodeWithSecrets(List.of()) : null;
  }

  private byte[] encodeWithSecrets(Collection<byte[]> secrets) {
    ByteWriter writer = new ByteWriter(256);
    Encodings.writeSet(
        writer, revocations, (output, next) -> Encodings.writeField(output, next.signedMessage()));
    Encodings.writeSet(writer, secrets, Encodings::writeField);
    return writer.toByteArray();
  }

  /**
   * Merges another state's {@link #encode}. Returns this object if that adds no revocation, or
   * leaves one missing.
   *
   * @param isTrusted skips the signatures, which are slow to verify in a cold JVM
   * @throws MalformedDataException if a new revocation is forged, a secret belongs to none, or the
   *     current secret is absent
   */
  AccessState mergeEncoded(ByteReader reader, boolean isTrusted) {
    List<Revocation> merged = new ArrayList<>(revocations);
    boolean isChanged = false;
    for (byte[] message : Encodings.readSet(reader, Encodings::readField)) {
      Revocation received = Revocation.decode(message);
      if (merged.stream().noneMatch(known -> known.coversSecret(received.secretHash()))) {
        if (!isTrusted && !SigningKey.verifyMessage(manualId, message)) {
          throw new MalformedDataException("a revocation lacks the administrator's signature");
        }
        merged.removeIf(known -> received.coversSecret(known.secretHash()));
        merged.add(received);
        isChanged = true;
      }
    }
    if (!isChanged) {
      return this;
    }
    Map<UUID, byte[]> secrets = new HashMap<>(secretsByHash);
    for (byte[] secret : Encodings.readSet(reader, Encodings::readField)) {
      UUID hash = Encodings.computeHash(secret);
      if (merged.stream().noneMatch(revocation -> revocation.coversSecret(hash))) {
        throw new MalformedDataException("a secret belongs to no revocation");
      }
      secrets.put(hash, secret);
    }
    if (merged.size() == 1 && !secrets.containsKey(merged.getFirst().secretHash())) {
      throw new MalformedDataException("a revocation lacks its new secret");
    }
    AccessState result =
        new AccessState(manualId, initialSecret, List.copyOf(merged), secrets, Set.of());
    return missingIds.stream().allMatch(result::coversRevocation) ? result : this;
  }

  private Set<DeviceId> listRevokedDevices() {
    Set<DeviceId> revoked = new HashSet<>();
    revocations.forEach(revocation -> revoked.addAll(revocation.revokedDevices()));
    return revoked;
  }
}
