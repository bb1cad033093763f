package keel.benchmarks.driver;

import com.fasterxml.jackson.databind.JsonNode;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import keel.testkit.network.Partition;
import keel.testkit.process.Endpoint;
import keel.testkit.process.Json;
import keel.testkit.process.PeerClient;
import keel.testkit.process.Polling;
import keel.testkit.workload.Operations;
import keel.testkit.workload.PlannedEdit;

/** HTTP access to a fixed list of peers, local or remote, by index. Thread-safe. */
final class Cluster implements AutoCloseable {
  /** Keeps the connections of all peers within the usual limit on open files. */
  private static final int EDIT_CONNECTION_BUDGET = 8000;

  private static final int MAX_EDIT_CONNECTION_COUNT = 128;

  private final EventLoopGroup eventLoops;
  private final HttpClient exportClient =
      HttpClient.newBuilder()
          .version(HttpClient.Version.HTTP_1_1)
          .proxy(HttpClient.Builder.NO_PROXY)
          .build();
  private final List<AsyncPeerClient> clients = new ArrayList<>();

  Cluster(List<Endpoint> endpoints) {
    int threadCount = Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, 4);
    eventLoops =
        new MultiThreadIoEventLoopGroup(
            threadCount, new DefaultThreadFactory("client", true), NioIoHandler.newFactory());
    int sharedLimit =
        Math.clamp(EDIT_CONNECTION_BUDGET / endpoints.size(), 8, MAX_EDIT_CONNECTION_COUNT);
    for (Endpoint endpoint : endpoints) {
      // The last peer is the laptop, which alone saves a quarter of a backlog.
      boolean isLast = clients.size() == endpoints.size() - 1;
      int connectionLimit = isLast ? MAX_EDIT_CONNECTION_COUNT : sharedLimit;
      clients.add(new AsyncPeerClient(eventLoops.next(), endpoint, connectionLimit));
    }
  }

  /** Reads files in which each line is the content of an endpoint.json, or {@code URL TOKEN}. */
  static List<Endpoint> readEndpoints(List<Path> files) throws IOException {
    List<Endpoint> endpoints = new ArrayList<>();
    for (Path file : files) {
      String content = Files.readString(file).replace("\uFEFF", "").strip();
      if (content.startsWith("{")) {
        for (JsonNode json :
            Json.MAPPER.readerFor(JsonNode.class).<JsonNode>readValues(content).readAll()) {
          String http = json.required("http").asText();
          endpoints.add(new Endpoint(0, http, "", json.required("token").asText(), ""));
        }
        continue;
      }
      for (String line : content.lines().filter(text -> !text.isBlank()).toList()) {
        String[] fields = line.strip().split("\\s+", -1);
        if (fields.length != 2 || !fields[0].matches("http://[^/]+:\\d+/?")) {
          throw new IOException(
              file + ": entry " + (endpoints.size() + 1) + " is not \"http://HOST:PORT TOKEN\"");
        }
        endpoints.add(new Endpoint(0, URI.create(fields[0]).getAuthority(), "", fields[1], ""));
      }
    }
    if (endpoints.isEmpty()) {
      throw new IOException("no endpoint in " + files);
    }
    return endpoints;
  }

  int getPeerCount() {
    return clients.size();
  }

  List<Integer> listPeers() {
    return Partition.listRange(0, clients.size());
  }

  AsyncPeerClient getClient(int peer) {
    return clients.get(peer);
  }

  JsonNode getStatus(int peer) throws Exception {
    return Tasks.awaitResult(getClient(peer).getStatus());
  }

  /** Waits until the boolean {@code field} of the peer's status is true. */
  void awaitStatus(int peer, String field) throws IOException, InterruptedException {
    PeerClient client = new PeerClient(getClient(peer).getEndpoint());
    Polling.waitUntil(
        "peer " + peer + " reports " + field,
        Duration.ofMinutes(30),
        () -> client.getStatus().required(field).asBoolean());
  }

  void setOnline(int peer, boolean isOnline) throws IOException, InterruptedException {
    new PeerClient(getClient(peer).getEndpoint()).setOnline(isOnline);
  }

  /** Saves an edit that is valid in every state, and returns its id. */
  String saveMarker(int peer) throws Exception {
    String operation = Operations.formatSetAttribute("root", "marker", Integer.toString(peer));
    String request = new PlannedEdit(peer, operation).formatRequest();
    return Tasks.awaitResult(getClient(peer).postEdit(request))
        .requireJson()
        .required("edit")
        .asText();
  }

  /** Opens the JSON Lines export; waits while a peer that has just joined lacks the memory area. */
  InputStream openExport(int peer, String scope) throws IOException, InterruptedException {
    return openStream(peer, "/export?format=jsonl&scope=" + scope);
  }

  /** Opens the body of {@code GET path}; repeats the request while its status is 503. */
  InputStream openStream(int peer, String path) throws IOException, InterruptedException {
    PeerClient client = new PeerClient(getClient(peer).getEndpoint());
    long startNanos = System.nanoTime();
    while (true) {
      HttpResponse<InputStream> response =
          exportClient.send(client.createRequest(path).build(), BodyHandlers.ofInputStream());
      if (response.statusCode() == 200) {
        return response.body();
      }
      try (InputStream body = response.body()) {
        String message = new String(body.readAllBytes(), StandardCharsets.UTF_8);
        if (response.statusCode() != 503
            || System.nanoTime() - startNanos > Polling.DEFAULT_TIMEOUT.toNanos()) {
          throw new IOException(
              "%s of peer %d: HTTP status %d: %s"
                  .formatted(path, peer, response.statusCode(), message));
        }
      }
      Thread.sleep(100);
    }
  }

  @Override
  public void close() {
    exportClient.shutdownNow();
    eventLoops.shutdownGracefully(0, 5, TimeUnit.SECONDS).syncUninterruptibly();
  }
}
