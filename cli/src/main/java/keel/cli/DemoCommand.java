package keel.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import keel.peer.Endpoint;
import keel.peer.Manuals;
import keel.peer.access.AdminKey;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "demo",
    description = {
      "Run a few local peers on a sample manual and print their editor URLs.",
      "The peers use loopback only and never multicast."
    })
final class DemoCommand implements Callable<Integer> {
  private static final String KEY_FILE_NAME = "admin.key";

  @Spec CommandSpec command;

  @Option(
      names = "--peers",
      paramLabel = "N",
      description = "The number of peers. Default: ${DEFAULT-VALUE}.")
  int peerCount = 3;

  @Option(
      names = "--data",
      paramLabel = "DIR",
      description = "Keep the peers' data in DIR. Default: a temporary directory, deleted on exit.")
  @Nullable Path persistentDirectory;

  @Override
  public Integer call() throws IOException, InterruptedException {
    ClusterCommand.checkPeerCount(command, peerCount);
    Path directory =
        persistentDirectory == null ? Files.createTempDirectory("keel-demo") : persistentDirectory;
    ClusterLayout layout = ClusterLayout.onLoopback(directory, peerCount);
    try (LocalCluster cluster = new LocalCluster(layout, List.of())) {
      Runtime.getRuntime()
          .addShutdownHook(new Thread(() -> stopDemo(cluster, directory), "keel-shutdown"));
      if (cluster.findPeerWithManual() < 0) {
        AdminKey key = AdminKey.generate();
        Files.createDirectories(directory);
        AdminKeyOutput.createPrivateFile(directory.resolve(KEY_FILE_NAME));
        AdminKeyOutput.writeKey(directory.resolve(KEY_FILE_NAME), key);
        Manuals.createManual(layout.getDataDirectory(0), SampleManual.readManual(), key);
      }
      printInstructions(directory, cluster.startPeers(null));
      cluster.awaitTermination();
    }
    return ExitCode.OK;
  }

  private void printInstructions(Path directory, List<Endpoint> endpoints) throws IOException {
    Path keyFile = directory.resolve(KEY_FILE_NAME);
    // The tour adds its sample people with that key.
    String guide =
        "&guide"
            + (Files.exists(keyFile)
                ? "=" + PeerQuery.encodeValue(Files.readString(keyFile).strip())
                : "");
    System.out.println("Each of these peers holds its own copy of a ferry's maintenance manual:");
    System.out.println();
    for (int index = 0; index < endpoints.size(); index++) {
      String url = endpoints.get(index).editorUrl() + (index == 0 ? guide : "");
      System.out.println("  peer-" + index + "  " + url);
    }
    System.out.println();
    System.out.println("Open the first link in a browser; it starts a short guided tour.");
    System.out.println("With the administrator key, their data is in " + directory + ".");
    System.out.println(
        persistentDirectory == null
            ? "Ctrl-C stops the peers and deletes the data; --data DIR keeps it."
            : "Ctrl-C stops the peers.");
  }

  private void stopDemo(LocalCluster cluster, Path directory) {
    cluster.close();
    if (persistentDirectory == null) {
      try {
        deleteRecursively(directory);
      } catch (IOException e) {
        Failures.reportFailure(e);
      }
    }
  }

  private static void deleteRecursively(Path directory) throws IOException {
    try (var paths = Files.walk(directory)) {
      for (Path path : paths.toList().reversed()) {
        Files.delete(path);
      }
    }
  }
}
