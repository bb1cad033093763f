package keel.benchmarks.driver;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import keel.testkit.network.Network;
import keel.testkit.network.PeerAddresses;
import keel.testkit.network.ProxyNetwork;
import keel.testkit.process.Json;
import keel.testkit.process.Launcher;
import keel.testkit.workload.ManualGenerator;
import keel.testkit.workload.ManualGenerator.Shape;
import keel.testkit.workload.Operations;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RunCommandTest {
  @Test
  @EnabledOnOs(OS.LINUX)
  void realPeersConvergeAfterPartitionsAndCrashes(@TempDir Path directory) throws Exception {
    Path jsonFile = directory.resolve("results.json");
    String options =
        "run source-crash move-storm crashes deaths export --seconds 1 --export-count 1 --peers 3 --nodes 3000 --heals 1 --scale 0.01 --rate 100"
            + " --bulk-rate 800 --hold-seconds 0.5 --warmup-seconds 0 --heal-limit-seconds 120";
    List<String> arguments = new ArrayList<>(List.of(options.split(" ", -1)));
    arguments.add("--keel=" + Launcher.findCheckout().resolve("bin/keel"));
    arguments.add("--data=" + directory.resolve("data"));
    arguments.add("--json=" + jsonFile);

    int exitStatus = BenchMain.createCommandLine().execute(arguments.toArray(String[]::new));

    JsonNode results = Json.MAPPER.readTree(jsonFile.toFile());
    assertThat(results.required("failures")).isEmpty();
    assertThat(exitStatus).isZero();
    assertThat(results.at("/source-crash/phases/backlog/acknowledgedEdits").asInt())
        .isGreaterThanOrEqualTo(800);
    assertThat(results.at("/crashes/healToIdenticalMs/all")).hasSize(1);
    assertThat(results.at("/export/exports").asInt()).isGreaterThanOrEqualTo(3);
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void detectsAnEditThatWasLostWithItsDisk(@TempDir Path directory) throws Exception {
    Path manual = directory.resolve("manual.jsonl");
    ManualGenerator.writeManual(1, 1000, Shape.ORDINARY, Files.newOutputStream(manual));
    Launcher launcher = Launcher.ofScript(Launcher.findCheckout().resolve("bin/keel"));
    PeerAddresses addresses =
        new PeerAddresses(10_000 + (int) (ProcessHandle.current().pid() % 10_000) * 2);
    try (Network network = new ProxyNetwork(addresses, 2, Duration.ZERO, 0);
        LocalPeers peers = new LocalPeers(launcher, "", directory, addresses, true);
        Cluster cluster = new Cluster(peers.startPeers(manual, 2))) {
      Testbed testbed = new Testbed(cluster, network, null, null, peers, new ScenarioOptions());
      cluster.setOnline(1, false);
      testbed.saveEdit(1, Operations.formatRelabel("root", "lost"));
      String editId = testbed.ledger.listEdits(1).getFirst();
      testbed.replaceWithJoiner(1, 0);

      assertThatThrownBy(testbed::verifyCluster)
          .hasMessageContaining("does not show acknowledged edit " + editId);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "run nonsense, expected one of",
    "run usual --peers 1, at least 2 peers",
    "run trace, requires --trace",
    "run laptop --peers 4 --offline-peers 4, --offline-peers=4",
    "run site-split, requires --network two_sites",
    "run usual --network five_sites --peers 4, at least 5 peers",
    "run usual --sites 4 --peers 4, --sites requires --endpoints",
    "run usual --loss-percent 2, requires a network namespace"
  })
  void rejectsBadArgumentsBeforeStartingPeers(String arguments, String expectedMessage) {
    StringWriter errors = new StringWriter();
    int exitStatus =
        BenchMain.createCommandLine()
            .setErr(new PrintWriter(errors, true))
            .execute(arguments.split(" ", -1));
    assertThat(exitStatus).isNotZero();
    assertThat(errors.toString()).contains(expectedMessage);
  }
}
