package keel.formats.exporter;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import keel.core.Blob;
import keel.core.Conflict;
import keel.core.DocumentView;
import keel.core.Id;
import keel.core.InvalidOperationException;
import keel.core.NodeState;
import keel.core.NodeView;
import keel.formats.json.Json;
import keel.formats.presentation.Link;
import keel.formats.presentation.ManualTree;
import keel.formats.presentation.Origin;
import keel.formats.presentation.PresentedText;
import keel.formats.presentation.Presenter;
import keel.formats.presentation.Role;
import keel.formats.presentation.SourceScope;
import keel.formats.presentation.TargetIndex;
import keel.formats.xml.ConflictNotes;
import keel.formats.xml.DitaReferences;
import keel.formats.xml.InlineContent;
import keel.formats.xml.PictureReferences;
import keel.formats.xml.Reserved;
import keel.formats.xml.Vocabulary;
import keel.formats.xml.Whitespace;
import keel.formats.xml.XmlSyntax;
import keel.formats.xml.XmlWriter;
import org.jspecify.annotations.Nullable;

/**
 * What an export must know about its subtree before it writes the first byte. Every read of the
 * memory area happens here, so an export that needs a missing one fails without output.
 */
@SuppressWarnings("BadInstanceof") // A type pattern binds a nullable result and tests it at once.
public final class ManualIndex {
  public final DocumentView document;

  /** Names the hull and the release or date of the export; may be empty. */
  public final String caption;

  /** The exported node and its ancestors, the manual's root last. */
  public final List<NodeView> ancestors = new ArrayList<>();

  /**
   * The subtrees that are exported before the exported node, each with the presenter for its key
   * scope. They are indexed like it.
   */
  public final Map<Id, PrecedingWarnings.Warning> precedingWarnings = new LinkedHashMap<>();

  /** That of the nearest imported file around the exported node, else DocBook 5. */
  public final Vocabulary vocabulary;

  final Map<String, String> namespaces =
      new HashMap<>(Map.of("xlink", "http://www.w3.org/1999/xlink"));
  final NavigableSet<String> declarations = new TreeSet<>();
  final Set<String> uncheckedIds = new HashSet<>();

  /** The blobs that the subtree names. */
  public final Set<String> blobHashes = new LinkedHashSet<>();

  /** The first blob that an element with each unparsed entity names. */
  final Map<String, String> hashesByEntity = new HashMap<>();

  /** The blobs that some element names without an unparsed entity of their own. */
  final Set<String> undeclaredBlobHashes = new HashSet<>();

  /** For each XML id, the node that has it first, itself or in its text. */
  final Map<String, Id> nodesByXmlId = new HashMap<>();

  /** The XML id of each exported node that a cross-reference names by its node id. */
  final Map<Id, String> targetIds = new HashMap<>();

  /** The files, modules and map entries of the subtree, in document order. */
  final List<NodeView> publicationNodes = new ArrayList<>();

  /** Whether a descendant of the exported node was imported from a file of its own. */
  boolean hasNestedFile;

  /** Reads the manual with the notes of its conflicts. */
  public final Presenter presenter;

  /** The position before {@code child}, or at the end of {@code parent} if that is null. */
  private record Gap(Id parent, @Nullable Id child) {}

  /** How many deleted children of a retained node are at each position. */
  private final Map<Gap, Integer> deletedCounts = new HashMap<>();

  private final Map<Id, List<Conflict>> allConflicts = new HashMap<>();
  private @Nullable TargetIndex targetIndex;
  private final Set<Id> retainedNodes = new HashSet<>();
  private final Set<String> referencedNodes = new TreeSet<>();
  private final Set<@Nullable Id> parentNodes = new HashSet<>();
  private int conflictCount;

  /** Indexes the subtree of {@code root}, as it applies to {@code hull} unless that is null. */
  public ManualIndex(DocumentView document, Id root, String caption, @Nullable String hull) {
    this(document, root, caption, hull, () -> TargetIndex.build(document));
    List<Conflict> conflicts = document.listConflicts();
    conflicts.forEach(this::addConflict);
    if (isRootExcluded()) {
      throw new InvalidOperationException(
          InvalidOperationException.Code.BAD_REQUEST,
          "node " + root + " is marked for other hulls than " + hull);
    }
    document.walkSubtree(root, (node, _) -> indexNode(node));
    indexPrecedingWarnings();
    for (Conflict conflict : conflicts) {
      if (isUnderRoot(conflict.node())) {
        conflictCount++;
      }
    }
    referencedNodes.forEach(this::assignTargetId);
  }

