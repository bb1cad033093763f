package keel.formats.presentation;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.IntSummaryStatistics;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import keel.core.Id;
import keel.core.Mark;
import keel.core.NodeView;
import keel.formats.xml.Vocabulary;
import org.jspecify.annotations.Nullable;

/**
 * Numbers sections, and the captions and footnotes within each. Chapters count through the parts of
 * a book. Everything else counts within its section, so no number needs a walk of the manual.
 */
final class SectionNumbers {
  /** Deeper sections have no number, which bounds the length of one. */
  private static final int MAX_LEVEL = 20;

  private final ManualTree tree;
  private final TitleFinder titles;
  private final Map<Id, Numeral> numerals = ManualTree.createCache();
  private final Map<Id, Map<Id, Integer>> sectionOrdinals = ManualTree.createCache();
  private final Map<Id, Map<Id, Integer>> captionOrdinals = ManualTree.createCache();
  private final Map<Id, Map<Id, Integer>> footnoteCounts = ManualTree.createCache();

  SectionNumbers(ManualTree tree, TitleFinder titles) {
    this.tree = tree;
    this.titles = titles;
  }

  Numeral numberSection(NodeView section) {
    Deque<NodeView> path = new ArrayDeque<>();
    NodeView owner = section;
    while (owner != null && !numerals.containsKey(owner.id())) {
      path.push(owner);
      owner = findOwner(owner);
    }
    Numeral numeral =
        owner == null ? Numeral.NONE : numerals.getOrDefault(owner.id(), Numeral.NONE);
    for (NodeView step : path) {
      numeral = computeNumeral(step, owner, numeral.path());
      numerals.put(step.id(), numeral);
      owner = step;
    }
    return numeral;
  }

  /** Returns a number such as "Table 2.4-1" for a titled block whose caption has {@code word}. */
  Numeral numberCaption(NodeView block, String word) {
    String number = block.attributes().get("label");
    if (number == null && titles.hasTitle(block)) {
      NodeView scope = tree.findSection(block);
      while (!countsCaptions(scope)) {
        scope = findParentSection(scope);
      }
      Integer ordinal = getCaptionOrdinals(scope).get(block.id());
      String prefix = numberSection(scope).path();
      number = ordinal == null ? null : prefix + (prefix.isEmpty() ? "" : "-") + ordinal;
    }
    return number == null
        ? Numeral.NONE
        : new Numeral(word + " " + number, word + " " + number, number);
  }

  /**
   * Counts the footnotes of its section that precede the text of {@code node}, on from the highest
   * fixed number there, so that no number occurs twice.
   */
  int countFootnotesBefore(NodeView node) {
    NodeView section = tree.findSection(node);
    Map<Id, Integer> counts = footnoteCounts.get(section.id());
    if (counts == null) {
      List<Id> holders = new ArrayList<>();
      IntSummaryStatistics fixedNumbers = new IntSummaryStatistics();
      tree.walkNodes(
          section,
          other -> {
            boolean isInSection = other.id().equals(section.id()) || !tree.isSection(other);
            for (Mark mark : other.marks()) {
              if (isInSection && Profile.FOOTNOTES.contains(mark.type())) {
                holders.add(other.id());
                String label = mark.attributes().getOrDefault("label", "");
                fixedNumbers.accept(label.matches("[0-9]{1,8}") ? Integer.parseInt(label) : 0);
              }
            }
            return isInSection;
          });
      counts = new HashMap<>();
      for (int index = 0; index < holders.size(); index++) {
        counts.putIfAbsent(holders.get(index), fixedNumbers.getMax() + index);
      }
      footnoteCounts.put(section.id(), counts);
    }
    return counts.getOrDefault(node.id(), 0);
  }

  /** Returns the sections and captioned blocks whose {@link Numeral#path} is {@code number}. */
  List<NodeView> findNumbered(String number) {
    List<NodeView> matches = new ArrayList<>();
    Deque<NodeView> owners =
        new ArrayDeque<>(List.of(tree.getNode(tree.getDocument().getRootId())));
    while (!owners.isEmpty()) {
      for (Id id : getSectionOrdinals(owners.remove()).keySet()) {
        NodeView section = tree.getNode(id);
        String path = numberSection(section).path();
        if (number.equals(path)) {
          matches.add(section);
        } else if (number.startsWith(path + ".")) {
          owners.add(section);
        } else if (number.startsWith(path + "-")) {
          getCaptionOrdinals(section)
              .forEach(
                  (block, ordinal) -> {
                    if (number.equals(path + "-" + ordinal)) {
                      matches.add(tree.getNode(block));
                    }
                  });
        }
      }
    }
    return matches;
  }

  /**
   * Chapters count through a part, and captions through an unnumbered subsection, whose sections
   * have no number.
   */
  List<NodeView> listCountedBlocks(NodeView root) {
    List<NodeView> blocks = new ArrayList<>();
    tree.walkNodes(
        root,
        node -> {
          if (tree.isSection(node)) {
            if (!numberSection(node).isEmpty()) {
              blocks.add(node);
            }
            return !countsCaptions(node) || (node.type().equals("part") && isTopLevel(node));
          }
          String word = Profile.CAPTION_WORDS.get(node.type());
          if (word != null && !numberCaption(node, word).isEmpty()) {
            blocks.add(node);
          }
          return Role.fromType(node.type()) != Role.TABLE;
        });
    return blocks;
  }

