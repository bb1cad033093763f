package keel.core.conflict;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import keel.core.Conflict;
import keel.core.Id;
import keel.core.paragraph.NodeViews;
import keel.core.state.Boundaries;
import keel.core.state.Dismissals;
import keel.core.state.Entry;
import keel.core.state.EntryKind;
import keel.core.state.Node;
import keel.core.state.NodeSource;
import keel.core.state.OrderKeys;
import keel.core.state.PackedIds;
import keel.core.state.SiteTable;
import keel.core.tree.Joins;

/**
 * A split copies the attributes that its author saw, so its part lacks a concurrent change. Two
 * kinds of {@link Entry.CrossingContext} detect that: the <i>scope</i> of a change covers the
 * splits and joins that its author saw, and the <i>acknowledgement</i> of a part covers the scopes
 * that the splitter saw. The separation of a joined node writes an acknowledgement too, which also
 * covers the marker of the join. A join writes a <i>difference record</i> for each attribute in
 * which its two nodes differ. That is a scope whose key has both values, so no change matches it.
 */
public final class AttributeScopes {
  /** The key of an acknowledgement, and the prefix of that of a scope. No node has it. */
  private static final int[] KEY_PREFIX = OrderKeys.addOffset(OrderKeys.getInitialKey(2), -1);

  /** Attributes that identify an element, which a part must not repeat. */
  public static final Set<String> IDENTIFYING_ATTRIBUTES = Set.of("id", "xml:id", "keel-alias");

  private AttributeScopes() {}

  /**
   * Returns whether the attribute {@code name} describes all the content of its node, as a
   * condition does.
   */
  public static boolean appliesToParts(String name) {
    return !IDENTIFYING_ATTRIBUTES.contains(name) && !name.startsWith("keel-");
  }

  /** Returns the attributes that apply to parts, and in which two nodes differ. */
  public static List<String> listDifferences(Node first, Node second) {
    Map<String, String> firstValues = NodeViews.getAttributes(first);
    Map<String, String> secondValues = NodeViews.getAttributes(second);
    return Stream.concat(firstValues.keySet().stream(), secondValues.keySet().stream())
        .filter(
            name ->
                appliesToParts(name)
                    && !Objects.equals(firstValues.get(name), secondValues.get(name)))
        .distinct()
        .sorted()
        .toList();
  }

  /** Returns the scope name of the difference record for the present values of {@code name}. */
  public static String formatDifference(Node host, Node member, String name) {
    return name
        + '\0'
        + NodeViews.getAttributes(host).get(name)
        + '\0'
        + NodeViews.getAttributes(member).get(name);
  }

  /**
   * Returns whether someone who saw {@code member} in {@code host} has given that another value of
   * {@code name} than it had at the join.
   */
  public static boolean isChangedSinceJoin(Node host, Node member, String name) {
    return !coversJoin(listScopes(member, formatDifference(host, member, name)), member)
        && (coversJoin(listScopes(host, name), member)
            || (ConditionPath.NAMES.contains(name)
                && ConditionRecord.listRecords(host, ConditionRecord.Kind.CHANGE).stream()
                    .anyMatch(
                        change ->
                            member.getDeleteMarkers().stream()
                                .anyMatch(join -> change.coversId(join.id())))));
  }

  private static boolean coversJoin(List<Entry.CrossingContext> records, Node member) {
    return records.stream()
        .anyMatch(
            record ->
                member.getDeleteMarkers().stream()
                    .anyMatch(join -> PackedIds.isCovered(join.id(), record.context())));
  }

  /**
   * Returns whether someone who saw {@code first} and {@code second} apart has made an attribute
   * differ, after the split or separation of {@code second}. Merging them would extend or remove
   * it. Values with which {@code second} has been joined before are no change.
   */
  public static boolean hasChangeOfOnePart(NodeSource nodes, Node first, Node second) {
    return listDifferences(first, second).stream()
        .anyMatch(name -> hasChangeOfOnePart(nodes, first, second, name));
  }

