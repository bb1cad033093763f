package keel.peer.access;

import java.lang.System.Logger.Level;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicReference;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import keel.core.ByteReader;
import keel.core.ByteWriter;
import keel.core.MalformedDataException;
import keel.peer.link.RedundantRecords;
import keel.storage.StorageException;
import keel.storage.directory.DataDirectory;
import org.jspecify.annotations.Nullable;

/**
 * The side files that hold the revocations and the roster. Thread-safe.
 *
 * <p>Each file is two equal halves, so that it survives damage to one. A half is: magic (8 bytes),
 * version (1 byte), manual id, content, checksum.
 *
 * <p>The revocations are stored again as {@code access.ID} for the id of each. An older copy of the
 * directory cannot overwrite that name, and the name still identifies the revocation if the content
 * is damaged. A backup also has an empty marker {@code backup-revocation-ID} for each.
 */
final class AccessFiles {
  static final String STATE_FILE_NAME = "access";
  static final String ROSTER_FILE_NAME = "devices";
  private static final String INVITATION_FILE_NAME = "invitation";
  static final String DAMAGE_MESSAGE =
      "the file \"access\" and its copies are damaged or missing, so this peer admits no device until a member"
          + " has sent it the revocations again; if it stays unlinked, restart it with --join and a"
          + " current invitation";

  /** "KEELACCS" in little-endian byte order. */
  private static final long MAGIC = 0x534343414c45454bL;

  private static final int FORMAT_VERSION = 1;
  private static final Pattern COPY_NAME_PATTERN =
      Pattern.compile(STATE_FILE_NAME + "\\.(\\p{XDigit}{16})");

  /** The suffix of a format-2 copy has 8 digits, and is no id. */
  static final Pattern STATE_FILE_PATTERN =
      Pattern.compile(STATE_FILE_NAME + "(\\.(\\p{XDigit}{8}){1,2})?");

  private static final String MARKER_PREFIX = "backup-revocation-";
  static final Pattern MARKER_PATTERN = Pattern.compile(MARKER_PREFIX + "\\p{XDigit}{16}");

  private final DataDirectory directory;
  private final UUID manualId;
  private final AtomicReference<@Nullable AccessState> pendingState = new AtomicReference<>();
  private final AtomicReference<byte @Nullable []> pendingRoster = new AtomicReference<>();

  AccessFiles(DataDirectory directory, UUID manualId) {
    this.directory = directory;
    this.manualId = manualId;
  }

  /**
   * Merges the intact copies. If they lack a revocation that was stored, the result admits nobody:
   * both {@code manifestSecret} and {@code invitationSecret} may be retired.
   */
  AccessState readState(byte[] manifestSecret, byte @Nullable [] invitationSecret)
      throws AccessException {
    AccessState state = new AccessState(manualId, manifestSecret);
    Set<Long> storedIds = new HashSet<>();
    boolean hasDamagedFile = false;
    for (String name : directory.listSideFiles(STATE_FILE_PATTERN)) {
      try {
        ByteReader reader = openFile(name);
        state = reader == null ? state : state.mergeEncoded(reader, true);
      } catch (MalformedDataException | StorageException e) {
        hasDamagedFile = true;
        Matcher copyName = COPY_NAME_PATTERN.matcher(name);
        if (copyName.matches()) {
          storedIds.add(HexFormat.fromHexDigitsToLong(copyName.group(1)));
        }
      }
    }
    storedIds.addAll(state.listRevocationIds());
    storedIds.addAll(listMarkedIds());
    if (hasDamagedFile && storedIds.isEmpty()) {
      // Only the invitation can name the latest revocation. Without one, no state covers the id 0.
      storedIds.add(
          invitationSecret == null ? 0 : Revocation.getId(Encodings.computeHash(invitationSecret)));
    }
    if (storedIds.stream().allMatch(state::coversRevocation)) {
      return state;
    }
    logWarning(DAMAGE_MESSAGE);
    return new AccessState(manualId, manifestSecret, storedIds);
  }

  /** Returns the names of the markers that a backup of {@code directory} gets. */
  static List<String> planMarkers(DataDirectory directory) {
    return directory.listSideFiles(COPY_NAME_PATTERN).stream()
        .map(name -> MARKER_PREFIX + name.substring(STATE_FILE_NAME.length() + 1))
        .toList();
  }

  /** Omits the ids whose copies exist, since those may remain from a join of another manual. */
  private List<Long> listMarkedIds() {
    List<String> namesWithCopy = planMarkers(directory);
    return directory.listSideFiles(MARKER_PATTERN).stream()
        .filter(name -> !namesWithCopy.contains(name))
        .map(name -> HexFormat.fromHexDigitsToLong(name.substring(MARKER_PREFIX.length())))
        .toList();
  }

  /** Returns whether the intact copies lack a revocation that a backup was written with. */
  boolean lacksMarkedRevocation(byte[] manifestSecret) throws AccessException {
    List<Long> markedIds = listMarkedIds();
    return !markedIds.isEmpty()
        && !markedIds.stream().allMatch(readState(manifestSecret, null)::coversRevocation);
  }

