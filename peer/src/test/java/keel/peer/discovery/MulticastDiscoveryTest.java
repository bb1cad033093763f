package keel.peer.discovery;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Runs discovery in two new network namespaces that only a veth pair joins. */
class MulticastDiscoveryTest {
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(60);

  private final List<Process> processes = new ArrayList<>();
  private final Set<String> outputLines = ConcurrentHashMap.newKeySet();

  @AfterEach
  void stopProcesses() {
    processes.forEach(Process::destroyForcibly);
  }

  @Test
  void findsOnlyPeersOfTheSameManualAndFollowsAddressChanges() throws Exception {
    assumeTrue(canCreateNamespace(), "needs Linux, iproute2 and the privilege to unshare");
    long first = startNamespace("1,0.0.0.0,7001", "1,127.0.0.1,7002", "2,0.0.0.0,7003");
    long second = startNamespace("1,0.0.0.0,7004");

    // The interfaces appear after the start, as when a laptop joins a Wi-Fi network.
    runIp(first, "link add name lan type veth peer name lan netns " + second);
    runIp(first, "address add 10.9.0.1/24 dev lan");
    runIp(second, "address add 10.9.0.2/24 dev lan");
    runIp(first, "link set lan up");
    runIp(second, "link set lan up");
    waitForLine("7001 found 10.9.0.2:7004");
    waitForLine("7004 found 10.9.0.1:7001");

    runIp(second, "address delete 10.9.0.2/24 dev lan");
    runIp(second, "address add 10.9.0.3/24 dev lan");
    waitForLine("7001 found 10.9.0.3:7004");

    assertThat(outputLines).noneMatch(line -> line.contains("7002") || line.contains("7003"));
  }

  @Test
  void addressChangeIsReportedAndTheLanAddressPrecedesVirtualOnes() throws Exception {
    assumeTrue(canCreateNamespace(), "needs Linux, iproute2 and the privilege to unshare");
    long process = startNamespace();
    runIp(process, "link add name docker0 type veth peer name lan");
    runIp(process, "link add name virbr0 type veth peer name vboxnet0");
    int subnet = 0;
    for (String name : List.of("docker0", "virbr0", "lan", "vboxnet0")) {
      runIp(process, "address add 10.9." + subnet++ + ".1/24 dev " + name);
    }
    for (String name : List.of("virbr0", "vboxnet0", "docker0", "lan")) {
      runIp(process, "link set " + name + " up");
    }
    waitForLine("invites to 10.9.2.1:1");
  }

  private static boolean canCreateNamespace() throws InterruptedException {
    try {
      String command = "unshare --net nsenter --version && unshare --net ip link add type veth";
      return new ProcessBuilder("sh", "-c", command).start().waitFor() == 0;
    } catch (IOException e) {
      return false;
    }
  }

  /** Returns the id of a process in a new namespace, which ends with that process. */
  private long startNamespace(String... arguments) throws Exception {
    String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    String classPath = System.getProperty("java.class.path");
    List<String> command =
        new ArrayList<>(
            List.of(
                "unshare",
                "--net",
                "sh",
                "-c",
                "ip link set lo up && exec \"$@\"",
                "sh",
                java,
                "-cp",
                classPath));
    command.add(DiscoveryProcess.class.getName());
    command.addAll(List.of(arguments));
    Process process =
        new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.INHERIT).start();
    processes.add(process);
    Thread.startVirtualThread(
        () -> {
          try {
            for (String line; (line = process.inputReader().readLine()) != null; ) {
              outputLines.add(line);
            }
          } catch (IOException e) {
            outputLines.add(e.toString());
          }
        });
    waitForLine("started");
    outputLines.remove("started");
    return process.pid();
  }

  private static void runIp(long processId, String arguments) throws Exception {
    String command = "nsenter --net --target " + processId + " ip " + arguments;
    Process process = new ProcessBuilder(command.split(" ", -1)).redirectErrorStream(true).start();
    String output = process.inputReader().readAllAsString();
    assertThat(process.waitFor()).as("%s: %s", command, output).isZero();
  }

  private void waitForLine(String expected) throws InterruptedException {
    long deadline = System.nanoTime() + TIMEOUT_NANOS;
    while (!outputLines.contains(expected) && System.nanoTime() < deadline) {
      Thread.sleep(20);
    }
    assertThat(outputLines).contains(expected);
  }
}
