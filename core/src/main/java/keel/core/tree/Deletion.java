package keel.core.tree;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import keel.core.Conflict;
import keel.core.state.Entry;
import keel.core.state.EntryKind;
import keel.core.state.Node;
import keel.core.state.OrderKeys;
import keel.core.state.PackedIds;
import keel.core.state.Run;
import keel.core.state.SiteTable;
import keel.core.state.Text;
import keel.core.table.SpanWitnesses;

/** Some or all of the delete markers that apply to {@code node}; see {@link Deletions}. */
public record Deletion(Node node, List<Entry.DeleteMarker> markers) {
  public static Deletion of(Node node) {
    return new Deletion(node, node.getDeleteMarkers());
  }

  public Deletion selectMarkers(Predicate<Entry.DeleteMarker> filter) {
    List<Entry.DeleteMarker> selected = new ArrayList<>(markers.size());
    for (int index = 0; index < markers.size(); index++) {
      if (filter.test(markers.get(index))) {
        selected.add(markers.get(index));
      }
    }
    return new Deletion(node, selected);
  }

  public boolean hasMarker(long markerId) {
    for (int index = 0; index < markers.size(); index++) {
      if (markers.get(index).id() == markerId) {
        return true;
      }
    }
    return false;
  }

  /**
   * Returns whether the markers delete their node. Their contexts count together, or it would
   * return after two authors have each moved and deleted it.
   */
  boolean isInEffect() {
    return !markers.isEmpty() && isObserved(node, this::covers);
  }

  /** Returns the markers whose authors saw {@code descendant} under its present parent. */
  Deletion selectObservers(Node descendant) {
    return selectMarkers(
        marker -> isObserved(descendant, marker::covers) && areUndosObserved(descendant, marker));
  }

  /** Returns whether the context of some marker contains {@code id}. */
  public boolean covers(long id) {
    for (int index = 0; index < markers.size(); index++) {
      if (markers.get(index).covers(id)) {
        return true;
      }
    }
    return false;
  }

  boolean coversAll(LongArrayList ids) {
    return matchesAll(ids, this::covers);
  }

  /** Returns true only if every marker observes a plain node that has {@code moveIds}. */
  boolean observesAll(LongArrayList moveIds) {
    for (int index = 0; index < markers.size(); index++) {
      if (!matchesAll(moveIds, markers.get(index)::covers)) {
        return false;
      }
    }
    return true;
  }

  /** Returns the ids of the content of {@code deleted} and {@code text} that no deleter saw. */
  public LongArrayList findLateEdits(Node deleted, Text text) {
    LongArrayList ids = new LongArrayList();
    for (Entry entry : deleted.getEntries()) {
      if (!covers(entry.id()) && isNewContent(deleted, entry)) {
        ids.add(entry.id());
      }
    }
    addLateText(text, ids);
    return ids;
  }

  /** Adds to {@code ids} the {@link Run#forEachId ids} in {@code text} that no deleter saw. */
  public void addLateText(Text text, LongArrayList ids) {
    if (!text.isInitial()) {
      for (Run run : text.getRuns()) {
        run.forEachId(
            id -> {
              if (!covers(id)) {
                ids.add(id);
              }
            });
      }
    }
  }

  /**
   * Removes from {@code ids} the copies in {@code text} of characters that the deleters still saw.
   */
  public void excludeUndoneRemovals(Node family, Text text, LongArrayList ids) {
    for (Run run : text.getRuns()) {
      if (run.isRestored() && !ids.isEmpty()) {
        List<Entry.Tombstone> tombstones =
            family.listTombstones().stream()
                .filter(each -> each.toRun().countSharedCharacters(run) > 0)
                .toList();
        if (IntStream.range(0, run.length())
            .allMatch(index -> wasShown(run.slice(index, index + 1), tombstones))) {
          run.forEachId(ids::rem);
        }
      }
    }
  }

