package keel.replication.holding;

/**
 * Where a data directory is stored. A plain copy differs from its original in both components.
 *
 * @param hostAndPath is unchanged if the directory is replaced by an older copy of itself
 * @param fileIdentity is unchanged if the directory or its host is renamed
 */
public record DirectoryLocation(String hostAndPath, String fileIdentity) {
  boolean isSameDirectory(DirectoryLocation other) {
    return hostAndPath.equals(other.hostAndPath) || fileIdentity.equals(other.fileIdentity);
  }
}
