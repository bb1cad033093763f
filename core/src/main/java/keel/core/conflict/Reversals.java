package keel.core.conflict;

import java.util.ArrayList;
import java.util.List;
import keel.core.Conflict;
import keel.core.Hashes;
import keel.core.Id;
import keel.core.state.Entry;
import keel.core.state.Entry.Reversal;
import keel.core.state.EntryKind;
import keel.core.state.Node;
import keel.core.state.NodeSource;
import keel.core.state.OrderKeys;
import keel.core.state.PackedIds;
import keel.core.state.SiteTable;
import keel.core.tree.Deletions;

/**
 * A redo writes new entries, which a concurrent revert of the same edit has not seen. Each {@link
 * Reversal} replaces those of its edit that it saw, so two that disagree are concurrent. See
 * journal/reversals.md.
 */
public final class Reversals {
  /** The {@link Reversal#property} of a deletion, insert, move, split or join. */
  public static final String POSITION = "";

  private static final String MARK_PREFIX = "#";

  private Reversals() {}

  /** Returns the same name for each mark with the format and the ends of {@code markup}. */
  public static String getProperty(Entry.Markup markup, SiteTable sites) {
    long range = Hashes.combine(hashKey(markup.first(), sites), hashKey(markup.last(), sites));
    long format = Hashes.combine(markup.type().hashCode(), markup.attributes().hashCode());
    return MARK_PREFIX + Long.toHexString(Hashes.combine(range, format));
  }

  /** Hashes the id of a mark, which is stored in the text family of {@code node}, or returns 0. */
  public static long hashProperty(NodeSource nodes, Node node, String property) {
    if (!property.startsWith(MARK_PREFIX)) {
      return hashOwnProperty(node, property, nodes.sites);
    }
    return nodes.getTextFamily(node).<Entry.Markup>getList(EntryKind.MARK).stream()
        .filter(markup -> getProperty(markup, nodes.sites).equals(property))
        .map(markup -> nodes.sites.unpack(markup.id()))
        .mapToLong(id -> Hashes.combine(id.site(), id.counter()))
        .max()
        .orElse(0);
  }

  public static String getProperty(Entry.Value value) {
    return "=" + value.name();
  }

  /** Returns a hash that is equal on all peers. Reads no other node. */
  private static long hashOwnProperty(Node node, String property, SiteTable sites) {
    if (!property.equals(POSITION)) {
      String name = property.substring(1);
      return node.getValues(name.isEmpty() ? EntryKind.LABEL : EntryKind.ATTRIBUTE).stream()
          .filter(value -> value.name().equals(name))
          .mapToLong(value -> value.value().chars().asLongStream().reduce(1, Hashes::combine))
          .findFirst()
          .orElse(0);
    }
    if (node.isUndonePart()) {
      return 0;
    }
    if (node.placement.family() == PackedIds.NONE || Deletions.isDeletedDirectly(node)) {
      return 1;
    }
    Id family = sites.unpack(node.placement.family());
    return Hashes.combine(
        Hashes.combine(family.site(), family.counter()), hashKey(node.placement.key(), sites));
  }

  private static long hashKey(int[] key, SiteTable sites) {
    return Hashes.combine(sites.getSite(OrderKeys.getSiteIndex(key)), OrderKeys.getOffset(key));
  }

  /** Reads no other node. */
  static boolean hasDisagreement(Node node) {
    List<Reversal> all = node.getList(EntryKind.REVERSAL);
    return all.size() > 1
        && all.stream()
            .anyMatch(first -> all.stream().anyMatch(other -> areOpposite(first, other)));
  }

  /** Returns the sides of one conflict for each edit, unless an ancestor lists that edit. */
  static List<List<Conflict.Side>> findConflictSides(NodeSource nodes, Node node) {
    List<List<Reversal>> pairs = listOverriddenPairs(nodes, node);
    for (Node ancestor = pairs.isEmpty() ? null : nodes.getParent(node);
        ancestor != null && !pairs.isEmpty();
        ancestor = nodes.getParent(ancestor)) {
      for (List<Reversal> listed : listOverriddenPairs(nodes, ancestor)) {
        pairs.removeIf(pair -> pair.getFirst().edit() == listed.getFirst().edit());
      }
    }
    return pairs.stream()
        .map(pair -> pair.stream().map(each -> createSide(each, node, nodes.sites)).toList())
        .toList();
  }

  /** Returns for each edit the reversal that is in effect, and one that it has overridden. */
  private static List<List<Reversal>> listOverriddenPairs(NodeSource nodes, Node node) {
    List<List<Reversal>> pairs = new ArrayList<>(0);
    List<Reversal> all = node.getList(EntryKind.REVERSAL);
    for (Reversal shown : all) {
      for (Reversal other : all) {
        // An even number of reversals since the common state asks for no change.
        if (areOpposite(shown, other)
            && (other.depth() - Math.max(shown.baseDepth(), other.baseDepth())) % 2 != 0
            && shown.resultHash() != other.resultHash()
            // A reversal removes only the marks that it saw, so a missing mark overrides nothing.
            && (shown.resultHash() != 0 || !shown.property().startsWith(MARK_PREFIX))
            && shown.resultHash() == hashProperty(nodes, node, shown.property())
            && pairs.stream().noneMatch(pair -> pair.getFirst().edit() == shown.edit())) {
          pairs.add(List.of(shown, other));
        }
      }
    }
    return pairs;
  }

  private static boolean areOpposite(Reversal first, Reversal second) {
    return first.hasSameSubject(second) && first.isUndone() != second.isUndone();
  }

  private static Conflict.Side createSide(Reversal reversal, Node node, SiteTable sites) {
    return new Conflict.Side(
        reversal.isUndone() ? Conflict.Action.UNDO : Conflict.Action.REDO,
        sites.unpack(reversal.id()),
        null,
        sites.unpack(node.id));
  }
}
