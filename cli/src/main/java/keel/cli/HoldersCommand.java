package keel.cli;

import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Callable;
import keel.core.Id;
import keel.core.history.Releases;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "holders",
    description = {
      "List the devices that hold an edit or a release, and those that do not.",
      "The peer asks every device that it reaches. Any other counts as a holder only if it confirmed"
          + " the edit before it left. The peer must be running."
    },
    footer = "%nExample:%n  keel holders --data ~/keel \"Revision B\"")
final class HoldersCommand implements Callable<Integer> {
  @Mixin DataOption data;

  @Parameters(
      paramLabel = "EDIT|RELEASE",
      description = "The id of an edit, or the name of a release.")
  String subject;

  @Override
  public Integer call() throws IOException {
    PeerQuery.queryRunningPeer(data.directory, "/releases", this::resolveRelease);
    PeerQuery.queryRunningPeer(
        data.directory, "/edits/" + subject + "/holders", HoldersCommand::printHolders);
    return ExitCode.OK;
  }

  /** Replaces the name of a release by its id, which is that of its edit. */
  private void resolveRelease(InputStream body) throws IOException {
    JsonValues reply = new JsonValues(body);
    List<String> matches =
        reply.listElements("/items", "id").stream()
            .filter(release -> Releases.matchesName(reply.getText(release + "/name"), subject))
            .toList();
    // An unsigned release contests no signed one's name.
    List<String> named =
        matches.stream().filter(release -> !reply.isTrue(release + "/isAmbiguous")).toList();
    List<String> ids =
        (named.isEmpty() ? matches : named)
            .stream().map(release -> reply.getText(release + "/id")).toList();
    if (ids.size() > 1) {
      throw new IOException(
          "%d releases are named \"%s\"; use one of the ids %s"
              .formatted(ids.size(), subject, String.join(", ", ids)));
    }
    if (ids.isEmpty() && Id.parse(subject) == null) {
      throw new IOException("this peer has no edit or release \"" + subject + "\"");
    }
    subject = ids.isEmpty() ? subject : ids.getFirst();
  }

  private static void printHolders(InputStream body) throws IOException {
    JsonValues reply = new JsonValues(body);
    DeviceTable table = new DeviceTable(reply, System.currentTimeMillis());
    List<String> devices = new ArrayList<>(table.listDevices());
    devices.sort(Comparator.comparing(device -> reply.isTrue(device + "/holds")));
    long holderCount = devices.stream().filter(device -> reply.isTrue(device + "/holds")).count();
    StandardOutput output = new StandardOutput();
    output.writeLine("Held by %d of %d devices%n".formatted(holderCount, devices.size()));
    output.writeLine(DeviceTable.formatHeader("HOLDS IT"));
    for (String device : devices) {
      boolean isReachable = reply.isTrue(device + "/reachable");
      String answer = isReachable ? "no" : "not confirmed";
      if (reply.isTrue(device + "/holds")) {
        answer = reply.isTrue(device + "/fetching") ? "yes, fetching" : "yes";
      }
      long copyCount = reply.getNumber(device + "/copyCount");
      output.writeLine(
          table.formatRow(device, isReachable, answer)
              + (!isReachable && reply.hasValue(device + "/confirmed")
                  ? " (confirmed at " + reply.getText(device + "/confirmed") + ")"
                  : "")
              + (copyCount > 1 ? " (" + copyCount + " copies of one directory)" : ""));
    }
  }
}
