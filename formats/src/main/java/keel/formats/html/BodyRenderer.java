package keel.formats.html;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import keel.core.Id;
import keel.core.NodeState;
import keel.core.NodeView;
import keel.core.table.Grid;
import keel.formats.comparison.ChangeBars;
import keel.formats.comparison.WarningChanges;
import keel.formats.exporter.PrecedingWarnings;
import keel.formats.exporter.TableGrids;
import keel.formats.json.Json;
import keel.formats.presentation.Grids;
import keel.formats.presentation.ManualTree;
import keel.formats.presentation.Presentation;
import keel.formats.presentation.Presenter;
import keel.formats.presentation.Role;
import keel.formats.xml.XmlHandler;
import org.jspecify.annotations.Nullable;

/**
 * Sends the presentation of a subtree to a handler as HTML elements, without recursion. Tags and
 * classes are fixed strings, so nothing from the manual becomes markup. A block has the class of
 * its {@link Role} and of its style.
 */
public final class BodyRenderer {
  private static final int MAX_REUSE_DEPTH = 50;

  /** What a whole page adds to the presentation of its nodes. The defaults suit an excerpt. */
  public interface Page {
    /** Returns the id of the element for {@code node}, or null if the page has none. */
    default @Nullable String findAnchor(NodeView node) {
      return null;
    }

    /** Returns the URL of the element for {@code node}, or null if the export has none. */
    default @Nullable String findHref(NodeView node) {
      String anchor = findAnchor(node);
      return anchor == null ? null : "#" + anchor;
    }

    /**
     * Returns the notice for the deleted children of {@code parent} before {@code child}, or at its
     * end.
     */
    default @Nullable String findGapNotice(Id parent, @Nullable Id child) {
      return null;
    }

    /** Returns the notes of the conflicts that the label and text of {@code node} do not show. */
    default List<String> listConflictNotes(NodeView node) {
      return List.of();
    }

    /** Returns the approval status of {@code section}, or "". */
    default String formatStatus(NodeView section) {
      return "";
    }

    default ChangeBars getChangeBars() {
      return ChangeBars.NONE;
    }

    /** Returns whether the page has a link to the section {@code node} instead of its content. */
    default boolean isOnlyLinked(NodeView node) {
      return false;
    }
  }

  /**
   * The layout of the enclosing table. A cell of an earlier row reaches into {@code spannedRows}.
   */
  private record Table(List<Grid.Column> columns, Map<Id, Grid.Row> rows, Set<Id> spannedRows) {
    static final Table NONE = new Table(List.of(), Map.of(), Set.of());
  }

  private interface Task {
    void run() throws IOException;
  }

  /**
   * What a node inherits.
   *
   * @param level that of a section here; the root has 1
   * @param presenter resolves keys in the key scope that applies here
   */
  private record Context(
      String parentTag, int level, int reuseDepth, Table table, Presenter presenter) {
    Context enterTag(String tag) {
      return new Context(tag, level, reuseDepth, table, presenter);
    }
  }

  private final Presenter presenter;
  private final ManualTree tree;
  private final Page page;
  private final XmlHandler output;
  private final TextRenderer texts;
  private final Deque<Task> tasks = new ArrayDeque<>();
  private final Map<Id, Table> reusedTables = new HashMap<>();
  private long remainingReusedCount;
  private String lastStatus = "";

  /** The subsection that has just ended, until the content of its parent resumes. */
  private @Nullable NodeView endedSection;

  /** {@code maxReusedCount} bounds the nodes that nested content references can generate. */
  public BodyRenderer(Presenter presenter, Page page, XmlHandler output, long maxReusedCount) {
    this.presenter = presenter;
    this.tree = presenter.tree;
    this.page = page;
    this.output = output;
    texts = new TextRenderer(output, id -> page.findHref(presenter.tree.getNode(id)));
    remainingReusedCount = maxReusedCount;
  }

  public void renderSubtree(Id root) throws IOException {
    runTasks(
        List.of(
            () -> renderNode(tree.getNode(root), new Context("", 1, 0, Table.NONE, presenter))));
  }

