package keel.peer.access;

import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.Signature;
import java.security.spec.PKCS8EncodedKeySpec;
import java.security.spec.X509EncodedKeySpec;
import java.util.Base64;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import keel.core.ByteReader;
import keel.core.ByteWriter;
import keel.core.MalformedDataException;
import org.jspecify.annotations.Nullable;

/**
 * The Ed25519 key that signs a manual's revocations. Immutable; never stored in a data directory.
 *
 * <p>The manual's id is the hash of the public key. So every peer can verify a revocation from its
 * manifest alone, and no member can substitute another key.
 */
public final class AdminKey {
  private static final String ALGORITHM = "Ed25519";
  private static final String MAGIC = "keel-admin";
  private static final int FORMAT_VERSION = 1;

  private final byte[] privateKey;
  private final byte[] publicKey;

  private AdminKey(byte[] privateKey, byte[] publicKey) {
    this.privateKey = privateKey;
    this.publicKey = publicKey;
  }

  public static AdminKey generate() {
    try {
      KeyPair pair = KeyPairGenerator.getInstance(ALGORITHM).generateKeyPair();
      return new AdminKey(pair.getPrivate().getEncoded(), pair.getPublic().getEncoded());
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("the Java runtime lacks " + ALGORITHM, e);
    }
  }

  /** Decodes the first result of {@link #encode} in {@code text}, ignoring the text around it. */
  public static AdminKey parse(String text) throws AccessException {
    Matcher matcher = Pattern.compile(MAGIC + "(\\d{1,4})\\.([\\w\\s-]{0,1000})").matcher(text);
    if (!matcher.find()) {
      throw new AccessException(
          "not an administrator key: expected the line from `keel init` that starts with \"%s%d.\""
              .formatted(MAGIC, FORMAT_VERSION));
    }
    if (Integer.parseInt(matcher.group(1)) > FORMAT_VERSION) {
      throw new AccessException(
          "the administrator key has format version %s, expected %d; upgrade Keel"
              .formatted(matcher.group(1), FORMAT_VERSION));
    }
    // Mail and terminals wrap the line, so pieces are added until the checksum matches.
    StringBuilder body = new StringBuilder();
    for (String piece : matcher.group(2).split("\\s+", -1)) {
      AdminKey key = decodeBody(body.append(piece).toString());
      if (key != null) {
        return key;
      }
    }
    throw new AccessException(
        "the administrator key is mistyped or incomplete (its checksum does not match)");
  }

  private static @Nullable AdminKey decodeBody(String body) {
    try {
      ByteReader reader =
          new ByteReader(Encodings.removeChecksum(Base64.getUrlDecoder().decode(body)));
      return new AdminKey(Encodings.readField(reader), Encodings.readField(reader));
    } catch (IllegalArgumentException | MalformedDataException e) {
      return null;
    }
  }

  /** Layout: "keel-admin" version "." base64url(field(PKCS #8), field(X.509), checksum). */
  public String encode() {
    ByteWriter writer = new ByteWriter(128);
    Encodings.writeField(writer, privateKey);
    Encodings.writeField(writer, publicKey);
    byte[] body = Encodings.appendChecksum(writer.toByteArray());
    return MAGIC
        + FORMAT_VERSION
        + "."
        + Base64.getUrlEncoder().withoutPadding().encodeToString(body);
  }

  /** Returns the id of the manual that this key administers. */
  public UUID getManualId() {
    return Encodings.computeHash(publicKey);
  }

  /** Layout: field(public key), field(message), field(signature of the message). */
  byte[] signMessage(byte[] message) throws AccessException {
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
      throw new AccessException("the administrator key is not an " + ALGORITHM + " key");
    }
  }

  /** Returns the message in a result of {@link #signMessage}, without verifying it. */
  static byte[] readMessage(byte[] signedMessage) {
    ByteReader reader = new ByteReader(signedMessage);
    reader.advance(reader.readCount());
    return Encodings.readField(reader);
  }

  /** Returns whether the administrator of {@code manualId} signed {@code signedMessage}. */
  static boolean verifyMessage(UUID manualId, byte[] signedMessage) {
    ByteReader reader = new ByteReader(signedMessage);
    byte[] signerKey = Encodings.readField(reader);
    if (!Encodings.computeHash(signerKey).equals(manualId)) {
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
