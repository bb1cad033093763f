package keel.formats.approval;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import keel.core.DocumentView;
import keel.core.Id;
import keel.core.Mark;
import keel.core.NodeState;
import keel.core.NodeView;
import keel.formats.ShownContentHash;
import keel.formats.approval.SectionContent.Defect;
import keel.formats.approval.SectionContent.Line;
import keel.formats.presentation.Grids;
import keel.formats.presentation.ManualTree;
import keel.formats.presentation.Presentation;
import keel.formats.presentation.Presenter;
import keel.formats.presentation.Role;
import keel.formats.presentation.TargetIndex;
import keel.formats.xml.PictureReferences;
import org.jspecify.annotations.Nullable;

/** Reads the content of the sections of one state, on one thread. */
public final class SectionReader {
  /** Bounds what nested content references add to one section; past it, that is incomplete. */
  private static final int MAX_REUSED_COUNT = 100_000;

  /** As in the HTML export. */
  private static final int MAX_REUSE_DEPTH = 50;

  /**
   * @param parent the node that contains or reuses it; null for the section
   * @param warning the outermost enclosing warning, or null
   * @param isInProcedure a warning there applies to that procedure only
   */
  private record PendingNode(
      Id id,
      @Nullable PendingNode parent,
      Presenter presenter,
      int depth,
      int reuseDepth,
      @Nullable Id warning,
      boolean isInProcedure) {}

  /** Prints no numbers. */
  public final Presenter presenter;

  private final ManualTree tree;

  /** The section that was read last, and those around it, the root first. */
  private final LinkedHashMap<Id, SectionContent> openSections = new LinkedHashMap<>();

  private @Nullable TargetIndex targets;

  /** It builds its own index of targets on demand, since an outdated one could miss a change. */
  public SectionReader(DocumentView document) {
    this(document, UnaryOperator.identity());
  }

  /** {@code annotator} may change each node as it is read. */
  public SectionReader(DocumentView document, UnaryOperator<NodeView> annotator) {
    tree = new ManualTree(document, annotator);
    presenter = new Presenter(tree, () -> getTargets(document), /* omitsNumbers= */ true);
  }

  /** {@code section} is visible. Reading in document order reads each section once. */
  public SectionContent readSection(Id section) {
    List<NodeView> path =
        tree.listPath(tree.getNode(section)).stream().filter(tree::isSection).toList();
    openSections.keySet().retainAll(path.stream().map(NodeView::id).collect(Collectors.toSet()));
    SectionContent content = null;
    for (NodeView node : path) {
      List<Line> warnings =
          content == null
              ? List.of()
              : content.warningsBySubsection().getOrDefault(node.id(), List.of());
      content =
          openSections.computeIfAbsent(node.id(), _ -> new Walk(node, warnings).readContent());
    }
    return Objects.requireNonNull(content);
  }

  /**
   * Visits the visible {@code root} and its subsections in document order, while it returns true.
   */
  public boolean visitSections(Id root, BiPredicate<Id, SectionContent> visitor) {
    for (Deque<Id> pending = new ArrayDeque<>(List.of(root)); !pending.isEmpty(); ) {
      Id section = pending.pop();
      SectionContent content = readSection(section);
      if (!visitor.test(section, content)) {
        return false;
      }
      List.copyOf(content.warningsBySubsection().keySet()).reversed().forEach(pending::push);
    }
    return true;
  }

  /**
   * Returns the visible nodes outside the subtree {@code root} that refer to it or reuse from it.
   */
  public List<Id> listReferrers(Id root, Predicate<Id> isInSubtree) {
    List<Id> referrers = new ArrayList<>();
    tree.getDocument()
        .walkSubtree(
            tree.getDocument().getRootId(),
            (node, _) -> {
              if (node.id().equals(root)) {
                return false;
              }
              if (!node.attributes().isEmpty()
                  || node.marks().stream().anyMatch(mark -> !mark.attributes().isEmpty())) {
                Presentation presentation = presenter.presentNode(node);
                if (Stream.concat(
                        Stream.ofNullable(presentation.reusedNode()),
                        new LineBuilder(presenter, node, presentation, 0)
                            .createLine().targets().stream())
                    .anyMatch(isInSubtree)) {
                  referrers.add(node.id());
                }
              }
              return true;
            });
    return referrers;
  }

  private TargetIndex getTargets(DocumentView document) {
    if (targets == null) {
      targets = TargetIndex.build(document);
    }
    return targets;
  }

  private final class Walk {
    private final NodeView section;
    private final List<Line> lines = new ArrayList<>();
    private final Map<Id, List<Line>> warningsBySubsection = new LinkedHashMap<>();
    private final List<Defect> defects = new ArrayList<>(0);
    private final Map<String, Id> blobs = new LinkedHashMap<>(0);
    private final Set<Id> tables = new HashSet<>(0);
    private final Set<Id> emptyWarnings = new LinkedHashSet<>(0);
    private final Deque<PendingNode> pending = new ArrayDeque<>();
    private final List<Line> warnings;

    /** A copy of {@link #warnings}, which consecutive subsections share. */
    private List<Line> sharedWarnings;

    private int reusedCount;
    private boolean isIncomplete;

    Walk(NodeView section, List<Line> inheritedWarnings) {
      this.section = section;
      warnings = new ArrayList<>(inheritedWarnings);
      sharedWarnings = inheritedWarnings;
    }

