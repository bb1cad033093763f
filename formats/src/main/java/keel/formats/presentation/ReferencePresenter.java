package keel.formats.presentation;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.StringJoiner;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import keel.core.Id;
import keel.core.Mark;
import keel.core.NodeState;
import keel.core.NodeView;
import keel.formats.xml.Conditions;
import keel.formats.xml.DitaReferences;
import keel.formats.xml.ModuleCodes;
import keel.formats.xml.PictureReferences;
import keel.formats.xml.Reserved;
import keel.formats.xml.Whitespace;
import org.jspecify.annotations.Nullable;

/** Words what an element takes from elsewhere: cross-references, keys, reused text and warnings. */
public final class ReferencePresenter {
  /**
   * References may form cycles, or multiply at each level. These limits apply to each outermost
   * one.
   */
  private static final int MAX_DEPTH = 8;

  private static final int MAX_EXPANSION_COUNT = 200;
  private static final int MAX_ALTERNATIVE_COUNT = 3;

  private static final String ELLIPSIS = "…";

  private record NoticeKind(String attribute, Role role, String prefix) {}

  private static final List<NoticeKind> NOTICE_KINDS =
      List.of(
          new NoticeKind("applicRefId", Role.NOTE, "Applicable to: "),
          new NoticeKind("warningRefs", Role.WARNING, "Warning: "),
          new NoticeKind("cautionRefs", Role.CAUTION, "Caution: "));

  private final Presenter presenter;
  private final ManualTree tree;
  private final Targets targets;
  private final SectionNumbers sections;
  private final Set<Targets.Target> activeTargets = new HashSet<>();
  private int expansionCount;

  ReferencePresenter(
      Presenter presenter, ManualTree tree, Targets targets, SectionNumbers sections) {
    this.presenter = presenter;
    this.tree = tree;
    this.targets = targets;
    this.sections = sections;
  }

  /** Returns whether {@code element} is a DITA content reference. */
  static boolean isReuse(Markup element) {
    return element.findAttribute("conkeyref", "conref") != null
        && !element.attributes().containsKey("conaction");
  }

  private String describeMissing(Markup reference) {
    String name =
        reference.findAttribute(
            "conkeyref",
            "conref",
            "keyref",
            "linkend",
            "internalRefId",
            "nextActionRefId",
            "otherterm",
            "href",
            "xlink:href");
    return name == null ? "[missing reference]" : targets.describeMissing(name);
  }

  /** As {@link Wording#generateWords}, with what {@code element} refers to. */
  Presentation.Generated generateWords(Markup element, boolean isContainer) {
    Presentation.Generated words =
        Wording.generateWords(
            tree, element, tree.getOrigin(element.holder()).getVocabularyOrDefault(), isContainer);
    if (element.attributes().isEmpty()) {
      return words;
    }
    Presentation.Generated reference = presentReference(element);
    return new Presentation.Generated(
        words.before(), reference.after() + words.after(), reference.link(), reference.blob());
  }

  List<Presentation.Notice> listAllNotices(Markup element) {
    List<Presentation.Notice> notices = listNotices(element);
    notices.addAll(listPushNotices(element.holder()));
    notices.addAll(SharedRows.listColumnNotices(presenter, element.holder()));
    notices.addAll(presenter.earlierImports.listSelectionNotices(element.holder()));
    return notices;
  }

  /**
   * Returns whether a warning, caution or applicability of {@code node} may be another module's.
   */
  public boolean hasUncertainNotice(NodeView node) {
    Markup element = new Markup(node.type(), node.attributes(), node, false);
    for (NoticeKind kind : NOTICE_KINDS) {
      for (String id : Whitespace.splitWords(element.getAttribute(kind.attribute))) {
        Targets.Target target = targets.findById(element, id);
        if (target != null && !listAlternatives(element, kind, id, target).isEmpty()) {
          return true;
        }
      }
    }
    return false;
  }

