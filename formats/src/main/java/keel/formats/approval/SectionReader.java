package keel.formats.approval;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashMap;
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
import keel.formats.presentation.HullFilter;
import keel.formats.presentation.Hulls;
import keel.formats.presentation.ManualTree;
import keel.formats.presentation.Presentation;
import keel.formats.presentation.Presenter;
import keel.formats.presentation.Role;
import keel.formats.presentation.TargetIndex;
import keel.formats.xml.PictureReferences;
import keel.formats.xml.Reserved;
import org.jspecify.annotations.Nullable;

/**
 * Reads the content of the sections of one state, on one thread. A release of format 4 has the
 * lines of that format: no hull variants, and fewer inherited warnings.
 */
public final class SectionReader {
  /** Bounds what nested content references add to one section; past it, that is incomplete. */
  private static final int MAX_REUSED_COUNT = 100_000;

  private static final String INCOMPLETE_WARNING = "inherited missing part";

  /** As in the HTML export. */
  private static final int MAX_REUSE_DEPTH = 50;

  /**
   * @param parent the node that contains or reuses it; null for the section
   * @param warning the outermost enclosing warning, or null
   * @param procedure the nearest node around it that ends the scope of its warnings, or null
   * @param isOmitted whether the export of this reader's hull lacks it
   */
  private record PendingNode(
      Id id,
      @Nullable PendingNode parent,
      Presenter presenter,
      int depth,
      int reuseDepth,
      @Nullable Id warning,
      @Nullable Id procedure,
      boolean isOmitted) {}

  /** Prints no numbers. */
  public final Presenter presenter;

  private final ManualTree tree;

  /** The section that was read last, and those around it, the root first. */
  private final LinkedHashMap<Id, Walk> openSections = new LinkedHashMap<>();

  private @Nullable TargetIndex targets;
  private @Nullable List<SectionReader> hullReaders;

  /** It builds its own index of targets on demand, since an outdated one could miss a change. */
  public SectionReader(DocumentView document) {
    this(document, UnaryOperator.identity());
  }

  /** {@code annotator} may change each node as it is read. */
  public SectionReader(DocumentView document, UnaryOperator<NodeView> annotator) {
    tree = new ManualTree(document, annotator);
    presenter = new Presenter(tree, () -> getTargets(document), /* omitsNumbers= */ true);
  }

  private SectionReader(Presenter hullPresenter) {
    tree = hullPresenter.tree;
    presenter = hullPresenter;
  }

  /** {@code section} is visible. Reading in document order reads each section once. */
  public SectionContent readSection(Id section) {
    Walk walk = walkSection(section);
    if (walk.content == null) {
      walk.content = walk.createContent();
    }
    return walk.content;
  }

  private List<SectionReader> getHullReaders() {
    if (hullReaders == null) {
      hullReaders =
          Hulls.readHulls(tree.getDocument()).names().stream()
              .map(hull -> new SectionReader(presenter.selectHull(hull)))
              .toList();
    }
    return hullReaders;
  }

