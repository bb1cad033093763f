package keel.peer.http;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.handler.codec.http.HttpMethod;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import keel.core.Id;
import keel.core.MergeLimitException;
import keel.core.ReadCancelledException;
import keel.core.WorkScope;
import keel.core.document.Document;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A costly request delays no other, and a read ends with its connection. */
class LongRequestTest {
  private static final int TIMEOUT_SECONDS = 60;

  private final EventLoopGroup group =
      new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
  private final ExecutorService worker = Executors.newSingleThreadExecutor();
  private final Router router = new Router();
  private final BlockingQueue<CompletableFuture<Void>> merges = new LinkedBlockingQueue<>();
  private final AtomicBoolean isMergeShared = new AtomicBoolean();
  private final AtomicLong maxStepWork = new AtomicLong();

  /** Yields the end of the suspension of remote edits. */
  private final CompletableFuture<CompletableFuture<?>> suspension = new CompletableFuture<>();

  private InetSocketAddress address;

  @AfterEach
  void stopThreads() {
    worker.shutdownNow();
    group.shutdownGracefully(0, 0, SECONDS).awaitUninterruptibly();
  }

  @Test
  void readEndsWhenItsClientLeaves() throws Exception {
    CompletableFuture<Void> started = new CompletableFuture<>();
    CompletableFuture<Void> cancelled = new CompletableFuture<>();
    Handler read =
        _ -> {
          started.complete(null);
          try {
            while (!Thread.interrupted()) {
              WorkScope.checkCancellation();
              Thread.onSpinWait();
            }
          } catch (ReadCancelledException e) {
            cancelled.complete(null);
            throw e;
          }
        };
    router.addPublicRoute(HttpMethod.GET, "/read", exchange -> exchange.runStepOn(worker, read));
    startServer();

    try (Socket _ = sendRequest("GET", "/read")) {
      started.get(TIMEOUT_SECONDS, SECONDS);
      assertThat(cancelled).isNotDone();
    }

    assertThat(cancelled).succeedsWithin(TIMEOUT_SECONDS, SECONDS);
  }

  @ParameterizedTest
  @ValueSource(strings = {"GET", "POST"})
  void otherRequestsGoOnDuringACostlyMerge(String method) throws Exception {
    startServer();
    try (Socket costly = sendRequest(method, "/costly")) {
      CompletableFuture<Void> merge = merges.poll(TIMEOUT_SECONDS, SECONDS);
      try (Socket other = sendRequest("POST", "/other")) {
        assertThat(readReply(other)).startsWith("HTTP/1.1 200");
      }
      assertThat(costly.getInputStream().available()).isZero();

      isMergeShared.set(true);
      merge.complete(null);

      assertThat(readReply(costly)).startsWith("HTTP/1.1 200");
      assertThat(merges).isEmpty();
    }
  }

  /** A remote edit invalidates each merge that ends before the suspension. */
  @ParameterizedTest
  @ValueSource(strings = {"GET", "POST"})
  void textThatKeepsChangingIsNotMergedOnTheEventLoop(String method) throws Exception {
    startServer();
    try (Socket costly = sendRequest(method, "/costly")) {
      CompletableFuture<Void> merge = merges.poll(TIMEOUT_SECONDS, SECONDS);
      while (!suspension.isDone()) {
        merge.complete(null);
        merge = merges.poll(TIMEOUT_SECONDS, SECONDS);
      }
      try (Socket other = sendRequest("POST", "/other")) {
        assertThat(readReply(other)).startsWith("HTTP/1.1 200");
      }
      assertThat(suspension.get()).isNotDone();

      isMergeShared.set(true);
      merge.complete(null);

      assertThat(readReply(costly)).startsWith("HTTP/1.1 200");
      assertThat(suspension.get()).succeedsWithin(TIMEOUT_SECONDS, SECONDS);
      assertThat(maxStepWork).hasValue(0);
    }
  }

  @Test
  void mergeThatCannotBeSharedIsStillAnswered() throws Exception {
    startServer();
    try (Socket costly = sendRequest("POST", "/costly")) {
      for (int attempt = 0; attempt < 4; attempt++) {
        merges.poll(TIMEOUT_SECONDS, SECONDS).complete(null);
      }
      assertThat(readReply(costly)).startsWith("HTTP/1.1 200");
      assertThat(suspension.get()).succeedsWithin(TIMEOUT_SECONDS, SECONDS);
    }
  }

  private void readCostlyText(Exchange exchange) {
    try {
      WorkScope.addMergeWork(isMergeShared.get() ? 0 : Document.MERGE_WORK_LIMIT + 1);
    } catch (MergeLimitException _) {
      throw new MergeLimitException(new Id(2, 1));
    }
    maxStepWork.accumulateAndGet(WorkScope.getMergeWork(), Math::max);
    exchange.sendJson(_ -> {});
  }

  private void startServer() {
    router.setMergeOffloader(
        new MergeOffloader() {
          @Override
          public CompletableFuture<?> mergeText(Id node) {
            CompletableFuture<Void> merge = new CompletableFuture<>();
            merges.add(merge);
            return merge;
          }

          @Override
          public CompletableFuture<?> suspendRemoteEdits(CompletableFuture<?> end) {
            suspension.complete(end);
            return CompletableFuture.completedFuture(null);
          }
        });
    router.addPublicRoute(HttpMethod.GET, "/costly", this::readCostlyText);
    router.addPublicRoute(
        HttpMethod.POST, "/costly", exchange -> exchange.runRepeatableStep(this::readCostlyText));
    router.addPublicRoute(HttpMethod.POST, "/other", exchange -> exchange.sendJson(_ -> {}));
    InetSocketAddress loopback = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    address =
        (InetSocketAddress)
            HttpServer.bindServer(group.next(), loopback, new AccessGuard("t", Set.of()), router)
                .syncUninterruptibly()
                .channel()
                .localAddress();
  }

  private Socket sendRequest(String method, String path) throws IOException {
    Socket socket = new Socket(address.getAddress(), address.getPort());
    socket.setSoTimeout(1000 * TIMEOUT_SECONDS);
    String request = method + " " + path + " HTTP/1.1\r\nHost: localhost\r\nConnection: close";
    socket.getOutputStream().write((request + "\r\n\r\n").getBytes(US_ASCII));
    return socket;
  }

  private static String readReply(Socket socket) throws IOException {
    return new String(socket.getInputStream().readAllBytes(), US_ASCII);
  }
}
