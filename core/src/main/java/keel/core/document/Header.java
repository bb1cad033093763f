package keel.core.document;

import java.util.Arrays;
import keel.core.ByteReader;
import keel.core.ByteWriter;
import keel.core.Edit;
import keel.core.MalformedDataException;
import keel.core.state.SiteTable;
import keel.core.state.SymbolTable;
import keel.core.state.VersionVector;
import keel.core.tree.TreeSummary;

/**
 * The part of a document's state that belongs to no node.
 *
 * <p>Layout: the format version; for each site its id, device id, start timestamp and counter; the
 * symbols; the clock; the root; the visible node count; the tree hash; the rejecting nodes.
 */
final class Header {

  final SiteTable sites;
  final SymbolTable symbols;
  final VersionVector version;
  final TreeSummary summary = new TreeSummary();

  /** The highest timestamp of an edit. */
  long clock;

  Header(SiteTable sites) {
    this(sites, new SymbolTable(), new VersionVector(sites));
  }

  private Header(SiteTable sites, SymbolTable symbols, VersionVector version) {
    this.sites = sites;
    this.symbols = symbols;
    this.version = version;
  }

  /** Returns a copy for another thread. */
  Header copy() {
    SiteTable view = sites.createView();
    Header copy = new Header(view, symbols.copy(), version.copy(view));
    copy.summary.assignFrom(summary);
    copy.clock = clock;
    return copy;
  }

  byte[] encode() {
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
    output.writeVarint(summary.rejectingNodes.length);
    for (long id : summary.rejectingNodes) {
      output.writeVarint(id);
    }
    return output.toByteArray();
  }

  static Header decode(byte[] bytes) {
    Header header = new Header(new SiteTable());
    if (bytes.length == 0) {
      return header;
    }
    ByteReader input = new ByteReader(bytes);
    long formatVersion = input.readVarint();
    if (formatVersion != Edit.FORMAT_VERSION) {
      throw new MalformedDataException(
          "the checkpoint's records have format version "
              + formatVersion
              + ", but this release reads version "
              + Edit.FORMAT_VERSION);
    }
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
    header.summary.rejectingNodes = new long[input.readCount()];
    Arrays.setAll(header.summary.rejectingNodes, index -> input.readVarint());
    return header;
  }
}
