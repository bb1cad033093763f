package keel.peer.access;

import java.util.Base64;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import keel.core.ByteReader;
import keel.core.ByteWriter;
import keel.core.MalformedDataException;
import org.jspecify.annotations.Nullable;

/**
 * The Ed25519 key that signs a manual's revocations and appoints its publishers. Immutable; never
 * stored in a data directory.
 *
 * <p>The manual's id is the hash of the public key. So every peer can verify a revocation from its
 * manifest alone, and no member can substitute another key.
 */
public record AdminKey(SigningKey signingKey) {
  private static final String MAGIC = "keel-admin";
  private static final int FORMAT_VERSION = 1;

  public static AdminKey generate() {
    return new AdminKey(SigningKey.generate());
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
      return new AdminKey(SigningKey.readFrom(reader));
    } catch (IllegalArgumentException | MalformedDataException e) {
      return null;
    }
  }

  /** Layout: "keel-admin" version "." base64url(field(PKCS #8), field(X.509), checksum). */
  public String encode() {
    ByteWriter writer = new ByteWriter(128);
    signingKey.writeTo(writer);
    byte[] body = Encodings.appendChecksum(writer.toByteArray());
    return MAGIC
        + FORMAT_VERSION
        + "."
        + Base64.getUrlEncoder().withoutPadding().encodeToString(body);
  }

  /** Returns the id of the manual that this key administers. */
  public UUID getManualId() {
    return signingKey.getFingerprint();
  }
}
