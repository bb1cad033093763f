package keel.core.conflict;

import static keel.core.conflict.ConditionRecords.coversId;
import static keel.core.conflict.ConditionRecords.getConditions;
import static keel.core.conflict.ConditionRecords.listChanges;
import static keel.core.conflict.ConditionRecords.listRecords;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import keel.core.Conflict;
import keel.core.Id;
import keel.core.state.Entry;
import keel.core.state.Entry.CrossingContext;
import keel.core.state.EntryKind;
import keel.core.state.KeyRange;
import keel.core.state.Node;
import keel.core.state.NodeSource;
import keel.core.state.OrderKeys;
import keel.core.state.PackedIds;
import keel.core.state.SiteTable;
import keel.core.tree.Joins;
import keel.core.tree.Parts;

/**
 * Finds content that is under other {@linkplain ConditionRecords conditions} than those under which
 * it was inserted, moved or joined, although nobody has seen it under them.
 */
public final class ConditionConflicts {
  private ConditionConflicts() {}

  /**
   * Returns whether an ancestor of the visible text of {@code members} has a change record that is
   * concurrent with the position of one. If not, it has no conflict by its ancestors.
   */
  public static boolean hasUnseenChange(NodeSource nodes, List<Node> members) {
    List<Node> positioned = listPositioned(members);
    if (positioned.isEmpty()) {
      return false;
    }
    List<Node> ancestors = ConditionRecords.listAncestors(nodes, members.getFirst());
    if (positioned.stream().anyMatch(ConditionConflicts::hasArrivedUnderCondition)) {
      ancestors.addAll(listSplitSources(nodes, ancestors));
    }
    return ancestors.stream()
        .flatMap(ancestor -> listChanges(ancestor).stream())
        .anyMatch(change -> positioned.stream().anyMatch(node -> isConcurrent(node, change)));
  }

  /** Returns whether {@code node} was put at its position, and not created with its parent. */
  public static boolean isPositioned(Node node) {
    return node.hasKind(EntryKind.SEEN_ORDER)
        || (node.type.equals("row") // A grid needs no SeenOrder.
            && (OrderKeys.getSiteIndex(node.placement.key()) != SiteTable.INITIAL_SITE
                || node.placement.kind() != EntryKind.INITIAL));
  }

  private static List<Node> listPositioned(List<Node> members) {
    return members.stream().filter(ConditionConflicts::isPositioned).toList();
  }

  private static boolean hasArrivedUnderCondition(Node node) {
    return listRecords(node).stream().anyMatch(record -> ConditionRecords.getHash(record) != 0);
  }

  /** Returns the nodes in which the author of a condition saw the children of {@code ancestors}. */
  private static List<Node> listSplitSources(NodeSource nodes, List<Node> ancestors) {
    List<Node> sources = new ArrayList<>(0);
    for (Node part : ancestors) {
      Node source = part;
      while (source != null && source.childFamily != source.id) {
        source = Parts.findPreviousMember(nodes, source);
        if (source != null
            && !listChanges(source).isEmpty()
            && AttributeScopes.listPartsUnderCondition(nodes, source).stream()
                .anyMatch(each -> each.id == part.id)) {
          sources.add(source);
        }
      }
    }
    return sources;
  }

  /** Returns pairs of sides: the arrival of content, and the change that did not see it. */
  static List<Conflict.Side> findSides(NodeSource nodes, List<Node> members) {
    List<Conflict.Side> sides = new ArrayList<>(0);
    if (nodes.testUnrecorded(() -> hasUnseenChange(nodes, members))) {
      listPositioned(members)
          .forEach(node -> addArrivalSides(nodes, members.getFirst(), node, sides));
    }
    if (members.size() > 1) {
      addJoinSides(nodes, members, sides);
    }
    TypingConditions.addSides(nodes, members.getFirst(), sides);
    return sides;
  }

  private static boolean isConcurrent(Node node, CrossingContext change) {
    return !coversAll(change, listArrivalIds(node))
        && listCurrentRecords(node).stream().noneMatch(record -> coversId(record, change.id()));
  }

  /** Returns the records of {@code node} whose authors saw its present position. */
  private static List<CrossingContext> listCurrentRecords(Node node) {
    LongList arrivalIds = listArrivalIds(node);
    return listRecords(node).stream()
        .filter(
            record ->
                arrivalIds
                    .longStream()
                    .allMatch(
                        id ->
                            PackedIds.getSiteIndex(id) == PackedIds.getSiteIndex(record.id())
                                ? id < record.id()
                                : coversId(record, id)))
        .toList();
  }