  /** As above, for one of the {@link #listDifferences differences}. */
  public static boolean hasChangeOfOnePart(NodeSource nodes, Node first, Node second, String name) {
    if (wasJoinedWithValues(first, second, name)) {
      return false;
    }
    if (ConditionPath.NAMES.contains(name)
        && second.isPart()
        && !Joins.wasJoined(nodes, second)
        && listScopes(first, name).stream()
            .noneMatch(scope -> isUnseenPart(nodes, first, scope, second))) {
      return true; // Also if the text before it has been joined to one with other conditions.
    }
    for (Node changed : List.of(first, second)) {
      for (Entry.CrossingContext scope : listScopes(changed, name)) {
        if (!isAcknowledged(second, scope) && !isUnseenPart(nodes, changed, scope, second)) {
          return true;
        }
      }
    }
    return false;
  }

  /** Returns the parts that have copied the latest change of {@code name}, and have no scope. */
  public static List<Node> listInheritingParts(NodeSource nodes, Node node, String name) {
    return listScopes(node, name).stream()
        .flatMap(
            scope ->
                listUnseenParts(nodes, node, scope).stream()
                    .filter(
                        part -> isAcknowledged(part, scope) && listScopes(part, name).isEmpty()))
        .distinct()
        .toList();
  }

  /** Returns whether {@code node} may have a change of a condition that a part lacks. */
  static boolean hasConditionScope(Node node) {
    return node.hasKind(EntryKind.CROSSING_CONTEXT)
        && ConditionPath.NAMES.stream().anyMatch(name -> !listScopes(node, name).isEmpty());
  }

  /**
   * Returns whether a site has joined {@code second} with the present values of {@code name}, and
   * no other site has changed them since the separation.
   */
  private static boolean wasJoinedWithValues(Node first, Node second, String name) {
    for (Entry record : listScopes(second, formatDifference(first, second, name))) {
      if (Stream.concat(listScopes(first, name).stream(), listScopes(second, name).stream())
          .filter(scope -> !isAcknowledged(second, scope))
          .allMatch(
              scope -> PackedIds.getSiteIndex(scope.id()) == PackedIds.getSiteIndex(record.id()))) {
        return true;
      }
    }
    return false;
  }

  /**
   * Returns a context that covers at least the conflicting values that {@code part} was created
   * with.
   */
  public static long[] getCreationContext(Node part) {
    return listRecords(part).stream()
        .filter(
            each ->
                !isScope(each)
                    && PackedIds.getSiteIndex(each.id()) == PackedIds.getSiteIndex(part.id))
        .mapToLong(Entry::id)
        .sorted()
        .limit(1)
        .toArray();
  }

  /** Returns false for a part that the author saw undone, so that its redo copies the change. */
  private static boolean isUnseenPart(
      NodeSource nodes, Node node, Entry.CrossingContext scope, Node part) {
    return (!part.isPart()
            || Joins.wasJoined(nodes, part)
            || !PackedIds.isCovered(part.id, scope.context()))
        && listUnseenParts(nodes, node, scope).stream().anyMatch(each -> each.id == part.id);
  }

  private static boolean isAcknowledged(Node part, Entry scope) {
    return listRecords(part).stream()
        .anyMatch(each -> !isScope(each) && PackedIds.isCovered(scope.id(), each.context()));
  }

  public static boolean isRecordKey(int[] key) {
    return OrderKeys.getCommonLength(key, KEY_PREFIX) == KEY_PREFIX.length;
  }

  public static Entry createScope(long id, String name, LongList seenIds) {
    return new Entry.CrossingContext(id, createKey(name), PackedIds.createContext(seenIds));
  }

  public static Entry createAcknowledgement(long id, LongList scopeIds) {
    return new Entry.CrossingContext(id, KEY_PREFIX, PackedIds.createContext(scopeIds));
  }

  public static List<Entry.CrossingContext> listScopes(Node node, String name) {
    int[] key = createKey(name);
    return listRecords(node).stream().filter(each -> Arrays.equals(each.key(), key)).toList();
  }

  /**
   * Returns whether an open conflict names a part that lacks a change of the attribute {@code
   * name}.
   */
  public static boolean hasOpenConflict(NodeSource nodes, Node node, String name) {
    List<Conflict.Side> sides = findConflictSides(nodes, node).get(name);
    return sides != null && !Dismissals.isDismissed(node, Conflict.Kind.CONCURRENT_SPLIT, sides);
  }

