package keel.formats;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Writes a DocBook or DITA manual with warnings, spans, lists, reuse and marks for the hulls H1 and
 * H2. It records what governs and labels each value, without the product's code.
 */
final class RandomManual {
  /**
   * A unique word of the manual.
   *
   * @param labelPattern its last match before the word is the value's number, term, row or column
   * @param warnings the words of the warnings that govern a step
   * @param scopes the titles of the sections and procedures around the value
   */
  record Value(
      String word,
      String labelPattern,
      boolean isOnlyForH1,
      boolean mayRemain,
      List<String> warnings,
      List<String> scopes) {}

  private static final List<String> SIGNAL_FORMS =
      List.of("WARNING: ", "DANGER 440 V ", "Advarsel! ", "GEFAHR. ", "⚠ Caution – ", "警告：");

  final List<Value> values = new ArrayList<>();
  final Map<String, String> files = new LinkedHashMap<>();

  private final SplittableRandom random;
  private final boolean isDita;
  private final List<String> warnings = new ArrayList<>();
  private final List<String> scopes = new ArrayList<>();
  private final StringBuilder library = new StringBuilder();
  private final StringBuilder keys = new StringBuilder();
  private boolean isOnlyForH1;
  private int wordCount;

  RandomManual(int seed, boolean isDita) {
    random = new SplittableRandom(seed);
    this.isDita = isDita;
    files.put(isDita ? "map.ditamap" : "book.xml", "");
    String chapters = repeatContent(3, () -> createSection(0));
    if (isDita) {
      files.put("library.dita", SourceFixture.formatTopic("library", library.toString()));
      files.put(
          "map.ditamap",
          SourceFixture.formatMap(
              keys + chapters + "<topicref href='library.dita' processing-role='resource-only'/>"));
    } else {
      files.put("book.xml", SourceFixture.formatBook(chapters));
    }
  }

  private String createSection(int depth) {
    return createMarked(
        isDita ? "topicref" : depth == 0 ? "chapter" : "section",
        () -> {
          String title = addValue("title", "\\d[\\d.]*(?= title)", false);
          return createScope(
              title,
              () -> {
                String prerequisite =
                    isDita && random.nextInt(3) == 0 ? createTextWarning("prereq") : "";
                String blocks = repeatContent(3, this::createBlock);
                String procedure = createProcedure();
                String sections =
                    depth == 2 ? "" : repeatContent(2 - depth, () -> createSection(depth + 1));
                if (!isDita) {
                  return "><title>" + title + "</title>" + blocks + procedure + sections;
                }
                files.put(
                    title + ".dita",
                    SourceFixture.formatTask(
                        title, prerequisite + "<context>" + blocks + "</context>" + procedure));
                return " href='" + title + ".dita'>" + sections;
              });
        });
  }

  private String createProcedure() {
    return createMarked(
        isDita ? "steps" : "procedure",
        () -> createScope(createWord("steps"), () -> ">" + repeatContent(3, this::createStep)));
  }

  private String createStep() {
    return createMarked(
        "step",
        () -> {
          String word = addValue("step", "(?<= )\\d\\.(?= )", false);
          String rest = random.nextInt(3) == 0 ? createWarning() : "";
          if (!isDita) {
            return "><para>" + word + "</para>" + rest;
          }
          String substeps = random.nextInt(3) == 0 ? repeatContent(2, this::createSubsteps) : "";
          String result = random.nextInt(6) == 0 ? createTextWarning("stepresult") : "";
          return "><cmd>" + word + "</cmd><info>" + rest + "</info>" + substeps + result;
        });
  }

  private String createSubsteps() {
    return createMarked(
        "substeps",
        () ->
            "><substep><cmd>%s</cmd></substep>"
                .formatted(addValue("sub", "(?<= )[a-z]\\.(?= )", false)));
  }

  private String createNumberedList(String attributes) {
    return createMarked(
        "orderedlist",
        () ->
            "%s><listitem><para>%s</para></listitem>"
                .formatted(attributes, addValue("item", "(?<= )\\d\\.(?= )", false)));
  }

