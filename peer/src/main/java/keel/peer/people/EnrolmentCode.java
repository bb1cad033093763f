package keel.peer.people;

import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import keel.core.ByteReader;
import keel.core.ByteWriter;
import keel.core.MalformedDataException;
import keel.peer.access.AccessException;
import keel.peer.access.Encodings;
import keel.peer.access.SigningKey;

/**
 * A person's secret, which adds their key on any computer. It carries the statements that authorize
 * it, so it also works on a computer that has not received them.
 */
public record EnrolmentCode(SigningKey key, List<String> statements) {
  /** A new key and the statements to record for it. */
  public record Enrolment(SigningKey key, Statement credential, List<String> statements) {}

  private static final String PREFIX = "keel-code1.";

  /** The final full stop ends the code, which mail may wrap and surround with other text. */
  private static final Pattern PATTERN = Pattern.compile(Pattern.quote(PREFIX) + "([\\w-]+)\\.");

  public static EnrolmentCode parse(String text) throws AccessException {
    Matcher matcher = PATTERN.matcher(text.replaceAll("[\\s\\p{Z}>]", "") + ".");
    if (!matcher.find()) {
      throw new AccessException(
          "not an enrolment code: expected text that starts with \"" + PREFIX + '"');
    }
    try {
      ByteReader reader =
          new ByteReader(Encodings.removeChecksum(Base64.getUrlDecoder().decode(matcher.group(1))));
      return new EnrolmentCode(
          SigningKey.readFrom(reader),
          List.copyOf(
              Encodings.readSet(
                  reader,
                  input -> Base64.getEncoder().encodeToString(Encodings.readField(input)))));
    } catch (IllegalArgumentException | MalformedDataException e) {
      throw new AccessException(
          "the enrolment code is mistyped or incomplete (its checksum does not match)");
    }
  }

  public String encode() {
    ByteWriter writer = new ByteWriter(2048);
    key.writeTo(writer);
    Encodings.writeSet(
        writer,
        statements,
        (output, each) -> Encodings.writeField(output, Base64.getDecoder().decode(each)));
    return PREFIX
        + Base64.getUrlEncoder()
            .withoutPadding()
            .encodeToString(Encodings.appendChecksum(writer.toByteArray()))
        + ".";
  }

  /**
   * Creates a key for {@code deviceId}, and cancels the person's keys of that device among {@code
   * localIds}. A grant in {@code held} outranks an older one in the code.
   *
   * @param localIds the credentials of this directory; a copy of it has the same device id and
   *     other keys, or its own device id and the keys of its original
   */
  public Enrolment enrolKey(People held, String deviceId, Set<UUID> localIds)
      throws AccessException {
    People people = held.withStatements(statements);
    List<Statement> carried =
        statements.stream().map(Statement::decode).filter(Objects::nonNull).toList();
    Statement code =
        carried.stream()
            .filter(
                each ->
                    each.manualId().equals(people.getManualId())
                        && each.claim() instanceof Claim.Credential credential
                        && credential.fingerprint().equals(key.getFingerprint()))
            .findAny()
            .orElseThrow(() -> new AccessException("the enrolment code belongs to another manual"));
    Person person = people.findPerson(code.getCredential().personId());
    if (!people.isActive(code) || person == null || person.roles().isEmpty()) {
      throw new AccessException(
          "the enrolment code is no longer valid; ask a publisher for a new one");
    }
    SigningKey newKey = SigningKey.generate();
    Statement credential =
        Statement.signClaim(
            key,
            people.getManualId(),
            code.id(),
            Set.of(),
            new Claim.Credential(
                Claim.Credential.Kind.KEY, newKey.getFingerprint(), person.id(), deviceId));
    List<Statement> recorded = new ArrayList<>(carried);
    recorded.add(credential);
    for (Statement each : people.listCredentials(person.id())) {
      if (localIds.contains(each.id())
          && each.getCredential().deviceId().equals(deviceId)
          && people.isActive(each)) {
        recorded.add(
            Statement.signClaim(
                key,
                people.getManualId(),
                code.id(),
                Set.of(),
                people.createCancellation(each.id())));
      }
    }
    return new Enrolment(
        newKey,
        credential,
        recorded.stream()
            .filter(each -> held.findStatement(each.id()) == null)
            .map(Statement::encoded)
            .toList());
  }
}
