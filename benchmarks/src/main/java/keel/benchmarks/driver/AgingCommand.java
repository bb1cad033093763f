package keel.benchmarks.driver;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import keel.testkit.process.Json;
import keel.testkit.process.Launcher;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/**
 * Compares a manual that has a long history with a new import of the same visible nodes and text.
 * Both get the same work, alternately. Single-threaded.
 */
@Command(
    name = "aging",
    description = "Compares join, restart and memory of a manual with those of a new import of it.",
    showDefaultValues = true)
final class AgingCommand implements Callable<Integer> {
  @Parameters(paramLabel = "DIR", description = "A stopped peer's data, which is not changed.")
  Path agedDirectory = Path.of("");

  @Option(names = "--repeats", description = "Rounds on each manual.")
  int repeatCount = 5;

  @Option(names = "--keel", description = "The bin/keel to measure; by default this checkout's.")
  Path keelScript = Path.of(System.getProperty("keel.bench.script", "bin/keel"));

  @Override
  public Integer call() throws Exception {
    Launcher launcher = Launcher.ofScript(keelScript);
    Path directory = Files.createTempDirectory("keel-bench");
    try {
      Path imported = importManual(launcher, directory);
      int port = 10_000 + (int) (ProcessHandle.current().pid() % 5_000) * 4;
      try (AgingSubject fresh = new AgingSubject(launcher, directory.resolve("fresh"), port);
          AgingSubject aged = new AgingSubject(launcher, directory.resolve("aged"), port + 2)) {
        fresh.startCopies(imported);
        aged.startCopies(agedDirectory);
        for (int round = 0; round < repeatCount; round++) {
          for (AgingSubject subject : List.of(fresh, aged)) {
            subject.measureRound();
          }
        }
        for (int round = 0; round < repeatCount; round++) {
          for (AgingSubject subject : List.of(fresh, aged)) {
            subject.measureBulkLoad();
          }
        }
        System.out.print(Report.formatText(compareSamples(fresh, aged), ""));
        ObjectNode verification = Json.MAPPER.createObjectNode();
        verification.set("freshVerification", fresh.verifyExports());
        verification.set("agedVerification", aged.verifyExports());
        System.out.print(Report.formatText(verification, ""));
      }
    } finally {
      LocalPeers.deleteRecursively(directory);
    }
    return 0;
  }

  private Path importManual(Launcher launcher, Path directory)
      throws IOException, InterruptedException {
    Path manual = directory.resolve("manual.jsonl");
    Path imported = directory.resolve("imported");
    Files.writeString(
        manual, launcher.runCommand("export", "--data", agedDirectory).requireSuccess());
    launcher.runCommand("init", "--data", imported, "--import", manual).requireSuccess();
    return imported;
  }

  private static ObjectNode compareSamples(AgingSubject fresh, AgingSubject aged) {
    ObjectNode results = Json.MAPPER.createObjectNode();
    for (String name : fresh.samples.keySet()) {
      ObjectNode freshSummary = Report.summarize(fresh.getSamples(name));
      ObjectNode agedSummary = Report.summarize(aged.getSamples(name));
      double factor =
          agedSummary.required("median").asDouble() / freshSummary.required("median").asDouble();
      results
          .putObject(name)
          .put("fresh", freshSummary.required("median").asDouble())
          .put("freshWorst", freshSummary.required("worst").asDouble())
          .put("aged", agedSummary.required("median").asDouble())
          .put("agedWorst", agedSummary.required("worst").asDouble())
          .put("factor", Report.roundValue(factor));
    }
    return results;
  }
}
