package keel.peer.api.control;

import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.util.List;
import keel.core.Id;
import keel.core.Release;
import keel.core.document.DocumentSnapshot;
import keel.core.history.EditSubjects;
import keel.formats.approval.SectionReader;
import keel.formats.json.Json;
import keel.formats.jsonl.NodeJson;
import keel.formats.presentation.Presenter;
import keel.peer.api.admin.StatusJson;
import keel.peer.control.Decision;
import keel.peer.control.Message;
import keel.peer.http.JsonFields;
import keel.peer.people.Claim;
import keel.peer.people.People;
import keel.peer.people.SignedReleases;
import keel.peer.people.Statement;
import keel.storage.past.History;

/**
 * Writes who changed, approved and released what, as JSON Lines. docs/approvals.md has the fields.
 */
public final class AuditExport {
  private final History history;
  private final People people;
  private final OutputStream output;

  public AuditExport(History history, People people, OutputStream output) {
    this.history = history;
    this.people = people;
    this.output = new BufferedOutputStream(output);
  }

  public void writeLines() throws IOException {
    DocumentSnapshot snapshot = history.present();
    snapshot.requireMemoryArea();
    try {
      writeLine(
          "audit",
          json -> {
            json.writeStringField("version", StatusJson.formatVersion(snapshot));
            json.writeBooleanField("hasAllEdits", !history.hasGap());
          });
      people.listStatements(_ -> true).forEach(this::writeStatement);
      writeUnsignedReleases(snapshot);
      writeDecisions(snapshot);
      Message.forEachMessage(snapshot, this::writeMessage);
      writeEdits(snapshot);
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
    output.flush();
  }

  private void writeStatement(Statement statement) {
    switch (statement.claim()) {
      case Claim.Grant grant ->
          writeSigned(
              "grant",
              statement,
              json -> {
                json.writeStringField("person", grant.personId());
                json.writeStringField("name", grant.name());
                String[] roles =
                    grant.roles().stream().sorted().map(Json::getPublicName).toArray(String[]::new);
                json.writeFieldName("roles");
                json.writeArray(roles, 0, roles.length);
                NodeJson.writeIds(json, "scope", grant.scope().stream().sorted().toList());
              });
      case Claim.Credential credential ->
          writeSigned(
              Json.getPublicName(credential.kind()),
              statement,
              json -> {
                json.writeStringField("person", credential.personId());
                json.writeStringField("device", credential.deviceId());
              });
      case Claim.Cancellation cancellation ->
          writeSigned(
              "cancellation",
              statement,
              json -> json.writeStringField("credential", cancellation.credentialId().toString()));
      case Claim.ReleaseSignature release ->
          writeSigned(
              "release",
              statement,
              json -> {
                json.writeStringField("name", release.name());
                json.writeStringField("sha256", release.sha256());
              });
      case Claim.ReleaseWithdrawal withdrawal ->
          writeSigned(
              "release_withdrawal",
              statement,
              json -> {
                json.writeStringField("release", withdrawal.release().toString());
                json.writeStringField("reason", withdrawal.reason());
              });
      case Claim.Decisions _ -> {}
    }
  }

  private void writeUnsignedReleases(DocumentSnapshot snapshot) {
    SignedReleases releases = new SignedReleases(snapshot.getReleases(), people);
    for (Release release : snapshot.getReleases().listAll()) {
      if (releases.listSignatures(release).isEmpty()) {
        writeLine(
            "release",
            json -> {
              json.writeStringField("id", release.id().toString());
              json.writeStringField("author", people.formatAuthor(release.encodedAuthor()));
              json.writeStringField("time", Instant.ofEpochMilli(release.timeMillis()).toString());
              json.writeStringField("signature", "none");
              json.writeStringField("name", release.name());
              json.writeStringField("sha256", release.sha256());
            });
      }
    }
  }

  private void writeDecisions(DocumentSnapshot snapshot) {
    Presenter presenter = new SectionReader(snapshot).presenter;
    Decision.forEachDecision(
        snapshot,
        decision ->
            writeSigned(
                "decision",
                decision.statement(),
                json -> {
                  Decision.Leaf leaf = decision.leaf();
                  json.writeStringField("section", leaf.section().toString());
                  json.writeStringField(
                      "title",
                      leaf.title() != null
                          ? leaf.title()
                          : presenter.formatTitle(presenter.tree.getNode(leaf.section())));
                  json.writeBooleanField("isTitleSigned", leaf.title() != null);
                  json.writeStringField("verdict", Json.getPublicName(leaf.verdict()));
                  json.writeStringField("hash", leaf.contentHash());
                  json.writeStringField("reason", leaf.reason());
                  json.writeBooleanField("isSelfApproval", leaf.isSelfApproval());
                }));
  }

  private void writeMessage(String kind, Id holder, Message message) {
    writeLine(
        "message",
        json -> {
          json.writeStringField("id", message.id().toString());
          json.writeStringField("author", people.formatAuthor(message.encodedAuthor()));
          json.writeStringField("time", Instant.ofEpochMilli(message.timeMillis()).toString());
          json.writeStringField("kind", kind);
          json.writeStringField("node", holder.toString());
          json.writeStringField("text", message.text());
        });
  }

  private void writeEdits(DocumentSnapshot snapshot) {
    EditSubjects subjects = snapshot.createEditSubjects();
    history
        .edits()
        .forEachEditBackward(
            null,
            edit -> {
              List<Id> nodes =
                  snapshot.getVersion().contains(edit.getId())
                      ? subjects.listSubjects(edit)
                      : List.of();
              if (!nodes.isEmpty()) {
                writeLine(
                    "edit",
                    json -> {
                      json.writeStringField("id", edit.getId().toString());
                      json.writeStringField("author", people.formatAuthor(edit.getEncodedAuthor()));
                      json.writeStringField(
                          "time", Instant.ofEpochMilli(edit.wallClockMillis()).toString());
                      NodeJson.writeIds(json, "nodes", nodes);
                    });
              }
              return true;
            });
  }

  private void writeSigned(String type, Statement statement, JsonFields fields) {
    boolean isAuthentic = people.isAuthentic(statement);
    writeLine(
        type,
        json -> {
          json.writeStringField("id", statement.id().toString());
          json.writeStringField("author", isAuthentic ? people.getIssuerName(statement) : "");
          json.writeStringField("time", Instant.ofEpochMilli(statement.timeMillis()).toString());
          json.writeStringField(
              "signature",
              people.isValid(statement) ? "valid" : isAuthentic ? "invalid" : "forged");
          fields.writeFields(json);
        });
  }

  private void writeLine(String type, JsonFields fields) {
    try {
      output.write(
          JsonFields.encodeObject(
              json -> {
                json.writeStringField("type", type);
                fields.writeFields(json);
              }));
      output.write('\n');
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
