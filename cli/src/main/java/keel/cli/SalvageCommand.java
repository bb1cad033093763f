package keel.cli;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.Callable;
import keel.core.Edit;
import keel.core.EditStep;
import keel.core.document.Document;
import keel.formats.json.Json;
import keel.peer.Manuals;
import keel.peer.http.JsonFields;
import keel.storage.directory.DataDirectory;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "salvage",
    description = {
      "List the saved edits that wait for lost ones after a repair, as JSON Lines.",
      "The peer must be stopped."
    })
final class SalvageCommand implements Callable<Integer> {
  @Mixin DataOption data;

  @Option(
      names = "--merge",
      description =
          "First merge them without the lost edits, which their authors had seen. A deletion, an edit that refers to what a lost one wrote, or one that the same run of Keel saved after a lost one goes on waiting, with the later edits; the exit status is then 1.")
  boolean mergesEdits;

  private int editCount;

  @Override
  public Integer call() {
    if (mergesEdits) {
      Manuals.mergeWaitingEdits(data.directory);
    }
    StandardOutput output = new StandardOutput();
    new DataDirectory(data.directory).forEachWaitingEdit(edit -> printEdit(output, edit));
    System.err.println("Waiting edits: " + editCount);
    if (!mergesEdits || editCount == 0) {
      return ExitCode.OK;
    }
    System.err.println(
        "They follow a lost edit of their own run of Keel, refer to what one wrote, delete nodes, or"
            + " follow such an edit. Connect a peer that has the lost edits, or type these again.");
    return ExitCode.SOFTWARE;
  }

  private void printEdit(StandardOutput output, Edit edit) {
    editCount++;
    try {
      output.writeLine(
          new String(
              JsonFields.encodeObject(json -> writeEdit(json, edit)), StandardCharsets.UTF_8));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void writeEdit(JsonGenerator json, Edit edit) throws IOException {
    json.writeStringField("edit", edit.getId().toString());
    json.writeStringField("author", edit.getAttribution().name());
    json.writeNumberField("timeMillis", edit.wallClockMillis());
    json.writeArrayFieldStart("steps");
    for (EditStep step : Document.listSteps(edit)) {
      json.writeStartObject();
      json.writeStringField("action", Json.getPublicName(step.action()));
      json.writeStringField("node", step.node().toString());
      json.writeStringField("name", step.name());
      json.writeStringField("value", step.value());
      json.writeEndObject();
    }
    json.writeEndArray();
  }
}