  private Numeral computeNumeral(NodeView section, @Nullable NodeView owner, String ownerPath) {
    boolean isTopLevel = owner == null || owner.parent() == null;
    String sequence = selectSequence(section.type(), isTopLevel);
    String path = section.attributes().getOrDefault("label", "");
    if (path.isEmpty()
        && owner != null
        && (isTopLevel || !ownerPath.isEmpty())
        && ownerPath.chars().filter(unit -> unit == '.').count() + 1 < MAX_LEVEL) {
      Integer ordinal = getSectionOrdinals(owner).get(section.id());
      if (ordinal != null) {
        path =
            (ownerPath.isEmpty() ? "" : ownerPath + ".") + Numeral.formatOrdinal(ordinal, sequence);
      }
    }
    boolean hasOwnWord = !sequence.isEmpty() || (isTopLevel && section.type().equals("chapter"));
    String name = (hasOwnWord ? Wording.capitalizeWord(section.type()) : "Section") + " " + path;
    return path.isEmpty()
        ? Numeral.NONE
        : new Numeral(name.startsWith("Part") ? name : path, name, path);
  }

  /** Returns the numeration of the sequence that a section counts in; empty for the main one. */
  private static String selectSequence(String type, boolean isTopLevel) {
    return switch (isTopLevel ? type : "") {
      case "part" -> "upperroman";
      case "appendix" -> "upperalpha";
      default -> "";
    };
  }

  /** Returns the section within which {@code section} counts, or null for the root. */
  private @Nullable NodeView findOwner(NodeView section) {
    if (section.parent() == null) {
      return null;
    }
    NodeView owner = findParentSection(section);
    return owner.type().equals("part") && isTopLevel(owner) ? findParentSection(owner) : owner;
  }

  private boolean isTopLevel(NodeView section) {
    return section.parent() != null && findParentSection(section).parent() == null;
  }

  private NodeView findParentSection(NodeView section) {
    return tree.findSection(tree.getNode(Objects.requireNonNull(section.parent())));
  }

  /** Outside DITA the types decide, so the siblings are not decoded. */
  private Map<Id, Integer> getSectionOrdinals(NodeView owner) {
    Map<Id, Integer> known = sectionOrdinals.get(owner.id());
    if (known != null) {
      return known;
    }
    Map<Id, Integer> ordinals = new LinkedHashMap<>();
    Map<String, Integer> counts = new HashMap<>();
    boolean isDita = tree.isDita(owner);
    boolean isRoot = owner.parent() == null;
    tree.walkTypes(
        owner.id(),
        (id, type) -> {
          if (!(isDita ? tree.isSection(tree.getNode(id)) : isSectionType(id, type))) {
            return Profile.BODIES.contains(type) || (isDita && groupsEntries(tree.getNode(id)));
          }
          if (!Profile.UNNUMBERED.contains(type)
              && (!isDita || isNumberedInDita(tree.getNode(id)))) {
            ordinals.put(id, counts.merge(selectSequence(type, isRoot), 1, Integer::sum));
          }
          return isRoot && type.equals("part") && isTopLevel(tree.getNode(id));
        });
    sectionOrdinals.put(owner.id(), ordinals);
    return ordinals;
  }

  /** The root of a further import may be a section of a type that only DITA has. */
  private boolean isSectionType(Id id, String type) {
    return Profile.SECTIONS.contains(type)
        || (Vocabulary.DITA.divisions.contains(type) && tree.isSection(tree.getNode(id)));
  }

  private boolean groupsEntries(NodeView node) {
    return node.type().equals("topicgroup")
        || tree.isMapEntry(node)
        || tree.isReferencedTopic(node);
  }

  private boolean isNumberedInDita(NodeView section) {
    return tree.getOrigin(section).isPrinted()
        && (!section.type().equals("section") || titles.hasTitle(section));
  }

  /** The captions of an unnumbered subsection count with those around it. */
  private boolean countsCaptions(NodeView section) {
    return section.parent() == null || isTopLevel(section) || !numberSection(section).isEmpty();
  }

  private Map<Id, Integer> getCaptionOrdinals(NodeView scope) {
    Map<Id, Integer> known = captionOrdinals.get(scope.id());
    if (known != null) {
      return known;
    }
    Map<Id, Integer> ordinals = new LinkedHashMap<>();
    Map<String, Integer> counts = new HashMap<>();
    tree.walkTypes(
        scope.id(),
        (id, type) -> {
          String word = Profile.CAPTION_WORDS.get(type);
          if (word != null && titles.hasTitle(tree.getNode(id))) {
            ordinals.put(id, counts.merge(word, 1, Integer::sum));
          }
          Role role = Role.fromType(type);
          return role == Role.OTHER
              ? !(tree.isSection(tree.getNode(id)) && countsCaptions(tree.getNode(id)))
              : role != Role.TABLE;
        });
    captionOrdinals.put(scope.id(), ordinals);
    return ordinals;
  }
}
