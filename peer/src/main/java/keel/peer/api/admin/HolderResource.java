package keel.peer.api.admin;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import keel.core.Id;
import keel.core.InvalidOperationException;
import keel.core.Release;
import keel.core.document.Document;
import keel.formats.json.Json;
import keel.formats.json.JsonReader;
import keel.peer.access.Device;
import keel.peer.api.context.ApiContext;
import keel.peer.http.Exchange;
import keel.peer.http.Handler;
import keel.replication.ReplicationStatus;
import keel.replication.holding.Holding;

/** {@code GET /edits/{id}/holders}: the devices that hold an edit, and those that may not. */
public final class HolderResource implements Handler {
  private final ApiContext context;

  public HolderResource(ApiContext context) {
    this.context = context;
  }

  @Override
  public void handleRequest(Exchange exchange) {
    Id edit = Id.parse(exchange.getPathParameter());
    if (edit == null || !context.replica().getDocument().getVersion().contains(edit)) {
      throw new InvalidOperationException(
          InvalidOperationException.Code.UNKNOWN_EDIT,
          "this peer has no edit " + JsonReader.quoteValue(exchange.getPathParameter()));
    }
    exchange.sendJsonWhenDone(
        context.network().findHolders(edit),
        reports -> json -> writeDevices(json, addIssuer(edit, reports)));
  }

  /**
   * A release is sent only once it is durable on its issuer, so it is also the issuer's receipt.
   */
  private Map<Long, Holding> addIssuer(Id edit, Map<Long, Holding> reports) {
    Document document = context.replica().getDocument();
    Map<Long, Holding> result = new HashMap<>(reports);
    List<Long> issuerKeys =
        context.network().listMembers().stream()
            .filter(member -> document.isSiteOfDevice(edit.site(), member.deviceId()))
            .map(ReplicationStatus.Member::deviceKey)
            .distinct()
            .toList();
    // Earlier releases let a copy with a key of its own keep the device id of its original.
    if (issuerKeys.size() != 1
        || document.isSiteOfDevice(edit.site(), context.replica().getManifest().deviceId())) {
      return result;
    }
    for (Release release : document.getReleases().listAll()) {
      if (release.id().equals(edit)) {
        Holding receipt =
            new Holding(issuerKeys.getFirst(), false, true, false, release.timeMillis());
        // A release does not tell which copy of a directory issued it.
        result.merge(
            receipt.deviceKey(),
            receipt,
            (report, _) -> report.copyCount() > 1 ? report : Holding.selectReport(report, receipt));
      }
    }
    return result;
  }

  private void writeDevices(JsonGenerator json, Map<Long, Holding> reports) throws IOException {
    json.writeArrayFieldStart("devices");
    for (Device device : context.network().listDevices()) {
      if (device.status() != Device.Status.REVOKED) {
        Holding report = reports.get(device.id().high());
        json.writeStartObject();
        DeviceResource.writeFields(json, device);
        json.writeBooleanField("holds", report != null && report.holdsEdit());
        json.writeBooleanField("reachable", report != null && report.isCurrent());
        json.writeBooleanField("fetching", report != null && report.isFetching());
        Json.writeNullableField(
            json,
            "confirmed",
            report != null && report.holdsEdit()
                ? Instant.ofEpochMilli(report.reportMillis())
                : null);
        json.writeNumberField("copyCount", report == null ? 1 : report.copyCount());
        json.writeEndObject();
      }
    }
    json.writeEndArray();
  }
}
