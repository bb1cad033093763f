package keel.core.codec;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMaps;
import java.util.Collection;
import java.util.List;
import keel.core.ByteWriter;
import keel.core.FixedVersion;
import keel.core.KeyedRequest;
import keel.core.Version;
import keel.core.composition.CounterRange;
import keel.core.composition.NodeDelta;
import keel.core.composition.StepComposer;
import keel.core.state.Entry;
import keel.core.state.SiteTable;
import keel.core.state.SymbolTable;

/** Writes one {@link EncodedComposition}: its header and its blocks. Used by one thread. */
public final class CompositionEncoder {
  private static final int MAX_BATCH_SIZE = 32;

  private final SiteTable sites;
  private final StepEncoder steps;
  private int blockCount;
  private int openBlockSize;

  /** Keeps the compiler from removing the reads of {@link #prefetchDeltas}. */
  @SuppressWarnings("UnusedVariable")
  private long prefetchedSum;

  /** Starts the composition of the edits in {@code editRanges}. */
  public CompositionEncoder(SiteTable sites, Collection<CounterRange> editRanges) {
    this.sites = sites;
    steps = new StepEncoder(editRanges);
  }

  /** Adds the net steps of {@code composer}, in blocks of the usual size. */
  public void addBlocks(StepComposer composer) {
    addBlocks(composer, Composer.BLOCK_SIZE);
  }

  /**
   * Adds the net steps of {@code composer}, in blocks of about {@code blockSize} nodes and steps.
   * Each delta is visited once, as few of them fit in the processor's cache.
   */
  void addBlocks(StepComposer composer, int blockSize) {
    Long2ObjectMap<NodeDelta> deltasByNode = composer.getDeltasByNode();
    BlockOrder nodes = new BlockOrder(deltasByNode.size());
    NodeDelta[] deltasBySlot = new NodeDelta[deltasByNode.size()];
    Long2ObjectMaps.fastForEach(
        deltasByNode, entry -> deltasBySlot[nodes.addNode(entry.getLongKey())] = entry.getValue());
    composer.forEachCreation((node, parent) -> nodes.addCreation(nodes.addNode(node), parent));
    nodes.sortNodes();
    NodeDelta[] batch = new NodeDelta[Math.clamp(blockSize / 16, 1, MAX_BATCH_SIZE)];
    while (nodes.hasNext()) {
      // A batch of required nodes takes no others, which could require more.
      boolean isRequired = !nodes.canEndBlock();
      int count = 0;
      do {
        batch[count++] = deltasBySlot[nodes.takeNext()];
      } while (count < batch.length && (isRequired ? !nodes.canEndBlock() : nodes.hasNext()));
      prefetchDeltas(batch, count);
      for (int index = 0; index < count; index++) {
        batch[index].normalize();
        nodes.onNodeTaken(batch[index]);
        addNode(batch[index]);
      }
      if (nodes.canEndBlock()) {
        finishBlockIfFull(blockSize);
      }
    }
  }

  /** Reads the objects of the deltas level by level, so that their cache misses overlap. */
  private void prefetchDeltas(NodeDelta[] deltas, int count) {
    long sum = 0;
    for (int index = 0; index < count; index++) {
      sum += deltas[index].countSteps();
    }
    for (int index = 0; index < count; index++) {
      List<Entry> entries = deltas[index].insertedEntries;
      for (int at = 0; at < entries.size(); at++) {
        sum += entries.get(at) instanceof Entry.Placement ? 1 : 0;
      }
    }
    prefetchedSum = sum;
  }

  void finishBlockIfFull(int blockSize) {
    if (openBlockSize >= blockSize) {
      finishBlock();
    }
  }

  /** Adds the normalized steps on one more node to the open block. */
  public void addNode(NodeDelta delta) {
    steps.writeNode(delta);
    openBlockSize += 1 + delta.countSteps();
  }

  /** Returns the composition; {@code editCount} is 0 for a whole state. */
  public EncodedComposition finish(int editCount, long clock, List<KeyedRequest> requests) {
    return finish(editCount, clock, requests, FixedVersion.EMPTY);
  }

  /** As {@link #finish(int, long, List)}; see {@link EncodedComposition#getDependencies}. */
  public EncodedComposition finish(
      int editCount, long clock, List<KeyedRequest> requests, Version dependencies) {
    if (openBlockSize > 0) {
      finishBlock();
    }
    ByteWriter header = new ByteWriter(64);
    header.writeVarint(editCount);
    if (editCount == 0) {
      header.writeVarint(0); // Not provisional.
    }
    header.writeVarint(clock);
    List<CounterRange> ranges = steps.getRanges();
    header.writeVarint(ranges.size());
    for (CounterRange range : ranges) {
      int index = range.siteIndex();
      long site = sites.getSite(index);
      EncodedComposition.writeSite(
          header,
          new EncodedComposition.Site(
              site,
              range.from(),
              range.to(),
              /* omittedCounter= */ 0,
              sites.getDeviceId(index),
              sites.getStartTimestamp(index)));
    }
    SymbolTable symbols = steps.getSymbols();
    header.writeVarint(symbols.size());
    for (int index = 0; index < symbols.size(); index++) {
      header.writeString(symbols.getSymbol(index));
    }
    header.writeVarint(blockCount);
    int dependencyCount = dependencies.countSites();
    if (!requests.isEmpty() || dependencyCount > 0) {
      LatestRequests.writeRequests(header, requests);
    }
    if (dependencyCount > 0) {
      header.writeVarint(dependencyCount);
      dependencies.forEachSite(
          (site, counter) -> {
            header.writeLong(site);
            header.writeVarint(counter);
          });
    }
    return new EncodedComposition(
        List.of(header.toByteArray(), steps.finishSteps(), steps.finishText()));
  }

  private void finishBlock() {
    steps.writeStep(CompositionModel.END_BLOCK);
    blockCount++;
    openBlockSize = 0;
  }
}
