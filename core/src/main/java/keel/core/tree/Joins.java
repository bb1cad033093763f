package keel.core.tree;

import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongList;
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
  private final NodeSource nodes;
  private final Long2ObjectMap<JoinIndex> indexes = new Long2ObjectOpenHashMap<>(2);

  /** An instance serves one query, for which it indexes each family once. */
  public Joins(NodeSource nodes) {
    this.nodes = nodes;
  }

  /**
   * Returns the join in effect for {@code member}, or null. A concurrent move or deletion of the
   * member overrides its joins.
   */
  public static Entry.@Nullable Join findJoin(NodeSource nodes, Node member) {
    return mayBeJoined(nodes, member) ? new Joins(nodes).findJoin(member) : null;
  }

  /**
   * Returns the node that shows the text of {@code member}: itself, unless it is joined. On a cycle
   * of concurrent joins, whose nodes are all deleted, it is the first node that is reached twice.
   */
  public static long findHost(NodeSource nodes, long member) {
    Node node = findRecord(nodes, member);
    return node == null ? member : findHost(nodes, node);
  }

  public static long findHost(NodeSource nodes, Node member) {
    return mayBeJoined(nodes, member) ? new Joins(nodes).followJoins(member.id) : member.id;
  }

  /** Returns whether the manual shows the text of {@code member}. */
  public static boolean isShown(NodeSource nodes, long member) {
    return nodes.findVisibleNode(findHost(nodes, member)) != null;
  }

  /** Returns whether another node shows the text of {@code node}. */
  public static boolean isJoined(NodeSource nodes, Node node) {
    return findHost(nodes, node) != node.id;
  }

  /** Returns whether someone who saw the join of {@code member} has deleted its host. */
  public static boolean isDeletedAfterJoin(NodeSource nodes, Node member) {
    Node host = nodes.getNode(findHost(nodes, member));
    if (host.id == member.id || host.state.isVisible() || findJoin(nodes, host) != null) {
      return false; // A host that is itself joined is on a cycle, which nobody has deleted.
    }
    for (Deletion reaching : Deletions.findReaching(nodes, host)) {
      Deletion deletion = excludeJoinDeletions(nodes, reaching.node());
      if (member.getDeleteMarkers().stream().anyMatch(marker -> deletion.covers(marker.id()))) {
        return true;
      }
    }
    return false;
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
        long id = getOtherFamily(nodes, families.get(index), join);
        if (ids.add(id)) {
          families.add(nodes.getNode(id));
        }
      }
    }
    return families;
  }

  /** Returns the family that {@code join} connects its {@code holder} to; perhaps that itself. */
  public static long getOtherFamily(NodeSource nodes, Node holder, Entry.Join join) {
    return join.family() != holder.id
            || holder.getBoundaries(EntryKind.TEXT_BOUNDARY).findMember(join.member()) >= 0
        ? join.family()
        : nodes.getNode(join.member()).textFamily;
  }

  /** Returns the member whose boundary ends the range of {@code member}, or none. */
  public static long findNextMember(Node family, long member) {
    Entry.Boundary end = family.getBoundaries(EntryKind.TEXT_BOUNDARY).findEnd(member);
    return end == null ? PackedIds.NONE : end.member();
  }

  /** As {@link NodeText#listMembers}, without merging their text. */
  public static List<Node> listMembers(NodeSource nodes, Node node) {
    return hasJoinInFamily(nodes, node) ? new Joins(nodes).listMembers(node) : List.of(node);
  }

  /** Returns {@code node}, and in preorder the nodes that are joined to it. */
  public List<Node> listMembers(Node node) {
    List<Node> members = new ArrayList<>(nodes.deriveMembers(node.id, () -> findMembers(node)));
    members.set(0, node); // It may be another copy of the node than at the first call.
    return members;
  }

  private List<Node> findMembers(Node node) {
    List<Node> members = new ArrayList<>();
    for (List<Node> stack = new ArrayList<>(List.of(node)); !stack.isEmpty(); ) {
      Node member = stack.removeLast();
      members.add(member);
      for (Node joined : listJoinedTo(member.textFamily, member.id).reversed()) {
        if (joined.id != node.id) { // A node has one target, so only the first can repeat.
          stack.add(joined);
        }
      }
    }
    return members;
  }

  /** Returns the joins by which {@code member} is joined: one, or several concurrent ones. */
  public static List<Entry.Join> listJoins(NodeSource nodes, Node member) {
    return new Joins(nodes).listCandidates(member);
  }

  /** Returns the visible nodes whose join to {@code host} a keep marker overrides. */
  public static List<Node> listOverriddenTails(NodeSource nodes, Node host) {
    return !hasJoinInFamily(nodes, host)
        ? List.of()
        : new Joins(nodes)
            .listFormerTails(host)
            .longStream()
            .mapToObj(nodes::findVisibleNode)
            .filter(tail -> tail != null && !tail.listOverriddenMarkers().isEmpty())
            .toList();
  }

  /** Returns the nodes that were split off the end of {@code host}, or were once joined to it. */
  public LongList listFormerTails(Node host) {
    Node last = listMembers(host).getLast();
    return listFormerTails(nodes.getTextFamily(last), last.id);
  }

  /** As above, for the last {@code member} of a text. Reads only its {@code family}. */
  public LongList listFormerTails(Node family, long member) {
    LongList tails = new LongArrayList();
    getIndex(family.id).listJoinsTo(member).forEach(join -> tails.add(join.member()));
    long next = findNextMember(family, member);
    if (next != PackedIds.NONE) {
      tails.add(next);
    }
    return tails;
  }

  /** Returns the marker that says that {@code member} was moved as part of a text, or null. */
  public static Entry.@Nullable JoinMarker findCarriedMarker(Node member) {
    return member.<Entry.JoinMarker>getList(EntryKind.JOIN_MARKER).stream()
        .filter(Entry.JoinMarker::isCarried)
        .findFirst()
        .orElse(null);
  }

  /** Spares a later look-up of {@code family}. */
  public void addFamily(Node family) {
    indexes.put(family.id, JoinIndex.of(family));
  }

  /** Returns the joins of {@code member} that could be in effect; the last one is. */
  public List<Entry.Join> listCandidates(Node member) {
    return listCandidates(Deletion.of(member));
  }

  /** As above, if the member had only the markers of {@code deletion}. */
  public List<Entry.Join> listCandidates(Deletion deletion) {
    Node member = deletion.node();
    if (member.state.isVisible() || !deletion.isInEffect()) {
      return List.of();
    }
    List<Entry.Join> joins = new ArrayList<>(1);
    for (Entry.Join join : getIndex(member.textFamily).listJoinsOf(member.id)) {
      if (deletion.hasMarker(join.markerId())) {
        joins.add(join);
      }
    }
    for (Entry.DeleteMarker marker : deletion.markers()) {
      if (!namesMarker(joins, marker)) {
        return List.of();
      }
    }
    return joins;
  }

  /** Returns whether {@code marker} deletes {@code node} for a join. */
  public static boolean isJoinMarker(NodeSource nodes, Node node, Entry.DeleteMarker marker) {
    return namesMarker(listFamilyJoins(nodes, node), marker);
  }

  private static boolean namesMarker(List<Entry.Join> joins, Entry.DeleteMarker marker) {
    for (Entry.Join join : joins) {
      if (join.markerId() == marker.id()) {
        return true;
      }
    }
    return false;
  }

  /**
   * Returns the markers of {@code node}, without those of its joins if it also has others. What a
   * joiner has seen must not count as seen by a concurrent deleter.
   */
  public static Deletion excludeJoinDeletions(NodeSource nodes, Node node) {
    Deletion all = Deletion.of(node);
    Deletion others = all.selectMarkers(marker -> !isJoinMarker(nodes, node, marker));
    return others.markers().isEmpty() ? all : others;
  }

  public static boolean hasSameTarget(Entry.Join first, Entry.Join second) {
    return first.family() == second.family() && first.nextMember() == second.nextMember();
  }

  /** Returns the nodes that are joined directly to {@code target}, in their former order. */
  public List<Node> listJoinedTo(long family, long target) {
    return getIndex(family).isLarge()
        ? nodes.deriveJoinedNodes(target, () -> findJoinedTo(family, target))
        : findJoinedTo(family, target);
  }

  private List<Node> findJoinedTo(long family, long target) {
    List<Node> joined = new ArrayList<>(1);
    for (List<Entry.Join> joins : getIndex(family).groupJoinsTo(target)) {
      Node member = nodes.getNode(joins.getFirst().member());
      if (getIndex(family).isLarge()) {
        nodes.retainMember(member);
      }
      Entry.Join effective = findJoin(member);
      if (effective != null && joins.stream().anyMatch(join -> hasSameTarget(effective, join))) {
        joined.add(member);
      }
    }
    joined.sort(
        (first, second) ->
            OrderKeys.compare(first.placement.key(), second.placement.key(), nodes.sites));
    return joined;
  }

  private long followJoins(long member) {
    Long2LongMap hosts = nodes.getTextHosts();
    long current = member;
    for (LongSet visited = new LongOpenHashSet(); visited.add(current); ) {
      Node node = hosts.containsKey(current) ? null : findRecord(nodes, current);
      Entry.Join join = node == null ? null : findJoin(node);
      if (join == null) { // On a cycle, the result depends on the start and is not cached.
        long host = hosts.getOrDefault(current, current);
        visited.forEach(id -> hosts.put(id, host));
        return host;
      }
      current = getIndex(join.family()).getTarget(join);
    }
    return current;
  }

  private Entry.@Nullable Join findJoin(Node member) {
    List<Entry.Join> joins = listCandidates(member);
    return joins.isEmpty() ? null : joins.getLast();
  }

  public JoinIndex getIndex(long family) {
    return indexes.computeIfAbsent(family, _ -> JoinIndex.of(nodes.getNode(family)));
  }

  private static boolean mayBeJoined(NodeSource nodes, Node member) {
    return isDeletedByItself(member) && hasJoinInFamily(nodes, member);
  }

  private static boolean isDeletedByItself(Node member) {
    return !member.state.isVisible() && Deletion.of(member).isInEffect();
  }

  private static List<Entry.Join> listFamilyJoins(NodeSource nodes, Node node) {
    Node family = node.textFamily == node.id ? node : findRecord(nodes, node.textFamily);
    return family == null ? List.of() : family.getList(EntryKind.JOIN);
  }

  /** Returns null for a node that is archived and not fetched, and so has no part in a join. */
  public static @Nullable Node findRecord(NodeSource nodes, long id) {
    try {
      return nodes.findNode(id);
    } catch (ArchiveUnavailableException e) {
      return null;
    }
  }
}
