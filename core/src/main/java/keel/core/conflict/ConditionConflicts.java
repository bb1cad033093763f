package keel.core.conflict;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import keel.core.Conflict;
import keel.core.conflict.ConditionPath.Change;
import keel.core.state.Node;
import keel.core.state.NodeSource;
import keel.core.state.PackedIds;
import keel.core.table.TableSource;
import org.jspecify.annotations.Nullable;

/**
 * Finds content whose conditions have changed without anyone who saw it. The <i>witnesses</i> of an
 * {@link Arrival} are its own records and the changes on its path that cover it. It is a conflict
 * if its latest witnesses saw other conditions than the present ones, and either no witness has
 * seen one of the other changes on its path, or no change is a witness. An edit without a record
 * saw no condition.
 */
public final class ConditionConflicts {
  /** {@code change} is null if the edit that changed the conditions has no record on the path. */
  private record Mismatch(Arrival arrival, @Nullable Change change) {
    long getCause() {
      return change == null ? PackedIds.NONE : change.record().origin();
    }
  }

  /**
   * {@code depth} is that of the lowest node whose conditions the record has, or -1 if it saw
   * another path.
   */
  private record Witness(ConditionRecord record, int depth, boolean seesPresentConditions) {}

  private ConditionConflicts() {}

  /**
   * Returns true at least if the text of {@code members}, which has {@code path}, is a conflict.
   * Reads no node but their families.
   */
  public static boolean mayHaveConflict(NodeSource nodes, ConditionPath path, List<Node> members) {
    return Arrival.listArrivals(nodes, members).stream()
        .anyMatch(arrival -> !listMismatches(nodes, arrival, path).isEmpty());
  }

  /** Returns a side for each arrival in the visible text of {@code members}, then each change. */
  public static List<Conflict.Side> findSides(NodeSource nodes, List<Node> members) {
    List<Arrival> arrivals = Arrival.listArrivals(nodes, members);
    boolean hasRecord =
        !ConditionRecord.listRecords(members.getFirst()).isEmpty()
            || arrivals.stream().anyMatch(arrival -> !arrival.records().isEmpty());
    if ((arrivals.isEmpty() && !hasRecord)
        || !nodes.testConditions(
            hasRecord,
            () -> {
              ConditionPath path = ConditionPath.read(nodes, members);
              return arrivals.stream()
                  .anyMatch(each -> !listMismatches(nodes, each, path).isEmpty());
            })) {
      return List.of();
    }
    ConditionPath path = ConditionPath.read(nodes, members);
    LongSet listedCauses = listCausesOfAncestors(nodes, path);
    List<Conflict.Side> sides = new ArrayList<>();
    Set<Conflict.Side> changeSides = new LinkedHashSet<>();
    for (Arrival arrival : arrivals) {
      List<Mismatch> mismatches = listConflicts(nodes, arrival, path);
      mismatches.removeIf(mismatch -> listedCauses.contains(mismatch.getCause()));
      if (!mismatches.isEmpty()) {
        sides.add(arrival.createSide(nodes.sites));
      }
      for (Mismatch mismatch : mismatches) {
        if (arrival.kind() == Arrival.Kind.POSITION) {
          listedCauses.add(mismatch.getCause());
        }
        if (mismatch.change != null) {
          changeSides.add(
              new Conflict.Side(
                  Conflict.Action.EDIT,
                  nodes.sites.unpack(mismatch.getCause()),
                  null,
                  nodes.sites.unpack(mismatch.change.holder().id)));
        }
      }
    }
    sides.addAll(changeSides);
    return sides;
  }

  /** A subtree that has arrived as a whole is listed once for each change, at its root. */
  private static LongSet listCausesOfAncestors(NodeSource nodes, ConditionPath path) {
    LongSet causes = new LongOpenHashSet(0);
    for (ConditionPath step = path.parent; step != null; step = step.parent) {
      if (Arrival.isPositioned(step.node)) {
        listConflicts(nodes, Arrival.ofPosition(nodes, step.node), step)
            .forEach(mismatch -> causes.add(mismatch.getCause()));
      }
    }
    return causes;
  }

