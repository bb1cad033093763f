package keel.core;

import java.util.List;

/**
 * The next edits of a range that a peer stores, in causal order.
 *
 * @param missing for each site, the last counter of the edits that the peer lacks in the range
 *     before these
 * @param edits empty at the end
 */
public record HistoryPart(Version missing, List<Edit> edits) {
  public boolean followsMissingEdits() {
    return missing.getDigest() != FixedVersion.EMPTY.getDigest();
  }
}
