package keel.peer.link;

import static keel.peer.link.TestPeer.TIMEOUT_MILLIS;
import static keel.peer.link.TestPeer.takeNext;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.handler.ssl.SslProvider;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.logging.Logger;
import java.util.logging.SimpleFormatter;
import java.util.logging.StreamHandler;
import keel.replication.Link;
import keel.replication.PeerAddress;
import keel.storage.StorageException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NettyTransportTest {
  private static final UUID MANUAL_ID = new UUID(1, 2);
  private static final AccessPolicy POLICY = AccessPolicy.of(MANUAL_ID, createSecret(1));
  private static final byte[] FRAME = {1, 2, 3};

  @TempDir Path directory;
  private final List<TestPeer> peers = new ArrayList<>();

  @AfterEach
  void closePeers() {
    peers.forEach(TestPeer::close);
  }

  @ParameterizedTest
  @CsvSource({"OPENSSL,OPENSSL", "OPENSSL,JDK", "JDK,OPENSSL", "JDK,JDK"})
  void framesOfEverySizeArriveInOrderInBothDirections(
      SslProvider clientProvider, SslProvider serverProvider) throws Exception {
    TestPeer client = startPeer("client", POLICY, clientProvider);
    TestPeer server = startPeer("server", POLICY, serverProvider);
    Link outbound = client.connect(server.address);
    assertThat(takeNext(client.openedLinks)).isSameAs(outbound);
    Link inbound = takeNext(server.openedLinks);
    assertThat(inbound.getRemoteHost()).isEqualTo("127.0.0.1");

    Random random = new Random(1);
    int[] sizes = {0, 1, 16_371, 5, 16_384, Link.MAX_FRAME_BYTES, 0, 70_000};
    byte[][] batch = new byte[sizes.length][];
    for (int index = 0; index < sizes.length; index++) {
      batch[index] = new byte[sizes[index]];
      random.nextBytes(batch[index]);
    }
    client.sendFrames(outbound, batch);
    server.sendFrames(inbound, batch);
    for (byte[] expected : batch) {
      assertThat(takeNext(server.frames)).isEqualTo(expected);
      assertThat(takeNext(client.frames)).isEqualTo(expected);
    }
    client.run(outbound::close);
    assertThat(takeNext(server.closedLinks)).isSameAs(inbound);
  }

  @Test
  void closedTransportRefusesTheDeviceKeyAsClosed() throws Exception {
    TestPeer peer = startPeer("peer", POLICY);

    peer.run(peer.transport::close);

    assertThatThrownBy(peer.transport::loadDeviceKey)
        .isInstanceOfSatisfying(
            StorageException.class,
            failure -> assertThat(failure.getCode()).isEqualTo(StorageException.Code.CLOSED));
  }

  @Test
  void stalledReceiverMakesTheLinkUnwritableUntilItResumes() throws Exception {
    TestPeer client = startPeer("client", POLICY);
    TestPeer server = startPeer("server", POLICY);
    Link link = openLink(client, server);
    Semaphore resume = new Semaphore(0);
    server.group.execute(resume::acquireUninterruptibly);
    int frameCount = 0;
    try {
      for (; client.call(link::isWritable) && frameCount < 2_000; frameCount++) {
        client.sendFrames(link, new byte[64 << 10]);
      }
      assertThat(frameCount).isLessThan(2_000);
    } finally {
      resume.release();
    }
    assertThat(takeNext(client.writableLinks)).isSameAs(link);
    for (int index = 0; index < frameCount; index++) {
      assertThat(takeNext(server.frames)).hasSize(64 << 10);
    }
  }

  @Test
  void linkToAStalledReceiverClosesItsSocketWithoutAWarning() throws Exception {
    TestPeer client = startPeer("client", POLICY);
    TestPeer server = startPeer("server", POLICY);
    NettyLink link = (NettyLink) openLink(client, server);
    ByteArrayOutputStream log = new ByteArrayOutputStream();
    StreamHandler logHandler = new StreamHandler(log, new SimpleFormatter());
    Logger.getLogger("").addHandler(logHandler);
    Semaphore resume = new Semaphore(0);
    server.group.execute(resume::acquireUninterruptibly);
    try {
      for (int frameCount = 0; frameCount < 64; frameCount++) {
        client.sendFrames(link, new byte[Link.MAX_FRAME_BYTES]);
      }
      assertThat(client.call(link::isWritable)).isFalse();

      client.run(link::close);

      assertThat(link.getChannel().closeFuture().await(TIMEOUT_MILLIS)).isTrue();
    } finally {
      resume.release();
      Logger.getLogger("").removeHandler(logHandler);
      logHandler.close();
    }
    assertThat(log.toString(StandardCharsets.UTF_8)).isEmpty();
  }

  @Test
  void wrongSecretAndOtherManualGetDistinctErrorsAndNoLink() throws Exception {
    TestPeer server = startPeer("server", POLICY);
    TestPeer wrongSecret = startPeer("secret", AccessPolicy.of(MANUAL_ID, createSecret(2)));
    TestPeer otherManual = startPeer("manual", AccessPolicy.of(new UUID(3, 4), createSecret(1)));
    wrongSecret.sendFrames(wrongSecret.connect(server.address), FRAME);
    otherManual.sendFrames(otherManual.connect(server.address), FRAME);
    assertRefused(wrongSecret, server.address + ": the peers have different secrets");
    assertRefused(otherManual, server.address + ": the peers hold different manuals");
    for (TestPeer peer : peers) {
      assertThat(peer.openedLinks).isEmpty();
      assertThat(peer.frames).isEmpty();
    }
  }

  @Test
  void oneStaleAddressDoesNotFailAJoin() throws Exception {
    TestPeer stranger = startPeer("stranger", AccessPolicy.of(new UUID(3, 4), createSecret(2)));
    TestPeer member = startPeer("member", POLICY);
    TestPeer joiner = startPeer("joiner", POLICY);
    Link refused = joiner.connect(stranger.address);
    joiner.connect(member.address);
    assertThat(takeNext(joiner.closedLinks)).isSameAs(refused);
    member.sendFrames(takeNext(member.openedLinks), FRAME);
    joiner.transport.getFirstAdmission().get(TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
  }

  @Test
  void addressOfAnotherServiceGetsAClearError() throws Exception {
    TestPeer joiner = startPeer("joiner", POLICY);
    try (ServerSocket service = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      service.setSoTimeout(TIMEOUT_MILLIS);
      joiner.connect(new PeerAddress("localhost", service.getLocalPort()));
      try (Socket socket = service.accept()) {
        socket.getOutputStream().write(encodeAscii("HTTP/1.1 400 Bad Request\r\n\r\n"));
        assertRefused(joiner, "not a Keel peer");
      }
    }
  }

  @Test
  void plaintextClientIsDisconnected() throws Exception {
    TestPeer server = startPeer("server", POLICY);
    try (Socket socket = new Socket(server.address.host(), server.address.port())) {
      socket.setSoTimeout(TIMEOUT_MILLIS);
      socket.getOutputStream().write(encodeAscii("GET / HTTP/1.1\r\n\r\n"));
      assertThat(socket.getInputStream().readAllBytes()).hasSizeLessThan(16);
    }
    assertThat(server.openedLinks).isEmpty();
    assertThat(server.closedLinks).isEmpty();
  }

  @Test
  void idleConnectionsBeyondTheLimitDoNotLockOutAMember() throws Exception {
    TestPeer server = startPeer("server", POLICY);
    TestPeer client = startPeer("client", POLICY);
    List<Socket> sockets = new ArrayList<>();
    try {
      for (int count = 0; count < HandshakeLimiter.MAX_HANDSHAKES + 10; count++) {
        sockets.add(new Socket(server.address.host(), server.address.port()));
      }
      long deadline = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(TIMEOUT_MILLIS);
      Link opened = null;
      while (opened == null && System.nanoTime() < deadline) {
        client.connect(server.address);
        opened = server.openedLinks.poll(200, TimeUnit.MILLISECONDS);
      }
      assertThat(opened).isNotNull();
    } finally {
      for (Socket socket : sockets) {
        socket.close();
      }
    }
  }

  @Test
  void offlinePeerClosesAndRefusesLinksUntilItIsOnline() throws Exception {
    TestPeer client = startPeer("client", POLICY);
    TestPeer server = startPeer("server", POLICY);
    Link link = openLink(client, server);
    server.run(() -> server.transport.setOnline(false));
    assertThat(takeNext(client.closedLinks)).isSameAs(link);
    assertThat(takeNext(server.closedLinks)).isNotNull();
    assertThat(client.connect(server.address)).isSameAs(takeNext(client.closedLinks));
    assertThat(server.connect(client.address)).isSameAs(takeNext(server.closedLinks));
    assertThat(client.openedLinks).isEmpty();
    server.run(() -> server.transport.setOnline(true));
    openLink(client, server);
  }

  @Test
  void attemptOnAClosedPortFails() throws Exception {
    TestPeer client = startPeer("client", POLICY);
    try (Socket unconnected = new Socket()) {
      unconnected.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
      Link link = client.connect(new PeerAddress("127.0.0.1", unconnected.getLocalPort()));
      assertThat(takeNext(client.closedLinks)).isSameAs(link);
    }
  }

  @Test
  void portInUseIsNamed() throws Exception {
    TestPeer first = startPeer("first", POLICY);
    try (NettyTransport second = new NettyTransport(first.group.next(), directory, POLICY)) {
      assertThatThrownBy(
              () ->
                  second.bind(
                      new InetSocketAddress(
                          InetAddress.getLoopbackAddress(), first.address.port())))
          .isInstanceOf(BindException.class)
          .hasMessageContaining("cannot listen on localhost:" + first.address.port());
    }
  }

  @Test
  void revocationExcludesTheLostDeviceAndKeepsAnOfflineMember() throws Exception {
    DeviceId lostId = DeviceKey.loadOrCreate(directory.resolve("lost"), _ -> {}).getId();
    DeviceId offlineId = DeviceKey.loadOrCreate(directory.resolve("offline"), _ -> {}).getId();
    TestPeer server = startPeer("server", POLICY);
    TestPeer lost = startPeer("lost", POLICY);
    Link lostLink = openLink(lost, server);

    AccessPolicy revised =
        AccessPolicy.of(
            MANUAL_ID,
            createSecret(2),
            List.of(createSecret(1)),
            Set.of(offlineId),
            Set.of(lostId));
    server.run(() -> server.transport.setAccessPolicy(revised));
    assertThat(takeNext(lost.closedLinks)).isSameAs(lostLink);
    TestPeer newIdentity = startPeer("new-identity", POLICY);
    newIdentity.sendFrames(newIdentity.connect(server.address), FRAME);
    assertThat(lost.connect(server.address)).isSameAs(takeNext(lost.closedLinks));
    assertRefused(lost, "revoked");
    assertRefused(newIdentity, "get a new invitation");
    assertThat(server.openedLinks).isEmpty();
    assertThat(server.frames).isEmpty();

    TestPeer offline = startPeer("offline", POLICY);
    offline.sendFrames(openLink(offline, server), FRAME);
    assertThat(takeNext(server.frames)).isEqualTo(FRAME);
    openLink(startPeer("invited", AccessPolicy.of(MANUAL_ID, createSecret(2))), server);
  }

  private TestPeer startPeer(String name, AccessPolicy policy) throws IOException {
    return startPeer(name, policy, TlsContext.selectProvider());
  }

  private TestPeer startPeer(String name, AccessPolicy policy, SslProvider provider)
      throws IOException {
    peers.add(new TestPeer(directory.resolve(name), policy, provider, "127.0.0.1"));
    return peers.getLast();
  }

  private static Link openLink(TestPeer client, TestPeer server) throws InterruptedException {
    Link link = client.connect(server.address);
    assertThat(takeNext(client.openedLinks)).isSameAs(link);
    takeNext(server.openedLinks);
    return link;
  }

  private static void assertRefused(TestPeer peer, String expectedMessage) {
    assertThatThrownBy(
            () -> peer.transport.getFirstAdmission().get(TIMEOUT_MILLIS, TimeUnit.MILLISECONDS))
        .hasCauseInstanceOf(IOException.class)
        .hasMessageContaining(expectedMessage);
  }

  private static byte[] encodeAscii(String text) {
    return text.getBytes(StandardCharsets.US_ASCII);
  }

  private static byte[] createSecret(int value) {
    byte[] secret = new byte[32];
    Arrays.fill(secret, (byte) value);
    return secret;
  }
}