    SectionContent readContent() {
      for (Presentation.Notice notice : presenter.listInheritedNotices(section)) {
        lines.add(createConditionLine(notice, "inherited condition"));
      }
      lines.addAll(warnings);
      pending.push(new PendingNode(section.id(), null, presenter, 0, 0, null, false));
      while (!pending.isEmpty()) {
        visitNode(pending.pop());
      }
      emptyWarnings.forEach(id -> defects.add(new Defect(Defect.Kind.EMPTY_WARNING, id, "")));
      return new SectionContent(lines, warningsBySubsection, isIncomplete, defects, blobs);
    }

    private void visitNode(PendingNode next) {
      NodeView node = tree.getNode(next.id);
      if (next.depth > 0 && next.reuseDepth == 0 && tree.isSection(node)) {
        lines.add(Line.forSubsection(node.id(), next.depth));
        sharedWarnings =
            sharedWarnings.size() == warnings.size() ? sharedWarnings : List.copyOf(warnings);
        warningsBySubsection.put(node.id(), sharedWarnings);
        return;
      } else if (next.reuseDepth > MAX_REUSE_DEPTH
          || (next.reuseDepth > 0 && ++reusedCount > MAX_REUSED_COUNT)) {
        markIncomplete(section.id(), "reused content includes itself, or is too large");
        return;
      }
      Presentation presentation = next.presenter.presentNode(node);
      LineBuilder builder = new LineBuilder(next.presenter, node, presentation, next.depth);
      Line line = builder.createLine();
      lines.add(line);
      boolean isPrinted = next.reuseDepth > 0 || tree.getOrigin(node).isPrinted();
      Id warning = next.warning;
      if (warning == null && isPrinted && next.presenter.warnings.isWarning(node)) {
        warning = node.id();
        emptyWarnings.add(warning);
      }
      if (warning != null && (!presentation.formatText().isBlank() || !builder.blobs.isEmpty())) {
        emptyWarnings.remove(warning);
      }
      if (!next.isInProcedure
          && (warning != null
              || presentation.notices().stream().anyMatch(each -> each.role() != Role.NOTE))) {
        if (next.warning == null) {
          addEnclosingConditions(next);
        }
        warnings.add(
            new Line(node.id(), line.text(), "inherited " + line.markup(), line.targets()));
      }
      if (node.state() != NodeState.LIVE) {
        markIncomplete(node.id(), line.text());
      }
      if (isPrinted) {
        addDefects(node, builder, line.text());
      }
      if (Grids.holdsCells(node.type())) {
        NodeView table = Grids.findTable(tree, node);
        if (tables.add(table.id())) {
          lines.add(
              Line.forGrid(table.id(), ShownContentHash.formatLayout(Grids.readGrid(tree, table))));
        }
      }
      pushSuccessors(node, presentation, next, warning);
    }

    /** Subsections print the conditions between this section and {@code warning} with it. */
    private void addEnclosingConditions(PendingNode warning) {
      for (PendingNode outer = warning.parent;
          outer != null && outer.depth > 0;
          outer = outer.parent) {
        for (Presentation.Notice notice :
            outer.presenter.listConditionNotices(tree.getNode(outer.id))) {
          warnings.add(createConditionLine(notice, "inherited condition of " + warning.id));
        }
      }
    }

    private Line createConditionLine(Presentation.Notice notice, String markup) {
      return new Line(
          Objects.requireNonNullElse(notice.link().node(), section.id()),
          notice.text(),
          markup,
          List.of());
    }

    private void pushSuccessors(
        NodeView node, Presentation presentation, PendingNode next, @Nullable Id warning) {
      boolean isInProcedure = next.isInProcedure || presentation.role() == Role.STEPS;
      for (Id child : tree.getChildren(node).reversed()) {
        pending.push(
            new PendingNode(
                child,
                next,
                next.presenter,
                next.depth + 1,
                next.reuseDepth,
                warning,
                isInProcedure));
      }
      if (presentation.reusedNode() != null) {
        List<Id> sources = new ArrayList<>(next.presenter.listFurtherReusedNodes(node));
        sources.addFirst(presentation.reusedNode());
        Presenter reuse = next.presenter.enterReuse(node);
        for (Id source : sources.reversed()) {
          pending.push(
              new PendingNode(
                  source,
                  next,
                  reuse,
                  next.depth + 1,
                  next.reuseDepth + 1,
                  warning,
                  isInProcedure));
        }
      }
    }

    private void addDefects(NodeView node, LineBuilder builder, String text) {
      builder.blobs.forEach(hash -> blobs.putIfAbsent(hash, node.id()));
      if (builder.hasBrokenReference()) {
        defects.add(new Defect(Defect.Kind.BROKEN_REFERENCE, node.id(), text));
      }
      if (builder.blobs.size()
          < Stream.concat(Stream.of(node.type()), node.marks().stream().map(Mark::type))
              .filter(PictureReferences.ELEMENTS::contains)
              .count()) {
        defects.add(new Defect(Defect.Kind.MISSING_PICTURE, node.id(), text));
      }
    }

    private void markIncomplete(Id node, String text) {
      if (!isIncomplete) {
        defects.add(new Defect(Defect.Kind.MISSING_PART, node, text));
      }
      isIncomplete = true;
    }
  }
}