  /** Returns whether the deleters saw a copy of {@code character}, and no removal of that copy. */
  private boolean wasShown(Run character, List<Entry.Tombstone> tombstones) {
    LongSet seenCopies = new LongOpenHashSet(2);
    LongSet removedCopies = new LongOpenHashSet(2);
    for (Entry.Tombstone tombstone : tombstones) {
      Run removed = tombstone.toRun();
      if (removed.countSharedCharacters(character) > 0) {
        long insertionId =
            tombstone.copy() == Run.ORIGINAL ? character.getNewestId() : tombstone.copy();
        if (PackedIds.getSiteIndex(insertionId) == SiteTable.INITIAL_SITE || covers(insertionId)) {
          seenCopies.add(tombstone.copy());
        }
        if (covers(
            tombstone.getRemovalId(
                (character.getOffset() - removed.getOffset()) / OrderKeys.OFFSET_STEP))) {
          removedCopies.add(tombstone.copy());
        }
      }
    }
    return !removedCopies.containsAll(seenCopies);
  }

  /** Returns whether no deleter saw {@code deleted}, nor the node from which it was split. */
  public boolean isInsertedLate(Node deleted) {
    return !covers(deleted.id)
        && !(deleted.isPart() && covers(deleted.getFamily(deleted.getSplitKind())));
  }

  public List<Conflict.Side> createSides(SiteTable sites) {
    List<Conflict.Side> sides = new ArrayList<>();
    for (Entry marker : markers) {
      sides.add(
          new Conflict.Side(
              Conflict.Action.DELETE, sites.unpack(marker.id()), null, sites.unpack(node.id)));
    }
    return sides;
  }

  /**
   * A value without a timestamp came with its node, or an undo has brought it back. Of a part, only
   * the label can be new; if the split node itself was deleted, the split is the conflict.
   */
  private boolean isNewContent(Node deleted, Entry entry) {
    if (entry instanceof Entry.Value value) {
      return (!value.isInitial() && !value.isLayout() && !covers(value.origin()))
          || SpanWitnesses.isUnseenWitness(value, this::covers)
          || (value.kind() == EntryKind.LABEL && deleted.isPart() && deleted.id != node.id);
    }
    return entry.kind() == EntryKind.INITIAL
        ? isInsertedLate(deleted)
        : entry.kind() == EntryKind.MARK && !deleted.hasKind(EntryKind.TEXT_BOUNDARY);
  }

  /** The deleter saw all moves of the node, and saw the node under the placement now in effect. */
  private static boolean isObserved(Node node, LongPredicate isCovered) {
    Entry.Placement seen = null;
    for (Entry candidate : node.getEffectiveEntries()) {
      Entry.Placement entry = (Entry.Placement) candidate;
      if (entry.kind() == EntryKind.INITIAL) {
        return (seen == null ? entry : seen).id() == node.placement.id();
      }
      if (!isCovered.test(entry.id())) {
        return false;
      }
      if (seen == null && !isSkippedWithin(node, entry.id(), isCovered)) {
        seen = entry;
      }
    }
    throw new IllegalStateException("node without an initial placement");
  }

  private static boolean isSkippedWithin(Node node, long placementId, LongPredicate isCovered) {
    for (Entry.Skip skip : node.<Entry.Skip>getEffectiveList(EntryKind.SKIP)) {
      if (skip.placementId() == placementId && isCovered.test(skip.id())) {
        return true;
      }
    }
    return false;
  }

  /** A deleter who did not see a split saw the part inside the node that it was split from. */
  private static boolean areUndosObserved(Node node, Entry.DeleteMarker marker) {
    for (Entry.UndoMarker undo : node.<Entry.UndoMarker>getEffectiveList(EntryKind.UNDO)) {
      long seenAs =
          node.isPart() && !marker.covers(undo.node())
              ? node.getFamily(node.getSplitKind())
              : undo.node();
      if (!marker.covers(undo.id()) && !marker.namesNode(seenAs)) {
        return false;
      }
    }
    return true;
  }

  private static boolean matchesAll(LongArrayList ids, LongPredicate test) {
    for (int index = 0; index < ids.size(); index++) {
      if (!test.test(ids.getLong(index))) {
        return false;
      }
    }
    return true;
  }
}
