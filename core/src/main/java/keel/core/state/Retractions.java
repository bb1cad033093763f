package keel.core.state;

import java.util.List;

/**
 * Applies the retractions of a node to its values. An undo and a concurrent redo each retract the
 * value that the other restores, although neither removes the label or attribute. So the retraction
 * of a value that another replaces has a <i>link</i>: a retraction whose origin is the id of the
 * first. A removal writes none, and removes the earlier ones.
 */
public final class Retractions {
  private Retractions() {}

  public static List<Entry.Retraction> listLinks(Node node) {
    List<Entry.Retraction> all = node.getList(EntryKind.RETRACTION);
    return all.stream()
        .filter(link -> all.stream().anyMatch(each -> each.id() == link.origin()))
        .toList();
  }

  /** Shows the retracted values of a name too, if they have all replaced each other. */
  static List<Entry.Value> listShownValues(
      List<Entry.Value> values, List<Entry.Retraction> retractions) {
    return values.stream()
        .filter(
            value ->
                retractions.stream().noneMatch(each -> each.hidesValue(value))
                    || values.stream()
                        .filter(other -> other.name().equals(value.name()))
                        .allMatch(other -> isOnlyReplaced(other, retractions)))
        .toList();
  }

  /** Returns whether {@code value} is retracted, and each of its retractions has a link. */
  private static boolean isOnlyReplaced(Entry.Value value, List<Entry.Retraction> retractions) {
    List<Entry.Retraction> hiding =
        retractions.stream().filter(each -> each.hidesValue(value)).toList();
    return !hiding.isEmpty()
        && hiding.stream()
            .allMatch(each -> retractions.stream().anyMatch(link -> link.origin() == each.id()));
  }
}
