package keel.formats.xml;

import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The attributes by which each vocabulary names the file of a picture. */
public final class PictureReferences {
  /** The type of a picture that was added in Keel. Its text is the caption. */
  public static final String IMAGE_TYPE = "image";

  /** The elements that show a picture. */
  public static final Set<String> ELEMENTS =
      Resources.parseNames("glossSymbol graphic hazardsymbol image imagedata inlinegraphic symbol");

  /** The attributes that hold a URI. */
  public static final List<String> URI_ATTRIBUTES = List.of("href", "fileref", "xlink:href");

  public static final String DOCBOOK_ENTITY_ATTRIBUTE = "entityref";
  public static final String S1000D_ENTITY_ATTRIBUTE = "infoEntityIdent";

  private static final Pattern SYSTEM_ID = Pattern.compile("\"([^\"]*)\" NDATA ");

  private static final Pattern PICTURE_PATH = Pattern.compile("(?i).*\\.(png|jpe?g|gif|webp|svg)");

  private PictureReferences() {}

  /** Returns whether {@code path} has the extension of a supported picture. */
  public static boolean isPicturePath(String path) {
    return PICTURE_PATH.matcher(path).matches();
  }

  /** Returns the name of the attribute that holds the URI, or null. */
  public static @Nullable String findUriAttribute(Map<String, String> attributes) {
    return URI_ATTRIBUTES.stream()
        .filter(name -> !attributes.getOrDefault(name, "").isEmpty())
        .findFirst()
        .orElse(null);
  }

  /** Returns the name of the unparsed entity that stands for the file, or null. */
  public static @Nullable String findEntityName(Map<String, String> attributes) {
    return attributes.getOrDefault(
        S1000D_ENTITY_ATTRIBUTE, attributes.get(DOCBOOK_ENTITY_ATTRIBUTE));
  }

  /**
   * Returns the URI in the declaration of the element's entity, else in its attributes, or null.
   */
  public static @Nullable String findUri(
      Map<String, String> attributes, NavigableSet<String> declarations) {
    String entityName = findEntityName(attributes);
    if (entityName != null) {
      String prefix = "<!ENTITY " + entityName + " ";
      String declaration = Objects.requireNonNullElse(declarations.ceiling(prefix), "");
      Matcher systemId = SYSTEM_ID.matcher(declaration);
      if (declaration.startsWith(prefix) && systemId.find()) {
        return systemId.group(1);
      }
    }
    String name = findUriAttribute(attributes);
    return name == null ? null : attributes.get(name);
  }
}