  private String formatDefinitions(
      Markup element, NoticeKind kind, String id, Targets.Target target) {
    List<String> alternatives = new ArrayList<>(listAlternatives(element, kind, id, target));
    if (alternatives.size() > MAX_ALTERNATIVE_COUNT) {
      alternatives.set(MAX_ALTERNATIVE_COUNT, "and more with the id " + id);
    }
    return alternatives.isEmpty()
        ? formatContent(target)
        : "[uncertain: this may be a copy from another module. In this module: %s | In others: %s]"
            .formatted(formatContent(target), String.join(" | ", alternatives));
  }

  /** Returns the first other contents that {@code id} has where {@code element} may come from. */
  private List<String> listAlternatives(
      Markup element, NoticeKind kind, String id, Targets.Target target) {
    List<Id> definitions = targets.listUnboundDefinitions(id);
    if (definitions.stream().allMatch(target.node().id()::equals)
        || tree.getDocument().isAttributeEdited(element.holder().id(), kind.attribute)
        || !presenter.earlierImports.mayBeUnboundCopy(element.holder())) {
      return List.of();
    }
    String content = formatContent(target);
    return definitions.stream()
        .map(tree::findNode)
        .filter(Objects::nonNull)
        .map(node -> formatContent(new Targets.Target(node, null)))
        .filter(other -> !other.equals(content))
        .distinct()
        .limit(MAX_ALTERNATIVE_COUNT + 1)
        .toList();
  }

  List<Presentation.Notice> listNotices(Markup element) {
    List<Presentation.Notice> notices = new ArrayList<>();
    for (NoticeKind kind : NOTICE_KINDS) {
      for (String id : Whitespace.splitWords(element.getAttribute(kind.attribute))) {
        Targets.Target target = targets.findById(element, id);
        notices.add(
            target == null
                ? new Presentation.Notice(
                    kind.role, kind.prefix + targets.describeMissing(id), Link.BROKEN)
                : new Presentation.Notice(
                    kind.role,
                    kind.prefix + formatDefinitions(element, kind, id, target),
                    Link.toNode(target.node())));
      }
    }
    return notices;
  }

  /** Returns what DITA's {@code conaction} puts in place of, before or after {@code node}. */
  List<Presentation.Notice> listPushNotices(NodeView node) {
    boolean hasId =
        node.attributes().containsKey("id")
            || node.marks().stream().anyMatch(mark -> mark.attributes().containsKey("id"));
    List<Presentation.Notice> notices = new ArrayList<>();
    for (NodeView pushed :
        hasId && tree.isDita(node) && !tree.isSection(node) && !tree.isReferencedTopic(node)
            ? targets.listPushedNodes(node)
            : List.<NodeView>of()) {
      String prefix =
          switch (pushed.attributes().getOrDefault("conaction", "")) {
            case "pushbefore" -> "Before this (conaction): ";
            case "pushafter" -> "After this (conaction): ";
            default -> "Replaced by (conaction): ";
          };
      notices.add(
          new Presentation.Notice(
              Role.NOTE,
              prefix + formatContent(new Targets.Target(pushed, null)),
              Link.toNode(pushed)));
    }
    return notices;
  }

  /** Returns the text that a content reference within a sentence stands for. */
  PresentedText presentReusedText(Markup reference) {
    Targets.Target target = targets.findReused(reference);
    if (target == null) {
      return PresentedText.fromString(describeMissing(reference));
    }
    Presenter reusePresenter = presenter.enterReuse(reference);
    List<Targets.Target> parts = tree.listParts(target);
    PresentedText text = presentReusedTarget(parts.getFirst(), reusePresenter);
    for (Targets.Target part : parts.subList(1, parts.size())) {
      text = text.appendGenerated(" ").appendGenerated(presentReusedTarget(part, reusePresenter));
    }
    return text.appendGenerated(formatKeyConditions(reference, "conkeyref"));
  }

