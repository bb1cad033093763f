package keel.formats.word;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import keel.formats.word.InlineBuilder.Format;
import keel.formats.xml.XmlNode;
import org.jspecify.annotations.Nullable;

/**
 * Resolves references to bookmarks. One that shows its target's number becomes an {@code xref},
 * which follows later edits; any other is a link with the text that Word stored.
 */
final class CrossReferences {
  /** Holds an index of {@link #references} until the reference is resolved. */
  private static final String INDEX_ATTRIBUTE = "reference-index";

  private static final Set<String> NUMBER_SWITCHES = Set.of("\\r", "\\n", "\\w");

  /** The word before a number, which the text of an {@code xref} would repeat. */
  private static final Pattern TARGET_WORD =
      Pattern.compile(
          "(?i)(?<!\\p{L})(steps?|section|chapter|clause|paragraph|table|figure|fig\\.)\\h+$");

  private static final Pattern CAPTION_NUMBER =
      Pattern.compile("(?i)(table|figure|fig\\.)?\\h*[A-Z]?[\\d.\u2011–-]+[a-z]?");

  private static final Pattern NUMBER = Pattern.compile("[1-9]\\d*|0(?!\\d)|\\p{L}+");

  /** Text with which a longer number would fuse. */
  private static final Pattern ADJACENT_TEXT = Pattern.compile("[\\p{L}\\d][.(-]?$");

  /** Also the typed number of a higher level, as in "step 1 " before the field "(b)". */
  private static final Pattern TYPED_CONTEXT =
      Pattern.compile("(?:[\\p{L}\\d][.(-]?|\\d[.)]?\\h\\(?)$");

  /** A word before a number that "Step 2" cannot follow, such as "item". */
  private static final Pattern OTHER_NOUN =
      Pattern.compile(
          "(?i)(?<!\\p{L})(?!(?:steps?|section|clause|paragraph|see|repeat|to|through|and|or|in|of|from|at|per|with|after|before)\\h)\\p{L}+\\.?(?<!\\p{L}{4}\\.)\\h+$");

  private record Reference(String fieldType, String bookmark, boolean showsNumber) {
    boolean isNote() {
      return fieldType.equals("NOTEREF");
    }
  }

  /** The element {@code link} of a reference, after its sibling {@code previous}. */
  private record Occurrence(
      XmlNode link,
      Reference reference,
      @Nullable XmlNode target,
      @Nullable XmlNode previous,
      String heading) {
    private static final int CONTEXT_LENGTH = 40;

    String getPrecedingText() {
      String text =
          previous == null
              ? ""
              : Block.listTextNodes(previous).stream()
                  .map(leaf -> leaf.text)
                  .collect(Collectors.joining());
      return text.substring(Math.max(0, text.length() - CONTEXT_LENGTH));
    }
  }

  private final List<Reference> references = new ArrayList<>();
  private final Map<String, XmlNode> targets = new HashMap<>();
  private final Map<String, XmlNode> noteTargets = new HashMap<>();
  private final ImportReport report;
  private String heading = "";
  private int idCount;

  CrossReferences(ImportReport report) {
    this.report = report;
  }

  void addTarget(List<String> bookmarks, XmlNode target) {
    bookmarks.forEach(name -> targets.putIfAbsent(name.toLowerCase(Locale.ROOT), target));
  }

  /** A bookmark names the first note that follows it in its paragraph. */
  void addNoteTarget(List<String> bookmarks, XmlNode footnote) {
    bookmarks.forEach(name -> noteTargets.putIfAbsent(name.toLowerCase(Locale.ROOT), footnote));
  }

  /** Returns the format of a hyperlink; {@code uri} is "" for one within the document. */
  @Nullable Format createLink(String uri, String bookmark) {
    if (!uri.isEmpty()) {
      return new Format("link", "xlink:href", bookmark.isEmpty() ? uri : uri + "#" + bookmark);
    }
    return bookmark.isEmpty() || bookmark.equals("_top")
        ? null
        : createReference("HYPERLINK", bookmark, List.of());
  }

  Format createReference(String fieldType, String bookmark, List<String> switches) {
    references.add(
        new Reference(fieldType, bookmark, switches.stream().anyMatch(NUMBER_SWITCHES::contains)));
    return new Format("link", INDEX_ATTRIBUTE, Integer.toString(references.size() - 1));
  }

  /** Also makes procedures of the lists whose items no reference names as something else. */
  void resolveReferences(XmlNode root, ListNumbers listNumbers) {
    List<Occurrence> occurrences = new ArrayList<>();
    collectOccurrences(root, occurrences);
    Set<XmlNode> plainItems = Collections.newSetFromMap(new IdentityHashMap<>());
    for (Occurrence occurrence : occurrences) {
      if (occurrence.target != null
          && occurrence.reference.showsNumber
          && !Block.collectText(occurrence.link).regionMatches(true, 0, "step", 0, 4)
          && (Block.collectText(occurrence.link).startsWith("[")
              || OTHER_NOUN.matcher(occurrence.getPrecedingText()).find())) {
        plainItems.add(occurrence.target);
      }
    }
    listNumbers.createProcedures(plainItems);
    for (Occurrence occurrence : occurrences) {
      report.setHeading(occurrence.heading);
      resolveReference(occurrence, listNumbers);
    }
  }

