package keel.replication.holding;

/**
 * Where a data directory is stored. A plain copy differs from its original in both components.
 *
 * @param hostAndPath is unchanged if the directory is replaced by an older copy of itself
 * @param fileIdentity is unchanged if the directory or its host is renamed
 * @param directoryIdentity as that, but outlasts the device key; empty if unknown
 */
public record DirectoryLocation(String hostAndPath, String fileIdentity, String directoryIdentity) {
  public DirectoryLocation(String hostAndPath, String fileIdentity) {
    this(hostAndPath, fileIdentity, "");
  }

  boolean isSameDirectory(DirectoryLocation other) {
    return hostAndPath.equals(other.hostAndPath) || fileIdentity.equals(other.fileIdentity);
  }
}
