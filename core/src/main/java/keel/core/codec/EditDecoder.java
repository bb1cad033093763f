package keel.core.codec;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import keel.core.ByteReader;
import keel.core.ByteWriter;
import keel.core.Edit;
import keel.core.MalformedDataException;
import keel.core.state.ContentSink;
import keel.core.state.Entry;
import keel.core.state.EntryKind;
import keel.core.state.OrderKeys;
import keel.core.state.PackedIds;
import keel.core.state.Run;
import keel.core.state.SiteTable;
import keel.core.state.StepSink;
import keel.core.state.VersionVector;
import org.jspecify.annotations.Nullable;

/**
 * Decodes what {@link EditEncoder} wrote, and checks that each new id is in the edit's range. It
 * reads one edit at a time: {@link #open} it, then read its steps once.
 */
public final class EditDecoder extends EntryDecoder {
  private static final int END = -1;
  private static final int MAX_POOLED_KEY_LENGTH = 16 * OrderKeys.SEGMENT_LENGTH;

  private final SiteTable sites;
  private final @Nullable VersionVector version;
  private final List<String> symbols = new ArrayList<>();

  /** By length, the arrays that take the keys during {@link #validateSteps}. */
  private final int[] @Nullable [] pooledKeys = new int[MAX_POOLED_KEY_LENGTH + 1][];

  private int[] siteIndexes = new int[8];
  private int siteCount;
  private long firstId;
  private long lastId;
  private long timestamp;
  private int bodyStart;
  private int bodyEnd;
  private long contentNode;
  private int firstTag;
  private boolean isValidating;

  /** New entries have ascending ids, so none is used twice. */
  private long lastEntryId;

  /** Only a text head or a word change may share the id of a character that its edit typed. */
  private long lastTypedId;

  /**
   * Creates a decoder of the edits that {@code version} includes; a reference to anything outside
   * it is malformed. Without a version, unknown sites are added to {@code sites}.
   */
  public EditDecoder(SiteTable sites, @Nullable VersionVector version) {
    this.sites = sites;
    this.version = version;
  }

  /** Decodes without a document: unknown sites are added to {@code sites} without declarations. */
  public static void inspect(Edit edit, SiteTable sites, StepSink sink) {
    int siteIndex = sites.findIndex(edit.site());
    EditDecoder decoder = new EditDecoder(sites, null);
    decoder.open(edit, siteIndex < 0 ? sites.defineSite(edit.site(), 0, 1) : siteIndex);
    decoder.readSteps(sink);
  }

  /** Starts to decode {@code edit}, whose site has {@code siteIndex}. */
  public void open(Edit edit, int siteIndex) {
    firstId = PackedIds.pack(siteIndex, edit.firstCounter());
    lastId = PackedIds.pack(siteIndex, edit.lastCounter());
    timestamp = edit.timestamp();
    reset(edit.bytes(), edit.authorOffset(), edit.bytes().length, firstId);
    input.advance(input.readCount()); // The author.
    openBody(edit.bytes().length);
  }

  /**
   * Writes the open edit for {@link #openCompact}: what decoding needs of its header, in terms of
   * the site table, and its body. This form is never stored or sent.
   */
  public void writeCompact(ByteWriter output) {
    int siteIndex = PackedIds.getSiteIndex(firstId);
    output.writeVarint(siteIndex);
    output.writeVarint(PackedIds.getCounter(firstId));
    output.writeVarint(lastId - firstId);
    output.writeSignedVarint(timestamp - sites.getStartTimestamp(siteIndex));
    output.writeVarint(bodyEnd - bodyStart);
    output.writeBytes(input.getArray(), bodyStart, bodyEnd - bodyStart);
  }

  /** Starts to decode what {@link #writeCompact} wrote, at the position of {@code source}. */
  public void openCompact(ByteReader source) {
    int siteIndex = (int) source.readVarint();
    firstId = PackedIds.pack(siteIndex, (int) source.readVarint());
    lastId = firstId + source.readVarint();
    timestamp = sites.getStartTimestamp(siteIndex) + source.readSignedVarint();
    int start = source.advance(source.readCount());
    reset(source.getArray(), start, source.getPosition(), firstId);
    openBody(source.getPosition());
  }

  private void openBody(int end) {
    bodyStart = input.getPosition();
    bodyEnd = end;
    lastEntryId = firstId - 1;
    lastTypedId = lastEntryId;
    siteIndexes[1] = PackedIds.getSiteIndex(firstId);
    siteCount = 2;
    symbols.clear();
    isValidating = false;
    int tag = readTag();
    int contentFlags = EditEncoder.IS_CONTENT_EDIT | EditEncoder.NAMES_NODE;
    boolean isContentEdit = tag != END && (tag & contentFlags) == contentFlags;
    contentNode = isContentEdit ? readSeenId() : PackedIds.NONE;
    firstTag = contentNode == PackedIds.NONE ? tag : tag & ~contentFlags;
  }

  public int getBodySize() {
    return bodyEnd - bodyStart;
  }

  /** Returns the node of a content edit, or {@link PackedIds#NONE} for any other edit. */
  public long getContentNode() {
    return contentNode;
  }

  /** Checks the steps of a content edit as {@link #readSteps} does, with few allocations. */
  public void validateSteps() {
    isValidating = true;
    readSteps(ContentSink.DISCARD);
  }

