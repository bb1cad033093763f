package keel.benchmarks.driver;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import keel.benchmarks.driver.UsageMeter.PeerUsage;
import keel.benchmarks.driver.UsageMeter.Usage;
import keel.testkit.network.Sites;
import keel.testkit.process.Json;
import org.jspecify.annotations.Nullable;

/** The figures of one scenario. Owned by the scenario's thread, except {@link #getPhase()}. */
final class Report {
  private final UsageMeter meter;
  private final int editingPeerCount;
  private final @Nullable Sites sites;
  private final Map<String, Phase> phases = new LinkedHashMap<>();
  private final Map<String, List<Double>> samples = new LinkedHashMap<>();
  private final ObjectNode values = Json.MAPPER.createObjectNode();
  private volatile Phase phase = new Phase();
  private final List<Interval> intervals = new ArrayList<>();
  private Phase meteredPhase = phase;
  private Reading phaseStart;

  private record Reading(long nanos, Duration driverCpu, CompletableFuture<Usage> usage) {}

  private record Interval(Phase phase, Reading start, Reading end) {}

  /** Peers from the index {@code editingPeerCount} on get no live load. */
  Report(UsageMeter meter, int editingPeerCount, @Nullable Sites sites)
      throws IOException, InterruptedException {
    this.meter = meter;
    this.sites = sites;
    this.editingPeerCount = editingPeerCount;
    phaseStart = takeReading();
  }

  Phase getPhase() {
    return phase;
  }

  Phase getPhase(String name) {
    return phases.computeIfAbsent(name, _ -> new Phase());
  }

  /** Attributes edits and resource use to the phase {@code name} from now on. */
  void beginPhase(String name) throws IOException, InterruptedException {
    switchPhase(getPhase(name));
  }

  /** Stops attributing resource use, for example before exports are checked. */
  void endPhase() throws IOException, InterruptedException {
    switchPhase(new Phase());
  }

  /**
   * Attributes resource use, but not yet edits, to the phase {@code name}. The {@link #beginPhase}
   * that follows then sends the peers no request.
   */
  void beginMetering(String name) throws IOException, InterruptedException {
    switchMeteredPhase(getPhase(name));
  }

  /** Also attributes the resource use of the current phase so far to the phase {@code name}. */
  void copyUsageToPhase(String name) throws IOException, InterruptedException {
    intervals.add(new Interval(getPhase(name), phaseStart, takeReading()));
  }

  private void switchPhase(Phase next) throws IOException, InterruptedException {
    phase = next;
    if (!next.equals(meteredPhase)) {
      switchMeteredPhase(next);
    }
  }

  private void switchMeteredPhase(Phase next) throws IOException, InterruptedException {
    Reading end = takeReading();
    intervals.add(new Interval(meteredPhase, phaseStart, end));
    meteredPhase = next;
    phaseStart = end;
  }

  private Reading takeReading() throws IOException, InterruptedException {
    return new Reading(
        System.nanoTime(),
        ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO),
        meter.readUsage(false));
  }

  private void attributeUsage(Interval interval) {
    Usage start = interval.start().usage().join();
    Usage end = interval.end().usage().join();
    double seconds = (interval.end().nanos() - interval.start().nanos()) / 1e9;
    Phase target = interval.phase();
    target.addInterval(
        seconds,
        interval.end().driverCpu().minus(interval.start().driverCpu()).toNanos() / 1e9,
        end.networkBytes() - start.networkBytes());
    if (start.siteTraffic() != null && end.siteTraffic() != null) {
      target.addSiteTraffic(seconds, end.siteTraffic().subtract(start.siteTraffic()));
    }
    end.peers()
        .forEach(
            (peer, after) -> {
              PeerUsage before = start.peers().get(peer);
              // A peer that was down or has restarted has no interval to measure.
              if (before != null && before.cpuNanos() <= after.cpuNanos()) {
                target.addPeerInterval(
                    seconds,
                    (after.cpuNanos() - before.cpuNanos()) / 1e9,
                    after.sentBytes() - before.sentBytes(),
                    peer >= editingPeerCount);
              }
            });
  }

  /** Adds one repetition of a figure, and prints it as progress. */
  void addSample(String name, double value) {
    addDetail(name, value);
    System.err.println("  " + name + " " + roundValue(value));
  }

  /** Adds one repetition of a figure without printing it. */
  void addDetail(String name, double value) {
    samples.computeIfAbsent(name, _ -> new ArrayList<>()).add(roundValue(value));
  }

  /** Adds one to the counter {@code name}, and prints {@code cause} as progress. */
  void countEvent(String name, String cause) {
    values.put(name, values.path(name).asInt() + 1);
    System.err.println("  " + name + ": " + cause);
  }

  void putValue(String name, Object value) {
    values.set(name, Json.MAPPER.valueToTree(value));
  }

  /** Records the median and the largest memory use among the peers. */
  void recordMemory() throws IOException, InterruptedException {
    Collection<PeerUsage> peers = meter.readUsage(true).join().peers().values();
    for (UsageMeter.MemoryField field : UsageMeter.MEMORY_FIELDS) {
      List<Double> megabytes =
          peers.stream()
              .map(peer -> peer.memoryMegabytes().get(field.reportName()))
              .filter(Objects::nonNull)
              .toList();
      if (!megabytes.isEmpty()) {
        values.set(field.reportName(), summarize(megabytes));
      }
    }
  }

  /** Waits for the outstanding readings of resource use, so that {@link #toJson} has them all. */
  void awaitUsage() {
    intervals.forEach(this::attributeUsage);
    intervals.clear();
  }

  /** Returns the figures so far, without waiting for any peer. */
  ObjectNode toJson() {
    ObjectNode json = Json.MAPPER.createObjectNode();
    samples.forEach(
        (name, list) -> json.set(name, summarize(list).set("all", Json.MAPPER.valueToTree(list))));
    json.setAll(values);
    ObjectNode phasesJson = json.putObject("phases");
    phases.forEach((name, entry) -> phasesJson.set(name, entry.toJson(sites)));
    return json;
  }

  static ObjectNode summarize(List<Double> values) {
    ObjectNode json = Json.MAPPER.createObjectNode();
    List<Double> sorted = values.stream().sorted().toList();
    if (!sorted.isEmpty()) {
      double median = (sorted.get((sorted.size() - 1) / 2) + sorted.get(sorted.size() / 2)) / 2;
      json.put("median", roundValue(median)).put("worst", roundValue(sorted.getLast()));
    }
    return json;
  }

  static double roundValue(double value) {
    return Math.round(value * 100) / 100.0;
  }

  /** Formats {@code json} as indented text, with an object that holds no other on one line. */
  static String formatText(JsonNode json, String indent) {
    StringBuilder text = new StringBuilder();
    for (Map.Entry<String, JsonNode> field : json.properties()) {
      JsonNode value = field.getValue();
      text.append(indent).append(field.getKey()).append(':');
      if (value.isObject() && value.valueStream().anyMatch(JsonNode::isObject)) {
        text.append('\n').append(formatText(value, indent + "  "));
        continue;
      } else if (value.isObject()) {
        value.forEachEntry((name, entry) -> text.append("  " + name + " " + entry));
      } else {
        text.append(' ').append(value.isTextual() ? value.asText() : value.toString());
      }
      text.append('\n');
    }
    return text.toString();
  }
}
