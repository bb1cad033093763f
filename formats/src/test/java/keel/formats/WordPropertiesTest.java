package keel.formats;

import static keel.formats.WordFixture.exportManual;
import static keel.formats.WordFixture.formatBookmark;
import static keel.formats.WordFixture.formatCell;
import static keel.formats.WordFixture.formatField;
import static keel.formats.WordFixture.formatItem;
import static keel.formats.WordFixture.formatParagraph;
import static keel.formats.WordFixture.formatRun;
import static keel.formats.WordFixture.formatTable;
import static keel.formats.WordFixture.printManual;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import keel.formats.importer.ImportedManual;
import keel.formats.importer.TrackedChanges;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Generates Word files from a model of what Word shows, and compares the import with that. */
class WordPropertiesTest {
  private static final int SEED_COUNT = 150;

  private record Run(String text, String properties, String shown) {}

  private static final List<Run> RUNS =
      List.of(
          new Run("45", "<w:strike/>", "[deleted:45]"),
          new Run("45", "<w:dstrike/>", "[deleted:45]"),
          new Run("45", "<w:strike w:val='false'/>", "45"),
          new Run("45", "<w:vanish/>", ""),
          new Run("m", "<w:rFonts w:ascii='Symbol'/>", "µ"),
          new Run("W", "<w:rFonts w:hAnsi='Symbol MT'/>", "Ω"),
          new Run("mW", "<w:caps/>", "MW"),
          new Run("µm", "<w:caps/>", "µM"),
          new Run("m", "<w:caps/><w:rFonts w:ascii='Symbol'/>", "µ"),
          new Run("kw", "<w:rStyle w:val='Capitals'/>", "KW"),
          new Run("kW", "<w:rStyle w:val='Capitals'/><w:caps w:val='0'/>", "kW"),
          new Run("3", "<w:vertAlign w:val='superscript'/>", "^(3)"),
          new Run("2", "<w:vertAlign w:val='subscript'/>", "_(2)"),
          new Run("3", "<w:position w:val='6'/>", "^(3)"),
          new Run("0.333", "<w:position w:val='3pt'/>", "^(0.333)"),
          new Run("2", "<w:position w:val='-1mm'/>", "_(2)"));

  @TempDir Path directory;

