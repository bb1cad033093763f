package keel.core.codec;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongIterator;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import keel.core.MalformedDataException;
import keel.core.composition.NodeDelta;
import keel.core.state.SiteTable;
import keel.core.state.VersionVector;
import org.jspecify.annotations.Nullable;

/**
 * Reads consecutive compositions as if they were one, so that a merge reads and writes each record
 * once. One task for each composition validates it and fills a {@link DeltaBuffer}. A block then
 * has the net steps of all compositions on its nodes. See journal/combined-merge.md.
 */
public final class CombiningDecoder implements BlockDecoder {
  private static final int NO_DELTA = -1;

  private final List<EncodedComposition> compositions;
  private final SiteTable sites;
  private final @Nullable VersionVector startVersion;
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
      decoder.readBlock(buffer::addDelta);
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

  /** Finds the deltas of each node. They are numbered consecutively through all buffers. */
  private final class Index {
    /** By buffer, the number of its first delta; then the number of all deltas. */
    private final int[] firstDeltas = new int[buffers.length + 1];

    /** By slot, the latest delta of the node. */
    private final IntArrayList latestDeltas = new IntArrayList();

    /** By delta, the previous one of the same node. */
    private final int[] previousDeltas;

    private final BlockOrder order;
    private final DeltaReader reader = new DeltaReader();

    /** The number of nodes and steps in a block, as the senders have chosen it. */
    private long blockSize;

    Index() {
      for (int position = 0; position < buffers.length; position++) {
        firstDeltas[position + 1] = firstDeltas[position] + buffers[position].nodes.size();
        int blockCount = Math.max(1, compositions.get(position).getBlockCount());
        blockSize = Math.max(blockSize, buffers[position].size / blockCount);
      }
      blockSize = Math.min(blockSize, Composer.BLOCK_SIZE);
      previousDeltas = new int[firstDeltas[buffers.length]];
      order = new BlockOrder(previousDeltas.length / 2);
      for (int position = 0; position < buffers.length; position++) {
        addDeltas(buffers[position], firstDeltas[position]);
      }
      order.sortNodes();
    }

    private void addDeltas(DeltaBuffer buffer, int firstDelta) {
      LongIterator parents = buffer.parents.iterator();
      for (int offset = 0; offset < buffer.nodes.size(); offset++) {
        long node = buffer.nodes.getLong(offset);
        int slot = order.addNode(node);
        if (slot == latestDeltas.size()) {
          latestDeltas.add(NO_DELTA);
        }
        int previous = latestDeltas.set(slot, firstDelta + offset);
        if (previous >= firstDelta) {
          throw new MalformedDataException(
              "composition names node " + sites.unpack(node) + " twice");
        }
        previousDeltas[firstDelta + offset] = previous;
        if (buffer.creations.get(offset)) {
          order.addCreation(slot, parents.nextLong());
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
      int latest = latestDeltas.getInt(slot);
      int position = buffers.length - 1;
      for (int number = latest; number != NO_DELTA; number = previousDeltas[number]) {
        position = findBuffer(number, position);
        reader.addSteps(buffers[position], number - firstDeltas[position], delta);
      }
      if (previousDeltas[latest] != NO_DELTA) {
        delta.normalize();
      }
      return delta;
    }

    /** Returns the buffer up to {@code maxPosition} that has the delta {@code number}. */
    private int findBuffer(int number, int maxPosition) {
      int low = 0;
      for (int high = maxPosition; low < high; ) {
        int middle = (low + high + 1) >>> 1;
        if (firstDeltas[middle] <= number) {
          low = middle;
        } else {
          high = middle - 1;
        }
      }
      return low;
    }
  }
}
