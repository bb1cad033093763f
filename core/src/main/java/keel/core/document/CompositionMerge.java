package keel.core.document;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import keel.core.Id;
import keel.core.MalformedDataException;
import keel.core.codec.BlockDecoder;
import keel.core.codec.CombiningDecoder;
import keel.core.codec.CompositionDecoder;
import keel.core.codec.EncodedComposition;
import keel.core.composition.CounterRange;
import keel.core.composition.NodeDelta;
import keel.core.state.VersionVector;
import keel.core.view.Header;
import org.jspecify.annotations.Nullable;

/**
 * The merge of one composition, or of several consecutive ones that are combined, into the fork of
 * a {@link BulkMerge}.
 *
 * <p>Each block is a transaction of the fork: its nodes are decoded, changed, resolved and encoded
 * again while they are in the processor's cache, and die before a collection copies them. The state
 * between two blocks belongs to no version, and nobody reads it. The tree is a function of the
 * entries alone, so the result does not depend on the blocks. See journal/block-merge.md.
 */
public final class CompositionMerge {
  /** The validated steps of one block. */
  public static final class Block {
    final List<NodeDelta> deltas = new ArrayList<>();

    private Block() {}
  }

  private final Transaction fork;
  private final Header header;
  private final long clock;
  private final @Nullable CompositionTrimmer trimmer;

  /** By site index, the composed edits that the state held before. */
  private final Int2ObjectMap<CounterRange> held = new Int2ObjectOpenHashMap<>();

  /**
   * Whether the preparation transforms a whole state. Only the steps that the fork lacks then take
   * memory, and form the blocks.
   */
  private final boolean isStateReduced;

  private final BlockDecoder decoder;

  /**
   * A bitmap for each 64 consecutive ids. Null if {@link #decoder} itself refuses a node that is
   * named twice.
   */
  private final @Nullable Long2LongOpenHashMap namedNodes;

  /**
   * Advances the fork's version by {@code compositions}, one of the {@link CompositionGroups}.
   *
   * @param trimmer if given, gets the transformed steps
   * @throws MalformedDataException if that version lacks an edit that must precede a composition
   */
  CompositionMerge(
      Transaction fork,
      List<EncodedComposition> compositions,
      @Nullable CompositionTrimmer trimmer) {
    this.fork = fork;
    this.trimmer = trimmer;
    header = fork.header;
    clock = compositions.stream().mapToLong(EncodedComposition::getClock).max().orElseThrow();
    VersionVector startVersion = header.version.copy(header.sites);
    for (EncodedComposition composition : compositions) {
      checkPredecessors(composition);
      composition.getSites().forEach(site -> addHeldEdits(site, startVersion));
      composition.advanceVersion(header.version, header.sites);
      composition.getRequests().stream()
          .filter(request -> header.version.contains(request.edit()))
          .forEach(header.requests::addRequest);
    }
    // An incomplete document applies all steps at once, so blocks would save no memory.
    isStateReduced = compositions.getFirst().getEditCount() == 0 && header.isComplete();
    if (isStateReduced) {
      decoder = new CombiningDecoder(compositions, header.sites, startVersion, this::reduceNode);
    } else if (compositions.size() > 1) {
      decoder = new CombiningDecoder(compositions, header.sites, startVersion);
    } else {
      decoder = new CompositionDecoder(compositions.getFirst(), header.sites, header.version);
    }
    namedNodes = decoder instanceof CombiningDecoder ? null : new Long2LongOpenHashMap();
  }

  /** Transforms one node of a whole state, and returns whether any of its steps remains. */
  private boolean reduceNode(NodeDelta delta) {
    fork.compositions.transform(delta, held);
    fork.nodes.commit(); // Evicts the node that was read.
    return !delta.isEmpty();
  }

  /** Adds the sites that {@code composition} starts to {@code header}, since a fork cannot. */
  static void declareSites(Header header, EncodedComposition composition) {
    for (EncodedComposition.Site site : composition.getSites()) {
      if (site.isDeclared() && header.version.getCounter(site.id()) == 0) {
        header.sites.defineSite(site.id(), site.deviceId(), site.startTimestamp());
      }
    }
  }

  /** Returns the tasks that must end before {@link #decodeBlock}. They may run concurrently. */
  public List<Runnable> listPreparationTasks() {
    return decoder.listPreparationTasks();
  }

  /**
   * Returns the next block, or null. One thread may call it while another applies earlier blocks.
   */
  public @Nullable Block decodeBlock() {

    if (!decoder.hasRemainingBlocks()) {
      return null;
    }
    Block block = new Block();
    decoder.readBlock(block.deltas::add);
    for (NodeDelta delta : block.deltas) {
      long bit = 1L << delta.node;
      if (namedNodes != null && (namedNodes.addTo(delta.node >>> 6, bit) & bit) != 0) {
        throw new MalformedDataException(
            "composition names node " + header.sites.unpack(delta.node) + " twice");
      }
    }
    return block;
  }

  /**
   * Transforms and applies all results of {@link #decodeBlock}, which {@code blocks} has in order.
   */
  public void applyBlocks(Supplier<@Nullable Block> blocks) {
    List<NodeDelta> deltas = new ArrayList<>();

    for (Block block = blocks.get(); block != null; block = blocks.get()) {
      if (!isStateReduced) {
        block.deltas.forEach(delta -> fork.compositions.transform(delta, held));
      }
      if (trimmer != null) {
        block.deltas.forEach(trimmer::addDelta);
      }
      deltas.addAll(block.deltas);
      // A state between two blocks may need a node that an incomplete document lacks.
      if (header.isComplete()) {
        applySteps(deltas);
      }
    }
    applySteps(deltas);
  }

  private void addHeldEdits(EncodedComposition.Site site, VersionVector startVersion) {
    int end = Math.min(startVersion.getCounter(site.id()), site.to());
    if (end > site.from()) {
      int index = header.sites.findIndex(site.id());
      CounterRange earlier = held.get(index);
      held.put(index, new CounterRange(index, earlier == null ? site.from() : earlier.from(), end));
    }
  }

  private void checkPredecessors(EncodedComposition composition) {
    if (composition.isProvisional()) {
      throw new MalformedDataException("composition is a provisional state of format 2");
    }
    for (EncodedComposition.Site site : composition.getSites()) {
      int counter = header.version.getCounter(site.id());
      if (counter < site.omittedCounter()
          || (!site.isDeclared() && counter < Math.max(1, site.from()))) {
        throw createPredecessorError(site.id());
      }
    }
    composition
        .getDependencies()
        .forEachSite(
            (site, counter) -> {
              if (header.version.getCounter(site) < counter) {
                throw createPredecessorError(site);
              }
            });
  }

  private MalformedDataException createPredecessorError(long site) {
    Id missing = new Id(site, header.version.getCounter(site) + 1);
    return new MalformedDataException(
        "composition depends on " + missing + ", which this peer lacks");
  }

  private void applySteps(List<NodeDelta> deltas) {
    fork.applySteps(deltas);
    fork.commit(clock);
    deltas.clear();
  }
}
