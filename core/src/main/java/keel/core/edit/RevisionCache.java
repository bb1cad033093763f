package keel.core.edit;

import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.LinkedHashMap;
import keel.core.InvalidOperationException;
import keel.core.state.KeyRange;
import keel.core.state.SiteTable;
import keel.core.state.Text;
import keel.core.state.WordChanges;
import keel.core.tree.ExecutedForm;
import keel.core.tree.NodeHashes;
import keel.core.tree.TextSlice;
import org.jspecify.annotations.Nullable;

/**
 * Remembers the texts that clients were shown, most recent first and up to a size, so that an edit
 * against one of them can be transformed. A revision is a hash, so the current text needs no entry.
 */
public final class RevisionCache implements ExecutedForm.RevisionIssuer {
  /**
   * The text of a member at one revision: the indexes from start to end of its family's text.
   *
   * @param wordChanges the family's word changes at that time
   */
  record Revision(
      long member, Text familyText, WordChanges wordChanges, KeyRange range, int start, int end)
      implements CharSequence {
    static Revision of(long member, TextSlice slice) {
      return new Revision(
          member,
          slice.family().text,
          slice.family().wordChanges,
          slice.range(),
          slice.start(),
          slice.end());
    }

    @Override
    public int length() {
      return end - start;
    }

    @Override
    public char charAt(int index) {
      return familyText.charAt(start + index);
    }

    @Override
    public String subSequence(int from, int to) {
      return familyText.substring(start + from, start + to);
    }

    @Override
    public String toString() {
      return subSequence(0, length());
    }
  }

  private static final long MAX_BYTES = 4 << 20;

  /** The tree nodes that one edit of a long text replaces. */
  private static final long TREE_VERSION_BYTES = 2000;

  private final SiteTable sites;
  private final LinkedHashMap<String, Revision> revisions = new LinkedHashMap<>(16, 0.75f, true);

  /** For each {@link Text#getLineage lineage}, the number of its revisions in the cache. */
  private final Object2IntOpenHashMap<Text.Lineage> lineageCounts = new Object2IntOpenHashMap<>();

  private long byteCount;

  public RevisionCache(SiteTable sites) {
    this.sites = sites;
  }

  @Override
  public String issueRevision(long member, TextSlice slice) {
    String name = NodeHashes.getRevision(member, slice.getText(), sites);
    Revision revision = Revision.of(member, slice);
    Revision replaced = revisions.put(name, revision);
    addBytes(revision, 1);
    if (replaced != null) {
      addBytes(replaced, -1);
    }
    while (byteCount > MAX_BYTES && revisions.size() > 1) {
      addBytes(revisions.pollFirstEntry().getValue(), -1);
    }
    return name;
  }

  /** Returns the revision {@code name} of {@code member}, or its current text if that is null. */
  Revision getRevision(long member, TextSlice current, @Nullable String name) {
    if (name == null) {
      return Revision.of(member, current);
    }
    if (name.equals(NodeHashes.getRevision(member, current.getText(), sites))) {
      issueRevision(member, current); // A later operation of the edit may name it too.
    }
    Revision revision = revisions.get(name);
    if (revision == null || revision.member() != member) {
      throw new InvalidOperationException(
          InvalidOperationException.Code.STALE_REVISION,
          "this peer no longer has revision '"
              + name
              + "' of node "
              + sites.unpack(member)
              + "; read the node again");
    }
    return revision;
  }

  /** Adds the estimated size of {@code revision} if {@code sign} is 1, and subtracts it if -1. */
  private void addBytes(Revision revision, int sign) {
    Text text = revision.familyText();
    Text.Lineage lineage = text.getLineage();
    if (lineage == null) {
      byteCount += sign * (300L + text.length() + 16L * revision.wordChanges().size());
      return;
    }
    byteCount += sign * TREE_VERSION_BYTES;
    int count = lineageCounts.addTo(lineage, sign) + sign;
    if (count == (sign > 0 ? 1 : 0)) {
      // The shared part counts once, and must not displace the revisions of its own text.
      byteCount += sign * Math.min(lineage.initialLength, MAX_BYTES / 4);
    }
    if (count == 0) {
      lineageCounts.removeInt(lineage);
    }
  }
}
