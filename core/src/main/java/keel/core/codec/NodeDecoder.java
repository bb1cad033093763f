package keel.core.codec;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import keel.core.ByteReader;
import keel.core.Edit;
import keel.core.MalformedDataException;
import keel.core.NodeState;
import keel.core.state.Entry;
import keel.core.state.EntryKind;
import keel.core.state.EntryOrder;
import keel.core.state.Inheritance;
import keel.core.state.Node;
import keel.core.state.NodeOutline;
import keel.core.state.OrderKeys;
import keel.core.state.OverlayState;
import keel.core.state.PackedIds;
import keel.core.state.Run;
import keel.core.state.SiteTable;
import keel.core.state.SymbolTable;
import keel.core.state.Text;
import org.jspecify.annotations.Nullable;

/** Decodes what {@link NodeEncoder} wrote. One thread uses an instance at a time. */
public final class NodeDecoder extends ByteEntryDecoder {
  private static final NodeState[] STATES = NodeState.values();

  /** How {@link NodeEncoder#writeId} writes the previous id again. */
  private static final int SAME_ID_CODE = 1;

  private final SiteTable sites;
  private final SymbolTable symbols;
  private final RunDecoder runDecoder = new RunDecoder(this);

  /** What the latest {@link #readEntries} has read besides its result. */
  private @Nullable Inheritance inheritance;

  private long kindMask;

  private long latestId;
  private long otherId;

  public NodeDecoder(SiteTable sites, SymbolTable symbols) {
    this.sites = sites;
    this.symbols = symbols;
  }

  /** Returns whether {@code record} is that of a live node, without decoding it. */
  public static boolean isLive(byte[] record) {
    return (record[0] & NodeEncoder.STATE_MASK) == NodeState.LIVE.ordinal();
  }

  /** Returns whether the record with {@code firstByte} has {@link NodeEncoder#IS_MEMBER}. */
  public static boolean isMember(byte firstByte) {
    return (firstByte & NodeEncoder.IS_MEMBER) != 0;
  }

  /**
   * Returns false if a record of which {@link #isMember} holds certainly has no join entry, because
   * another node is its text family. {@code fields} is positioned after the record's text.
   */
  public static boolean mayHaveJoin(ByteReader fields) {
    fields.readVarint(); // The type.
    boolean isChildFamily = fields.readVarint() == SAME_ID_CODE;
    return !isChildFamily || fields.readVarint() == SAME_ID_CODE;
  }

  /** Returns a copy of {@code record} that has {@code state}. */
  public static byte[] replaceState(byte[] record, OverlayState state) {
    byte[] copy = Arrays.copyOf(record, record.length); // C1 compiles clone() as a native call.
    copy[0] = (byte) ((copy[0] & ~NodeEncoder.STATE_MASK) | encodeState(state));
    return copy;
  }

  /** Returns whether {@code record} has {@code state}, and consumes its first byte. */
  public static boolean hasState(ByteReader record, OverlayState state) {
    return (record.readByte() & NodeEncoder.STATE_MASK) == encodeState(state);
  }

  private static int encodeState(OverlayState state) {
    return state == OverlayState.PINNED ? NodeEncoder.PINNED_STATE : state.getNodeState().ordinal();
  }

