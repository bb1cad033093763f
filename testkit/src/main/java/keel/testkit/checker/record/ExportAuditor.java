package keel.testkit.checker.record;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import keel.testkit.checker.history.Fault;
import keel.testkit.checker.history.History;
import keel.testkit.checker.history.Snapshot;
import keel.testkit.workload.ExportedNode;

/** Takes two exports from a peer under load, and replays the events between them. Thread-safe. */
final class ExportAuditor {
  private static final long INTERVAL_MILLIS = 1500;

  private record Export(long sequence, boolean isTree, List<ExportedNode> visibleNodes) {}

  private final RunContext context;

  ExportAuditor(RunContext context) {
    this.context = context;
  }

  void auditPeer(PeerConnection peer) throws IOException, InterruptedException {
    long startMillis = System.currentTimeMillis();
    PeerConnection.Download stream = peer.openEvents();
    BlockingQueue<JsonNode> events = new LinkedBlockingQueue<>();
    Thread reader =
        Thread.ofPlatform().daemon().start(() -> EventReader.readEvents(stream, events::add));
    try {
      Export first = takeExport(peer);
      Thread.sleep(INTERVAL_MILLIS);
      Export second = takeExport(peer);
      List<JsonNode> eventsBetween = new ArrayList<>();
      // Only a later event proves that no reset stands for edits in the second export.
      for (long sequence = 0; sequence <= second.sequence(); ) {
        JsonNode event = events.poll(2, TimeUnit.SECONDS);
        if (event == null || event.has("reset")) {
          return;
        }
        sequence = event.path("sequence").asLong();
        if (sequence > first.sequence() && sequence <= second.sequence()) {
          eventsBetween.add(event);
        }
      }
      long endMillis = System.currentTimeMillis();
      if (first.isTree()
          && !context
              .faults()
              .affectsPeer(Fault.Kind.CRASH, peer.index(), startMillis, endMillis)) {
        String difference = replayEvents(first, eventsBetween, second);
        context
            .history()
            .replays()
            .add(new History.Replay(peer.index(), endMillis, eventsBetween.size(), difference));
      }
    } finally {
      reader.interrupt();
    }
  }

  private Export takeExport(PeerConnection peer) throws IOException {
    long startMillis = System.currentTimeMillis();
    try (PeerConnection.Download export = peer.openExportWithWholeSides()) {
      List<ExportedNode> nodes = new ArrayList<>();
      Snapshot snapshot =
          context
              .manual()
              .readSnapshot(
                  export.body(),
                  peer.index(),
                  startMillis,
                  System.currentTimeMillis(),
                  false,
                  nodes::add);
      context.history().snapshots().add(snapshot);
      nodes.removeIf(node -> node.state().equals("deleted"));
      return new Export(export.getSequence(), snapshot.treeErrors().isEmpty(), nodes);
    }
  }

  private static String replayEvents(Export first, List<JsonNode> events, Export second) {
    ReplayedTree tree = new ReplayedTree(first.visibleNodes());
    for (JsonNode event : events) {
      for (JsonNode change : event.path("changes")) {
        try {
          tree.applyChange(change);
        } catch (IllegalStateException | IndexOutOfBoundsException e) {
          return "cannot apply "
              + change
              + " of edit "
              + event.path("edit")
              + ": "
              + e.getMessage();
        }
      }
    }
    return tree.findDifference(second.visibleNodes());
  }
}
