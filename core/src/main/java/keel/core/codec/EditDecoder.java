package keel.core.codec;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import keel.core.ByteReader;
import keel.core.Edit;
import keel.core.MalformedDataException;
import keel.core.state.Entry;
import keel.core.state.OrderKeys;
import keel.core.state.PackedIds;
import keel.core.state.Run;
import keel.core.state.SiteTable;
import keel.core.state.StepSink;
import keel.core.state.VersionVector;
import org.jspecify.annotations.Nullable;

/** Decodes what {@link EditEncoder} wrote, and checks that each new id is in the edit's range. */
public final class EditDecoder extends EntryDecoder {
  private static final int END = -1;

  private final Edit edit;
  private final SiteTable sites;
  private final @Nullable VersionVector version;
  private final long firstId;
  private final long contentNode;
  private final int firstTag;
  private int[] siteIndexes = new int[6];
  private int siteCount = 2;
  private @Nullable List<String> symbols;

  /** New entries have ascending ids, so none is used twice. */
  private long lastEntryId;

  private EditDecoder(Edit edit, int siteIndex, SiteTable sites, @Nullable VersionVector version) {
    super(
        new ByteReader(edit.bytes(), edit.authorOffset(), edit.bytes().length),
        PackedIds.pack(siteIndex, edit.firstCounter()));
    this.edit = edit;
    this.sites = sites;
    this.version = version;
    firstId = PackedIds.pack(siteIndex, edit.firstCounter());
    lastEntryId = firstId - 1;
    siteIndexes[1] = siteIndex;
    input.advance(input.readCount()); // The author.
    int tag = readTag();
    int contentFlags = EditEncoder.IS_CONTENT_EDIT | EditEncoder.NAMES_NODE;
    boolean isContentEdit = tag != END && (tag & contentFlags) == contentFlags;
    contentNode = isContentEdit ? readSeenId() : PackedIds.NONE;
    firstTag = contentNode == PackedIds.NONE ? tag : tag & ~contentFlags;
  }

  /**
   * Starts to decode {@code edit}, whose site has {@code siteIndex}.
   *
   * @param version includes {@code edit}; a reference to anything outside it is malformed
   */
  public static EditDecoder open(Edit edit, int siteIndex, SiteTable sites, VersionVector version) {
    return new EditDecoder(edit, siteIndex, sites, version);
  }

  /** Decodes without a document: unknown sites are added to {@code sites} without declarations. */
  public static void inspect(Edit edit, SiteTable sites, StepSink sink) {
    int siteIndex = sites.findIndex(edit.site());
    new EditDecoder(
            edit, siteIndex < 0 ? sites.defineSite(edit.site(), 0, 1) : siteIndex, sites, null)
        .readSteps(sink);
  }

  /** Returns the node of a content edit, or {@link PackedIds#NONE} for any other edit. */
  public long getContentNode() {
    return contentNode;
  }

  /** Passes the steps to {@code sink}. One use. */
  public void readSteps(StepSink sink) {
    long node = contentNode;
    for (int tag = firstTag; tag != END; tag = readTag()) {
      if (contentNode != PackedIds.NONE
          && (tag < EditEncoder.INSERT_ENTRY || tag > EditEncoder.REMOVE_TEXT)) {
        throw new MalformedDataException(edit + " is a content edit with a step of tag " + tag);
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
          checkNewId(entry.id());
          if (contentNode != PackedIds.NONE && !entry.kind().isContent()) {
            throw new MalformedDataException(
                edit + " is a content edit with an entry of kind " + entry.kind());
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
        default -> throw new MalformedDataException(edit + " has a step with unknown tag " + tag);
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
      throw new MalformedDataException(
          edit + " inserts " + characters.length() + " characters at offset " + offset);
    }
    if (copy == Run.ORIGINAL) {
      long newestId = new Run(key, characters.length(), Run.ORIGINAL_ONLY).getNewestId();
      checkNewId(newestId - characters.length() + 1);
      lastEntryId--; // The first and the last character may be the same.
      checkNewId(newestId);
    } else {
      checkNewId(copy);
    }
    sink.insertText(family, key, characters, copy);
  }

  private void checkNewId(long id) {
    if (id <= lastEntryId || id > firstId + (edit.lastCounter() - edit.firstCounter())) {
      throw new MalformedDataException(
          edit
              + " creates counter "
              + PackedIds.getCounter(id)
              + " out of order or outside its range");
    }
    lastEntryId = id;
  }

  private long readSeenId() {
    long id = readId();
    if (version != null && !version.containsPacked(id)) {
      throw new MalformedDataException(
          edit + " depends on " + sites.unpack(id) + ", which this peer lacks");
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
        throw new MalformedDataException(
            edit + " depends on site " + site + ", which this peer lacks");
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
    if (symbols == null) {
      symbols = new ArrayList<>();
    }
    int code = input.readInt(symbols.size());
    if (code == symbols.size()) {
      symbols.add(input.readString());
    }
    return symbols.get(code);
  }

  @Override
  long getTimeBase(long id) {
    return edit.timestamp();
  }
}