  private ManualIndex(
      DocumentView document,
      Id root,
      String caption,
      @Nullable String hull,
      Supplier<TargetIndex> targets) {
    this.document = document;
    Vocabulary declared = null;
    for (Id id = root; id != null; id = ancestors.getLast().parent()) {
      ancestors.add(document.getNode(id));
      indexFile(ancestors.getLast().attributes());
      declared =
          declared != null ? declared : Vocabulary.findDeclared(ancestors.getLast().attributes());
    }
    vocabulary = declared != null ? declared : Vocabulary.DOCBOOK5;
    presenter =
        new Presenter(new ManualTree(document, this::annotateNode), () -> getTargetIndex(targets))
            .selectHull(hull);
    this.caption = presenter.hullFilter.formatCaption(caption);
  }

  /**
   * Indexes {@code section} without its subsections. Of the rest of the manual, it reads only what
   * precedes the section directly in its ancestors.
   */
  public static ManualIndex indexSection(
      DocumentView document, Id section, @Nullable String hull, Supplier<TargetIndex> targets) {
    ManualIndex index = new ManualIndex(document, section, "", hull, targets);
    // The index's own tree would cache nodes before their conflicts are known.
    ManualTree tree = new ManualTree(document);
    document.walkSubtree(
        section,
        (node, depth) -> {
          document.getConflicts(node.id()).forEach(index::addConflict);
          return depth == 0 || !tree.isSection(node);
        });
    for (Id warning :
        PrecedingWarnings.listWarnings(new Presenter(tree, targets), tree.getNode(section))
            .keySet()) {
      document.walkSubtree(
          warning,
          (node, _) -> {
            document.getConflicts(node.id()).forEach(index::addConflict);
            return true;
          });
    }
    document.walkSubtree(
        section, (node, depth) -> (depth == 0 || !tree.isSection(node)) && index.indexNode(node));
    index.indexPrecedingWarnings();
    return index;
  }

  private void indexPrecedingWarnings() {
    PrecedingWarnings.listWarnings(presenter, ancestors.getFirst())
        .forEach(
            (id, warning) -> {
              precedingWarnings.put(id, warning);
              document.walkSubtree(id, (node, _) -> indexNode(node));
            });
  }

  /** Returns a notice for each ancestor of {@code node} that lacks its deleted content. */
  public List<String> listIncompleteAncestors(NodeView node) {
    return presenter.tree.listPath(node).stream()
        .filter(step -> step.state() == NodeState.RETAINED && !step.id().equals(node.id()))
        .map(
            step ->
                "[INCOMPLETE: this is a part of “%s”, which was deleted. Its warnings may be missing.]"
                    .formatted(presenter.summarizeNode(step).text()))
        .toList();
  }

  /** Returns whether the hull filter excludes the exported node or an ancestor of it. */
  public boolean isRootExcluded() {
    return presenter.hullFilter.findExcludedAncestor(ancestors.getFirst()) != null;
  }

  /** Returns the version as {@code GET /status} reports it. */
  public String getVersion() {
    return HexFormat.of().toHexDigits(document.getVersion().getDigest());
  }

  /** Counts the open conflicts in the subtree, those of its deleted nodes included. */
  public int getConflictCount() {
    return conflictCount;
  }

  /** Returns whether a cross-reference names {@code node} by its node id. */
  public boolean isReferenced(@Nullable Id node) {
    return targetIds.containsKey(node);
  }

  public int getRetainedCount() {
    return retainedNodes.size();
  }

  boolean isRetained(Id node) {
    return retainedNodes.contains(node);
  }

  /** Bounds the nodes that content references can add. */
  public long getMaxReusedCount() {
    return 100_000 + 10L * document.getNodeCount();
  }

