package keel.formats.word;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import keel.formats.presentation.Numeral;
import org.jspecify.annotations.Nullable;

/** Computes the number that Word shows before each paragraph, which a file does not store. */
final class Numbering {
  private static final int LEVEL_COUNT = 9;
  private static final int MAX_START = 10_000_000;
  private static final Pattern PLACEHOLDER = Pattern.compile("%([1-9])");
  private static final Pattern PLAIN_BULLET =
      Pattern.compile("^[\\p{Pd}−•∙·‣⁃*∗o§>»■□▪▫◻●○◦◆◇♦◊⬥❖❑►▶▸➢➤➔→⇒]$");
  private static final Map<String, String> NUMERATIONS =
      Map.of(
          "lowerLetter", "loweralpha",
          "upperLetter", "upperalpha",
          "lowerRoman", "lowerroman",
          "upperRoman", "upperroman");

  /**
   * The marker of a paragraph.
   *
   * @param listId is equal for the paragraphs that share counters
   * @param numeration as in DocBook, or "" for a bullet
   * @param label as Word shows it
   * @param levelNumbers its numbers at each numbered level up to its own, such as "2" and "b"
   * @param symbol a bullet that has a meaning, such as a cross, or ""
   * @param isInherited whether {@code label} includes the numbers of higher levels
   * @param isLiteral whether no list of Keel can show {@code label}, which then becomes text
   * @param properties the paragraph properties of the level
   */
  record Marker(
      String listId,
      int level,
      int ordinal,
      String numeration,
      String label,
      List<String> levelNumbers,
      String symbol,
      boolean isInherited,
      boolean isLiteral,
      WordElement properties) {
    boolean isBullet() {
      return numeration.isEmpty();
    }

    /** Returns {@code label} without the words and punctuation around the number. */
    String formatNumber() {
      return label.replaceAll("^\\p{L}{4,}\\h+|^[^\\p{L}\\d]+|[^\\p{L}\\d]+$", "");
    }
  }

  private record Counter(int value, boolean isHeading) {}

  private final Map<String, WordElement> instances = new HashMap<>();
  private final Map<String, WordElement> definitions = new HashMap<>();
  private final Map<String, Map<Integer, Counter>> countersByList = new HashMap<>();
  private final Set<String> usedOverrides = new HashSet<>();
  private final Styles styles;
  private final ImportReport report;

  Numbering(WordElement root, Styles styles, ImportReport report) {
    this.styles = styles;
    this.report = report;
    root.listChildren("num").forEach(num -> instances.put(num.getAttribute("numId"), num));
    root.listChildren("abstractNum")
        .forEach(
            definition -> definitions.put(definition.getAttribute("abstractNumId"), definition));
  }

  /** Counts a paragraph, and returns its marker, or null if it shows none. */
  @Nullable Marker countParagraph(Styles.Properties properties, String styleId, boolean isHeading) {
    String instanceId = properties.findNestedProperty("numPr", "numId").getValue();
    WordElement instance = instances.get(instanceId);
    if (instance == null) {
      return null;
    }
    WordElement definition = findDefinition(instance);
    int level =
        Math.clamp(
            properties
                .findNestedProperty("numPr", "ilvl")
                .parseInteger("val", findStyleLevel(definition, styleId)),
            0,
            LEVEL_COUNT - 1);
    String listId = definition.getAttribute("abstractNumId");
    Map<Integer, Counter> counters = countersByList.computeIfAbsent(listId, _ -> new HashMap<>());
    for (int other = 0; other < level; other++) {
      counters.computeIfAbsent(other, key -> new Counter(findStart(instance, key), false));
    }
    Counter previous = counters.get(level);
    boolean restarts =
        findLevelChild(instance, "lvlOverride", level).getChild("startOverride").isPresent()
            && usedOverrides.add(instanceId + "/" + level);
    int ordinal = previous == null || restarts ? findStart(instance, level) : previous.value + 1;
    counters.put(level, new Counter(ordinal, isHeading));
    counters
        .keySet()
        .removeIf(
            other ->
                other > level
                    && level
                        < findLevel(instance, other)
                            .getChild("lvlRestart")
                            .parseInteger("val", other));
    return createMarker(instance, listId, level, ordinal, counters);
  }

