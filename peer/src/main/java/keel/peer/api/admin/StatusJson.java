package keel.peer.api.admin;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import keel.core.DocumentView;
import keel.core.document.Document;
import keel.formats.json.Json;
import keel.peer.access.Device;
import keel.peer.link.Exclusion;
import keel.replication.ReplicationStatus;
import keel.storage.Manifest;
import keel.storage.RepairStatus;
import keel.storage.StorageSizes;
import org.jspecify.annotations.Nullable;

/** The fields of a status, which a running and a stopped peer share. */
public final class StatusJson {
  private StatusJson() {}

  /** Writes the fields that describe the manual. */
  public static void writeManual(
      JsonGenerator json,
      Manifest manifest,
      Document document,
      boolean hasMemoryArea,
      boolean hasHistory)
      throws IOException {
    json.writeStringField("version", formatVersion(document));
    Json.writeNullableField(
        json,
        "treeHash",
        document.hasPendingSteps() ? null : HexFormat.of().toHexDigits(document.getTreeHash()));
    json.writeNumberField("nodeCount", document.getNodeCount());
    json.writeStringField("manualId", manifest.manualId().toString());
    json.writeNumberField("deviceId", manifest.deviceId());
    json.writeBooleanField("hasMemoryArea", hasMemoryArea);
    json.writeBooleanField("hasHistory", hasHistory);
  }

  /** Writes the field {@code sizes}. */
  public static void writeSizes(JsonGenerator json, StorageSizes sizes) throws IOException {
    json.writeObjectFieldStart("sizes");
    json.writeNumberField("liveBytes", sizes.liveBytes());
    json.writeNumberField("memoryAreaBytes", sizes.memoryAreaBytes());
    json.writeNumberField("logBytes", sizes.logBytes());
    json.writeNumberField("editArchiveBytes", sizes.editArchiveBytes());
    json.writeNumberField("replyBytes", sizes.replyBytes());
    json.writeEndObject();
  }

  static void writeRepair(JsonGenerator json, RepairStatus status, List<String> laterNotes)
      throws IOException {
    writeRepairNotes(
        json, Stream.concat(status.notes().stream(), laterNotes.stream()).distinct().toList());
    json.writeNumberField("waitingSalvagedEditCount", status.waitingEditCount());
  }

  public static void writeRepairNotes(JsonGenerator json, List<String> notes) throws IOException {
    json.writeArrayFieldStart("repairs");
    for (String note : notes) {
      json.writeString(note);
    }
    json.writeEndArray();
  }

  public static void writeExclusion(JsonGenerator json, @Nullable Exclusion exclusion)
      throws IOException {
    json.writeStringField("exclusion", exclusion == null ? null : Json.getPublicName(exclusion));
  }

  static void writeReplication(JsonGenerator json, ReplicationStatus status) throws IOException {
    json.writeNumberField("connectedPeerCount", status.connectedPeerCount());
    json.writeBooleanField("online", status.isOnline());
    json.writeBooleanField("catchingUp", status.isCatchingUp());
    json.writeNumberField("pendingEditCount", status.pendingEditCount());
    json.writeNumberField("unsentEditCount", status.unsentEditCount());
    json.writeNumberField("unsentBlobCount", status.unsentBlobCount());
    json.writeNumberField("sentBytes", status.sentByteCount());
    json.writeNumberField("receivedBytes", status.receivedByteCount());
    Json.writeNullableField(json, "divergence", status.divergence());
    ReplicationStatus.Transfer transfer = status.transfer();
    if (transfer == null) {
      json.writeNullField("transfer");
      return;
    }
    json.writeObjectFieldStart("transfer");
    json.writeStringField("source", transfer.source().toString());
    json.writeStringField("part", transfer.isMemoryArea() ? "memoryArea" : "live");
    json.writeNumberField("receivedBytes", transfer.receivedByteCount());
    json.writeNumberField("totalBytes", transfer.totalByteCount());
    json.writeEndObject();
  }

  /**
   * Writes the fields {@code devices} and {@code members}. Each of {@code fileBacklogs} is a member
   * without an address.
   */
  public static void writeMembers(
      JsonGenerator json,
      List<ReplicationStatus.Member> members,
      List<Device> devices,
      Map<Device, Long> fileBacklogs)
      throws IOException {
    DeviceResource.writeDevices(json, "devices", devices);
    Map<Long, Device> devicesByKey = new HashMap<>();
    devices.forEach(device -> devicesByKey.put(device.id().high(), device));
    json.writeArrayFieldStart("members");
    for (ReplicationStatus.Member member : members) {
      json.writeStartObject();
      Device device = devicesByKey.get(member.deviceKey());
      if (device != null) {
        json.writeStringField("id", device.id().toString());
        json.writeStringField("name", device.name());
      }
      json.writeNumberField("deviceId", member.deviceId());
      json.writeStringField("address", member.address().toString());
      json.writeBooleanField("connected", member.isConnected());
      json.writeNumberField("lastSeenMillis", member.lastSeenMillis());
      json.writeNumberField("missingIdCount", member.missingIdCount());
      json.writeBooleanField("needsUpgrade", member.needsUpgrade());
      json.writeEndObject();
    }
    for (Map.Entry<Device, Long> backlog : fileBacklogs.entrySet()) {
      json.writeStartObject();
      json.writeStringField("id", backlog.getKey().id().toString());
      json.writeStringField("name", backlog.getKey().name());
      json.writeNumberField("deviceId", 0);
      json.writeStringField("address", "");
      json.writeBooleanField("connected", false);
      json.writeNumberField("lastSeenMillis", backlog.getKey().lastSeen().toEpochMilli());
      json.writeNumberField("missingIdCount", backlog.getValue());
      json.writeBooleanField("needsUpgrade", false);
      json.writeEndObject();
    }
    json.writeEndArray();
  }

  static void writeSites(JsonGenerator json, List<ReplicationStatus.Site> sites)
      throws IOException {
    json.writeArrayFieldStart("sites");
    for (ReplicationStatus.Site site : sites) {
      json.writeStartObject();
      json.writeBooleanField("own", site.isOwn());
      json.writeArrayFieldStart("deviceIds");
      for (int deviceId : site.deviceIds()) {
        json.writeNumber(deviceId);
      }
      json.writeEndArray();
      if (site.gatewayDeviceId() >= 0) {
        json.writeNumberField("gatewayDeviceId", site.gatewayDeviceId());
        json.writeNumberField("uplinkDeviceId", site.uplinkDeviceId());
      }
      json.writeNumberField("lastSeenMillis", site.lastSeenMillis());
      json.writeNumberField("missingIdCount", site.missingIdCount());
      json.writeEndObject();
    }
    json.writeEndArray();
  }

  /** Returns the digest of the set of edits that {@code document} holds. */
  public static String formatVersion(DocumentView document) {
    return HexFormat.of().toHexDigits(document.getVersion().getDigest());
  }
}
