package keel.peer.access;

import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.Signature;
import java.security.spec.PKCS8EncodedKeySpec;
import java.security.spec.X509EncodedKeySpec;
import java.util.UUID;
import keel.core.ByteReader;
import keel.core.ByteWriter;

/** An Ed25519 key pair. Immutable. */
public final class SigningKey {
  private static final String ALGORITHM = "Ed25519";

  private final byte[] privateKey;
  private final byte[] publicKey;

  private SigningKey(byte[] privateKey, byte[] publicKey) {
    this.privateKey = privateKey;
    this.publicKey = publicKey;
  }

  public static SigningKey generate() {
    try {
      KeyPair pair = KeyPairGenerator.getInstance(ALGORITHM).generateKeyPair();
      return new SigningKey(pair.getPrivate().getEncoded(), pair.getPublic().getEncoded());
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("the Java runtime lacks " + ALGORITHM, e);
    }
  }

  public static SigningKey readFrom(ByteReader reader) {
    return new SigningKey(Encodings.readField(reader), Encodings.readField(reader));
  }

  /** Layout: field(PKCS #8), field(X.509). */
  public void writeTo(ByteWriter writer) {
    Encodings.writeField(writer, privateKey);
    Encodings.writeField(writer, publicKey);
  }

  /** Returns the hash of the public key. */
  public UUID getFingerprint() {
    return Encodings.computeHash(publicKey);
  }

  /** Layout: field(public key), field(message), field(signature of the message). */
  public byte[] signMessage(byte[] message) throws AccessException {
    try {
      Signature signer = Signature.getInstance(ALGORITHM);
      signer.initSign(
          KeyFactory.getInstance(ALGORITHM).generatePrivate(new PKCS8EncodedKeySpec(privateKey)));
      signer.update(message);
      ByteWriter writer = new ByteWriter(message.length + 128);
      Encodings.writeField(writer, publicKey);
      Encodings.writeField(writer, message);
      Encodings.writeField(writer, signer.sign());
      return writer.toByteArray();
    } catch (GeneralSecurityException e) {
      throw new AccessException("the key is not an " + ALGORITHM + " key");
    }
  }

  /** Returns the message in a result of {@link #signMessage}, without verifying it. */
  public static byte[] readMessage(byte[] signedMessage) {
    ByteReader reader = new ByteReader(signedMessage);
    reader.advance(reader.readCount());
    return Encodings.readField(reader);
  }

  /** Returns whether the key with {@code fingerprint} signed {@code signedMessage}. */
  public static boolean verifyMessage(UUID fingerprint, byte[] signedMessage) {
    ByteReader reader = new ByteReader(signedMessage);
    byte[] signerKey = Encodings.readField(reader);
    if (!Encodings.computeHash(signerKey).equals(fingerprint)) {
      return false;
    }
    try {
      Signature verifier = Signature.getInstance(ALGORITHM);
      verifier.initVerify(
          KeyFactory.getInstance(ALGORITHM).generatePublic(new X509EncodedKeySpec(signerKey)));
      verifier.update(Encodings.readField(reader));
      return verifier.verify(Encodings.readField(reader)) && !reader.hasRemaining();
    } catch (GeneralSecurityException e) {
      return false;
    }
  }
}