  /**
   * Stores and returns {@code givenSecret} if it is not the manifest's, and otherwise returns the
   * stored one. So an invitation still readmits this device after a restart.
   */
  byte @Nullable [] updateInvitationSecret(byte[] manifestSecret, byte @Nullable [] givenSecret)
      throws AccessException {
    try {
      if (givenSecret != null && !Arrays.equals(givenSecret, manifestSecret)) {
        ByteWriter writer = new ByteWriter(givenSecret.length + 1);
        Encodings.writeField(writer, givenSecret);
        directory.writeSideFile(INVITATION_FILE_NAME, encodeFile(writer.toByteArray()));
        return givenSecret;
      }
      ByteReader reader = openFile(INVITATION_FILE_NAME);
      return reader == null ? givenSecret : Encodings.readField(reader);
    } catch (MalformedDataException | StorageException e) {
      logWarning("cannot use the file \"" + INVITATION_FILE_NAME + "\": " + e.getMessage());
      return givenSecret;
    }
  }

  Roster readRoster(AccessState state) throws AccessException {
    try {
      ByteReader reader = openFile(ROSTER_FILE_NAME);
      Roster roster = reader == null ? new Roster() : Roster.decode(reader);
      if (state.hasRevocations()) {
        roster.applyPolicy(state.createPolicy(null)); // The file does not say who is excluded.
      }
      return roster;
    } catch (MalformedDataException e) {
      logWarning("the file \"devices\" is damaged; other peers will supply the list of devices");
      return new Roster();
    }
  }

  List<String> listDamagedNames() throws AccessException {
    List<String> damagedNames = new ArrayList<>();
    for (String name : new TreeSet<>(StoredAccess.listFileNames(directory))) {
      try {
        openFile(name);
      } catch (MalformedDataException | StorageException e) {
        damagedNames.add(name);
      }
    }
    return damagedNames;
  }

  /** Makes the next {@link #writePending} store {@code state}, unless it has no revocation. */
  void setPendingState(AccessState state) {
    if (state.hasRevocations()) {
      pendingState.set(state);
    }
  }

  void setPendingRoster(Roster roster) {
    pendingRoster.set(roster.encode());
  }

  boolean hasPending() {
    return pendingState.get() != null || pendingRoster.get() != null;
  }

  /** Blocks until the pending contents are durable. After a failure they remain pending. */
  synchronized void writePending() {
    AccessState state = pendingState.get();
    if (state != null) {
      writeState(state);
      pendingState.compareAndSet(state, null);
    }
    byte[] roster = pendingRoster.get();
    if (roster != null) {
      directory.writeSideFile(ROSTER_FILE_NAME, encodeFile(roster));
      pendingRoster.compareAndSet(roster, null);
    }
  }

  static void logWarning(String message) {
    System.getLogger("keel.peer").log(Level.WARNING, message);
  }

  /** Adds the copies of {@code state} to the stored revocations, durably. */
  synchronized void writeCopies(AccessState state) {
    byte[] file = encodeFile(state.encode());
    listCopyNames(state).forEach(name -> directory.writeSideFile(name, file));
  }

  private static List<String> listCopyNames(AccessState state) {
    return state.listRevocationIds().stream()
        .map(id -> STATE_FILE_NAME + '.' + HexFormat.of().toHexDigits(id))
        .toList();
  }

  private void writeState(AccessState state) {
    List<String> names = new ArrayList<>(listCopyNames(state));
    try {
      writeCopies(state);
    } catch (StorageException e) {
      // An empty copy fits on a full disk, and its name makes the next start wait for the
      // revocation.
      names.removeAll(directory.listSideFiles(STATE_FILE_PATTERN));
      names.forEach(name -> directory.writeSideFile(name, new byte[0]));
      throw e;
    }
    names.add(STATE_FILE_NAME);
    directory.writeSideFile(STATE_FILE_NAME, encodeFile(state.encode()));
    for (String name : directory.listSideFiles(STATE_FILE_PATTERN)) {
      if (!names.contains(name)) {
        directory.deleteSideFile(name);
      }
    }
    directory.listSideFiles(MARKER_PATTERN).forEach(directory::deleteSideFile);
  }

  private byte[] encodeFile(byte[] content) {
    ByteWriter writer = new ByteWriter(2 * content.length + 80);
    writer.writeLong(MAGIC);
    writer.writeByte(FORMAT_VERSION);
    Encodings.writeUuid(writer, manualId);
    writer.writeBytes(content);
    byte[] half = Encodings.appendChecksum(writer.toByteArray());
    writer.clear();
    writer.writeBytes(half);
    writer.writeBytes(half);
    return writer.toByteArray();
  }

  /** Returns null if the file is absent, or remains from a failed join of another manual. */
  private @Nullable ByteReader openFile(String name) throws AccessException {
    byte[] file = directory.readSideFile(name);
    if (file == null) {
      return null;
    }
    ByteReader reader = new ByteReader(RedundantRecords.selectIntactRecord(file, MAGIC));
    reader.advance(Long.BYTES);
    int version = reader.readByte();
    if (version != FORMAT_VERSION) {
      throw new AccessException(
          "the file \"%s\" has format version %d, expected %d; upgrade Keel"
              .formatted(name, version, FORMAT_VERSION));
    }
    return Encodings.readUuid(reader).equals(manualId) ? reader : null;
  }
}
