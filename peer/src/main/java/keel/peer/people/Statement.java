package keel.peer.people;

import java.util.Base64;
import java.util.HexFormat;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import keel.core.Attribution;
import keel.core.ByteReader;
import keel.core.ByteWriter;
import keel.core.MalformedDataException;
import keel.peer.access.AccessException;
import keel.peer.access.Encodings;
import keel.peer.access.SigningKey;
import org.jspecify.annotations.Nullable;

/**
 * A signed claim. Decoding does not verify it.
 *
 * @param id the hash of the signed bytes, so a statement that two peers have recorded counts once
 * @param signerId the statement of the signing credential; {@code manualId} for the original
 *     administrator key
 * @param grantIds the grants that make the signer a publisher or approver; empty for other signers
 * @param timeMillis the signer's clock, which decides nothing
 */
public record Statement(
    UUID id,
    UUID manualId,
    UUID signerId,
    Set<UUID> grantIds,
    long timeMillis,
    Claim claim,
    String encoded) {
  /** Distinguishes a statement from any other message that the same key signs. */
  private static final String DOMAIN = "keel statement 1";

  private static final int DEVICE_PREFIX_LENGTH = 8;

  static Statement signClaim(
      SigningKey key, UUID manualId, UUID signerId, Set<UUID> grantIds, Claim claim)
      throws AccessException {
    ByteWriter writer = new ByteWriter(256);
    writer.writeString(DOMAIN);
    Encodings.writeUuid(writer, manualId);
    Encodings.writeUuid(writer, signerId);
    Encodings.writeSet(writer, grantIds, Encodings::writeUuid);
    writer.writeLong(System.currentTimeMillis());
    ClaimCodec.writeClaim(writer, claim);
    return Objects.requireNonNull(
        decode(Base64.getEncoder().encodeToString(key.signMessage(writer.toByteArray()))));
  }

  /** Returns null if {@code encoded} is no statement. */
  public static @Nullable Statement decode(String encoded) {
    try {
      byte[] bytes = Base64.getDecoder().decode(encoded);
      ByteReader reader = new ByteReader(SigningKey.readMessage(bytes));
      return reader.readString().equals(DOMAIN)
          ? new Statement(
              Encodings.computeHash(bytes),
              Encodings.readUuid(reader),
              Encodings.readUuid(reader),
              Encodings.readSet(reader, Encodings::readUuid),
              reader.readLong(),
              ClaimCodec.readClaim(reader),
              encoded)
          : null;
    } catch (IllegalArgumentException | MalformedDataException e) {
      return null;
    }
  }

  boolean isSignedBy(UUID fingerprint) {
    try {
      return SigningKey.verifyMessage(fingerprint, Base64.getDecoder().decode(encoded));
    } catch (MalformedDataException e) {
      return false;
    }
  }

  /** Returns the first 64 bits of the id, by which an edit names the key of its sign-in. */
  public String getShortId() {
    return HexFormat.of().toHexDigits(id.getMostSignificantBits());
  }

  /** Returns the author of an edit under this key, whose person is called {@code name}. */
  public Attribution createAttribution(String name) {
    String deviceId = getCredential().deviceId();
    return new Attribution(
        name,
        getShortId(),
        deviceId.substring(0, Math.min(deviceId.length(), DEVICE_PREFIX_LENGTH)));
  }

  /** The claim must be a cancellation. */
  Claim.Cancellation getCancellation() {
    return (Claim.Cancellation) claim;
  }

  /** The claim must be a grant. */
  public Claim.Grant getGrant() {
    return (Claim.Grant) claim;
  }

  /** The claim must be a credential. */
  public Claim.Credential getCredential() {
    return (Claim.Credential) claim;
  }
}
