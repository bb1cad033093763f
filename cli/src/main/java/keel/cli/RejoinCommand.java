package keel.cli;

import java.io.IOException;
import java.util.concurrent.Callable;
import keel.peer.Manuals;
import keel.peer.access.Device;
import keel.peer.link.Exclusion;
import keel.peer.past.StateReader;
import keel.storage.directory.DataDirectory;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;

@Command(
    name = "rejoin",
    description = {
      "Replace a stopped peer's copy of the manual by that of another peer.",
      "It is the remedy for a divergence alarm. The next `keel serve` waits for another peer, fetches the manual, and reapplies the edits that only this device has. The old files are kept."
    })
final class RejoinCommand implements Callable<Integer> {
  @Mixin DataOption data;

  @Override
  public Integer call() throws IOException {
    DataDirectory directory = new DataDirectory(data.directory);
    if (directory.readManifest() != null
        && Manuals.listDevices(data.directory).stream()
            .noneMatch(
                device ->
                    device.status() == Device.Status.MEMBER
                        || device.status() == Device.Status.LINKED)) {
      throw new IOException(data.directory + " knows no other peer to fetch the manual from");
    }
    Exclusion exclusion = Manuals.readExclusion(data.directory);
    if (exclusion != null) {
      throw new IOException(
          data.directory
              + (exclusion == Exclusion.REVOKED ? " has been revoked" : " needs a new invitation")
              + ", so no member would send it the manual");
    }
    directory.prepareRejoin(StateReader.createReadOnly(data.directory)::discardStates);
    System.out.println(
        "Run `keel serve` on " + data.directory + " while another peer is reachable.");
    return ExitCode.OK;
  }
}
