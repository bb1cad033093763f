package keel.core.history;

import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.Arrays;
import java.util.List;
import keel.core.Id;
import keel.core.Version;
import keel.core.paragraph.NodeText;
import keel.core.state.Boundaries;
import keel.core.state.EntryKind;
import keel.core.state.Node;
import keel.core.state.NodeSource;
import keel.core.state.OrderKeys;
import keel.core.state.PackedIds;
import keel.core.state.SiteTable;
import keel.core.tree.Joins;
import keel.core.tree.Parts;
import keel.core.tree.TextSlice;
import org.jspecify.annotations.Nullable;

/**
 * One side of a comparison. The two sides may number their sites differently.
 *
 * @param nodes a whole state, or a {@link NodeReplay}
 * @param tree has the parents of {@code nodes}, and the same sites
 */
public record ComparedState(NodeSource nodes, Version version, NodeSource tree) {
  @Nullable Node findNode(Id id) {
    return version.contains(id) ? nodes.findNode(nodes.sites.pack(id)) : null;
  }

  Id getId(long packedId) {
    return nodes.sites.unpack(packedId);
  }

  /**
   * Returns the node that shows the content of {@code id}: itself, unless it is joined or undone.
   */
  Id findHost(Id id) {
    Node node = findNode(id);
    return node == null ? id : getId(Joins.findHost(nodes, nodes.resolveUndonePart(node)));
  }

  /** Returns whether {@code id} exists and has a range of its family. */
  boolean isMember(Id id) {
    Node node = findNode(id);
    return node != null && !node.isUndonePart();
  }

  /** Returns the nearest member before the split-off {@code node} that {@code other} has too. */
  @Nullable Id findSharedPredecessor(Node node, ComparedState other) {
    return findSharedPredecessor(node, other, new Long2LongOpenHashMap(0));
  }

  /** As above. {@code results} has those of earlier calls, by member, and gets the new ones. */
  @Nullable Id findSharedPredecessor(Node node, ComparedState other, Long2LongMap results) {
    Boundaries boundaries = Parts.getBoundaries(nodes, node);
    int end = boundaries.findMember(node.id);
    int index = end;
    long shared = PackedIds.NONE;
    for (; index > 0; index--) {
      if (results.containsKey(boundaries.getMember(index))) {
        shared = results.get(boundaries.getMember(index));
        break;
      } else if (other.isMember(getId(boundaries.getMember(index - 1)))) {
        shared = boundaries.getMember(index - 1);
        break;
      }
    }
    for (index = Math.max(1, index); index <= end; index++) {
      results.put(boundaries.getMember(index), shared);
    }
    return shared == PackedIds.NONE ? null : getId(shared);
  }

  /** Returns the members directly after {@code id} that {@code other} lacks. */
  List<Id> listUnsharedSuccessors(Id id, EntryKind kind, ComparedState other) {
    Node node = findNode(id);
    Node family = node == null ? null : nodes.findNode(node.getFamily(kind));
    if (node == null || family == null || node.isUndonePart()) {
      return List.of();
    }
    Boundaries boundaries = family.getBoundaries(kind);
    return boundaries.subList(boundaries.findMember(node.id), boundaries.size()).stream()
        .map(boundary -> getId(boundary.member()))
        .takeWhile(member -> !other.isMember(member))
        .toList();
  }

  /** Returns whether {@code id} shows a character that was typed by the time of {@code other}. */
  boolean hasSharedText(Id id, ComparedState other) {
    Node node = findNode(id);
    return node != null
        && NodeText.of(nodes, node).listSlices().stream()
            .anyMatch(slice -> hasSharedText(slice, other));
  }

  private boolean hasSharedText(TextSlice slice, ComparedState other) {
    return Arrays.stream(slice.getText().getRuns())
        .filter(run -> run.length() > 0)
        .map(
            run ->
                run.getSiteIndex() == SiteTable.INITIAL_SITE
                    ? slice.family().id
                    : run.getNewestId())
        .anyMatch(origin -> other.version.contains(getId(origin)));
  }

  /** Returns the nodes whose text {@code id} shows. */
  List<Id> listTextMembers(Id id) {
    Node node = findNode(id);
    return node == null || node.isUndonePart()
        ? List.of()
        : NodeText.of(nodes, node).listMembers().stream().map(member -> getId(member.id)).toList();
  }

  /** Returns a value that is equal for equal positions in any two states. */
  LongList describePosition(Node node) {
    LongList position = LongArrayList.of(nodes.sites.hashId(node.placement.family()));
    int[] key = node.placement.key();
    for (int index = 0; index < key.length; index++) {
      position.add(
          index % OrderKeys.SEGMENT_LENGTH == 1 ? nodes.sites.getSite(key[index]) : key[index]);
    }
    return position;
  }
}
