package keel.peer.api.admin;

import io.netty.handler.codec.http.HttpResponseStatus;
import java.nio.file.Path;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import keel.formats.json.Json;
import keel.formats.json.JsonReader;
import keel.peer.access.Device;
import keel.peer.access.RevocationRequest;
import keel.peer.api.context.ApiContext;
import keel.peer.exchangefile.ExchangeFileException;
import keel.peer.exchangefile.ExchangeImporter;
import keel.peer.exchangefile.ExchangeWriter;
import keel.peer.exchangefile.LocalPeer;
import keel.peer.exchangefile.PartStore;
import keel.peer.http.Exchange;
import keel.peer.http.HttpException;
import keel.peer.http.JsonFields;
import keel.peer.http.ReplyStream;

/** The routes under {@code /exchange}. An export or import is a job, since it can take minutes. */
public final class ExchangeFileResource {
  private static final int MAX_JOB_COUNT = 64;
  private static final long KEY_TIMEOUT_MILLIS = 15_000;
  private static final int POLL_TIMEOUT_SECONDS = 20;

  private final ApiContext context;
  private final PartStore store;
  private final Map<String, PartStore.Layout> layouts = new ConcurrentHashMap<>();
  private final LinkedHashMap<String, CompletableFuture<JsonFields>> jobs = new LinkedHashMap<>();

  public ExchangeFileResource(ApiContext context, Path dataDirectory) {
    this.context = context;
    store =
        new PartStore(
            dataDirectory,
            context.network().getAccessControl().getPolicy().computeManualFingerprint());
    context
        .network()
        .getReplicator()
        .getHoldings()
        .setReportSource(
            deviceKey ->
                CompletableFuture.supplyAsync(
                    () -> store.readReport(deviceKey), context.blobs().getWorker()));
  }

  public void startExport(Exchange exchange) {
    String selector = requireParameter(exchange, "device");
    int partBytes =
        exchange.getIntParameter(
            "partBytes", Integer.MAX_VALUE, PartStore.MIN_PART_BYTES, Integer.MAX_VALUE);
    UUID fileId = UUID.randomUUID();
    LocalPeer peer = createPeer(exchange);
    startJob(
        exchange,
        fileId.toString(),
        () -> {
          List<Device> devices =
              CompletableFuture.supplyAsync(context.network()::listDevices, peer.eventLoop())
                  .join();
          Device recipient = RevocationRequest.findDevice(selector, devices);
          if (recipient.status() == Device.Status.SELF) {
            throw HttpException.createBadRequest(
                "device is this computer, expected the one that will import the file");
          }
          ExchangeWriter.Result result =
              new ExchangeWriter(peer, store, recipient).writeFile(fileId, partBytes);
          layouts.put(fileId.toString(), result.layout());
          return json -> {
            json.writeStringField("deviceName", recipient.name());
            Json.writeNullableField(
                json,
                "since",
                result.knownMillis() == 0 ? null : Instant.ofEpochMilli(result.knownMillis()));
            json.writeNumberField("pictureCount", result.pictureCount());
            json.writeBooleanField("lacksHistory", result.lacksHistory());
            json.writeNumberField("missingPictureCount", result.missingPictureCount());
            json.writeArrayFieldStart("parts");
            for (int number = 1; number <= result.layout().getPartCount(); number++) {
              json.writeStartObject();
              json.writeStringField("name", formatPartName(recipient, result.layout(), number));
              json.writeEndObject();
            }
            json.writeEndArray();
          };
        });
  }

  public void sendPart(Exchange exchange) {
    PartStore.Layout layout = layouts.get(exchange.getPathParameter());
    if (layout == null) {
      throw createNotFound(exchange);
    }
    int number = exchange.getIntParameter("part", 1, 1, layout.getPartCount());
    exchange.runStepOn(
        context.streamWorker(),
        _ ->
            ReplyStream.sendStream(
                exchange,
                "application/octet-stream",
                output -> store.writePart(layout, number, output)));
  }

  public void storeSegments(Exchange exchange) {
    exchange.runStepOn(
        context.requestWorker(),
        _ -> {
          try {
            UUID fileId = store.storeSegments(exchange.openBody());
            exchange.sendJson(json -> Json.writeNullableField(json, "file", fileId));
          } catch (ExchangeFileException e) {
            throw translateFailure(e);
          }
        });
  }

