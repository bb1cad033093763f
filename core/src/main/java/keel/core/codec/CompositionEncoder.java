package keel.core.codec;

import java.util.Collection;
import java.util.List;
import keel.core.ByteWriter;
import keel.core.KeyedRequest;
import keel.core.composition.CounterRange;
import keel.core.composition.NodeDelta;
import keel.core.state.SiteTable;
import keel.core.state.SymbolTable;

/** Writes one {@link EncodedComposition}: its header and its blocks. Used by one thread. */
public final class CompositionEncoder {
  private final SiteTable sites;
  private final StepEncoder steps;
  private int blockCount;
  private int openBlockSize;

  /** Starts the composition of the edits in {@code editRanges}. */
  public CompositionEncoder(SiteTable sites, Collection<CounterRange> editRanges) {
    this.sites = sites;
    steps = new StepEncoder(editRanges);
  }

  /** Adds {@code deltas}, which ascend, in blocks of about {@code blockSize} nodes and steps. */
  void addBlocks(List<NodeDelta> deltas, int blockSize) {
    BlockOrder nodes = new BlockOrder(deltas.size());
    for (NodeDelta delta : deltas) {
      int slot = nodes.addNode(delta.node);
      if (delta.creation != null) {
        nodes.addCreation(slot, delta.creation.initial().family());
      }
    }
    nodes.sortNodes();
    while (nodes.hasNext()) {
      NodeDelta delta = deltas.get(nodes.takeNext());
      nodes.onNodeTaken(delta);
      addNode(delta);
      if (nodes.canEndBlock()) {
        finishBlockIfFull(blockSize);
      }
    }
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
    if (!requests.isEmpty()) {
      LatestRequests.writeRequests(header, requests);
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