  /** Fills {@code outline}. The text is decoded only for the runs, and only if it has any. */
  public void readOutline(
      long id, ByteReader record, NodeOutline outline, NodeOutline.Detail detail) {
    open(id, record);
    int flags = input.readByte();
    boolean readsRuns = detail == NodeOutline.Detail.CONTENT && (flags & NodeEncoder.HAS_RUNS) != 0;
    int textLength = 0;
    if (readsRuns) {
      textLength = input.readString().length();
    } else {
      input.advance(input.readCount());
    }
    outline.id = id;
    outline.type = readSymbol();
    outline.isPinned = (flags & NodeEncoder.STATE_MASK) == NodeEncoder.PINNED_STATE;
    outline.state = outline.isPinned ? NodeState.DELETED : STATES[flags & NodeEncoder.STATE_MASK];
    if (detail == NodeOutline.Detail.STATE) {
      return;
    }
    outline.mayHaveLateEdit = (flags & NodeEncoder.MAY_HAVE_LATE_EDIT) != 0;
    outline.isPlain = (flags & NodeEncoder.IS_MEMBER) == 0;
    outline.placementId = id;
    outline.moveIds.clear();
    outline.contentIds.clear();
    outline.children.clear();
    if (!outline.isPlain) {
      readId();
      readId();
    }
    if ((flags & NodeEncoder.IS_UNMOVED) != 0) {
      readId();
      readKey();
      outline.contentIds.add(id);
    }
    if ((flags & NodeEncoder.HAS_RUNS) != 0) {
      input.readCount();
    }
    for (int count = input.readCount(); count > 0; count--) {
      Entry entry = readEntry(readEntryTag() & ~EntryEncoder.IS_INHERITED);
      EntryKind kind = entry.kind();
      boolean isMove = kind == EntryKind.TARGET || kind == EntryKind.ORIGIN;
      (isMove ? outline.moveIds : outline.contentIds).add(entry.id());
      outline.isPlain &= (kind.getMask() & NodeOutline.NON_PLAIN_MASK) == 0;
    }
    if ((flags & NodeEncoder.IS_UNMOVED) == 0) {
      int index = input.readInt(outline.moveIds.size());
      outline.placementId = index < outline.moveIds.size() ? outline.moveIds.getLong(index) : id;
      outline.isPlain &= index == 0;
    }
    if ((flags & NodeEncoder.HAS_CHILDREN) != 0) {
      for (int count = input.readCount(); count > 0; count--) {
        outline.children.add(readId());
        input.readVarint();
      }
    }
    if (readsRuns) {
      for (Run run : runDecoder.readRuns(textLength)) {
        run.forEachId(outline.contentIds::add);
      }
    }
  }

  public Node decode(long id, byte[] record) {
    return decode(id, new ByteReader(record));
  }

  /** Reads the remaining bytes of {@code record}, and keeps no reference to them. */
  public Node decode(long id, ByteReader record) {
    open(id, record);
    int flags = input.readByte();
    String characters = input.readString();
    String type = readSymbol();
    long childFamily = (flags & NodeEncoder.IS_MEMBER) != 0 ? readId() : id;
    long textFamily = (flags & NodeEncoder.IS_MEMBER) != 0 ? readId() : id;
    Entry.Placement initial = readUnmovedPlacement(id, flags);
    boolean hasRuns = (flags & NodeEncoder.HAS_RUNS) != 0;
    int changeCount = hasRuns ? input.readCount() : 0;
    Entry[] entries = readEntries(initial);
    Entry.Placement placement = initial != null ? initial : readPlacement(id, entries);
    long[] children = (flags & NodeEncoder.HAS_CHILDREN) != 0 ? new long[input.readCount()] : null;
    int[][] childKeys = children == null ? null : readChildren(children);
    Text text;
    if (hasRuns) {
      text = Text.fromRuns(characters, runDecoder.readRuns(characters.length()));
      if (changeCount > 0) { // Only a record of format 1 has them here, and no later kind of entry.
        entries =
            Stream.concat(
                    Arrays.stream(entries),
                    Arrays.stream(
                        new WordChangeDecoder(this, runDecoder).readWordChanges(changeCount, text)))
                .toArray(Entry[]::new);
        kindMask |= EntryKind.WORD_CHANGE.getMask();
      }
    } else {
      text = Text.createInitial(characters);
    }
    Node node = new Node(id, type, childFamily, textFamily, entries, kindMask, placement, text);
    node.setInheritance(inheritance);
    node.isPinned = (flags & NodeEncoder.STATE_MASK) == NodeEncoder.PINNED_STATE;
    node.state = node.isPinned ? NodeState.DELETED : STATES[flags & NodeEncoder.STATE_MASK];
    node.isListed = (flags & NodeEncoder.IS_LISTED) != 0;
    node.mayHaveLateEdit = (flags & NodeEncoder.MAY_HAVE_LATE_EDIT) != 0;
    if (children != null && childKeys != null) {
      node.setChildren(children, childKeys);
    }
    return node;
  }

  /** Returns the key of the placement in effect, and decodes no more than is needed for that. */
  public int[] readPlacementKey(long id, ByteReader record) {
    open(id, record);
    int flags = input.readByte();
    input.advance(input.readCount());
    readSymbol();
    if ((flags & NodeEncoder.IS_MEMBER) != 0) {
      readId();
      readId();
    }
    Entry.Placement initial = readUnmovedPlacement(id, flags);
    if (initial != null) {
      return initial.key();
    }
    if ((flags & NodeEncoder.HAS_RUNS) != 0) {
      input.readCount();
    }
    return readPlacement(id, readEntries(null)).key();
  }

