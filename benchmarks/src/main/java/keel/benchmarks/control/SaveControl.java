package keel.benchmarks.control;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.locks.LockSupport;

/**
 * The floor of a save: a one-byte request over loopback TCP, a write, {@code fdatasync} and a
 * reply. Requests follow a schedule, are timed from their scheduled moment, and share a sync if
 * they have queued.
 *
 * <p>The arguments are a directory, the saves a second, the seconds, the bytes of each write, and
 * {@code overwrite} for a preallocated file or {@code append}.
 */
public final class SaveControl {
  private static final int PREALLOCATED_BYTES = 4 << 20;
  private static final int MAX_GROUP_SIZE = 4096;

  private SaveControl() {}

  public static void main(String[] arguments) throws Exception {
    Path path = Path.of(arguments[0], "save-control-" + ProcessHandle.current().pid());
    double rate = Double.parseDouble(arguments[1]);
    long[] latencies = new long[(int) (rate * Double.parseDouble(arguments[2]))];
    int recordBytes = Integer.parseInt(arguments[3]);
    boolean isAppend = arguments[4].equals("append");
    SocketPair sockets = SocketPair.open();
    try (FileChannel file = FileChannel.open(path, CREATE_NEW, WRITE, DELETE_ON_CLOSE);
        ExecutorService threads = Executors.newCachedThreadPool();
        SocketChannel client = sockets.client()) {
      // In pages, as the log does: one large write would make each later sync write a large folio.
      while (!isAppend && file.size() < PREALLOCATED_BYTES + recordBytes) {
        file.write(ByteBuffer.allocate(16 << 10));
      }
      file.force(true);
      long startNanos = System.nanoTime();
      Future<?> server =
          threads.submit(() -> serveSaves(sockets.server(), file, recordBytes, isAppend));
      Future<?> sender =
          threads.submit(() -> sendRequests(client, startNanos, rate, latencies.length));
      ByteBuffer reply = ByteBuffer.allocateDirect(1);
      for (int index = 0; index < latencies.length && client.read(reply.clear()) > 0; index++) {
        latencies[index] = System.nanoTime() - computeDueNanos(startNanos, rate, index);
      }
      client.shutdownOutput();
      server.get();
      sender.get();
    }
    Arrays.sort(latencies);
    System.out.printf(
        "save p50 %.2f ms, p99 %.2f ms, max %.2f ms, count %d%n",
        latencies[latencies.length / 2] / 1e6,
        latencies[(int) (latencies.length * 0.99)] / 1e6,
        latencies[latencies.length - 1] / 1e6,
        latencies.length);
  }

  private static long computeDueNanos(long startNanos, double rate, int index) {
    return startNanos + (long) ((index + 1) * 1e9 / rate);
  }

  private static Void sendRequests(SocketChannel socket, long startNanos, double rate, int count)
      throws IOException {
    ByteBuffer request = ByteBuffer.allocateDirect(1);
    for (int index = 0; index < count; index++) {
      long dueNanos = computeDueNanos(startNanos, rate, index);
      while (dueNanos - System.nanoTime() > 0) {
        LockSupport.parkNanos(dueNanos - System.nanoTime());
      }
      socket.write(request.clear());
    }
    return null;
  }

  private static Void serveSaves(
      SocketChannel socket, FileChannel file, int recordBytes, boolean isAppend)
      throws IOException {
    ByteBuffer requests = ByteBuffer.allocateDirect(MAX_GROUP_SIZE);
    ByteBuffer record = ByteBuffer.allocateDirect(recordBytes);
    try (socket) {
      for (long position = 0; socket.read(requests.clear()) > 0; position += recordBytes) {
        file.write(record.clear(), isAppend ? position : position % PREALLOCATED_BYTES);
        file.force(false);
        socket.write(requests.flip());
      }
    }
    return null;
  }
}
