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
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import keel.core.Id;
import keel.core.NodeView;
import keel.core.Operation;
import keel.core.Position;
import keel.core.document.Document;
import keel.core.document.DocumentSnapshot;
import keel.formats.RandomManual.Value;
import keel.formats.comparison.ChangeBars;
import keel.formats.comparison.Comparison;
import keel.formats.html.SectionRenderer;
import keel.formats.jsonl.ExportScope;
import keel.formats.picture.BlobSource;
import keel.formats.presentation.Hulls;
import keel.formats.presentation.ManualTree;
import keel.formats.presentation.Presenter;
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
  private static final Pattern CHANGE_BAR =
      Pattern.compile("class=\"[^\"]*\\b(changed|added|removed)\\b");

  @TempDir Path directory;

  private final List<Path> archiveFiles = new ArrayList<>();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void everyFormatAndScopeKeepsWarningsAndLabels(boolean isDita) throws Exception {
    int warningCount = 0;
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      RandomManual manual = new RandomManual(seed, isDita);
      Document document = importManual(manual);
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

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void everyPageWhoseWarningsChangeHasABar(boolean isDita) throws Exception {
    int changedPageCount = 0;
    for (int seed = 0; seed < SEED_COUNT / 2; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      Document document = importManual(new RandomManual(seed, isDita));
      for (int editIndex = 0; editIndex < 4; editIndex++) {
        DocumentSnapshot before = document.createSnapshot();
        XmlFixture.applyEdit(document, planWarningEdit(document, random, editIndex));
        DocumentSnapshot after = document.createSnapshot();
        for (String hull : Arrays.asList(null, "H2")) {
          Map<String, String> formerPages = renderPages(before, before, hull);
          for (Map.Entry<String, String> page : renderPages(before, after, hull).entrySet()) {
            String name =
                "seed %d, edit %d, %s for %s".formatted(seed, editIndex, page.getKey(), hull);
            // A section that has grown may have been divided into further pages.
            String former = formerPages.getOrDefault(page.getKey(), "");
            assertThat(former).as(name).doesNotContainPattern(CHANGE_BAR);
            if (!former.isEmpty() && !listHazards(former).equals(listHazards(page.getValue()))) {
              changedPageCount++;
              assertThat(page.getValue()).as(name).containsPattern(CHANGE_BAR);
            }
          }
        }
      }
    }
    assertThat(changedPageCount).isGreaterThan(SEED_COUNT * 4);
  }

  /** Changes, deletes or adds a warning, by turns. */
  private static Operation planWarningEdit(
      Document document, SplittableRandom random, int editIndex) {
    List<NodeView> nodes =
        XmlFixture.listNodes(document).stream()
            .filter(node -> node.text().contains("hazard") && !node.type().equals("entry"))
            .toList();
    NodeView node = nodes.get(random.nextInt(nodes.size()));
    return switch (editIndex) {
      case 0 -> new Operation.Splice(node.id(), node.text().indexOf("hazard") + 6, 0, "0", null);
      case 1 ->
          new Operation.Insert(
              node.parent(),
              Position.LAST,
              XmlFixture.createParent(
                  "sidebar", "", XmlFixture.createParent("warning", "hazard00x")));
      default -> new Operation.Delete(node.id());
    };
  }

  /** Returns the view of each section, and the pages of the site. */
  private static Map<String, String> renderPages(
      DocumentSnapshot baseline, DocumentSnapshot state, @Nullable String hull) throws IOException {
    ByteArrayOutputStream site = new ByteArrayOutputStream();
    Formats.exportDocument(
        state,
        new ExportRequest(
            ExportFormat.SITE,
            ExportScope.MANUAL,
            null,
            "",
            new ChangeBars(new Comparison(baseline, state, state.getRootId(), _ -> true), "A"),
            _ -> "",
            UnaryOperator.identity(),
            hull),
        BlobSource.EMPTY,
        site);
    Map<String, String> pages = new TreeMap<>(XmlFixture.readArchive(site.toByteArray()));
    pages.keySet().removeIf(path -> !path.startsWith("pages/"));
    TargetIndex formerTargets = TargetIndex.build(baseline);
    TargetIndex targets = TargetIndex.build(state);
    ManualTree tree = new ManualTree(state);
    for (NodeView node : XmlFixture.listNodes(state)) {
      if (tree.isSection(node) && tree.getOrigin(node).isPrinted()) {
        SectionRenderer renderer = new SectionRenderer(state, node.id(), hull, () -> targets);
        ChangeBars bars =
            renderer.findChangeBars(
                baseline, "A", new Presenter(new ManualTree(baseline), () -> formerTargets));
        pages.put("view of " + node.id(), renderer.renderSection(bars, _ -> "", BlobSource.EMPTY));
      }
    }
    return pages;
  }

  /** Returns the words of the warnings in {@code html}, without those that a notice quotes. */
  private static List<String> listHazards(String html) {
    return Pattern.compile("hazard\\d+x")
        .matcher(html.replaceAll("<p class=\"removed\">.*?</p>", ""))
        .results()
        .map(MatchResult::group)
        .toList();
  }

  private Document importManual(RandomManual manual) throws IOException {
    Document document =
        XmlFixture.importDocument(
            XmlFixture.writeFiles(manual.files, Files.createTempDirectory(directory, "source"))
                .getFirst());
    XmlFixture.applyEdit(document, Hulls.planListing(document, "H1", true));
    XmlFixture.applyEdit(document, Hulls.planListing(document, "H2", true));
    return document;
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
          // A part of a DITA manual cannot state the numbers of sections.
          boolean keepsSectionNumbers = format.isRendered() || depth == 0 || !isDita;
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
        // The condition of a footnote precedes its text.
        assertThat(
                value.word().startsWith("footnote")
                    ? text.substring(index - 5, index)
                    : text.substring(index, Math.min(text.length(), index + 45)))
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
