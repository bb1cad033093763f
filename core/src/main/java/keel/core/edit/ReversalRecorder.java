package keel.core.edit;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import keel.core.Id;
import keel.core.conflict.Reversals;
import keel.core.edit.context.EditContext;
import keel.core.state.Entry.Reversal;
import keel.core.state.EntryKind;
import keel.core.state.Inverse;
import keel.core.state.KeyRange;
import keel.core.state.Node;
import keel.core.state.NodeTable;
import keel.core.state.PackedIds;
import org.jspecify.annotations.Nullable;

/** Writes the {@link Reversals} of one edit. */
final class ReversalRecorder {
  /** A reversal matters until each concurrent one has arrived, so a device keeps a few per node. */
  private static final int MAX_COUNT = 16;

  private record Property(long node, String name) {}

  private final EditContext edit;

  /** The hash of each property that the current reversal may change. */
  private final Map<Property, Long> formerHashes = new LinkedHashMap<>(0);

  /** The reversals that the reversed edit has written, if it is an undo itself. */
  private final Map<Property, List<Reversal>> undoneReversals = new HashMap<>(0);

  private long undoneEdit;
  private boolean hasReversal;

  ReversalRecorder(EditContext edit) {
    this.edit = edit;
  }

  /** Call it before the {@code inverses} of {@code undone}, which is null for splices. */
  void startReversal(@Nullable Id undone, List<Inverse> inverses) {
    hasReversal = true;
    if (undone == null) {
      return;
    }
    undoneEdit = edit.sites.pack(undone);
    boolean hasOnlyMarks =
        inverses.stream()
            .allMatch(
                each ->
                    each instanceof Inverse.RevertMark
                        || each instanceof Inverse.RevertEntry(_, Reversal _, _));
    for (Inverse inverse : inverses) {
      if (hasOnlyMarks && inverse instanceof Inverse.RevertMark mark) {
        formerHashes.computeIfAbsent(createMarkProperty(mark), this::hashProperty);
      }
      if (inverse instanceof Inverse.RevertEntry(long node, Reversal reversal, _)) {
        undoneReversals
            .computeIfAbsent(new Property(node, reversal.property()), _ -> new ArrayList<>(1))
            .add(reversal);
      }
      String name = findProperty(inverse);
      if (name != null) {
        formerHashes.computeIfAbsent(new Property(inverse.node(), name), this::hashProperty);
      }
    }
  }

  /** Records the properties that the inverses have changed. */
  void finishReversal() {
    formerHashes.forEach(
        (property, formerHash) -> {
          long hash = hashProperty(property);
          if (hash != formerHash) {
            Reversal original = new Reversal(PackedIds.NONE, undoneEdit, property.name, 0, 0, 0);
            undoneReversals
                .getOrDefault(property, List.of(original))
                .forEach(undone -> insertReversal(edit.nodes.getNode(property.node), undone, hash));
          }
        });
    formerHashes.clear();
    undoneReversals.clear();
  }

  /** Any other edit of a property merges by its own rules, and closes the property's conflict. */
  void removeOutdatedRecords() {
    if (hasReversal) {
      return;
    }
    for (Node node : List.copyOf(edit.nodes.getTouchedNodes())) {
      Node former = node.hasKind(EntryKind.REVERSAL) ? NodeTable.getBefore(node) : null;
      if (former == null) {
        continue;
      }
      for (Reversal each : listReversals(node)) {
        if (Reversals.hashProperty(edit.nodes, former, each.property())
            != Reversals.hashProperty(edit.nodes, node, each.property())) {
          edit.removeEntry(node.id, each.id());
        }
      }
    }
  }

  private void insertReversal(Node node, Reversal undone, long resultHash) {
    Reversal latest = undone;
    for (Reversal seen : listReversals(node)) {
      if (seen.hasSameSubject(undone)) {
        latest = seen.depth() > latest.depth() ? seen : latest;
        edit.removeEntry(node.id, seen.id());
      }
    }
    pruneReversals(node);
    boolean isOwn = latest.id() == PackedIds.NONE || edit.keys.isOwn(latest.id());
    Reversal reversal =
        new Reversal(
            edit.createId(),
            undone.edit(),
            undone.property(),
            latest.depth() + (latest.isUndone() == undone.isUndone() ? 1 : 2),
            isOwn ? latest.baseDepth() : latest.depth(),
            resultHash);
    edit.insertEntry(node.id, reversal);
    edit.inverses.add(new Inverse.RevertEntry(node.id, reversal, true));
  }

  /** Removes the earliest reversal of this device, as those of others may be more recent. */
  private void pruneReversals(Node node) {
    List<Reversal> own =
        listReversals(node).stream().filter(each -> edit.keys.isOwn(each.id())).toList();
    if (own.size() >= MAX_COUNT) {
      own.stream()
          .min(
              Comparator.<Reversal>comparingLong(
                      each -> edit.sites.getStartTimestamp(PackedIds.getSiteIndex(each.id())))
                  .thenComparingLong(Reversal::id))
          .ifPresent(earliest -> edit.removeEntry(node.id, earliest.id()));
    }
  }

  private long hashProperty(Property property) {
    return Reversals.hashProperty(edit.nodes, edit.nodes.getNode(property.node), property.name);
  }

  /** The record is on the paragraph in which the mark starts, as that lists the conflict. */
  private Property createMarkProperty(Inverse.RevertMark mark) {
    long member =
        KeyRange.findOwner(
            edit.nodes.getNode(mark.node()),
            EntryKind.TEXT_BOUNDARY,
            mark.markup().first(),
            edit.sites);
    return new Property(
        edit.nodes.isVisible(member) ? member : mark.node(),
        Reversals.getProperty(mark.markup(), edit.sites));
  }

  private static List<Reversal> listReversals(Node node) {
    return node.getList(EntryKind.REVERSAL);
  }

  /**
   * Returns null for a text and its marks, as a redo restores the characters that a revert names.
   */
  private static @Nullable String findProperty(Inverse inverse) {
    return switch (inverse) {
      case Inverse.RevertValues(_, var before, var after) ->
          before.isEmpty() && after.isEmpty()
              ? null
              : Reversals.getProperty((after.isEmpty() ? before : after).getFirst());
      case Inverse.DeleteNode _,
          Inverse.RevertDelete _,
          Inverse.RepeatDelete _,
          Inverse.RevertMove _,
          Inverse.RepeatMove _,
          Inverse.RemoveSplit _,
          Inverse.RepeatSplit _,
          Inverse.SeparateText _,
          Inverse.JoinText _,
          Inverse.RevertBreak _ ->
          Reversals.POSITION;
      default -> null;
    };
  }
}
