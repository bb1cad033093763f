package keel.peer.api.review;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import keel.core.Blob;
import keel.core.Conflict;
import keel.core.Edit;
import keel.core.Id;
import keel.core.Mark;
import keel.core.history.SideHistory;
import keel.core.text.Words;

/**
 * A conflict with what a review filters, groups and sorts it by.
 *
 * @param encodedAuthors those of the sides whose edits are stored
 * @param hasAllAuthors false if a history gap hides the edit of a side
 * @param cause equal for the conflicts that one decision settles
 */
record RankedConflict(
    Conflict conflict,
    Set<String> encodedAuthors,
    boolean hasAllAuthors,
    String cause,
    Priority priority) {
  private static final Pattern SCRIPT_TYPE = Pattern.compile("(?i)sup|sub|(super|sub)script");

  /** In descending order of urgency. */
  enum Priority {
    /** The sides differ in a number, or in the word after one. */
    NUMBER,
    /** The node is in a warning or a caution. */
    WARNING,
    NORMAL
  }

  /** {@code edits} has the stored edit of each side's entry. */
  static RankedConflict create(Conflict conflict, Map<Id, Edit> edits, Containers containers) {
    List<Edit> sideEdits =
        conflict.sides().stream()
            .map(side -> edits.get(side.entry()))
            .filter(Objects::nonNull)
            .toList();
    return new RankedConflict(
        conflict,
        Set.copyOf(sideEdits.stream().map(edit -> edit.getEncodedAuthor().intern()).toList()),
        sideEdits.size() == conflict.sides().size(),
        findCause(conflict, sideEdits),
        findPriority(conflict, containers));
  }

  /**
   * One deletion is one cause. So are the same edits, if they are moves or wrote the same values.
   */
  private static String findCause(Conflict conflict, List<Edit> sideEdits) {
    for (Conflict.Side side : conflict.sides()) {
      if (side.action() == Conflict.Action.DELETE) {
        return side.entry().toString();
      }
    }
    boolean isChoice =
        conflict.kind() == Conflict.Kind.CONCURRENT_MOVE
            || conflict.sides().stream()
                .allMatch(side -> side.value() != null && !SideHistory.mayBeIncomplete(side));
    return isChoice && sideEdits.size() == conflict.sides().size()
        ? Arrays.asList(
                conflict.kind(),
                conflict.attribute(),
                sideEdits.stream().map(Edit::getId).toList(),
                conflict.sides().stream()
                    .map(side -> Arrays.asList(side.value(), side.target()))
                    .toList())
            .toString()
        : conflict.id();
  }

  private static Priority findPriority(Conflict conflict, Containers containers) {
    String attribute = Objects.requireNonNullElse(conflict.attribute(), "");
    boolean isTechnical = attribute.startsWith("keel-") || attribute.equals(Blob.ATTRIBUTE);
    if (!isTechnical
        && conflict.sides().stream().map(RankedConflict::listNumbers).distinct().count() > 1) {
      return Priority.NUMBER;
    }
    return containers.isInWarning(conflict.node()) ? Priority.WARNING : Priority.NORMAL;
  }

  /** Each number is listed with the word after it, which is often its unit. */
  private static List<String> listNumbers(Conflict.Side side) {
    StringBuilder text = new StringBuilder(Objects.requireNonNullElse(side.value(), ""));
    side.marks().stream()
        .filter(mark -> SCRIPT_TYPE.matcher(mark.type()).matches())
        .sorted(Comparator.comparingInt(Mark::from).reversed())
        .forEach(mark -> text.insert(mark.from(), mark.type()));
    List<String> words = Words.split(text.toString());
    return IntStream.range(0, words.size())
        .filter(index -> Words.hasDigit(words.get(index) + words.get(Math.max(0, index - 1))))
        .mapToObj(words::get)
        .toList();
  }
}
