package keel.peer.people;

import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import keel.core.ByteReader;
import keel.core.ByteWriter;
import keel.core.MalformedDataException;
import keel.peer.access.AccessException;
import keel.peer.access.Encodings;
import keel.peer.access.SigningKey;
import keel.storage.directory.DataDirectory;
import org.jspecify.annotations.Nullable;

/**
 * The sign-ins on this computer, which last until their sign-out. Each has a file that is named
 * after the hash of its secret and signed by its person's key, so access to the data directory
 * neither reveals nor creates one. Thread-safe.
 */
public final class SignIns {
  private static final Pattern NAME_PATTERN = Pattern.compile("sign-in\\.[0-9a-f-]{36}");

  private final DataDirectory directory;
  private final Map<String, Statement> credentialsBySecret = new ConcurrentHashMap<>();

  public SignIns(DataDirectory directory) {
    this.directory = directory;
  }

  /**
   * Returns the secret of a new sign-in with {@code key}, which is that of {@code credentialId}.
   */
  public String createSecret(UUID credentialId, SigningKey key) throws AccessException {
    String secret = UUID.randomUUID().toString();
    ByteWriter message = new ByteWriter(80);
    message.writeString(getFileName(secret));
    Encodings.writeUuid(message, credentialId);
    directory.writeSideFile(getFileName(secret), key.signMessage(message.toByteArray()));
    return secret;
  }

  /** Returns the key under which {@code secret} was created, even if that is no longer active. */
  public @Nullable Statement findCredential(People people, String secret) {
    return credentialsBySecret.computeIfAbsent(
        secret, _ -> readCredential(people, getFileName(secret)));
  }

  /** Returns the ids of the keys that have a sign-in here, even if their files are gone. */
  public Set<UUID> listCredentialIds(People people) {
    return directory.listSideFiles(NAME_PATTERN).stream()
        .map(name -> readCredential(people, name))
        .filter(Objects::nonNull)
        .map(Statement::id)
        .collect(Collectors.toSet());
  }

  public void deleteSecret(String secret) {
    directory.deleteSideFile(getFileName(secret));
    credentialsBySecret.remove(secret);
  }

  /** Ends the sign-ins of a stopped peer. */
  public void deleteAll() {
    directory.listSideFiles(NAME_PATTERN).forEach(directory::deleteSideFile);
  }

  /** Ends the sign-ins whose keys match {@code filter}. */
  public void deleteMatching(People people, Predicate<Statement> filter) {
    for (String name : directory.listSideFiles(NAME_PATTERN)) {
      Statement credential = readCredential(people, name);
      if (credential != null && filter.test(credential)) {
        directory.deleteSideFile(name);
      }
    }
    credentialsBySecret.values().removeIf(filter);
  }

  private @Nullable Statement readCredential(People people, String fileName) {
    byte[] file = directory.readSideFile(fileName);
    if (file == null) {
      return null;
    }
    try {
      ByteReader message = new ByteReader(SigningKey.readMessage(file));
      Statement statement =
          message.readString().equals(fileName)
              ? people.findStatement(Encodings.readUuid(message))
              : null;
      return statement != null
              && statement.claim() instanceof Claim.Credential key
              && key.kind() == Claim.Credential.Kind.KEY
              && SigningKey.verifyMessage(key.fingerprint(), file)
          ? statement
          : null;
    } catch (MalformedDataException e) {
      return null;
    }
  }

  private static String getFileName(String secret) {
    return "sign-in." + Encodings.computeHash(secret.getBytes(StandardCharsets.UTF_8));
  }
}
