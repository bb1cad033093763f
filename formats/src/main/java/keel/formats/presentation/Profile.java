package keel.formats.presentation;

import java.util.HashMap;
import java.util.Map;
import java.util.Properties;
import java.util.Set;
import keel.formats.xml.ModuleCodes;
import keel.formats.xml.Resources;
import keel.formats.xml.Vocabulary;
import org.jspecify.annotations.Nullable;

/** The tables of elements.properties. Maps have an element's type as their key. */
final class Profile {
  private static final Properties TABLE =
      Resources.readProperties(Profile.class, "elements.properties");

  static final Set<String> SECTIONS = readNames("sections");
  static final Set<String> UNNUMBERED = readNames("unnumbered");

  /** Sections whose type is their title if they have none. */
  static final Set<String> SELF_TITLED = readNames("selfTitled");

  /** DITA and S1000D put these between a section and its content. */
  static final Set<String> BODIES = readNames("bodies");

  /** Content for editors, which the page shows and print omits. */
  private static final Set<String> UNPRINTED = readNames("unprinted");

  static final Set<String> LINKS = readNames("links");

  static final Set<String> FOOTNOTES = readNames("footnotes");
  static final Set<String> HEADING_ROWS = readNames("headingRows");

  /** Children by whose text a reference names their parent. */
  static final Set<String> NAMES = readNames("names");

  static final Set<String> TECHNICAL_ATTRIBUTES = readNames("technicalAttributes");
  private static final Set<String> VALUE_ATTRIBUTES = readNames("valueAttributes");
  private static final Set<String> FORMAT_FIVE_VALUE_ATTRIBUTES =
      readNames("format5.valueAttributes");

  /** The word before the number of a titled block. */
  static final Map<String, String> CAPTION_WORDS = readGroup("captionWord.");

  static final Map<String, String> HEADINGS = readGroup("heading.");
  static final Map<String, String> FORMAT_FOUR_TEMPLATES = readGroup("template.");
  static final Map<String, String> TEMPLATES = new HashMap<>();
  static final Map<String, String> SEPARATORS = readGroup("separator.");
  static final Map<String, String> UNITS = readGroup("unit.");
  static final Map<String, String> STYLES = new HashMap<>();

  static {
    ModuleCodes.TEMPLATES.forEach(
        (type, code) -> FORMAT_FOUR_TEMPLATES.put(type, "_" + code + "|_"));
    TEMPLATES.putAll(FORMAT_FOUR_TEMPLATES);
    TEMPLATES.putAll(readGroup("format5.template."));
    readGroup("style.")
        .forEach(
            (style, types) -> Resources.parseNames(types).forEach(type -> STYLES.put(type, style)));
  }

  private Profile() {}

  /**
   * In an unknown vocabulary a name such as {@code data} may be content, so all elements are
   * printed.
   */
  static boolean isUnprinted(String type, @Nullable Vocabulary vocabulary) {
    return UNPRINTED.contains(type) && (vocabulary != Vocabulary.GENERIC || type.startsWith("#"));
  }

  /** Returns the name under which the tables list {@code type}: without the prefix of MathML. */
  static String getRuleName(String type) {
    int colonIndex = type.indexOf(':');
    String localName = colonIndex < 0 ? "" : type.substring(colonIndex + 1);
    return "line".equals(STYLES.get(localName)) ? localName : type;
  }

  /** {@code name} is that of an attribute, or {@code type@attribute}. */
  static boolean isValueAttribute(String name, ManualTree tree) {
    return VALUE_ATTRIBUTES.contains(name)
        || (FORMAT_FIVE_VALUE_ATTRIBUTES.contains(name) && !tree.predatesFormatFive());
  }

  private static Set<String> readNames(String key) {
    return Resources.parseNames(TABLE.getProperty(key));
  }

  private static Map<String, String> readGroup(String prefix) {
    Map<String, String> values = new HashMap<>();
    for (String key : TABLE.stringPropertyNames()) {
      if (key.startsWith(prefix)) {
        values.put(key.substring(prefix.length()), TABLE.getProperty(key));
      }
    }
    return values;
  }
}
