package keel.core.codec;

import it.unimi.dsi.fastutil.Hash;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.BiPredicate;
import java.util.function.ToIntFunction;
import keel.core.Mark;
import keel.core.state.Entry;
import keel.core.state.EntryKind;
import keel.core.state.HiddenSide;
import keel.core.state.OrderKeys;
import keel.core.state.Run;
import org.jspecify.annotations.Nullable;

/**
 * Writes the <i>shared form</i> of text entries, for {@link SharedEntryDecoder}. Each concurrent
 * author stores nearly the same merge, gaps and context, so their elements pass an {@link
 * ElementWriter}, and take space once. See journal/contended-record.md.
 */
final class SharedEntryEncoder {
  static final int IS_CLOSED = 1;
  static final int IS_REOPENED = 2;
  static final int HAS_BASES = 4;

  /** Both ends forget all literals after the entry that exceeds this count. */
  static final int MAX_LITERAL_COUNT = 1 << 17;

  // Below these sizes the plain form is shorter or as short.
  private static final int MIN_SIDE_COUNT = 3;
  private static final int MIN_ELEMENT_COUNT = 8;

  private final EntryEncoder output;
  private final ElementWriter<Long> ids;
  private final ElementWriter<Entry.Tombstone> tombstones;
  private final ElementWriter<Entry.PrunedRange> gaps;
  private final ElementWriter<SidePiece> pieces;
  private final ElementWriter<SideBody> bodies;
  private int headCount;
  private int gapCount;

  SharedEntryEncoder(EntryEncoder output) {
    this.output = output;
    ids = createWriter(Object::hashCode, Object::equals);
    tombstones = createWriter(each -> hashKey(each.key()), SharedEntryEncoder::haveSameContent);
    gaps =
        createWriter(
            each -> 31 * hashKey(each.first()) + Arrays.hashCode(each.context()),
            SharedEntryEncoder::haveSameRange);
    pieces = createWriter(Object::hashCode, Object::equals);
    bodies = createWriter(Object::hashCode, Object::equals);
  }

  /** Returns false if {@code entry} always has the plain form. */
  static boolean mayShare(Entry entry, EntryKind kind) {
    return switch (kind) {
      case TEXT_HEAD -> ((Entry.TextHead) entry).context().length >= MIN_ELEMENT_COUNT;
      case TEXT_GAP -> true;
      case TEXT_SIDE -> ((Entry.TextSides) entry).sides().size() >= MIN_SIDE_COUNT;
      case TEXT_MERGE -> ((Entry.TextMerge) entry).tombstones().size() >= MIN_ELEMENT_COUNT;
      default -> false;
    };
  }

  boolean isFull() {
    return ids.getLiteralCount()
            + tombstones.getLiteralCount()
            + gaps.getLiteralCount()
            + pieces.getLiteralCount()
            + bodies.getLiteralCount()
        > MAX_LITERAL_COUNT;
  }

  /** Requires {@link #mayShare}. Returns false, and writes nothing, to select the plain form. */
  boolean tryWriteEntry(Entry entry) {
    if (entry instanceof Entry.TextSides sides) {
      return tryWriteSides(sides);
    } else if (entry instanceof Entry.TextMerge merge) {
      writeHeader(entry);
      output.writeId(merge.firstId());
      output.writeNumber(merge.generation());
      tombstones.writeList(merge.tombstones(), output::writeTombstone);
    } else if (entry instanceof Entry.TextHead head && ++headCount > 1) {
      writeHeader(entry);
      output.writeTimestamp(head.timestamp(), head.id());
      ids.writeList(LongList.of(head.context()), output::writeId);
    } else if (entry instanceof Entry.PrunedRange gap && ++gapCount > MIN_ELEMENT_COUNT) {
      writeHeader(entry);
      gaps.writeElement(gap, output::writeGap);
    } else {
      return false;
    }
    return true;
  }

  private void writeHeader(Entry entry) {
    output.writeEntryTag(
        EntryEncoder.encodeKindOrdinal(entry.kind().ordinal()) | EntryEncoder.HAS_SCOPE);
    output.writeId(entry.id());
  }

