package keel.core.state;

import java.util.ArrayList;
import java.util.List;

/**
 * Applies the retractions of a node to its values. An undo and a concurrent redo each retract the
 * value that the other restores, although neither removes the label or attribute. So the retraction
 * of a value that another replaces has a <i>link</i>: a retraction with the next id, whose origin
 * is the id of the first. A removal writes none, and removes the earlier ones.
 *
 * <p>With any other id, such an entry is a <i>revocation</i>. The undo of a removal revokes its
 * retraction, and the redo revokes that revocation. So each of them cancels only what it has seen.
 */
public final class Retractions {
  private Retractions() {}

  public static List<Entry.Retraction> listLinks(Node node) {
    List<Entry.Retraction> all = node.getList(EntryKind.RETRACTION);
    return all.stream()
        .filter(link -> isLink(link) && all.stream().anyMatch(each -> each.id() == link.origin()))
        .toList();
  }

  public static List<Entry.Retraction> listRevocations(
      Entry.Retraction retraction, List<Entry.Retraction> all) {
    return all.stream().filter(each -> each.origin() == retraction.id() && !isLink(each)).toList();
  }

  /** Returns whether no revocation of {@code entry} is in effect. */
  public static boolean isInEffect(Entry.Retraction entry, List<Entry.Retraction> all) {
    for (Entry.Retraction each : all) {
      if (each.origin() == entry.id() && !isLink(each) && isInEffect(each, all)) {
        return false;
      }
    }
    return true;
  }

  public static boolean isRetracted(Entry.Value value, List<Entry.Retraction> all) {
    return !listHiding(value, all).isEmpty();
  }

  public static boolean hasLink(Entry.Retraction retraction, List<Entry.Retraction> all) {
    return all.stream().anyMatch(each -> each.origin() == retraction.id() && isLink(each));
  }

  private static boolean isLink(Entry.Retraction entry) {
    return entry.id() == entry.origin() + 1;
  }

  /** Shows the retracted values of a name too, if they have all replaced each other. */
  static List<Entry.Value> listShownValues(
      List<Entry.Value> values, List<Entry.Retraction> retractions) {
    return values.stream()
        .filter(
            value ->
                listHiding(value, retractions).isEmpty()
                    || values.stream()
                        .filter(other -> other.name().equals(value.name()))
                        .allMatch(other -> isOnlyReplaced(other, retractions)))
        .toList();
  }

  /** Returns whether {@code value} is retracted, and each of its retractions has a link. */
  private static boolean isOnlyReplaced(Entry.Value value, List<Entry.Retraction> retractions) {
    List<Entry.Retraction> hiding = listHiding(value, retractions);
    return !hiding.isEmpty() && hiding.stream().allMatch(each -> hasLink(each, retractions));
  }

  private static List<Entry.Retraction> listHiding(
      Entry.Value value, List<Entry.Retraction> retractions) {
    List<Entry.Retraction> hiding = new ArrayList<>(0);
    for (Entry.Retraction each : retractions) {
      if (each.hidesValue(value) && isInEffect(each, retractions)) {
        hiding.add(each);
      }
    }
    return hiding;
  }
}
