package keel.core.edit.text;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import keel.core.conflict.TextConflict;
import keel.core.conflict.TextConflicts;
import keel.core.edit.context.EditContext;
import keel.core.state.Entry;
import keel.core.state.EntryKind;
import keel.core.state.Inverse;
import keel.core.state.Node;
import keel.core.state.OrderKeys;
import keel.core.state.Run;
import keel.core.text.SideIndex;
import keel.core.text.Words;
import org.jspecify.annotations.Nullable;

/**
 * Undoes one of two different choices in a text conflict, by choosing the other. Any other undo in
 * a conflict is {@link UndoDisputes skipped}. See journal/undo-in-a-conflict.md.
 */
public final class SideWithdrawal {
  private record Withdrawal(SplicedRange range, TextConflict conflict, TextConflict.Version kept) {}

  private final EditContext edit;
  private final TextConflictResolver resolver;
  private final Comparator<int[]> keyOrder;
  private final Map<Long, List<SplicedRange>> withdrawnRanges = new LinkedHashMap<>();

  public SideWithdrawal(EditContext edit, TextConflictResolver resolver) {
    this.edit = edit;
    this.resolver = resolver;
    keyOrder = (first, second) -> OrderKeys.compare(first, second, edit.sites);
  }

  /**
   * Returns those {@code inverses} that lie outside the withdrawn sides.
   *
   * @param isUndone accepts the ids of all edits that the request undoes
   */
  public List<Inverse> withdrawSides(List<Inverse> inverses, LongPredicate isUndone) {
    Map<Long, List<Inverse>> stepsByFamily = new LinkedHashMap<>();
    for (Inverse step : inverses) {
      SplicedRange range = findRange(step);
      if (range != null && range.family().getList(EntryKind.TEXT_HEAD).size() == 2) {
        stepsByFamily.computeIfAbsent(step.node(), _ -> new ArrayList<>()).add(step);
      }
    }
    stepsByFamily.forEach(
        (id, steps) -> {
          // The first choice stores the merge, which replaces the heads.
          for (Withdrawal each : listWithdrawals(edit.nodes.getNode(id), steps, isUndone)) {
            if (resolver.chooseVersion(each.conflict.spans().getFirst(), each.kept)) {
              withdrawnRanges.computeIfAbsent(id, _ -> new ArrayList<>()).add(each.range);
            }
          }
        });
    return inverses.stream().filter(step -> !isWithdrawn(step)).toList();
  }

  private boolean isWithdrawn(Inverse step) {
    return withdrawnRanges.getOrDefault(step.node(), List.of()).stream()
        .anyMatch(range -> containsRange(range, findRange(step)));
  }

  /** Those of one paragraph are in descending order, so a choice shifts no later one. */
  private List<Withdrawal> listWithdrawals(
      Node family, List<Inverse> steps, LongPredicate isUndone) {
    List<Withdrawal> withdrawals = new ArrayList<>();
    SideIndex index = new SideIndex(family);
    boolean hasStoredConflict =
        family.<Entry.TextSides>getList(EntryKind.TEXT_SIDE).stream()
            .anyMatch(entry -> !index.listOpenSides(entry).isEmpty());
    if (hasStoredConflict
        || steps.stream().noneMatch(Inverse.RevertEntry.class::isInstance)
        || family.hasKind(EntryKind.JOIN)
        || family.hasKind(EntryKind.WORD_CHANGE)) {
      return withdrawals;
    }
    List<SplicedRange> stepRanges =
        steps.stream().map(this::findRange).filter(Objects::nonNull).toList();
    for (long host : stepRanges.stream().map(SplicedRange::getFirstMember).distinct().toList()) {
      for (TextConflict conflict :
          TextConflicts.findOpen(edit.nodes, edit.nodes.getNode(host)).reversed()) {
        List<TextConflict.Version> kept =
            conflict.versions().stream().filter(side -> !isUndone.test(side.author())).toList();
        SplicedRange range = computeRange(family, conflict);
        List<SplicedRange> overlapping =
            stepRanges.stream()
                .filter(step -> overlapsKeys(range, step.first(), step.last()))
                .toList();
        if (conflict.spans().size() == 1
            && conflict.versions().size() == 2
            && kept.size() == 1
            && !kept.getFirst().text().contains(Words.UNKNOWN_TEXT)
            && kept.getFirst().text().indexOf(Words.PARAGRAPH_BREAK) < 0
            && !overlapping.isEmpty()
            && overlapping.stream().allMatch(step -> containsRange(range, step))
            && hasOnlyUndoneChanges(range, kept.getFirst().author(), isUndone)
            && steps.stream().noneMatch(step -> wouldReopenSide(family, step, isUndone))) {
          withdrawals.add(new Withdrawal(range, conflict, kept.getFirst()));
        }
      }
    }
    return withdrawals;
  }