  /**
   * Returns the conditions under which the key in {@code attribute} has the definition in effect.
   */
  String formatKeyConditions(Markup reference, String attribute) {
    return targets.listKeyDefinitions(reference, attribute).stream()
        .flatMap(definition -> tree.listPath(definition).stream().skip(1))
        .map(node -> Wording.formatApplicability(node.attributes()))
        .distinct()
        .collect(Collectors.joining());
  }

  private PresentedText presentReusedTarget(Targets.Target target, Presenter reusePresenter) {
    Mark mark = target.mark();
    return mark == null
        ? PresentedText.fromString(reusePresenter.references.formatContent(target))
        : expandTarget(
            target,
            () -> reusePresenter.presentMark(target.node(), mark),
            PresentedText.fromString(ELLIPSIS));
  }

  /**
   * Returns "[1]" for a footnote and "(1)" for a callout anchor in the text of {@code holder}; else
   * "".
   */
  String numberMark(NodeView holder, Mark mark) {
    boolean isFootnote = Profile.FOOTNOTES.contains(mark.type());
    // The number of a reused footnote would repeat one of the section that shows it.
    if (isFootnote ? presenter.reusedNumbers != null : !mark.type().equals("co")) {
      return "";
    }
    List<Mark> marks =
        holder.marks().stream()
            .filter(other -> other.type().equals(mark.type()))
            .sorted(Comparator.comparingInt(Mark::from))
            .toList();
    int index = marks.indexOf(mark);
    // A changed label shifts the marks of its title.
    index =
        index >= 0
            ? index
            : marks.stream().map(Mark::attributes).toList().indexOf(mark.attributes());
    if (index < 0) {
      return "";
    }
    int ordinal =
        index
            + 1
            + (isFootnote && !presenter.omitsNumbers ? sections.countFootnotesBefore(holder) : 0);
    String number = mark.attributes().getOrDefault("label", Integer.toString(ordinal));
    return isFootnote ? "[" + number + "]" : "(" + number + ")";
  }

  /** Returns the numbers of the anchors that {@code callout} explains; empty if it names none. */
  String numberCallout(NodeView callout) {
    StringJoiner numbers = new StringJoiner(", ");
    for (String id : Whitespace.splitWords(callout.attributes().getOrDefault("arearefs", ""))) {
      Targets.Target target =
          targets.findById(new Markup(callout.type(), callout.attributes(), callout, false), id);
      if (target != null && target.mark() != null) {
        numbers.add(numberMark(target.node(), target.mark()).replaceAll("[()]", ""));
      }
    }
    return numbers.toString();
  }

  String formatTitle(NodeView node) {
    return expandTarget(
        new Targets.Target(node, null), () -> presenter.formatTitle(node), ELLIPSIS);
  }

