package keel.testkit.network;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.OutputStream;
import java.net.Inet4Address;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Runs the programs that configure the kernel's packet filter. */
final class Nftables {
  private Nftables() {}

  /** Applies {@code script} as one transaction. */
  static void applyScript(String script) throws IOException, InterruptedException {
    finishCommand(startScript(), script);
  }

  /**
   * Returns the fields {@code bytes} and {@code packets} of a counter in the IPv4 {@code table}.
   */
  static JsonNode readCounter(String table, String name) throws IOException, InterruptedException {
    String json = runCommand(List.of("nft", "-j", "list", "counter", "ip", table, name), "");
    return new ObjectMapper().readTree(json).findPath("counter");
  }

  /** Returns the byte counter of each element of {@code set}, in the IPv4 {@code table}. */
  static Map<String, Long> readSetCounters(String table, String set)
      throws IOException, InterruptedException {
    String json = runCommand(List.of("nft", "-j", "list", "set", "ip", table, set), "");
    Map<String, Long> bytesByElement = new HashMap<>();
    for (JsonNode element : new ObjectMapper().readTree(json).findParents("val")) {
      bytesByElement.put(element.get("val").asText(), element.at("/counter/bytes").asLong());
    }
    return bytesByElement;
  }

  static String formatSet(List<Inet4Address> hosts) {
    return hosts.stream().map(Inet4Address::getHostAddress).collect(joining(",", "{", "}"));
  }

  /** Starts nft ahead of time, so that {@link #finishCommand} applies a script with less delay. */
  static Process startScript() throws IOException {
    return startCommand(List.of("nft", "-f", "-"));
  }

  /** Returns the output of {@code command}; throws if its exit status is not zero. */
  static String runCommand(List<String> command, String input)
      throws IOException, InterruptedException {
    return finishCommand(startCommand(command), input);
  }

  private static Process startCommand(List<String> command) throws IOException {
    return new ProcessBuilder(command).redirectErrorStream(true).start();
  }

  static String finishCommand(Process process, String input)
      throws IOException, InterruptedException {
    try (OutputStream stream = process.getOutputStream()) {
      stream.write(input.getBytes(UTF_8));
    }
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    int exitStatus = process.waitFor();
    if (exitStatus != 0) {
      throw new IOException(
          "a network command exited with status " + exitStatus + ": " + output.strip());
    }
    return output;
  }
}