  /** Renders the conditions of nodes that are not on the page. */
  public void renderNotices(List<Presentation.Notice> notices) throws IOException {
    for (Presentation.Notice notice : notices) {
      texts.writeElement("p", "note", notice.text());
    }
  }

  /** Renders the conditions of the ancestors of {@code root}, with their changes. */
  public void renderInheritedNotices(NodeView root) throws IOException {
    List<String> notices =
        presenter.listInheritedNotices(root).stream().map(Presentation.Notice::text).toList();
    List<String> former =
        Objects.requireNonNullElse(page.getChangeBars().findInheritedNotices(root.id()), notices);
    for (String notice : notices) {
      texts.writeElement("p", former.contains(notice) ? "note" : "note changed", notice);
    }
    for (String notice : former) {
      texts.writeElement(
          "p", "removed", notices.contains(notice) ? "" : "[No longer applies: " + notice + "]");
    }
  }

  /** Renders {@code warnings} from outside the page's subtree, with their conditions. */
  public void renderWarnings(Map<Id, PrecedingWarnings.Warning> warnings, WarningChanges changes)
      throws IOException {
    runTasks(planWarnings(warnings, changes, 2, 0));
  }

  private List<Task> planWarnings(
      Map<Id, PrecedingWarnings.Warning> warnings,
      WarningChanges changes,
      int level,
      int reuseDepth) {
    List<Task> next = new ArrayList<>();
    warnings.forEach(
        (id, warning) -> {
          Context inner = new Context("div", level, reuseDepth, Table.NONE, warning.presenter());
          next.add(
              () -> {
                if (changes.addedIds().contains(id) && !page.getChangeBars().isAdded(id)) {
                  openElement("div", "class", "added");
                }
                tasks.push(() -> renderNotices(warning.listConditionNotices(id)));
                renderNode(tree.getNode(id), inner);
              });
        });
    next.add(() -> renderLines("removed", changes.removalNotices()));
    return next;
  }

  /** Renders each of {@code lines} as a paragraph of {@code className}. */
  public void renderLines(String className, List<String> lines) throws IOException {
    for (String line : lines) {
      texts.writeElement("p", className, line);
    }
  }

  /** Renders a node from outside the page's subtree. */
  public void renderExcerpt(Id node, Presenter excerptPresenter) throws IOException {
    runTasks(
        List.of(
            () ->
                renderNode(
                    tree.getNode(node), new Context("div", 2, 0, Table.NONE, excerptPresenter))));
  }

  /**
   * Renders what {@code reference} reuses: the content of {@code source}, and the rest of a range.
   */
  public void renderReused(NodeView reference, Id source) throws IOException {
    Context context = new Context("div", 2, 0, Table.NONE, presenter);
    Context outer = Grids.holdsCells(reference.type()) ? context.enterTag("table") : context;
    Context inner =
        outer.enterTag(selectTag(reference, Role.fromType(reference.type()), outer.parentTag));
    pushReusedRange(reference, outer);
    runTasks(List.of(() -> renderReused(reference, tree.getNode(source), inner)));
  }

  private void runTasks(List<Task> first) throws IOException {
    pushTasks(first);
    while (!tasks.isEmpty()) {
      tasks.pop().run();
    }
  }

  /** Makes {@code next} run, in order, before every task that is already waiting. */
  private void pushTasks(List<Task> next) {
    next.reversed().forEach(tasks::push);
  }

  /** Starts an element, which ends after the tasks that are pushed from now on. */
  private void openElement(String tag, String... namesAndValues) throws IOException {
    output.startElement(TextRenderer.createElement(tag, namesAndValues));
    tasks.push(output::endElement);
  }

  private void renderNode(NodeView node, Context context) throws IOException {
    renderNode(node, context, node.attributes(), null);
  }