  /** The result has its words in {@code after}. */
  private Presentation.Generated presentReference(Markup element) {
    String type = element.type();
    if (PictureReferences.ELEMENTS.contains(type)) {
      String path = targets.findImagePath(element);
      String name =
          path.isEmpty() ? element.findAttribute("infoEntityIdent", "entityref", "keyref") : path;
      String blob = targets.findImageBlob(element);
      String words = name != null ? " [Image: " + name + "] " : blob != null ? " [Image] " : "";
      return new Presentation.Generated("", words, null, blob);
    } else if (type.equals("keycap") && element.isEmpty()) {
      return createWords(Wording.capitalizeWord(element.getAttribute("function")), null);
    }
    String keyText = element.isEmpty() ? formatKeyText(element) : "";
    String url = targets.findWebUrl(element);
    if (url != null) {
      return createWords(
          element.isEmpty() && keyText.isEmpty() ? url : keyText, new Link(null, url, false, null));
    }
    boolean isLink = Profile.LINKS.contains(type);
    boolean isBranch = element.attributes().containsKey("nextActionRefId");
    if (!isLink
        && !isBranch
        && !ModuleCodes.isReference(type)
        && !(element.isEmpty()
            && keyText.isEmpty()
            && element.attributes().containsKey("keyref"))) {
      return createWords(keyText, null);
    }
    Targets.Target target = targets.findTarget(element);
    Link link =
        target != null
            ? Link.toTarget(target)
            : findOtherFile(element) != null ? null : Link.BROKEN;
    if (ModuleCodes.isReference(type)) {
      // The code itself is shown, so a repository that was not imported hides nothing.
      String text =
          target == null
              ? (isLink
                  ? "[missing " + type.replace("Ref", "") + "]"
                  : isPublishedModule(element) ? " [missing module] " : "")
              : type.endsWith("Code")
                  ? ""
                  : isLink ? formatContent(target) : describeTarget(target);
      return createWords(text, target != null || isLink ? link : null);
    } else if (!isBranch && (!element.isEmpty() || !keyText.isEmpty())) {
      boolean isMissing =
          link != null && link.isBroken() && keyText.isEmpty() && namesMissingTarget(element);
      return createWords(
          isMissing
              ? " [missing target] "
              : keyText + describeDeletion(element, target) + describeExclusion(target),
          link);
    }
    Targets.Target endTerm =
        element.attributes().containsKey("endterm")
            ? targets.findById(element, element.getAttribute("endterm"))
            : null;
    String text =
        endTerm != null
            ? formatContent(endTerm)
            : target != null
                ? isLink || isBranch || tree.predatesFormatFive()
                    ? selectPresenter(target).describeTarget(target)
                    : describeTerm(element, target)
                : Objects.requireNonNullElseGet(
                    findOtherFile(element), () -> describeMissing(element));
    if (target != null && target.node().state() == NodeState.DELETED) {
      text = "[missing: " + text + "]";
    } else if (target != null && endTerm == null) {
      text += describeFootnoteSection(element, target);
    }
    text += text.startsWith("[deleted") ? "" : describeDeletion(element, target);
    return createWords((isBranch ? " Go to " + text : text) + describeExclusion(target), link);
  }

  /** Returns a flag if a revision marks {@code target} as deleted, but not {@code reference}. */
  private String describeDeletion(Markup reference, Targets.@Nullable Target target) {
    return target != null
            && !tree.predatesFormatFive()
            && isFlaggedAsDeleted(target.node())
            && !isFlaggedAsDeleted(reference.holder())
        ? " [deleted]"
        : "";
  }

  private boolean isFlaggedAsDeleted(NodeView node) {
    return tree.listPath(node).stream()
        .flatMap(step -> step.attributes().entrySet().stream())
        .anyMatch(entry -> Conditions.isDeletionFlag(entry.getKey(), entry.getValue()));
  }

  /** A key that is no link stands for the title of its topic, or for a glossary's abbreviation. */
  private String describeTerm(Markup element, Targets.Target target) {
    NodeView topic = Objects.requireNonNullElse(tree.findTopic(target.node()), target.node());
    List<NodeView> abbreviations = new ArrayList<>();
    if (element.type().equals("abbreviated-form")) {
      tree.walkNodes(
          topic,
          node ->
              !node.type().matches("glossAcronym|glossAbbreviation") || !abbreviations.add(node));
    }
    String text =
        !abbreviations.isEmpty()
            ? formatContent(new Targets.Target(abbreviations.getFirst(), null))
            : target.mark() == null ? formatTitle(topic) : "";
    return text.isBlank() ? selectPresenter(target).describeTarget(target) : text;
  }

  /** Each section counts its own footnotes, so the number of another one's needs that section. */
  private String describeFootnoteSection(Markup reference, Targets.Target target) {
    Mark mark = target.mark();
    if (mark == null
        || !Profile.FOOTNOTES.contains(mark.type())
        || mark.attributes().containsKey("label")
        || presenter.omitsNumbers) {
      return "";
    }
    NodeView section = tree.findSection(target.node());
    return section.id().equals(tree.findSection(reference.holder()).id())
        ? ""
        : " in " + describeTarget(new Targets.Target(section, null));
  }