  /** Returns the notes of the conflicts that the label and text of {@code node} do not show. */
  public List<String> listConflictNotes(NodeView node) {
    List<String> notes = new ArrayList<>();
    for (Conflict conflict : getConflicts(node.id())) {
      List<ConflictNotes.Dispute> disputes = ConflictNotes.listDisputes(List.of(conflict));
      if (disputes.isEmpty()) {
        notes.add("[open conflict: " + Json.getPublicName(conflict.kind()).replace('_', ' ') + "]");
      } else if (conflict.attribute() != null && node.text().isEmpty()) {
        notes.add(ConflictNotes.formatNote(disputes.getFirst()));
      }
    }
    return notes;
  }

  public List<Conflict> getConflicts(Id node) {
    return allConflicts.getOrDefault(node, List.of());
  }

  /**
   * Returns the notice for the deleted children of {@code parent} before {@code child}, or at its
   * end.
   */
  public @Nullable String findGapNotice(Id parent, @Nullable Id child) {
    Integer count = deletedCounts.isEmpty() ? null : deletedCounts.get(new Gap(parent, child));
    return count == null ? null : formatGapNotice(count);
  }

  static String formatGapNotice(int count) {
    return "[INCOMPLETE: "
        + count
        + (count == 1 ? " deleted item is" : " deleted items are")
        + " missing here.]";
  }

  /** Returns the XML id of {@code node}, unless an earlier node of the subtree has it too. */
  public @Nullable String findUniqueXmlId(NodeView node) {
    String xmlId = findXmlId(node.attributes());
    return node.id().equals(nodesByXmlId.get(xmlId)) ? xmlId : null;
  }

  /** Returns the children of any visible node. A leaf of a whole manual is not read again. */
  List<NodeView> readChildren(Id parent) {
    if (ancestors.size() == 1
        && presenter.hullFilter.hull == null
        && !parentNodes.contains(parent)) {
      return List.of();
    }
    List<NodeView> children = new ArrayList<>();
    // Unlike getNode, a walk does not decode the parent again for each child.
    document.walkSubtree(
        parent,
        (node, depth) -> {
          if (depth > 0) {
            children.add(annotateNode(node));
          }
          return depth == 0;
        });
    return children;
  }

  private void addConflict(Conflict conflict) {
    allConflicts.computeIfAbsent(conflict.node(), _ -> new ArrayList<>()).add(conflict);
  }

  private NodeView annotateNode(NodeView node) {
    return ConflictNotes.annotateNode(node, getConflicts(node.id()));
  }

  private TargetIndex getTargetIndex(Supplier<TargetIndex> targets) {
    if (targetIndex == null) {
      targetIndex = targets.get();
    }
    return targetIndex;
  }

  private boolean indexNode(NodeView node) {
    parentNodes.add(node.parent());
    if (presenter.hullFilter.isExcluded(node)) {
      return false;
    }
    if (node.attributes().containsKey(Reserved.FILE)
        || node.type().equals("dmodule")
        || DitaReferences.TOPIC_REFERENCES.contains(node.type())
        || DitaReferences.MAP_GROUPS.contains(node.type())) {
      publicationNodes.add(node);
    }
    hasNestedFile |=
        node.attributes().containsKey(Reserved.FILE)
            && !node.id().equals(ancestors.getFirst().id());
    if (node.state() == NodeState.RETAINED) {
      indexGaps(node.id());
    }
    InlineContent.forEachElement(node, attributes -> indexAttributes(node.id(), attributes));
    if (!node.marks().isEmpty() && isForeign(presenter.tree.getOrigin(node).source())) {
      indexReferencedItems(node);
    }
    return true;
  }

  /** Returns whether the export must translate the markup of {@code scope}. */
  boolean isForeign(SourceScope scope) {
    Vocabulary source = scope.vocabulary();
    return source != null
        && source != vocabulary
        && vocabulary != Vocabulary.GENERIC
        && !(source.isDocBook() && vocabulary.isDocBook());
  }

  /**
   * Another vocabulary may number a step differently, and only DocBook can state a number, so a
   * reference to such a target must remain one.
   */
  private void indexReferencedItems(NodeView holder) {
    for (PresentedText.Span span : presenter.presentNode(holder).text().spans()) {
      Link link = span.generated().link();
      Id target = link == null || link.isBroken() ? null : link.node();
      if (link != null
          && target != null
          && (Role.fromType(presenter.tree.getType(target)) == Role.ITEM
              || (link.footnote() == null && losesStatedNumber(presenter.tree.getNode(target))))) {
        referencedNodes.add(target.toString());
      }
    }
  }