  /**
   * {@code spans} has the {@code colspan} and {@code rowspan} of a cell. {@code number} replaces
   * that of the node.
   */
  private void renderNode(
      NodeView node, Context context, Map<String, String> spans, @Nullable String number)
      throws IOException {
    if (!context.parentTag.isEmpty()
        && (!presenter.isPrintedContent(node) || context.presenter.isPlaceholder(node))) {
      for (NodeView descendant : presenter.listPrintedDescendants(node).reversed()) {
        tasks.push(() -> renderNode(descendant, context));
      }
      return;
    } else if (context.presenter.hullFilter.isExcluded(node)) {
      renderExcluded(node, context, number);
      return;
    } else if (context.reuseDepth > 0 && --remainingReusedCount <= 0) {
      renderAlert(
          remainingReusedCount == 0 ? "[Further reused content is omitted.]" : null, context);
      return;
    }
    pushReusedRange(node, context);
    Presentation presentation = context.presenter.presentNode(node).replaceNumber(number);
    Role role = presentation.role();
    if (role != Role.SECTION && (role != Role.OTHER || hasOwnContent(node, presentation))) {
      renderResumedStatus(context);
    } else if (role == Role.SECTION
        && context.reuseDepth == 0
        && !page.isOnlyLinked(node)
        && tree.isSection(node)) {
      endedSection = null;
      tasks.push(() -> endedSection = node);
    }
    String tag = selectTag(node, role, context.parentTag);
    if (tag.equals("div") || tag.equals("section")) {
      openCellIfInTable(context.parentTag);
    }
    boolean isCell = tag.equals("td") || tag.equals("th");
    String change = page.getChangeBars().getClassName(node.id());
    if (context.reuseDepth == 0 && page.isOnlyLinked(node)) {
      openElement("div", "class", ("subsection " + change).strip());
      openElement("p");
      openElement("a", "href", Objects.requireNonNullElse(page.findHref(node), ""));
      String title = presenter.formatTitle(node);
      texts.writeText(
          (presentation.number() + " " + (title.isEmpty() ? "Untitled section" : title)).strip());
      return;
    }
    String style = role == Role.SECTION ? selectPageBreak(node) : presentation.style();
    openElement(
        tag,
        "class",
        (Json.getPublicName(role) + " " + (change.isEmpty() ? style : change + " " + style))
            .strip(),
        "id",
        context.reuseDepth > 0 ? "" : Objects.requireNonNullElse(page.findAnchor(node), ""),
        "colspan",
        isCell ? spans.getOrDefault("colspan", "") : "",
        "rowspan",
        isCell ? spans.getOrDefault("rowspan", "") : "");
    int level = context.level - (context.level > 1 && tree.isReferencedTopic(node) ? 1 : 0);
    Context inner =
        new Context(
            tag,
            role == Role.SECTION ? level + 1 : Math.max(2, level),
            context.reuseDepth,
            context.table,
            context.presenter);
    boolean hasTitle = presentation.labelNode().equals(node.id());
    if (!tree.getChildren(node).isEmpty()
        || presentation.reusedNode() != null
        || node.state() == NodeState.RETAINED
        || page.getChangeBars().findNotice(node.id(), null) != null
        || role == Role.ROW) {
      tasks.push(() -> renderChildren(node, presentation, inner));
    }
    renderOwnContent(node, presentation, hasTitle ? level : 0, inner);
  }

  /**
   * Renders what remains of a node for other hulls: a notice if it needs one or has a change bar,
   * and the warnings to retain.
   */
  private void renderExcluded(NodeView node, Context context, @Nullable String number)
      throws IOException {
    Map<Id, PrecedingWarnings.Warning> warnings =
        PrecedingWarnings.listRetainedWarnings(context.presenter, node);
    boolean isItem = presenter.isNumberedItem(node);
    String change = page.getChangeBars().getClassName(node.id());
    boolean hasNotice =
        context.presenter.hullFilter.needsNotice(node)
            || (!change.isEmpty() && !page.getChangeBars().isAdded(node.id()));
    // A content reference has the bar for all that it reuses, and an added node for its subtree.
    WarningChanges changes =
        context.reuseDepth > 0 || page.getChangeBars().isAdded(node.id())
            ? WarningChanges.NONE
            : page.getChangeBars().compareRetainedWarnings(node.id(), warnings, presenter);
    if (!hasNotice && warnings.isEmpty() && changes.removalNotices().isEmpty()) {
      return;
    }
    openCellIfInTable(context.parentTag);
    openElement("div", "class", ((isItem ? "item " : "other ") + change).strip());
    if (isItem) {
      texts.writeElement(
          "span",
          "marker",
          context.presenter.presentNode(node).replaceNumber(number).number() + ".");
    }
    texts.writeElement(
        "p", "excluded", hasNotice ? context.presenter.hullFilter.formatNotice() : "");
    pushTasks(planWarnings(warnings, changes, context.level, context.reuseDepth));
  }

