package keel.formats.comparison;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.StringJoiner;
import java.util.function.BiFunction;
import keel.core.DocumentView;
import keel.core.Id;
import keel.core.NodeView;
import keel.formats.exporter.GoverningWarnings;
import keel.formats.exporter.PrecedingWarnings;
import keel.formats.exporter.PrecedingWarnings.Warning;
import keel.formats.presentation.Hulls;
import keel.formats.presentation.ManualTree;
import keel.formats.presentation.Presentation;
import keel.formats.presentation.Presenter;
import keel.formats.presentation.Role;
import keel.formats.presentation.TargetIndex;
import org.jspecify.annotations.Nullable;

/** The marks that an HTML page gets for its changes since an earlier state. Used by one thread. */
public final class ChangeBars {
  public static final ChangeBars NONE = new ChangeBars("");

  /** The class of a node whose own label, text or attributes differ. */
  private static final String CHANGED = "changed";

  /** The class of a node that is new at its position, with its subtree. */
  private static final String ADDED = "added";

  private static final int MAX_QUOTED_COUNT = 3;

  private final String baselineTitle;
  private final Map<Id, String> classes = new HashMap<>();
  private final Map<Comparison.Gap, String> notices = new HashMap<>();

  /** The repeated warnings whose changes are marked. */
  private final Set<Id> comparedWarnings = new HashSet<>();

  /** Null for {@link #NONE}. */
  private @Nullable Comparison comparison;

  /** Null for {@link #NONE}. */
  private @Nullable Presenter baseline;

  /** Null until a page repeats warnings. */
  private @Nullable HullBaseline hullBaseline;

  /** The baseline as the copy of {@code hull} printed it. */
  private record HullBaseline(
      @Nullable String hull, Presenter presenter, GoverningWarnings governingWarnings) {}

  private ChangeBars(String baselineTitle) {
    this.baselineTitle = baselineTitle;
  }

  /** Marks all changes of {@code comparison}. */
  public ChangeBars(Comparison comparison, String baselineTitle) {
    this(
        comparison,
        baselineTitle,
        createPresenter(comparison.before),
        createPresenter(comparison.after));
  }

  /** {@code baseline} and {@code presenter} present the two states of {@code comparison}. */
  public ChangeBars(
      Comparison comparison, String baselineTitle, Presenter baseline, Presenter presenter) {
    this(baselineTitle);
    this.comparison = comparison;
    this.baseline = baseline;
    markChanges(comparison, baseline, presenter);
  }

  private void markChanges(Comparison comparison, Presenter baseline, Presenter presenter) {
    Set<Id> joinedNodes = new HashSet<>();
    Id root = comparison.root;
    var _ =
        comparison.reportChanges(
            root,
            Integer.MAX_VALUE,
            change -> {
              switch (change.kind()) {
                case INSERTED, RESTORED, MOVED -> classes.put(change.node(), ADDED);
                case JOINED -> {
                  joinedNodes.add(change.node());
                  classes.putIfAbsent(Objects.requireNonNull(change.source()), CHANGED);
                }
                default -> classes.putIfAbsent(change.node(), CHANGED);
              }
            });
    markPrintedDifferences(comparison, baseline, presenter);
    comparison.removedChildren.forEach(
        (gap, children) ->
            addNotice(
                comparison.after,
                baseline,
                gap,
                children.stream()
                    .filter(child -> !joinedNodes.contains(child))
                    .map(baseline.tree::getNode)
                    .filter(baseline::isPrintedContent)
                    .toList()));
  }

  /** Returns the sentence that explains the bars, or the empty string. */
  public String getLegend() {
    return baselineTitle.isEmpty()
        ? ""
        : "A bar in the margin marks a change since " + baselineTitle + ".";
  }

  /** Returns the class of the element for {@code node}, or the empty string. */
  public String getClassName(Id node) {
    return classes.getOrDefault(node, "");
  }

  /** Returns whether {@code node} is new at its position, with its subtree. */
  public boolean isAdded(Id node) {
    return ADDED.equals(classes.get(node));
  }

  /** Returns what {@code parent} has lost before {@code child} or at its end, or null. */
  public @Nullable String findNotice(Id parent, @Nullable Id child) {
    return notices.isEmpty() ? null : notices.get(new Comparison.Gap(parent, child));
  }

