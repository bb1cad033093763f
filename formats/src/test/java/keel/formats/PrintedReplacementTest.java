package keel.formats;

import static keel.formats.SourceFixture.formatMap;
import static keel.formats.SourceFixture.formatTopic;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import keel.core.NodeView;
import keel.core.Operation;
import keel.core.Replacement;
import keel.core.document.Document;
import keel.formats.presentation.ManualTree;
import keel.formats.presentation.Presenter;
import keel.formats.presentation.TargetIndex;
import keel.formats.replacement.PrintedReplacement;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PrintedReplacementTest {
  @Test
  void replacesTheNavigationTitlesThatArePrinted(@TempDir Path directory) throws IOException {
    Document document =
        SourceFixture.importSources(
            directory,
            "a.ditamap",
            formatMap(
                "<topichead navtitle='Pump P-40'><topicref href='a.dita' navtitle='Hidden P-40'/></topichead>"),
            "a.dita",
            formatTopic("a", "<p>Stop P-40.</p>"));
    PrintedReplacement replacement =
        new PrintedReplacement(
            new Presenter(new ManualTree(document.createSnapshot()), () -> TargetIndex.EMPTY),
            new Replacement("P-40", "P-60", true, false));
    List<NodeView> nodes = XmlFixture.listNodes(document);
    assertThat(nodes.stream().mapToInt(replacement::countMatches).sum()).isEqualTo(2);

    document
        .prepareEdit(
            "author",
            nodes.stream()
                .<Operation>map(node -> new Operation.Replace(node.id(), replacement))
                .toList(),
            1)
        .commit();

    assertThat(SourceFixture.printText(document))
        .contains("Pump P-60", "Stop P-60.")
        .doesNotContain("P-40");
  }
}
