package keel.core.text;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import keel.core.Mark;
import keel.core.state.Entry.Markup;
import keel.core.state.Entry.TextSides;
import keel.core.state.EntryKind;
import keel.core.state.HiddenSide;
import keel.core.state.Node;
import org.jspecify.annotations.Nullable;

/**
 * The marks of the stored sides of one family. A head <i>continues</i> a side if it has seen its
 * author, but neither its winner nor an entry that hides it. One merge reads the sides once.
 */
final class HiddenMarks {
  /** {@code continuers} are the heads that continue {@code side}. */
  private record MarkedSide(long entryId, HiddenSide side, BitSet continuers) {}

  private final Node family;
  private final List<MarkedSide> sides = new ArrayList<>(0);
  private final Int2ObjectMap<List<Markup>> marksByHead = new Int2ObjectOpenHashMap<>(0);

  HiddenMarks(Node family, Heads heads) {
    this.family = family;
    Long2ObjectMap<BitSet> hidersByAuthor = new Long2ObjectOpenHashMap<>(0);
    for (TextSides entry : heads.listDisputedSides(family)) {
      for (HiddenSide side : entry.sides()) {
        if (!side.marks().isEmpty()) {
          BitSet continuers =
              (BitSet) heads.getChange(family, side.author()).getViewers(heads.size()).clone();
          continuers.andNot(heads.getChange(family, entry.winner()).getViewers(heads.size()));
          if (!continuers.isEmpty()) {
            sides.add(new MarkedSide(entry.id(), side, continuers));
            hidersByAuthor.computeIfAbsent(side.author(), _ -> new BitSet());
          }
        }
      }
    }
    if (!sides.isEmpty()) {
      addHiders(heads, hidersByAuthor);
      sides.forEach(each -> each.continuers.andNot(hidersByAuthor.get(each.side.author())));
    }
  }

  /** Adds to the set of each author the heads that have seen an entry with a side of theirs. */
  private void addHiders(Heads heads, Long2ObjectMap<BitSet> hidersByAuthor) {
    for (TextSides entry : family.<TextSides>getList(EntryKind.TEXT_SIDE)) {
      BitSet viewers = null;
      for (HiddenSide side : entry.sides()) {
        BitSet hiders = hidersByAuthor.get(side.author());
        if (hiders != null) {
          if (viewers == null) {
            viewers = heads.getChange(family, entry.id()).getViewers(heads.size());
          }
          hiders.or(viewers);
        }
      }
    }
  }

  /** Returns the distinct marks of the sides that {@code head} continues, in the stored order. */
  List<Markup> listMarks(int head) {
    return sides.isEmpty() ? List.of() : marksByHead.computeIfAbsent(head, this::collectMarks);
  }

  private List<Markup> collectMarks(int head) {
    List<Markup> marks = new ArrayList<>(0);
    Set<MarkValue> values = new HashSet<>();
    for (MarkedSide each : sides) {
      for (Mark mark : each.continuers.get(head) ? each.side.marks() : List.<Mark>of()) {
        int[] first = findKey(each.side, mark.from());
        int[] last = findKey(each.side, mark.to() - 1);
        if (first != null && last != null) {
          Markup markup = new Markup(each.entryId, first, last, mark.type(), mark.attributes());
          if (values.add(new MarkValue(markup))) {
            marks.add(markup);
          }
        }
      }
    }
    return marks;
  }

  private int @Nullable [] findKey(HiddenSide side, int offset) {
    for (HiddenSide.Source source : side.sources()) {
      int index = offset - source.offset();
      if (source.family() == family.id && 0 <= index && index < source.run().length()) {
        return source.run().getKey(index);
      }
    }
    return null;
  }
}
