package keel.peer.api.editor;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import keel.core.DocumentView;
import keel.core.Id;
import keel.core.NodeState;
import keel.core.NodeView;
import keel.core.document.DocumentSnapshot;
import keel.core.document.NodeSearch;
import keel.core.search.SearchText;
import keel.formats.exporter.PrecedingWarnings;
import keel.formats.presentation.ManualTree;
import keel.formats.presentation.Presentation;
import keel.formats.presentation.Presenter;
import keel.formats.presentation.TargetIndex;
import keel.formats.xml.Whitespace;

/**
 * One search for the nodes whose presentation has every term. Three sources propose nodes, and the
 * presentation decides: a number in the query, a scan of the stored records, and an index of the
 * texts that no record holds, such as keyed names and cross-references.
 */
final class ManualSearch {
  private static final Pattern NUMBER =
      Pattern.compile("([0-9]+|[a-z]|[ivx]+)([.-][0-9]+){0,20}\\.?");

  /** What {@code node} displayed when the index was built. */
  record GeneratedText(Id node, String text) {}

  /** {@code name} is its number as a reference has it, if the query names that. */
  record Hit(NodeView node, String name, String title, String text) {}

  private final Presenter presenter;
  private final List<String> terms;
  private final Map<Id, Hit> hits = new LinkedHashMap<>();

  ManualSearch(Presenter presenter, List<String> terms) {
    this.presenter = presenter;
    this.terms = terms;
  }

  /** Walks the manual for the nodes that display something other than their label and text. */
  static List<GeneratedText> indexGeneratedTexts(DocumentView snapshot) {
    List<Id> candidates = new ArrayList<>();
    TargetIndex targets =
        TargetIndex.build(
            snapshot,
            node -> {
              if (Presenter.mayGenerateText(node)) {
                candidates.add(node.id());
              }
            });
    Presenter presenter = new Presenter(new ManualTree(snapshot), () -> targets);
    List<GeneratedText> texts = new ArrayList<>();
    for (Id id : candidates) {
      Hit hit = presentHit(presenter, presenter.tree.getNode(id), "");
      if (!hit.title.equals(hit.node.label())
          || !hit.text.equals(Whitespace.normalizeText(hit.node.text()))) {
        texts.add(new GeneratedText(hit.node.id(), hit.title + "\n" + hit.text));
      }
    }
    return texts;
  }

  /**
   * Returns the first {@code limit} hits: those by number, then those by title, then the others.
   */
  List<Hit> findHits(DocumentSnapshot snapshot, List<GeneratedText> generatedTexts, int limit) {
    terms.forEach(this::addNumberedNodes);
    addStoredTexts(snapshot, limit);
    int generatedCount = 0;
    for (GeneratedText entry : terms.isEmpty() ? List.<GeneratedText>of() : generatedTexts) {
      if (generatedCount < limit
          && !hits.containsKey(entry.node)
          && SearchText.containsTerms("", entry.text, terms)) {
        NodeView node = presenter.tree.findNode(entry.node);
        generatedCount +=
            node != null && node.state() != NodeState.DELETED && addIfMatch(node, "") ? 1 : 0;
      }
    }
    Map<Boolean, List<Hit>> byTitle =
        hits.values().stream()
            .collect(
                Collectors.partitioningBy(
                    hit -> SearchText.containsTerms(hit.name, hit.title, terms)));
    return Stream.of(true, false).map(byTitle::get).flatMap(List::stream).limit(limit).toList();
  }

  /** A section and its title nodes are one hit, so {@code limit} nodes may give too few. */
  private void addStoredTexts(DocumentSnapshot snapshot, int limit) {
    for (int nodeLimit = limit; ; nodeLimit *= 2) {
      List<NodeView> nodes =
          NodeSearch.findNodes(
              snapshot, terms, nodeLimit, node -> isMatch(presentHit(presenter, node, "")));
      nodes.forEach(node -> addIfMatch(node, ""));
      if (hits.size() >= limit || nodes.size() < nodeLimit) {
        return;
      }
    }
  }

  /** A letter by itself is more likely the start of a word than the number of an appendix. */
  private void addNumberedNodes(String term) {
    if (NUMBER.matcher(term).matches()
        && (term.chars().anyMatch(Character::isDigit)
            || terms.contains("appendix")
            || terms.contains("part"))) {
      for (NodeView node :
          presenter.findNumbered(term.replaceFirst("\\.$", "").toUpperCase(Locale.ROOT))) {
        addIfMatch(node, presenter.numberNode(node).name() + ".");
      }
    }
  }

  private boolean addIfMatch(NodeView node, String name) {
    Hit hit = presentHit(presenter, node, name);
    return isMatch(hit) && hits.putIfAbsent(hit.node.id(), hit) == null;
  }

  private boolean isMatch(Hit hit) {
    return SearchText.containsTerms(hit.name + " " + hit.title, hit.text, terms)
        && !isExcluded(hit.node);
  }

  private boolean isExcluded(NodeView node) {
    NodeView excluded = presenter.hullFilter.findExcludedAncestor(node);
    if (excluded == null || presenter.hullFilter.findSubstituteEntry(node) != null) {
      return false;
    }
    Set<Id> warnings = PrecedingWarnings.listRetainedWarnings(presenter, excluded).keySet();
    return presenter.tree.listPath(node).stream().noneMatch(step -> warnings.contains(step.id()));
  }

  private static Hit presentHit(Presenter presenter, NodeView source, String name) {
    presenter.tree.cacheNode(source);
    NodeView node = presenter.findTitleOwner(source);
    String text = node.text();
    if (presenter.isHidden(node)) {
      text = "";
    } else if (Presenter.mayGenerateText(node)) {
      Presentation presentation = presenter.presentNode(node);
      text =
          (presentation.role().isAdmonition() ? "" : presentation.heading())
              + " "
              + presentation.formatAllText()
              + " "
              + presenter.formatReusedNodes(node);
    }
    return new Hit(node, name, presenter.formatTitle(node), Whitespace.normalizeText(text));
  }
}
