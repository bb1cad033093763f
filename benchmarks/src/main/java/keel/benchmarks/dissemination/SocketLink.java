package keel.benchmarks.dissemination;

import java.io.IOException;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Queue;

/** One end of a TCP connection between two {@link SocketPeer}s. Owned by that peer's thread. */
final class SocketLink {
  private static final int BUFFER_BYTES = 256 * 1024;

  final ByteBuffer input = ByteBuffer.allocateDirect(BUFFER_BYTES);

  /** The ids that the neighbour has sent or announced, in its causal order, until they merge. */
  final Queue<Long> stream = new ArrayDeque<>();

  /** Merged edits that are not written yet, in causal order. */
  final List<WireEdit> unsent = new ArrayList<>();

  /** For each origin, the highest counter that the neighbour is known to hold. */
  final int[] heldCounters;

  /** The origins that the neighbour has pruned, whose edits are only announced. */
  final BitSet lazyOrigins = new BitSet();

  /** The origins that this end has pruned. */
  final BitSet prunedOrigins = new BitSet();

  long flushNanos = System.nanoTime();
  long writeCount;
  long byteCount;
  private final SocketChannel channel;
  private ByteBuffer output = ByteBuffer.allocate(4096);

  SocketLink(SocketChannel channel, int peerCount) throws IOException {
    this.channel = channel;
    channel.configureBlocking(false);
    channel.setOption(StandardSocketOptions.TCP_NODELAY, true);
    heldCounters = new int[peerCount];
  }

  /** Returns the output buffer, with room for a frame of {@code frameBytes}. */
  ByteBuffer reserveOutput(int frameBytes) {
    if (output.remaining() < frameBytes) {
      output = ByteBuffer.allocate(2 * output.capacity() + frameBytes).put(output.flip());
    }
    return output;
  }

  boolean hasOutput() {
    return output.position() > 0;
  }

  /** Reads what has arrived, and leaves {@link #input} ready for parsing. */
  void readInput() throws IOException {
    channel.read(input);
    input.flip();
  }

  /** Writes what the socket accepts; the rest stays in the buffer. */
  void writeOutput(long nowNanos) throws IOException {
    output.flip();
    byteCount += channel.write(output);
    output.compact();
    writeCount++;
    flushNanos = nowNanos;
  }

  void close() throws IOException {
    channel.close();
  }
}
