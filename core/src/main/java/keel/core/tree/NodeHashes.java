package keel.core.tree;

import java.util.Map;
import keel.core.Hashes;
import keel.core.state.Entry;
import keel.core.state.EntryKind;
import keel.core.state.Node;
import keel.core.state.SiteTable;
import org.jspecify.annotations.Nullable;

/** Hashes that are the same on all peers that hold the same edits. */
public final class NodeHashes {
  private static final long FNV_PRIME = 0x100000001b3L;
  private static final Entry[] NO_ENTRIES = {};

  private NodeHashes() {}

  /** Returns what {@code node} contributes to the tree hash, which edits maintain incrementally. */
  public static long hashNode(Node node, SiteTable sites) {
    long hash = hashChange(null, node, sites);
    for (Entry entry : node.getEntries()) {
      hash += entry.kind() == EntryKind.INITIAL ? 0 : sites.hashId(entry.id());
    }
    return hash;
  }

  /**
   * Returns how much the tree hash changes by the position, state and content of {@code node}.
   *
   * @param before null if the node is new
   */
  @SuppressWarnings("ReferenceEquality")
  public static long hashChange(@Nullable Node before, Node node, SiteTable sites) {
    long change =
        before == null
            ? hashString(sites.hashId(node.id), node.type)
                + hashValues(NO_ENTRIES, node.getEntries(), sites)
            : hashValues(before.getEntries(), node.getEntries(), sites);
    if (before == null || before.placement != node.placement || before.state != node.state) {
      change += hashPosition(node, sites) - (before == null ? 0 : hashPosition(before, sites));
    }
    if (before == null || before.text != node.text) {
      change += hashText(node, sites) - (before == null ? 0 : hashText(before, sites));
    }
    return change;
  }

  /** Returns the difference between two lists, without reading the entries at their equal ends. */
  @SuppressWarnings("ReferenceEquality")
  private static long hashValues(Entry[] before, Entry[] after, SiteTable sites) {
    if (before == after) {
      return 0;
    }
    int start = 0;
    int beforeEnd = before.length;
    int afterEnd = after.length;
    while (start < beforeEnd && start < afterEnd && before[start] == after[start]) {
      start++;
    }
    while (start < beforeEnd && start < afterEnd && before[beforeEnd - 1] == after[afterEnd - 1]) {
      beforeEnd--;
      afterEnd--;
    }
    long change = 0;
    for (int index = start; index < beforeEnd; index++) {
      change -= hashValue(before[index], sites);
    }
    for (int index = start; index < afterEnd; index++) {
      change += hashValue(after[index], sites);
    }
    return change;
  }

  /** Hashes the strings of {@code entry} that an export shows. */
  private static long hashValue(Entry entry, SiteTable sites) {
    if (entry instanceof Entry.Value value) {
      return hashString(hashString(sites.hashId(value.id()), value.name()), value.value());
    }
    if (entry instanceof Entry.Markup mark) {
      long typeHash = hashString(sites.hashId(mark.id()), mark.type());
      long hash = typeHash;
      for (Map.Entry<String, String> attribute : mark.attributes().entrySet()) {
        hash += hashString(hashString(typeHash, attribute.getKey()), attribute.getValue());
      }
      return hash;
    }
    return 0;
  }

  /** {@link String#hashCode} would be equal for strings as similar as "1O" and "20". */
  private static long hashString(long seed, String text) {
    long hash = seed;
    for (int index = 0; index < text.length(); index++) {
      hash = (hash ^ text.charAt(index)) * FNV_PRIME;
    }
    return Hashes.combine(hash, text.length());
  }

  private static long hashPosition(Node node, SiteTable sites) {
    return node.hashPosition(node.state, sites);
  }

  private static long hashText(Node node, SiteTable sites) {
    return Hashes.combine(sites.hashId(node.id), node.text.hashCharacters());
  }
}
