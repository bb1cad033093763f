package keel.peer.people;

import java.util.Set;
import keel.core.ByteReader;
import keel.core.ByteWriter;
import keel.core.MalformedDataException;
import keel.peer.access.Encodings;
import keel.peer.people.Claim.Grant.Field;

/** The bytes of a {@link Claim}: a tag, and its fields in their declared order. */
final class ClaimCodec {
  private static final int GRANT = 0;
  private static final int CREDENTIAL = 1;
  private static final int CANCELLATION = 2;
  private static final int DECISIONS = 3;
  private static final int RELEASE_SIGNATURE = 4;
  private static final int RELEASE_WITHDRAWAL = 5;

  private ClaimCodec() {}

  static void writeClaim(ByteWriter writer, Claim claim) {
    switch (claim) {
      case Claim.Grant grant -> {
        writer.writeByte(GRANT);
        writer.writeString(grant.personId());
        writer.writeString(grant.name());
        Encodings.writeSet(
            writer, grant.roles(), (output, role) -> output.writeVarint(role.ordinal()));
        Encodings.writeSet(writer, grant.scope(), Encodings::writeId);
        Encodings.writeSet(writer, grant.replacedIds(), Encodings::writeUuid);
        Encodings.writeSet(writer, grant.retainedIds(), Encodings::writeUuid);
        Encodings.writeSet(
            writer, grant.changedFields(), (output, field) -> output.writeVarint(field.ordinal()));
      }
      case Claim.Credential credential -> {
        writer.writeByte(CREDENTIAL);
        writer.writeVarint(credential.kind().ordinal());
        Encodings.writeUuid(writer, credential.fingerprint());
        writer.writeString(credential.personId());
        writer.writeString(credential.deviceId());
      }
      case Claim.Decisions decisions -> {
        writer.writeByte(DECISIONS);
        writer.writeString(decisions.rootHash());
      }
      case Claim.ReleaseSignature release -> {
        writer.writeByte(RELEASE_SIGNATURE);
        writer.writeString(release.name());
        writer.writeLong(release.timeMillis());
        writer.writeLong(release.versionDigest());
        writer.writeString(release.sha256());
      }
      case Claim.ReleaseWithdrawal withdrawal -> {
        writer.writeByte(RELEASE_WITHDRAWAL);
        Encodings.writeId(writer, withdrawal.release());
        writer.writeString(withdrawal.reason());
      }
      case Claim.Cancellation cancellation -> {
        writer.writeByte(CANCELLATION);
        Encodings.writeUuid(writer, cancellation.credentialId());
        Encodings.writeSet(writer, cancellation.retainedIds(), Encodings::writeUuid);
      }
    }
  }

  static Claim readClaim(ByteReader reader) {
    int tag = reader.readByte();
    return switch (tag) {
      case GRANT ->
          new Claim.Grant(
              reader.readString(),
              reader.readString(),
              Encodings.readSet(reader, input -> readConstant(input, Role.values())),
              Encodings.readSet(reader, Encodings::readId),
              Encodings.readSet(reader, Encodings::readUuid),
              Encodings.readSet(reader, Encodings::readUuid),
              // A grant of format 4 ends here, and sets every field.
              reader.hasRemaining()
                  ? Encodings.readSet(reader, input -> readConstant(input, Field.values()))
                  : Set.of(Field.values()));
      case CREDENTIAL ->
          new Claim.Credential(
              readConstant(reader, Claim.Credential.Kind.values()),
              Encodings.readUuid(reader),
              reader.readString(),
              reader.readString());
      case CANCELLATION ->
          new Claim.Cancellation(
              Encodings.readUuid(reader), Encodings.readSet(reader, Encodings::readUuid));
      case DECISIONS -> new Claim.Decisions(reader.readString());
      case RELEASE_SIGNATURE ->
          new Claim.ReleaseSignature(
              reader.readString(), reader.readLong(), reader.readLong(), reader.readString());
      case RELEASE_WITHDRAWAL ->
          new Claim.ReleaseWithdrawal(Encodings.readId(reader), reader.readString());
      default -> throw new MalformedDataException("unknown claim tag " + tag);
    };
  }

  private static <T> T readConstant(ByteReader reader, T[] constants) {
    return constants[reader.readInt(constants.length - 1)];
  }
}
