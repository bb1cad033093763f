package keel.peer.api.edit;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.StringJoiner;
import java.util.function.Function;
import keel.core.Id;
import keel.core.Operation;
import keel.core.SeenText;
import keel.core.Version;
import keel.formats.json.JsonReader;
import keel.peer.http.HttpException;

/** The field {@code base} of an edit request: the state that its author saw. */
public final class BaseJson {
  private BaseJson() {}

  /** Returns the value of {@code base.version} that names {@code version}. */
  public static String formatVersion(Version version) {
    StringJoiner ids = new StringJoiner(",");
    version.forEachSite((site, counter) -> ids.add(new Id(site, counter).toString()));
    return ids.toString();
  }

  /** As {@link #formatVersion(Version)}, for a reply that depends only on {@code sites}. */
  public static String formatVersion(Version version, Iterable<Long> sites) {
    StringJoiner ids = new StringJoiner(",");
    sites.forEach(site -> ids.add(new Id(site, version.getCounter(site)).toString()));
    return ids.toString();
  }

  public static Operation.Base readBase(JsonReader reader) throws IOException {
    reader.expectObject();
    List<Id> version = null;
    List<Id> ownEdits = new ArrayList<>();
    Map<String, SeenText> texts = new HashMap<>();
    for (String name = reader.nextField(); name != null; name = reader.nextField()) {
      switch (name) {
        case "version" ->
            version = parseVersion(reader.readString(), ownEdits, reader::createError);
        case "texts" -> {
          reader.expectObject();
          for (String key = reader.nextField(); key != null; key = reader.nextField()) {
            texts.put(key, readText(reader));
          }
        }
        default -> throw reader.createUnknownFieldError("version, texts");
      }
    }
    return new Operation.Base(version, texts, ownEdits);
  }

  /** Returns the base of a request whose field {@code baseVersion} has the value {@code text}. */
  public static Operation.Base parseBase(String text) {
    List<Id> ownEdits = new ArrayList<>();
    List<Id> version =
        parseVersion(
            text, ownEdits, message -> HttpException.createBadRequest("baseVersion " + message));
    return new Operation.Base(version, Map.of(), ownEdits);
  }

  /** An id that starts with "+", or repeats a site, goes to {@code ownEdits}. */
  private static <E extends Exception> List<Id> parseVersion(
      String version, List<Id> ownEdits, Function<String, E> errorFactory) throws E {
    Set<Long> sites = new HashSet<>();
    List<Id> ids = new ArrayList<>();
    for (String text : version.split(",", -1)) {
      boolean isOwn = text.startsWith("+");
      Id id = Id.parse(isOwn ? text.substring(1) : text);
      if (id == null) {
        throw errorFactory.apply("has " + JsonReader.quoteValue(text) + ", expected an edit id");
      }
      (isOwn || !sites.add(id.site()) ? ownEdits : ids).add(id);
    }
    return ids;
  }

  private static SeenText readText(JsonReader reader) throws IOException {
    reader.expectObject();
    String text = "";
    List<SeenText.SeenRun> runs = new ArrayList<>();
    for (String name = reader.nextField(); name != null; name = reader.nextField()) {
      switch (name) {
        case "text" -> text = reader.readString();
        case "runs" -> {
          reader.expectArray();
          while (reader.nextElement()) {
            runs.add(readRun(reader));
          }
        }
        default -> throw reader.createUnknownFieldError("text, runs");
      }
    }
    long length = runs.stream().mapToLong(SeenText.SeenRun::length).sum();
    if (length != text.length()) {
      throw reader.createError("has runs of length " + length + ", expected " + text.length());
    }
    return new SeenText(text, runs);
  }

  private static SeenText.SeenRun readRun(JsonReader reader) throws IOException {
    reader.expectObject();
    String source = "";
    int start = 0;
    int length = 0;
    for (String name = reader.nextField(); name != null; name = reader.nextField()) {
      switch (name) {
        case "source" -> source = reader.readString();
        case "start" -> start = reader.readClampedInt();
        case "length" -> length = reader.readClampedInt();
        default -> throw reader.createUnknownFieldError("source, start, length");
      }
    }
    if (length < 1) {
      throw reader.createError("has length " + length + ", expected at least 1");
    }
    // A source that is neither a node nor a site names characters that this peer never had.
    Id firstId = Id.parse(source + "-1");
    return new SeenText.SeenRun(
        Id.parse(source), firstId == null ? 0 : firstId.site(), start, length);
  }
}
