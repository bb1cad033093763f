package keel.peer.api.release;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.util.HexFormat;
import keel.core.Release;
import keel.formats.json.Json;
import keel.peer.control.ReleaseOrder;
import keel.peer.past.StateReader;
import keel.peer.people.Claim;
import keel.peer.people.People;
import keel.peer.people.SignedReleases;
import keel.peer.people.Statement;
import keel.storage.past.History;

/** The JSON form of releases, which the HTTP API and the command line share. */
public final class ReleaseJson {
  private ReleaseJson() {}

  /** Writes the field {@code items}, the oldest release first. It reads the disk. */
  public static void writeList(
      JsonGenerator json, StateReader reader, History history, People people) throws IOException {
    SignedReleases releases = new SignedReleases(history.present().getReleases(), people);
    json.writeArrayFieldStart("items");
    for (Release release : new ReleaseOrder(history.present()).listReleases()) {
      json.writeStartObject();
      writeFields(json, release, releases);
      json.writeBooleanField("isAmbiguous", releases.isAmbiguous(release));
      json.writeBooleanField("isAvailable", reader.isAvailable(release, history));
      Statement signature = releases.findSignature(release);
      Json.writeNullableField(
          json, "signer", signature == null ? null : people.getIssuerName(signature));
      json.writeBooleanField("hasDisputedWithdrawal", releases.hasDisputedWithdrawal(release));
      Statement withdrawal = releases.findWithdrawal(release);
      if (withdrawal != null) {
        json.writeObjectFieldStart("withdrawal");
        json.writeStringField("author", people.getIssuerName(withdrawal));
        json.writeNumberField("timeMillis", withdrawal.timeMillis());
        json.writeStringField("reason", ((Claim.ReleaseWithdrawal) withdrawal.claim()).reason());
        json.writeEndObject();
      }
      json.writeEndObject();
    }
    json.writeEndArray();
    json.writeNullField("next");
  }

  static void writeFields(JsonGenerator json, Release release, SignedReleases releases)
      throws IOException {
    json.writeStringField("id", release.id().toString());
    json.writeStringField("name", release.name());
    json.writeStringField("author", releases.formatAuthor(release));
    json.writeNumberField("timeMillis", release.timeMillis());
    json.writeStringField("version", HexFormat.of().toHexDigits(release.versionDigest()));
    json.writeStringField("sha256", release.sha256());
    json.writeNumberField("conflictCount", release.conflictCount());
  }
}
