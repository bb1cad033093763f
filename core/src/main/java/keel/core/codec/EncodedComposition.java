package keel.core.codec;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import keel.core.ByteReader;
import keel.core.ByteWriter;
import keel.core.Edit;
import keel.core.EditRange;
import keel.core.FixedVersion;
import keel.core.KeyedRequest;
import keel.core.MalformedDataException;
import keel.core.Version;
import keel.core.composition.CounterRange;
import keel.core.state.SiteTable;
import keel.core.state.VersionVector;

/**
 * A composed operation in the form that peers exchange: the net steps of the edits in a range,
 * grouped by node. The nodes are divided into blocks in a {@link BlockOrder}; a whole state is one
 * block, which its receiver divides. The columns are the header, the steps of the {@link
 * StepEncoder}, and the strings of the {@link SegmentedTextEncoder}. Formats 2 to 4 have the same
 * header and more columns; see {@link FormatFourStepDecoder}. Immutable.
 *
 * <p>Layout of the header: the edit count; if that is 0, whether the state is provisional; the
 * highest timestamp; the counted sites; the counted symbols; the block count; any {@link
 * LatestRequests}; and after those any counted dependencies, each a site id (8 bytes) and a
 * counter. A site is its id (8 bytes) and the length of its range. Unless that is 0, the counter
 * before the range and the {@link Site#omittedCounter} follow, and for a range that starts the
 * site, its device id and start timestamp.
 */
public final class EncodedComposition {
  /**
   * A site that the steps name, with the range of its composed edits, which may be empty.
   *
   * @param omittedCounter 0 except in a state that format 2 has stored, where the steps of the
   *     edits up to this counter on deleted nodes may be missing
   */
  public record Site(
      long id, int from, int to, int omittedCounter, int deviceId, long startTimestamp) {
    /** Returns whether the range has the first edit, which declares the last two components. */
    public boolean isDeclared() {
      return from == 0 && to > 0;
    }
  }

  static final int STEP_COLUMN = 1;
  static final int TEXT_COLUMN = 2;

  /** That of the present format. */
  public static final int COLUMN_COUNT = 3;

  private final List<byte[]> columns;
  private final int editCount;
  private final boolean isProvisional;
  private final long clock;
  private final List<Site> sites = new ArrayList<>();
  private final List<String> symbols = new ArrayList<>();

  private final int blockCount;
  private final List<KeyedRequest> requests;
  private final Version dependencies;

  /**
   * Decodes the header, and keeps {@code columns} without a copy.
   *
   * @throws MalformedDataException if the header is invalid
   */
  public EncodedComposition(List<byte[]> columns) {
    if (columns.size() != COLUMN_COUNT && columns.size() != FormatFourStepDecoder.COLUMN_COUNT) {
      throw new MalformedDataException(
          "composition has " + columns.size() + " columns, expected " + COLUMN_COUNT);
    }
    this.columns = List.copyOf(columns);
    ByteReader header = new ByteReader(columns.getFirst());
    editCount = header.readInt(Integer.MAX_VALUE);
    isProvisional = editCount == 0 && header.readInt(1) == 1;
    clock = header.readVarint();
    LongOpenHashSet siteIds = new LongOpenHashSet();
    for (int count = header.readCount(); count > 0; count--) {
      Site site = readSite(header);
      if (site.id() <= 0 || site.startTimestamp() <= 0 || !siteIds.add(site.id())) {
        throw new MalformedDataException("composition has the invalid or repeated " + site);
      }
      sites.add(site);
    }
    for (int count = header.readCount(); count > 0; count--) {
      symbols.add(header.readString());
    }
    blockCount = header.readInt(Integer.MAX_VALUE);
    requests = header.hasRemaining() ? List.copyOf(LatestRequests.readRequests(header)) : List.of();
    dependencies = header.hasRemaining() ? readDependencies(header) : FixedVersion.EMPTY;
  }

  /** Returns the columns, which must not be modified. */
  public List<byte[]> getColumns() {
    return columns;
  }

  /** Returns the number of composed edits, or 0 for a whole state. */
  public int getEditCount() {
    return editCount;
  }

  /** Returns whether it is a state in which a listed node may lack steps of omitted edits. */
  public boolean isProvisional() {
    return isProvisional;
  }

  /** Returns whether it is a state of format 2 that lacks steps of edits in its range. */
  public boolean omitsSteps() {
    return isProvisional || sites.stream().anyMatch(site -> site.omittedCounter() > 0);
  }

  /** Returns the highest timestamp of a composed edit. */
  public long getClock() {
    return clock;
  }

  public List<Site> getSites() {
    return Collections.unmodifiableList(sites);
  }

  public List<String> getSymbols() {
    return Collections.unmodifiableList(symbols);
  }

  public List<KeyedRequest> getRequests() {
    return requests;
  }

  /**
   * Returns edits outside the range that a receiver must hold, although no step may name them. Only
   * a composition that a receiver has trimmed has any: it omits the removals that those edits made.
   */
  public Version getDependencies() {
    return dependencies;
  }

  public int getBlockCount() {
    return blockCount;
  }

  /** Returns the composed edits. */
  public EditRange getRange() {
    FixedVersion.Builder from = new FixedVersion.Builder();
    FixedVersion.Builder to = new FixedVersion.Builder();
    for (Site site : sites) {
      from.accept(site.id(), site.from());
      to.accept(site.id(), site.to());
    }
    return new EditRange(from.build(), to.build());
  }

  /** Adds the composed edits to {@code version}, whose {@code siteTable} has their sites. */
  public void advanceVersion(VersionVector version, SiteTable siteTable) {
    for (Site site : sites) {
      if (site.to() > version.getCounter(site.id())) {
        version.setCounterAt(siteTable.findIndex(site.id()), site.to());
      }
    }
  }

  /** {@code ranges} has the range of each of the {@link #getSites}. */
  StepDecoder openSteps(List<CounterRange> ranges) {
    return columns.size() == COLUMN_COUNT
        ? new PredictedStepDecoder(this, ranges)
        : new FormatFourStepDecoder(this, ranges);
  }

  static void writeSite(ByteWriter header, Site site) {
    header.writeLong(site.id());
    header.writeVarint(site.to() - site.from());
    if (site.to() > site.from()) {
      header.writeVarint(site.from());
      header.writeVarint(site.omittedCounter());
    }
    if (site.isDeclared()) {
      header.writeVarint(site.deviceId());
      header.writeVarint(site.startTimestamp());
    }
  }

  private static Version readDependencies(ByteReader header) {
    int siteCount = header.readCount();
    FixedVersion.Builder counters = new FixedVersion.Builder(siteCount);
    for (int index = 0; index < siteCount; index++) {
      long site = header.readLong();
      if (site <= 0) {
        throw new MalformedDataException("composition depends on the invalid site " + site);
      }
      counters.accept(site, header.readInt(Edit.MAX_COUNTER));
    }
    return counters.build();
  }

  private static Site readSite(ByteReader header) {
    long id = header.readLong();
    int length = header.readInt(Edit.MAX_COUNTER);
    if (length == 0) {
      return new Site(id, 0, 0, 0, 0, 1);
    }
    int from = header.readInt(Edit.MAX_COUNTER - length);
    int omittedCounter = header.readInt(from + length);
    return from > 0
        ? new Site(id, from, from + length, omittedCounter, 0, 1)
        : new Site(
            id, 0, length, omittedCounter, header.readInt(Integer.MAX_VALUE), header.readVarint());
  }
}