  private Entry.@Nullable Placement readUnmovedPlacement(long id, int flags) {
    return (flags & NodeEncoder.IS_UNMOVED) != 0
        ? Entry.Placement.createInitial(id, readId(), readKey())
        : null;
  }

  /** Returns {@code initial}, if it is given, and the entries that follow in the record. */
  private Entry[] readEntries(@Nullable Entry initial) {
    int firstIndex = initial == null ? 0 : 1;
    Entry[] entries = new Entry[firstIndex + input.readCount()];
    if (initial != null) {
      entries[0] = initial;
    }
    int ownCount = firstIndex;
    kindMask = initial == null ? 0 : EntryKind.INITIAL.getMask();
    for (int index = firstIndex; index < entries.length; index++) {
      int tag = readEntryTag();
      entries[index] = readEntry(tag & ~EntryEncoder.IS_INHERITED);
      if ((tag & EntryEncoder.IS_INHERITED) == 0) {
        ownCount++;
        kindMask |= 1L << EntryEncoder.decodeKindOrdinal(tag);
      }
    }
    if (ownCount == entries.length) {
      inheritance = null;
      return entries;
    }
    List<Entry.Ranged> inherited = new ArrayList<>();
    for (int index = ownCount; index < entries.length; index++) {
      if (!(entries[index] instanceof Entry.Ranged ranged)) {
        throw new MalformedDataException("inherited entry of kind " + entries[index].kind());
      }
      inherited.add(ranged);
    }
    inheritance = new Inheritance(inherited, new EntryOrder(sites));
    return Arrays.copyOf(entries, ownCount);
  }

  private Entry.Placement readPlacement(long id, Entry[] ownEntries) {
    Entry[] entries = inheritance == null ? ownEntries : inheritance.mergeWith(ownEntries);
    if (entries[input.readInt(entries.length - 1)] instanceof Entry.Placement placement) {
      return placement;
    }
    throw new MalformedDataException("node " + sites.unpack(id) + " has no valid placement");
  }

  private void open(long id, ByteReader record) {
    reset(record.getArray(), record.getPosition(), record.getEnd(), id);
    latestId = id;
    otherId = PackedIds.NONE;
  }

  /** Fills {@code ids} and returns the initial keys. */
  private int[][] readChildren(long[] ids) {
    int[][] keys = new int[ids.length][];
    int initialIndex = -1;
    for (int index = 0; index < ids.length; index++) {
      ids[index] = readId();
      int distance = input.readInt(Edit.MAX_COUNTER - 1 - initialIndex);
      if (distance > 0) {
        initialIndex += distance;
        keys[index] = OrderKeys.getInitialKey(initialIndex);
      }
    }
    return keys;
  }

  @Override
  long readId(int minCounter) {
    long code = input.readVarint();
    if (code == 0) {
      return PackedIds.NONE;
    }
    long id = decodeId(code);
    return packId(PackedIds.getSiteIndex(id), PackedIds.getCounter(id), minCounter);
  }

  @Override
  void readSegment(int[] key, int at) {
    long tag = input.readVarint();
    KeySegments.setSegment(
        key,
        at,
        tag,
        KeySegments.isInitial(tag) ? input.readSignedVarint() : decodeId(input.readVarint()));
  }

  /** The counter of a key's segment may be outside the range of ids. */
  private long decodeId(long code) {
    long id;
    if ((code & 1) != 0) {
      id = latestId + decodeZigzag(code >>> 1);
    } else {
      id =
          (code & 2) != 0
              ? otherId + decodeZigzag(code >>> 2)
              : PackedIds.pack((int) (code >>> 2), input.readInt(Integer.MAX_VALUE));
      otherId = latestId;
    }
    if (id < 0 || PackedIds.getSiteIndex(id) >= sites.size()) {
      throw new MalformedDataException("id with site index " + PackedIds.getSiteIndex(id));
    }
    latestId = id;
    return id;
  }

  @Override
  int readSite() {
    return input.readInt(sites.size() - 1);
  }

  @Override
  String readSymbol() {
    return symbols.getSymbol(input.readInt(symbols.size() - 1));
  }

  @Override
  long getTimeBase(long id) {
    return sites.getStartTimestamp(PackedIds.getSiteIndex(id));
  }
}
