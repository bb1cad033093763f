package keel.peer.exchangefile;

import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.Signature;
import java.security.spec.X509EncodedKeySpec;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import javax.crypto.Cipher;
import javax.crypto.KeyAgreement;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import keel.core.ByteReader;
import keel.core.ByteWriter;
import keel.peer.access.Encodings;
import keel.peer.link.AccessPolicy;
import keel.peer.link.DeviceKey;
import org.jspecify.annotations.Nullable;

/**
 * A sequence of records that only members can read, signed by the device that wrote it.
 *
 * <pre>
 * envelope = block(header), block(AES-GCM of a record)..., block(), block(ECDSA of all earlier blocks)
 * block    = length (4 bytes), content
 * header   = field(writer's public key), field(ephemeral public key), set of field(slot)
 * slot     = the records' key, wrapped under a key from the manual's secret or from ECDH with a reader
 * </pre>
 */
final class Envelope {
  private static final String SIGNATURE_ALGORITHM = "SHA256withECDSA";
  private static final String LABEL = "keel exchange envelope 1";
  private static final int KEY_BYTES = 32;
  private static final int NONCE_BYTES = 12;
  private static final int TAG_BITS = 128;

  private Envelope() {}

  /** Writes an envelope, which is valid only after {@link #finish}. */
  static final class Writer {
    private final DataOutputStream output;
    private final Signature signature = Signature.getInstance(SIGNATURE_ALGORITHM);
    private final byte[] recordKey = new byte[KEY_BYTES];
    private long recordCount;

    Writer(OutputStream stream, DeviceKey ownKey, AccessPolicy policy, List<byte[]> readerKeys)
        throws IOException, GeneralSecurityException {
      output = new DataOutputStream(stream);
      signature.initSign(ownKey.getPrivateKey());
      signature.update(LABEL.getBytes(StandardCharsets.US_ASCII));
      new SecureRandom().nextBytes(recordKey);
      DeviceKey ephemeralKey = DeviceKey.generate();
      List<byte[]> slots = new ArrayList<>();
      if (policy.hasCurrentSecret()) {
        slots.add(
            wrapKey(
                Cipher.ENCRYPT_MODE,
                policy.deriveFileKeys(ephemeralKey.getEncodedPublicKey()).getFirst(),
                recordKey));
      }
      for (byte[] readerKey : readerKeys) {
        slots.add(wrapKey(Cipher.ENCRYPT_MODE, agreeOnKey(ephemeralKey, readerKey), recordKey));
      }
      ByteWriter header = new ByteWriter(256);
      Encodings.writeField(header, ownKey.getEncodedPublicKey());
      Encodings.writeField(header, ephemeralKey.getEncodedPublicKey());
      Encodings.writeSet(header, slots, Encodings::writeField);
      writeBlock(header.toByteArray());
    }

    void writeRecord(byte[] content) throws IOException, GeneralSecurityException {
      writeBlock(transformRecord(Cipher.ENCRYPT_MODE, recordKey, recordCount++, content));
    }

    void finish() throws IOException, GeneralSecurityException {
      writeBlock(new byte[0]);
      writeBlock(signature.sign());
    }

    private void writeBlock(byte[] content) throws IOException, GeneralSecurityException {
      updateSignature(signature, content);
      output.writeInt(content.length);
      output.write(content);
    }
  }

  /** Reads an envelope whose signature it has verified. */
  static final class Reader implements AutoCloseable {
    final byte[] writerKey;

    private final DataInputStream input;
    private final byte[] recordKey;
    private long recordCount;

    Reader(Path file, DeviceKey ownKey, AccessPolicy policy)
        throws IOException, GeneralSecurityException {
      ByteReader header = new ByteReader(readVerifiedHeader(file));
      writerKey = Encodings.readField(header);
      byte[] ephemeralKey = Encodings.readField(header);
      List<byte[]> wrappingKeys = new ArrayList<>(policy.deriveFileKeys(ephemeralKey));
      wrappingKeys.add(agreeOnKey(ownKey, ephemeralKey));
      recordKey = unwrapAnySlot(wrappingKeys, Encodings.readSet(header, Encodings::readField));
      input = openFile(file);
      var _ = readBlock(input);
    }

