package keel.core.edit;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import keel.core.Conflict;
import keel.core.state.Entry;
import keel.core.state.EntryKind;
import keel.core.state.HiddenSide;
import keel.core.state.Inverse;
import keel.core.state.Node;
import keel.core.state.PackedIds;
import keel.core.state.Run;
import keel.core.text.Marks;
import keel.core.text.TextRange;
import keel.core.tree.ConflictFinder;
import keel.core.tree.Joins;
import keel.core.tree.NodeText;
import keel.core.tree.TextConflict;
import keel.core.tree.TextConflicts;

/**
 * Shows the hidden side of a text conflict once the author of the shown side has undone all of it.
 */
record UndoneSides(EditContext edit, ConflictOperations conflicts) {
  /** Call it after the last undo of the edit, which has reverted {@code splices}. */
  void showRemainingSides(List<Inverse.RevertSplice> splices) {
    splices.stream()
        .filter(splice -> edit.nodes.getNode(splice.node()).hasKind(EntryKind.TEXT_SIDE))
        .collect(Collectors.groupingBy(this::findHost, LinkedHashMap::new, Collectors.toList()))
        .forEach((host, reverted) -> resolveConflicts(edit.nodes.getNode(host), reverted));
  }

  private long findHost(Inverse.RevertSplice splice) {
    Node family = edit.nodes.getNode(splice.node());
    return Joins.findHost(
        edit.nodes,
        SplicedRange.of(family, splice.removed(), splice.inserted(), edit.sites).getFirstMember());
  }

  private void resolveConflicts(Node host, List<Inverse.RevertSplice> splices) {
    for (TextConflict conflict : TextConflicts.findOpen(edit.nodes, host).reversed()) {
      TextConflict.Version shown = conflict.versions().getFirst();
      if (conflict.spans().size() == 1
          && conflict.versions().size() == 2
          && shown.hidden() == null
          && edit.isByUndoingAuthor(shown.author())
          && splices.stream().anyMatch(splice -> precedesChange(splice, shown.author()))
          && isShownSideUndone(host, conflict)) {
        ConflictFinder.findOpen(edit.nodes, host).stream()
            .filter(
                listed ->
                    listed.kind() == Conflict.Kind.CONCURRENT_TEXT
                        && listed.from() == conflict.spans().getFirst().from())
            .findFirst()
            .ifPresent(listed -> conflicts.resolveConflict(listed.id(), 1));
      }
    }
  }

  /** A splice that was made after the change {@code id} is no part of that side. */
  private boolean precedesChange(Inverse.RevertSplice splice, long id) {
    for (Run run : splice.inserted().getRuns()) {
      if (isUpTo(run.getNewestId(), id)) {
        return true;
      }
    }
    for (Run run : splice.removed().getRuns()) {
      if (hasRemoval(
          splice.node(),
          run,
          tombstone -> isUpTo(tombstone.id(), id) && edit.isByUndoingAuthor(tombstone.id()))) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether the sides differ only by what the author of the hidden side has changed. */
  private boolean isShownSideUndone(Node host, TextConflict conflict) {
    TextConflict.Span span = conflict.spans().getFirst();
    HiddenSide hidden = Objects.requireNonNull(conflict.versions().getLast().hidden());
    HiddenSide shown =
        SideReader.of(NodeText.of(edit.nodes, host), edit.sites)
            .readSide(PackedIds.NONE, span.from(), span.to());
    List<HiddenSide.Source> removed = listMissingCharacters(shown, hidden);
    List<HiddenSide.Source> added = listMissingCharacters(hidden, shown);
    Predicate<Entry.Tombstone> isOwn = tombstone -> edit.isByUndoingAuthor(tombstone.id());
    // The undo of a deletion that both authors made is itself the conflict.
    boolean isSharedDeletion =
        added.isEmpty()
            && removed.stream().allMatch(each -> hasRemoval(each.family(), each.run(), isOwn));
    return !isSharedDeletion
        && !hasCommonRemoval(conflict, hidden.author())
        && removed.stream()
            .allMatch(
                each ->
                    hasRemoval(
                        each.family(),
                        each.run(),
                        tombstone ->
                            isUpTo(tombstone.id(), hidden.author()) && !isOwn.test(tombstone)))
        && added.stream()
            .noneMatch(
                each ->
                    hasRemoval(
                        each.family(), each.run(), tombstone -> tombstone.copy() == Run.ORIGINAL))
        && Marks.computeCoverage(hidden.marks())
            .keySet()
            .containsAll(Marks.computeCoverage(shown.marks()).keySet());
  }

  /** Returns whether the range still lacks a character that both authors have removed. */
  private boolean hasCommonRemoval(TextConflict conflict, long hiddenAuthor) {
    Node family = edit.nodes.getNode(conflict.entries().getFirst().family());
    for (Entry.Tombstone own : family.<Entry.Tombstone>getList(EntryKind.TOMBSTONE)) {
      TextRange keys = new TextRange(family, own.key(), own.getLastKey());
      if (!edit.isByUndoingAuthor(own.id())
          || !TextConflicts.touches(conflict.entries().getFirst(), keys, edit.sites)) {
        continue;
      }
      for (int index = 0; index < own.characters().length(); index++) {
        Run character = own.toRun().slice(index, index + 1);
        if (family.text.findPiece(
                    character.getSiteIndex(),
                    character.getOffset(),
                    character.getEndOffset(),
                    edit.sites)
                == null
            && hasRemoval(
                family.id,
                character,
                other -> isUpTo(other.id(), hiddenAuthor) && other.copy() == own.copy())) {
          return true;
        }
      }
    }
    return false;
  }

  /** Returns each character of {@code side} that {@code other} lacks. */
  private static List<HiddenSide.Source> listMissingCharacters(HiddenSide side, HiddenSide other) {
    return side.sources().stream()
        .flatMap(
            source ->
                IntStream.range(0, source.run().length())
                    .mapToObj(
                        index ->
                            new HiddenSide.Source(
                                source.offset() + index,
                                source.family(),
                                source.run().slice(index, index + 1))))
        .filter(
            character ->
                other.sources().stream()
                    .noneMatch(
                        source ->
                            source.family() == character.family()
                                && source.run().countSharedCharacters(character.run()) > 0))
        .toList();
  }

  private boolean hasRemoval(long family, Run run, Predicate<Entry.Tombstone> filter) {
    return edit.nodes.getNode(family).<Entry.Tombstone>getList(EntryKind.TOMBSTONE).stream()
        .anyMatch(
            tombstone ->
                tombstone.toRun().countSharedCharacters(run) > 0 && filter.test(tombstone));
  }

  private static boolean isUpTo(long id, long lastId) {
    return PackedIds.getSiteIndex(id) == PackedIds.getSiteIndex(lastId) && id <= lastId;
  }
}
