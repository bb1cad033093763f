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
import keel.formats.json.JsonReader;
import keel.peer.Endpoint;
import keel.peer.Manuals;
import keel.peer.Peer;
import keel.peer.PeerOptions;
import org.jspecify.annotations.Nullable;

/**
 * The workload from which the build records the JVM's ahead-of-time cache: two peers on loopback
 * join, edit apart, merge and restart. Classes that it does not load still work, but load from the
 * jars. See journal/jvm-start.md.
 */
final class TrainingRun {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final int SECTION_COUNT = 200;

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
    Path firstData = directory.resolve("first");
    Path secondData = directory.resolve("second");
    Manuals.createManual(firstData, SampleManual.readManual());
    try (Peer first = startPeer(firstData, null)) {
      String invitation;
      try (InputStream body = sendRequest(first.getEndpoint(), "GET", "/invitation", null)) {
        invitation = PeerQuery.readStringField(body, "invitation");
      }
      try (Peer second = startPeer(secondData, invitation)) {
        mergeEdits(first.getEndpoint(), second.getEndpoint());
      }
      try (Peer second = startPeer(secondData, invitation)) {
        mergeEdits(second.getEndpoint(), first.getEndpoint());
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

  /** Edits the same sections on both peers while they are apart, then merges. */
  private static void mergeEdits(Endpoint online, Endpoint offline) throws IOException {
    List<List<String>> sections = insertSections(online, offline);
    sendRequest(offline, "PUT", "/network", "{\"online\":false}").close();
    String onlineEditId = editSections(online, sections);
    String offlineEditId = editSections(offline, sections.reversed());
    sendRequest(offline, "PUT", "/network", "{\"online\":true}").close();
    awaitEdit(offline, onlineEditId);
    awaitEdit(online, offlineEditId);
    for (String path :
        List.of("/nodes/root", "/memory", "/conflicts", "/pages/root", "/search?q=pump+oil")) {
      sendRequest(online, "GET", path, null).close();
    }
  }

  /** Makes live traffic in both directions, and returns the node ids of each new section. */
  private static List<List<String>> insertSections(Endpoint first, Endpoint second)
      throws IOException {
    List<List<String>> sections = new ArrayList<>();
    for (int index = 0; index < SECTION_COUNT; index++) {
      sections.add(readCreatedIds(postEdit(index % 2 == 0 ? first : second, INSERT_OPERATION)));
    }
    awaitEdit(second, saveEdit(first, INSERT_OPERATION));
    awaitEdit(first, saveEdit(second, INSERT_OPERATION));
    return sections;
  }

  /** Returns the id of the last edit. Two opposite orders of {@code sections} make cycles. */
  private static String editSections(Endpoint endpoint, List<List<String>> sections)
      throws IOException {
    String editId = "";
    for (int index = 0; index < sections.size(); index++) {
      List<String> nodeIds = sections.get(index);
      for (String operation : OPERATIONS) {
        editId = saveEdit(endpoint, operation.formatted(nodeIds.toArray()));
      }
      if (index % 2 == 1) {
        String parentId = sections.get(index - 1).getFirst();
        editId =
            saveEdit(
                endpoint,
                "{\"op\":\"move\",\"node\":\"%s\",\"parent\":\"%s\"}"
                    .formatted(nodeIds.getFirst(), parentId));
      }
    }
    return editId;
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
      connection.setRequestProperty("Idempotency-Key", Long.toString(System.nanoTime()));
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
