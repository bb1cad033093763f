package keel.core.conflict;

import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.function.LongPredicate;
import keel.core.Conflict;
import keel.core.state.Entry;
import keel.core.state.EntryKind;
import keel.core.state.Node;
import keel.core.state.NodeSource;
import keel.core.state.OrderKeys;
import keel.core.state.PackedIds;
import keel.core.state.Run;
import keel.core.state.SiteTable;
import keel.core.state.Text;
import keel.core.table.TableSource;
import keel.core.text.Words;
import keel.core.tree.ChildLists;
import keel.core.tree.Joins;
import keel.core.tree.TextSlice;
import org.jspecify.annotations.Nullable;

/**
 * Content that an edit has put where it is: a node, a joined text, the words that one site has
 * typed or restored under one typing record, or a change of conditions under other conditions.
 *
 * @param ids whoever has seen all of them has seen the content there; the last names the edit
 * @param records those of the authors who have put it there
 */
public record Arrival(Kind kind, Node node, LongList ids, List<ConditionRecord> records) {
  enum Kind {
    POSITION,
    JOIN,
    WORDS,
    UNREVIEWED,
    CHANGE
  }

  /** Adds the changes of the last node of {@code path}, which is that of {@code members}. */
  static List<Arrival> listArrivals(NodeSource nodes, List<Node> members, ConditionPath path) {
    List<Arrival> arrivals = listArrivals(nodes, members);
    for (ConditionPath.Change change : path.listCombinedChanges()) {
      ConditionRecord record = change.record();
      arrivals.add(
          new Arrival(Kind.CHANGE, change.holder(), LongList.of(record.origin()), List.of(record)));
    }
    return arrivals;
  }

  /** Returns the position of the first of {@code members}, then their joins and their words. */
  private static List<Arrival> listArrivals(NodeSource nodes, List<Node> members) {
    List<Arrival> arrivals = new ArrayList<>(0);
    Node host = members.getFirst();
    if (isPositioned(host)) {
      arrivals.add(ofPosition(nodes, host));
    }
    members.subList(1, members.size()).forEach(member -> arrivals.add(ofPosition(nodes, member)));
    for (Node member : members) {
      addWords(nodes, member, arrivals);
      for (ConditionRecord record :
          ConditionRecord.listRecords(member, ConditionRecord.Kind.UNREVIEWED)) {
        arrivals.add(
            new Arrival(Kind.UNREVIEWED, member, LongList.of(record.id()), List.of(record)));
      }
    }
    return arrivals;
  }

  /** Returns whether each id of each arrival in the visible subtree of {@code root} passes. */
  public static boolean testSubtree(NodeSource nodes, Node root, LongPredicate test) {
    for (LongArrayList stack = LongArrayList.of(root.id); !stack.isEmpty(); ) {
      Node node = nodes.findVisibleNode(stack.popLong());
      if (node != null) {
        for (Arrival arrival : listArrivals(nodes, Joins.listMembers(nodes, node))) {
          if (!arrival.ids.longStream().allMatch(test)) {
            return false;
          }
        }
        ChildLists.pushChildren(node, stack);
      }
    }
    return true;
  }

  /** Returns whether {@code node} was put at its position, and not created with its parent. */
  public static boolean isPositioned(Node node) {
    // Concurrent undos of two deletions show a node that neither of them has shown.
    if (node.hasKind(EntryKind.SEEN_ORDER)
        || node.<Entry.UndoMarker>getList(EntryKind.UNDO).stream()
            .anyMatch(undo -> undo.node() == node.id)) {
      return true;
    }
    // A grid has no SeenOrder.
    return (OrderKeys.getSiteIndex(node.placement.key()) != SiteTable.INITIAL_SITE
            || node.placement.kind() != EntryKind.INITIAL)
        && (node.type.equals("row") || TableSource.isEntry(node.type));
  }

  public static Arrival ofPosition(NodeSource nodes, Node node) {
    LongList ids = new LongArrayList(1);
    // A part has arrived with the node from which it was split.
    ids.add(
        node.isPart() && node.placement.kind() == EntryKind.INITIAL
            ? node.getFamily(node.getSplitKind())
            : node.placement.id());
    for (Entry.UndoMarker undo : node.<Entry.UndoMarker>getEffectiveList(EntryKind.UNDO)) {
      if (undo.node() == node.id || node.findEntry(undo.id()) < 0) {
        ids.add(undo.id());
      }
    }
    Entry.Join join = Joins.findJoin(nodes, node);
    if (join != null) {
      ids.add(join.markerId());
    }
    List<ConditionRecord> records = ConditionRecord.listRecords(node);
    return new Arrival(
        join == null ? Kind.POSITION : Kind.JOIN,
        node,
        ids,
        records.isEmpty()
            ? records
            : records.stream().filter(record -> isRecordOfPosition(record, ids)).toList());
  }

