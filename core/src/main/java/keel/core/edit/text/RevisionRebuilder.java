package keel.core.edit.text;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import keel.core.Id;
import keel.core.SeenText;
import keel.core.edit.context.EditContext;
import keel.core.edit.context.Revision;
import keel.core.state.Entry;
import keel.core.state.EntryKind;
import keel.core.state.KeyRange;
import keel.core.state.Node;
import keel.core.state.OrderKeys;
import keel.core.state.PackedIds;
import keel.core.state.Run;
import keel.core.state.SiteTable;
import keel.core.state.Text;
import keel.core.tree.Joins;
import org.jspecify.annotations.Nullable;

/**
 * Makes a revision of a text that a client describes. It needs no cache, so it also works after a
 * restart, and for a text that only the client had. The keys come from the stored text and its
 * tombstones.
 */
final class RevisionRebuilder {
  /** The node that was created with a character, or else the site that typed it. */
  private record Source(@Nullable Id family, long site) {}

  /** Characters of the seen text from {@code offset} on, which lie in one member of a family. */
  private record Piece(Node family, long member, KeyRange range, Run run, int offset) {
    int[] getLastKey() {
      return run.getKey(run.length() - 1);
    }

    int getEndOffset() {
      return offset + run.length();
    }
  }

  private record KnownRun(Node family, Run run) {
    long getEndNumber() {
      return run.getEndOffset() / OrderKeys.OFFSET_STEP;
    }
  }

  private final EditContext edit;
  private final Node node;
  private final SeenText seen;

  /** For each source, disjoint runs by the number of their first character. */
  private final Map<Source, TreeMap<Long, KnownRun>> knownRuns = new HashMap<>();

  /** The text of {@code node} must be {@link TextRecorder#openText open}. */
  RevisionRebuilder(EditContext edit, Node node, SeenText seen) {
    this.edit = edit;
    this.node = node;
    this.seen = seen;
    Joins.listConnectedFamilies(edit.nodes, node).stream()
        .flatMap(family -> listRuns(edit.nodes.getNode(family.id)).stream())
        .sorted(Comparator.comparingInt(known -> known.run.getOffset()))
        .forEach(this::indexRun);
  }

  Revision rebuildRevision() {
    List<Piece> pieces = new ArrayList<>();
    LongSet members = new LongOpenHashSet();
    for (Piece piece : listKnownPieces()) {
      // A client may have predicted another order of concurrent insertions than their keys have.
      if (members.add(piece.member) || isAfter(pieces.getLast(), piece)) {
        addMissingPiece(pieces, piece);
        pieces.add(piece);
      }
    }
    addMissingPiece(pieces, null);
    if (pieces.isEmpty()) {
      return new Revision(
          node.id, List.of(new Revision.Part(node.textFamily, Text.EMPTY, getOwnRange(), 0, 0, 0)));
    }
    Long2ObjectMap<Text> texts = new Long2ObjectOpenHashMap<>();
    for (Piece piece : pieces) {
      Text text = texts.getOrDefault(piece.family.id, Text.EMPTY);
      int index = text.getRank(piece.run.key(), edit.sites);
      String characters = seen.characters().substring(piece.offset, piece.getEndOffset());
      texts.put(piece.family.id, text.replace(index, 0, piece.run, characters));
    }
    List<Revision.Part> parts = new ArrayList<>();
    pieces.forEach(piece -> appendPart(parts, piece, texts.get(piece.family.id)));
    return new Revision(node.id, parts);
  }

  private static List<KnownRun> listRuns(Node family) {
    List<Run> runs = new ArrayList<>(Arrays.asList(family.text.getRuns()));
    for (Entry entry : family.getEntries()) {
      if (entry instanceof Entry.Tombstone tombstone) {
        runs.add(tombstone.toRun());
      } else if (entry instanceof Entry.TextMerge merge) {
        merge.tombstones().forEach(tombstone -> runs.add(tombstone.toRun()));
      }
    }
    return runs.stream()
        .filter(run -> run.length() > 0)
        .map(run -> new KnownRun(family, run))
        .toList();
  }

  /** Runs must come in ascending order. A restored character is in the text and in a tombstone. */
  private void indexRun(KnownRun added) {
    Run run = added.run;
    Source source =
        run.getSiteIndex() == SiteTable.INITIAL_SITE
            ? new Source(edit.sites.unpack(added.family.id), 0)
            : new Source(null, edit.sites.getSite(run.getSiteIndex()));
    TreeMap<Long, KnownRun> known = knownRuns.computeIfAbsent(source, _ -> new TreeMap<>());
    long first = run.getOffset() / OrderKeys.OFFSET_STEP;
    long start =
        known.isEmpty() ? first : Math.max(first, known.lastEntry().getValue().getEndNumber());
    if (start < first + run.length()) {
      known.put(start, new KnownRun(added.family, run.slice((int) (start - first), run.length())));
    }
  }

