package keel.formats.presentation;

import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import keel.formats.schema.ElementType;
import keel.formats.schema.Schema;
import keel.formats.xml.Conditions;
import keel.formats.xml.PictureReferences;
import keel.formats.xml.Vocabulary;
import org.jspecify.annotations.Nullable;

/**
 * The words that an element's name and attributes add to its content. An attribute that no rule
 * uses is shown with its name, unless it is known to be technical. A space at either end of the
 * words is omitted where the text already has one.
 */
final class Wording {
  private static final Pattern PLACEHOLDER = Pattern.compile("\\{(\\w+)}");
  private static final Pattern UNIT_NAME = Pattern.compile("units?|uom|.*[uU]nitOfMeasure");
  private static final Pattern TECHNICAL_PREFIX =
      Pattern.compile("keel-(?!source-)|(xml|xmlns|xlink|xsi|its|ditaarch):");
  private static final Pattern WORD_START = Pattern.compile("(?<=[a-z])(?=[A-Z])");

  private Wording() {}

  /** {@code isContainer} puts the attributes first, as the element's content may be long. */
  static Presentation.Generated generateWords(
      ManualTree tree, Markup element, Vocabulary vocabulary, boolean isContainer) {
    Map<String, String> unused = new TreeMap<>(element.attributes());
    boolean isDeleted =
        unused
            .entrySet()
            .removeIf(entry -> Conditions.isDeletionFlag(entry.getKey(), entry.getValue()));
    String template =
        Objects.requireNonNullElse(
            selectRule(
                tree.predatesFormatFive() ? Profile.FORMAT_FOUR_TEMPLATES : Profile.TEMPLATES,
                Profile.getRuleName(element.type()),
                unused),
            "");
    if (!PLACEHOLDER
        .matcher(template)
        .results()
        .allMatch(name -> unused.containsKey(name.group(1)))) {
      template = "";
      // The attribute that selected the template is printed with the others.
      element
          .attributes()
          .forEach(
              (name, value) -> {
                if (!Conditions.isDeletionFlag(name, value) && !tree.predatesFormatFive()) {
                  unused.put(name, value);
                }
              });
    }
    int contentIndex = template.indexOf('|');
    String before = fillTemplate(template.substring(0, Math.max(0, contentIndex)), unused);
    StringBuilder after =
        new StringBuilder(fillTemplate(template.substring(contentIndex + 1), unused));
    ElementType declaration = findDeclaration(vocabulary, element.type());
    StringJoiner values = new StringJoiner(", ");
    unused.forEach(
        (name, value) -> {
          if (UNIT_NAME.matcher(name).matches()
              && !element.isEmpty()
              && (!isContainer || "line".equals(Profile.STYLES.get(element.type())))) {
            after.append(' ').append(Profile.UNITS.getOrDefault(value, value)).append(' ');
          } else if (!value.isBlank()
              && (Conditions.isCondition(name, value)
                  || carriesValue(tree, vocabulary, element.type(), declaration, name))) {
            values.add(formatWords(name) + ": " + value);
          }
        });
    String details = values.toString();
    if (element.isEmpty()
        && template.isEmpty()
        && !isKnown(vocabulary, element.type())
        && Role.fromType(element.type()) == Role.OTHER
        && !Profile.SECTIONS.contains(element.type())) {
      details = formatWords(element.type()) + (details.isEmpty() ? "" : " – " + details);
    }
    details = details.isEmpty() ? "" : " [" + details + "] ";
    if (isContainer) {
      return Presentation.Generated.NONE.replaceWords(
          (isDeleted ? " [deleted] " : "") + before + details, after.toString());
    }
    after.append(details);
    return isDeleted
        ? Presentation.Generated.NONE.replaceWords(
            " [deleted: " + before, after.toString().stripTrailing() + "] ")
        : Presentation.Generated.NONE.replaceWords(before, after.toString());
  }