  /** A context lacks the record's own site, of which a delayed request has not seen every id. */
  private static boolean isRecordOfPosition(ConditionRecord record, LongList ids) {
    return (record.kind() == ConditionRecord.Kind.ARRIVAL
            || record.kind() == ConditionRecord.Kind.CHANGE)
        && ids.longStream()
            .allMatch(
                id ->
                    PackedIds.getSiteIndex(id) == PackedIds.getSiteIndex(record.origin())
                        ? id < record.origin()
                        : record.coversId(id));
  }

  /** Reads the stored text, which needs no merge and also has the words of hidden sides. */
  private static void addWords(NodeSource nodes, Node member, List<Arrival> arrivals) {
    Node family = nodes.getTextFamily(member);
    if (family.text.isInitial()) {
      return;
    }
    List<ConditionRecord> records = ConditionRecord.listTypingRecords(family);
    // The key is the origin of a record, or the site for words without one.
    Long2LongMap latestIds = new Long2LongLinkedOpenHashMap(2);
    forEachWordId(
        TextSlice.of(family, member.id, nodes.sites).getText(),
        records,
        id -> {
          ConditionRecord record = findTypingRecord(records, id);
          latestIds.mergeLong(
              record == null ? PackedIds.getSiteIndex(id) : record.origin(), id, Math::max);
        });
    for (long id : latestIds.values()) {
      ConditionRecord record = findTypingRecord(records, id);
      arrivals.add(
          new Arrival(
              Kind.WORDS, member, LongList.of(id), record == null ? List.of() : List.of(record)));
    }
  }

  /** Reports, for each run that is not blank, its latest id under each of {@code records}. */
  public static void forEachWordId(
      Text text, List<ConditionRecord> records, LongConsumer consumer) {
    text.forEachRun(
        (run, characters) -> {
          if (Words.split(characters).isEmpty()) {
            return;
          }
          if (!run.hasCopy(Run.ORIGINAL)) {
            consumer.accept(run.copies()[0]);
          } else if (run.getSiteIndex() != SiteTable.INITIAL_SITE) {
            long newestId = run.getNewestId();
            consumer.accept(newestId);
            // The id of a record ends its run, so a run has at most two.
            ConditionRecord record = findTypingRecord(records, newestId);
            if (record != null && newestId - run.length() + 1 < record.origin()) {
              consumer.accept(record.origin() - 1);
            }
          }
        });
  }

  /**
   * Returns the one of the ascending typing {@code records} that applies to the character {@code
   * id}.
   */
  public static @Nullable ConditionRecord findTypingRecord(List<ConditionRecord> records, long id) {
    ConditionRecord probe =
        new ConditionRecord(id, ConditionRecord.Kind.TYPING, id, 0, 0, LongArrays.EMPTY_ARRAY);
    int found =
        Collections.binarySearch(records, probe, Comparator.comparingLong(ConditionRecord::origin));
    int index = found >= 0 ? found : ~found - 1;
    return index >= 0
            && PackedIds.getSiteIndex(records.get(index).origin()) == PackedIds.getSiteIndex(id)
        ? records.get(index)
        : null;
  }

  /** Returns whether all the content of {@link #node} has arrived. */
  boolean isWholeNode() {
    return kind == Kind.POSITION || kind == Kind.JOIN;
  }

  /** Returns whether an author who put it there had seen {@code change}. */
  boolean isAfter(ConditionRecord change) {
    return records.stream().anyMatch(record -> record.coversRecord(change));
  }

  boolean isCoveredBy(ConditionRecord change) {
    if (kind == Kind.CHANGE) {
      return change.origin() != records.getFirst().origin()
          && change.coversRecord(records.getFirst());
    }
    for (int index = 0; index < ids.size(); index++) {
      if (!change.coversId(ids.getLong(index))) {
        return false;
      }
    }
    return true;
  }

  Conflict.Side createSide(SiteTable sites) {
    Conflict.Action action =
        switch (kind) {
          case JOIN -> Conflict.Action.JOIN;
          case WORDS -> Conflict.Action.INSERT;
          case UNREVIEWED -> Conflict.Action.MOVE;
          case CHANGE -> Conflict.Action.EDIT;
          case POSITION ->
              ids.size() == 1 && node.placement.kind() == EntryKind.INITIAL
                  ? Conflict.Action.INSERT
                  : Conflict.Action.MOVE;
        };
    return new Conflict.Side(
        action, sites.unpack(ids.getLong(ids.size() - 1)), null, sites.unpack(node.id));
  }
}
