package keel.peer;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.security.SecureRandom;
import java.time.InstantSource;
import java.util.SplittableRandom;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import keel.peer.http.Exchange;
import keel.replication.Scheduler;
import keel.storage.StorageEnvironment;

/**
 * The threads of one peer. The event loop owns the document, replication, links and HTTP. Streamed
 * replies have their own workers, so that a slow client cannot delay a save, a checkpoint or
 * another peer's catch-up. Idle workers end.
 */
final class PeerThreads implements Scheduler {
  /** Also on two cores, a merge must not queue behind a checkpoint and an upload. */
  private static final int STORAGE_WORKER_COUNT =
      Math.clamp(Runtime.getRuntime().availableProcessors(), 4, 8);

  private static final int BLOB_WORKER_COUNT = 4;
  private static final int REQUEST_WORKER_COUNT = 4;
  private static final int MERGE_WORKER_COUNT = 2;
  private static final int STREAM_WORKER_COUNT = 16;
  private static final int MAX_QUEUED_REQUEST_COUNT = 256;
  private static final int IDLE_SECONDS = 10;
  private static final int SHUTDOWN_TIMEOUT_SECONDS = 10;

  private final EventLoopGroup group =
      new MultiThreadIoEventLoopGroup(
          1,
          new DefaultThreadFactory("keel-owner", Thread.NORM_PRIORITY),
          NioIoHandler.newFactory());
  private final EventLoop eventLoop = group.next();
  private final ThreadPoolExecutor sync = createPool("keel-sync", 1, new LinkedBlockingQueue<>());
  private final ThreadPoolExecutor storageWorker =
      createPool("keel-storage", STORAGE_WORKER_COUNT, new LinkedBlockingQueue<>());
  private final ThreadPoolExecutor blobWorker =
      createPool("keel-blob", BLOB_WORKER_COUNT, new LinkedBlockingQueue<>());
  private final ThreadPoolExecutor requestWorker =
      createPool(
          "keel-request", REQUEST_WORKER_COUNT, new ArrayBlockingQueue<>(MAX_QUEUED_REQUEST_COUNT));
  private final ThreadPoolExecutor readWorker =
      createPool(
          "keel-read", REQUEST_WORKER_COUNT, new ArrayBlockingQueue<>(MAX_QUEUED_REQUEST_COUNT));

  /** Its queue has at most one task for each text that a request waits for. */
  private final ThreadPoolExecutor mergeWorker =
      createPool("keel-merge", MERGE_WORKER_COUNT, new LinkedBlockingQueue<>());

  private final ThreadPoolExecutor streamWorker =
      createPool(
          "keel-stream", STREAM_WORKER_COUNT, new ArrayBlockingQueue<>(MAX_QUEUED_REQUEST_COUNT));
  private final StorageEnvironment storageEnvironment =
      new StorageEnvironment(
          this::executeUnlessStopped,
          sync,
          storageWorker,
          InstantSource.system(),
          new SplittableRandom(new SecureRandom().nextLong()));

  PeerThreads() {
    StallTracer.startIfEnabled(eventLoop);
  }

  EventLoop getEventLoop() {
    return eventLoop;
  }

  /** Reads have workers of their own, so that no edit queues behind them. */
  Executor getRequestWorker() {
    return task -> (task instanceof Exchange.ReadStep ? readWorker : requestWorker).execute(task);
  }

  Executor getMergeWorker() {
    return mergeWorker;
  }

  Executor getBlobWorker() {
    return blobWorker;
  }

  Executor getStreamWorker() {
    return streamWorker;
  }

  StorageEnvironment getStorageEnvironment() {
    return storageEnvironment;
  }

  @Override
  public void execute(Runnable task) {
    eventLoop.execute(task);
  }

  /** The loop polls its sockets before it runs the scheduled tasks that have become due. */
  @Override
  @SuppressWarnings("FutureReturnValueIgnored") // The task logs its own failure.
  public void schedule(Runnable task, long delayMillis) {
    eventLoop.schedule(() -> runLogged(task), delayMillis, TimeUnit.MILLISECONDS);
  }

  @Override
  public long getNanoTime() {
    return System.nanoTime();
  }

  @Override
  public long getWallClockMillis() {
    return System.currentTimeMillis();
  }

  /** Closes the remaining connections and ends the threads. Not callable on one of them. */
  void stopThreads() {
    // No interrupt: it would close any file channel that a worker is reading.
    requestWorker.shutdown();
    readWorker.shutdown();
    mergeWorker.shutdown();
    streamWorker.shutdown();
    group.shutdownGracefully(0, SHUTDOWN_TIMEOUT_SECONDS, TimeUnit.SECONDS).awaitUninterruptibly();
    sync.shutdown();
    blobWorker.shutdown();
    storageWorker.shutdown();
    try {
      storageWorker.awaitTermination(SHUTDOWN_TIMEOUT_SECONDS, TimeUnit.SECONDS);
      blobWorker.awaitTermination(SHUTDOWN_TIMEOUT_SECONDS, TimeUnit.SECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  /** A worker may finish after the loop has stopped, when nothing waits for its result. */
  private void executeUnlessStopped(Runnable task) {
    try {
      eventLoop.execute(task);
    } catch (RejectedExecutionException e) {
      if (!eventLoop.isShutdown()) {
        throw e;
      }
    }
  }

  /** A scheduled task's exception would otherwise stay in a future that nobody reads. */
  private static void runLogged(Runnable task) {
    try {
      task.run();
    } catch (RuntimeException | Error e) {
      Peer.getLogger().log(System.Logger.Level.ERROR, "a scheduled task failed", e);
    }
  }

  private static ThreadPoolExecutor createPool(
      String name, int threadCount, BlockingQueue<Runnable> queue) {
    ThreadPoolExecutor pool =
        new ThreadPoolExecutor(
            threadCount,
            threadCount,
            IDLE_SECONDS,
            TimeUnit.SECONDS,
            queue,
            new DefaultThreadFactory(name, true));
    pool.allowCoreThreadTimeOut(true);
    return pool;
  }
}