  public void startImport(Exchange exchange) {
    UUID fileId;
    try {
      fileId = UUID.fromString(requireParameter(exchange, "file"));
    } catch (IllegalArgumentException e) {
      throw HttpException.createBadRequest(
          "file is no id, expected one from POST /exchange/segments");
    }
    LocalPeer peer = createPeer(exchange);
    startJob(
        exchange,
        UUID.randomUUID().toString(),
        () -> {
          ExchangeImporter.Result result = new ExchangeImporter(peer, store).importFile(fileId);
          return json -> {
            json.writeStringField("device", result.writer().toString());
            json.writeStringField("deviceName", result.writerName());
            json.writeStringField(
                "written", Instant.ofEpochMilli(result.writtenMillis()).toString());
            json.writeBooleanField("hasNewEdits", result.hasNewEdits());
            json.writeNumberField("pictureCount", result.pictureCount());
          };
        });
  }

  public void sendJob(Exchange exchange) {
    CompletableFuture<JsonFields> job = jobs.get(exchange.getPathParameter());
    if (job == null) {
      throw createNotFound(exchange);
    }
    sendJobState(exchange, exchange.getPathParameter(), job);
  }

  private void startJob(Exchange exchange, String id, Callable<JsonFields> work) {
    CompletableFuture<JsonFields> job =
        context
            .network()
            .getAccessControl()
            .awaitDeviceKey(KEY_TIMEOUT_MILLIS)
            .thenApplyAsync(isKeyLoaded -> runJob(work, isKeyLoaded), context.streamWorker());
    jobs.put(id, job);
    if (jobs.size() > MAX_JOB_COUNT) {
      layouts.remove(jobs.pollFirstEntry().getKey());
    }
    sendJobState(exchange, id, job);
  }

  private static JsonFields runJob(Callable<JsonFields> work, boolean isKeyLoaded) {
    if (!isKeyLoaded) {
      throw HttpException.createBusy("this peer has not loaded device.key; see its log, and retry");
    }
    try {
      return work.call();
    } catch (ExchangeFileException e) {
      throw translateFailure(e);
    } catch (Exception e) {
      throw new CompletionException(e);
    }
  }

  private static HttpException translateFailure(ExchangeFileException failure) {
    return new HttpException(
        HttpResponseStatus.CONFLICT,
        Json.getPublicName(failure.getCode()),
        String.valueOf(failure.getMessage()));
  }

  private static void sendJobState(
      Exchange exchange, String id, CompletableFuture<JsonFields> job) {
    exchange.sendJsonWhenDone(
        job.thenApply(Optional::of)
            .completeOnTimeout(Optional.empty(), POLL_TIMEOUT_SECONDS, TimeUnit.SECONDS),
        result ->
            json -> {
              json.writeStringField("id", id);
              json.writeBooleanField("done", result.isPresent());
              if (result.isPresent()) {
                result.get().writeFields(json);
              }
            });
  }

  private LocalPeer createPeer(Exchange exchange) {
    return new LocalPeer(
        context.replica(),
        context.network().getReplicator(),
        context.network().getTypingBursts(),
        context.network().getAccessControl(),
        context.blobs(),
        exchange.getEventLoop());
  }

  /** A device chooses its own name, so only characters that every file system accepts are kept. */
  private static String formatPartName(Device recipient, PartStore.Layout layout, int number) {
    return "for-%s-%s%s.keel"
        .formatted(
            recipient.name().replaceAll("[^A-Za-z0-9]+", "-"),
            layout.fileId().toString().substring(0, 8),
            layout.getPartCount() == 1
                ? ""
                : "-part-%d-of-%d".formatted(number, layout.getPartCount()));
  }

  private static String requireParameter(Exchange exchange, String name) {
    String value = exchange.getQueryParameter(name);
    if (value == null) {
      throw HttpException.createBadRequest("the query parameter " + name + " is missing");
    }
    return value;
  }

  private static HttpException createNotFound(Exchange exchange) {
    return new HttpException(
        HttpResponseStatus.NOT_FOUND,
        "not_found",
        "this run of the peer has no job "
            + JsonReader.quoteValue(exchange.getPathParameter())
            + "; start it again");
  }
}