  @Test
  void runReadsTheSameInTextAndInAnEquation() throws IOException {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      Random random = new Random(seed);
      StringBuilder content = new StringBuilder(formatRun("x"));
      StringBuilder expected = new StringBuilder("x");
      for (int index = 0; index < 6; index++) {
        Run run = RUNS.get(random.nextInt(RUNS.size()));
        String number = Integer.toString(random.nextInt(100));
        String markup = formatRun(run.text, run.properties) + formatRun(number);
        content.append(
            random.nextBoolean()
                ? markup
                : "<m:oMath>" + markup.replaceAll("(</?)w:([rt][ >])", "$1m:$2") + "</m:oMath>");
        expected.append(run.shown).append(number);
      }
      ImportedManual manual =
          new WordFixture(directory)
              .addPart("styles", "<w:style w:styleId='Capitals'><w:rPr><w:caps/></w:rPr></w:style>")
              .importBody(formatParagraph(content.toString()));

      assertThat(printManual(manual).replace(" ", "")).as("seed %d", seed).endsWith(expected);
    }
  }

  @Test
  void removedRowGivesNoRowTheValueOfAnother() throws IOException {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      Random random = new Random(seed);
      boolean accepts = random.nextBoolean();
      List<String> rows = new ArrayList<>(List.of(formatCell("", "V") + formatCell("", "Bolt")));
      List<String> expectedRows = new ArrayList<>(List.of("V Bolt"));
      for (int group = 0; group < 5; group++) {
        int height = 1 + random.nextInt(3);
        String value = "";
        for (int index = 0; index < height; index++) {
          boolean isRemoved = random.nextInt(3) == 0;
          String bolt = "M" + rows.size();
          String merge =
              height == 1 ? "" : index == 0 ? "<w:vMerge w:val='restart'/>" : "<w:vMerge/>";
          rows.add(
              (isRemoved ? accepts ? "<w:trPr><w:del/></w:trPr>" : "<w:trPr><w:ins/></w:trPr>" : "")
                  + formatCell(merge, index == 0 ? "V" + group : "")
                  + formatCell("", bolt));
          if (!isRemoved) {
            value = index == 0 ? "V" + group : value;
            expectedRows.add(value + " " + bolt);
          }
        }
      }
      WordFixture word = new WordFixture(directory);
      word.writeFile(formatTable(rows.toArray(String[]::new)));
      ImportedManual manual =
          word.importFile(accepts ? TrackedChanges.ACCEPT : TrackedChanges.REJECT);

      assertThat(listRows(manual)).as("seed %d", seed).isEqualTo(expectedRows);
    }
  }

  @Test
  void referenceNamesTheItemThatItNamesInWord() throws IOException {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      Random random = new Random(seed);
      int targetStep = 1 + random.nextInt(3);
      int targetSubstep = 1 + random.nextInt(2);
      boolean hasLetters = random.nextBoolean();
      boolean isTable = random.nextInt(3) == 0;
      List<String> steps = new ArrayList<>();
      for (int step = 1; step <= 3; step++) {
        StringBuilder substeps = new StringBuilder();
        for (int substep = 1; substep <= 2; substep++) {
          boolean isTarget = step == targetStep && substep == targetSubstep;
          substeps.append(formatItem(1, (isTarget ? formatBookmark("T") : "") + formatRun("Tag.")));
        }
        String first = formatItem(0, "Valve.");
        steps.add(
            isTable
                ? formatCell("", first) + formatCell("", substeps.toString())
                : first + substeps);
      }
      String own = hasLetters ? Character.toString('a' + targetSubstep - 1) : "" + targetSubstep;
      String noun = List.of("step", "item", "trinn").get(random.nextInt(3));
      String emphasis = random.nextBoolean() ? "<w:b/>" : "";
      String reference =
          switch (random.nextInt(3)) {
            case 0 ->
                formatRun(noun + " ", emphasis)
                    + formatField("REF T \\w", targetStep + "(" + own + ")");
            case 1 ->
                formatRun(noun + " " + targetStep, emphasis)
                    + formatField("REF T \\n", "(" + own + ")");
            default ->
                formatRun(noun + " " + targetStep + " ", emphasis)
                    + formatField("REF T \\n", "(" + own + ")");
          };
      ImportedManual manual =
          new WordFixture(directory)
              .addNumbering("decimal %1.", (hasLetters ? "lowerLetter" : "decimal") + " (%2)")
              .importBody(
                  isTable ? formatTable(steps.toArray(String[]::new)) : String.join("", steps),
                  formatParagraph(formatRun("Repeat ") + reference));

      assertThat(printManual(manual).replaceAll(".*Repeat ", "").split("[ .()]+"))
          .as("seed %d", seed)
          .usingElementComparator(String.CASE_INSENSITIVE_ORDER)
          .containsExactly(noun, Integer.toString(targetStep), own);
    }
  }

  /** Returns the two values of each row, of which the first may be a merged cell's. */
  private static List<String> listRows(ImportedManual manual) throws IOException {
    List<String> rows = new ArrayList<>();
    String value = "";
    for (String row :
        exportManual(manual, ExportFormat.HTML)
            .replaceAll("(?s).*<table|</tr>\\s*</tbody.*", "")
            .split("</tr>", -1)) {
      Matcher cell = Pattern.compile("(?s)<td[^>]*>(.*?)</td>").matcher(row);
      List<String> texts =
          cell.results().map(match -> match.group(1).replaceAll("<[^>]*>", "").strip()).toList();
      value = texts.size() == 2 ? texts.getFirst() : value;
      rows.add(value + " " + texts.getLast());
    }
    return rows;
  }
}
