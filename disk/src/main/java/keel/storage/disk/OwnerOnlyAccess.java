package keel.storage.disk;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.AclEntry;
import java.nio.file.attribute.AclEntryFlag;
import java.nio.file.attribute.AclEntryPermission;
import java.nio.file.attribute.AclEntryType;
import java.nio.file.attribute.AclFileAttributeView;
import java.util.List;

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
    AclEntry.Builder entry =
        AclEntry.newBuilder()
            .setType(AclEntryType.ALLOW)
            .setPermissions(AclEntryPermission.values());
    try {
      entry.setPrincipal(Files.getOwner(probe));
    } finally {
      Files.delete(probe);
    }
    // The JDK does not propagate the list of a directory to the files that it already has.
    for (String name : fileNames) {
      setEntry(directory.resolve(name), entry.build());
    }
    setEntry(
        directory,
        entry.setFlags(AclEntryFlag.FILE_INHERIT, AclEntryFlag.DIRECTORY_INHERIT).build());
  }

  private static void setEntry(Path path, AclEntry entry) throws IOException {
    AclFileAttributeView view = Files.getFileAttributeView(path, AclFileAttributeView.class);
    if (!view.getAcl().equals(List.of(entry))) {
      view.setAcl(List.of(entry));
    }
  }
}
