package keel.peer.api.admin;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import keel.formats.json.Json;
import keel.formats.json.JsonReader;
import keel.peer.access.AdminKey;
import keel.peer.access.Device;
import keel.peer.access.RevocationRequest;
import keel.peer.api.context.NetworkControl;
import keel.peer.http.Exchange;
import keel.peer.http.HttpException;

/** {@code GET /devices} and {@code POST /revocations}. */
public final class DeviceResource {
  private static final int MAX_SELECTOR_COUNT = 1_000;
  private static final long KEY_TIMEOUT_MILLIS = 15_000;

  private final NetworkControl network;

  public DeviceResource(NetworkControl network) {
    this.network = network;
  }

  /** Writes {@code devices} as an array field of the open object. */
  public static void writeDevices(JsonGenerator json, String fieldName, List<Device> devices)
      throws IOException {
    json.writeArrayFieldStart(fieldName);
    for (Device device : devices) {
      json.writeStartObject();
      writeFields(json, device);
      json.writeEndObject();
    }
    json.writeEndArray();
  }

  static void writeFields(JsonGenerator json, Device device) throws IOException {
    json.writeStringField("id", device.id().toString());
    json.writeStringField("name", device.name());
    json.writeStringField("status", Json.getPublicName(device.status()));
    json.writeStringField("firstSeen", device.firstSeen().toString());
    json.writeStringField("lastSeen", device.lastSeen().toString());
  }

  public void listDevices(Exchange exchange) {
    exchange.sendJson(json -> writeDevices(json, "devices", network.listDevices()));
  }

  public void revokeDevices(Exchange exchange) throws IOException {
    RevocationRequest request = parseRequest(exchange);
    exchange.sendJsonWhenDone(
        network
            .getAccessControl()
            .awaitDeviceKey(KEY_TIMEOUT_MILLIS)
            .thenCompose(isKeyLoaded -> applyRequest(request, isKeyLoaded)),
        outcome ->
            json -> {
              writeDevices(json, "revoked", outcome.revoked());
              writeDevices(json, "excluded", outcome.excluded());
              json.writeNumberField("retainedCount", outcome.retained().size());
            });
  }

  private CompletableFuture<RevocationRequest.Outcome> applyRequest(
      RevocationRequest request, boolean isKeyLoaded) {
    if (!isKeyLoaded) {
      throw HttpException.createBusy(
          "this peer has not loaded device.key within "
              + KEY_TIMEOUT_MILLIS
              + " ms; see its log, and retry");
    }
    return network.getAccessControl().revokeDevices(request);
  }

  private static RevocationRequest parseRequest(Exchange exchange) throws IOException {
    try (JsonReader reader = new JsonReader(exchange.openBody())) {
      reader.nextDocument();
      reader.expectObject();
      AdminKey key = null;
      List<String> devices = null;
      Instant lostSince = null;
      List<String> kept = List.of();
      boolean excludesRecent = false;
      for (String name = reader.nextField(); name != null; name = reader.nextField()) {
        switch (name) {
          case "adminKey" -> key = AdminKey.parse(reader.readString());
          case "devices" -> devices = readSelectors(reader);
          case "lostSince" -> lostSince = readInstant(reader);
          case "keep" -> kept = readSelectors(reader);
          case "excludeRecent" -> excludesRecent = reader.readBoolean();
          default ->
              throw reader.createUnknownFieldError(
                  "adminKey, devices, lostSince, keep, excludeRecent");
        }
      }
      RevocationRequest request =
          new RevocationRequest(
              reader.requireField("adminKey", key),
              reader.requireField("devices", devices),
              reader.requireField("lostSince", lostSince),
              kept,
              excludesRecent,
              exchange.getHeader("idempotency-key"));
      reader.expectEnd();
      return request;
    }
  }

  private static List<String> readSelectors(JsonReader reader) throws IOException {
    reader.expectArray();
    List<String> selectors = new ArrayList<>();
    while (reader.nextElement()) {
      if (selectors.size() == MAX_SELECTOR_COUNT) {
        throw reader.createError("exceeds the limit of " + MAX_SELECTOR_COUNT + " devices");
      }
      selectors.add(reader.readString());
    }
    return selectors;
  }

  private static Instant readInstant(JsonReader reader) throws IOException {
    try {
      return Instant.parse(reader.readString());
    } catch (DateTimeParseException e) {
      throw reader.createError("is not a time, expected the form 2027-01-31T08:00:00Z");
    }
  }
}