  private List<Piece> listKnownPieces() {
    List<Piece> pieces = new ArrayList<>();
    int offset = 0;
    for (SeenText.SeenRun run : seen.runs()) {
      TreeMap<Long, KnownRun> known =
          knownRuns.getOrDefault(new Source(run.family(), run.site()), new TreeMap<>());
      long start = run.start();
      long end = start + run.length();
      Long floor = known.floorKey(start);
      for (var entry : known.subMap(floor == null ? start : floor, end).entrySet()) {
        long first = entry.getKey();
        long from = Math.max(start, first);
        long to = Math.min(end, entry.getValue().getEndNumber());
        if (from < to) {
          Run slice = entry.getValue().run.slice((int) (from - first), (int) (to - first));
          addPieces(pieces, entry.getValue().family, slice, offset + (int) (from - start));
        }
      }
      offset += run.length();
    }
    return pieces;
  }

  /** Adds one piece for each member that has keys of {@code run}. */
  private void addPieces(List<Piece> pieces, Node family, Run run, int offset) {
    for (int from = 0; from < run.length(); ) {
      long member =
          KeyRange.findOwner(family, EntryKind.TEXT_BOUNDARY, run.getKey(from), edit.sites);
      KeyRange range = KeyRange.ofMember(family, EntryKind.TEXT_BOUNDARY, member);
      int to = range.contains(run.getKey(run.length() - 1), edit.sites) ? run.length() : from + 1;
      while (to < run.length() && range.contains(run.getKey(to), edit.sites)) {
        to++;
      }
      pieces.add(new Piece(family, member, range, run.slice(from, to), offset + from));
      from = to;
    }
  }

  /**
   * Adds the characters before {@code next}, or before the end, whose identities are unknown or out
   * of order. A stored merge has given them new ones, or their tombstone was pruned. In that case
   * they get new keys, and so count as removed by others.
   */
  private void addMissingPiece(List<Piece> pieces, @Nullable Piece next) {
    Piece previous = pieces.isEmpty() ? null : pieces.getLast();
    int offset = previous == null ? 0 : previous.getEndOffset();
    String missing =
        seen.characters()
            .substring(offset, next == null ? seen.characters().length() : next.offset);
    if (missing.isEmpty()) {
      return;
    }
    Piece neighbour = previous == null ? next : previous;
    Node family = edit.nodes.getNode(neighbour == null ? node.textFamily : neighbour.family.id);
    KeyRange range = neighbour == null ? getOwnRange() : neighbour.range;
    boolean endsAtNext =
        next != null && next.family.id == family.id && range.contains(next.run.key(), edit.sites);
    KeyRange gap =
        new KeyRange(
            previous == null ? range.lower() : previous.getLastKey(),
            next != null && endsAtNext ? next.run.key() : range.upper());
    int start = gap.lower() == null ? 0 : family.text.getRankAfter(gap.lower(), edit.sites);
    Text stored = family.text.slice(start, gap.getEnd(family.text, edit.sites));
    int index = stored.getCharacters().indexOf(missing);
    if (index < 0) {
      int counter = PackedIds.getCounter(edit.createIds(missing.length()));
      int[] key =
          edit.keys.createShortestKey(gap.lower(), gap.upper(), OrderKeys.OFFSET_STEP * counter);
      addPieces(pieces, family, new Run(key, missing.length(), Run.ORIGINAL_ONLY), offset);
      return;
    }
    for (Run run : stored.slice(index, index + missing.length()).getRuns()) {
      addPieces(pieces, family, run, offset);
      offset += run.length();
    }
  }

  /** Extends the last part if {@code piece} is in the same member or in the next one. */
  private void appendPart(List<Revision.Part> parts, Piece piece, Text text) {
    int start = text.getRank(piece.run.key(), edit.sites);
    int end = start + piece.run.length();
    Revision.Part last = parts.isEmpty() ? null : parts.getLast();
    if (last == null
        || last.family() != piece.family.id
        || !(Arrays.equals(last.range().upper(), piece.range.upper())
            || (piece.range.lower() != null
                && Arrays.equals(last.range().upper(), piece.range.lower())))) {
      KeyRange range = last == null ? findFirstRange(piece) : piece.range;
      parts.add(new Revision.Part(piece.family.id, text, range, start, end, piece.offset));
      return;
    }
    KeyRange range = new KeyRange(last.range().lower(), piece.range.upper());
    parts.set(
        parts.size() - 1,
        new Revision.Part(last.family(), text, range, last.start(), end, last.offset()));
  }

  /**
   * Returns the range of {@code first} from where the seen text began: at the start of {@code
   * node}, or at {@code first} itself if the split that created {@code node} was moved behind that.
   */
  private KeyRange findFirstRange(Piece first) {
    if (first.family.id != node.textFamily) {
      return first.range;
    }
    int[] lower = getOwnRange().lower();
    return new KeyRange(
        edit.keys.isOrdered(lower, first.run.key())
            ? lower
            : OrderKeys.addOffset(first.run.key(), -1),
        first.range.upper());
  }

  private boolean isAfter(Piece previous, Piece piece) {
    return previous.member == piece.member
        && edit.keys.isOrdered(previous.getLastKey(), piece.run.key());
  }

  /** The client saw an undone part as a paragraph, which began at its former boundary. */
  private KeyRange getOwnRange() {
    Node member = edit.nodes.resolveUndonePart(node);
    KeyRange range =
        KeyRange.ofMember(edit.nodes.getNode(node.textFamily), EntryKind.TEXT_BOUNDARY, member.id);
    return node.isUndonePart() && node.textFamily != node.id
        ? new KeyRange(node.getBoundaryKey(), range.upper())
        : range;
  }
}
