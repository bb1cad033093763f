package keel.core.codec;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.List;
import keel.core.state.Entry;
import keel.core.state.Inverse;
import keel.core.state.PackedIds;
import keel.core.state.Run;
import keel.core.state.SiteTable;
import keel.core.state.Text;
import org.jspecify.annotations.Nullable;

/**
 * Encodes the inverses of one edit for {@link InverseDecoder}: their count, so that the result is
 * never empty, and of each a tag and its components in the order of their declaration. A site is
 * spelled out at its first use, so the result does not depend on the site table. The file that
 * stores it has the magic number and the version.
 */
public final class InverseEncoder extends ByteEntryEncoder {
  static final int DELETE_NODE = 0;
  static final int REMOVE_SPLIT = 3;
  static final int JOIN_TEXT = 4;
  static final int REVERT_MARK = 7;
  static final int SEPARATE_TEXT = 8;
  static final int REPEAT_SPLIT = 10;
  static final int REVERT_DELETE = 11;
  static final int REPEAT_DELETE = 12;
  static final int REVERT_MOVE = 13;
  static final int REPEAT_MOVE = 14;
  static final int REVERT_VALUES = 15;
  static final int REVERT_SPLICE = 20;
  static final int REVERT_BREAK = 21;
  static final int REVERT_ENTRY = 22;
  static final int SKIPPED = 23;
  static final int REVERT_SIDE_CHANGE = 30;
  static final int REVERT_SPLICE_WITH_MARKS = 31;
  static final int REVERT_SPLICE_IN_SENTENCE = 32;
  static final int REVERT_RESIZE = 40;

  private final SiteTable sites;
  private final IntArrayList siteIndexes = IntArrayList.of(SiteTable.INITIAL_SITE);

  private InverseEncoder(SiteTable sites) {
    this.sites = sites;
    reset(PackedIds.NONE);
  }

  public static byte[] encode(List<Inverse> inverses, SiteTable sites) {
    InverseEncoder encoder = new InverseEncoder(sites);
    encoder.writeInverses(inverses);
    return encoder.output.toByteArray();
  }

  /** Appends the {@code idCount} of a local edit; see {@link InverseDecoder#decodeIdCount}. */
  public static byte[] encode(List<Inverse> inverses, SiteTable sites, long idCount) {
    InverseEncoder encoder = new InverseEncoder(sites);
    encoder.writeInverses(inverses);
    encoder.output.writeVarint(idCount);
    return encoder.output.toByteArray();
  }

  private void writeInverses(List<Inverse> inverses) {
    output.writeVarint(inverses.size());
    inverses.forEach(this::writeInverse);
  }

  private void writeInverse(Inverse inverse) {
    switch (inverse) {
      case Inverse.RevertSplice splice -> {
        writeTag(REVERT_SPLICE_IN_SENTENCE, inverse);
        writeRuns(splice.removed());
        output.writeString(splice.removed().getCharacters());
        writeRuns(splice.inserted());
        writeNullableString(splice.before());
        writeNullableString(splice.after());
        output.writeVarint(splice.markHash());
        output.writeVarint(splice.sentenceHash());
      }
      case Inverse.RevertBreak change -> {
        writeTag(REVERT_BREAK, inverse);
        output.writeString(change.before());
        output.writeString(change.after());
        writeInverses(change.steps());
      }
      case Inverse.RevertEntry change -> {
        writeTag(REVERT_ENTRY, inverse);
        writeEntry(change.entry());
        writeBoolean(change.wasInserted());
      }
      case Inverse.Skipped _ -> writeTag(SKIPPED, inverse);
      case Inverse.RevertSideChange change -> {
        writeTag(REVERT_SIDE_CHANGE, inverse);
        writeInverses(change.steps());
        writeInverses(change.splices());
      }
      case Inverse.DeleteNode _ -> writeTag(DELETE_NODE, inverse);
      case Inverse.RevertDelete delete -> {
        writeTag(REVERT_DELETE, inverse);
        output.writeVarint(delete.timestamp());
        writeBoolean(delete.wasLive());
      }
      case Inverse.RepeatDelete delete -> {
        writeTag(REPEAT_DELETE, inverse);
        writeEntry(delete.marker());
        writePriorState(delete.prior());
      }
      case Inverse.RepeatMove move -> {
        writeTag(REPEAT_MOVE, inverse);
        writeKey(move.key());
        writeEntry(move.target());
        output.writeByte(move.state().ordinal());
      }
      case Inverse.SeparateText _ -> writeTag(SEPARATE_TEXT, inverse);
      case Inverse.RevertMove move -> {
        writeTag(REVERT_MOVE, inverse);
        writeKey(move.key());
        writeEntry(move.previous());
        writePriorState(move.prior());
        writeId(move.joinFamily());
      }
      case Inverse.RemoveSplit _ -> writeTag(REMOVE_SPLIT, inverse);
      case Inverse.RepeatSplit _ -> writeTag(REPEAT_SPLIT, inverse);
      case Inverse.JoinText join -> {
        writeTag(JOIN_TEXT, inverse);
        writeId(join.family());
      }
      case Inverse.RevertValues values -> {
        writeTag(REVERT_VALUES, inverse);
        for (List<Entry.Value> list : List.of(values.before(), values.after())) {
          output.writeVarint(list.size());
          list.forEach(this::writeEntry);
        }
      }
      case Inverse.RevertResize resize -> {
        writeTag(REVERT_RESIZE, inverse);
        writeEntry(resize.before());
        writeEntry(resize.after());
      }
      case Inverse.RevertMark mark -> {
        writeTag(REVERT_MARK, inverse);
        writeEntry(mark.markup());
        writeBoolean(mark.wasInserted());
      }
    }
  }

  private void writeTag(int tag, Inverse inverse) {
    output.writeByte(tag);
    writeId(inverse.node());
  }

  private void writePriorState(Inverse.PriorState prior) {
    output.writeByte(prior.state().ordinal());
    output.writeVarint(prior.context().length);
    Arrays.stream(prior.context()).forEach(this::writeId);
  }

  private void writeRuns(Text text) {
    Run[] runs = text.getRuns();
    output.writeVarint(runs.length);
    for (Run run : runs) {
      writeKey(run.key());
      output.writeVarint(run.length());
    }
  }

  private void writeNullableString(@Nullable String value) {
    writeBoolean(value != null);
    if (value != null) {
      output.writeString(value);
    }
  }

  private void writeBoolean(boolean value) {
    output.writeByte(value ? 1 : 0);
  }

  @Override
  void writeSite(int siteIndex) {
    int code = siteIndexes.indexOf(siteIndex);
    output.writeVarint(code < 0 ? siteIndexes.size() : code);
    if (code < 0) {
      siteIndexes.add(siteIndex);
      output.writeLong(sites.getSite(siteIndex));
    }
  }

  @Override
  void writeSymbol(String symbol) {
    output.writeString(symbol);
  }

  @Override
  long getTimeBase(long id) {
    return 0;
  }
}