  /**
   * Compares the {@code warnings} that govern {@code root} with those of the baseline, and marks
   * the changes within them. {@code presenter} is that of the page.
   */
  public WarningChanges compareGoverningWarnings(
      Id root, Map<Id, Warning> warnings, Presenter presenter) {
    return compareWarnings(
        root, warnings, presenter, (state, node) -> state.governingWarnings.listWarnings(node));
  }

  /** As {@link #compareGoverningWarnings}, for those that a hull retains of {@code excluded}. */
  public WarningChanges compareRetainedWarnings(
      Id excluded, Map<Id, Warning> warnings, Presenter presenter) {
    return compareWarnings(
        excluded,
        warnings,
        presenter,
        (state, node) -> PrecedingWarnings.listRetainedWarnings(state.presenter, node));
  }

  /** Returns the conditions of the ancestors of {@code root} in the baseline, if that has it. */
  public @Nullable List<String> findInheritedNotices(Id root) {
    NodeView former =
        comparison == null ? null : Comparison.findVisibleNode(comparison.before, root);
    return former == null || baseline == null
        ? null
        : baseline.listInheritedNotices(former).stream().map(Presentation.Notice::text).toList();
  }

  private WarningChanges compareWarnings(
      Id position,
      Map<Id, Warning> warnings,
      Presenter presenter,
      BiFunction<HullBaseline, NodeView, Map<Id, Warning>> formerFinder) {
    Comparison states = comparison;
    if (states == null || baseline == null) {
      return WarningChanges.NONE;
    }
    NodeView former = Comparison.findVisibleNode(states.before, position);
    Map<Id, Warning> formerWarnings =
        former == null
            ? Map.of()
            : formerFinder.apply(getHullBaseline(baseline, presenter.hullFilter.hull), former);
    warnings.forEach(
        (id, warning) -> {
          Warning earlier = formerWarnings.get(id);
          if (earlier != null && comparedWarnings.add(id)) {
            markChanges(
                new Comparison(states.before, states.after, id, _ -> true),
                earlier.presenter(),
                warning.presenter());
          }
        });
    return WarningChanges.compareWarnings(formerWarnings, warnings, presenter);
  }

  private HullBaseline getHullBaseline(Presenter unfiltered, @Nullable String hull) {
    if (hullBaseline == null || !Objects.equals(hullBaseline.hull, hull)) {
      boolean isListed =
          hull != null && Hulls.readHulls(unfiltered.tree.getDocument()).names().contains(hull);
      Presenter presenter = unfiltered.selectHull(isListed ? hull : null);
      hullBaseline = new HullBaseline(hull, presenter, new GoverningWarnings(presenter));
    }
    return hullBaseline;
  }

  /** Only a manual with imported references needs the index. */
  private static Presenter createPresenter(DocumentView state) {
    Map<DocumentView, TargetIndex> indexes = new HashMap<>();
    return new Presenter(
        new ManualTree(state), () -> indexes.computeIfAbsent(state, TargetIndex::build));
  }

  private void markPrintedDifferences(
      Comparison comparison, Presenter baseline, Presenter presenter) {
    PrintedDifferences differences = new PrintedDifferences(baseline, presenter);
    comparison.after.walkSubtree(
        comparison.root,
        (node, _) -> {
          NodeView former = Comparison.findVisibleNode(comparison.before, node.id());
          if (former != null && differences.hasDifference(former, node)) {
            classes.putIfAbsent(presenter.findTitleOwner(node).id(), CHANGED);
          }
          return comparison.entersNode.test(node);
        });
  }

  private void addNotice(
      DocumentView after, Presenter baseline, Comparison.Gap gap, List<NodeView> removed) {
    if (removed.isEmpty()) {
      return;
    }
    if (Role.fromType(baseline.tree.getType(gap.parent())) == Role.ROW) {
      classes.putIfAbsent(
          gap.parent(), CHANGED); // A notice between two cells would shift the later one.
      return;
    }
    StringJoiner notice = new StringJoiner("; ", "[", "]");
    for (NodeView node : removed.subList(0, Math.min(removed.size(), MAX_QUOTED_COUNT))) {
      String verb =
          Comparison.findVisibleNode(after, node.id()) == null ? "Deleted: " : "Moved elsewhere: ";
      String summary = baseline.summarizeNode(node).text();
      notice.add(
          verb
              + (summary.isEmpty() ? node.type() : "“" + summary + "”")
              + baseline.formatSummaryConditions(node));
    }
    if (removed.size() > MAX_QUOTED_COUNT) {
      notice.add("and " + (removed.size() - MAX_QUOTED_COUNT) + " more");
    }
    notices.put(gap, notice.toString());
  }
}
