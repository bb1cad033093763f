package keel.core.conflict;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import keel.core.Conflict;
import keel.core.Id;
import keel.core.state.ChoiceOutcome;
import keel.core.state.Entry;
import keel.core.state.Entry.Choice;
import keel.core.state.EntryKind;
import keel.core.state.EntryOrder;
import keel.core.state.Node;
import keel.core.state.NodeSource;
import org.jspecify.annotations.Nullable;

/**
 * Choices with one fingerprint and different outcomes are a conflict. That of a label, attribute or
 * position has the kind that offers those values again.
 */
public final class ChoiceConflicts {
  /** The components of a {@link Conflict}, whose sides are choices. */
  record Disagreement(Conflict.Kind kind, @Nullable String attribute, List<Conflict.Side> sides) {}

  private ChoiceConflicts() {}

  /** Returns the choices of {@code node}, grouped by fingerprint, in ascending order of id. */
  public static List<List<Choice>> listGroups(Node node) {
    return List.copyOf(
        node.<Choice>getList(EntryKind.CHOICE).stream()
            .collect(
                Collectors.groupingBy(Choice::fingerprint, LinkedHashMap::new, Collectors.toList()))
            .values());
  }

  /** Returns the placement {@code entryId} of {@code node}, or the position of that choice. */
  public static Entry.@Nullable Placement findPlacement(Node node, long entryId) {
    for (Entry entry : node.getEffectiveEntries()) {
      if (entry.id() == entryId && entry instanceof Entry.Placement placement) {
        return placement;
      } else if (entry.id() == entryId
          && entry instanceof Choice choice
          && choice.outcome().key() != null) {
        return toPlacement(choice);
      }
    }
    return null;
  }

  static boolean hasDisagreement(Node node) {
    return node.hasKind(EntryKind.CHOICE)
        && listGroups(node).stream().anyMatch(ChoiceConflicts::hasDifferentOutcomes);
  }

  /** Omits a disagreement about a value or position that someone has replaced since. */
  static List<Disagreement> findDisagreements(NodeSource nodes, Node node) {
    EntryOrder order = new EntryOrder(nodes.sites);
    return listGroups(node).stream()
        .filter(ChoiceConflicts::hasDifferentOutcomes)
        .filter(group -> group.stream().anyMatch(choice -> isInEffect(node, choice)))
        .filter(group -> !hasLaterChosenPosition(node, group))
        .map(
            group ->
                createDisagreement(
                    nodes,
                    group.stream()
                        .sorted(
                            (a, b) ->
                                isInEffect(node, a) == isInEffect(node, b)
                                    ? order.compareTimes(
                                        b.timestamp(), b.id(), a.timestamp(), a.id())
                                    : isInEffect(node, a) ? -1 : 1)
                        .toList()))
        .toList();
  }

  /** Returns whether a choice has copied {@code value} from {@code node} to its parts. */
  static boolean isCopiedToParts(Node node, Entry.Value value) {
    return node.<Choice>getList(EntryKind.CHOICE).stream()
        .anyMatch(
            choice ->
                choice.outcome().type() == ChoiceOutcome.Type.PART_ATTRIBUTE
                    && choice.timestamp() == value.timestamp()
                    && choice.outcome().name().equals(value.name()));
  }

  private static boolean hasDifferentOutcomes(List<Choice> group) {
    return !group.stream().map(Choice::outcome).allMatch(group.getFirst().outcome()::agreesWith);
  }

  /** The resolution of a disagreement gives {@code node} the key of one choice in {@code group}. */
  private static boolean hasLaterChosenPosition(Node node, List<Choice> group) {
    return group.getFirst().outcome().type() == ChoiceOutcome.Type.POSITION
        && node.<Choice>getList(EntryKind.CHOICE).stream()
            .filter(later -> later.outcome().type() == ChoiceOutcome.Type.POSITION)
            .filter(later -> later.timestamp() <= node.placement.timestamp())
            .filter(later -> isInEffect(node, later))
            .anyMatch(
                later -> group.stream().allMatch(each -> each.timestamp() < later.timestamp()));
  }

  private static boolean isInEffect(Node node, Choice choice) {
    ChoiceOutcome outcome = choice.outcome();
    return switch (outcome.type()) {
      case LABEL -> isShownValue(node, EntryKind.LABEL, outcome);
      case ATTRIBUTE -> isShownValue(node, EntryKind.ATTRIBUTE, outcome);
      case POSITION -> outcome.hasPosition(node.placement);
      case NO_CHANGE -> false;
      case DELETION, RESTORATION, REORDERING, PART_ATTRIBUTE -> true;
    };
  }

  private static boolean isShownValue(Node node, EntryKind kind, ChoiceOutcome outcome) {
    return node.getValues(kind).stream()
        .filter(value -> value.name().equals(outcome.name()))
        .limit(1)
        .anyMatch(value -> value.origin() == outcome.reference());
  }

  private static Disagreement createDisagreement(NodeSource nodes, List<Choice> group) {
    List<Conflict.Side> sides = group.stream().map(choice -> createSide(nodes, choice)).toList();
    ChoiceOutcome shown = group.getFirst().outcome();
    return switch (shown.type()) {
      case LABEL -> new Disagreement(Conflict.Kind.CONCURRENT_LABEL, null, sides);
      case ATTRIBUTE -> new Disagreement(Conflict.Kind.CONCURRENT_ATTRIBUTE, shown.name(), sides);
      case POSITION -> new Disagreement(Conflict.Kind.CONCURRENT_MOVE, null, sides);
      case PART_ATTRIBUTE -> new Disagreement(Conflict.Kind.CONCURRENT_CHOICE, shown.name(), sides);
      default -> new Disagreement(Conflict.Kind.CONCURRENT_CHOICE, null, sides);
    };
  }

  private static Conflict.Side createSide(NodeSource nodes, Choice choice) {
    ChoiceOutcome outcome = choice.outcome();
    Id id = nodes.sites.unpack(choice.id());
    return switch (outcome.type()) {
      case LABEL, ATTRIBUTE -> new Conflict.Side(Conflict.Action.EDIT, id, outcome.value(), null);
      case PART_ATTRIBUTE -> new Conflict.Side(Conflict.Action.EDIT, id, null, null);
      case POSITION -> TreeConflicts.createMoveSide(nodes, toPlacement(choice));
      case NO_CHANGE -> new Conflict.Side(Conflict.Action.KEEP, id, null, null);
      case DELETION -> createTargetSide(nodes, Conflict.Action.DELETE, choice);
      case RESTORATION -> createTargetSide(nodes, Conflict.Action.RESTORE, choice);
      case REORDERING -> createTargetSide(nodes, Conflict.Action.MOVE, choice);
    };
  }

  private static Conflict.Side createTargetSide(
      NodeSource nodes, Conflict.Action action, Choice choice) {
    return new Conflict.Side(
        action,
        nodes.sites.unpack(choice.id()),
        null,
        nodes.sites.unpack(choice.outcome().reference()));
  }

  private static Entry.Placement toPlacement(Choice choice) {
    return Entry.Placement.createTarget(
        choice.id(),
        choice.timestamp(),
        choice.outcome().reference(),
        Objects.requireNonNull(choice.outcome().key()));
  }
}
