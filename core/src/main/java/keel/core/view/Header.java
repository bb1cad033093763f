package keel.core.view;

import java.util.Arrays;
import java.util.List;
import keel.core.ByteReader;
import keel.core.ByteWriter;
import keel.core.Edit;
import keel.core.KeyedRequest;
import keel.core.MalformedDataException;
import keel.core.codec.LatestRequests;
import keel.core.state.SharedMerges;
import keel.core.state.SiteTable;
import keel.core.state.SymbolTable;
import keel.core.state.VersionVector;
import keel.core.tree.TreeSummary;

/**
 * The part of a document's state that belongs to no node.
 *
 * <p>Layout: the format version; for each site its id, device id, start timestamp and counter; the
 * symbols; the clock; the root; the visible node count; the tree hash; the rejecting nodes; and,
 * unless it is 0, a byte of flags, which the {@link LatestRequests} may follow. In format 2, any
 * bytes there mean that it {@link #isProvisional}.
 */
public final class Header {
  /** Later versions only add to the encodings of this one. */
  private static final int MIN_FORMAT_VERSION = 2;

  private static final int PROVISIONAL_FLAG = 1;
  private static final int REQUESTS_FLAG = 2;

  public final SiteTable sites;
  public final SymbolTable symbols;
  public final VersionVector version;
  public final TreeSummary summary = new TreeSummary();
  public final LatestRequests requests = new LatestRequests();

  /** The highest timestamp of an edit. */
  public long clock;

  /** Whether the store has the records of deleted nodes; not stored. */
  public boolean hasMemoryArea = true;

  /** Whether steps on nodes that are not fetched were skipped. Such a state is never stored. */
  public boolean hasPendingSteps;

  /** Whether format 2 has guessed what some edits did to deleted nodes. No merge sets it. */
  public boolean isProvisional;

  /** The format version that has written the store. Encoding writes the current one. */
  public int storedFormatVersion = Edit.FORMAT_VERSION;

  /** Shared by a document and its snapshots; not stored. */
  public ConflictCache conflicts = new ConflictCache();

  /** Shared by a document, its forks and its snapshots; not stored. */
  public SharedMerges merges = new SharedMerges();

  /** In a copy, the {@link ConflictCache#markPosition} of its state; else -1. Not stored. */
  long changePosition = -1;

  public Header(SiteTable sites) {
    this(sites, new SymbolTable(), new VersionVector(sites));
  }

  private Header(SiteTable sites, SymbolTable symbols, VersionVector version) {
    this.sites = sites;
    this.symbols = symbols;
    this.version = version;
  }

  /** Returns a copy for another thread. */
  public Header copy() {
    Header copy = new Header(sites.createView());
    copy.assignFrom(this);
    copy.conflicts = conflicts;
    copy.merges = merges;
    // A copy of a snapshot has that snapshot's state, however far the document has moved on.
    copy.changePosition = changePosition >= 0 ? changePosition : conflicts.markPosition();
    return copy;
  }

  /** Copies everything but the sites, which must include those of the version of {@code source}. */
  public void assignFrom(Header source) {
    symbols.assignFrom(source.symbols);
    version.assignFrom(source.version);
    summary.assignFrom(source.summary);
    requests.assignFrom(source.requests);
    clock = source.clock;
    hasMemoryArea = source.hasMemoryArea;
    hasPendingSteps = source.hasPendingSteps;
    isProvisional = source.isProvisional;
  }

  public boolean isComplete() {
    return hasMemoryArea && !isProvisional;
  }

  public byte[] encode() {
    ByteWriter output = new ByteWriter(256);
    output.writeVarint(Edit.FORMAT_VERSION);
    output.writeVarint(sites.size() - 1);
    for (int index = 1; index < sites.size(); index++) {
      output.writeLong(sites.getSite(index));
      output.writeVarint(sites.getDeviceId(index));
      output.writeSignedVarint(sites.getStartTimestamp(index) - sites.getStartTimestamp(index - 1));
      output.writeVarint(version.getCounterAt(index));
    }
    output.writeVarint(symbols.size());
    for (int index = 0; index < symbols.size(); index++) {
      output.writeString(symbols.getSymbol(index));
    }
    output.writeVarint(clock);
    output.writeVarint(summary.rootId);
    output.writeVarint(summary.visibleNodeCount);
    output.writeLong(summary.treeHash);
    writeIds(output, summary.rejectingNodes);
    List<KeyedRequest> latest = requests.listRequests();
    int flags = (isProvisional ? PROVISIONAL_FLAG : 0) | (latest.isEmpty() ? 0 : REQUESTS_FLAG);
    if (flags != 0) {
      output.writeByte(flags);
    }
    if (!latest.isEmpty()) {
      LatestRequests.writeRequests(output, latest);
    }
    return output.toByteArray();
  }

  public static Header decode(byte[] bytes) {
    Header header = new Header(new SiteTable());
    if (bytes.length == 0) {
      return header;
    }
    ByteReader input = new ByteReader(bytes);
    long formatVersion = input.readVarint();
    if (formatVersion < MIN_FORMAT_VERSION || formatVersion > Edit.FORMAT_VERSION) {
      throw new MalformedDataException(
          "the checkpoint's records have format version "
              + formatVersion
              + ", but this release reads version "
              + Edit.FORMAT_VERSION);
    }
    header.storedFormatVersion = (int) formatVersion;
    long startTimestamp = header.sites.getStartTimestamp(SiteTable.INITIAL_SITE);
    int siteCount = input.readCount();
    header.sites.reserveCapacity(1 + siteCount + siteCount / 16);
    for (int count = siteCount; count > 0; count--) {
      long site = input.readLong();
      int deviceId = input.readInt(Integer.MAX_VALUE);
      startTimestamp += input.readSignedVarint();
      header.version.setCounterAt(
          header.sites.defineSite(site, deviceId, startTimestamp), input.readInt(Edit.MAX_COUNTER));
    }
    for (int count = input.readCount(); count > 0; count--) {
      header.symbols.intern(input.readString());
    }
    header.clock = input.readVarint();
    header.summary.rootId = input.readVarint();
    header.summary.visibleNodeCount = input.readInt(Integer.MAX_VALUE);
    header.summary.treeHash = input.readLong();
    header.summary.rejectingNodes = readIds(input);
    int flags =
        !input.hasRemaining()
            ? 0
            : formatVersion == MIN_FORMAT_VERSION ? PROVISIONAL_FLAG : input.readByte();
    header.isProvisional = (flags & PROVISIONAL_FLAG) != 0;
    if ((flags & REQUESTS_FLAG) != 0) {
      LatestRequests.readRequests(input).forEach(header.requests::addRequest);
    }
    return header;
  }

  private static void writeIds(ByteWriter output, long[] ids) {
    output.writeVarint(ids.length);
    for (long id : ids) {
      output.writeVarint(id);
    }
  }

  private static long[] readIds(ByteReader input) {
    long[] ids = new long[input.readCount()];
    Arrays.setAll(ids, _ -> input.readVarint());
    return ids;
  }
}