  /** Passes the steps to {@code sink}. */
  public void readSteps(StepSink sink) {
    long node = contentNode;
    for (int tag = firstTag; tag != END; tag = readTag()) {
      if (contentNode != PackedIds.NONE
          && (tag < EditEncoder.INSERT_ENTRY || tag > EditEncoder.REMOVE_TEXT)) {
        throw createError("is a content edit with a step of tag " + tag);
      }
      if ((tag & EditEncoder.NAMES_NODE) != 0) {
        node = readSeenId();
      }
      switch (tag & ~EditEncoder.NAMES_NODE) {
        case EditEncoder.CREATE_NODE ->
            sink.createNode(
                readInitialPlacement(node), readSymbol(), node, node, input.readString());
        case EditEncoder.CREATE_MEMBER ->
            sink.createNode(
                readInitialPlacement(node),
                readSymbol(),
                readSeenId(),
                readSeenId(),
                input.readString());
        case EditEncoder.INSERT_ENTRY -> {
          Entry entry = readEntry();
          if (entry.kind() == EntryKind.TEXT_HEAD || entry.kind() == EntryKind.WORD_CHANGE) {
            lastEntryId = checkIdAfter(lastEntryId, entry.id());
          } else {
            checkNewId(entry.id());
          }
          if (contentNode != PackedIds.NONE && !entry.kind().isContent()) {
            throw createError("is a content edit with an entry of kind " + entry.kind());
          }
          sink.insertEntry(node, entry);
        }
        case EditEncoder.REMOVE_ENTRY -> sink.removeEntry(node, readSeenId());
        case EditEncoder.INSERT_TEXT -> readTextInsertion(node, sink);
        case EditEncoder.REMOVE_TEXT ->
            sink.removeText(
                node,
                readSite(),
                (int) input.readSignedVarint(),
                input.readInt(Edit.MAX_COUNTER),
                readSeenId());
        default -> throw createError("has a step with unknown tag " + tag);
      }
    }
  }

  private int readTag() {
    return input.hasRemaining() ? input.readByte() : END;
  }

  private Entry.Placement readInitialPlacement(long node) {
    checkNewId(node);
    return Entry.Placement.createInitial(node, readSeenId(), readKey());
  }

  private void readTextInsertion(long family, StepSink sink) {
    int[] key = readKey();
    String characters = input.readString();
    long copy = readId();
    int offset = OrderKeys.getOffset(key);
    if (characters.isEmpty() || offset % OrderKeys.OFFSET_STEP != 0) {
      throw createError("inserts " + characters.length() + " characters at offset " + offset);
    }
    if (copy == Run.ORIGINAL) {
      long newestId = Run.getNewestId(key, characters.length());
      long oldestId = newestId - characters.length() + 1;
      checkIdAfter(Math.max(lastEntryId, lastTypedId), oldestId);
      lastTypedId = checkIdAfter(oldestId - 1, newestId);
    } else {
      checkNewId(copy);
    }
    sink.insertText(family, key, characters, copy);
  }

  private void checkNewId(long id) {
    lastEntryId = checkIdAfter(Math.max(lastEntryId, lastTypedId), id);
  }

  /** Returns {@code id}, which must be in the edit's range and above {@code previousId}. */
  private long checkIdAfter(long previousId, long id) {
    if (id <= previousId || id > lastId) {
      throw createError(
          "creates counter " + PackedIds.getCounter(id) + " out of order or outside its range");
    }
    return id;
  }

  private long readSeenId() {
    long id = readId();
    if (version != null && !version.containsPacked(id)) {
      throw createError("depends on " + sites.unpack(id) + ", which this peer lacks");
    }
    return id;
  }

  @Override
  int readSite() {
    int code = input.readInt(siteCount);
    if (code == siteCount) {
      long site = input.readLong();
      int siteIndex = sites.findIndex(site);
      if (version != null && (siteIndex < 0 || version.getCounterAt(siteIndex) == 0)) {
        throw createError("depends on site " + site + ", which this peer lacks");
      }
      if (siteCount == siteIndexes.length) {
        siteIndexes = Arrays.copyOf(siteIndexes, 2 * siteCount);
      }
      siteIndexes[siteCount++] = siteIndex < 0 ? sites.defineSite(site, 0, 1) : siteIndex;
    }
    return siteIndexes[code];
  }

  @Override
  String readSymbol() {
    int code = input.readInt(symbols.size());
    if (code == symbols.size()) {
      symbols.add(input.readString());
    }
    return symbols.get(code);
  }

  @Override
  long getTimeBase(long id) {
    return timestamp;
  }

  @Override
  int[] allocateKey(int length) {
    if (!isValidating || length > MAX_POOLED_KEY_LENGTH) {
      return new int[length];
    }
    int[] key = pooledKeys[length];
    if (key == null) {
      key = new int[length];
      pooledKeys[length] = key;
    }
    return key;
  }

  @Override
  String readContent() {
    if (isValidating) {
      input.advance(input.readCount());
      return "";
    }
    return input.readString();
  }

  private MalformedDataException createError(String problem) {
    return new MalformedDataException("Edit " + sites.unpack(lastId) + " " + problem);
  }
}