  private String createFootnote() {
    return (isDita ? "<p>Fill.%s</p>" : "<para>Fill.%s</para>")
        .formatted(
            createMarked(
                isDita ? "fn" : "footnote",
                () ->
                    (isDita ? ">%s" : "><para>%s</para>")
                        .formatted(addValue("footnote", "", true))));
  }

  /** Returns the element {@code name} with a warning as its own text. */
  private String createTextWarning(String name) {
    String word = createWord("hazard");
    warnings.add(word);
    return "<%1$s>%2$s%3$s</%1$s>"
        .formatted(name, SIGNAL_FORMS.get(random.nextInt(SIGNAL_FORMS.size())), word);
  }

  private String createBlock() {
    return switch (random.nextInt(isDita ? 6 : 9)) {
      case 0, 1 -> createWarning();
      case 2 -> createTable() + createParagraph();
      case 3 -> createDefinitions();
      case 4 -> createParagraph();
      case 5 -> createFootnote();
      case 6 -> createNumberedList("") + createNumberedList(" continuation='continues'");
      case 7 ->
          "<segmentedlist><segtitle>Dry</segtitle><segtitle>Oiled</segtitle><seglistitem>"
              + repeatContent(2, () -> createLeaf("seg", "Dry:|Oiled:", true))
              + "</seglistitem></segmentedlist>";
      default ->
          "<simplelist columns='2'>"
              + repeatContent(4, () -> createLeaf("member", "row \\d, column \\d", true))
              + "</simplelist>";
    };
  }

  private String createParagraph() {
    return createLeaf(isDita ? "p" : "para", "", false);
  }

  private String createLeaf(String name, String labelPattern, boolean mayRemain) {
    return createMarked(name, () -> ">" + addValue(name, labelPattern, mayRemain));
  }

  private String createDefinitions() {
    String entries =
        repeatContent(
            3,
            () ->
                createMarked(
                    isDita ? "dlentry" : "varlistentry",
                    () ->
                        ">"
                            + createLeaf(isDita ? "dt" : "term", "", true)
                            + createMarked(
                                isDita ? "dd" : "listitem",
                                () ->
                                    (isDita ? "><p>%s</p>" : "><para>%s</para>")
                                        .formatted(addValue("value", "(dt|term)\\d+x", false)))));
    return (isDita ? "<dl>%s</dl>" : "<variablelist>%s</variablelist>").formatted(entries);
  }

  /** The last cell of the second row spans the third. */
  private String createTable() {
    String title = addValue("caption", "Table [\\d.-]+", true);
    String rows =
        IntStream.range(0, 4)
            .mapToObj(
                index ->
                    createMarked(
                        "row",
                        () -> {
                          boolean isSpanned = index == 1 || index == 2;
                          return "><entry>%s</entry><entry>%s</entry>%s"
                              .formatted(
                                  addValue("row", "", isSpanned),
                                  addValue("cell", "row\\d+x", isSpanned),
                                  index == 2
                                      ? ""
                                      : index == 1
                                          ? "<entry morerows='1'>Oil</entry>"
                                          : isDita
                                              ? "<entry><note>Oil</note></entry>"
                                              : "<entry><note><para>Oil</para></note></entry>");
                        }))
            .collect(Collectors.joining());
    return "<table><title>%s</title><tgroup cols='3'><tbody>%s</tbody></tgroup></table>"
        .formatted(title, rows);
  }