  /** Returns whether an open conflict of {@code node} says that a part lacks its condition. */
  public static boolean lacksConditionChange(NodeSource nodes, Node node, long partId) {
    Id part = nodes.sites.unpack(partId);
    return hasConditionScope(node)
        && findConflictSides(nodes, node).entrySet().stream()
            .anyMatch(
                each ->
                    ConditionPath.NAMES.contains(each.getKey())
                        && each.getValue().stream().anyMatch(side -> part.equals(side.target()))
                        && !Dismissals.isDismissed(
                            node, Conflict.Kind.CONCURRENT_SPLIT, each.getValue()));
  }

  /** Returns the ids of the splits and joins that delimit {@code node}. */
  public static LongList listExtentIds(NodeSource nodes, Node node) {
    LongList ids = new LongArrayList(0);
    for (Node member : Joins.listMembers(nodes, node)) {
      member.getDeleteMarkers().forEach(marker -> ids.add(marker.id()));
      for (Entry.Join join : listJoinsTo(nodes, member)) {
        listSeparations(nodes, join).forEach(separation -> ids.add(separation.id()));
      }
      for (EntryKind kind : Boundaries.KINDS) {
        Node family = nodes.getNode(member.getFamily(kind));
        family.getBoundaries(kind).forEach(each -> ids.add(each.member()));
        if (family.hasKind(EntryKind.WITHDRAWAL)) {
          family.getList(EntryKind.WITHDRAWAL).forEach(each -> ids.add(each.id()));
          family.getList(kind).forEach(each -> ids.add(each.id()));
        }
      }
    }
    return ids;
  }

  /** Returns the ids of the scopes that the members of {@code node} have or have acknowledged. */
  public static LongList listScopeIds(NodeSource nodes, Node node) {
    LongList ids = new LongArrayList(0);
    for (Node member : Joins.listMembers(nodes, node)) {
      for (Entry.CrossingContext record : listRecords(member)) {
        ids.addAll(isScope(record) ? LongList.of(record.id()) : LongList.of(record.context()));
      }
    }
    return ids;
  }

  /**
   * Returns, by attribute name, a side for each part that lacks a change of {@code node}, then one
   * for the change.
   */
  static Map<String, List<Conflict.Side>> findConflictSides(NodeSource nodes, Node node) {
    Map<String, List<Conflict.Side>> sidesByName = new TreeMap<>();
    for (Entry.CrossingContext scope : listRecords(node)) {
      for (Node part : isScope(scope) ? listUnseenParts(nodes, node, scope) : List.<Node>of()) {
        Map<String, String> attributes = NodeViews.getAttributes(node);
        List<String> names = new ArrayList<>(listDifferences(node, part));
        if (hasLostCondition(node, scope)) {
          ConditionPath.NAMES.stream()
              .filter(name -> listScopes(part, name).isEmpty())
              .forEach(names::add);
        }
        for (String name : names) {
          if (Arrays.equals(scope.key(), createKey(name))
              && !hasChosenValue(node, part, name, scope)) {
            Conflict.Side change =
                new Conflict.Side(
                    Conflict.Action.EDIT,
                    nodes.sites.unpack(scope.id()),
                    attributes.get(name),
                    null);
            Id partId = nodes.sites.unpack(part.id);
            Conflict.Side split = new Conflict.Side(Conflict.Action.SPLIT, partId, null, partId);
            List<Conflict.Side> sides =
                sidesByName.computeIfAbsent(name, _ -> new ArrayList<>(List.of(change)));
            if (!sides.contains(split)) {
              sides.add(sides.size() - 1, split);
            }
          }
        }
      }
    }
    return sidesByName;
  }

  /**
   * Returns whether the author of {@code scope} has restored a condition that a concurrent undo has
   * removed. Its parts then lack that change, although they do not differ from {@code node}.
   */
  private static boolean hasLostCondition(Node node, Entry scope) {
    return ConditionRecord.listRecords(node, ConditionRecord.Kind.CHANGE).stream()
            .anyMatch(
                change ->
                    change.hash() != change.parentHash()
                        && PackedIds.getSiteIndex(change.id()) == PackedIds.getSiteIndex(scope.id())
                        && change.id() > scope.id())
        && ConditionPath.getConditions(node).isEmpty();
  }

  /**
   * Returns whether the splitter saw the change with {@code scope}, or someone has set {@code name}
   * on {@code part}. A choice to follow {@code node} is no value of the part's own.
   */
  private static boolean hasChosenValue(Node node, Node part, String name, Entry scope) {
    return isAcknowledged(part, scope)
        || part.getValues(EntryKind.ATTRIBUTE).stream()
            .anyMatch(
                value ->
                    value.name().equals(name)
                        && !value.isInitial()
                        && !ChoiceConflicts.isCopiedToParts(node, value));
  }

