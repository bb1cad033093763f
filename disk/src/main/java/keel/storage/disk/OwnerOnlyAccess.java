package keel.storage.disk;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.AclEntry;
import java.nio.file.attribute.AclEntryFlag;
import java.nio.file.attribute.AclEntryPermission;
import java.nio.file.attribute.AclEntryType;
import java.nio.file.attribute.AclFileAttributeView;
import java.nio.file.attribute.GroupPrincipal;
import java.nio.file.attribute.UserPrincipal;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;

/** Keeps other users out of a data directory on a file system with access control lists. */
final class OwnerOnlyAccess {
  private OwnerOnlyAccess() {}

  /**
   * Gives only this process's user access to {@code directory} and its present and future files.
   */
  static void restrictDirectory(Path directory, List<String> fileNames) throws IOException {
    if (!Files.getFileStore(directory).supportsFileAttributeView("acl")) {
      return;
    }
    // An existing directory may have another owner, such as the administrator who created it.
    Path probe = Files.createTempFile(directory, "owner", ".tmp");
    UserPrincipal owner;
    try {
      owner = Files.getOwner(probe);
    } finally {
      Files.delete(probe);
    }
    Set<UserPrincipal> users =
        selectUsers(owner, getAclView(directory).getAcl(), () -> findProcessUser(directory));
    if (users.isEmpty()) {
      return;
    }
    // The JDK does not propagate the list of a directory to the files that it already has.
    for (String name : fileNames) {
      setEntries(directory.resolve(name), users);
    }
    setEntries(directory, users, AclEntryFlag.FILE_INHERIT, AclEntryFlag.DIRECTORY_INHERIT);
  }

  /**
   * Returns who gets access, or nobody if the lists must stay unchanged. The new files of an
   * elevated process belong to the group Administrators, which grants nothing to a later normal
   * run. Such a process may also have another account than that run, so the users in {@code acl}
   * are kept.
   */
  static Set<UserPrincipal> selectUsers(
      UserPrincipal newFileOwner,
      List<AclEntry> acl,
      Supplier<Optional<UserPrincipal>> processUser) {
    if (!(newFileOwner instanceof GroupPrincipal)) {
      return Set.of(newFileOwner);
    }
    Set<UserPrincipal> users = new LinkedHashSet<>(processUser.get().stream().toList());
    if (!users.isEmpty()) {
      for (AclEntry entry : acl) {
        if (entry.type() == AclEntryType.ALLOW
            && entry.permissions().contains(AclEntryPermission.WRITE_DATA)
            && !(entry.principal() instanceof GroupPrincipal)) {
          users.add(entry.principal());
        }
      }
    }
    return users;
  }

  private static Optional<UserPrincipal> findProcessUser(Path directory) {
    // Unlike the property user.name, this name has its domain.
    Optional<String> name = ProcessHandle.current().info().user();
    try {
      return name.isEmpty()
          ? Optional.empty()
          : Optional.of(
              directory
                  .getFileSystem()
                  .getUserPrincipalLookupService()
                  .lookupPrincipalByName(name.get()));
    } catch (IOException e) {
      return Optional.empty(); // The domain controller may be unreachable.
    }
  }

  private static AclFileAttributeView getAclView(Path path) {
    return Files.getFileAttributeView(path, AclFileAttributeView.class);
  }

  private static void setEntries(Path path, Set<UserPrincipal> users, AclEntryFlag... flags)
      throws IOException {
    AclEntry.Builder entry =
        AclEntry.newBuilder()
            .setType(AclEntryType.ALLOW)
            .setPermissions(AclEntryPermission.values())
            .setFlags(flags);
    List<AclEntry> acl = users.stream().map(user -> entry.setPrincipal(user).build()).toList();
    if (!getAclView(path).getAcl().equals(acl)) {
      getAclView(path).setAcl(acl);
    }
  }
}
