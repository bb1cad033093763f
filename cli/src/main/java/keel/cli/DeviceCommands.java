package keel.cli;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.time.ZoneId;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeParseException;
import java.time.temporal.TemporalAccessor;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import keel.formats.json.JsonReader;
import keel.peer.Manuals;
import keel.peer.access.AdminKey;
import keel.peer.api.admin.DeviceResource;
import keel.peer.http.JsonFields;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.TypeConversionException;

/** The commands that list and revoke devices. */
final class DeviceCommands {
  private static final String ROW_FORMAT = "%-32s  %-8s  %-16s  %-16s  %s";

  private DeviceCommands() {}

  @Command(
      name = "devices",
      description = {
        "List the devices that hold the manual.",
        "Times are local. The peer need not be running."
      })
  static final class Devices implements Callable<Integer> {
    @Mixin DataOption data;

    @Override
    public Integer call() throws IOException, InterruptedException {
      PeerQuery.runQuery(
          data.directory, "/devices", DeviceCommands::printDevices, this::printStoredDevices);
      return ExitCode.OK;
    }

    private void printStoredDevices() throws IOException {
      var devices = Manuals.listDevices(data.directory);
      printDevices(
          new ByteArrayInputStream(
              JsonFields.encodeObject(
                  json -> DeviceResource.writeDevices(json, "devices", devices))));
    }
  }

  @Command(
      name = "revoke",
      description = {
        "Revoke lost devices and replace the manual's secret.",
        "Run it on any running peer. The other members need no new invitation, even if they are"
            + " offline. Earlier invitations stop working. A revocation is permanent."
      },
      footer =
          "%nExample:%n  keel revoke --data ~/keel --admin-key admin.key --lost-since 2027-01-31"
              + " 3fa91c02")
  static final class Revoke implements Callable<Integer> {
    @Mixin DataOption data;

    @Option(
        names = "--admin-key",
        required = true,
        paramLabel = "FILE",
        description = "The file with the administrator key from `keel init`.")
    Path keyFile;

    @Option(
        names = "--lost-since",
        required = true,
        paramLabel = "TIME",
        converter = TimeConverter.class,
        description =
            "When the device was last in safe custody: 2027-01-31, 2027-01-31T08:00 or"
                + " 2027-01-31T08:00Z. It may have enrolled the devices first seen after TIME.")
    Instant lostSince;

    @Option(
        names = "--keep",
        paramLabel = "DEVICE",
        description = "A device first seen after TIME that stays a member. Repeatable.")
    List<String> keptDevices = new ArrayList<>();

    @Option(
        names = "--exclude-recent",
        description =
            "Exclude the other devices first seen after TIME until they get a new invitation."
                + " Without it, they are listed and nothing is revoked.")
    boolean excludesRecent;

    @Parameters(
        arity = "1..*",
        paramLabel = "DEVICE",
        description = "A name, or at least 8 digits of an id, from `keel devices`.")
    List<String> lostDevices = new ArrayList<>();

    @Override
    public Integer call() throws IOException {
      AdminKey key = AdminKey.parse(JoinOptions.readSecretFile(keyFile));
      byte[] body =
          JsonFields.encodeObject(
              json -> {
                json.writeStringField("adminKey", key.encode());
                json.writeStringField("lostSince", lostSince.toString());
                json.writeBooleanField("excludeRecent", excludesRecent);
                json.writeFieldName("devices");
                json.writeArray(lostDevices.toArray(String[]::new), 0, lostDevices.size());
                json.writeFieldName("keep");
                json.writeArray(keptDevices.toArray(String[]::new), 0, keptDevices.size());
              });
      PeerQuery.postRequest(data.directory, "/revocations", body, DeviceCommands::printDevices);
      System.err.println(
          "The revocation is stored, and reaches each peer with its next link. Earlier invitations"
              + " no longer work; `keel invite` prints a new one.");
      return ExitCode.OK;
    }
  }

  /** Reads an ISO 8601 date or time; without an offset it is local. */
  static final class TimeConverter implements ITypeConverter<Instant> {
    @Override
    public Instant convert(String text) {
      ZoneId zone = ZoneId.systemDefault();
      try {
        return switch (DateTimeFormatter.ISO_DATE_TIME.parseBest(
            text.length() > 10 ? text.replace(' ', 'T') : LocalDate.parse(text) + "T00:00",
            OffsetDateTime::from,
            LocalDateTime::from)) {
          case OffsetDateTime time -> time.toInstant();
          case TemporalAccessor time -> LocalDateTime.from(time).atZone(zone).toInstant();
        };
      } catch (DateTimeParseException e) {
        throw new TypeConversionException(
            "\"" + text + "\" is not a time, expected 2027-01-31 or 2027-01-31T08:00");
      }
    }
  }

  /** Prints a table of the devices in a reply of either endpoint. */
  private static void printDevices(InputStream body) throws IOException {
    StandardOutput output = new StandardOutput();
    output.writeLine(ROW_FORMAT.formatted("ID", "STATUS", "FIRST SEEN", "LAST SEEN", "NAME"));
    try (JsonReader reader = new JsonReader(body)) {
      reader.nextDocument();
      reader.expectObject();
      for (String group = reader.nextField(); group != null; group = reader.nextField()) {
        if (group.equals("retainedCount")) {
          reader.skipValue();
          continue;
        }
        reader.expectArray();
        while (reader.nextElement()) {
          output.writeLine(formatRow(reader, group));
        }
      }
    }
  }

  private static String formatRow(JsonReader reader, String group) throws IOException {
    Map<String, String> fields = new HashMap<>();
    reader.expectObject();
    for (String name = reader.nextField(); name != null; name = reader.nextField()) {
      fields.put(name, reader.readString());
    }
    DateTimeFormatter timeFormat =
        DateTimeFormatter.ofPattern("uuuu-MM-dd'T'HH:mm").withZone(ZoneId.systemDefault());
    Instant lastSeen = Instant.parse(fields.get("lastSeen"));
    return ROW_FORMAT.formatted(
        fields.get("id"),
        group.equals("devices") ? fields.get("status") : group,
        timeFormat.format(Instant.parse(fields.get("firstSeen"))),
        lastSeen.isAfter(Instant.EPOCH) ? timeFormat.format(lastSeen) : "never",
        fields.get("name"));
  }
}
