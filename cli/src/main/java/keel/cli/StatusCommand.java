package keel.cli;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.concurrent.Callable;
import keel.formats.json.Json;
import keel.peer.Manuals;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "status",
    description = {
      "Show the peer's state, which other peers are behind, and when each was last seen.",
      "Two peers with the same \"version\" hold the same edits. The peer need not be running."
    })
final class StatusCommand implements Callable<Integer> {
  @Mixin DataOption data;

  @Option(names = "--json", description = "Print the fields of GET /status as JSON.")
  boolean isJson;

  @Override
  public Integer call() throws IOException, InterruptedException {
    PeerQuery.runQuery(
        data.directory,
        "/status?detail=true",
        body -> printStatus(true, body),
        this::printStoredStatus);
    return ExitCode.OK;
  }

  private void printStoredStatus() throws IOException {
    ByteArrayOutputStream status = new ByteArrayOutputStream();
    Manuals.writeStatus(data.directory, status);
    printStatus(false, new ByteArrayInputStream(status.toByteArray()));
  }

  private void printStatus(boolean isRunning, InputStream status) throws IOException {
    if (isJson) {
      printJson(isRunning, status);
    } else {
      StatusReport report = new StatusReport(status, isRunning, System.currentTimeMillis());
      new StandardOutput().writeLine(String.join(System.lineSeparator(), report.formatLines()));
    }
  }

  /** Prints the object in {@code status}, indented, with {@code running} as its first field. */
  private static void printJson(boolean isRunning, InputStream status) throws IOException {
    try (JsonParser parser = Json.createParser(status);
        JsonGenerator json = Json.createGenerator(new StandardOutput())) {
      json.useDefaultPrettyPrinter();
      parser.nextToken();
      json.writeStartObject();
      json.writeBooleanField("running", isRunning);
      while (parser.nextToken() == JsonToken.FIELD_NAME) {
        json.copyCurrentStructure(parser);
      }
      json.writeEndObject();
      json.writeRaw(System.lineSeparator());
    }
  }
}
