package keel.formats.presentation;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import keel.formats.json.JsonReader;
import keel.formats.xml.Resources;

/** What kind of block a node is. The table of types is roles.json. */
public enum Role {
  SECTION,
  PARAGRAPH,
  LISTING,
  NOTE,
  CAUTION,
  WARNING,
  /** A numbered list. */
  STEPS,
  LIST,
  ITEM,
  TABLE,
  /** A group of rows. */
  ROWS,
  ROW,
  ENTRY,
  COMMENT,
  HIDDEN,
  OTHER;

  private static final Map<String, Role> ROLES_BY_TYPE = readRoles();

  /** Returns the role that {@code type} alone implies, which is never {@link #SECTION}. */
  public static Role fromType(String type) {
    return ROLES_BY_TYPE.getOrDefault(type, OTHER);
  }

  /** Returns whether a node of this role is printed, and is no section or file. */
  boolean isPlainContent() {
    return this != OTHER && this != COMMENT && this != HIDDEN;
  }

  public boolean isAdmonition() {
    return this == NOTE || this == CAUTION || this == WARNING;
  }

  private static Map<String, Role> readRoles() {
    Map<String, Role> roles = new HashMap<>();
    try (JsonReader reader =
        new JsonReader(Objects.requireNonNull(Role.class.getResourceAsStream("roles.json")))) {
      reader.nextDocument();
      reader.expectObject();
      for (String name = reader.nextField(); name != null; name = reader.nextField()) {
        for (String type : Resources.parseNames(reader.readString())) {
          roles.put(type, valueOf(name.toUpperCase(Locale.ROOT)));
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return roles;
  }
}
