package keel.formats.presentation;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import keel.core.Id;
import keel.core.Mark;
import keel.core.NodeView;
import keel.formats.xml.Fragments;
import keel.formats.xml.Reserved;
import keel.formats.xml.SignalWords;
import keel.formats.xml.TextRun;
import keel.formats.xml.Vocabulary;
import org.jspecify.annotations.Nullable;

/**
 * The one definition of a warning, and of what it governs: all content after it, up to the end of
 * the nearest section or procedure around it.
 */
public final class Warnings {
  /** The {@code role} of an imported box that may be a warning, though no known word says so. */
  public static final String UNCLASSIFIED_BOX_ROLE = "unclassified-box";

  private static final List<String> LEVEL_ATTRIBUTES =
      List.of("type", "othertype", "role", "outputclass");

  /** The containers that belong as a whole to a signal word at their start. */
  private static final Set<String> BOX_TYPES =
      Set.of("blockquote", "definitionListItem", "dlentry", "lq", "sidebar", "varlistentry");

  private static final Set<String> CONTINUATION_TYPES =
      Set.of("fig", "figure", "image", "informalfigure", "mediaobject", "ol", "orderedlist");
  private static final Pattern PROCEDURE_TYPE = Pattern.compile("(?i).*procedure|steps");

  /** What the warnings in the cells of a table extend to, in ascending order. */
  private enum TableExtent {
    NONE,
    OWN_NODES,
    WHOLE_TABLE
  }

  /** {@code valueNodes} are in the cells where a signal word names a column or a value. */
  private record TableWarnings(TableExtent extent, Set<Id> valueNodes) {}

  private final Presenter presenter;
  private final ManualTree tree;
  private final Map<Id, TableWarnings> warningsByTable;
  private final Map<Id, Set<Id>> continuationsByParent;

  /** Shares the caches of {@code base}, the instance outside reused content, if there is one. */
  Warnings(Presenter presenter, ManualTree tree, @Nullable Warnings base) {
    this.presenter = presenter;
    this.tree = tree;
    warningsByTable = base == null ? ManualTree.createCache() : base.warningsByTable;
    continuationsByParent = base == null ? ManualTree.createCache() : base.continuationsByParent;
  }

  /**
   * Returns whether {@code node}, with its subtree, is a warning by its type or signal word, a
   * table that lays one out, or content that one introduces. It ignores the ancestors.
   */
  public boolean isWarning(NodeView node) {
    return (startsWarning(node) && !isTableValue(node))
        || (presenter.findRole(node) == Role.TABLE
            && readTable(node).extent == TableExtent.WHOLE_TABLE)
        || (node.parent() != null
            && canContinueWarning(node)
            && continuationsByParent
                .computeIfAbsent(node.parent(), this::listContinuations)
                .contains(node.id()));
  }

  /**
   * Returns whether {@code node} is a section or procedure, whose warnings govern nothing after it.
   */
  public boolean endsScope(NodeView node) {
    Role role = presenter.findRole(node);
    return role == Role.SECTION
        ? !tree.isReferencedTopic(node)
        : role == Role.STEPS
            && PROCEDURE_TYPE.matcher(node.type()).matches()
            && tree.listPath(node).stream()
                .noneMatch(step -> Role.fromType(step.type()) == Role.ITEM);
  }

  /** Returns whether a cell of {@code table} has a warning. */
  boolean containsWarning(NodeView table) {
    return readTable(table).extent != TableExtent.NONE;
  }

  private boolean startsWarning(NodeView node) {
    return switch (presenter.findRole(node)) {
      case WARNING, CAUTION -> true;
      case NOTE ->
          node.type().equals("important")
              || hasLevelAttribute(presenter.findSeveritySource(node))
              || hasSignalWord(node.label())
              || hasSignalWord(readEdgeText(node, /* isLast= */ false));
      case PARAGRAPH, ITEM ->
          hasSignalWord(node.label()) || hasWarningText(node) || hasLevelAttribute(node);
      case LISTING, LIST, STEPS, TABLE ->
          // A title such as "WARNING LAMPS" names the subject.
          (SignalWords.isWarningLevel(SignalWords.findUnambiguousLevel(node.label()))
                  || hasWarningText(node))
              && !endsScope(node);
      case OTHER ->
          hasSignalWord(node.label())
              || (hasWarningText(node) && !isField(node))
              || (BOX_TYPES.contains(node.type())
                  && (hasLevelAttribute(node) || startsWithSignalWord(node)));
      default -> false;
    };
  }

  private String readText(NodeView node) {
    return ResolvedText.readText(presenter, node);
  }

  private boolean hasWarningText(NodeView node) {
    return hasSignalWord(readText(node))
        || node.marks().stream().anyMatch(mark -> isWarningFootnote(node, mark));
  }

