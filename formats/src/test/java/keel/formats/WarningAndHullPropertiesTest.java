package keel.formats;

import static java.nio.charset.StandardCharsets.UTF_8;
import static keel.formats.SourceFixture.extractText;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import keel.core.Id;
import keel.core.NodeView;
import keel.core.document.Document;
import keel.core.document.DocumentSnapshot;
import keel.formats.RandomManual.Value;
import keel.formats.comparison.ChangeBars;
import keel.formats.html.SectionRenderer;
import keel.formats.jsonl.ExportScope;
import keel.formats.picture.BlobSource;
import keel.formats.presentation.Hulls;
import keel.formats.presentation.ManualTree;
import keel.formats.presentation.TargetIndex;
import org.apache.pdfbox.Loader;
import org.apache.pdfbox.pdmodel.PDDocument;
import org.apache.pdfbox.text.PDFTextStripper;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Wherever a step is shown, so are its warnings, whole. A hull's copy is the manual without what is
 * marked for others, and each remaining value keeps its row, column, term and number.
 */
class WarningAndHullPropertiesTest {
  private static final int SEED_COUNT = 8;

  @TempDir Path directory;

  private final List<Path> archiveFiles = new ArrayList<>();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void everyFormatAndScopeKeepsWarningsAndLabels(boolean isDita) throws Exception {
    int warningCount = 0;
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      RandomManual manual = new RandomManual(seed, isDita);
      Document document =
          XmlFixture.importDocument(
              XmlFixture.writeFiles(manual.files, Files.createTempDirectory(directory, "source"))
                  .getFirst());
      XmlFixture.applyEdit(document, Hulls.planListing(document, "H1", true));
      XmlFixture.applyEdit(document, Hulls.planListing(document, "H2", true));
      // A removed hull's content must stay out of the other copies.
      XmlFixture.applyEdit(document, Hulls.planListing(document, "H1", seed % 2 == 0));
      Value step =
          manual.values.stream()
              .filter(value -> value.word().startsWith("step") && !value.isOnlyForH1())
              .reduce((best, next) -> next.warnings().size() > best.warnings().size() ? next : best)
              .orElse(null);
      if (step == null) {
        continue;
      }
      warningCount += step.warnings().size();
      checkScopes(manual, document, step, "seed " + seed, isDita, /* includesPdf= */ seed == 1);
    }
    assertThat(warningCount).isGreaterThan(SEED_COUNT * 4);
    if (isDita) {
      XmlFixture.assertValidDita(archiveFiles);
    } else {
      XmlFixture.assertValidDocBook(5, archiveFiles);
    }
  }

  /** Checks the whole manual, and the section and the procedure around {@code step}. */
  private void checkScopes(
      RandomManual manual,
      Document document,
      Value step,
      String caseName,
      boolean isDita,
      boolean includesPdf)
      throws Exception {
    ManualTree tree = new ManualTree(document);
    NodeView stepNode = XmlFixture.findNode(document, step.word());
    Id section = tree.findSection(stepNode).id();
    Id procedure =
        tree.listPath(stepNode).stream()
            .filter(node -> node.type().matches("procedure|steps"))
            .findFirst()
            .orElseThrow()
            .id();
    String wholeText = SourceFixture.printText(document);
    List<Id> roots = List.of(document.getRootId(), section, procedure);
    for (int depth = 0; depth < roots.size(); depth++) {
      String scope = depth == 0 ? "" : step.scopes().get(step.scopes().size() - 3 + depth);
      List<Value> values =
          filterValues(manual.values, value -> scope.isEmpty() || value.scopes().contains(scope));
      for (String hull : Arrays.asList(null, "H2")) {
        for (ExportFormat format : ExportFormat.values()) {
          // JSON Lines of a part is its exact data.
          if (format == ExportFormat.PDF
              ? !includesPdf || hull == null
              : format == ExportFormat.JSONL && depth > 0) {
            continue;
          }
          String text = readExport(document, format, roots.get(depth), hull);
          String name = "%s, %s of %s for %s".formatted(caseName, format, scope, hull);
          checkWarnings(values, text, hull, name);
          // A part of a DITA manual, and JSON Lines, cannot state the numbers of sections.
          boolean keepsSectionNumbers =
              format.isRendered() || (format != ExportFormat.JSONL && (depth == 0 || !isDita));
          if (hull != null && format != ExportFormat.PDF) {
            checkLabels(
                filterValues(
                    values,
                    value -> keepsSectionNumbers || !value.word().matches("(title|caption).*")),
                wholeText,
                text,
                name);
          }
          if (hull != null && format != ExportFormat.JSONL) {
            checkOtherHull(values, text, name);
          }
        }
      }
    }
    for (String hull : Arrays.asList(null, "H2")) {
      DocumentSnapshot snapshot = document.createSnapshot();
      String html =
          new SectionRenderer(snapshot, section, hull, () -> TargetIndex.build(snapshot))
              .renderSection(ChangeBars.NONE, _ -> "", BlobSource.EMPTY);
      checkWarnings(List.of(step), extractText(html), hull, caseName + ", view for " + hull);
    }
  }

  private static void checkWarnings(
      List<Value> values, String text, @Nullable String hull, String name) {
    for (Value value : filterValues(values, each -> hull == null || !each.isOnlyForH1())) {
      assertThat(text).as(name).contains(value.word());
      for (String warning : value.warnings()) {
        assertThat(text.indexOf(warning))
            .as("%s: %s before %s in %s", name, warning, value.word(), text)
            .isBetween(0, text.indexOf(value.word()));
      }
    }
  }

  private static void checkLabels(List<Value> values, String wholeText, String text, String name) {
    for (Value value : filterValues(values, each -> !each.isOnlyForH1())) {
      assertThat(findLabel(text, value))
          .as("%s: the label of %s in %s", name, value.word(), text)
          .isEqualTo(findLabel(wholeText, value));
    }
  }

  private static void checkOtherHull(List<Value> values, String text, String name) {
    for (Value value : filterValues(values, Value::isOnlyForH1)) {
      int index = text.indexOf(value.word());
      if (index >= 0) {
        assertThat(value.mayRemain()).as("%s: %s in %s", name, value.word(), text).isTrue();
        assertThat(text.substring(index, Math.min(text.length(), index + 45)))
            .as(name)
            .contains("H1]");
      }
    }
  }

  private static String findLabel(String text, Value value) {
    int end = text.lastIndexOf(value.word()) + "title".length();
    return value.labelPattern().isEmpty()
        ? ""
        : Pattern.compile(value.labelPattern())
            .matcher(text.substring(0, end))
            .results()
            .map(MatchResult::group)
            .reduce("", (_, last) -> last);
  }

  private static List<Value> filterValues(List<Value> values, Predicate<Value> predicate) {
    return values.stream().filter(predicate).toList();
  }

  /** Returns the text of a rendered export, or that of an import of any other one. */
  private String readExport(Document document, ExportFormat format, Id root, @Nullable String hull)
      throws Exception {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    Formats.exportDocument(
        document,
        new ExportRequest(format, ExportScope.MANUAL, root).withHull(hull),
        BlobSource.EMPTY,
        output);
    byte[] bytes = output.toByteArray();
    return switch (format) {
      case HTML -> extractText(new String(bytes, UTF_8));
      case SITE ->
          XmlFixture.readArchive(bytes).entrySet().stream()
              .filter(file -> file.getKey().matches("index.html|pages/.*"))
              .map(file -> extractText(file.getValue()))
              .collect(Collectors.joining(" "));
      case PDF -> readPdf(bytes);
      case ZIP -> {
        List<Path> files =
            XmlFixture.writeFiles(
                XmlFixture.readArchive(bytes), Files.createTempDirectory(directory, "zip"));
        archiveFiles.addAll(files);
        Path main =
            files.stream()
                .filter(file -> file.endsWith("map.ditamap"))
                .findFirst()
                .orElse(files.getFirst());
        yield SourceFixture.printText(XmlFixture.importDocument(main));
      }
      default ->
          SourceFixture.printText(
              XmlFixture.importDocument(Files.write(directory.resolve("export"), bytes)));
    };
  }

  private static String readPdf(byte[] bytes) throws IOException {
    try (PDDocument pdf = Loader.loadPDF(bytes)) {
      return new PDFTextStripper().getText(pdf).replaceAll("\\s+", " ");
    }
  }
}
