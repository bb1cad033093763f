package keel.core.codec;

import java.util.List;
import keel.core.ByteWriter;
import keel.core.state.Entry;
import keel.core.state.EntryKind;
import keel.core.state.Node;
import keel.core.state.OrderKeys;
import keel.core.state.PackedIds;
import keel.core.state.SiteTable;
import keel.core.state.SymbolTable;

/**
 * Encodes a node as a stored record. Layout: a flag byte (state in the low two bits); the text; the
 * type; the two families if {@link #IS_MEMBER}; the number of {@link WordChangeDecoder word
 * changes}, which is 0 since format 2, if {@link #HAS_RUNS}; the other entries, own and then
 * inherited, with their count; the index of the placement in effect if there are several; the
 * listed children if {@link #HAS_CHILDREN}; and if {@link #HAS_RUNS}, the runs and word changes as
 * {@link RunEncoder} writes them. Sites and symbols are indexes into the tables of the checkpoint's
 * header.
 */
public final class NodeEncoder extends ByteEntryEncoder {
  static final int STATE_MASK = 3;

  /** The state code of a deleted node that is pinned; the others are ordinals. */
  static final int PINNED_STATE = 3;

  static final int IS_LISTED = 4;
  static final int MAY_HAVE_LATE_EDIT = 8;

  /**
   * The node was split off or {@link Node#hasDerivedText}, so its record may lack what it shows.
   */
  static final int IS_MEMBER = 16;

  static final int HAS_CHILDREN = 32;
  static final int HAS_RUNS = 64;

  /** The flags of a key segment's tag, below its digit. */
  static final int IS_INITIAL_SEGMENT = 1;

  static final int HAS_NEGATIVE_OFFSET = 2;
  static final int HAS_ODD_OFFSET = 4;
  static final int DIGIT_SHIFT = 3;

  /**
   * The only placement is the initial one; it is written as a family and a key, before the count.
   */
  static final int IS_UNMOVED = 128;

  private final SiteTable sites;
  private final SymbolTable symbols;

  private final RunEncoder runEncoder;

  /** The latest id or key segment in the record, and the latest with another site. */
  private long latestId;

  private long otherId;

  public NodeEncoder(SiteTable sites, SymbolTable symbols) {

    this.sites = sites;
    this.symbols = symbols;
    runEncoder = new RunEncoder(this);
  }

  public byte[] encode(Node node) {
    return encodeToBuffer(node).toByteArray();
  }

  /** As {@link #encode}, without a copy. The result is valid until the next call. */
  public ByteWriter encodeToBuffer(Node node) {
    reset(node.id);
    latestId = node.id;
    otherId = PackedIds.NONE;
    Entry[] entries = node.getEntries();
    boolean isMember =
        node.childFamily != node.id || node.textFamily != node.id || node.hasDerivedText();
    boolean isUnmoved = node.getFirstPlacement().kind() == EntryKind.INITIAL;
    boolean hasRuns = !node.text.isInitial();
    output.writeByte(
        (node.isPinned ? PINNED_STATE : node.state.ordinal())
            | (node.isListed ? IS_LISTED : 0)
            | (node.mayHaveLateEdit ? MAY_HAVE_LATE_EDIT : 0)
            | (isMember ? IS_MEMBER : 0)
            | (node.getChildCount() > 0 ? HAS_CHILDREN : 0)
            | (hasRuns ? HAS_RUNS : 0)
            | (isUnmoved ? IS_UNMOVED : 0));
    output.writeString(node.text.getCharacters());
    writeSymbol(node.type);
    if (isMember) {
      writeId(node.childFamily);
      writeId(node.textFamily);
    }
    if (isUnmoved) {
      writeId(node.placement.family());
      writeKey(node.placement.key());
    }
    int firstIndex = isUnmoved ? 1 : 0;
    if (hasRuns) {
      output.writeVarint(0);
    }
    List<Entry.Ranged> inherited = node.getInheritedEntries();
    output.writeVarint(entries.length - firstIndex + inherited.size());
    for (int index = firstIndex; index < entries.length; index++) {
      writeEntry(entries[index]);
    }
    for (int index = 0; index < inherited.size(); index++) {
      writeEntry(inherited.get(index), IS_INHERITED);
    }
    if (!isUnmoved) {
      output.writeVarint(node.findPlacement(node.placement.id()));
    }
    if (node.getChildCount() > 0) {
      writeChildren(node);
    }
    if (hasRuns) {
      runEncoder.writeRuns(node.text.getRuns());
    }
    return output;
  }

  /**
   * Each child is its id, and 0 or, for an initial key, how far its index is past the previous one.
   * With these keys, a search among siblings seldom has to load them.
   */
  private void writeChildren(Node node) {
    output.writeVarint(node.getChildCount());
    int previousIndex = -1;
    for (int index = 0; index < node.getChildCount(); index++) {
      writeId(node.getChild(index));
      int[] key = node.findChildKey(index);
      int initialIndex = Math.max(previousIndex, key == null ? -1 : OrderKeys.getInitialIndex(key));
      output.writeVarint(initialIndex - previousIndex);
      previousIndex = initialIndex;
    }
  }

  /**
   * Writes a varint whose low bits are 1 for the difference from {@link #latestId}, 10 for that
   * from {@link #otherId}, or 00 for a site index, which its counter follows. None is 0.
   */
  @Override
  void writeId(long id) {
    if (id == PackedIds.NONE) {
      output.writeByte(0);
      return;
    }
    int siteIndex = PackedIds.getSiteIndex(id);
    if (siteIndex == PackedIds.getSiteIndex(latestId)) {
      output.writeVarint(encodeZigzag(id - latestId) << 1 | 1);
    } else {
      if (siteIndex == PackedIds.getSiteIndex(otherId)) {
        output.writeVarint(encodeZigzag(id - otherId) << 2 | 2);
      } else {
        output.writeVarint((long) siteIndex << 2);
        output.writeVarint(PackedIds.getCounter(id));
      }
      otherId = latestId;
    }
    latestId = id;
  }

  /** Writes a tag, then the initial offset or the id that the offset was made from. */
  @Override
  void writeSegment(int[] key, int at) {
    output.writeVarint(KeySegments.getTag(key, at));
    if (key[at + 1] == SiteTable.INITIAL_SITE) {
      output.writeSignedVarint(key[at + 2]);
    } else {
      writeId(KeySegments.getId(key, at));
    }
  }

  static long encodeZigzag(long value) {
    return (value << 1) ^ (value >> 63);
  }

  @Override
  void writeSite(int siteIndex) {
    output.writeVarint(siteIndex);
  }

  @Override
  void writeSymbol(String symbol) {
    output.writeVarint(symbols.intern(symbol));
  }

  @Override
  long getTimeBase(long id) {
    return sites.getStartTimestamp(PackedIds.getSiteIndex(id));
  }
}