  /**
   * Returns whether the export has no attribute for the {@code label} that numbers {@code node}.
   */
  boolean losesStatedNumber(NodeView node) {
    return (vocabulary == Vocabulary.DITA || vocabulary == Vocabulary.S1000D)
        && node.attributes().containsKey("label")
        && !presenter.numberNode(node).name().isEmpty();
  }

  private void indexGaps(Id parent) {
    retainedNodes.add(parent);
    Set<Id> visible = new HashSet<>(document.getChildren(parent));
    Id next = null;
    for (Id child : document.getContentChildren(parent).reversed()) {
      if (visible.contains(child)) {
        next = child;
      } else {
        deletedCounts.merge(new Gap(parent, next), 1, Integer::sum);
      }
    }
  }

  private void indexAttributes(Id node, Map<String, String> attributes) {
    if (attributes.isEmpty()) {
      return;
    }
    indexFile(attributes);
    if (Blob.findHash(attributes) instanceof String hash) {
      blobHashes.add(hash);
      String entityName = PictureReferences.findEntityName(attributes);
      if (entityName == null
          || !hashesByEntity.computeIfAbsent(entityName, _ -> hash).equals(hash)) {
        undeclaredBlobHashes.add(hash);
      }
    }
    String xmlId = findXmlId(attributes);
    if (xmlId != null) {
      nodesByXmlId.putIfAbsent(xmlId, node);
    }
    String target = attributes.get(Reserved.TARGET);
    if (target != null) {
      referencedNodes.add(target);
    }
  }

  private @Nullable String findXmlId(Map<String, String> attributes) {
    String id = attributes.get(vocabulary.getIdAttribute());
    id = id != null ? id : attributes.getOrDefault("xml:id", attributes.get("id"));
    return id != null && XmlSyntax.isLocalName(id) ? id : null;
  }

  private void indexFile(Map<String, String> attributes) {
    attributes.forEach(
        (name, value) -> {
          if (XmlWriter.findDeclaredPrefix(name, value) instanceof String prefix) {
            namespaces.putIfAbsent(prefix, value);
          } else if (name.equals(Reserved.UNCHECKED_IDS)) {
            uncheckedIds.addAll(Whitespace.splitWords(value));
          } else if (name.equals(Reserved.DECLARATIONS)) {
            value.lines().forEach(declarations::add);
          }
        });
  }

  /** Returns whether the export writes {@code node} at its own position. */
  boolean isInSubtree(Id node) {
    return isUnderRoot(node)
        && (presenter.hullFilter.hull == null
            || presenter.hullFilter.findExcludedAncestor(presenter.tree.getNode(node)) == null);
  }

  /** Returns whether {@code node} is in the exported node or one of its preceding warnings. */
  private boolean isUnderRoot(Id node) {
    Id id = node;
    while (ancestors.size() > 1
        && id != null
        && !id.equals(ancestors.getFirst().id())
        && !precedingWarnings.containsKey(id)) {
      id = presenter.tree.getNode(id).parent();
    }
    return id != null;
  }

  private void assignTargetId(String name) {
    NodeView node = presenter.targets.findNamedNode(name);
    if (node == null) {
      return; // It is in another manual, or in a memory area that is not fetched.
    }
    Id id = node.id();
    Origin origin = presenter.tree.getOrigin(node);
    if (node.state() == NodeState.DELETED || node.type().charAt(0) == '#' || !isInSubtree(id)) {
      return;
    }
    String xmlId = findXmlId(node.attributes());
    // DITA and S1000D repeat ids across files by design.
    if (xmlId == null
        || (vocabulary.isDocBook()
            ? !id.equals(nodesByXmlId.get(xmlId))
            : !origin.source().sharesIds(origin.container()))) {
      xmlId = Reserved.PREFIX + id;
      while (nodesByXmlId.putIfAbsent(xmlId, id) != null) {
        xmlId += "_";
      }
    }
    targetIds.put(id, xmlId);
  }
}