  private void renderReused(NodeView reference, NodeView source, Context context)
      throws IOException {
    if (context.reuseDepth == MAX_REUSE_DEPTH) {
      renderAlert("[A content reference includes itself.]", context);
      return;
    }
    Context inner = enterReuse(reference, source, context);
    Presentation presentation = inner.presenter.presentNode(source);
    texts.renderLine(presentation, enclosesChildren(source));
    pushReusedRange(source, inner);
    renderChildren(source, presentation, inner);
  }

  /** {@code level} is 0 for a node that does not display its title. */
  private void renderOwnContent(
      NodeView node, Presentation presentation, int level, Context context) throws IOException {
    if (isTableStructure(context.parentTag) && hasOwnContent(node, presentation)) {
      if (context.parentTag.equals("tr")) {
        return; // A cell in front would shift the others, so this follows them.
      }
      openCellIfInTable(context.parentTag);
    }
    texts.writeElement("div", "signal", presentation.heading());
    boolean isItem = presentation.role() == Role.ITEM;
    if (isItem) {
      texts.writeElement(
          "span", "marker", presentation.number().isEmpty() ? "•" : presentation.number() + ".");
    }
    String number = isItem ? "" : presentation.number();
    if (level > 0 && !(number.isEmpty() && presentation.title().isEmpty())) {
      String tag = presentation.role() == Role.SECTION ? "h" + Math.min(6, level) : "div";
      // The page shows the root's title above the contents.
      output.startElement(
          TextRenderer.createElement(
              tag, "class", "title", "hidden", tag.equals("h1") ? "hidden" : ""));
      texts.writeElement("span", "number", number.isEmpty() ? "" : number + " ");
      texts.renderText(presentation.title());
      output.endElement();
      texts.renderFootnotes(presentation.title());
    }
    if (level > 0 && presentation.role() == Role.SECTION && context.reuseDepth == 0) {
      lastStatus = page.formatStatus(node);
      texts.writeElement("p", "version approval", lastStatus);
    }
    for (Presentation.Notice notice : presentation.notices()) {
      texts.writeElement("p", Json.getPublicName(notice.role()), notice.text());
    }
    texts.renderLine(presentation, enclosesChildren(node));
    for (String note : page.listConflictNotes(node)) {
      texts.writeElement("p", "conflict", note);
    }
  }

  /** Content after a subsection must not read as if it had the status of that subsection. */
  private void renderResumedStatus(Context context) throws IOException {
    NodeView ended = endedSection;
    endedSection = null;
    if (ended == null || ended.parent() == null || lastStatus.isEmpty()) {
      return;
    }
    NodeView section = tree.findSection(tree.getNode(ended.parent()));
    String status = page.formatStatus(section);
    if (!status.equals(lastStatus)) {
      lastStatus = status;
      String text =
          (PageHeader.formatHeading(presenter, section) + " (continued): " + status).strip();
      if (isTableStructure(context.parentTag)) {
        tasks.push(() -> renderNotice("version continued", text, context));
      } else {
        texts.writeElement("p", "version continued", text);
      }
    }
  }

  private boolean enclosesChildren(NodeView node) {
    return node.text().isEmpty() && !tree.getChildren(node).isEmpty();
  }

  private void renderChildren(NodeView node, Presentation presentation, Context outer)
      throws IOException {
    List<Id> children = tree.getChildren(node);
    Presentation.Generated generated = presentation.generated();
    if (!generated.after().isEmpty() && enclosesChildren(node)) {
      tasks.push(() -> texts.writeImageOrText(generated, generated.after()));
    }
    Id reused = presentation.reusedNode();

    tasks.push(() -> renderChildList(node, presentation, children, outer));
    if (reused != null) {
      tasks.push(() -> renderReused(node, tree.getNode(reused), outer));
    }
  }

