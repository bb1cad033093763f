package keel.peer.api.admin;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import keel.core.FixedVersion;
import keel.core.Version;
import keel.peer.access.Device;
import keel.peer.api.context.ApiContext;
import keel.peer.api.metrics.ProcessUsage;
import keel.peer.exchangefile.FileBacklogs;
import keel.peer.http.Exchange;
import keel.peer.http.Handler;
import keel.replication.ReplicationStatus;
import keel.storage.Replica;
import keel.storage.StorageSizes;
import org.jspecify.annotations.Nullable;

/**
 * {@code GET /status}. Clients poll it, so it never waits for the disk: the sizes of the tiers are
 * those of the latest measurement, and a request starts the next one. {@code ?detail=true} adds the
 * members and waits for current sizes. The first request after an edit that may name a picture
 * waits for a scan of the references, unless it has {@code ?exact=false}. Owned by the event loop.
 */
public final class StatusResource implements Handler {
  private static final long MEASUREMENT_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final ApiContext context;
  private final Path dataDirectory;
  private final long startMillis = System.currentTimeMillis();
  private @Nullable StorageSizes sizes;
  private CompletableFuture<Void> measurement;
  private long measurementNanos;

  public StatusResource(ApiContext context, Path dataDirectory) {
    this.dataDirectory = dataDirectory;
    this.context = context;
    measurement = measureSizes();
  }

  @Override
  public void handleRequest(Exchange exchange) {
    boolean hasDetail = "true".equals(exchange.getQueryParameter("detail"));
    boolean hasProcess = "true".equals(exchange.getQueryParameter("process"));
    boolean isExact = !"false".equals(exchange.getQueryParameter("exact"));
    if (hasDetail) {
      exchange.sendJsonWhenDone(
          measureSizes()
              .thenCompose(_ -> context.blobs().updateReferences(isExact))
              .thenCombineAsync(
                  readFileBacklogs(), (_, backlogs) -> backlogs, exchange.getEventLoop()),
          backlogs -> json -> writeStatus(json, backlogs, hasProcess));
      return;
    }
    if (measurement.isDone() && System.nanoTime() - measurementNanos > MEASUREMENT_INTERVAL_NANOS) {
      measurement = measureSizes();
    }
    exchange.sendJsonWhenDone(
        context.blobs().updateReferences(isExact),
        _ ->
            json -> {
              writeStatus(json, null, hasProcess);
              if ("true".equals(exchange.getQueryParameter("backlog"))) {
                json.writeNumberField("backlogIdCount", context.network().countBacklogIds());
              }
            });
  }

  private CompletableFuture<Map<Device, Long>> readFileBacklogs() {
    List<Device> devices = context.network().listDevices();
    List<ReplicationStatus.Member> members = context.network().listMembers();
    Version version = FixedVersion.copyOf(context.replica().getDocument().getVersion());
    return CompletableFuture.supplyAsync(
        () -> FileBacklogs.readBacklogs(dataDirectory, devices, members, version),
        context.blobs().getWorker());
  }

  /** Omits the members if {@code fileBacklogs} is null. */
  private void writeStatus(
      JsonGenerator json, @Nullable Map<Device, Long> fileBacklogs, boolean hasProcess)
      throws IOException {
    Replica replica = context.replica();
    ReplicationStatus status = context.network().getStatus();
    StatusJson.writeManual(
        json,
        replica.getManifest(),
        replica.getDocument(),
        replica.hasMemoryArea(),
        replica.hasHistory());
    StatusJson.writeRepair(
        json,
        replica.getRepairStatus(),
        Stream.of(
                context.network().listRepairNotes(),
                context.blobs().listRepairNotes(),
                context.pastStates().listRepairNotes())
            .flatMap(List::stream)
            .toList());
    json.writeNumberField("missingBlobCount", context.blobs().countMissingBlobs());
    StatusJson.writeReplication(json, status);
    StatusJson.writeExclusion(json, context.network().getExclusion());
    json.writeNumberField("startMillis", startMillis);
    if (sizes != null) {
      StatusJson.writeSizes(json, sizes);
    }
    if (hasProcess) {
      ProcessUsage.writeUsage(json);
    }
    if (fileBacklogs != null) {
      StatusJson.writeMembers(
          json, context.network().listMembers(), context.network().listDevices(), fileBacklogs);
      StatusJson.writeSites(json, context.network().listSites());
    }
  }

  private CompletableFuture<Void> measureSizes() {
    measurementNanos = System.nanoTime();
    return context.replica().measureSizes().thenAccept(measured -> sizes = measured);
  }
}
