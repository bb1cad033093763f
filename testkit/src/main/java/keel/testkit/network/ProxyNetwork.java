package keel.testkit.network;

import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.Arrays;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/**
 * A TCP proxy at each peer's advertised address. It adds delay and rate limits, and partitions
 * without privileges. Thread-safe; each connection runs on virtual threads.
 *
 * <p>A connection that carries data across a partition goes silent for good, with no reset, so a
 * peer has to notice and reconnect. TCP ends at the proxy: congestion control does not see the
 * delay.
 */
public final class ProxyNetwork implements Network {
  private static final int CHUNK_BYTES = 16 * 1024;
  private static final int QUEUED_CHUNK_LIMIT = 64;

  private final PeerAddresses addresses;
  private volatile long oneWayDelayNanos;
  private final double nanosPerByte;
  private final AtomicLongArray uplinkIdleNanos;
  private final AtomicLongArray downlinkIdleNanos;
  private final LongAdder sentBytes = new LongAdder();
  private final Set<Closeable> openSockets = ConcurrentHashMap.newKeySet();
  private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
  private volatile @Nullable Partition partition;

  /** Data and its delivery time; no bytes mark the end of the stream. */
  private record Chunk(byte[] bytes, long deliveryNanos) {}

  /** Starts the proxies. {@code megabitsPerSecond} limits each peer each way; 0 is unlimited. */
  public ProxyNetwork(
      PeerAddresses addresses, int peerCount, Duration roundTrip, double megabitsPerSecond)
      throws IOException {
    this.addresses = addresses;
    oneWayDelayNanos = roundTrip.toNanos() / 2;
    nanosPerByte = megabitsPerSecond > 0 ? 8000 / megabitsPerSecond : 0;
    long[] startNanos = new long[peerCount];
    Arrays.fill(startNanos, System.nanoTime());
    uplinkIdleNanos = new AtomicLongArray(startNanos);
    downlinkIdleNanos = new AtomicLongArray(startNanos);
    for (int peer : Partition.listRange(0, peerCount)) {
      ServerSocket server = new ServerSocket();
      openSockets.add(server);
      server.bind(addresses.getProxyAddress(peer), 1024);
      executor.execute(() -> acceptConnections(server, peer));
    }
  }

  /** Changes the delay of the data that is sent from now on. */
  public void setRoundTrip(Duration roundTrip) {
    oneWayDelayNanos = roundTrip.toNanos() / 2;
  }

  /** Closes every connection at each {@code interval} from now on, with the data in flight. */
  public void resetConnectionsEvery(Duration interval) {
    executor.execute(
        () -> {
          try {
            while (true) {
              Thread.sleep(interval);
              for (Closeable socket : openSockets) {
                if (socket instanceof Socket) {
                  socket.close();
                }
              }
            }
          } catch (IOException | InterruptedException e) {
            // The network is closing.
          }
        });
  }

  private void acceptConnections(ServerSocket server, int target) {
    try {
      while (true) {
        Socket client = server.accept();
        executor.execute(() -> new Connection(client, target).relay());
      }
    } catch (IOException e) {
      if (!server.isClosed()) {
        throw new UncheckedIOException("the proxy of peer " + target + " failed", e);
      }
    }
  }

  /** Queues {@code byteCount} bytes on a link; returns when their transmission ends. */
  private long reserveLink(AtomicLongArray idleNanos, int peer, int byteCount) {
    long nowNanos = System.nanoTime();
    long durationNanos = (long) (byteCount * nanosPerByte);
    return idleNanos.updateAndGet(peer, idle -> Math.max(idle, nowNanos) + durationNanos);
  }

  private final class Connection {
    private final Socket client;
    private final int source;
    private final int target;
    private final CountDownLatch runningDirections = new CountDownLatch(2);
    private volatile boolean silenced;

    Connection(Socket client, int target) {
      this.client = client;
      this.target = target;
      int peer = PeerAddresses.findPeer(client.getInetAddress());
      source = peer >= 0 && peer < uplinkIdleNanos.length() ? peer : target;
    }

