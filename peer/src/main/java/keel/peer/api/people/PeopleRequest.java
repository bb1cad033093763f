package keel.peer.api.people;

import java.io.IOException;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import keel.formats.json.Json;
import keel.formats.json.JsonReader;
import keel.peer.http.Exchange;
import keel.peer.http.HttpException;
import keel.peer.people.Role;
import org.jspecify.annotations.Nullable;

/** A request body whose fields are strings, except for {@code roles}. */
final class PeopleRequest {
  private static final int MAX_JSON_VALUE_COUNT = 50;

  private final Map<String, String> values = new HashMap<>();
  private @Nullable Set<Role> roles;

  PeopleRequest(Exchange exchange, String... fieldNames) throws IOException {
    try (JsonReader reader = new JsonReader(exchange.openBody(), MAX_JSON_VALUE_COUNT)) {
      reader.nextDocument();
      reader.expectObject();
      for (String name = reader.nextField(); name != null; name = reader.nextField()) {
        if (!List.of(fieldNames).contains(name)) {
          throw reader.createUnknownFieldError(String.join(", ", fieldNames));
        } else if (name.equals("roles")) {
          roles = readRoles(reader);
        } else {
          values.put(name, reader.readString());
        }
      }
      reader.expectEnd();
    }
  }

  @Nullable String findValue(String name) {
    return values.get(name);
  }

  String getValue(String name) {
    return requireField(name, values.get(name));
  }

  @Nullable Set<Role> findRoles() {
    return roles;
  }

  Set<Role> getRoles() {
    return requireField("roles", roles);
  }

  private static <T> T requireField(String name, @Nullable T value) {
    if (value == null) {
      throw HttpException.createBadRequest("the request body lacks the field " + name);
    }
    return value;
  }

  private static Set<Role> readRoles(JsonReader reader) throws IOException {
    reader.expectArray();
    Set<Role> roles = EnumSet.noneOf(Role.class);
    List<String> names = Arrays.stream(Role.values()).map(Json::getPublicName).toList();
    while (reader.nextElement()) {
      String name = reader.readString();
      if (!names.contains(name)) {
        throw reader.createError(
            "is " + JsonReader.quoteValue(name) + ", expected one of " + names);
      }
      roles.add(Role.values()[names.indexOf(name)]);
    }
    return roles;
  }
}
