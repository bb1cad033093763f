package keel.core.codec;

import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import keel.core.Edit;
import keel.core.FixedVersion;
import keel.core.MalformedDataException;
import keel.core.Version;
import keel.core.composition.CounterRange;
import keel.core.composition.StepComposer;
import keel.core.state.SiteTable;

/**
 * Composes edits, and compositions of edits, into one operation. The edits of each site must be
 * added in order and without a gap. It needs no document. Used by one thread.
 */
public final class Composer {
  /**
   * The nodes of a block with this many nodes and steps fit in a processor's second-level cache.
   */
  static final int BLOCK_SIZE = 512;

  private final SiteTable sites = new SiteTable();
  private final EditDecoder decoder = new EditDecoder(sites, null);
  private final StepComposer steps = new StepComposer();
  private final Int2ObjectOpenHashMap<CounterRange> ranges = new Int2ObjectOpenHashMap<>();
  private final LatestRequests requests = new LatestRequests();
  private final List<EncodedComposition> compositions = new ArrayList<>();
  private int editCount;
  private long editBytes;
  private long clock;

  public static EncodedComposition composeEdits(List<Edit> edits) {
    Composer composer = new Composer();
    edits.forEach(composer::addEdit);
    return composer.encode();
  }

  public void addEdit(Edit edit) {
    int siteIndex =
        addSite(
            new EncodedComposition.Site(
                edit.site(),
                edit.firstCounter() - 1,
                edit.lastCounter(),
                0,
                edit.deviceId(),
                edit.timestamp()));
    decoder.open(edit, siteIndex);
    decoder.readSteps(steps);
    requests.addEdit(edit);
    editCount++;
    editBytes += edit.bytes().length;
    clock = Math.max(clock, edit.timestamp());
  }

  /** Adds the edits of {@code composition}, which is not a whole state. */
  public void addComposition(EncodedComposition composition) {
    composition.getSites().forEach(this::addSite);
    compositions.add(composition);
    composition.getRequests().forEach(requests::addRequest);
    editCount += composition.getEditCount();
    clock = Math.max(clock, composition.getClock());
  }

  public int getEditCount() {
    return editCount;
  }

  /** Returns the size of the edits that were added one by one. */
  public long getEditBytes() {
    return editBytes;
  }

  public EncodedComposition encode() {
    return encode(BLOCK_SIZE);
  }

  /** As {@link #encode()}, with about {@code blockSize} nodes and steps in each block. */
  public EncodedComposition encode(int blockSize) {
    CompositionEncoder encoder = new CompositionEncoder(sites, ranges.values());
    encoder.addBlocks(steps, blockSize);
    if (!compositions.isEmpty()) {
      encoder = combineBlocks(encoder.finish(editCount, clock, List.of()), blockSize);
    }
    return encoder.finish(editCount, clock, requests.listRequests(), collectDependencies());
  }

  /** Returns the dependencies of the compositions, except those that the range implies. */
  private Version collectDependencies() {
    FixedVersion.Builder dependencies = new FixedVersion.Builder();
    for (EncodedComposition composition : compositions) {
      composition
          .getDependencies()
          .forEachSite(
              (site, counter) -> {
                CounterRange range = ranges.get(sites.findIndex(site));
                if (range == null || counter > range.to()) {
                  dependencies.accept(site, counter);
                }
              });
    }
    return dependencies.build();
  }

  /** Adds the steps of the compositions to {@code editSteps}. One block at a time is objects. */
  private CompositionEncoder combineBlocks(EncodedComposition editSteps, int blockSize) {
    List<EncodedComposition> inputs = new ArrayList<>(compositions);
    inputs.add(editSteps);
    CombiningDecoder decoder = new CombiningDecoder(inputs, sites, null);
    decoder.listPreparationTasks().forEach(Runnable::run);
    CompositionEncoder encoder = new CompositionEncoder(sites, ranges.values());
    while (decoder.hasRemainingBlocks()) {
      decoder.readBlock(encoder::addNode);
      encoder.finishBlockIfFull(blockSize);
    }
    return encoder;
  }

  private int addSite(EncodedComposition.Site site) {
    int index = sites.findIndex(site.id());
    if (index < 0 || site.isDeclared()) {
      index = sites.defineSite(site.id(), site.deviceId(), site.startTimestamp());
    }
    if (site.to() > site.from()) {
      CounterRange earlier = ranges.get(index);
      if (earlier != null && earlier.to() != site.from()) {
        throw new MalformedDataException(site + " does not start at counter " + earlier.to());
      }
      ranges.put(
          index,
          new CounterRange(index, earlier == null ? site.from() : earlier.from(), site.to()));
    }
    return index;
  }
}
