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
import keel.core.paragraph.TextDifference;
import keel.core.state.Entry.Markup;
import keel.core.state.Entry.Reversal;
import keel.core.state.EntryKind;
import keel.core.state.Inverse;
import keel.core.state.KeyRange;
import keel.core.state.Node;
import keel.core.state.NodeTable;
import keel.core.state.PackedIds;
import keel.core.state.SiteTable;
import keel.core.state.Text;
import keel.core.text.Markups;
import org.jspecify.annotations.Nullable;

/** Writes the {@link Reversals} of one edit. */
final class ReversalRecorder {
  /** A reversal matters until each concurrent one has arrived, so a device keeps a few per node. */
  private static final int MAX_COUNT = 16;

  private record Property(long node, String name) {}

  /** The {@code text} and the {@code marks} of a family before a reversal of {@code markup}. */
  private record FormerMark(long family, Markup markup, Text text, List<Markup> marks) {
    /** Returns whether the format has changed on a character that both versions have. */
    boolean differsOnKeptText(Node current, SiteTable sites) {
      Text range =
          text.slice(text.getRank(markup.first(), sites), text.getRankAfter(markup.last(), sites));
      return TextDifference.findCommonParts(current.text, range, sites).stream()
          .anyMatch(
              part ->
                  countCharacters(marks, part, sites)
                      != countCharacters(current.getList(EntryKind.MARK), part, sites));
    }

    /** Counts a character once for each of {@code all} that gives it the format. */
    private int countCharacters(List<Markup> all, Text part, SiteTable sites) {
      return all.stream()
          .filter(other -> Markups.shareRange(other, markup, sites))
          .mapToInt(other -> Markups.countCharacters(other, part, sites))
          .sum();
    }
  }

  private final EditContext edit;

  /** The hash of each property that the current reversal may change. */
  private final Map<Property, Long> formerHashes = new LinkedHashMap<>(0);

  private final Map<Property, FormerMark> formerMarks = new HashMap<>(0);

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
    for (Inverse inverse : inverses) {
      if (inverse instanceof Inverse.RevertMark mark) {
        addMark(mark.node(), mark.markup());
      } else if (inverse instanceof Inverse.RevertResize(long node, Markup before, Markup after)) {
        // A merge unites concurrent ranges, so one that the other contains overrides nothing.
        if (!Markups.containsRange(after, before, edit.sites)) {
          addMark(node, before);
        }
        if (!Markups.containsRange(before, after, edit.sites)) {
          addMark(node, after);
        }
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
    excludeMarksOfRestoredText();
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
    formerMarks.clear();
    undoneReversals.clear();
  }

  /**
   * A concurrent revert removes restored characters with their marks. So a mark needs a record only
   * if it, or a mark that it was cut from, changes the format of other characters.
   */
  private void excludeMarksOfRestoredText() {
    Map<Long, List<Markup>> changedByFamily = new HashMap<>(0);
    for (FormerMark former : formerMarks.values()) {
      if (former.differsOnKeptText(edit.nodes.getNode(former.family), edit.sites)) {
        changedByFamily.computeIfAbsent(former.family, _ -> new ArrayList<>(1)).add(former.markup);
      }
    }
    formerMarks.forEach(
        (property, former) -> {
          if (changedByFamily.getOrDefault(former.family, List.of()).stream()
              .noneMatch(changed -> Markups.shareRange(changed, former.markup, edit.sites))) {
            formerHashes.remove(property);
          }
        });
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
  private void addMark(long familyId, Markup markup) {
    Node family = edit.nodes.getNode(familyId);
    long member = KeyRange.findOwner(family, EntryKind.TEXT_BOUNDARY, markup.first(), edit.sites);
    Property property =
        new Property(
            edit.nodes.isVisible(member) ? member : familyId,
            Reversals.getProperty(markup, edit.sites));
    formerHashes.computeIfAbsent(property, this::hashProperty);
    formerMarks.put(
        property, new FormerMark(familyId, markup, family.text, family.getList(EntryKind.MARK)));
  }

  private static List<Reversal> listReversals(Node node) {
    return node.getList(EntryKind.REVERSAL);
  }

  /**
   * Returns null for a mark, and for a text, as a redo restores the characters that a revert names.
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
