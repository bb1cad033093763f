package keel.formats.presentation;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import keel.core.ArchiveUnavailableException;
import keel.core.DocumentView;
import keel.core.Id;
import keel.core.InvalidOperationException;
import keel.core.Mark;
import keel.core.MergeRules;
import keel.core.NodeState;
import keel.core.NodeView;
import keel.core.Operation.SplitText;
import keel.core.view.CachingView;
import keel.formats.xml.DitaReferences;
import keel.formats.xml.Reserved;
import keel.formats.xml.Vocabulary;
import org.jspecify.annotations.Nullable;

/**
 * The manual as its readers divide it: sections, DITA map entries, and the imported file around
 * each node. It caches what it reads, so it serves one state on one thread.
 */
public final class ManualTree {
  private static final int CHILD_IDS_PER_READ = 16;
  private static final int MAX_CACHE_SIZE = 2048;

  /** Reading a node reads its parent, which is slow if that has a long child list. */
  private static final int MIN_CACHED_CHILD_COUNT = 64;

  /** More nodes were read than the limit allows. */
  public static final class ReadLimitException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public ReadLimitException() {
      super(null, null, false, false);
    }
  }

  /**
   * The types of recently read sections, for successive trees on one thread. A node's type never
   * changes, and a chapter's number needs the types of all chapters, which lie far apart in
   * storage.
   */
  public static final class TypeCache {
    private final Map<Id, String> sectionTypes = createCache();
  }

  private final CachingView document;
  private final Map<Id, String> sectionTypes;
  private final UnaryOperator<NodeView> annotator;
  private final Map<Id, NodeView> nodes = createCache();
  private final Map<Id, List<Id>> children = createCache();
  private final Map<Id, Origin> origins = createCache();
  private final Map<Id, List<NodeView>> splitPartsByParent = createCache();
  final InitialScopes initialScopes;
  public final ModuleEdits moduleEdits = new ModuleEdits(this);
  private long remainingReadCount;

  private ManualTree(
      DocumentView document,
      long readLimit,
      UnaryOperator<NodeView> annotator,
      Map<Id, String> sectionTypes) {
    this.document = new CachingView(document, MIN_CACHED_CHILD_COUNT);
    this.annotator = annotator;
    this.sectionTypes = sectionTypes;
    remainingReadCount = readLimit;
    initialScopes = new InitialScopes(this, this.document);
  }

  /** Reading more than {@code readLimit} nodes throws {@link ReadLimitException}. */
  public ManualTree(DocumentView document, long readLimit, TypeCache types) {
    this(document, readLimit, UnaryOperator.identity(), types.sectionTypes);
  }

  /** {@code annotator} may change each node as it is read. */
  public ManualTree(DocumentView document, UnaryOperator<NodeView> annotator) {
    this(document, Long.MAX_VALUE, annotator, createCache());
  }

  public ManualTree(DocumentView document) {
    this(document, UnaryOperator.identity());
  }

  /** Returns a map that forgets its least recently used entries, so that an export stays small. */
  static <K, V> Map<K, V> createCache() {
    return new LinkedHashMap<>(16, 0.75f, true) {
      @Override
      protected boolean removeEldestEntry(Map.Entry<K, V> eldest) {
        return size() > MAX_CACHE_SIZE;
      }
    };
  }

  /**
   * Returns whether this is a release from before format 5. It keeps the words that its approvals
   * cover, so a change of any unnumbered words must not apply to it.
   */
  public boolean predatesFormatFive() {
    return getDocument().getRules().compareTo(MergeRules.FORMAT_5) < 0;
  }

  public CachingView getDocument() {
    return document;
  }

  public NodeView getNode(Id id) {
    NodeView node = nodes.get(id);
    if (node == null) {
      countReads(1);
      node = annotator.apply(document.getNode(id));
      nodes.put(id, node);
    }
    return node;
  }

  /** Spares a later read of {@code node}, which is as the document returned it. */
  public void cacheNode(NodeView node) {
    nodes.put(node.id(), annotator.apply(node));
  }

  /** Returns null if this peer does not hold the node, or not yet. */
  public @Nullable NodeView findNode(@Nullable Id id) {
    try {
      return id == null ? null : getNode(id);
    } catch (InvalidOperationException | ArchiveUnavailableException e) {
      return null;
    }
  }

  /** Returns the visible children. Those of a deleted node may need the archive, so it has none. */
  public List<Id> getChildren(NodeView node) {
    List<Id> ids = node.state() == NodeState.DELETED ? List.of() : children.get(node.id());
    if (ids == null) {
      ids = document.getChildren(node.id());
      countReads(1 + ids.size() / CHILD_IDS_PER_READ);
      children.put(node.id(), ids);
    }
    return ids;
  }

  /** Returns {@code target} and the siblings with text that was split off it, in their order. */
  public List<Targets.Target> listParts(Targets.Target target) {
    Mark mark = target.mark();
    String xmlId = (mark == null ? target.node().attributes() : mark.attributes()).get("id");
    NodeView parent = findNode(target.node().parent());
    if (xmlId == null || parent == null) {
      return List.of(target);
    }
    List<Targets.Target> parts = new ArrayList<>(List.of(target));
    // The id of a phrase leads to its first part, which a move can make one that was split off.
    List<NodeView> candidates =
        mark != null && target.node().attributes().containsKey(SplitText.ORIGIN_ATTRIBUTE)
            ? getChildren(parent).stream().map(this::getNode).toList()
            : splitPartsByParent.computeIfAbsent(parent.id(), _ -> readSplitParts(parent));
    for (NodeView part : candidates) {
      if (mark == null && xmlId.equals(part.attributes().get(SplitText.ORIGIN_ATTRIBUTE))) {
        parts.add(new Targets.Target(part, null));
      } else if (mark != null && !part.id().equals(target.node().id())) {
        part.marks().stream()
            .filter(other -> xmlId.equals(other.attributes().get("id")))
            .findFirst()
            .ifPresent(other -> parts.add(new Targets.Target(part, other)));
      }
    }
    parts.sort(Comparator.comparingInt(part -> getChildren(parent).indexOf(part.node().id())));
    return parts;
  }

  private List<NodeView> readSplitParts(NodeView parent) {
    return getChildren(parent).stream()
        .map(this::getNode)
        .filter(child -> child.attributes().containsKey(SplitText.ORIGIN_ATTRIBUTE))
        .toList();
  }

  public String getType(Id id) {
    countReads(1);
    String type = sectionTypes.get(id);
    if (type == null) {
      type = document.getType(id);
      if (Profile.SECTIONS.contains(type)) {
        sectionTypes.put(id, type);
      }
    }
    return type;
  }

  /** Returns the nodes from the root to {@code node}, both included. */
  public List<NodeView> listPath(NodeView node) {
    List<NodeView> path = new ArrayList<>();
    for (NodeView step = node; step != null; step = findNode(step.parent())) {
      path.add(step);
    }
    return path.reversed();
  }

  public Origin getOrigin(NodeView node) {
    Origin cached = origins.get(node.id());
    if (cached != null) {
      return cached;
    }
    Deque<NodeView> path = new ArrayDeque<>(4);
    Origin origin = Origin.NONE;
    for (NodeView step = node; step != null; step = findNode(step.parent())) {
      Origin known = origins.get(step.id());
      if (known != null) {
        origin = known;
        break;
      }
      path.push(step);
    }
    for (NodeView step : path) {
      origin = initialScopes.enterNode(origin, step);
      origins.put(step.id(), origin);
    }
    return origin;
  }

  /** Returns whether {@code node} has a heading and a page of its own. */
  public boolean isSection(NodeView node) {
    String type = node.type();
    if (node.parent() == null) {
      return true;
    } else if (!isDita(node)) {
      return Profile.SECTIONS.contains(type);
    } else if (isMapEntry(node)) {
      NodeView topic = findTopic(node);
      return topic != null
          ? !topic.type().endsWith("map")
          : Profile.SECTIONS.contains(type) || node.attributes().containsKey("navtitle");
    }
    return (Profile.SECTIONS.contains(type) || DitaReferences.isTopicOrMap(type, node.attributes()))
        && !isReferencedTopic(node);
  }

  /** Returns whether {@code node} needs no attribute to be a section. */
  public static boolean hasSectionType(NodeView node) {
    return Profile.SECTIONS.contains(node.type());
  }

  /** Returns whether a child of {@code parent} is a section by its {@code type} alone. */
  public boolean isSectionType(NodeView parent, String type) {
    return Profile.SECTIONS.contains(type) && !isDita(parent);
  }

  /** Returns the nearest section that is or contains {@code node}. */
  public NodeView findSection(NodeView node) {
    NodeView step = node;
    while (!isSection(step)) {
      NodeView parent = findNode(step.parent());
      if (parent == null) {
        break;
      }
      step = parent;
    }
    return step;
  }

  /** Returns whether {@code node} is the DITA topic or map that its parent, a map entry, names. */
  public boolean isReferencedTopic(NodeView node) {
    NodeView parent = node.attributes().containsKey(Reserved.FILE) ? findNode(node.parent()) : null;
    NodeView topic = parent == null ? null : findTopic(parent);
    return topic != null && topic.id().equals(node.id());
  }

  /** Returns whether the children of {@code node} read as those of its parent. */
  public boolean isTransparent(NodeView node) {
    return (Profile.BODIES.contains(node.type()) && node.text().isEmpty() && node.parent() != null)
        || isReferencedTopic(node);
  }

  /** Returns the topic or map that stands in {@code node}, if that is an entry of a DITA map. */
  public @Nullable NodeView findTopic(NodeView node) {
    if (DitaReferences.hasTarget(node.attributes()) && isMapEntry(node)) {
      for (Id child : getChildren(node)) {
        if (getNode(child).attributes().containsKey(Reserved.FILE)
            && DitaReferences.namesFile(
                node.attributes(),
                getOrigin(node).source().file(),
                getOrigin(getNode(child)).scope())) {
          return getNode(child);
        }
      }
    }
    return null;
  }

  public boolean isMapEntry(NodeView node) {
    return DitaReferences.TOPIC_REFERENCES.contains(node.type()) && isDita(node);
  }

  boolean isDita(NodeView node) {
    return getOrigin(node).vocabulary() == Vocabulary.DITA;
  }

  public @Nullable NodeView findChild(NodeView node, Predicate<String> acceptsType) {
    for (Id child : getChildren(node)) {
      if (acceptsType.test(getType(child))) {
        return getNode(child);
      }
    }
    return null;
  }

  /** Visits the descendants of {@code root}, and reads only the type of most. */
  void walkTypes(Id root, BiPredicate<Id, String> entersNode) {
    Deque<Iterator<Id>> pending = new ArrayDeque<>(List.of(document.getChildren(root).iterator()));
    while (!pending.isEmpty()) {
      if (!pending.getFirst().hasNext()) {
        pending.pop();
        continue;
      }
      Id id = pending.getFirst().next();
      if (entersNode.test(id, getType(id))) {
        pending.push(document.getChildren(id).iterator());
      }
    }
  }

  /** Visits {@code root} and the children of each node for which {@code visitor} returns true. */
  void walkNodes(NodeView root, Predicate<NodeView> visitor) {
    document.walkSubtree(
        root.id(),
        (node, _) -> {
          countReads(1);
          return visitor.test(annotator.apply(node)) && node.state() != NodeState.DELETED;
        });
  }

  private void countReads(int readCount) {
    remainingReadCount -= readCount;
    if (remainingReadCount < 0) {
      throw new ReadLimitException();
    }
  }
}
