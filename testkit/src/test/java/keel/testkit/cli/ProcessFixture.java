package keel.testkit.cli;

import java.nio.file.Path;
import java.util.stream.Stream;
import keel.testkit.network.PeerAddresses;
import keel.testkit.process.PeerProcess;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** Gives each test a {@link Workspace} with one manual, and kills its peers afterwards. */
abstract class ProcessFixture {
  @TempDir Path directory;
  Workspace workspace;

  /** The data directory of the manual. */
  Path data;

  @BeforeEach
  void createManual() throws Exception {
    workspace = new Workspace(directory);
    data = workspace.createManual("first");
  }

  @AfterEach
  void killPeers() {
    workspace.close();
  }

  static String[] listProxyOptions(PeerAddresses addresses, int peer) {
    String host = PeerAddresses.getHost(peer) + ":";
    return new String[] {
      "--listen",
      host + addresses.listenPort(),
      "--advertise",
      host + addresses.getProxyAddress(peer).getPort()
    };
  }

  /** Joins the manual of the peer that runs on {@link #data}, in a new directory {@code name}. */
  PeerProcess joinPeer(String name, String... options) throws Exception {
    Stream<String> joinOptions = Stream.of("--join", Workspace.queryPeer("invite", data).strip());
    return workspace.startPeer(
        directory.resolve(name),
        Stream.concat(joinOptions, Stream.of(options)).toArray(String[]::new));
  }
}
