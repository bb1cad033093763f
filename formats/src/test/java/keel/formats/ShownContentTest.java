package keel.formats;

import static keel.formats.XmlFixture.exportText;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import keel.core.Edit;
import keel.core.Id;
import keel.core.NodeView;
import keel.core.Operation;
import keel.core.ReleasedContent;
import keel.core.document.Document;
import keel.core.view.CachingView;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What is derived on reading is covered by a release's content, and by the divergence alarm. */
class ShownContentTest {
  @TempDir Path directory;
  private Document document;
  private List<Id> ids;

  @BeforeEach
  void mergeEdits() throws IOException {
    document =
        SourceFixture.importSources(
            directory,
            "a.xml",
            "<manual><para>Set <emphasis role='a'>120</emphasis> Nm</para><para>Open the inlet and wait there</para><para>Drain</para><para>it</para><para>Tag it</para><para>Sign</para></manual>");
    ids =
        XmlFixture.listNodes(document).stream()
            .filter(node -> node.type().equals("para"))
            .map(NodeView::id)
            .toList();
    Document colleague = Document.copyOf(document.createSnapshot(), new Random(7));
    List<Edit> edits = new ArrayList<>();
    for (Operation operation :
        List.of(
            new Operation.Splice(ids.get(0), 5, 1, "5", null),
            new Operation.Splice(ids.get(1), 0, 4, "Close", null),
            new Operation.SetAttribute(ids.get(4), "status", "draft"))) {
      edits.add(XmlFixture.applyEdit(colleague, operation));
    }
    for (Operation operation :
        List.of(
            new Operation.Splice(ids.get(0), 5, 1, "7", null),
            new Operation.Splice(ids.get(1), 24, 5, "outside", null),
            new Operation.JoinText(ids.get(3), ids.get(2)),
            new Operation.SetAttribute(ids.get(4), "status", "final"))) {
      XmlFixture.applyEdit(document, operation);
    }
    document.integrate(edits);
  }

  @Test
  void releaseStoresOnlyDerivedNodesAndExportsTheSameBytes() throws IOException {
    ReleasedContent content = document.createSnapshot().deriveReleasedContent();
    assertThat(content.nodes()).containsOnlyKeys(ids.get(0), ids.get(1), ids.get(2), ids.get(4));
    ReleasedContent decoded = ReleasedContent.decode(content.encode());
    assertThat(decoded).isEqualTo(content);
    for (ExportFormat format : List.of(ExportFormat.JSONL, ExportFormat.HTML, ExportFormat.XML)) {
      assertThat(exportText(showContent(decoded), format)).isEqualTo(exportText(document, format));
    }
  }

  @Test
  void releaseShowsWhatItsOwnRulesDerived() throws IOException {
    for (ExportFormat format : List.of(ExportFormat.JSONL, ExportFormat.HTML, ExportFormat.XML)) {
      assertThat(exportText(showOtherMerge(), format))
          .contains("Set 157 Nm")
          .doesNotContainPattern("\\b1[57]0\\b");
    }
  }

  @Test
  void anotherMergeOfTheSameStateHasAnotherHash() {
    long hash = ShownContentHash.computeHash(document);
    assertThat(ShownContentHash.computeHash(document.createSnapshot())).isEqualTo(hash);
    assertThat(showOtherMerge().getTreeHash()).isEqualTo(document.getTreeHash());
    assertThat(ShownContentHash.computeHash(showOtherMerge())).isNotEqualTo(hash);
  }

  /** Returns the state as rules that combine the two numbers would show it. */
  private CachingView showOtherMerge() {
    Map<Id, ReleasedContent.DerivedNode> nodes =
        new HashMap<>(document.deriveReleasedContent().nodes());
    nodes.put(ids.get(0), new ReleasedContent.DerivedNode("Set 157 Nm", List.of(), List.of()));
    return showContent(new ReleasedContent(nodes));
  }

  private CachingView showContent(ReleasedContent content) {
    CachingView view = new CachingView(document);
    view.setReleasedContent(content);
    return view;
  }
}