  private Walk walkSection(Id section) {
    List<NodeView> path =
        tree.listPath(tree.getNode(section)).stream().filter(tree::isSection).toList();
    openSections.keySet().retainAll(path.stream().map(NodeView::id).collect(Collectors.toSet()));
    Walk walk = null;
    for (NodeView node : path) {
      List<Line> warnings =
          walk == null ? List.of() : walk.warningsBySubsection.getOrDefault(node.id(), List.of());
      boolean followsKey = walk != null && (walk.followsKey || walk.printsKey);
      walk =
          openSections.computeIfAbsent(
              node.id(), _ -> new Walk(node, warnings, followsKey).visitNodes());
    }
    return Objects.requireNonNull(walk);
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

  private boolean isWarning(Presenter nodePresenter, NodeView node) {
    if (!tree.predatesFormatFive()) {
      return nodePresenter.warnings.isWarning(node);
    }
    Role role = nodePresenter.findRole(node);
    return role == Role.WARNING
        || role == Role.CAUTION
        || (role == Role.NOTE
            && node.attributes()
                .getOrDefault("type", node.type())
                .matches("important|attention|notice|restriction"));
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

    /** They govern only the subsections in their procedure. */
    private final Map<Id, List<Line>> warningsByProcedure = new HashMap<>(0);

    private final BitSet omittedLineIndexes = new BitSet(0);
    private @Nullable SectionContent content;

    /** Whether an enclosing section has a key, which may stand for a warning in one hull only. */
    private final boolean followsKey;

    private boolean printsKey;
    private int reusedCount;
    private boolean isIncomplete;

    Walk(NodeView section, List<Line> inheritedWarnings, boolean followsKey) {
      this.followsKey = followsKey;
      this.section = section;
      warnings = new ArrayList<>(inheritedWarnings);
      sharedWarnings = inheritedWarnings;
    }

    Walk visitNodes() {
      for (Presentation.Notice notice : presenter.listInheritedNotices(section)) {
        lines.add(createConditionLine(notice, "inherited condition"));
      }
      lines.addAll(warnings);
      isIncomplete = warnings.stream().anyMatch(line -> line.markup().equals(INCOMPLETE_WARNING));
      pending.push(new PendingNode(section.id(), null, presenter, 0, 0, null, null, false));
      while (!pending.isEmpty()) {
        visitNode(pending.pop());
      }
      emptyWarnings.forEach(id -> defects.add(new Defect(Defect.Kind.EMPTY_WARNING, id, "")));
      return this;
    }

    /** Only what a line takes from another node can differ between the hulls that print it. */
    SectionContent createContent() {
      List<Line> allLines = new ArrayList<>(lines);
      if (!tree.predatesFormatFive()
          && (followsKey || lines.stream().anyMatch(line -> !line.targets().isEmpty()))) {
        for (SectionReader reader : getHullReaders()) {
          HullFilter filter = reader.presenter.hullFilter;
          if (filter.findExcludedAncestor(section) == null) {
            Walk variant = reader.walkSection(section.id());
            List<Line> differing =
                HullVariants.listDifferences(
                    String.valueOf(filter.hull), lines, variant.lines, variant.omittedLineIndexes);
            if (!differing.isEmpty()) {
              allLines.addAll(differing);
              isIncomplete |= variant.isIncomplete;
              variant.blobs.forEach(blobs::putIfAbsent);
              variant.defects.stream()
                  .filter(
                      each ->
                          defects.stream()
                              .noneMatch(
                                  known ->
                                      known.kind() == each.kind()
                                          && known.node().equals(each.node())))
                  .forEachOrdered(defects::add);
            }
          }
        }
      }
      return new SectionContent(allLines, warningsBySubsection, isIncomplete, defects, blobs);
    }

    private void visitNode(PendingNode next) {
      NodeView node = tree.getNode(next.id);
      if (next.depth > 0 && next.reuseDepth == 0 && tree.isSection(node)) {
        lines.add(Line.forSubsection(node.id(), next.depth));
        sharedWarnings =
            sharedWarnings.size() == warnings.size() ? sharedWarnings : List.copyOf(warnings);
        warningsBySubsection.put(
            node.id(),
            next.procedure == null || tree.predatesFormatFive()
                ? sharedWarnings
                : listWarningsInProcedure(next));
        return;
      } else if (next.reuseDepth > MAX_REUSE_DEPTH
          || (next.reuseDepth > 0 && ++reusedCount > MAX_REUSED_COUNT)) {
        markIncomplete(next, section.id(), "reused content includes itself, or is too large");
        return;
      }
      Presentation presentation = next.presenter.presentNode(node);
      LineBuilder builder = new LineBuilder(next.presenter, node, presentation, next.depth);
      Line line = builder.createLine();
      lines.add(line);
      boolean isPrinted = next.reuseDepth > 0 || tree.getOrigin(node).isPrinted();
      Id warning = next.warning;
      if (warning == null && isPrinted && isWarning(next.presenter, node)) {
        warning = node.id();
        emptyWarnings.add(warning);
      }
      boolean isHidden =
          !next.presenter.isPrintedContent(node) && !node.attributes().containsKey(Reserved.LABEL);
      // A hull's export retains the warnings of what it excludes.
      boolean isOmitted =
          warning == null
              ? next.isOmitted || !isPrinted || next.presenter.hullFilter.isExcluded(node)
              : isHidden || (next.warning != null && next.isOmitted);
      printsKey |= isPrinted && line.markup().contains("keyref=\"");
      omittedLineIndexes.set(lines.size() - 1, isOmitted);
      if (warning != null
          && !isOmitted
          && (!presentation.formatText().isBlank() || !builder.blobs.isEmpty())) {
        emptyWarnings.remove(warning);
      }
      if (warning != null
          || presentation.notices().stream().anyMatch(each -> each.role() != Role.NOTE)) {
        if (next.warning == null) {
          addEnclosingConditions(next);
        }
        getGoverningLines(next)
            .add(
                new Line(
                    node.id(),
                    line.text(),
                    "inherited " + line.markup(),
                    line.targets(),
                    line.formatFourText()));
      }
      if (node.state() != NodeState.LIVE) {
        markIncomplete(next, node.id(), line.text());
        if (next.warning == null && warning != null && !tree.predatesFormatFive()) {
          getGoverningLines(next).add(new Line(node.id(), "", INCOMPLETE_WARNING, List.of()));
        }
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
      pushSuccessors(node, presentation, next, warning, isOmitted);
    }

    /** Returns the list of the lines that govern the subsections after {@code node}. */
    private List<Line> getGoverningLines(PendingNode node) {
      return node.procedure == null
          ? warnings
          : warningsByProcedure.computeIfAbsent(node.procedure, _ -> new ArrayList<>());
    }

    private List<Line> listWarningsInProcedure(PendingNode subsection) {
      List<Line> governing = new ArrayList<>(warnings);
      for (PendingNode outer = subsection.parent; outer != null; outer = outer.parent) {
        governing.addAll(warningsByProcedure.getOrDefault(outer.id, List.of()));
      }
      return governing;
    }

    /** Subsections print the conditions between this section and {@code warning} with it. */
    private void addEnclosingConditions(PendingNode warning) {
      for (PendingNode outer = warning.parent;
          outer != null && outer.depth > 0;
          outer = outer.parent) {
        for (Presentation.Notice notice :
            outer.presenter.listConditionNotices(tree.getNode(outer.id))) {
          getGoverningLines(warning)
              .add(createConditionLine(notice, "inherited condition of " + warning.id));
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
        NodeView node,
        Presentation presentation,
        PendingNode next,
        @Nullable Id warning,
        boolean isOmitted) {
      boolean endsScope =
          tree.predatesFormatFive()
              ? presentation.role() == Role.STEPS
              : next.depth > 0 && warning == null && next.presenter.warnings.endsScope(node);
      Id procedure = endsScope ? node.id() : next.procedure;
      for (Id child : tree.getChildren(node).reversed()) {
        pending.push(
            new PendingNode(
                child,
                next,
                next.presenter,
                next.depth + 1,
                next.reuseDepth,
                warning,
                procedure,
                isOmitted));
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
                  procedure,
                  isOmitted));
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

    private void markIncomplete(PendingNode position, Id node, String text) {
      if (position.warning != null && !tree.predatesFormatFive()) {
        getGoverningLines(position)
            .add(new Line(position.warning, "", INCOMPLETE_WARNING, List.of()));
      }
      if (defects.stream().noneMatch(each -> each.kind() == Defect.Kind.MISSING_PART)) {
        defects.add(new Defect(Defect.Kind.MISSING_PART, node, text));
      }
      isIncomplete = true;
    }
  }
}
