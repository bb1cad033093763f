package keel.cli;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.HttpURLConnection;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import keel.formats.json.JsonReader;
import keel.peer.Endpoint;
import keel.peer.Manuals;
import keel.peer.Peer;
import keel.peer.PeerOptions;
import keel.storage.CompositionPolicy;
import org.jspecify.annotations.Nullable;

/**
 * The workload from which the build records the JVM's ahead-of-time cache: peers on loopback join,
 * edit apart, merge and restart. Classes that it does not load still work, but load from the jars,
 * and methods that it does not run are compiled with the slow profiling code. See
 * journal/jvm-start.md and journal/jvm-profiles.md.
 */
final class TrainingRun {
  private static final Duration TIMEOUT = Duration.ofMinutes(5);
  private static final int SECTION_COUNT = 40;
  private static final int CLIENT_COUNT = 16;

  /** Edits that span less time are sent as they are, and not as a composition. */
  private static final Duration BACKLOG_DURATION =
      Duration.ofMillis(CompositionPolicy.DEFAULT.minBacklogMillis());

  private static final List<String> READ_PATHS =
      List.of(
          "/nodes/root",
          "/memory",
          "/conflicts/count?exact=true",
          "/conflicts?limit=20",
          "/pages/root",
          "/search?q=pump+oil",
          "/version",
          "/status");

  /** Operations on a section (1), its first paragraph (2) and its last paragraph (3). */
  private static final List<String> OPERATIONS =
      List.of(
          """
          {"op":"text","node":"%2$s","offset":3,"delete":2,"insert":"55"},
          {"op":"text","node":"%2$s","offset":5,"insert":"0 or"},
          {"op":"text","node":"%3$s","offset":0,"delete":1,"insert":"Up t"}""",
          """
          {"op":"relabel","node":"%1$s","label":"Pumps"},
          {"op":"setAttribute","node":"%1$s","name":"status","value":"draft"},
          {"op":"addMark","node":"%2$s","from":1,"to":4,"type":"bold"}""",
          """
          {"op":"move","node":"%2$s","parent":"%1$s","after":"%3$s"},
          {"op":"removeMark","node":"%2$s","from":2,"to":3,"type":"bold"},
          {"op":"splitText","node":"%3$s","offset":5}""",
          """
          {"op":"split","node":"%1$s","at":"%2$s"}""",
          """
          {"op":"delete","node":"%1$s"}""",
          """
          {"op":"restore","node":"%1$s"}""",
          """
          {"op":"delete","node":"%3$s"}""");

  private static final String INSERT_OPERATION =
      """
      {"op":"insert","parent":"root","node":{"type":"section","children":[
        {"type":"para","text":"At 50 Nm"},{"type":"para","text":"At 20 °C"}]}}""";

  private interface IndexedTask<T> {
    T call(int index) throws IOException;
  }

  private TrainingRun() {}

  /** The only argument is an empty directory. */
  public static void main(String[] arguments) {
    Thread.ofPlatform().daemon().start(TrainingRun::haltAfterTimeout);
    try {
      runWorkload(Path.of(arguments[0]));
    } catch (IOException | InterruptedException | RuntimeException e) {
      System.exit(Failures.reportFailure(e));
    }
    System.exit(0);
  }

  private static void runWorkload(Path directory) throws IOException, InterruptedException {
    Path firstData = directory.resolve("0");
    Path secondData = directory.resolve("1");
    Manuals.createManual(firstData, SampleManual.readManual());
    try (Peer first = startPeer(firstData, null)) {
      String invitation;
      try (InputStream body = sendRequest(first.getEndpoint(), "GET", "/invitation", null)) {
        invitation = PeerQuery.readStringField(body, "invitation");
      }
      try (Peer second = startPeer(secondData, invitation);
          Peer third = startPeer(directory.resolve("2"), invitation);
          Peer fourth = startPeer(directory.resolve("3"), invitation)) {
        mergeEdits(Stream.of(first, second, third, fourth).map(Peer::getEndpoint).toList());
      }
      try (Peer second = startPeer(secondData, invitation)) {
        mergeEdits(List.of(second.getEndpoint(), first.getEndpoint()));
        runQueries(secondData);
      }
    }
    runQueries(firstData);
    Main.executeCommand("init", "--data=" + directory.resolve("empty"));
    Main.executeCommand("serve", "--data=.", "--listen=127.0.0.1:0", "--help");
  }

  private static void runQueries(Path dataDirectory) {
    for (String command : List.of("status", "invite", "export", "verify")) {
      Main.executeCommand(command, "--data=" + dataDirectory);
    }
  }

  private static Peer startPeer(Path dataDirectory, @Nullable String invitation)
      throws IOException, InterruptedException {
    InetSocketAddress freePort = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    return Peer.start(
        new PeerOptions(dataDirectory, freePort, null, freePort, invitation, List.of(), false));
  }