  /** Returns each condition and deletion flag of {@code attributes}, in brackets after a space. */
  static String formatApplicability(Map<String, String> attributes) {
    StringBuilder text = new StringBuilder();
    new TreeMap<>(attributes)
        .forEach(
            (name, value) -> {
              if (Conditions.isDeletionFlag(name, value)) {
                text.append(" [deleted]");
              } else if (Conditions.isCondition(name, value) && !value.isBlank()) {
                text.append(" [" + formatWords(name) + ": " + value + "]");
              }
            });
    return text.toString();
  }

  /** Returns the words that the attributes of a content reference put before the reused content. */
  static String formatConditions(ManualTree tree, String type, Markup reference) {
    Map<String, String> attributes = new TreeMap<>(reference.attributes());
    attributes.values().removeIf("-dita-use-conref-target"::equals);
    return generateWords(
            tree, new Markup(type, attributes, reference.holder(), false), Vocabulary.DITA, true)
        .before();
  }

  /**
   * Returns the text between a child {@code previousType} of {@code parent} and the next, or null.
   */
  static @Nullable String findSeparator(
      String parentType, Map<String, String> parentAttributes, String previousType) {
    if (!Profile.SEPARATORS.containsKey(Profile.getRuleName(parentType))) {
      return null;
    }
    return previousType.equals("shortcut")
        ? " "
        : selectRule(
            Profile.SEPARATORS, Profile.getRuleName(parentType), new TreeMap<>(parentAttributes));
  }

  /** Returns whether {@code type} has a style or is defined by the schema of {@code vocabulary}. */
  static boolean isKnown(Vocabulary vocabulary, String type) {
    return Profile.STYLES.containsKey(type)
        || Profile.LINKS.contains(type)
        || PictureReferences.ELEMENTS.contains(type)
        || Profile.FOOTNOTES.contains(type)
        || findDeclaration(vocabulary, type) != null;
  }

  /** Splits a name, such as "partNumber", into lower-case words. */
  static String formatWords(String name) {
    return WORD_START.matcher(name.replace("#", "")).replaceAll(" ").toLowerCase(Locale.ROOT);
  }

  static String capitalizeWord(String word) {
    return word.isEmpty() ? word : Character.toUpperCase(word.charAt(0)) + word.substring(1);
  }

  private static @Nullable ElementType findDeclaration(Vocabulary vocabulary, String type) {
    return Schema.hasSchema(vocabulary) ? Schema.getSchema(vocabulary).findType(type) : null;
  }

  private static boolean carriesValue(
      ManualTree tree,
      Vocabulary vocabulary,
      String type,
      @Nullable ElementType declaration,
      String name) {
    // On an element of an unknown vocabulary, a name such as frame or class may be a value.
    boolean isUnknown =
        vocabulary == Vocabulary.GENERIC
            && Role.fromType(type) == Role.OTHER
            && !isKnown(vocabulary, type)
            && !Profile.SECTIONS.contains(type);
    if ((isUnknown
            ? name.equals("id") || name.equals("xmlns")
            : Profile.TECHNICAL_ATTRIBUTES.contains(name))
        || TECHNICAL_PREFIX.matcher(name).lookingAt()) {
      return false;
    }
    return declaration == null
        || !declaration.declaresAttribute(name)
        || Profile.isValueAttribute(name, tree)
        || Profile.isValueAttribute(type + "@" + name, tree);
  }

  /**
   * Returns the most specific rule, and removes from {@code attributes} the one that selected it.
   */
  private static @Nullable String selectRule(
      Map<String, String> rules, String type, Map<String, String> attributes) {
    String rule = rules.get(type);
    for (String name : List.copyOf(attributes.keySet())) {
      String variant = rules.get(type + "@" + name + "." + attributes.get(name));
      if (variant != null) {
        attributes.remove(name);
        rule = variant;
      }
    }
    return rule == null ? null : rule.replace('_', ' ');
  }

  /** Removes the attributes that it uses from {@code attributes}. */
  private static String fillTemplate(String template, Map<String, String> attributes) {
    return PLACEHOLDER
        .matcher(template)
        .replaceAll(name -> Matcher.quoteReplacement(attributes.remove(name.group(1))));
  }
}