  private boolean isWarningFootnote(NodeView holder, Mark mark) {
    String xml = mark.attributes().getOrDefault(Reserved.OBJECT, "");
    if (!Profile.FOOTNOTES.contains(mark.type()) || xml.isBlank()) {
      return false;
    }
    TextRun content =
        TextRun.convertNodes(
            tree.getOrigin(holder).getVocabularyOrDefault(),
            Fragments.parseObject(xml, mark.attributes()),
            false);
    return hasSignalWord(content.text())
        || content.marks().stream()
            .anyMatch(
                inner ->
                    SignalWords.isWarningLevel(SignalWords.findWordLevel(inner.type()))
                        || hasLevelAttribute(inner.attributes()));
  }

  /** Returns whether the text of {@code node} is a name or a value, such as "WARNING PLATE". */
  private boolean isField(NodeView node) {
    if (node.type().matches("bridgehead|div|info|stepsection")) {
      return false;
    }
    String text = readText(node);
    return Profile.NAMES.contains(node.type())
        || (node.parent() != null && "line".equals(Profile.STYLES.get(tree.getType(node.parent()))))
        || (SignalWords.isBareWord(text) && tree.getChildren(node).isEmpty())
        // S1000D has its sentences in paragraphs, and many names in capitals.
        || (tree.getOrigin(node).vocabulary() == Vocabulary.S1000D
            && SignalWords.findUnambiguousLevel(text).isEmpty());
  }

  private boolean startsWithSignalWord(NodeView box) {
    List<Id> children = tree.getChildren(box);
    return hasSignalWord(readText(box))
        || (!children.isEmpty() && hasSignalWord(readText(tree.getNode(children.getFirst()))));
  }

  private static boolean hasLevelAttribute(NodeView node) {
    return hasLevelAttribute(node.attributes());
  }

  private static boolean hasLevelAttribute(Map<String, String> attributes) {
    return findLevelValue(attributes) != null;
  }

  /** Returns the value of the attribute that makes a paragraph, item or box a warning, or null. */
  public @Nullable String findLevelAttribute(NodeView node) {
    Role role = Role.fromType(node.type());
    return role == Role.PARAGRAPH || role == Role.ITEM || BOX_TYPES.contains(node.type())
        ? findLevelValue(node.attributes())
        : null;
  }

  /** Returns the {@link SignalWords} level that an attribute gives {@code node}, or "". */
  public String findAttributeLevel(NodeView node) {
    String value =
        Role.fromType(node.type()).isAdmonition()
            ? findLevelValue(node.attributes())
            : findLevelAttribute(node);
    return value == null ? "" : SignalWords.findWordLevel(value);
  }

  /** Returns whether the title or the first text of {@code node} states {@code level}. */
  public boolean statesLevel(NodeView node, String level) {
    return SignalWords.findLevel(node.label()).equals(level)
        || SignalWords.findLevel(readEdgeText(node, /* isLast= */ false)).equals(level);
  }

  private static @Nullable String findLevelValue(Map<String, String> attributes) {
    return attributes.isEmpty()
        ? null
        : LEVEL_ATTRIBUTES.stream()
            .map(name -> attributes.getOrDefault(name, ""))
            .filter(
                value ->
                    value.equals("restriction")
                        || value.equals(UNCLASSIFIED_BOX_ROLE)
                        || SignalWords.isWarningLevel(SignalWords.findWordLevel(value)))
            .findFirst()
            .orElse(null);
  }

  private static boolean hasSignalWord(String text) {
    return !text.isEmpty() && SignalWords.isWarningLevel(SignalWords.findLevel(text));
  }

  /** Returns the first or last text of {@code node}, which may be that of a child. */
  private String readEdgeText(NodeView node, boolean isLast) {
    List<Id> children = tree.getChildren(node);
    return children.isEmpty() || (!isLast && !node.text().isEmpty())
        ? readText(node)
        : readText(tree.getNode(isLast ? children.getLast() : children.getFirst()));
  }

  /** A bare signal word or a final colon introduces the next block. */
  private boolean introducesNextBlock(NodeView node) {
    String text = readEdgeText(node, /* isLast= */ true);
    return text.strip().endsWith(":") || SignalWords.isBareWord(text);
  }

  private boolean canContinueWarning(NodeView node) {
    Role role = presenter.findRole(node);
    return role == Role.PARAGRAPH
        || role == Role.LIST
        || role == Role.LISTING
        || role == Role.TABLE
        || CONTINUATION_TYPES.contains(node.type());
  }

