package keel.replication.holding;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.function.Predicate;
import keel.core.ByteReader;
import keel.core.MalformedDataException;
import keel.replication.wire.StateEnvelope;

/**
 * Distinguishes a data directory from its plain copies. See
 * journal/bugs/holders-of-plain-copies.md.
 *
 * @param location that of the latest start
 * @param copyIds the ids of the directories that this one descends from, and last its own
 */
record CopyIdentity(long deviceKey, DirectoryLocation location, List<Long> copyIds) {
  /** "KEELCOPY" in ASCII, little-endian. */
  private static final StateEnvelope ENVELOPE = new StateEnvelope(0x59504f434c45454bL, 2);

  static CopyIdentity create(long deviceKey, DirectoryLocation location, List<Long> ancestorIds) {
    // The id is not random, so that a failed write or a lost file adds no copy.
    long copyId =
        UUID.nameUUIDFromBytes(location.hostAndPath().getBytes(UTF_8)).getMostSignificantBits();
    while (ancestorIds.contains(copyId)) {
      copyId++;
    }
    List<Long> copyIds = new ArrayList<>(ancestorIds);
    copyIds.add(copyId);
    return new CopyIdentity(deviceKey, location, copyIds);
  }

  /** Returns the identity of a directory that starts with {@code state}, which may be empty. */
  static CopyIdentity resolveIdentity(byte[] state, long deviceKey, DirectoryLocation location) {
    CopyIdentity stored = state.length == 0 ? null : decode(state);
    if (stored == null || stored.deviceKey != deviceKey) {
      return create(deviceKey, location, List.of());
    }
    return stored.location.isSameDirectory(location)
        ? new CopyIdentity(deviceKey, location, stored.copyIds)
        : create(deviceKey, location, stored.copyIds);
  }

  /**
   * Returns whether {@code state} is of a copy that has run, or was stored by another directory.
   */
  static boolean isCopy(byte[] state, Predicate<DirectoryLocation> isOtherDirectory) {
    try {
      CopyIdentity stored = decode(state);
      return !stored.listAncestorIds().isEmpty() || isOtherDirectory.test(stored.location);
    } catch (MalformedDataException e) {
      return false;
    }
  }

  CopyKey getKey() {
    return new CopyKey(deviceKey, copyIds.getLast());
  }

  List<Long> listAncestorIds() {
    return copyIds.subList(0, copyIds.size() - 1);
  }

  byte[] encode() {
    return ENVELOPE.encodeState(
        writer -> {
          writer.writeLong(deviceKey);
          writer.writeString(location.hostAndPath());
          writer.writeString(location.fileIdentity());
          writer.writeString(location.directoryIdentity());
          copyIds.forEach(writer::writeLong);
        });
  }

  private static CopyIdentity decode(byte[] state) {
    StateEnvelope.Content content = ENVELOPE.decodeState(state);
    ByteReader reader = content.reader();
    long deviceKey = reader.readLong();
    DirectoryLocation location =
        new DirectoryLocation(
            reader.readString(),
            reader.readString(),
            content.version() > 1 ? reader.readString() : "");
    List<Long> copyIds = new ArrayList<>();
    do {
      copyIds.add(reader.readLong());
    } while (reader.hasRemaining());
    return new CopyIdentity(deviceKey, location, copyIds);
  }
}
