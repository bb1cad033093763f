package keel.core.codec;

import static keel.core.codec.StepDecoder.createError;

import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import keel.core.MalformedDataException;
import keel.core.composition.CharacterRange;
import keel.core.composition.CounterRange;
import keel.core.composition.NodeDelta;
import keel.core.state.Entry;
import keel.core.state.OrderKeys;
import keel.core.state.PackedIds;
import keel.core.state.Run;
import keel.core.state.SiteTable;
import keel.core.state.VersionVector;
import org.jspecify.annotations.Nullable;

/**
 * Reads the blocks of a composition of any format, and checks what {@link EditDecoder} checks of an
 * edit. Bad input throws {@link MalformedDataException}. Used by one thread at a time.
 */
public final class CompositionDecoder implements BlockDecoder {
  private final SiteTable sites;
  private final @Nullable VersionVector version;
  private final StepDecoder input;
  private final Int2ObjectOpenHashMap<CounterRange> rangesBySite = new Int2ObjectOpenHashMap<>();
  private int remainingBlockCount;

  /**
   * Creates a decoder whose ids are packed with {@code sites}, which must have every site of {@code
   * composition}. If {@code version} is given, a reference to anything outside it is malformed.
   */
  public CompositionDecoder(
      EncodedComposition composition, SiteTable sites, @Nullable VersionVector version) {
    this.sites = sites;
    this.version = version;
    remainingBlockCount = composition.getBlockCount();
    List<CounterRange> ranges = new ArrayList<>();
    for (EncodedComposition.Site site : composition.getSites()) {
      CounterRange range = new CounterRange(sites.findIndex(site.id()), site.from(), site.to());
      ranges.add(range);
      rangesBySite.put(range.siteIndex(), range);
    }
    try {
      input = composition.openSteps(ranges);
    } catch (IndexOutOfBoundsException e) {
      throw createColumnError(e);
    }
    checkEnd();
  }

  @Override
  public boolean hasRemainingBlocks() {
    return remainingBlockCount > 0;
  }

  @Override
  public void readBlock(Consumer<NodeDelta> consumer) {
    try {
      for (int step = input.readStep(); step != CompositionModel.END_BLOCK; ) {
        NodeDelta delta = readNode(step);
        do {
          step = input.readStep();
        } while (addStep(delta, step));
        delta.normalize();
        consumer.accept(delta);
      }
    } catch (IndexOutOfBoundsException e) {
      throw createColumnError(e);
    }
    remainingBlockCount--;
    checkEnd();
  }

  private void checkEnd() {
    if (remainingBlockCount == 0) {
      input.checkEnd();
    }
  }

  private NodeDelta readNode(int step) {
    if (step == CompositionModel.SELECT_NODE) {
      return new NodeDelta(checkSeenId(input.readExistingNode()));
    }
    if (step != CompositionModel.CREATE_NODE) {
      throw createError("has a step of type " + step + " without a node");
    }
    NodeDelta.Creation creation = input.readCreation();
    NodeDelta delta = new NodeDelta(creation.initial().id());
    checkNewId(delta.node);
    checkSeenId(creation.initial().family());
    if (creation.childFamily() != delta.node || creation.textFamily() != delta.node) {
      checkSeenId(creation.childFamily());
      checkSeenId(creation.textFamily());
    }
    delta.creation = creation;
    return delta;
  }

  /** Reads the fields of {@code step}. Returns false if it ends the steps on the node. */
  private boolean addStep(NodeDelta delta, int step) {
    switch (step) {
      case CompositionModel.SELECT_NODE,
          CompositionModel.CREATE_NODE,
          CompositionModel.END_BLOCK -> {
        return false;
      }
      case CompositionModel.INSERT_TEXT -> delta.insertedText.add(readInsertion(delta));
      case CompositionModel.REMOVE_TEXT -> {
        CharacterRange range = input.readRemovedText();
        checkSeenId(range.copy());
        delta.removedText.add(range);
      }
      case CompositionModel.REMOVE_ENTRY -> delta.removedEntries.add(checkSeenId(input.readId()));
      default -> {
        Entry entry = input.readEntry(CompositionModel.toEntryTag(step));
        long id = entry.id();
        checkNewId(id);
        if (id == delta.node) {
          throw createError("gives an entry the id of node " + sites.unpack(id));
        }
        delta.insertedEntries.add(entry);
      }
    }
    return true;
  }

  private CharacterRange readInsertion(NodeDelta delta) {
    CharacterRange range = input.readInsertedText();
    CounterRange counters = rangesBySite.get(range.getAuthorIndex(delta.node));
    CharacterRange inRange =
        counters == null ? null : range.selectCounters(delta.node, counters.from(), counters.to());
    // A whole state creates a node without text, and inserts what remains of its initial text.
    boolean repeatsInitialText =
        !range.isTyped()
            && range.copy() == Run.ORIGINAL
            && (delta.creation == null || !delta.creation.text().isEmpty());
    if (range.length() == 0
        || range.offset() % OrderKeys.OFFSET_STEP != 0
        || inRange == null
        || inRange.length() < range.length()
        || repeatsInitialText) {
      throw createError(
          "inserts " + range.length() + " characters at the invalid offset " + range.offset());
    }
    return range;
  }

  private void checkNewId(long id) {
    CounterRange range = rangesBySite.get(PackedIds.getSiteIndex(id));
    if (range == null || !range.contains(PackedIds.getCounter(id))) {
      throw createError(
          "creates "
              + (id == PackedIds.NONE ? "no id" : sites.unpack(id))
              + ", which is outside its range");
    }
  }

  private long checkSeenId(long id) {
    if (version != null && !version.containsPacked(id)) {
      throw createError("depends on " + sites.unpack(id) + ", which this peer lacks");
    }
    return id;
  }

  private static MalformedDataException createColumnError(IndexOutOfBoundsException cause) {
    return createError("has inconsistent columns: " + cause.getMessage());
  }
}
