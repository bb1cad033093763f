package keel.core.codec;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import keel.core.Edit;
import keel.core.MalformedDataException;
import keel.core.state.Entry;
import keel.core.state.EntryKind;
import keel.core.state.Inverse;
import keel.core.state.PackedIds;
import keel.core.state.Run;
import keel.core.state.SiteTable;
import keel.core.state.Text;
import org.jspecify.annotations.Nullable;

/** Reads what {@link InverseEncoder} wrote, in a document that holds the encoded edit. */
public final class InverseDecoder extends EntryDecoder {
  private final SiteTable sites;
  private final IntArrayList siteIndexes = IntArrayList.of(SiteTable.INITIAL_SITE);

  private InverseDecoder(byte[] bytes, SiteTable sites) {
    this.sites = sites;
    reset(bytes, 0, bytes.length, PackedIds.NONE);
  }

  public static List<Inverse> decode(byte[] bytes, SiteTable sites) {
    return new InverseDecoder(bytes, sites).readInverses();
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
      case InverseEncoder.RESTORE_NODE -> new Inverse.RestoreNode(node);
      case InverseEncoder.SEPARATE_TEXT -> new Inverse.SeparateText(node);
      case InverseEncoder.REVERT_MOVE ->
          new Inverse.RevertMove(
              node, readKey(), (Entry.Placement) readEntry(), readDeleteMarkers(), readId());
      case InverseEncoder.JOIN_CHILDREN -> new Inverse.JoinChildren(node);
      case InverseEncoder.SPLIT_CHILDREN -> new Inverse.SplitChildren(node, readInverses());
      case InverseEncoder.JOIN_TEXT -> new Inverse.JoinText(node, readId());
      case InverseEncoder.REVERT_VALUE ->
          new Inverse.RevertValue(
              node,
              EntryKind.fromOrdinal(input.readInt(EntryKind.ATTRIBUTE.ordinal())),
              input.readString(),
              readNullableString(),
              readNullableString());
      case InverseEncoder.REVERT_SPLICE ->
          new Inverse.RevertSplice(
              node, createText(readRuns(), input.readString()), createText(readRuns(), null));
      case InverseEncoder.REVERT_MARK ->
          new Inverse.RevertMark(node, (Entry.Markup) readEntry(), readBoolean());
      default -> throw new MalformedDataException("inverse with unknown tag " + tag);
    };
  }

  private List<Entry.DeleteMarker> readDeleteMarkers() {
    List<Entry.DeleteMarker> markers = new ArrayList<>();
    for (int count = input.readCount(); count > 0; count--) {
      markers.add((Entry.DeleteMarker) readEntry());
    }
    return markers;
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
