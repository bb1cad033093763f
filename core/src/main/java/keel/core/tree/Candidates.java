package keel.core.tree;

import java.util.List;
import keel.core.state.Entry;
import keel.core.state.EntryKind;
import keel.core.state.Node;

/**
 * The placements of a node that have no skip marker, in list order. The last is the initial one.
 */
public final class Candidates {
  private Candidates() {}

  public static Entry.Placement getFirst(Node node) {
    return findFrom(node, 0);
  }

  /** Returns the candidate after {@code candidate}, which must not be the initial placement. */
  public static Entry.Placement getNext(Node node, Entry.Placement candidate) {
    return findFrom(node, node.findPlacement(candidate.id()) + 1);
  }

  private static Entry.Placement findFrom(Node node, int start) {
    Entry[] entries = node.getEffectiveEntries();
    int index = start;
    while (Entry.getKind(entries[index]) != EntryKind.INITIAL
        && isSkipped(node, entries[index].id())) {
      index++;
    }
    return (Entry.Placement) entries[index];
  }

  public static boolean isSkipped(Node node, long placementId) {
    for (Entry.Skip skip : node.<Entry.Skip>getEffectiveList(EntryKind.SKIP)) {
      if (skip.placementId() == placementId) {
        return true;
      }
    }
    return false;
  }

  /** Returns the targets that no mover has seen, latest first. Two of them are concurrent. */
  public static List<Entry.Placement> listLatestTargets(Node node) {
    return node.<Entry.Placement>getEffectiveList(EntryKind.TARGET).stream()
        .filter(target -> !node.isSuperseded(target.id()))
        .toList();
  }

  /** Returns the hidden sides of a conflict of moves, unless someone may have dismissed that. */
  public static List<Entry.Placement> listLosingTargets(Node node) {
    return node.hasKind(EntryKind.DISMISSAL)
        ? List.of()
        : listLatestTargets(node).stream()
            .filter(
                target ->
                    !target.hasSamePosition(node.placement)
                        && node.findPlacement(target.id())
                            > node.findPlacement(node.placement.id()))
            .toList();
  }
}