  /**
   * An author's next keys can extend all sides of an entry. So after its range, flags and
   * generation come the pieces with which all sides start, those with which all end, and the
   * bodies.
   */
  private boolean tryWriteSides(Entry.TextSides entry) {
    List<List<SidePiece>> divided = new ArrayList<>(entry.sides().size());
    boolean hasBases = false;
    for (HiddenSide side : entry.sides()) {
      List<SidePiece> own = SidePiece.divideSide(side);
      if (own == null) {
        return false;
      }
      divided.add(own);
      hasBases |= side.baseDelta() != 0;
    }
    List<SidePiece> first = divided.getFirst();
    int prefixCount = first.size();
    for (List<SidePiece> own : divided) {
      prefixCount = countEqual(first, own, Math.min(prefixCount, own.size()));
    }
    int suffixCount = first.size();
    for (List<SidePiece> own : divided) {
      int limit = Math.min(suffixCount, own.size() - prefixCount);
      suffixCount = limit == 0 ? 0 : countEqual(first.reversed(), own.reversed(), limit);
    }
    writeHeader(entry);
    output.writeSideRange(entry);
    output.writeNumber(
        (entry.isClosed() ? IS_CLOSED : 0)
            | (entry.isReopened() ? IS_REOPENED : 0)
            | (hasBases ? HAS_BASES : 0));
    output.writeNumber(entry.generation());
    pieces.writeList(first.subList(0, prefixCount), this::writePiece);
    pieces.writeList(first.subList(first.size() - suffixCount, first.size()), this::writePiece);
    writeBodies(entry.sides(), divided, prefixCount, suffixCount, hasBases);
    return true;
  }

  private void writeBodies(
      List<HiddenSide> sides,
      List<List<SidePiece>> divided,
      int prefixCount,
      int suffixCount,
      boolean hasBases) {
    int start = SidePiece.countCharacters(divided.getFirst().subList(0, prefixCount));
    List<SideBody> list = new ArrayList<>(sides.size());
    for (HiddenSide side : sides) {
      List<SidePiece> own = divided.get(list.size());
      list.add(
          new SideBody(
              side.author(),
              side.baseDelta(),
              shiftMarks(side.marks(), -start),
              own.subList(prefixCount, own.size() - suffixCount)));
    }
    bodies.writeList(list, body -> writeBody(body, hasBases));
  }

  static List<Mark> shiftMarks(List<Mark> marks, int distance) {
    return marks.isEmpty() || distance == 0
        ? marks
        : marks.stream().map(mark -> mark.shift(distance)).toList();
  }

  private void writeBody(SideBody body, boolean hasBases) {
    output.writeId(body.author());
    if (hasBases) {
      output.writeLong(body.baseDelta());
    }
    output.writeNumber(body.marks().size());
    for (Mark mark : body.marks()) {
      output.writeSignedNumber(mark.from());
      output.writeNumber(mark.to() - mark.from() - 1);
      output.writeSymbol(mark.type());
      output.writeAttributes(mark.attributes());
    }
    pieces.writeList(body.pieces(), this::writePiece);
  }

  private void writePiece(SidePiece piece) {
    output.writeContent(piece.text().substring(piece.from(), piece.to()));
    output.writeId(piece.family());
    Run run = piece.run();
    if (run != null) {
      output.writeKey(run.key());
    }
  }

  /** Returns the length of the common prefix, at most {@code limit}. */
  private static int countEqual(List<SidePiece> first, List<SidePiece> second, int limit) {
    int count = 0;
    while (count < limit && first.get(count).equals(second.get(count))) {
      count++;
    }
    return count;
  }

  private static int hashKey(int[] key) {
    return 8191 * OrderKeys.getSiteIndex(key) + OrderKeys.getOffset(key);
  }

  private static boolean haveSameContent(Entry.Tombstone first, Entry.Tombstone second) {
    return first.copy() == second.copy()
        && first.generation() == second.generation()
        && first.order() == second.order()
        && Arrays.equals(first.key(), second.key())
        && first.characters().equals(second.characters());
  }

  private static boolean haveSameRange(Entry.PrunedRange first, Entry.PrunedRange second) {
    return first.firstInsertion() == second.firstInsertion()
        && Arrays.equals(first.first(), second.first())
        && Arrays.equals(first.last(), second.last())
        && Arrays.equals(first.context(), second.context());
  }

  private <T> ElementWriter<T> createWriter(ToIntFunction<T> hash, BiPredicate<T, T> areEqual) {
    return new ElementWriter<>(
        output,
        new Hash.Strategy<T>() {
          @Override
          public int hashCode(T element) {
            return hash.applyAsInt(element);
          }

          @Override
          public boolean equals(@Nullable T first, @Nullable T second) {
            return (first == null || second == null)
                ? Objects.equals(first, second)
                : areEqual.test(first, second);
          }
        });
  }
}
