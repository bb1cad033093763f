package keel.core.tree;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;
import keel.core.ArchiveUnavailableException;
import keel.core.state.Entry;
import keel.core.state.EntryKind;
import keel.core.state.Node;
import keel.core.state.NodeSource;
import keel.core.state.OrderKeys;
import keel.core.state.PackedIds;
import org.jspecify.annotations.Nullable;

/**
 * Decides which node shows the text of a joined node, from the state alone. A join deletes the node
 * and leaves its characters under their keys, so concurrent joins and text edits all act on one
 * text. At most one {@link Entry.Join} of a node is in effect, so no text is shown twice.
 *
 * <p>The nodes and families that a join names are never archived, so no method needs the archive.
 */
public final class Joins {
  private Joins() {}

  /**
   * Returns the join in effect for {@code member}, or null. A concurrent move or deletion of the
   * member overrides its joins.
   */
  public static Entry.@Nullable Join findJoin(NodeSource nodes, Node member) {
    List<Entry.Join> joins = listCandidates(nodes, member);
    return joins.isEmpty() ? null : joins.getLast();
  }

  /**
   * Returns the node that shows the text of {@code member}: itself, unless it is joined. On a cycle
   * of concurrent joins, whose nodes are all deleted, it is the first node that is reached twice.
   */
  public static long findHost(NodeSource nodes, long member) {
    LongSet visited = null;
    long host = member;
    for (Entry.Join join = findJoin(nodes, host); join != null; join = findJoin(nodes, host)) {
      visited = visited == null ? new LongOpenHashSet() : visited;
      if (!visited.add(host)) {
        break;
      }
      host = findTarget(nodes.getNode(join.family()), join);
    }
    return host;
  }

  /** Returns whether another node shows the text of {@code node}. */
  public static boolean isJoined(NodeSource nodes, Node node) {
    return findJoin(nodes, node) != null && findHost(nodes, node.id) != node.id;
  }

  /** Returns whether a join, in effect or not, names {@code node} or its text family. */
  public static boolean hasJoinInFamily(NodeSource nodes, Node node) {
    return !listFamilyJoins(nodes, node).isEmpty();
  }

  /** Returns whether a join, in effect or not, names {@code node} as its member. */
  public static boolean wasJoined(NodeSource nodes, Node node) {
    for (Entry.Join join : listFamilyJoins(nodes, node)) {
      if (join.member() == node.id) {
        return true;
      }
    }
    return false;
  }

  /** Returns the text family of {@code node}, and all that a chain of joins connects it to. */
  public static List<Node> listConnectedFamilies(NodeSource nodes, Node node) {
    List<Node> families = new ArrayList<>(List.of(nodes.getTextFamily(node)));
    LongSet ids = LongLinkedOpenHashSet.of(node.textFamily);
    for (int index = 0; index < families.size(); index++) {
      for (Entry.Join join : families.get(index).<Entry.Join>getList(EntryKind.JOIN)) {
        for (long id : new long[] {join.family(), nodes.getNode(join.member()).textFamily}) {
          if (ids.add(id)) {
            families.add(nodes.getNode(id));
          }
        }
      }
    }
    return families;
  }

  /** Returns the member whose boundary ends the range of {@code member}, or none. */
  public static long findNextMember(Node family, long member) {
    LongArrayList members = TextSlice.listMembers(family);
    int index = members.indexOf(member) + 1;
    return index < members.size() ? members.getLong(index) : PackedIds.NONE;
  }

  /** Returns the nodes that are joined directly to {@code member}, in their former order. */
  static List<Node> listJoinedTo(NodeSource nodes, Node family, long member) {
    List<Node> joined = new ArrayList<>();
    long nextMember = findNextMember(family, member);
    for (Entry.Join join : family.<Entry.Join>getList(EntryKind.JOIN)) {
      if (join.family() == family.id && join.nextMember() == nextMember) {
        Node node = findRecord(nodes, join.member());
        Entry.Join effective = node == null ? null : findJoin(nodes, node);
        if (effective != null
            && hasSameTarget(effective, join)
            && joined.stream().noneMatch(other -> other.id == join.member())) {
          joined.add(node);
        }
      }
    }
    joined.sort(
        (first, second) ->
            OrderKeys.compare(first.placement.key(), second.placement.key(), nodes.sites));
    return joined;
  }

  /** Returns the joins of {@code member} that could be in effect; the last one is. */
  static List<Entry.Join> listCandidates(NodeSource nodes, Node member) {
    if (member.state.isVisible() || !member.hasKind(EntryKind.DELETE)) {
      return List.of();
    }
    List<Entry.Join> joins = new ArrayList<>();
    LongSet markerIds = new LongOpenHashSet(0);
    for (Entry.Join join : listFamilyJoins(nodes, member)) {
      if (join.member() == member.id && member.findEntry(join.markerId()) >= 0) {
        joins.add(join);
        markerIds.add(join.markerId());
      }
    }
    return markerIds.size() == member.getList(EntryKind.DELETE).size()
            && Deletions.isObserved(member, member)
        ? joins
        : List.of();
  }

  static boolean hasSameTarget(Entry.Join first, Entry.Join second) {
    return first.family() == second.family() && first.nextMember() == second.nextMember();
  }

  /** Returns the member of {@code family} whose range {@code join} follows. */
  static long findTarget(Node family, Entry.Join join) {
    LongArrayList members = TextSlice.listMembers(family);
    int index = members.indexOf(join.nextMember());
    return members.getLong(index > 0 ? index - 1 : members.size() - 1);
  }

  private static Entry.@Nullable Join findJoin(NodeSource nodes, long id) {
    Node member = findRecord(nodes, id);
    return member == null ? null : findJoin(nodes, member);
  }

  private static List<Entry.Join> listFamilyJoins(NodeSource nodes, Node node) {
    Node family = node.textFamily == node.id ? node : findRecord(nodes, node.textFamily);
    return family == null ? List.of() : family.getList(EntryKind.JOIN);
  }

  /** Returns null for a node that is archived and not fetched, and so has no part in a join. */
  private static @Nullable Node findRecord(NodeSource nodes, long id) {
    try {
      return nodes.findNode(id);
    } catch (ArchiveUnavailableException e) {
      return null;
    }
  }
}