    void relay() {
      Socket upstream = new Socket();
      openSockets.add(client);
      openSockets.add(upstream);
      try (client;
          upstream) {
        if (checkSilenced()) {
          client.getInputStream().transferTo(OutputStream.nullOutputStream());
          return;
        }
        // The round trip of the TCP handshake, which the proxy has already answered.
        TimeUnit.NANOSECONDS.sleep(2 * oneWayDelayNanos);
        // A source outside the peers' subnet keeps kernel rules from applying a second time.
        upstream.bind(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0));
        upstream.connect(addresses.getListenAddress(target));
        client.setTcpNoDelay(true);
        upstream.setTcpNoDelay(true);
        startDirection(client, upstream, source, target);
        startDirection(upstream, client, target, source);
        runningDirections.await();
      } catch (IOException | InterruptedException e) {
        // The target is down or the network is closing; the client sees its connection close.
      } finally {
        openSockets.remove(client);
        openSockets.remove(upstream);
      }
    }

    private boolean checkSilenced() {
      Partition current = partition;
      if (current != null && !current.getSideOf(source).contains(target)) {
        silenced = true;
      }
      return silenced;
    }

    private void startDirection(Socket input, Socket output, int sender, int receiver) {
      BlockingQueue<Chunk> queue = new ArrayBlockingQueue<>(QUEUED_CHUNK_LIMIT);
      executor.execute(() -> readChunks(input, queue, sender, receiver));
      executor.execute(() -> writeChunks(queue, output));
    }

    private void readChunks(Socket input, BlockingQueue<Chunk> queue, int sender, int receiver) {
      byte[] buffer = new byte[CHUNK_BYTES];
      try {
        int count;
        do {
          count = readOrEnd(input, buffer);
          sentBytes.add(count);
          long transmittedNanos =
              Math.max(
                  reserveLink(uplinkIdleNanos, sender, count),
                  reserveLink(downlinkIdleNanos, receiver, count));
          queue.put(new Chunk(Arrays.copyOf(buffer, count), transmittedNanos + oneWayDelayNanos));
          // Bytes that wait for the link stay in the sender's socket, as back pressure.
          TimeUnit.NANOSECONDS.sleep(transmittedNanos - System.nanoTime() - 1_000_000);
        } while (count > 0);
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
      }
    }

    private void writeChunks(BlockingQueue<Chunk> queue, Socket output) {
      try {
        Chunk chunk;
        do {
          chunk = queue.take();
          TimeUnit.NANOSECONDS.sleep(chunk.deliveryNanos() - System.nanoTime());
          if (!checkSilenced()) {
            writeOrDiscard(output, chunk.bytes());
          }
        } while (chunk.bytes().length > 0);
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
      } finally {
        runningDirections.countDown();
      }
    }
  }

  /** Returns the count of bytes read, or 0 once the stream has ended or was reset. */
  private static int readOrEnd(Socket input, byte[] buffer) {
    try {
      return Math.max(0, input.getInputStream().read(buffer));
    } catch (IOException e) {
      return 0;
    }
  }

  private static void writeOrDiscard(Socket output, byte[] bytes) {
    try {
      if (bytes.length == 0) {
        output.shutdownOutput();
      } else {
        output.getOutputStream().write(bytes);
      }
    } catch (IOException e) {
      // The receiver has closed; the opposite direction reports that to the sender.
    }
  }

  @Override
  public void applyPartition(Partition partition) {
    this.partition = partition;
  }

  @Override
  public long healPartition() {
    long startNanos = System.nanoTime();
    partition = null;
    return startNanos;
  }

  @Override
  public OptionalLong countSentBytes() {
    return OptionalLong.of(sentBytes.sum());
  }

  @Override
  public void close() throws IOException {
    for (Closeable socket : openSockets) {
      socket.close();
    }
    executor.shutdownNow();
  }
}
