package keel.formats.presentation;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.regex.Pattern;
import keel.core.Mark;
import keel.core.NodeView;
import keel.formats.json.Json;
import keel.formats.xml.Fragments;
import keel.formats.xml.InlineContent;
import keel.formats.xml.ModuleCodes;
import keel.formats.xml.Reserved;
import keel.formats.xml.TextRun;
import keel.formats.xml.Vocabulary;
import keel.formats.xml.Whitespace;
import keel.formats.xml.XmlNode;
import org.jspecify.annotations.Nullable;

/** Presents a text with its marks and objects. */
final class TextPresenter {
  private static final String UNIT_ATTRIBUTE = "quantityUnitOfMeasure";
  private static final Pattern BREAK_NAME =
      Pattern.compile(
          "(?i)(\\S+ +)?(([\\w.]*[-_])?(br|lb|new(line|page|column))|(?!_?non?[-_]?(line|page|column)?[-_]?break)[\\w.-]*break)(\\s|$)");

  private final ManualTree tree;
  private final ReferencePresenter references;

  TextPresenter(ManualTree tree, ReferencePresenter references) {
    this.tree = tree;
    this.references = references;
  }

  /** Presents {@code content}, which is that of the element {@code parent}. */
  PresentedText presentText(Markup parent, InlineContent content) {
    if (content.marks().isEmpty()) {
      return PresentedText.fromString(content.text());
    }
    Vocabulary vocabulary = tree.getOrigin(parent.holder()).getVocabularyOrDefault();
    List<PresentedText.Span> spans = new ArrayList<>();
    for (Mark mark : ListColumns.locateMembers(distributeUnits(content.marks()))) {
      spans.add(
          content.isObject(mark)
              ? presentObject(parent.holder(), mark, vocabulary)
              : presentRange(parent.holder(), mark, content, vocabulary));
    }
    return new Spacing(
            new PresentedText(content.text(), spans, tree.predatesFormatFive()),
            content.marks(),
            vocabulary,
            tree.predatesFormatFive())
        .arrangeWords(parent);
  }

  /** The element's own template is that of its target. A range within a text is not resolved. */
  private Presentation.Generated generateReuseWords(Markup reference) {
    Presentation.Generated words =
        Wording.generateWords(
            tree,
            new Markup("ph", reference.attributes(), reference.holder(), false),
            Vocabulary.DITA,
            false);
    String end = reference.getAttribute("conrefend");
    return end.isEmpty()
        ? words
        : words.replaceWords(words.before(), " [missing: " + end + "] " + words.after());
  }

  private PresentedText.Span presentRange(
      NodeView holder, Mark mark, InlineContent content, Vocabulary vocabulary) {
    Markup element = new Markup(mark.type(), mark.attributes(), holder, false);
    if (ReferencePresenter.isReuse(element)) { // Its target replaces its own text.
      Presentation.Generated words = generateReuseWords(element);
      String text =
          words.before() + references.presentReusedText(element).formatPrinted() + words.after();
      return new PresentedText.Span(
          mark.from(),
          mark.to(),
          PresentedText.UNPRINTED_STYLE,
          words.replaceWords("", text),
          null,
          null);
    }
    String style = selectStyle(mark, vocabulary);
    Presentation.Generated generated =
        style.equals(PresentedText.UNPRINTED_STYLE)
            ? Presentation.Generated.NONE
            : generateWords(element);
    if (hasOnlyDescription(mark, content)) {
      generated = generateWords(new Markup(mark.type(), mark.attributes(), holder, true));
      generated = generated.replaceWords(generated.before() + generated.after(), "");
    }
    return new PresentedText.Span(mark.from(), mark.to(), style, generated, null, null);
  }

  /** The {@code desc} of a DITA {@code link} does not replace the title of its target. */
  private static boolean hasOnlyDescription(Mark link, InlineContent content) {
    return link.type().equals("xref")
        && content.marks().stream()
            .anyMatch(
                mark ->
                    mark.type().equals("desc")
                        && link.from() <= mark.from()
                        && mark.to() <= link.to()
                        && content.text().substring(link.from(), mark.from()).isBlank()
                        && content.text().substring(mark.to(), link.to()).isBlank());
  }

