package keel.peer.api.context;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import keel.formats.json.Json;
import keel.formats.json.JsonReader;
import keel.peer.http.Exchange;
import keel.peer.http.HttpException;
import org.jspecify.annotations.Nullable;

/** A JSON request body without nested objects. */
public final class RequestBody {
  public static final int MAX_AUTHOR_LENGTH = 200;
  private static final int MAX_JSON_VALUE_COUNT = 5000;

  private final Map<String, String> strings = new HashMap<>();
  private final Map<String, List<String>> lists = new HashMap<>();

  /**
   * @param fields the allowed names. Each is that of a string, unless it ends with "[]" for an
   *     array of strings, "#" for an integer or "?" for a boolean
   */
  public RequestBody(Exchange exchange, String... fields) throws IOException {
    List<String> allowed = List.of(fields);
    try (JsonReader reader = new JsonReader(exchange.openBody(), MAX_JSON_VALUE_COUNT)) {
      reader.nextDocument();
      reader.expectObject();
      for (String name = reader.nextField(); name != null; name = reader.nextField()) {
        if (allowed.contains(name + "[]")) {
          reader.expectArray();
          List<String> elements = new ArrayList<>();
          while (reader.nextElement()) {
            elements.add(reader.readString());
          }
          lists.put(name, elements);
        } else if (allowed.contains(name + "#")) {
          strings.put(name, Integer.toString(reader.readClampedInt()));
        } else if (allowed.contains(name + "?")) {
          strings.put(name, Boolean.toString(reader.readBoolean()));
        } else if (allowed.contains(name) && name.matches("\\w+")) {
          strings.put(name, name.equals("author") ? readAuthor(reader) : reader.readString());
        } else {
          throw reader.createUnknownFieldError(
              String.join(", ", fields).replaceAll("[\\[\\]#?]", ""));
        }
      }
      reader.expectEnd();
    }
  }

  public @Nullable String findValue(String name) {
    return strings.get(name);
  }

  public String getValue(String name) {
    return requireField(name, strings.get(name));
  }

  public String getValueOrEmpty(String name) {
    return strings.getOrDefault(name, "");
  }

  public int getInteger(String name) {
    return Integer.parseInt(getValue(name));
  }

  public boolean isTrue(String name) {
    return Boolean.parseBoolean(strings.get(name));
  }

  public @Nullable List<String> findList(String name) {
    return lists.get(name);
  }

  public static <T> T requireField(String name, @Nullable T value) {
    if (value == null) {
      throw HttpException.createBadRequest("the request body lacks the field " + name);
    }
    return value;
  }

  /** Returns the constant whose public name is {@code value}, that of the field {@code name}. */
  public static <E extends Enum<E>> E parseConstant(String name, String value, E[] constants) {
    List<String> names = Arrays.stream(constants).map(Json::getPublicName).toList();
    if (!names.contains(value)) {
      throw HttpException.createBadRequest(
          name + " is " + JsonReader.quoteValue(value) + ", expected one of " + names);
    }
    return constants[names.indexOf(value)];
  }

  public static String readAuthor(JsonReader reader) throws IOException {
    String author = reader.readOptionalString();
    if (author.length() > MAX_AUTHOR_LENGTH) {
      throw reader.createError(
          "has length " + author.length() + ", expected at most " + MAX_AUTHOR_LENGTH);
    }
    return author;
  }
}