  private static List<Mismatch> listConflicts(
      NodeSource nodes, Arrival arrival, ConditionPath path) {
    List<Mismatch> mismatches = listMismatches(nodes, arrival, path);
    if (arrival.kind() != Arrival.Kind.WORDS) {
      Node node = arrival.node();
      // A column command inserts an empty entry into each row.
      mismatches.removeIf(
          mismatch ->
              (TableSource.isEntry(node.type)
                      && node.getChildCount() == 0
                      && !OrderDetector.hasContent(nodes, node))
                  || (mismatch.change != null
                      && new SeenPositions(nodes, mismatch.change).wasInside(node)));
    }
    return mismatches;
  }

  /** Treats a node that has only moved within the subtree of a change as new to that. */
  private static List<Mismatch> listMismatches(
      NodeSource nodes, Arrival arrival, ConditionPath path) {
    List<Mismatch> mismatches = new ArrayList<>(0);
    if (path.changes.isEmpty() && arrival.records().isEmpty()) {
      return mismatches;
    }
    // The conditions of a node apply wherever it is put.
    boolean isPosition = arrival.kind() == Arrival.Kind.POSITION;
    int depth = isPosition ? path.depth - 1 : path.depth;
    int hash = isPosition ? path.getParentHash() : path.hash;
    List<Witness> witnesses = new ArrayList<>();
    for (ConditionRecord record : arrival.records()) {
      witnesses.add(
          new Witness(record, depth, hash == (isPosition ? record.parentHash() : record.hash())));
    }
    List<Change> otherChanges = new ArrayList<>(0);
    for (Change change : path.changes) {
      int changeDepth = change.path().depth;
      if (changeDepth > depth) {
        continue;
      }
      if (arrival.isCoveredBy(change.record())) {
        boolean isPresent = change.record().hash() == change.path().hash;
        int seenDepth = hasSeenPath(nodes, change, arrival, path) ? changeDepth : -1;
        witnesses.add(new Witness(change.record(), seenDepth, isPresent));
      } else {
        otherChanges.add(change);
      }
    }
    for (Change change : otherChanges) {
      if (witnesses.stream().noneMatch(witness -> witness.record.coversRecord(change.record()))
          && (arrival.kind() == Arrival.Kind.JOIN && change.holder().id == arrival.node().id
              ? hasLostConditions(change.holder(), path)
              : hasOtherConditions(witnesses, change.path().depth, hash))) {
        mismatches.add(new Mismatch(arrival, change));
      }
    }
    if (mismatches.isEmpty()
        && !witnesses.isEmpty()
        && witnesses.size() == arrival.records().size()
        && hasOtherConditions(witnesses, 0, hash)) {
      mismatches.add(new Mismatch(arrival, null));
    }
    return mismatches;
  }

  /** Returns false if a position between the two is concurrent with {@code change}. */
  private static boolean hasSeenPath(
      NodeSource nodes, Change change, Arrival arrival, ConditionPath path) {
    List<Node> carriers = new ArrayList<>();
    if (arrival.node().id != path.node.id) {
      carriers.add(arrival.node());
    }
    for (ConditionPath step = path;
        step != null && step.depth > change.path().depth;
        step = step.parent) {
      carriers.add(step.node);
    }
    return carriers.stream()
        .map(carrier -> Arrival.ofPosition(nodes, carrier))
        .allMatch(
            position ->
                position.isCoveredBy(change.record())
                    || position.records().stream()
                        .anyMatch(record -> record.coversRecord(change.record())));
  }

  /** A joined text has the conditions of its host, so a change of {@code member} has no effect. */
  private static boolean hasLostConditions(Node member, ConditionPath path) {
    return !ConditionPath.getConditions(member).equals(ConditionPath.getConditions(path.node));
  }

  /**
   * Compares the present conditions, which have {@code hash}, with those that the latest witnesses
   * saw. One above {@code minDepth} says nothing about the conditions at that depth.
   */
  private static boolean hasOtherConditions(List<Witness> witnesses, int minDepth, int hash) {
    List<Witness> deep = witnesses.stream().filter(each -> each.depth >= minDepth).toList();
    return deep.isEmpty()
        ? hash != 0
        : deep.stream()
            .anyMatch(
                witness ->
                    !witness.seesPresentConditions
                        && deep.stream().noneMatch(other -> supersedes(other, witness)));
  }

  private static boolean supersedes(Witness later, Witness earlier) {
    return later.record.kind() == ConditionRecord.Kind.CHANGE
        && (earlier.record.kind() != ConditionRecord.Kind.CHANGE
            || (later.record.origin() != earlier.record.origin()
                && later.record.coversRecord(earlier.record)));
  }
}