  private PresentedText.Span presentObject(NodeView holder, Mark mark, Vocabulary vocabulary) {
    String style = selectStyle(mark, vocabulary);
    PresentedText content = presentFragment(holder, mark, vocabulary);
    Markup element =
        new Markup(mark.type(), mark.attributes(), holder, content.formatPrinted().isBlank());
    Presentation.Generated generated = Presentation.Generated.NONE;
    PresentedText note = null;
    String number = references.numberMark(holder, mark);
    if (style.equals(PresentedText.UNPRINTED_STYLE)) {
      note =
          content.appendGenerated(
              Wording.generateWords(
                      tree,
                      new Markup(mark.type(), mark.attributes(), holder, false),
                      vocabulary,
                      false)
                  .after());
      content = PresentedText.fromString(Wording.formatWords(mark.type()));
      if (isBreakInstruction(mark)) {
        generated = generated.replaceWords("", " ");
      }
    } else if (Profile.FOOTNOTES.contains(mark.type())) {
      content =
          ReferencePresenter.isReuse(element) ? references.presentReusedText(element) : content;
      String conditions = formatConditions(element);
      content = conditions.isEmpty() ? content : content.prependGenerated(conditions + " ");
      if (number.isEmpty()) { // It is within another object, or reused.
        generated = generated.replaceWords(" (", ")");
      } else {
        note = content;
        content = PresentedText.fromString(number);
        style = "superscript";
      }
    } else if (ReferencePresenter.isReuse(element)) {
      content = references.presentReusedText(element);
      generated = generateReuseWords(element);
    } else if (!number.isEmpty()) {
      content = PresentedText.fromString((number + " " + formatConditions(element)).strip());
    } else {
      generated = generateWords(element);
      if (element.isEmpty()) {
        content =
            PresentedText.fromString(
                Whitespace.normalizeText(generated.before() + generated.after()));
        generated =
            generated.replaceWords(
                generated.before().startsWith(" ") ? " " : "",
                generated.after().endsWith(" ") ? " " : "");
      } else if (ModuleCodes.isReference(mark.type())) {
        return presentModuleReference(mark, generated, content);
      }
    }
    return new PresentedText.Span(mark.from(), mark.to(), style, generated, content, note);
  }

  /** Returns the conditions, deletion flag and notices of an object that prints a number. */
  private String formatConditions(Markup element) {
    if (tree.predatesFormatFive()) {
      return "";
    }
    Map<String, String> attributes = new TreeMap<>(element.attributes());
    attributes.values().removeIf("-dita-use-conref-target"::equals);
    return (Wording.formatApplicability(attributes) + formatNotices(element)).strip();
  }

  private String formatNotices(Markup element) {
    StringBuilder notices = new StringBuilder();
    references.listNotices(element).forEach(notice -> notices.append(" [" + notice.text() + "] "));
    return notices.toString();
  }

  /** Tools name a break in the target or, as in Arbortext's {@code Pub _newline}, in the data. */
  private static boolean isBreakInstruction(Mark mark) {
    String target = mark.attributes().get(XmlNode.TARGET);
    return target != null
        && BREAK_NAME
            .matcher(target + " " + mark.attributes().getOrDefault(Reserved.OBJECT, ""))
            .lookingAt();
  }

  /** The whole reference links to the module that its code names, and ends with a title. */
  private PresentedText.Span presentModuleReference(
      Mark mark, Presentation.Generated generated, PresentedText content) {
    Link link =
        content.spans().stream()
            .map(span -> span.generated().link())
            .filter(Objects::nonNull)
            .findFirst()
            .orElse(generated.link());
    String text = content.formatPrinted();
    if (link != null
        && link.node() != null
        && !mark.attributes().getOrDefault(Reserved.OBJECT, "").contains("Title>")) {
      text += " " + references.formatTitle(tree.getNode(link.node()));
    }
    return new PresentedText.Span(
        mark.from(),
        mark.to(),
        "",
        new Presentation.Generated(generated.before(), generated.after(), link),
        PresentedText.fromString(Whitespace.normalizeText(text)),
        null);
  }