  private String createWarning() {
    String first = createWord("hazard");
    String second = createWord("hazard");
    warnings.addAll(List.of(first, second));
    String signal = SIGNAL_FORMS.get(random.nextInt(SIGNAL_FORMS.size()));
    String markup =
        switch (random.nextInt(11)) {
          case 0 -> "<warning MARK><para>%1$s</para><para MARK>%2$s</para></warning>";
          case 1 -> "<para MARK>%3$s%1$s %2$s</para>";
          case 2 ->
              "<para>%3$s%1$s:</para><itemizedlist><listitem MARK><para>%2$s</para></listitem></itemizedlist>";
          case 3 ->
              "<informaltable MARK><tgroup cols='1'><tbody><row><entry>FARE</entry></row>"
                  + "<row MARK><entry>%1$s</entry></row><row><entry>%2$s</entry></row></tbody></tgroup></informaltable>";
          case 4 -> "<note MARK><para>%3$s%1$s</para><para>%2$s</para></note>";
          case 5 ->
              isDita
                  ? "<pre MARK>%3$s%1$s %2$s</pre>"
                  : "<literallayout MARK>%3$s%1$s %2$s</literallayout>";
          case 6 ->
              isDita
                  ? "<p MARK>Check.<fn>%3$s%1$s %2$s</fn></p>"
                  : "<para MARK>Check.<footnote><caution><para>%1$s %2$s</para></caution></footnote></para>";
          case 7 -> {
            library.append("<p><ph id='%1$s'>%2$s%1$s</ph></p>".formatted(first, signal));
            yield isDita
                ? "<p MARK><ph conref='library.dita#library/%1$s'/> %2$s</p>"
                : "<itemizedlist MARK><title>Warning: %1$s</title><listitem><para>%2$s</para></listitem></itemizedlist>";
          }
          case 8 -> {
            library.append("<p id='%1$s'>%2$s%1$s:</p>".formatted(first, signal));
            yield isDita
                ? "<p conref='library.dita#library/%1$s'/><ul MARK><li>%2$s</li></ul>"
                : "<itemizedlist><listitem MARK><para>%3$s%1$s %2$s</para></listitem></itemizedlist>";
          }
          case 9 -> {
            keys.append(SourceFixture.formatKey(first, signal + first));
            yield isDita
                ? "<p MARK><keyword keyref='%1$s'/> %2$s</p>"
                : "<screen MARK>%3$s%1$s %2$s</screen>";
          }
          default -> isDita ? "" : "<important MARK><para>%1$s %2$s</para></important>";
        };
    if (markup.isEmpty()) {
      library.append(
          "<note id='%1$s' type='other' othertype='Warning'>%1$s %2$s</note>"
              .formatted(first, second));
      markup = "<note MARK conref='library.dita#library/%1$s'/>";
    }
    markup = markup.formatted(first, second, signal).replace(" MARK", formatMark(selectHull()));
    return !isDita
        ? markup
        : markup
            .replace("<warning", "<note type='danger'")
            .replace("warning>", "note>")
            .replaceAll("(?<=[</])para", "p")
            .replace("itemizedlist", "ul")
            .replace("listitem", "li")
            .replace("informaltable", "table");
  }

  /** {@code content} returns the rest of the start tag, and the content of the element. */
  private String createMarked(String name, Supplier<String> content) {
    String hull = selectHull();
    boolean wasOnlyForH1 = isOnlyForH1;
    isOnlyForH1 |= hull.equals("H1");
    String markup = "<" + name + formatMark(hull) + content.get() + "</" + name + ">";
    isOnlyForH1 = wasOnlyForH1;
    return markup;
  }

  private String createScope(String name, Supplier<String> content) {
    int warningCount = warnings.size();
    scopes.add(name);
    String markup = content.get();
    scopes.removeLast();
    warnings.subList(warningCount, warnings.size()).clear();
    return markup;
  }

  private String selectHull() {
    return List.of("H1", "H2", "", "", "", "").get(random.nextInt(6));
  }

  private String formatMark(String hull) {
    return hull.isEmpty() ? "" : (isDita ? " product='" : " condition='") + hull + "'";
  }

  private String addValue(String prefix, String labelPattern, boolean mayRemain) {
    String word = createWord(prefix);
    values.add(
        new Value(
            word,
            labelPattern,
            isOnlyForH1,
            mayRemain,
            prefix.equals("step") ? List.copyOf(warnings) : List.of(),
            List.copyOf(scopes)));
    return word;
  }

  private String createWord(String prefix) {
    return prefix + wordCount++ + "x";
  }

  private static String repeatContent(int count, Supplier<String> content) {
    return IntStream.range(0, count).mapToObj(_ -> content.get()).collect(Collectors.joining());
  }
}