  private @Nullable Marker createMarker(
      WordElement instance, String listId, int level, int ordinal, Map<Integer, Counter> counters) {
    WordElement format = findLevel(instance, level);
    String template = format.getChild("lvlText").getValue();
    String formatName = format.getChild("numFmt").getValue();
    List<Integer> shownLevels =
        formatName.equals("bullet")
            ? List.of()
            : PLACEHOLDER
                .matcher(template)
                .results()
                .map(match -> Integer.parseInt(match.group(1)) - 1)
                .filter(other -> other <= level && !getFormatName(instance, other).equals("none"))
                .toList();
    String label =
        PLACEHOLDER
            .matcher(template)
            .replaceAll(
                match -> {
                  int other = Integer.parseInt(match.group(1)) - 1;
                  Counter counter = shownLevels.contains(other) ? counters.get(other) : null;
                  boolean isArabic = format.getChild("isLgl").isEnabled();
                  return counter == null
                      ? ""
                      : Matcher.quoteReplacement(
                          formatOrdinal(
                              counter.value, isArabic ? "" : getFormatName(instance, other)));
                })
            .strip();
    if ((label.isEmpty() && !formatName.equals("bullet"))
        || format.getChild("rPr").getChild("vanish").isEnabled()) {
      return null;
    }
    if (!shownLevels.isEmpty() && !isKnownFormat(formatName)) {
      report.addWarning("numbers of the format " + formatName + " become 1, 2, 3");
    }
    String words = template.replaceAll("(?i)%[1-9]|step|[^\\p{L}\\d]", "");
    boolean isLiteral =
        shownLevels.isEmpty()
            ? words.length() > 1
            : !words.isEmpty()
                || !shownLevels.contains(level)
                || shownLevels.stream().map(counters::get).anyMatch(c -> c != null && c.isHeading);
    String numeration =
        format.getChild("isLgl").isEnabled()
            ? "arabic"
            : NUMERATIONS.getOrDefault(formatName, "arabic");
    return new Marker(
        listId,
        level,
        ordinal,
        shownLevels.isEmpty() ? "" : numeration,
        label,
        IntStream.rangeClosed(0, level)
            .filter(
                other ->
                    counters.containsKey(other)
                        && !getFormatName(instance, other).matches("bullet|none"))
            .mapToObj(
                other ->
                    formatOrdinal(
                        Objects.requireNonNull(counters.get(other)).value,
                        getFormatName(instance, other)))
            .toList(),
        shownLevels.isEmpty() && !isLiteral ? decodeBullet(format) : "",
        shownLevels.size() > 1,
        isLiteral,
        format.getChild("pPr"));
  }

  /** Returns the bullet of {@code level}, or "" if it only marks an item. */
  private String decodeBullet(WordElement level) {
    if (level.getChild("lvlPicBulletId").isPresent()) {
      report.addWarning("a picture that is a bullet is left out");
      return "";
    }
    String font =
        new Styles.Properties(List.of(level.getChild("rPr")))
            .findAttribute("rFonts", "ascii", "hAnsi");
    String text = level.getChild("lvlText").getValue().strip();
    // Without its font, this code is the default bullet of Word.
    return text.equals("\uF0B7")
        ? ""
        : PLAIN_BULLET.matcher(Symbols.decodeText(text, font, report)).replaceFirst("");
  }

  static boolean isKnownFormat(String formatName) {
    return NUMERATIONS.containsKey(formatName) || formatName.matches("(decimal(Zero)?|none)?");
  }

  static String formatOrdinal(int ordinal, String formatName) {
    String numeration = NUMERATIONS.getOrDefault(formatName, "arabic");
    // After z, Word counts aa, bb, cc.
    return numeration.endsWith("alpha") && ordinal > 0 && ordinal < 1000
        ? Numeral.formatOrdinal((ordinal - 1) % 26 + 1, numeration).repeat((ordinal + 25) / 26)
        : (formatName.equals("decimalZero") && ordinal < 10 ? "0" : "")
            + Numeral.formatOrdinal(ordinal, numeration);
  }

  private String getFormatName(WordElement instance, int level) {
    return findLevel(instance, level).getChild("numFmt").getValue();
  }

  private int findStart(WordElement instance, int level) {
    int start =
        findLevelChild(instance, "lvlOverride", level)
            .getChild("startOverride")
            .parseInteger(
                "val", findLevel(instance, level).getChild("start").parseInteger("val", 0));
    return Math.clamp(start, 0, MAX_START);
  }

  private WordElement findLevel(WordElement instance, int level) {
    WordElement override = findLevelChild(instance, "lvlOverride", level).getChild("lvl");
    return override.isPresent() ? override : findLevelChild(findDefinition(instance), "lvl", level);
  }

  private static WordElement findLevelChild(WordElement parent, String name, int level) {
    for (WordElement child : parent.children()) {
      if (child.name().equals(name) && child.parseInteger("ilvl", -1) == level) {
        return child;
      }
    }
    return WordElement.ABSENT;
  }

  private int findStyleLevel(WordElement definition, String styleId) {
    for (WordElement style : styles.listChain(styleId)) {
      for (WordElement level : definition.listChildren("lvl")) {
        if (level.getChild("pStyle").getValue().equals(style.getAttribute("styleId"))) {
          return level.parseInteger("ilvl", 0);
        }
      }
    }
    return 0;
  }

  /** Follows the link of a definition to that of a list style. */
  private WordElement findDefinition(WordElement instance) {
    WordElement definition = getOwnDefinition(instance);
    String listStyleId = definition.getChild("numStyleLink").getValue();
    WordElement linked =
        listStyleId.isEmpty()
            ? null
            : instances.get(
                styles
                    .resolveProperties(WordElement.ABSENT, "pPr", listStyleId)
                    .findNestedProperty("numPr", "numId")
                    .getValue());
    return linked == null ? definition : getOwnDefinition(linked);
  }

  private WordElement getOwnDefinition(WordElement instance) {
    return definitions.getOrDefault(
        instance.getChild("abstractNumId").getValue(), WordElement.ABSENT);
  }
}
