package keel.core.codec;

import java.util.ArrayList;
import java.util.List;
import keel.core.MalformedDataException;
import keel.core.Mark;
import keel.core.state.Entry;
import keel.core.state.EntryKind;
import keel.core.state.HiddenSide;
import keel.core.state.PackedIds;
import keel.core.state.Run;

/** Reads what {@link SharedEntryEncoder} wrote. Its entries share their keys and characters. */
final class SharedEntryDecoder {
  private static final long KIND_MASK =
      EntryKind.TEXT_HEAD.getMask()
          | EntryKind.TEXT_GAP.getMask()
          | EntryKind.TEXT_SIDE.getMask()
          | EntryKind.TEXT_MERGE.getMask();

  private final EntryDecoder input;
  private final ElementReader<Long> ids;
  private final ElementReader<Entry.Tombstone> tombstones;
  private final ElementReader<Entry.PrunedRange> gaps;
  private final ElementReader<SidePiece> pieces;
  private final ElementReader<SideBody> bodies;

  SharedEntryDecoder(EntryDecoder input) {
    this.input = input;
    ids = new ElementReader<>(input);
    tombstones = new ElementReader<>(input);
    gaps = new ElementReader<>(input);
    pieces = new ElementReader<>(input);
    bodies = new ElementReader<>(input);
  }

  /** Returns whether an entry of {@code kind} with {@code tag} has the shared form. */
  static boolean isShared(EntryKind kind, int tag) {
    return (tag & EntryEncoder.HAS_SCOPE) != 0 && (kind.getMask() & KIND_MASK) != 0;
  }

  boolean isFull() {
    return ids.getLiteralCount()
            + tombstones.getLiteralCount()
            + gaps.getLiteralCount()
            + pieces.getLiteralCount()
            + bodies.getLiteralCount()
        > SharedEntryEncoder.MAX_LITERAL_COUNT;
  }

  Entry readEntry(EntryKind kind) {
    long id = input.readId();
    return switch (kind) {
      case TEXT_HEAD ->
          new Entry.TextHead(
              id,
              input.readTimestamp(id),
              ids.readList(input::readId).stream().mapToLong(each -> each).sorted().toArray());
      case TEXT_GAP -> {
        Entry.PrunedRange gap = gaps.readElement(() -> input.readGap(id));
        yield new Entry.PrunedRange(
            id, gap.first(), gap.last(), gap.firstInsertion(), gap.context());
      }
      case TEXT_MERGE -> readMerge(id);
      default -> readSides(id);
    };
  }

  private Entry readMerge(long id) {
    long firstId = input.readId();
    int generation = input.readInt(Integer.MAX_VALUE);
    List<Entry.Tombstone> list = tombstones.readList(() -> input.readTombstone(id));
    list.replaceAll(
        each ->
            each.id() == id
                ? each
                : new Entry.Tombstone(
                    id,
                    each.generation(),
                    each.key(),
                    each.characters(),
                    each.copy(),
                    each.order()));
    return new Entry.TextMerge(id, firstId, generation, list);
  }

  private Entry readSides(long id) {
    long winner = input.readChangeId();
    int[] lower = input.readKey();
    long upperFamily = input.readId();
    int[] upper = input.readKey();
    int flags = input.readInt(2 * SharedEntryEncoder.HAS_BASES - 1);
    int generation = input.readInt(Integer.MAX_VALUE);
    List<SidePiece> prefix = pieces.readList(this::readPiece);
    List<SidePiece> suffix = pieces.readList(this::readPiece);
    int start = SidePiece.countCharacters(prefix);
    HiddenSide affixes = concatenatePieces(prefix, List.of(), suffix);
    List<SideBody> list =
        bodies.readList(() -> readBody((flags & SharedEntryEncoder.HAS_BASES) != 0));
    if (list.isEmpty()) {
      throw new MalformedDataException("an entry of text sides has no side");
    }
    List<HiddenSide> sides = new ArrayList<>(list.size());
    for (SideBody body : list) {
      HiddenSide whole =
          body.pieces().isEmpty() ? affixes : concatenatePieces(prefix, body.pieces(), suffix);
      List<Mark> marks = SharedEntryEncoder.shiftMarks(body.marks(), start);
      checkMarks(marks, whole.text().length());
      sides.add(
          new HiddenSide(body.author(), whole.text(), marks, whole.sources(), body.baseDelta()));
    }
    return new Entry.TextSides(
        id,
        winner,
        lower,
        upperFamily,
        upper,
        (flags & SharedEntryEncoder.IS_CLOSED) != 0,
        sides,
        (flags & SharedEntryEncoder.IS_REOPENED) != 0,
        generation);
  }

  private static void checkMarks(List<Mark> marks, int textLength) {
    for (Mark mark : marks) {
      if (mark.from() < 0 || mark.to() <= mark.from() || mark.to() > textLength) {
        throw new MalformedDataException(
            "mark from %d to %d in a side of length %d"
                .formatted(mark.from(), mark.to(), textLength));
      }
    }
  }

  /** Returns a side that has only text and sources. */
  private static HiddenSide concatenatePieces(
      List<SidePiece> prefix, List<SidePiece> body, List<SidePiece> suffix) {
    StringBuilder text = new StringBuilder();
    List<HiddenSide.Source> sources = new ArrayList<>(prefix.size() + body.size() + suffix.size());
    for (List<SidePiece> part : List.of(prefix, body, suffix)) {
      for (SidePiece piece : part) {
        Run run = piece.run();
        if (run != null) {
          sources.add(new HiddenSide.Source(text.length(), piece.family(), run));
        }
        text.append(piece.text());
      }
    }
    return new HiddenSide(PackedIds.NONE, text.toString(), List.of(), sources);
  }

  private SideBody readBody(boolean hasBases) {
    long author = input.readChangeId();
    long baseDelta = hasBases ? input.readLong() : 0;
    int markCount = input.readCount();
    List<Mark> marks = markCount == 0 ? List.of() : new ArrayList<>();
    while (marks.size() < markCount) {
      int from = (int) input.readSignedNumber();
      int to = from + 1 + input.readInt(Integer.MAX_VALUE);
      marks.add(new Mark(from, to, input.readSymbol(), input.readAttributes()));
    }
    return new SideBody(author, baseDelta, marks, pieces.readList(this::readPiece));
  }

  private SidePiece readPiece() {
    String text = input.readContent();
    if (text.isEmpty()) {
      throw new MalformedDataException("a piece of a side has no character");
    }
    long family = input.readId();
    Run run =
        family == PackedIds.NONE
            ? null
            : new Run(input.readKey(), text.length(), Run.ORIGINAL_ONLY);
    return new SidePiece(text, 0, text.length(), family, run);
  }
}