  /** A part has arrived with the node from which it was split. */
  public static LongList listArrivalIds(Node node) {
    LongList ids = new LongArrayList(1);
    ids.add(
        node.isPart() && node.placement.kind() == EntryKind.INITIAL
            ? node.getFamily(node.getSplitKind())
            : node.placement.id());
    for (Entry.UndoMarker undo : node.<Entry.UndoMarker>getList(EntryKind.UNDO)) {
      if (undo.node() == node.id) {
        ids.add(undo.id());
      }
    }
    return ids;
  }

  private static boolean coversAll(CrossingContext record, LongList ids) {
    return ids.longStream().allMatch(id -> coversId(record, id));
  }

  private static void addArrivalSides(
      NodeSource nodes, Node host, Node node, List<Conflict.Side> sides) {
    List<Node> ancestors = ConditionRecords.listAncestors(nodes, host);
    int hash = ConditionRecords.hashConditions(ancestors);
    List<CrossingContext> own = listCurrentRecords(node);
    if (own.isEmpty()
        ? hash == 0
        : own.stream().allMatch(record -> ConditionRecords.getHash(record) == hash)) {
      return;
    }
    LongList arrivalIds = listArrivalIds(node);
    List<CrossingContext> observers =
        Stream.concat(Stream.of(host), ancestors.stream())
            .flatMap(ancestor -> listChanges(ancestor).stream())
            .filter(change -> coversAll(change, arrivalIds))
            .toList();
    if (observers.isEmpty() && hasArrivedUnderCondition(node)) {
      ancestors.addAll(listSplitSources(nodes, ancestors));
    }
    for (Node ancestor : ancestors) {
      for (CrossingContext change : listChanges(ancestor)) {
        if (isConcurrent(node, change)
            && observers.stream().noneMatch(observer -> coversId(observer, change.id()))
            && !wasSeenInside(nodes, node, ancestor, change)) {
          long id = arrivalIds.getLong(arrivalIds.size() - 1);
          addSides(
              nodes,
              arrivalIds.size() == 1 && node.placement.kind() == EntryKind.INITIAL
                  ? Conflict.Action.INSERT
                  : Conflict.Action.MOVE,
              id,
              node,
              ancestor,
              change,
              sides);
        }
      }
    }
  }

  /** Returns whether {@code node} has only moved within {@code ancestor} since {@code change}. */
  private static boolean wasSeenInside(
      NodeSource nodes, Node node, Node ancestor, CrossingContext change) {
    Entry.Placement seen =
        Arrays.stream(node.getEffectiveEntries())
            .takeWhile(Entry.Placement.class::isInstance)
            .map(Entry.Placement.class::cast)
            .filter(placement -> coversId(change, placement.id()))
            .findFirst()
            .orElse(null);
    if (seen == null || seen.id() == node.placement.id()) {
      return false;
    }
    Node family = nodes.findVisibleNode(Joins.findHost(nodes, seen.family()));
    Node parent =
        family == null || family.id != seen.family()
            ? family
            : nodes.findVisibleNode(
                KeyRange.findOwner(family, EntryKind.CHILD_BOUNDARY, seen.key(), nodes.sites));
    return parent != null && nodes.isAncestorOrSelf(ancestor, parent);
  }

  /** A joined text has the conditions of its host, which is the first of {@code members}. */
  private static void addJoinSides(
      NodeSource nodes, List<Node> members, List<Conflict.Side> sides) {
    Node host = members.getFirst();
    List<CrossingContext> records =
        members.stream().flatMap(member -> listChanges(member).stream()).toList();
    for (Node member : records.isEmpty() ? List.<Node>of() : members.subList(1, members.size())) {
      if (getConditions(member).equals(getConditions(host))) {
        continue;
      }
      List<Entry.DeleteMarker> markers = member.getDeleteMarkers();
      for (Node changed : List.of(host, member)) {
        for (CrossingContext change : listChanges(changed)) {
          if (records.stream()
              .filter(record -> coversId(record, change.id()))
              .noneMatch(
                  record -> markers.stream().anyMatch(join -> coversId(record, join.id())))) {
            addSides(
                nodes,
                Conflict.Action.JOIN,
                markers.getFirst().id(),
                member,
                changed,
                change,
                sides);
          }
        }
      }
    }
  }

  static void addSides(
      NodeSource nodes,
      Conflict.Action action,
      long arrivalId,
      Node content,
      Node changed,
      CrossingContext change,
      List<Conflict.Side> sides) {
    Id entry = nodes.sites.unpack(arrivalId);
    sides.add(new Conflict.Side(action, entry, null, nodes.sites.unpack(content.id)));
    sides.add(
        new Conflict.Side(
            Conflict.Action.EDIT,
            nodes.sites.unpack(change.id()),
            null,
            nodes.sites.unpack(changed.id)));
  }
}
