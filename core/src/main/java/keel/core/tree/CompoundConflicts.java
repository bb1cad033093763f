package keel.core.tree;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import keel.core.Conflict;

/** Presents the conflicts in the pieces of a {@link CompoundWords compound word} as one. */
final class CompoundConflicts {
  private CompoundConflicts() {}

  /** A merged conflict keeps the id of its first piece; {@code text} is that of their node. */
  static List<Conflict> mergePieces(List<Conflict> conflicts, String text) {
    List<Conflict> merged = new ArrayList<>();
    for (Conflict next : conflicts) {
      if (!merged.isEmpty() && arePiecesOfOneWord(merged.getLast(), next, text)) {
        Conflict first = merged.removeLast();
        String gap = text.substring(first.to(), next.from());
        merged.add(
            replaceRange(
                first,
                first.from(),
                next.to(),
                side -> side.value() + gap + listSidesOfSite(next, side).getFirst().value()));
      } else {
        merged.add(next);
      }
    }
    merged.replaceAll(conflict -> extendToWord(conflict, text));
    return merged;
  }

  /** Returns whether {@link #mergePieces} made {@code merged} from {@code piece}. */
  static boolean containsPiece(Conflict merged, Conflict piece) {
    return piece.id().equals(merged.id())
        || (merged.kind() == Conflict.Kind.CONCURRENT_TEXT
            && piece.kind() == merged.kind()
            && merged.from() <= piece.from()
            && piece.to() <= merged.to());
  }

  /** Also requires one side from each of the same sites. */
  private static boolean arePiecesOfOneWord(Conflict first, Conflict second, String text) {
    if (first.kind() != Conflict.Kind.CONCURRENT_TEXT || second.kind() != first.kind()) {
      return false;
    }
    int wordEnd = CompoundWords.findEnd(text, first.from());
    return first.to() <= second.from()
        && second.to() <= wordEnd
        && wordEnd - CompoundWords.findStart(text, first.from()) < Words.MAX_EXTENT
        && first.sides().size() == second.sides().size()
        && first.sides().stream()
            .allMatch(
                side ->
                    listSidesOfSite(first, side).size() == 1
                        && listSidesOfSite(second, side).size() == 1);
  }

  /** Adds the adjoining pieces, on which all sides agree. */
  private static Conflict extendToWord(Conflict conflict, String text) {
    if (conflict.from() == conflict.to()) {
      return conflict;
    }
    int from = conflict.from();
    int to = conflict.to();
    while (to - from < Words.MAX_EXTENT && Words.spansOffset(text, from)) {
      from--;
    }
    while (to - from < Words.MAX_EXTENT && Words.spansOffset(text, to)) {
      to++;
    }
    String prefix = text.substring(from, conflict.from());
    String suffix = text.substring(conflict.to(), to);
    return to - from < Words.MAX_EXTENT
        ? replaceRange(conflict, from, to, side -> prefix + side.value() + suffix)
        : conflict;
  }

  private static Conflict replaceRange(
      Conflict conflict, int from, int to, Function<Conflict.Side, String> values) {
    List<Conflict.Side> sides =
        conflict.sides().stream()
            .map(side -> new Conflict.Side(side.action(), side.entry(), values.apply(side), null))
            .toList();
    return new Conflict(conflict.id(), conflict.kind(), conflict.node(), null, from, to, sides);
  }

  private static List<Conflict.Side> listSidesOfSite(Conflict conflict, Conflict.Side sample) {
    return conflict.sides().stream()
        .filter(side -> side.entry().site() == sample.entry().site())
        .toList();
  }
}