  private void collectOccurrences(XmlNode parent, List<Occurrence> occurrences) {
    if (parent.name.equals("section")) {
      heading = Block.collectText(parent.getChildren().getFirst());
    }
    XmlNode previous = null;
    for (XmlNode child : parent.getChildren()) {
      String index = child.attributes.get(INDEX_ATTRIBUTE);
      if (index != null) {
        child.setAttribute(INDEX_ATTRIBUTE, null);
        Reference reference = references.get(Integer.parseInt(index));
        XmlNode target =
            (reference.isNote() ? noteTargets : targets)
                .get(reference.bookmark.toLowerCase(Locale.ROOT));
        occurrences.add(new Occurrence(child, reference, target, previous, heading));
      }
      collectOccurrences(child, occurrences);
      previous = child;
    }
  }

  private void resolveReference(Occurrence occurrence, ListNumbers listNumbers) {
    XmlNode link = occurrence.link;
    XmlNode target = occurrence.target;
    Reference reference = occurrence.reference;
    String text = Block.collectText(link);
    if (target == null) {
      link.name = "phrase";
      report.addWarning(
          "the reference %s has no target, and stays text".formatted(ImportReport.quoteText(text)));
      return;
    }
    if (target.getXmlId() == null) {
      target.setAttribute("xml:id", "word-" + ++idCount);
    }
    link.setAttribute("linkend", target.getXmlId());
    boolean isNumber =
        switch (target.name) {
          case "section", "step", "listitem" -> reference.showsNumber;
          case "table", "figure" ->
              reference.fieldType.equals("REF") && CAPTION_NUMBER.matcher(text).matches();
          default -> false;
        };
    if (reference.isNote()) {
      link.name = "footnoteref";
      link.setChildren(List.of());
    } else if (isNumber && canFollowTarget(occurrence, target, listNumbers)) {
      convertToLiveReference(occurrence, target);
    } else if (isNumber) {
      report.addWarning(
          "the reference %s stays as a link with a fixed number"
              .formatted(ImportReport.quoteText(text)));
    } else if (reference.fieldType.equals("PAGEREF")) {
      report.addWarning(
          "the page number %s stays as a link, but Keel's pages differ"
              .formatted(ImportReport.quoteText(text)));
    }
  }

  /** Returns whether Keel's number of {@code target} can replace the stored text. */
  private boolean canFollowTarget(Occurrence occurrence, XmlNode target, ListNumbers listNumbers) {
    String text = Block.collectText(occurrence.link);
    List<String> storedNumbers = splitNumbers(text.replaceFirst("(?i)^step", ""));
    List<String> wordNumbers = splitNumbers(String.join(".", listNumbers.listWordNumbers(target)));
    List<String> keelNumbers = splitNumbers(listNumbers.getPath(target));
    boolean isPartial = storedNumbers.size() < keelNumbers.size();
    if ((isPartial ? TYPED_CONTEXT : ADJACENT_TEXT).matcher(occurrence.getPrecedingText()).find()
        || !endsWith(keelNumbers, wordNumbers)) {
      return false;
    }
    if (!wordNumbers.isEmpty() && !endsWith(wordNumbers, storedNumbers)) {
      report.addWarning(
          "the outdated reference %s now has the number %s of its target"
              .formatted(ImportReport.quoteText(text), listNumbers.getPath(target)));
    }
    return true;
  }

  private static void convertToLiveReference(Occurrence occurrence, XmlNode target) {
    XmlNode link = occurrence.link;
    boolean isCitation = target.name.equals("listitem") && Block.collectText(link).startsWith("[");
    link.name = "xref";
    link.setChildren(List.of());
    if (isCitation) {
      XmlNode number =
          Block.createElement(
              "xref", "linkend", link.attributes.getOrDefault("linkend", ""), List.of());
      link.name = "phrase";
      link.setAttribute("linkend", null);
      link.setChildren(List.of(XmlNode.createText("["), number, XmlNode.createText("]")));
    } else if (!target.name.equals("listitem") && occurrence.previous != null) {
      List<XmlNode> leaves = Block.listTextNodes(occurrence.previous);
      if (!leaves.isEmpty()) {
        leaves.getLast().text = TARGET_WORD.matcher(leaves.getLast().text).replaceFirst("");
      }
    }
  }

  private static List<String> splitNumbers(String text) {
    return NUMBER.matcher(text.toLowerCase(Locale.ROOT)).results().map(MatchResult::group).toList();
  }

  private static boolean endsWith(List<String> numbers, List<String> suffix) {
    return suffix.size() <= numbers.size()
        && numbers.subList(numbers.size() - suffix.size(), numbers.size()).equals(suffix);
  }
}
