package keel.formats.word;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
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

  private record Reference(String fieldType, String bookmark, boolean showsNumber) {}

  private final List<Reference> references = new ArrayList<>();
  private final Map<String, XmlNode> targets = new HashMap<>();
  private final Map<String, XmlNode> noteTargets = new HashMap<>();
  private final ImportReport report;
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

  void resolveReferences(XmlNode parent) {
    if (parent.name.equals("section") || parent.name.equals("article")) {
      report.setHeading(
          parent.name.equals("section") ? Block.collectText(parent.getChildren().getFirst()) : "");
    }
    XmlNode previous = null;
    for (XmlNode child : parent.getChildren()) {
      String index = child.attributes.get(INDEX_ATTRIBUTE);
      if (index != null) {
        child.setAttribute(INDEX_ATTRIBUTE, null);
        resolveReference(child, references.get(Integer.parseInt(index)), previous);
      }
      resolveReferences(child);
      previous = child;
    }
  }

  private void resolveReference(XmlNode link, Reference reference, @Nullable XmlNode previous) {
    boolean isNote = reference.fieldType.equals("NOTEREF");
    XmlNode target =
        (isNote ? noteTargets : targets).get(reference.bookmark.toLowerCase(Locale.ROOT));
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
    if (isNote || isNumber) {
      link.name = isNote ? "footnoteref" : "xref";
      link.setChildren(List.of());
      List<XmlNode> leaves = previous == null ? List.of() : Block.listTextNodes(previous);
      if (isNumber && !target.name.equals("listitem") && !leaves.isEmpty()) {
        leaves.getLast().text = TARGET_WORD.matcher(leaves.getLast().text).replaceFirst("");
      }
    } else if (reference.fieldType.equals("PAGEREF")) {
      report.addWarning(
          "the page number %s stays as a link, but Keel's pages differ"
              .formatted(ImportReport.quoteText(text)));
    }
  }
}