  /**
   * In an item, a warning that introduces a block or has a signal word as its heading may extend to
   * all the following blocks. Elsewhere, a paragraph that is only a signal word heads the run of
   * paragraphs and lists after it.
   */
  private Set<Id> listContinuations(Id parentId) {
    NodeView parent = tree.getNode(parentId);
    boolean isInItem = presenter.findRole(parent) == Role.ITEM;
    Set<Id> continuations = new HashSet<>();
    boolean isOpen = false;
    boolean isUnderHeading = false;
    for (Id id : tree.getChildren(parent)) {
      if (Role.fromType(tree.getType(id)) == Role.COMMENT) {
        continue;
      }
      NodeView node = tree.getNode(id);
      Role role = Role.fromType(node.type());
      boolean isContinuation =
          canContinueWarning(node)
              && (isOpen || (isUnderHeading && (role == Role.PARAGRAPH || role == Role.LIST)));
      if (isContinuation) {
        continuations.add(id);
      }
      isOpen &= isInItem;
      isUnderHeading &= isContinuation;
      NodeView reused =
          role == Role.PARAGRAPH || role.isAdmonition() ? presenter.findReusedNode(node) : null;
      NodeView shown = reused == null ? node : reused;
      if (isContinuation
          || ((startsWarning(node) || (reused != null && startsWarning(reused)))
              && !isTableValue(node))) {
        isUnderHeading |= !role.isAdmonition() && SignalWords.isBareWord(readText(shown));
        isOpen |=
            introducesNextBlock(shown)
                || (isInItem && SignalWords.isBareWord(readEdgeText(shown, /* isLast= */ false)));
      }
    }
    return continuations;
  }

  private boolean isTableValue(NodeView node) {
    if (!SignalWords.isBareWord(readEdgeText(node, /* isLast= */ false))) {
      return false;
    }
    NodeView table =
        tree.listPath(node).reversed().stream()
            .filter(step -> Role.fromType(step.type()) == Role.TABLE)
            .findFirst()
            .orElse(null);
    return table != null && readTable(table).valueNodes.contains(node.id());
  }

  private TableWarnings readTable(NodeView table) {
    return warningsByTable.computeIfAbsent(table.id(), _ -> classifyTable(table));
  }

  /**
   * Any other cell may hold the text of a warning, unless the table has column headings and the
   * warning is a complete block.
   */
  private TableWarnings classifyTable(NodeView table) {
    Set<Id> valueNodes = new HashSet<>();
    boolean hasColumnHeadings = false;
    boolean hasWarning = false;
    boolean hasIncompleteWarning = false;
    boolean isFirstRow = true;
    Deque<Id> pending = new ArrayDeque<>(List.of(table.id()));
    while (!pending.isEmpty()) {
      NodeView row = tree.getNode(pending.pop());
      if (Role.fromType(row.type()) != Role.ROW) {
        hasWarning |= startsWarning(row);
        tree.getChildren(row).reversed().forEach(pending::push);
        continue;
      }
      List<List<NodeView>> cells = tree.getChildren(row).stream().map(this::listSubtree).toList();
      List<String> texts = cells.stream().map(this::joinTexts).toList();
      boolean isHeadingRow = isHeadingRow(row);
      hasColumnHeadings |=
          isHeadingRow && texts.stream().filter(SignalWords::hasLetter).count() > 1;
      for (int index = 0; index < cells.size(); index++) {
        boolean isValue =
            SignalWords.isTableValue(texts, index, isHeadingRow, isFirstRow && !pending.isEmpty());
        for (NodeView node : cells.get(index)) {
          boolean isEntry = Role.fromType(node.type()) == Role.ENTRY;
          if (isValue) {
            valueNodes.add(node.id());
          } else if (isEntry ? hasWarningText(node) : startsWarning(node)) {
            hasWarning = true;
            hasIncompleteWarning |= isEntry || introducesNextBlock(cells.get(index).getLast());
          }
        }
      }
      isFirstRow = false;
    }
    return new TableWarnings(
        !hasWarning
            ? TableExtent.NONE
            : hasColumnHeadings && !hasIncompleteWarning
                ? TableExtent.OWN_NODES
                : TableExtent.WHOLE_TABLE,
        valueNodes);
  }

  boolean isHeadingRow(NodeView row) {
    return Profile.HEADING_ROWS.contains(row.type())
        || (row.parent() != null && Profile.HEADING_ROWS.contains(tree.getType(row.parent())))
        || (!tree.getChildren(row).isEmpty()
            && tree.findChild(row, type -> !type.equals("th")) == null);
  }

  private List<NodeView> listSubtree(Id root) {
    List<NodeView> nodes = new ArrayList<>();
    tree.walkNodes(tree.getNode(root), nodes::add);
    return nodes;
  }

  private String joinTexts(List<NodeView> nodes) {
    return String.join(" ", nodes.stream().map(this::readText).toList()).strip();
  }
}