  /** Returns whether {@code target} is a footnote or warning, which applies where it is named. */
  public boolean isQuotedIfExcluded(Targets.Target target) {
    return target.mark() != null
        ? Profile.FOOTNOTES.contains(target.mark().type())
        : Profile.FOOTNOTES.contains(target.node().type())
            || presenter.warnings.isWarning(target.node());
  }

  /** Returns the words that follow a reference if the hull filter excludes its {@code target}. */
  private String describeExclusion(Targets.@Nullable Target target) {
    HullFilter filter = presenter.base.hullFilter;
    NodeView excluded = target == null ? null : filter.findExcludedAncestor(target.node());
    if (target == null || excluded == null) {
      return "";
    } else if (!isQuotedIfExcluded(target)) {
      NodeView entry = filter.findSubstituteEntry(target.node());
      return entry == null
          ? " " + filter.formatNotice()
          : " [for hull %s in %s]"
              .formatted(filter.hull, describeTarget(new Targets.Target(entry, null)));
    }
    Mark mark = target.mark();
    String content =
        mark == null
            ? formatContent(target)
            : expandTarget(
                target,
                () ->
                    presenter.presentMark(target.node(), mark).listFootnotes().stream()
                        .map(span -> Objects.requireNonNull(span.note()).formatPrinted().strip())
                        .collect(Collectors.joining(" ")),
                ELLIPSIS);
    return " (" + content + Wording.formatApplicability(excluded.attributes()) + ")";
  }

  /**
   * Returns whether the unresolved {@code link} names content of this manual, and no pending index
   * has it.
   */
  private boolean namesMissingTarget(Markup link) {
    return link.findAttribute(Reserved.TARGET) != null
        || (link.findAttribute("linkend", "internalRefId", "href", "xlink:href") != null
            && targets.isIndexed());
  }

  /**
   * A printed {@code target} is named as it reads at its own position, also from reused content,
   * unless it is an item that may be reused with the reference.
   */
  private ReferencePresenter selectPresenter(Targets.Target target) {
    return tree.getOrigin(target.node()).isPrinted()
            && Role.fromType(target.node().type()) != Role.ITEM
        ? presenter.base.references
        : this;
  }

  /** Returns whether {@code code} names a module that a publication lists as its content. */
  private boolean isPublishedModule(Markup code) {
    List<NodeView> path = tree.listPath(code.holder()).reversed();
    return code.type().endsWith("Code")
        && path.size() > 3
        && path.get(3).type().equals("pmEntry")
        && targets.isIndexed();
  }

  /** Returns the path in a link to a file that is no part of a manual, such as a PDF. */
  private static @Nullable String findOtherFile(Markup link) {
    String path = link.findAttribute("url", "href", "xlink:href");
    return path == null || path.startsWith("#") || DitaReferences.isLocalTopic(link.attributes())
        ? null
        : path;
  }

  private static Presentation.Generated createWords(String text, @Nullable Link link) {
    return new Presentation.Generated("", text, link);
  }

  /** Returns the text that the definition of the key of {@code reference} gives it, or "". */
  String formatKeyText(Markup reference) {
    for (NodeView definition : targets.listKeyDefinitions(reference, "keyref")) {
      String text = formatDefinedText(definition);
      if (!text.isEmpty()) {
        return text + formatKeyConditions(reference, "keyref");
      }
    }
    return "";
  }

