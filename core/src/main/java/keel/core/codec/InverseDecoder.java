package keel.core.codec;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import keel.core.Edit;
import keel.core.MalformedDataException;
import keel.core.NodeState;
import keel.core.state.Entry;
import keel.core.state.EntryKind;
import keel.core.state.Inverse;
import keel.core.state.PackedIds;
import keel.core.state.Run;
import keel.core.state.SiteTable;
import keel.core.state.Text;
import org.jspecify.annotations.Nullable;

/** Reads what {@link InverseEncoder} wrote, in a document that holds the encoded edit. */
public final class InverseDecoder extends ByteEntryDecoder {
  // The tags that only format 1 writes.
  private static final int OLD_REVERT_DELETE = 1;
  private static final int OLD_REVERT_MOVE = 2;
  private static final int OLD_REVERT_VALUE = 5;
  private static final int OLD_REVERT_SPLICE = 6;
  private static final int OLD_REPEAT_SPLIT = 9;

  private final SiteTable sites;
  private final IntArrayList siteIndexes = IntArrayList.of(SiteTable.INITIAL_SITE);

  private InverseDecoder(byte[] bytes, SiteTable sites) {
    this.sites = sites;
    reset(bytes, 0, bytes.length, PackedIds.NONE);
  }

  public static List<Inverse> decode(byte[] bytes, SiteTable sites) {
    return new InverseDecoder(bytes, sites).readInverses();
  }

  /**
   * Returns the number of ids that the edit has spent, or 1 if that does not follow its inverses.
   */
  public static int decodeIdCount(byte[] bytes, SiteTable sites) {
    InverseDecoder decoder = new InverseDecoder(bytes, sites);
    var _ = decoder.readInverses();
    return decoder.input.hasRemaining() ? (int) decoder.input.readVarint() : 1;
  }

  private List<Inverse> readInverses() {
    List<Inverse> inverses = new ArrayList<>();
    for (int count = input.readCount(); count > 0; count--) {
      inverses.add(readInverse());
    }
    return inverses;
  }

  private Inverse readInverse() {
    int tag = input.readByte();
    long node = readId();
    return switch (tag) {
      case InverseEncoder.DELETE_NODE -> new Inverse.DeleteNode(node);
      case InverseEncoder.REVERT_DELETE ->
          new Inverse.RevertDelete(node, input.readVarint(), readBoolean());
      case OLD_REVERT_DELETE -> new Inverse.RevertDelete(node, 0, true);
      case InverseEncoder.REPEAT_DELETE ->
          new Inverse.RepeatDelete(node, (Entry.DeleteMarker) readEntry(), readPriorState());
      case InverseEncoder.REPEAT_MOVE ->
          new Inverse.RepeatMove(node, readKey(), (Entry.Placement) readEntry(), readState());
      case InverseEncoder.SEPARATE_TEXT -> new Inverse.SeparateText(node);
      case InverseEncoder.REVERT_MOVE, OLD_REVERT_MOVE ->
          new Inverse.RevertMove(
              node,
              readKey(),
              (Entry.Placement) readEntry(),
              tag == OLD_REVERT_MOVE ? readOldPriorState() : readPriorState(),
              readId());
      case InverseEncoder.REMOVE_SPLIT -> new Inverse.RemoveSplit(node);
      case InverseEncoder.REPEAT_SPLIT -> new Inverse.RepeatSplit(node);
      case OLD_REPEAT_SPLIT -> {
        readInverses();
        yield new Inverse.RepeatSplit(node);
      }
      case InverseEncoder.JOIN_TEXT -> new Inverse.JoinText(node, readId());
      case InverseEncoder.REVERT_VALUES ->
          new Inverse.RevertValues(node, readValues(), readValues());
      case OLD_REVERT_VALUE -> readOldValueChange(node);
      case InverseEncoder.REVERT_SPLICE_IN_SENTENCE,
          InverseEncoder.REVERT_SPLICE_WITH_MARKS,
          InverseEncoder.REVERT_SPLICE,
          OLD_REVERT_SPLICE ->
          new Inverse.RevertSplice(
              node,
              createText(readRuns(), input.readString()),
              createText(readRuns(), null),
              tag == OLD_REVERT_SPLICE ? null : readNullableString(),
              tag == OLD_REVERT_SPLICE ? null : readNullableString(),
              tag >= InverseEncoder.REVERT_SPLICE_WITH_MARKS ? input.readInt(Integer.MAX_VALUE) : 0,
              tag == InverseEncoder.REVERT_SPLICE_IN_SENTENCE
                  ? input.readInt(Integer.MAX_VALUE)
                  : 0);
      case InverseEncoder.REVERT_BREAK ->
          new Inverse.RevertBreak(node, input.readString(), input.readString(), readInverses());
      case InverseEncoder.REVERT_ENTRY -> new Inverse.RevertEntry(node, readEntry(), readBoolean());
      case InverseEncoder.SKIPPED -> new Inverse.Skipped(node);
      case InverseEncoder.REVERT_SIDE_CHANGE ->
          new Inverse.RevertSideChange(node, readInverses(), readInverses());
      case InverseEncoder.REVERT_RESIZE ->
          new Inverse.RevertResize(node, (Entry.Markup) readEntry(), (Entry.Markup) readEntry());
      case InverseEncoder.REVERT_MARK ->
          new Inverse.RevertMark(node, (Entry.Markup) readEntry(), readBoolean());
      default -> throw new MalformedDataException("inverse with unknown tag " + tag);
    };
  }

