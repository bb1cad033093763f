package keel.core.edit.text;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.List;
import java.util.function.Predicate;
import keel.core.conflict.TextConflict;
import keel.core.conflict.TextConflicts;
import keel.core.edit.context.EditContext;
import keel.core.state.Entry.TextSides;
import keel.core.state.EntryKind;
import keel.core.state.Inverse;
import keel.core.state.Node;
import keel.core.state.OrderKeys;
import keel.core.text.Patch;
import keel.core.text.TextRange;
import keel.core.tree.Joins;

/**
 * Finds the steps of an undo that lie in an open text conflict of which the undone edit is a part.
 * They are skipped, as only a choice of a side can tell what the range should show. Typing that
 * follows the conflict is no part of it. See journal/undo-in-a-conflict.md.
 */
final class UndoDisputes {
  private final EditContext edit;

  /** The winners of the sides that the undone edit has opened, and that its undo closes. */
  private final LongSet closingWinners = new LongOpenHashSet(0);

  UndoDisputes(EditContext edit) {
    this.edit = edit;
  }

  /** Requires that the text of {@code range} has been opened. */
  boolean isDisputed(SplicedRange range) {
    TextRange keys = new TextRange(range.family(), range.first(), range.last());
    return hasDispute(range.family(), side -> TextConflicts.touches(side, keys, edit.sites));
  }

  /**
   * Returns {@code inverses} without the steps in each text whose choice is disputed again, or
   * whose hidden side an undo of format 3 has changed. It reports those texts as skipped. Call it
   * before the first step.
   */
  List<Inverse> skipDisputedChoices(List<Inverse> inverses) {
    closingWinners.clear();
    for (Inverse inverse : inverses) {
      if (inverse instanceof Inverse.RevertEntry(_, TextSides entry, boolean wasOpened)
          && wasOpened) {
        closingWinners.add(entry.winner());
      }
    }
    LongSet skippedFamilies = new LongOpenHashSet(0);
    for (Inverse inverse : inverses) {
      List<Inverse> steps =
          inverse instanceof Inverse.RevertSideChange change ? change.steps() : List.of(inverse);
      for (Inverse step : steps) {
        if (step instanceof Inverse.RevertEntry(long id, TextSides entry, boolean wasOpened)
            && (inverse instanceof Inverse.RevertSideChange
                || (!wasOpened && isChoiceDisputed(edit.nodes.getNode(id), entry)))) {
          Joins.listConnectedFamilies(edit.nodes, edit.nodes.getNode(id))
              .forEach(family -> skippedFamilies.add(family.id));
          edit.reportSkipped(findHost(id, entry));
        }
      }
    }
    return skippedFamilies.isEmpty()
        ? inverses
        : inverses.stream().filter(step -> !changesText(step, skippedFamilies)).toList();
  }

  private boolean isChoiceDisputed(Node family, TextSides closed) {
    edit.texts.openText(family);
    return closed.upperFamily() == family.id
        ? isDisputed(new SplicedRange(family, closed.lower(), closed.upper(), edit.sites))
        : hasDispute(family, _ -> true);
  }

  private boolean changesText(Inverse step, LongSet families) {
    return switch (step) {
      case Inverse.RevertSplice _,
          Inverse.RevertBreak _,
          Inverse.RevertMark _,
          Inverse.RevertResize _,
          Inverse.RevertEntry _ ->
          families.contains(edit.nodes.getNode(step.node()).textFamily);
      default -> false;
    };
  }

  private boolean hasDispute(Node member, Predicate<Patch.Item<TextSides>> isInRange) {
    Predicate<Patch.Item<TextSides>> filter =
        side -> !side.content().isClosed() && hasUndoneEdit(side.content()) && isInRange.test(side);
    return Joins.listConnectedFamilies(edit.nodes, member).stream()
        .flatMapToLong(
            family ->
                family.<TextSides>getList(EntryKind.TEXT_SIDE).stream()
                    .filter(entry -> filter.test(new Patch.Item<>(family.id, entry)))
                    .mapToLong(entry -> findHost(family.id, entry)))
        .distinct()
        .mapToObj(host -> TextConflicts.findAmong(edit.nodes, edit.nodes.getNode(host), filter))
        .flatMap(List::stream)
        .anyMatch(TextConflict::isDisputed);
  }

  private boolean hasUndoneEdit(TextSides entry) {
    if (closingWinners.contains(entry.winner())) {
      return false;
    }
    return edit.includesUndoneEdit.test(entry.winner())
        || entry.sides().stream().anyMatch(side -> edit.includesUndoneEdit.test(side.author()));
  }

  private long findHost(long family, TextSides entry) {
    return TextLocation.ofKey(edit.nodes, family, OrderKeys.getBoundAfter(entry.lower()))
        .text()
        .node();
  }
}