  private Presentation.Generated generateWords(Markup element) {
    Presentation.Generated generated = references.generateWords(element, false);
    if (element.type().equals("desc") && !element.isEmpty()) {
      generated = generated.replaceWords(" (" + generated.before(), generated.after() + ") ");
    }
    String notices = formatNotices(element);
    // The blocks in an object, such as a footnote, are on one line.
    Role role = Role.fromType(element.type());
    String lead =
        switch (role) {
          case ENTRY -> " | ";
          case ITEM -> element.type().equals("member") ? "" : " • ";
          case CAUTION, WARNING -> " " + Wording.capitalizeWord(Json.getPublicName(role)) + ": ";
          case NOTE ->
              " "
                  + Wording.capitalizeWord(
                      element.attributes().getOrDefault("type", element.type()))
                  + ": ";
          default -> "";
        };
    return generated.replaceWords(
        lead + notices + generated.before(), generated.after() + (role == Role.ROW ? " |; " : ""));
  }

  /**
   * Moves the unit of an S1000D group to its parts if one of them has its own, as in 40 mm ±5 um.
   */
  private static List<Mark> distributeUnits(List<Mark> marks) {
    List<Mark> result = new ArrayList<>(marks);
    for (Mark group : marks) {
      String unit = group.attributes().get(UNIT_ATTRIBUTE);
      List<Mark> parts =
          unit == null || !group.type().equals("quantityGroup")
              ? List.of()
              : marks.stream()
                  .filter(
                      part ->
                          group.from() <= part.from()
                              && part.to() <= group.to()
                              && part.type().matches("quantity(Value|Tolerance)"))
                  .toList();
      if (parts.stream().anyMatch(part -> part.attributes().containsKey(UNIT_ATTRIBUTE))) {
        Collections.replaceAll(result, group, replaceUnit(group, null));
        parts.forEach(
            part ->
                Collections.replaceAll(
                    result,
                    part,
                    replaceUnit(part, part.attributes().getOrDefault(UNIT_ATTRIBUTE, unit))));
      }
    }
    return result;
  }

  private static Mark replaceUnit(Mark mark, @Nullable String unit) {
    Map<String, String> attributes = new TreeMap<>(mark.attributes());
    attributes.compute(UNIT_ATTRIBUTE, (_, _) -> unit);
    return new Mark(mark.from(), mark.to(), mark.type(), attributes);
  }

  private PresentedText presentFragment(NodeView holder, Mark object, Vocabulary vocabulary) {
    String xml = object.attributes().getOrDefault(Reserved.OBJECT, "").strip();
    if (xml.isEmpty() || object.type().startsWith("#")) {
      return PresentedText.fromString(xml);
    }
    TextRun run =
        TextRun.convertNodes(vocabulary, Fragments.parseObject(xml, object.attributes()), false);
    return presentText(
        new Markup(object.type(), object.attributes(), holder, false),
        new InlineContent(run.text(), run.marks()));
  }

  private static String selectStyle(Mark mark, Vocabulary vocabulary) {
    String role = mark.attributes().getOrDefault("role", "");
    if (Profile.isUnprinted(mark.type(), vocabulary)) {
      return PresentedText.UNPRINTED_STYLE;
    } else if (mark.attributes().containsKey(Reserved.CONFLICT)) {
      return "conflict";
    } else if (mark.type().equalsIgnoreCase("footnoteref")) {
      return "superscript";
    } else if (!mark.type().equals("emphasis")) {
      return Profile.STYLES.getOrDefault(mark.type(), "");
    }
    // S1000D's default is bold. The import flags such an element, which tells it from the editor's.
    boolean isS1000d =
        Vocabulary.S1000D.getPublicName().equals(mark.attributes().get(Reserved.UNCHECKED_TAG));
    return switch (mark.attributes().getOrDefault("emphasisType", isS1000d ? "em01" : role)) {
      case "bold", "strong", "em01" -> "bold";
      case "underline", "em03" -> "underline";
      case "strikethrough", "em05" -> "deleted";
      default -> "italic";
    };
  }
}