  /** Returns whether {@code step} undoes the only choice that has closed one of its sides. */
  private static boolean wouldReopenSide(Node family, Inverse step, LongPredicate isUndone) {
    if (!(step instanceof Inverse.RevertEntry(_, Entry.TextSides recorded, _))) {
      return false;
    }
    Entry.TextSides entry = SideContexts.removeContext(recorded);
    List<Entry.TextSides> closedByOthers =
        family.<Entry.TextSides>getList(EntryKind.TEXT_SIDE).stream()
            .filter(other -> other.isClosed() && !isUndone.test(other.id()))
            .toList();
    return entry.sides().stream()
        .anyMatch(
            side ->
                closedByOthers.stream().noneMatch(other -> SideIndex.closes(other, entry, side)));
  }

  /** Returns whether each change in {@code range} is undone, or known to {@code keptAuthor}. */
  private boolean hasOnlyUndoneChanges(
      SplicedRange range, long keptAuthor, LongPredicate isUndone) {
    Node family = range.family();
    List<Entry.TextHead> keptHeads =
        family.<Entry.TextHead>getList(EntryKind.TEXT_HEAD).stream()
            .filter(head -> head.covers(keptAuthor))
            .toList();
    LongArrayList ids = new LongArrayList();
    for (Run run : family.text.slice(range.getStart(), range.getEnd()).getRuns()) {
      IntStream.range(0, run.length())
          .forEach(index -> run.slice(index, index + 1).forEachId(ids::add));
    }
    for (Entry entry : family.getEntries()) {
      switch (entry) {
        case Entry.Tombstone tombstone -> {
          int lastIndex = Math.max(0, tombstone.characters().length() - 1);
          if (overlapsKeys(range, tombstone.key(), tombstone.toRun().getKey(lastIndex))) {
            IntStream.rangeClosed(0, lastIndex)
                .forEach(index -> ids.add(tombstone.getRemovalId(index)));
          }
        }
        case Entry.Markup _,
            Entry.MarkTombstone _,
            Entry.PrunedRange _,
            Entry.TextMerge _,
            Entry.TextSides _,
            Entry.Boundary _ ->
            ids.add(entry.id());
        default -> {}
      }
    }
    return keptHeads.size() == 1
        && ids.longStream().allMatch(id -> keptHeads.getFirst().covers(id) || isUndone.test(id));
  }

  private SplicedRange computeRange(Node family, TextConflict conflict) {
    return new SplicedRange(
        family,
        conflict.entries().stream().map(item -> item.content().lower()).min(keyOrder).orElseThrow(),
        conflict.entries().stream().map(item -> item.content().upper()).max(keyOrder).orElseThrow(),
        edit.sites);
  }

  /** Returns null unless {@code step} changes a range of one text family. */
  private @Nullable SplicedRange findRange(Inverse step) {
    return switch (step) {
      case Inverse.RevertSplice splice ->
          SplicedRange.of(
              edit.nodes.getNode(step.node()), splice.removed(), splice.inserted(), edit.sites);
      case Inverse.RevertMark(long id, Entry.Markup mark, _) ->
          createRange(id, mark.first(), mark.last());
      case Inverse.RevertResize(long id, _, Entry.Markup mark) ->
          createRange(id, mark.first(), mark.last());
      case Inverse.RevertEntry(long id, Entry.TextSides sides, _) when sides.upperFamily() == id ->
          createRange(id, sides.lower(), sides.upper());
      default -> null;
    };
  }

  private SplicedRange createRange(long familyId, int[] first, int[] last) {
    return new SplicedRange(edit.nodes.getNode(familyId), first, last, edit.sites);
  }

  private boolean containsRange(SplicedRange outer, @Nullable SplicedRange inner) {
    return inner != null
        && keyOrder.compare(outer.first(), inner.first()) <= 0
        && keyOrder.compare(inner.last(), outer.last()) <= 0;
  }

  private boolean overlapsKeys(SplicedRange range, int[] first, int[] last) {
    return keyOrder.compare(range.first(), last) <= 0 && keyOrder.compare(first, range.last()) <= 0;
  }
}
