package keel.core.conflict;

import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import keel.core.Conflict;
import keel.core.conflict.Witnesses.Mismatch;
import keel.core.state.Node;
import keel.core.state.NodeSource;
import keel.core.state.PackedIds;
import org.jspecify.annotations.Nullable;

/** Lists the content of a node whose conditions have changed without {@link Witnesses}. */
public final class ConditionConflicts {
  /**
   * What a record needs to list an open conflict again.
   *
   * @param seenHash of the conditions under which the content is no conflict
   * @param seenChangeIds the changes on its path that are not among its causes
   * @param wordIds a character of each arrival of words in it
   */
  public record Summary(int seenHash, LongList seenChangeIds, LongList wordIds) {}

  private ConditionConflicts() {}

  /**
   * Returns true at least if the text of {@code members}, which has {@code path}, is a conflict.
   * Reads no node but their families.
   */
  public static boolean mayHaveConflict(NodeSource nodes, ConditionPath path, List<Node> members) {
    return Arrival.listArrivals(nodes, members, path).stream()
        .anyMatch(arrival -> !new Witnesses(nodes, arrival, path).areSufficient());
  }

  /** Returns a side for each arrival in the visible text of {@code members}, then each change. */
  public static List<Conflict.Side> findSides(NodeSource nodes, List<Node> members) {
    Set<Conflict.Side> sides = new LinkedHashSet<>(0);
    Set<Conflict.Side> changeSides = new LinkedHashSet<>(0);
    if (isCandidate(nodes, members)) {
      addArrivalSides(nodes, members, sides, changeSides);
    }
    for (Node member : members) {
      for (ConditionPath.Change change : Departures.listMissedChanges(nodes, members, member)) {
        sides.add(
            new Conflict.Side(
                Conflict.Action.MOVE,
                nodes.sites.unpack(member.placement.id()),
                null,
                nodes.sites.unpack(member.id)));
        changeSides.add(createChangeSide(nodes, change));
      }
    }
    sides.addAll(changeSides);
    return List.copyOf(sides);
  }

  private static void addArrivalSides(
      NodeSource nodes,
      List<Node> members,
      Set<Conflict.Side> sides,
      Set<Conflict.Side> changeSides) {
    ConditionPath path = ConditionPath.read(nodes, members);
    LongSet listedCauses = listCausesOfAncestors(nodes, path);
    for (Arrival arrival : Arrival.listArrivals(nodes, members, path)) {
      List<Mismatch> mismatches = new Witnesses(nodes, arrival, path).listMismatches();
      mismatches.removeIf(mismatch -> listedCauses.contains(mismatch.getCause()));
      if (!mismatches.isEmpty()) {
        (arrival.kind() == Arrival.Kind.CHANGE ? changeSides : sides)
            .add(arrival.createSide(nodes.sites));
      }
      for (Mismatch mismatch : mismatches) {
        if (arrival.kind() == Arrival.Kind.POSITION) {
          listedCauses.add(mismatch.getCause());
        }
        if (mismatch.change() != null) {
          changeSides.add(createChangeSide(nodes, mismatch.change()));
        }
      }
    }
  }

  private static Conflict.Side createChangeSide(NodeSource nodes, ConditionPath.Change change) {
    return new Conflict.Side(
        Conflict.Action.EDIT,
        nodes.sites.unpack(change.record().origin()),
        null,
        nodes.sites.unpack(change.holder().id));
  }

  /**
   * Returns null unless the text of {@code members}, which has {@code path}, has a conflict.
   *
   * @param includesAncestors whether that of an ancestor's position counts too
   */
  public static @Nullable Summary findSummary(
      NodeSource nodes, ConditionPath path, List<Node> members, boolean includesAncestors) {
    boolean hasDeparted = hasMissedChange(nodes, members);
    for (ConditionPath step = path.parent; includesAncestors && step != null; step = step.parent) {
      hasDeparted |= hasMissedChange(nodes, List.of(step.node));
    }
    if (!includesAncestors && !hasDeparted && !mayHaveConflict(nodes, path, members)) {
      return null;
    }
    LongSet listedCauses = listCausesOfAncestors(nodes, path);
    LongSet causes = new LongOpenHashSet(0);
    IntSet seenHashes = new IntOpenHashSet(1);
    LongList wordIds = new LongArrayList(0);
    for (Arrival arrival : Arrival.listArrivals(nodes, members, path)) {
      Witnesses witnesses = new Witnesses(nodes, arrival, path);
      List<Mismatch> mismatches = witnesses.listMismatches();
      mismatches.removeIf(mismatch -> listedCauses.contains(mismatch.getCause()));
      if (!mismatches.isEmpty()) {
        mismatches.forEach(mismatch -> causes.add(mismatch.getCause()));
        seenHashes.add(witnesses.getSeenHash());
        if (arrival.kind() == Arrival.Kind.WORDS) {
          wordIds.addAll(arrival.ids());
        }
      }
    }
    if ((includesAncestors && causes.addAll(listedCauses)) || hasDeparted) {
      seenHashes.add(ConditionRecord.UNKNOWN_HASH);
    }
    if (seenHashes.isEmpty()) {
      return null;
    }
    LongList seenChangeIds = new LongArrayList(0);
    path.changes.forEach(change -> seenChangeIds.add(change.record().origin()));
    // A context covers the earlier ids of a site too.
    seenChangeIds.removeIf(
        (long id) ->
            causes.longStream().anyMatch(cause -> PackedIds.isCovered(cause, new long[] {id})));
    return new Summary(
        seenHashes.size() == 1 ? seenHashes.iterator().nextInt() : ConditionRecord.UNKNOWN_HASH,
        seenChangeIds,
        wordIds);
  }

  private static boolean hasMissedChange(NodeSource nodes, List<Node> members) {
    return members.stream()
        .anyMatch(member -> !Departures.listMissedChanges(nodes, members, member).isEmpty());
  }

  /** Reads no ancestor of unedited content, and no character where no record is near. */
  private static boolean isCandidate(NodeSource nodes, List<Node> members) {
    Node host = members.getFirst();
    boolean hasRecord =
        members.stream()
            .flatMap(member -> Stream.of(member, nodes.getTextFamily(member)))
            .anyMatch(node -> !ConditionRecord.listRecords(node).isEmpty());
    return (hasRecord
            || members.size() > 1
            || Arrival.isPositioned(host)
            || !nodes.getTextFamily(host).text.isInitial())
        && nodes.testConditions(
            hasRecord,
            () -> {
              ConditionPath path = ConditionPath.read(nodes, members);
              return (hasRecord || !path.changes.isEmpty())
                  && mayHaveConflict(nodes, path, members);
            });
  }

  /** A subtree that has arrived as a whole is listed once for each change, at its root. */
  private static LongSet listCausesOfAncestors(NodeSource nodes, ConditionPath path) {
    LongSet causes = new LongOpenHashSet(0);
    for (ConditionPath step = path.parent; step != null; step = step.parent) {
      if (Arrival.isPositioned(step.node)) {
        new Witnesses(nodes, Arrival.ofPosition(nodes, step.node), step)
            .listMismatches()
            .forEach(mismatch -> causes.add(mismatch.getCause()));
      }
    }
    return causes;
  }
}