  private List<Entry.Value> readValues() {
    List<Entry.Value> values = new ArrayList<>();
    for (int count = input.readCount(); count > 0; count--) {
      values.add((Entry.Value) readEntry());
    }
    return values;
  }

  /** The previous value gets the lowest timestamp that is not that of an initial one. */
  private Inverse readOldValueChange(long node) {
    EntryKind kind = EntryKind.fromOrdinal(input.readInt(EntryKind.ATTRIBUTE.ordinal()));
    String name = input.readString();
    String value = readNullableString();
    String previous = readNullableString();
    return new Inverse.RevertValues(
        node,
        previous == null
            ? List.of()
            : List.of(new Entry.Value(PackedIds.NONE, kind, 1, name, previous)),
        value == null ? List.of() : List.of(new Entry.Value(PackedIds.NONE, kind, 1, name, value)));
  }

  private NodeState readState() {
    return NodeState.values()[input.readInt(NodeState.DELETED.ordinal())];
  }

  private Inverse.PriorState readPriorState() {
    return new Inverse.PriorState(readState(), readContext());
  }

  /** Format 1 has the markers under which the node was deleted. */
  private Inverse.PriorState readOldPriorState() {
    LongArrayList context = new LongArrayList();
    for (int count = input.readCount(); count > 0; count--) {
      context.addElements(context.size(), ((Entry.DeleteMarker) readEntry()).context());
    }
    context.sort(null);
    return new Inverse.PriorState(
        context.isEmpty() ? NodeState.LIVE : NodeState.DELETED, context.toLongArray());
  }

  private List<Run> readRuns() {
    List<Run> runs = new ArrayList<>();
    for (int count = input.readCount(); count > 0; count--) {
      runs.add(new Run(readKey(), input.readInt(Edit.MAX_COUNTER), Run.ORIGINAL_ONLY));
    }
    return runs;
  }

  /** Fills the runs with spaces if {@code characters} is null. */
  private static Text createText(List<Run> runs, @Nullable String characters) {
    Text text = Text.EMPTY;
    for (Run run : runs) {
      int start = text.length();
      String part =
          characters == null
              ? " ".repeat(run.length())
              : characters.substring(start, start + run.length());
      text = text.replace(start, 0, run, part);
    }
    return text;
  }

  private @Nullable String readNullableString() {
    return readBoolean() ? input.readString() : null;
  }

  private boolean readBoolean() {
    return input.readInt(1) == 1;
  }

  @Override
  int readSite() {
    int code = input.readInt(siteIndexes.size());
    if (code == siteIndexes.size()) {
      long site = input.readLong();
      if (sites.findIndex(site) < 0) {
        throw new MalformedDataException("inverse names the unknown site " + site);
      }
      siteIndexes.add(sites.findIndex(site));
    }
    return siteIndexes.getInt(code);
  }

  @Override
  String readSymbol() {
    return input.readString();
  }

  @Override
  long getTimeBase(long id) {
    return 0;
  }
}