  private String formatDefinedText(NodeView definition) {
    NodeView metadata = tree.findChild(definition, "topicmeta"::equals);
    if (metadata == null) {
      return "";
    }
    List<NodeView> candidates =
        Stream.concat(
                streamChildren(metadata, "keywords")
                    .limit(tree.predatesFormatFive() ? 1 : Long.MAX_VALUE)
                    .flatMap(list -> streamChildren(list, "keyword")),
                streamChildren(metadata, "keytext|linktext"))
            .toList();
    HullFilter filter = presenter.base.hullFilter;
    NodeView node =
        candidates.stream()
            .filter(
                candidate ->
                    filter.hull == null
                        || !(filter.isMarkedForOtherHulls(candidate)
                            || filter.isMarkedForOtherHulls(
                                tree.getNode(Objects.requireNonNull(candidate.parent())))))
            .findFirst()
            .orElse(candidates.isEmpty() ? null : candidates.getFirst());
    NodeView parent = node == null ? null : tree.findNode(node.parent());
    return node == null
        ? ""
        : presenter.base.references.formatContent(new Targets.Target(node, null))
            + (parent != null && parent.type().equals("keywords")
                ? Wording.formatApplicability(parent.attributes())
                : "")
            + Wording.formatApplicability(metadata.attributes());
  }

  private Stream<NodeView> streamChildren(NodeView parent, String typePattern) {
    return tree.getChildren(parent).stream()
        .map(tree::getNode)
        .filter(child -> child.type().matches(typePattern));
  }

  String formatContent(Targets.Target target) {
    Mark mark = target.mark();
    return expandTarget(
        target,
        () ->
            mark != null
                ? presenter.presentMark(target.node(), mark).formatPrinted()
                : presenter.formatSubtree(target.node()),
        ELLIPSIS);
  }

  /**
   * Names a target by its own number, title or words. Only one without any is named by its section.
   */
  private String describeTarget(Targets.Target target) {
    NodeView node = target.node();
    String text =
        (target.mark() != null ? target.mark().attributes() : node.attributes()).get("xreflabel");
    if (text == null) {
      text =
          target.mark() != null
              ? formatContent(target)
              : expandTarget(target, () -> describeNode(node), ELLIPSIS);
    }
    NodeView section = tree.findSection(node);
    if (text.isBlank()) {
      text = expandTarget(new Targets.Target(section, null), () -> describeNode(section), ELLIPSIS);
    }
    return text.isBlank() ? Wording.formatWords(node.type()) : text;
  }

  private String describeNode(NodeView node) {
    Numeral number = presenter.numberNode(node);
    String name = number.name();
    if (presenter.omitsNumbers) {
      name = name.isEmpty() ? "" : "#";
    } else if (presenter.reusedNumbers != null
        && Role.fromType(node.type()) == Role.ITEM
        && !number.isEmpty()) {
      name =
          name.substring(0, name.length() - number.path().length())
              + presenter.reusedNumbers.relocatePath(node, number.path());
    }
    String title = presenter.formatTitle(node);
    if (!name.isEmpty() || !title.isEmpty()) {
      return name.isEmpty() || title.isEmpty() ? name + title : name + ", “" + title + "”";
    }
    NodeView nameNode =
        Role.fromType(node.type()) == Role.OTHER
            ? tree.findChild(node, Profile.NAMES::contains)
            : null;
    return nameNode != null
        ? presenter.formatSubtree(nameNode)
        : presenter.summarizeNode(node).text();
  }

  /** Returns the result of {@code expansion}, or {@code fallback} in a cycle or past the limits. */
  private <T> T expandTarget(Targets.Target target, Supplier<T> expansion, T fallback) {
    ReferencePresenter base = presenter.base.references; // The limits span all key scopes.
    base.expansionCount = base.activeTargets.isEmpty() ? 0 : base.expansionCount + 1;
    if (base.activeTargets.size() == MAX_DEPTH
        || base.expansionCount > MAX_EXPANSION_COUNT
        || !base.activeTargets.add(target)) {
      return fallback;
    }
    try {
      return expansion.get();
    } finally {
      base.activeTargets.remove(target);
    }
  }
}
