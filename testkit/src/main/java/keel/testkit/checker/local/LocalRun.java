package keel.testkit.checker.local;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import keel.testkit.checker.history.FaultSchedule;
import keel.testkit.checker.history.History;
import keel.testkit.checker.record.Recorder;
import keel.testkit.network.KernelNetwork;
import keel.testkit.network.PeerAddresses;
import keel.testkit.network.ProxyNetwork;
import keel.testkit.network.SiteTopology;
import keel.testkit.process.Launcher;
import keel.testkit.workload.ManualGenerator;
import org.jspecify.annotations.Nullable;

/**
 * One recording on this machine.
 *
 * @param releasedLauncher if given, the peers start with it and are upgraded before the first round
 * @param usesKernelNetwork whether this process has a private network namespace to filter packets
 *     in
 * @param topology if given, divides the peers into sites; requires {@code usesKernelNetwork}
 * @param faultMillis the mean duration of a round's faults
 */
public record LocalRun(
    Launcher launcher,
    @Nullable Launcher releasedLauncher,
    int peerCount,
    int nodeCount,
    int roundCount,
    long faultMillis,
    boolean usesKernelNetwork,
    @Nullable SiteTopology topology,
    Recorder.Settings settings) {
  /** Runs the peers with their data and logs in {@code directory}, and returns the history. */
  public History recordHistory(Path directory) throws IOException, InterruptedException {
    Path manual = directory.resolve("manual.jsonl");
    ManualGenerator.writeManual(
        settings.seed(), nodeCount, ManualGenerator.Shape.ORDINARY, Files.newOutputStream(manual));
    // Below the ephemeral range, and random so that concurrent runs do not collide.
    PeerAddresses addresses =
        new PeerAddresses(ThreadLocalRandom.current().nextInt(10_000, 30_000));
    FaultSchedule schedule = new FaultSchedule(List.of());
    try (KernelNetwork kernel = usesKernelNetwork ? new KernelNetwork(0) : null;
        ProxyNetwork proxy = new ProxyNetwork(addresses, peerCount, Duration.ZERO, 0);
        LocalPeers peers =
            new LocalPeers(
                Objects.requireNonNullElse(releasedLauncher, launcher),
                directory,
                addresses,
                peerCount,
                topology == null)) {
      Runtime.getRuntime().addShutdownHook(new Thread(peers::close));
      if (kernel != null) {
        kernel.exemptLocalPort(peers.getHttpPort());
      }
      SiteFaults siteFaults =
          topology == null
              ? null
              : new SiteFaults(
                  Objects.requireNonNull(kernel), topology, peerCount, settings.seed());
      peers.startPeers(manual);
      FaultInjector injector =
          new FaultInjector(
              peers, proxy, kernel, siteFaults, schedule, settings.seed(), faultMillis);
      try (Recorder recorder =
          new Recorder(peers.listHttpAddresses(), peers.getToken(), schedule, settings)) {
        if (siteFaults != null) {
          siteFaults.resetLinks();
        }
        recorder.startLoad();
        for (int round = releasedLauncher == null ? 1 : 0; round <= roundCount; round++) {
          if (round == 1) {
            recorder.startPublishingLoad();
          }
          long healMillis = round == 0 ? injector.upgradePeers(launcher) : injector.runRound(round);
          History.Heal heal = recorder.recordHeal(healMillis, round < roundCount);
          if (heal.peersByDigest().size() != 1 || !heal.errors().isEmpty()) {
            break;
          }
        }
        return recorder.finishHistory();
      }
    }
  }
}