  /** Returns the visible parts whose content the author of {@code scope} saw in {@code node}. */
  private static List<Node> listUnseenParts(
      NodeSource nodes, Node node, Entry.CrossingContext scope) {
    List<Node> parts = new ArrayList<>(List.of(node));
    LongSet visitedIds = LongOpenHashSet.of(node.id);
    for (int partIndex = 0; partIndex < parts.size(); partIndex++) {
      Node host = parts.get(partIndex);
      for (Node member : Joins.listMembers(nodes, host)) {
        if (member.id != host.id
            && member.getDeleteMarkers().stream()
                .noneMatch(join -> PackedIds.isCovered(join.id(), scope.context()))) {
          continue;
        }
        for (Entry.Join join : listJoinsTo(nodes, member)) {
          Node separated = nodes.findVisibleNode(join.member());
          if (separated != null
              && isSeparatedUnseen(nodes, join, scope)
              && visitedIds.add(separated.id)) {
            parts.add(separated);
          }
        }
        for (EntryKind kind : Boundaries.KINDS) {
          Node family = nodes.getNode(member.getFamily(kind));
          Boundaries boundaries = family.getBoundaries(kind);
          for (Entry.Boundary end = boundaries.findEnd(member.id);
              end != null && !hasSeenBoundary(scope, family, end) && visitedIds.add(end.member());
              end = boundaries.findEnd(end.member())) {
            Node part = nodes.findVisibleNode(end.member());
            if (part != null) {
              parts.add(part);
            }
          }
        }
      }
    }
    return parts.subList(1, parts.size());
  }

  /** A concurrent edit can keep or redo a split that the author of {@code scope} saw undone. */
  private static boolean hasSeenBoundary(
      Entry.CrossingContext scope, Node family, Entry.Boundary boundary) {
    long part = boundary.member();
    long[] context = scope.context();
    return PackedIds.isCovered(part, context)
        && (family.<Entry.Withdrawal>getList(EntryKind.WITHDRAWAL).stream()
                .noneMatch(
                    undo ->
                        undo.entryKind() == boundary.kind()
                            && undo.reference() == part
                            && PackedIds.isCovered(undo.id(), context))
            || family.<Entry.Boundary>getList(boundary.kind()).stream()
                .anyMatch(
                    copy -> copy.member() == part && PackedIds.isCovered(copy.id(), context)));
  }

  /** Returns the joins to {@code member}, in effect or not. */
  private static List<Entry.Join> listJoinsTo(NodeSource nodes, Node member) {
    return Joins.hasJoinInFamily(nodes, member)
        ? new Joins(nodes).getIndex(member.textFamily).listJoinsTo(member.id)
        : List.of();
  }

  /** Returns whether the author of {@code scope} had seen {@code join}, but no separation of it. */
  private static boolean isSeparatedUnseen(
      NodeSource nodes, Entry.Join join, Entry.CrossingContext scope) {
    List<Entry.CrossingContext> separations = listSeparations(nodes, join);
    return PackedIds.isCovered(join.markerId(), scope.context())
        && !separations.isEmpty()
        && separations.stream().noneMatch(each -> PackedIds.isCovered(each.id(), scope.context()));
  }

  /** Returns the acknowledgements of the edits that have ended {@code join}. */
  private static List<Entry.CrossingContext> listSeparations(NodeSource nodes, Entry.Join join) {
    return listRecords(nodes.getNode(join.member())).stream()
        .filter(each -> !isScope(each) && PackedIds.isCovered(join.markerId(), each.context()))
        .toList();
  }

  private static List<Entry.CrossingContext> listRecords(Node node) {
    return node.<Entry.CrossingContext>getList(EntryKind.CROSSING_CONTEXT).stream()
        .filter(each -> isRecordKey(each.key()))
        .toList();
  }

  private static boolean isScope(Entry.CrossingContext record) {
    return record.key().length > KEY_PREFIX.length;
  }

  private static int[] createKey(String name) {
    return OrderKeys.appendSegment(
        KEY_PREFIX,
        KEY_PREFIX.length,
        name.hashCode() & (Integer.MAX_VALUE >> 1),
        SiteTable.INITIAL_SITE,
        OrderKeys.OFFSET_STEP);
  }
}