  private void renderChildList(
      NodeView node, Presentation presentation, List<Id> children, Context outer)
      throws IOException {
    boolean isTable =
        (presentation.role() == Role.TABLE || node.type().equals("entrytbl"))
            && children.stream().map(tree::getType).anyMatch(Grids::holdsCells);
    Context context = isTable ? openTable(node, outer) : outer;
    Grid.Row row = context.parentTag.equals("tr") ? context.table.rows.get(node.id()) : null;
    List<Grid.Cell> cells =
        row == null || presentation.reusedNode() != null ? List.of() : row.cells();
    Set<Id> laidOut = new HashSet<>();
    for (Grid.Cell cell : cells) {
      for (NodeView entry : cell.entries()) {
        laidOut.add(entry.id());
        tree.cacheNode(entry);
      }
    }
    // Whatever else a row holds ends one of its cells, so that the table stays a rectangle.
    Context restContext = cells.isEmpty() ? context : context.enterTag("td");
    List<Task> rest = new ArrayList<>();
    // A notice or stray node would use up a row of a span, so it precedes the rows that spans
    // connect.
    List<Task> connectedRows = new ArrayList<>();
    List<Task> asides = new ArrayList<>();
    for (Id child : children) {
      if (!laidOut.contains(child)) {
        addAlert(asides, page.findGapNotice(node.id(), child), restContext);
        addRemovalNotice(asides, node.id(), child, restContext);
        boolean isRow = context.table.rows.containsKey(child);
        if (isRow) {
          if (!context.table.spannedRows.contains(child)) {
            moveTasks(connectedRows, rest);
          }
          moveTasks(asides, rest);
        }
        (isRow ? connectedRows : asides).add(() -> renderNode(tree.getNode(child), restContext));
      }
    }
    moveTasks(connectedRows, rest);
    moveTasks(asides, rest);
    addAlert(rest, page.findGapNotice(node.id(), null), restContext);
    addRemovalNotice(rest, node.id(), null, restContext);
    if (context.parentTag.equals("tr") && hasOwnContent(node, presentation)) {
      rest.add(
          () -> {
            openCellIfInTable(restContext.parentTag);
            renderOwnContent(node, presentation, context.level, context.enterTag("td"));
          });
    }
    pushTasks(cells.isEmpty() ? rest : List.of());
    // In a cell that other rows share, the condition of this row would seem to be theirs.
    int lastOwnColumn =
        cells.reversed().stream()
            .min(Comparator.comparingInt(Grid.Cell::rowSpan))
            .map(Grid.Cell::columnIndex)
            .orElse(0);
    for (Grid.Cell cell : cells.reversed()) {
      boolean isLast = cell.columnIndex() == lastOwnColumn;
      tasks.push(() -> renderCell(node, cell, context, isLast ? rest : List.of()));
    }
  }

  private static void moveTasks(List<Task> source, List<Task> target) {
    target.addAll(source);
    source.clear();
  }

  private void addAlert(List<Task> next, @Nullable String text, Context context) {
    if (text != null) {
      next.add(() -> renderAlert(text, context));
    }
  }

  private void addRemovalNotice(List<Task> next, Id parent, @Nullable Id child, Context context) {
    String text = page.getChangeBars().findNotice(parent, child);
    if (text != null) {
      next.add(() -> renderNotice("removed", text, context));
    }
  }

  private Context openTable(NodeView table, Context outer) throws IOException {
    Table layout = readTable(table);
    openElement("table", "class", PrintWidths.selectTableClass(tree, layout.rows.values()));
    return new Context("table", outer.level, outer.reuseDepth, layout, outer.presenter);
  }

  private Table readTable(NodeView table) {
    Grid grid = Grids.readGrid(tree, table);
    Map<Id, Grid.Row> rows = new HashMap<>();
    grid.rows().forEach(row -> rows.put(row.node().id(), row));
    Set<Id> spannedRows = new HashSet<>();
    int remainingRowCount = 0;
    for (Grid.Row row : grid.rows()) {
      if (--remainingRowCount > 0) {
        spannedRows.add(row.node().id());
      }
      for (Grid.Cell cell : row.cells()) {
        remainingRowCount = Math.max(remainingRowCount, cell.rowSpan());
      }
    }
    return new Table(grid.columns(), rows, spannedRows);
  }

