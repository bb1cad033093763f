package keel.core.document;

import keel.core.ArchiveUnavailableException;
import keel.core.Id;
import keel.core.InvalidOperationException;
import keel.core.edit.context.Revision;
import keel.core.paragraph.NodeText;
import keel.core.state.Node;
import keel.core.state.NodeSource;
import keel.core.state.OrderKeys;
import keel.core.state.SiteTable;
import keel.core.tree.Joins;
import keel.core.tree.TextAnchor;
import keel.core.view.StateView;
import org.jspecify.annotations.Nullable;

/**
 * Names a text range by the keys of its first and last character, so that the name is valid on each
 * peer and after splits, joins and moves. A key is its text family, and the digit, site and offset
 * of each segment, separated by commas. A space separates the two keys.
 */
public final class AnchoredRanges {
  /** Offsets in the text of {@code node}, which is visible. */
  public record Range(Id node, int from, int to) {}

  /** The text of a node at one revision. Use it on the thread of its document. */
  public static final class RevisionText {
    private final Revision revision;
    private final SiteTable sites;

    public RevisionText(Revision revision, SiteTable sites) {
      this.revision = revision;
      this.sites = sites;
    }

    public String getText() {
      return revision.toString();
    }

    /** The range must not be empty. */
    public String encodeRange(int from, int to) {
      return encodeKey(revision, from, sites) + " " + encodeKey(revision, to - 1, sites);
    }
  }

  private record TextPosition(Id node, int offset, int textLength) {}

  private AnchoredRanges() {}

  /**
   * Returns what is left of the range {@code encoded}; after a split, its part in the first node.
   * Returns null if {@code encoded} is malformed, or no visible node has its position.
   */
  public static @Nullable Range findRange(StateView state, String encoded) {
    String[] keys = encoded.split(" ", -1);
    try {
      TextPosition start = findPosition(state, keys[0], false);
      TextPosition end = findPosition(state, keys[1], true);
      if (start != null && end != null && start.node.equals(end.node)) {
        return new Range(start.node, start.offset, Math.max(start.offset, end.offset));
      } else if (start != null && (end == null || start.offset < start.textLength)) {
        return new Range(start.node, start.offset, start.textLength);
      }
      return end == null ? null : new Range(end.node, 0, end.offset);
    } catch (NumberFormatException
        | IndexOutOfBoundsException
        | InvalidOperationException
        | ArchiveUnavailableException e) {
      return null;
    }
  }

  private static String encodeKey(Revision text, int offset, SiteTable sites) {
    Revision.Part part = text.findPartEndingAt(offset + 1);
    int[] key = part.familyText().getKey(part.getIndex(offset));
    StringBuilder encoded = new StringBuilder(sites.unpack(part.family()).toString());
    for (int index = 0; index < key.length; index += OrderKeys.SEGMENT_LENGTH) {
      int siteIndex = key[index + 1];
      encoded.append(',').append(key[index]);
      encoded
          .append(',')
          .append(siteIndex == SiteTable.INITIAL_SITE ? 0 : sites.getSite(siteIndex));
      encoded.append(',').append(key[index + 2]);
    }
    return encoded.toString();
  }

  private static @Nullable TextPosition findPosition(
      StateView state, String encoded, boolean isEnd) {
    NodeSource nodes = state.getNodes();
    String[] fields = encoded.split(",", -1);
    Id family = Id.parse(fields[0]);
    if (family == null || fields.length == 1) {
      return null;
    }
    int[] key = new int[fields.length - 1];
    for (int index = 0; index < key.length; index += OrderKeys.SEGMENT_LENGTH) {
      long site = Long.parseLong(fields[index + 2]);
      key[index] = Integer.parseInt(fields[index + 1]);
      key[index + 1] = site == 0 ? SiteTable.INITIAL_SITE : nodes.sites.findIndex(site);
      key[index + 2] = Integer.parseInt(fields[index + 3]);
      if (key[index + 1] < 0) {
        return null;
      }
    }
    Node member = new TextAnchor(state.lookUp(family).id, key).findShownMember(nodes);
    if (member == null) {
      return null;
    }
    Node host = nodes.getNode(Joins.findHost(nodes, member));
    NodeText text = NodeText.of(nodes, host);
    int offset =
        text.findOffset(member.id, isEnd ? OrderKeys.getBoundAfter(key) : key, nodes.sites);
    return offset < 0
        ? null
        : new TextPosition(nodes.sites.unpack(host.id), offset, text.getCharacters().length());
  }
}
