package keel.core.codec;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayList;
import java.util.List;
import keel.core.ByteWriter;
import keel.core.Edit;
import keel.core.Id;
import keel.core.Version;
import keel.core.state.Entry;
import keel.core.state.PackedIds;
import keel.core.state.SiteTable;
import keel.core.state.StepSink;
import keel.core.state.SymbolTable;

/**
 * Encodes the steps of a local edit. The body of an {@link Edit} is a sequence of steps, each a tag
 * and the arguments of its {@link StepSink} method. A step names its node only if the tag has
 * {@link #NAMES_NODE}; otherwise it has the node of the previous step. Sites and symbols are
 * numbered in the order of their first use in the edit, where they are spelled out.
 */
public final class EditEncoder extends ByteEntryEncoder implements StepSink {
  static final int CREATE_NODE = 0;
  static final int CREATE_MEMBER = 1;
  static final int INSERT_ENTRY = 2;
  static final int REMOVE_ENTRY = 3;
  static final int INSERT_TEXT = 4;
  static final int REMOVE_TEXT = 5;
  static final int RECORD_VERSION = 6;
  static final int RECORD_CONTENT = 7;
  static final int NAMES_NODE = 8;

  /** A hint that edits of format 1 may have. */
  static final int UNUSED_FLAG = 16;

  static final int RECORD_SKIPPED = 32;

  /** The code of an absent id, with which no plain context starts. */
  static final int CONTEXT_COLUMNS = 0;

  private static final int MIN_CONTEXT_COLUMN_LENGTH = 32;

  private final SiteTable sites;
  private final long firstId;
  private final long timestamp;
  private final Int2IntOpenHashMap siteCodes = new Int2IntOpenHashMap();
  private final SymbolTable symbols = new SymbolTable();
  private long currentNode;

  /** Starts the edit whose counter range begins at {@code firstId}. */
  public EditEncoder(SiteTable sites, long firstId, long timestamp) {
    this.sites = sites;
    this.firstId = firstId;
    this.timestamp = timestamp;
    siteCodes.put(SiteTable.INITIAL_SITE, 0);
    siteCodes.put(PackedIds.getSiteIndex(firstId), 1);
    reset(firstId);
  }

  /** Returns the bytes of the steps so far. */
  public int getBodySize() {
    return output.size();
  }

  /** Returns the edit with all steps so far. */
  public Edit finish(int lastCounter, long wallClockMillis, String author) {
    int siteIndex = PackedIds.getSiteIndex(firstId);
    int firstCounter = PackedIds.getCounter(firstId);
    ByteWriter edit = new ByteWriter(output.size() + 64);
    edit.writeLong(sites.getSite(siteIndex));
    edit.writeVarint(firstCounter);
    edit.writeVarint(lastCounter - firstCounter);
    edit.writeVarint(timestamp);
    edit.writeSignedVarint(timestamp / 1000 - wallClockMillis);
    if (firstCounter == 1) {
      edit.writeVarint(sites.getDeviceId(siteIndex));
    }
    edit.writeString(author);
    edit.writeBytes(output.toByteArray());
    return Edit.parse(edit.toByteArray());
  }

  @Override
  public void createNode(
      Entry.Placement initial, String type, long childFamily, long textFamily, String text) {
    boolean isMember = childFamily != initial.id() || textFamily != initial.id();

    writeTag(isMember ? CREATE_MEMBER : CREATE_NODE, initial.id());
    writeId(initial.family());
    writeKey(initial.key());
    writeSymbol(type);
    if (isMember) {
      writeId(childFamily);
      writeId(textFamily);
    }
    output.writeString(text);
  }

  @Override
  public void insertEntry(long node, Entry entry) {

    writeTag(INSERT_ENTRY, node);
    writeEntry(entry);
  }

  @Override
  public void removeEntry(long node, long entryId) {

    writeTag(REMOVE_ENTRY, node);
    writeId(entryId);
  }

  @Override
  public void insertText(long family, int[] key, String characters, long copy) {
    writeTag(INSERT_TEXT, family);
    writeKey(key);
    output.writeString(characters);
    writeId(copy);
  }

  @Override
  public void removeText(long family, int siteIndex, int offset, int length, long copy) {
    writeTag(REMOVE_TEXT, family);
    writeSite(siteIndex);
    output.writeSignedVarint(offset);
    output.writeVarint(length);
    writeId(copy);
  }

  @Override
  public void recordVersion(Version version) {
    List<Id> lastIds = new ArrayList<>();
    version.forEachSite((site, counter) -> lastIds.add(new Id(site, counter)));
    writeTag(RECORD_VERSION, currentNode);
    output.writeVarint(lastIds.size());
    lastIds.stream().sorted().forEach(id -> writeId(sites.pack(id)));
  }

  @Override
  public void recordContent(byte[] content) {
    writeTag(RECORD_CONTENT, currentNode);
    output.writeVarint(content.length);
    output.writeBytes(content);
  }

  @Override
  public void recordSkipped(long node) {
    writeTag(RECORD_SKIPPED, node);
  }

  @Override
  void writeSite(int siteIndex) {
    int knownCount = siteCodes.size();
    int code = siteCodes.getOrDefault(siteIndex, knownCount);
    output.writeVarint(code);
    if (code == knownCount) {
      siteCodes.put(siteIndex, code);
      output.writeLong(sites.getSite(siteIndex));
    }
  }

  /**
   * Writes a long context as its count, {@link #CONTEXT_COLUMNS}, its sites in ascending order, and
   * their counters. These bytes depend on neither the author nor the rest of the edit, so a
   * compressor stores little more than the difference from the previous head of that text.
   */
  @Override
  void writeHeadContext(long[] context) {
    if (context.length < MIN_CONTEXT_COLUMN_LENGTH) {
      super.writeHeadContext(context);
      return;
    }
    long[] sorted = context.clone();
    LongArrays.quickSort(sorted, sites::compareIds);
    output.writeVarint(sorted.length);
    output.writeByte(CONTEXT_COLUMNS);
    for (long id : sorted) {
      output.writeLong(sites.getSite(PackedIds.getSiteIndex(id)));
    }
    for (long id : sorted) {
      output.writeVarint(PackedIds.getCounter(id));
    }
  }

  @Override
  void writeSymbol(String symbol) {
    int knownCount = symbols.size();
    int code = symbols.intern(symbol);
    output.writeVarint(code);
    if (code == knownCount) {
      output.writeString(symbol);
    }
  }

  @Override
  long getTimeBase(long id) {
    return timestamp;
  }

  private void writeTag(int tag, long node) {
    output.writeByte(node == currentNode ? tag : tag | NAMES_NODE);
    if (node != currentNode) {

      writeId(node);
      currentNode = node;
    }
  }
}