  /** Reused rows have the layout of the table that they stand in. */
  private Context enterReuse(NodeView reference, NodeView source, Context context) {
    NodeView table = Grids.findTable(tree, source);
    return new Context(
        context.parentTag,
        context.level,
        context.reuseDepth + 1,
        table.id().equals(source.id())
            ? context.table
            : reusedTables.computeIfAbsent(table.id(), id -> readTable(tree.getNode(id))),
        context.presenter.enterReuse(reference));
  }

  /** Schedules the rest of the range that {@code reference} reuses. Its items count on. */
  private void pushReusedRange(NodeView reference, Context context) {
    List<Task> next = new ArrayList<>();
    int itemCount = 0;
    for (Id id :
        context.reuseDepth < MAX_REUSE_DEPTH
            ? context.presenter.listFurtherReusedNodes(reference)
            : List.<Id>of()) {
      NodeView node = tree.getNode(id);
      String number =
          Role.fromType(node.type()) == Role.ITEM
              ? context.presenter.numberFollowingItem(reference, ++itemCount).shown()
              : null;
      next.add(
          () -> renderNode(node, enterReuse(reference, node, context), node.attributes(), number));
    }
    pushTasks(next);
  }

  private void renderCell(NodeView row, Grid.Cell cell, Context context, List<Task> ending)
      throws IOException {
    String columnSpan = formatSpan(cell.columnSpan());
    String rowSpan = formatSpan(cell.rowSpan());
    if (cell.entries().size() == 1 && ending.isEmpty() && row.state() != NodeState.RETAINED) {
      renderNode(
          tree.getNode(cell.entries().getFirst().id()),
          context,
          Map.of("colspan", columnSpan, "rowspan", rowSpan),
          null);
      return;
    }
    openElement("td", "colspan", columnSpan, "rowspan", rowSpan);
    if (cell.entries().isEmpty() && context.table.columns.get(cell.columnIndex()).isRetained()) {
      texts.writeText(TableGrids.DELETED_CELL_TEXT);
    }
    pushTasks(ending);
    Context inner = context.enterTag("td");
    for (NodeView entry : cell.entries().reversed()) {
      tasks.push(() -> renderNode(tree.getNode(entry.id()), inner));
      tasks.push(() -> renderAlert(page.findGapNotice(row.id(), entry.id()), inner));
    }
  }

  private boolean hasOwnContent(NodeView node, Presentation presentation) {
    return !presentation.title().isEmpty()
        || !presentation.formatAllText().isEmpty()
        || !page.listConflictNotes(node).isEmpty();
  }

  private void renderAlert(@Nullable String text, Context context) throws IOException {
    if (text != null) {
      renderNotice("alert", text, context);
    }
  }

  private void renderNotice(String className, String text, Context context) throws IOException {
    openCellIfInTable(context.parentTag);
    texts.writeElement("p", className, text);
  }

  /** Edits can put any node into a table or row, where HTML needs a cell around it. */
  private void openCellIfInTable(String parentTag) throws IOException {
    if (parentTag.equals("tr")) {
      openElement("td");
    } else if (isTableStructure(parentTag)) {
      openElement("tr");
      openElement("td", "class", "aside", "colspan", "100");
    }
  }

  private static boolean isTableStructure(String tag) {
    return switch (tag) {
      case "table", "thead", "tbody", "tfoot", "tr" -> true;
      default -> false;
    };
  }

  private static String selectTag(NodeView node, Role role, String parentTag) {
    return switch (role) {
      case SECTION -> "section";
      case ROWS -> parentTag.equals("table") ? node.type() : "div";
      case ROW -> isTableStructure(parentTag) && !parentTag.equals("tr") ? "tr" : "div";
      case ENTRY -> !parentTag.equals("tr") ? "div" : node.type().equals("th") ? "th" : "td";
      default -> node.type().equals("caption") && parentTag.equals("table") ? "caption" : "div";
    };
  }

  private static String selectPageBreak(NodeView section) {
    return switch (section.type()) {
      case "part", "chapter", "appendix", "preface" -> section.type();
      default -> "";
    };
  }

  private static String formatSpan(int count) {
    return count == 1 ? "" : Integer.toString(count);
  }
}
