package keel.core.codec;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import keel.core.MalformedDataException;
import keel.core.composition.NodeDelta;
import keel.core.state.SiteTable;
import keel.core.state.VersionVector;
import org.jspecify.annotations.Nullable;

/**
 * Reads consecutive compositions as if they were one, so that a merge reads and writes each record
 * once. One task for each composition validates it and fills a {@link DeltaBuffer}. A block then
 * has the net steps of all compositions on its nodes. See journal/combined-merge.md. It also
 * divides a whole state, which arrives as one block.
 */
public final class CombiningDecoder implements BlockDecoder {
  private final List<EncodedComposition> compositions;
  private final SiteTable sites;
  private final @Nullable VersionVector startVersion;
  private final Predicate<NodeDelta> filter;
  private final DeltaBuffer[] buffers;
  private @Nullable Index index;

  /**
   * Creates a decoder for {@code compositions} of edits, which are in causal order. The ranges of
   * each site must follow each other without a gap. {@code startVersion} precedes the first. If it
   * is null, neither the order nor the references are checked.
   */
  public CombiningDecoder(
      List<EncodedComposition> compositions,
      SiteTable sites,
      @Nullable VersionVector startVersion) {
    this(compositions, sites, startVersion, _ -> true);
  }

  /**
   * As above. The preparation tasks pass each delta to {@code filter}, which may change it, and
   * keep only those that it accepts.
   */
  public CombiningDecoder(
      List<EncodedComposition> compositions,
      SiteTable sites,
      @Nullable VersionVector startVersion,
      Predicate<NodeDelta> filter) {
    this.filter = filter;
    this.compositions = compositions;
    this.sites = sites;
    this.startVersion = startVersion;
    buffers = new DeltaBuffer[compositions.size()];
  }

  /** The longest tasks are first, so that several threads end at about the same time. */
  @Override
  public List<Runnable> listPreparationTasks() {
    return IntStream.range(0, buffers.length)
        .boxed()
        .sorted(Comparator.comparingInt(position -> -compositions.get(position).getBlockCount()))
        .<Runnable>map(position -> () -> buffers[position] = decodeComposition(position))
        .toList();
  }

  @Override
  public boolean hasRemainingBlocks() {
    return getIndex().order.hasNext();
  }

  @Override
  public void readBlock(Consumer<NodeDelta> consumer) {
    getIndex().readBlock(consumer);
  }

  /** Refuses a reference to a later composition, as a merge of this one alone would. */
  private DeltaBuffer decodeComposition(int position) {
    VersionVector version = startVersion == null ? null : startVersion.copy(sites);
    if (version != null) {
      compositions.subList(0, position + 1).forEach(each -> each.advanceVersion(version, sites));
    }
    EncodedComposition composition = compositions.get(position);
    CompositionDecoder decoder = new CompositionDecoder(composition, sites, version);
    DeltaBuffer buffer = new DeltaBuffer(composition.getClock());
    while (decoder.hasRemainingBlocks()) {
      decoder.readBlock(
          delta -> {
            if (filter.test(delta)) {
              buffer.addDelta(delta);
            }
          });
    }
    buffer.finishSlab();
    return buffer;
  }

  private Index getIndex() {
    if (index == null) {
      index = new Index();
    }
    return index;
  }

  /**
   * Finds the deltas of each node. A <i>link</i> has the address of a delta in its upper half. Its
   * lower half is 0, or 1 plus the index in {@link #earlierLinks} of the node's previous delta.
   */
  private final class Index {
    /** The slabs of all buffers, and the buffer of each. */
    private final List<byte[]> slabs = new ArrayList<>();

    private final List<DeltaBuffer> slabBuffers = new ArrayList<>();

    /** By slot, the link to the latest delta of the node. */
    private final LongArrayList latestLinks;

    private final LongArrayList earlierLinks = new LongArrayList();
    private final BlockOrder order;
    private final DeltaReader reader = new DeltaReader();

    /** The number of nodes and steps in a block, as the senders have chosen it. */
    private long blockSize;

    Index() {
      int deltaCount = 0;
      for (int position = 0; position < buffers.length; position++) {
        deltaCount += buffers[position].nodes.size();
        int blockCount = Math.max(1, compositions.get(position).getBlockCount());
        blockSize = Math.max(blockSize, buffers[position].size / blockCount);
      }
      blockSize = Math.min(blockSize, Composer.BLOCK_SIZE);
      order = new BlockOrder(deltaCount);
      latestLinks = new LongArrayList(deltaCount);
      for (DeltaBuffer buffer : buffers) {
        addDeltas(buffer);
        buffer.discardIndex();
      }
      order.sortNodes();
    }

    private void addDeltas(DeltaBuffer buffer) {
      int firstAddress = slabs.size() << DeltaBuffer.SLAB_SHIFT;
      slabs.addAll(buffer.slabs);
      slabBuffers.addAll(Collections.nCopies(buffer.slabs.size(), buffer));
      var _ = Math.multiplyExact(slabs.size(), 1 << DeltaBuffer.SLAB_SHIFT);
      int creationCount = 0;
      for (int offset = 0; offset < buffer.nodes.size(); offset++) {
        long node = buffer.nodes.getLong(offset);
        int slot = order.addNode(node);
        long link = (long) (firstAddress + buffer.addresses.getInt(offset)) << Integer.SIZE;
        if (slot == latestLinks.size()) {
          latestLinks.add(link);
        } else {
          long previous = latestLinks.set(slot, link | (earlierLinks.size() + 1));
          if (previous >>> Integer.SIZE >= firstAddress) {
            throw new MalformedDataException(
                "composition names node " + sites.unpack(node) + " twice");
          }
          earlierLinks.add(previous);
        }
        if (buffer.creations.get(offset)) {
          order.addCreation(slot, buffer.parents.getLong(creationCount++));
        }
      }
    }

    void readBlock(Consumer<NodeDelta> consumer) {
      long size = 0;
      do {
        NodeDelta delta = readNode(order.takeNext());
        order.onNodeTaken(delta);
        size += 1 + delta.countSteps();
        consumer.accept(delta);
      } while (order.hasNext() && (size < blockSize || !order.canEndBlock()));
    }

    private NodeDelta readNode(int slot) {
      NodeDelta delta = new NodeDelta(order.getNode(slot));
      long latest = latestLinks.getLong(slot);
      for (long link = latest; ; link = earlierLinks.getLong((int) link - 1)) {
        int address = (int) (link >>> Integer.SIZE);
        int slab = address >>> DeltaBuffer.SLAB_SHIFT;
        int offset = address - (slab << DeltaBuffer.SLAB_SHIFT);
        reader.addSteps(slabBuffers.get(slab), slabs.get(slab), offset, delta);
        if ((int) link == 0) {
          break;
        }
      }
      if ((int) latest != 0) {
        delta.normalize();
      }
      return delta;
    }
  }
}
