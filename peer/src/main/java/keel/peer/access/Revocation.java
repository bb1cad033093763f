package keel.peer.access;

import java.util.Set;
import java.util.UUID;
import keel.core.ByteReader;
import keel.core.ByteWriter;
import keel.core.MalformedDataException;
import keel.peer.link.DeviceId;

/**
 * A statement that the administrator signed. It is cumulative, so it supersedes each revocation
 * whose {@code secretHash} is among its {@code retiredSecretHashes}.
 *
 * @param secretHash the hash of the new secret; also identifies this revocation
 * @param retainedDevices are admitted without the new secret
 * @param signedMessage the encoding of the other components, with the signature
 */
@SuppressWarnings("ArrayRecordComponent") // Never modified or compared.
record Revocation(
    UUID secretHash,
    Set<UUID> retiredSecretHashes,
    Set<DeviceId> revokedDevices,
    Set<DeviceId> retainedDevices,
    byte[] signedMessage) {
  /** "KEELRVOK" in little-endian byte order. */
  private static final long MAGIC = 0x4b4f56524c45454bL;

  private static final int FORMAT_VERSION = 1;

  /** The signed message is: magic, version (1 byte), hash, then the three sets. */
  static Revocation sign(
      AdminKey key,
      UUID secretHash,
      Set<UUID> retiredSecretHashes,
      Set<DeviceId> revokedDevices,
      Set<DeviceId> retainedDevices)
      throws AccessException {
    ByteWriter writer = new ByteWriter(256);
    writer.writeLong(MAGIC);
    writer.writeByte(FORMAT_VERSION);
    Encodings.writeUuid(writer, secretHash);
    Encodings.writeSet(writer, retiredSecretHashes, Encodings::writeUuid);
    Encodings.writeSet(writer, revokedDevices, Encodings::writeDevice);
    Encodings.writeSet(writer, retainedDevices, Encodings::writeDevice);
    return decode(key.signingKey().signMessage(writer.toByteArray()));
  }

  /** Does not verify the signature. */
  static Revocation decode(byte[] signedMessage) {
    ByteReader reader = new ByteReader(SigningKey.readMessage(signedMessage));
    if (reader.readLong() != MAGIC) {
      throw new MalformedDataException("a revocation has a wrong magic number");
    }
    int version = reader.readByte();
    if (version != FORMAT_VERSION) {
      throw new MalformedDataException(
          "a revocation has format version %d, expected %d; upgrade Keel"
              .formatted(version, FORMAT_VERSION));
    }
    return new Revocation(
        Encodings.readUuid(reader),
        Encodings.readSet(reader, Encodings::readUuid),
        Encodings.readSet(reader, Encodings::readDevice),
        Encodings.readSet(reader, Encodings::readDevice),
        signedMessage);
  }

  /** Returns the id of the revocation that introduced the secret with {@code secretHash}. */
  static long getId(UUID secretHash) {
    return secretHash.getMostSignificantBits();
  }

  /** Returns whether {@code id} is that of this revocation or of one that it supersedes. */
  boolean coversRevocation(long id) {
    return getId(secretHash) == id
        || retiredSecretHashes.stream().anyMatch(hash -> getId(hash) == id);
  }

  /** Returns whether {@code hash} is that of the new secret or of a retired one. */
  boolean coversSecret(UUID hash) {
    return secretHash.equals(hash) || retiredSecretHashes.contains(hash);
  }
}
