package keel.peer.access;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import keel.peer.link.DeviceId;
import keel.peer.link.Exclusion;
import keel.storage.Manifest;
import keel.storage.directory.DataDirectory;
import org.jspecify.annotations.Nullable;

/** Reads the access files of a peer that is not running. */
public final class StoredAccess {
  private StoredAccess() {}

  /** Returns the side files that a backup needs: the roster and each copy of the revocations. */
  public static List<String> listFileNames(DataDirectory directory) {
    List<String> names = new ArrayList<>(directory.listSideFiles(AccessFiles.STATE_FILE_PATTERN));
    // A revocation during the backup deletes the listed copies, but writes STATE_FILE_NAME first.
    names.addAll(List.of(AccessFiles.STATE_FILE_NAME, AccessFiles.ROSTER_FILE_NAME));
    return names;
  }

  /**
   * Returns the empty files by which a copy of {@code directory} notices the loss of its
   * revocations.
   */
  public static List<String> listMarkerNames(DataDirectory directory) {
    List<String> names = new ArrayList<>(directory.listSideFiles(AccessFiles.MARKER_PATTERN));
    names.addAll(AccessFiles.planMarkers(directory));
    return names;
  }

  /** Returns one message for each damaged file. The peer may be running. */
  public static List<String> verifyFiles(DataDirectory directory) throws AccessException {
    Manifest manifest = Objects.requireNonNull(directory.readManifest());
    AccessFiles files = new AccessFiles(directory, manifest.manualId());
    List<String> problems = new ArrayList<>();
    files
        .listDamagedNames()
        .forEach(name -> problems.add(name + " is corrupt: both halves are damaged"));
    if (files.lacksMarkedRevocation(manifest.secret())) {
      problems.add(
          "access is missing or damaged: no copy has the revocations with which the backup was written");
    }
    return problems;
  }

  public static void requireNotRefused(DataDirectory directory, @Nullable DeviceId self)
      throws AccessException {
    Exclusion exclusion = readExclusion(directory, self);
    if (exclusion != null) {
      throw new AccessException(
          exclusion == Exclusion.REVOKED
              ? AccessControl.REVOKED_MESSAGE
              : AccessControl.EXCLUDED_MESSAGE);
    }
  }

  public static byte[] readCurrentSecret(DataDirectory directory, Manifest manifest)
      throws AccessException {
    AccessFiles files = new AccessFiles(directory, manifest.manualId());
    return files.readState(manifest.secret(), null).requireCurrentSecret();
  }

  /** Returns why {@code self} was last refused, or null if a peer has admitted it since. */
  public static @Nullable Exclusion readExclusion(
      DataDirectory directory, @Nullable DeviceId self) {
    return self == null ? null : new ExclusionFile(directory).getExclusion(self);
  }

  public static List<Device> readDevices(
      DataDirectory directory, Manifest manifest, @Nullable DeviceId self) throws AccessException {
    AccessFiles files = new AccessFiles(directory, manifest.manualId());
    AccessState state = files.readState(manifest.secret(), null);
    return files.readRoster(state).listDevices(state.createPolicy(null), self, Set.of());
  }
}
