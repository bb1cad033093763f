package keel.peer.people;

import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.text.Normalizer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import javax.crypto.AEADBadTagException;
import javax.crypto.Cipher;
import javax.crypto.SecretKeyFactory;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.PBEKeySpec;
import javax.crypto.spec.SecretKeySpec;
import keel.core.ByteReader;
import keel.core.ByteWriter;
import keel.core.InvalidOperationException;
import keel.core.MalformedDataException;
import keel.peer.access.AccessException;
import keel.peer.access.Encodings;
import keel.peer.access.SigningKey;
import keel.storage.directory.DataDirectory;

/** The keys of the people who have enrolled on this computer, each encrypted under a passphrase. */
public final class KeyFiles {
  private static final String PREFIX = "person-key.";
  private static final Pattern NAME_PATTERN = Pattern.compile("person-key\\.[0-9a-f-]{36}");
  private static final int FORMAT_VERSION = 1;
  private static final int MIN_PASSPHRASE_LENGTH = 8;

  /** OWASP's recommendation for PBKDF2-HMAC-SHA-256. */
  private static final int ITERATION_COUNT = 600_000;

  /** The salt is also the GCM nonce: each derived key encrypts one message. */
  private static final int SALT_BYTES = 16;

  private final DataDirectory directory;

  public KeyFiles(DataDirectory directory) {
    this.directory = directory;
  }

  /** Returns the ids of the credentials whose keys are stored here. */
  public Set<UUID> listCredentialIds() {
    return directory.listSideFiles(NAME_PATTERN).stream()
        .map(name -> UUID.fromString(name.substring(PREFIX.length())))
        .collect(Collectors.toSet());
  }

  /** Layout: version, salt, field(AES-GCM of the key), checksum. */
  public void writeKey(UUID credentialId, SigningKey key, String passphrase) {
    if (passphrase.length() < MIN_PASSPHRASE_LENGTH) {
      throw new InvalidOperationException(
          InvalidOperationException.Code.BAD_REQUEST,
          "passphrase has length %d, expected at least %d"
              .formatted(passphrase.length(), MIN_PASSPHRASE_LENGTH));
    }
    byte[] salt = new byte[SALT_BYTES];
    new SecureRandom().nextBytes(salt);
    ByteWriter plaintext = new ByteWriter(128);
    key.writeTo(plaintext);
    ByteWriter file = new ByteWriter(256);
    file.writeByte(FORMAT_VERSION);
    file.writeBytes(salt);
    try {
      Encodings.writeField(
          file,
          createCipher(Cipher.ENCRYPT_MODE, passphrase, salt).doFinal(plaintext.toByteArray()));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("the Java runtime lacks PBKDF2 or AES-GCM", e);
    }
    directory.writeSideFile(PREFIX + credentialId, Encodings.appendChecksum(file.toByteArray()));
  }

  public SigningKey unlockKey(UUID credentialId, String passphrase) throws AccessException {
    String name = PREFIX + credentialId;
    try {
      ByteReader file =
          new ByteReader(
              Encodings.removeChecksum(
                  Objects.requireNonNullElse(directory.readSideFile(name), new byte[0])));
      if (file.readByte() != FORMAT_VERSION) {
        throw new MalformedDataException("unknown format version");
      }
      Cipher cipher = createCipher(Cipher.DECRYPT_MODE, passphrase, file.readBytes(SALT_BYTES));
      return SigningKey.readFrom(new ByteReader(cipher.doFinal(Encodings.readField(file))));
    } catch (AEADBadTagException e) {
      throw new AccessException("the passphrase is wrong; your enrolment code can set a new one");
    } catch (MalformedDataException e) {
      throw new AccessException(
          "the file " + name + " is missing or damaged; enrol again with your code");
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("the Java runtime lacks PBKDF2 or AES-GCM", e);
    }
  }

  /** Returns a message for each key file whose checksum is wrong. It needs no passphrase. */
  public List<String> verifyFiles() {
    List<String> problems = new ArrayList<>();
    for (String name : directory.listSideFiles(NAME_PATTERN)) {
      byte[] file = directory.readSideFile(name);
      try {
        if (file != null) {
          var _ = Encodings.removeChecksum(file);
        }
      } catch (MalformedDataException e) {
        problems.add(
            name
                + " is corrupt: "
                + e.getMessage()
                + "; delete it, and its person enrols again with their code");
      }
    }
    return problems;
  }

  public void deleteKey(UUID credentialId) {
    directory.deleteSideFile(PREFIX + credentialId);
  }

  private static Cipher createCipher(int mode, String passphrase, byte[] salt)
      throws GeneralSecurityException {
    char[] characters = Normalizer.normalize(passphrase, Normalizer.Form.NFKC).toCharArray();
    byte[] secret =
        SecretKeyFactory.getInstance("PBKDF2WithHmacSHA256")
            .generateSecret(new PBEKeySpec(characters, salt, ITERATION_COUNT, 256))
            .getEncoded();
    Cipher cipher = Cipher.getInstance("AES/GCM/NoPadding");
    cipher.init(mode, new SecretKeySpec(secret, "AES"), new GCMParameterSpec(128, salt));
    return cipher;
  }
}
