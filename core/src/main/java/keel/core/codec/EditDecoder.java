package keel.core.codec;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import keel.core.Edit;
import keel.core.FixedVersion;
import keel.core.Id;
import keel.core.MalformedDataException;
import keel.core.Version;
import keel.core.WorkScope;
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
public final class EditDecoder extends ByteEntryDecoder {

  private final SiteTable sites;
  private final @Nullable VersionVector version;
  private final List<String> symbols = new ArrayList<>();

  private int[] siteIndexes = new int[8];
  private int siteCount;
  private long firstId;
  private long lastId;
  private long timestamp;

  /** New entries have ascending ids, so none is used twice. */
  private long lastEntryId;

  /** Only a text head or a word change may share the id of a character that its edit typed. */
  private long lastTypedId;

  /** The ids below the lowest so far are reserved for the characters of the first operation. */
  private long lowestId;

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
    WorkScope.checkCancellation();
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
    lastEntryId = firstId - 1;
    lastTypedId = lastEntryId;
    lowestId = lastId + 1;
    siteIndexes[1] = siteIndex;
    siteCount = 2;
    symbols.clear();
  }

  /** Passes the steps to {@code sink}. */
  public void readSteps(StepSink sink) {
    long node = PackedIds.NONE;
    while (input.hasRemaining()) {
      int tag = input.readByte() & ~EditEncoder.UNUSED_FLAG;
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
        case EditEncoder.RECORD_VERSION -> sink.recordVersion(readVersion());
        case EditEncoder.RECORD_CONTENT -> sink.recordContent(input.readBytes(input.readCount()));
        case EditEncoder.RECORD_SKIPPED -> sink.recordSkipped(node);
        default -> throw createError("has a step with unknown tag " + tag);
      }
    }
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
      checkIdAfter(
          newestId < lowestId ? firstId - 1 : Math.max(lastEntryId, lastTypedId), oldestId);
      lastTypedId = Math.max(lastTypedId, checkIdAfter(oldestId - 1, newestId));
    } else {
      checkNewId(copy);
    }
    sink.insertText(family, key, characters, copy);
  }

  private Version readVersion() {
    FixedVersion.Builder recorded = new FixedVersion.Builder();
    for (int count = input.readCount(); count > 0; count--) {
      Id id = sites.unpack(readSeenId());
      recorded.accept(id.site(), id.counter());
    }
    return recorded.build();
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
    lowestId = Math.min(lowestId, id);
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
      if (siteCount == siteIndexes.length) {
        siteIndexes = Arrays.copyOf(siteIndexes, 2 * siteCount);
      }
      siteIndexes[siteCount++] = readSiteId();
    }
    return siteIndexes[code];
  }

  /** Reads a site in full, and returns its index. */
  private int readSiteId() {
    long site = input.readLong();
    int siteIndex = sites.findIndex(site);
    if (version != null && (siteIndex < 0 || version.getCounterAt(siteIndex) == 0)) {
      throw createError("depends on site " + site + ", which this peer lacks");
    }
    return siteIndex < 0 ? sites.defineSite(site, 0, 1) : siteIndex;
  }

  @Override
  long[] readHeadContext() {
    int count = readCount();
    if (count == 0
        || !input.hasRemaining()
        || input.getArray()[input.getPosition()] != EditEncoder.CONTEXT_COLUMNS) {
      return sortIds(readIds(count));
    }
    input.advance(1);
    long[] ids = new long[count];
    Arrays.setAll(ids, _ -> readSiteId());
    Arrays.setAll(ids, index -> packId((int) ids[index], input.readVarint(), 1));
    return sortIds(ids);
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

  private MalformedDataException createError(String problem) {
    return new MalformedDataException("Edit " + sites.unpack(lastId) + " " + problem);
  }
}
