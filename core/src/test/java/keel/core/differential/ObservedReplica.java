package keel.core.differential;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;
import keel.core.Id;
import keel.core.MemoryNodeStore;
import keel.core.TreeChange;
import keel.core.document.Document;
import keel.core.document.DocumentNodes;
import keel.core.document.DocumentSnapshot;
import keel.core.ot.Step;
import keel.core.paragraph.TextResolution;
import keel.core.property.Dumps;
import keel.core.state.Entry;
import keel.core.state.Node;
import keel.core.state.NodeSource;
import keel.core.state.Run;
import keel.core.state.SiteTable;

/** A document, with the steps and executed forms that it has reported since they were cleared. */
final class ObservedReplica {
  final int index;
  final Document document;
  final boolean hasListener;
  final List<Step> steps = new ArrayList<>();
  final List<TreeChange> changes = new ArrayList<>();
  final List<Id> ownEdits = new ArrayList<>();

  /** The numbers of the held edits, in the order of delivery. */
  final Set<Integer> log = new LinkedHashSet<>();

  private MemoryNodeStore store = MemoryNodeStore.EMPTY;

  ObservedReplica(int index, SiteTable sites, Random random) {
    this.index = index;
    // Lean's integers are unboxed below 2^31, so small site ids make the replay much faster.
    document =
        Document.createObserved(
            sites, random.nextInt(3), () -> random.nextInt(2, 2000), steps::add);
    hasListener = index % 2 == 0;
    if (hasListener) {
      document.setChangeListener((_, form) -> changes.addAll(form));
    }
  }

  /** Later edits then load their nodes from records. */
  void installCheckpoint() {
    DocumentSnapshot snapshot = document.createSnapshot();
    store = store.withChanges(snapshot.encodeHeader(), snapshot.encodeChangedRecords());
    document.installCheckpoint(snapshot, store);
  }

  NodeSource getNodes() {
    return DocumentNodes.of(document);
  }

  Stream<Node> streamNodes() {
    NodeSource nodes = getNodes();
    return Dumps.listAllNodes(document).stream()
        .map(node -> nodes.getNode(nodes.sites.pack(node.id())));
  }

  /** Returns the text families whose merged content differs from the stored one, as merged. */
  List<Node> listMergedFamilies() {
    List<Node> families = new ArrayList<>();
    for (Node family : streamNodes().filter(Node::hasDerivedText).toList()) {
      TextResolution resolution = TextResolution.of(getNodes(), family);
      if (!resolution.getPatches().isEmpty()) {
        resolution.listFamilies().stream()
            .filter(each -> each.id == family.id)
            .forEach(families::add);
      }
    }
    return families;
  }

  /** Returns an insertion, at index 0, of each entry and character of {@code node}. */
  static Stream<Step> streamEntries(Node node) {
    List<Entry> entries = new ArrayList<>(List.of(node.getEntries()));
    int offset = 0;
    for (Run run : node.text.getRuns()) {
      for (int index = 0; index < run.length(); index++, offset++) {
        for (long copy : run.copies()) {
          entries.add(new Entry.CodeUnit(copy, run.getKey(index), node.text.charAt(offset)));
        }
      }
    }
    return entries.stream().map(entry -> new Step(true, node.id, 0, entry));
  }
}