  /**
   * Edits the same sections on all peers while they are apart. They return one at a time, so the
   * last receives several compositions in a row.
   */
  private static void mergeEdits(List<Endpoint> peers) throws IOException, InterruptedException {
    for (Endpoint peer : peers) {
      subscribeToEvents(peer);
    }
    List<List<String>> sections =
        callInParallel(
            SECTION_COUNT, index -> insertSection(peers.get(index % peers.size()), index));
    synchronizePeers(peers);
    for (Endpoint peer : peers.subList(1, peers.size())) {
      sendRequest(peer, "PUT", "/network", "{\"online\":false}").close();
    }
    for (Endpoint peer : peers) {
      saveEdit(peer, INSERT_OPERATION);
    }
    long backlogNanos = System.nanoTime() + BACKLOG_DURATION.toNanos();
    var _ =
        callInParallel(
            SECTION_COUNT * peers.size(),
            index -> {
              int peerIndex = index % peers.size();
              return editSection(
                  peers.get(peerIndex),
                  peerIndex % 2 == 0 ? sections : sections.reversed(),
                  index / peers.size());
            });
    TimeUnit.NANOSECONDS.sleep(backlogNanos - System.nanoTime());
    for (Endpoint peer : peers) {
      saveEdit(peer, INSERT_OPERATION);
    }
    for (int index = 1; index < peers.size(); index++) {
      sendRequest(peers.get(index), "PUT", "/network", "{\"online\":true}").close();
      synchronizePeers(peers.subList(0, index + 1));
    }
    for (String path : READ_PATHS) {
      readReply(peers.getLast(), path);
    }
  }

  /** Makes the peer compute executed forms, as an open editor does, until it stops. */
  private static void subscribeToEvents(Endpoint peer) throws IOException {
    InputStream events = sendRequest(peer, "GET", "/events?intervalMillis=30", null);
    Thread.ofPlatform()
        .daemon()
        .start(
            () -> {
              try (events) {
                events.transferTo(OutputStream.nullOutputStream());
              } catch (IOException ignored) {
                // The peer has stopped.
              }
            });
  }

  /** Concurrent saves share an fsync, so a slow disk hardly lengthens the run. */
  private static <T> List<T> callInParallel(int taskCount, IndexedTask<T> task)
      throws IOException, InterruptedException {
    try (ExecutorService clients = Executors.newFixedThreadPool(CLIENT_COUNT)) {
      List<Callable<T>> calls =
          IntStream.range(0, taskCount).<Callable<T>>mapToObj(i -> () -> task.call(i)).toList();
      List<T> results = new ArrayList<>();
      for (Future<T> result : clients.invokeAll(calls)) {
        results.add(result.get());
      }
      return results;
    } catch (ExecutionException e) {
      throw new IOException("a request of the training run failed: " + e.getCause(), e);
    }
  }

  /** Makes live traffic, and returns the node ids of the new section. */
  private static List<String> insertSection(Endpoint peer, int index) throws IOException {
    List<String> nodeIds = readCreatedIds(postEdit(peer, INSERT_OPERATION));
    for (int offset = 8; offset < 10; offset++) {
      saveEdit(
          peer,
          "{\"op\":\"text\",\"node\":\"%s\",\"offset\":%d,\"insert\":\"s\",\"cursor\":\"c%d\"}"
              .formatted(nodeIds.get(1), offset, index));
    }
    readReply(peer, "/pages/" + nodeIds.getFirst());
    return nodeIds;
  }

  /** Returns the id of the last edit. Two opposite orders of {@code sections} make cycles. */
  private static String editSection(Endpoint peer, List<List<String>> sections, int index)
      throws IOException {
    List<String> nodeIds = sections.get(index);
    String editId = "";
    for (String operation : OPERATIONS) {
      editId = saveEdit(peer, operation.formatted(nodeIds.toArray()));
    }
    return index % 2 == 0
        ? editId
        : saveEdit(
            peer,
            "{\"op\":\"move\",\"node\":\"%s\",\"parent\":\"%s\"}"
                .formatted(nodeIds.getFirst(), sections.get(index - 1).getFirst()));
  }

  /** Returns once each peer shows the edits of all. */
  private static void synchronizePeers(List<Endpoint> peers) throws IOException {
    for (Endpoint author : peers) {
      String editId = saveEdit(author, INSERT_OPERATION);
      for (Endpoint reader : peers) {
        awaitEdit(reader, editId);
      }
    }
  }

  private static void readReply(Endpoint peer, String path) throws IOException {
    try (InputStream reply = sendRequest(peer, "GET", path, null)) {
      reply.transferTo(OutputStream.nullOutputStream());
    }
  }

  private static void awaitEdit(Endpoint endpoint, String editId) throws IOException {
    sendRequest(endpoint, "GET", "/edits/" + editId + "?waitMs=20000", null).close();
  }

  private static String saveEdit(Endpoint endpoint, String operation) throws IOException {
    return PeerQuery.readStringField(postEdit(endpoint, operation), "edit");
  }

  private static InputStream postEdit(Endpoint endpoint, String operation) throws IOException {
    return sendRequest(endpoint, "POST", "/edits", "{\"operations\":[" + operation + "]}");
  }

  private static List<String> readCreatedIds(InputStream reply) throws IOException {
    List<String> nodeIds = new ArrayList<>();
    try (JsonReader reader = new JsonReader(reply)) {
      reader.nextDocument();
      while (!"created".equals(reader.requireField("created", reader.nextField()))) {
        reader.skipValue();
      }
      while (reader.nextElement()) {
        nodeIds.add(reader.readString());
      }
    }
    return nodeIds;
  }

  private static InputStream sendRequest(
      Endpoint endpoint, String method, String path, @Nullable String body) throws IOException {
    HttpURLConnection connection = new VerifiedPeer(endpoint).createRequest(path);
    connection.setRequestMethod(method);
    if (body != null) {
      connection.setRequestProperty("Content-Type", "application/json");
      connection.setRequestProperty("Idempotency-Key", UUID.randomUUID().toString());
      connection.setDoOutput(true);
      try (OutputStream output = connection.getOutputStream()) {
        output.write(body.getBytes(StandardCharsets.UTF_8));
      }
    }
    return connection.getInputStream();
  }

  /** A training run that hangs must not block the build. */
  private static void haltAfterTimeout() {
    try {
      Thread.sleep(TIMEOUT);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    Runtime.getRuntime().halt(1);
  }
}