    /** Returns null after the last record. */
    byte @Nullable [] readRecord() throws IOException, GeneralSecurityException {
      byte[] block = readBlock(input);
      return block.length == 0
          ? null
          : transformRecord(Cipher.DECRYPT_MODE, recordKey, recordCount++, block);
    }

    @Override
    public void close() throws IOException {
      input.close();
    }
  }

  private static byte[] readVerifiedHeader(Path file) throws IOException, GeneralSecurityException {
    try (DataInputStream input = openFile(file)) {
      byte[] header = readBlock(input);
      Signature signature = Signature.getInstance(SIGNATURE_ALGORITHM);
      signature.initVerify(decodePublicKey(Encodings.readField(new ByteReader(header))));
      signature.update(LABEL.getBytes(StandardCharsets.US_ASCII));
      byte[] block = header;
      updateSignature(signature, block);
      while (block.length > 0) {
        block = readBlock(input);
        updateSignature(signature, block);
      }
      if (!signature.verify(readBlock(input))) {
        throw new GeneralSecurityException("its signature is wrong");
      }
      return header;
    } catch (EOFException e) {
      throw new GeneralSecurityException("it has no signature", e);
    }
  }

  private static byte[] unwrapAnySlot(List<byte[]> wrappingKeys, Set<byte[]> slots)
      throws ExchangeFileException {
    for (byte[] wrappingKey : wrappingKeys) {
      for (byte[] slot : slots) {
        try {
          return wrapKey(Cipher.DECRYPT_MODE, wrappingKey, slot);
        } catch (GeneralSecurityException e) {
          // The slot is that of another reader.
        }
      }
    }
    throw ExchangeFileException.createInvalid(
        "this device cannot decrypt the file: the writer holds a revocation, and does not know this device as a member");
  }

  private static byte[] wrapKey(int mode, byte[] wrappingKey, byte[] key)
      throws GeneralSecurityException {
    Cipher cipher = Cipher.getInstance("AES/KW/NoPadding");
    cipher.init(mode, new SecretKeySpec(wrappingKey, "AES"));
    return cipher.doFinal(key);
  }

  private static byte[] transformRecord(int mode, byte[] key, long index, byte[] content)
      throws GeneralSecurityException {
    Cipher cipher = Cipher.getInstance("AES/GCM/NoPadding");
    byte[] nonce = ByteBuffer.allocate(NONCE_BYTES).putLong(index).array();
    cipher.init(mode, new SecretKeySpec(key, "AES"), new GCMParameterSpec(TAG_BITS, nonce));
    return cipher.doFinal(content);
  }

  private static byte[] agreeOnKey(DeviceKey ownKey, byte[] otherKey)
      throws GeneralSecurityException {
    KeyAgreement agreement = KeyAgreement.getInstance("ECDH");
    agreement.init(ownKey.getPrivateKey());
    agreement.doPhase(decodePublicKey(otherKey), true);
    return AccessPolicy.computeHmac(agreement.generateSecret(), LABEL, new byte[0]);
  }

  private static PublicKey decodePublicKey(byte[] encoded) throws GeneralSecurityException {
    return KeyFactory.getInstance("EC").generatePublic(new X509EncodedKeySpec(encoded));
  }

  private static void updateSignature(Signature signature, byte[] block)
      throws GeneralSecurityException {
    signature.update(ByteBuffer.allocate(Integer.BYTES).putInt(block.length).array());
    signature.update(block);
  }

  private static DataInputStream openFile(Path file) throws IOException {
    return new DataInputStream(new BufferedInputStream(Files.newInputStream(file)));
  }

  /** A wrong length allocates no more than the file has. */
  private static byte[] readBlock(DataInputStream input) throws IOException {
    return input.readNBytes(Math.max(0, input.readInt()));
  }
}
