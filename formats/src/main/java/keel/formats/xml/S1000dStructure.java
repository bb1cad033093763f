package keel.formats.xml;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/** Gives the procedures, lists and warnings that the editor creates the nesting of S1000D. */
public final class S1000dStructure {
  private static final Set<String> STEP_PARENTS = Set.of("mainProcedure", "proceduralStep");
  private static final Set<String> LISTS = Set.of("randomList", "sequentialList");
  private static final Set<String> PARAGRAPHS = Set.of("para", "notePara", "warningAndCautionPara");

  /** What a step starts with, in order. */
  private static final List<String> STEP_LEADERS = List.of("title", "warning", "caution");

  private S1000dStructure() {}

  /**
   * Returns the children that {@code element} is written with. Their names are already translated.
   */
  public static List<XmlNode> normalizeChildren(XmlNode element, List<XmlNode> children) {
    List<XmlNode> result = new ArrayList<>();
    List<XmlNode> looseItems = null;
    for (XmlNode child : children) {
      if (element.name.equals("pmEntry") && child.name.equals(Titles.DEFAULT_NAME)) {
        child.name = "pmEntryTitle";
      }
      boolean isProcedure = child.name.equals("procedure") && !element.name.equals("content");
      boolean isItem = child.name.equals("proceduralStep") || child.name.equals("listItem");
      if (isItem && (LISTS.contains(element.name) || element.name.equals("listItem"))) {
        child.name = "listItem";
      }
      if (isItem && element.name.equals("listItem")) {
        if (looseItems == null) {
          looseItems = new ArrayList<>();
          result.add(wrapList(element, XmlNode.createElement("sequentialList", looseItems)));
        }
        looseItems.add(child);
        continue;
      }
      looseItems = null;
      if (isProcedure && STEP_PARENTS.contains(element.name)) {
        for (XmlNode part : Translator.wrapInlineRuns(child.getChildren(), "para")) {
          part.name = part.name.equals("title") ? "para" : part.name;
          result.add(part);
        }
      } else if (child.name.equals("programlisting")
          && !child.attributes.containsKey(Reserved.UNCHECKED_TAG)) {
        child.name = "verbatimText";
        child.isInline = true;
        result.add(wrapList(element, child));
      } else if (PARAGRAPHS.contains(child.name)) {
        result.addAll(splitParagraph(child));
      } else {
        child.name = isProcedure ? "sequentialList" : child.name;
        result.add(isBareList(element, child) ? wrapList(element, child) : child);
      }
    }
    if (STEP_PARENTS.contains(element.name)) {
      result = moveWarningsIntoSteps(element, result);
    }
    if (element.name.equals("proceduralStep")) {
      moveWarningsForward(result);
    }
    return result;
  }

  /**
   * Paragraphs cannot nest. Each part repeats the attributes of {@code paragraph}, except its id.
   */
  private static List<XmlNode> splitParagraph(XmlNode paragraph) {
    List<List<XmlNode>> contents = new ArrayList<>();
    contents.add(new ArrayList<>());
    for (XmlNode child : paragraph.pinChildren()) {
      if (child.name.equals("para") && child.attributes.isEmpty()) {
        contents.add(child.getChildren());
        contents.add(new ArrayList<>());
      } else {
        contents.getLast().add(child);
      }
    }
    paragraph.setChildren(contents.removeFirst());
    List<XmlNode> parts = new ArrayList<>(List.of(paragraph));
    for (List<XmlNode> content : contents) {
      if (content.stream().allMatch(XmlNode::isIgnorable)) {
        parts.addAll(content);
      } else {
        XmlNode part = paragraph.copyElement();
        part.nodeId = null;
        part.setAttribute("id", null);
        part.setChildren(content);
        parts.add(part);
      }
    }
    return parts;
  }

  /** Moves the warnings, cautions and notes between two steps to the start of the second. */
  private static List<XmlNode> moveWarningsIntoSteps(XmlNode parent, List<XmlNode> children) {
    List<XmlNode> result = new ArrayList<>();
    int stepEnd = parent.name.equals("mainProcedure") ? 0 : -1; // A step has warnings of its own.

    for (XmlNode child : children) {
      if (child.name.equals("proceduralStep")) {
        List<XmlNode> strays = result.subList(stepEnd < 0 ? result.size() : stepEnd, result.size());
        if (strays.stream().anyMatch(node -> node.name.matches("warning|caution|note"))) {
          Conditions.moveToChildren(child, "para");
          List<XmlNode> content = child.pinChildren();
          child.insertChildren(
              !content.isEmpty() && content.getFirst().name.equals("title") ? 1 : 0, strays);
          strays.clear();
        }
        stepEnd = result.size() + 1;
      }
      result.add(child);
    }
    return result;
  }

  /** Returns whether an export would put {@code child} of {@code parent} into a paragraph. */
  public static boolean isBareList(XmlNode parent, XmlNode child) {
    return LISTS.contains(child.name) && !Vocabulary.S1000D.textContainers.contains(parent.name);
  }

  /** S1000D has lists and listings only within paragraphs. */
  private static XmlNode wrapList(XmlNode parent, XmlNode list) {
    String wrapperName = Translator.findTextWrapper(Vocabulary.S1000D, parent.name);
    return Vocabulary.S1000D.textContainers.contains(parent.name)
        ? list
        : XmlNode.createElement(Objects.requireNonNullElse(wrapperName, "para"), List.of(list));
  }

  /** A step's warnings precede its text. */
  private static void moveWarningsForward(List<XmlNode> children) {
    int leaderCount =
        (int) children.stream().takeWhile(child -> !child.name.equals("proceduralStep")).count();
    List<XmlNode> ownContent = children.subList(0, leaderCount);
    Comparator<XmlNode> order =
        Comparator.comparingInt(
            child ->
                STEP_LEADERS.contains(child.name)
                    ? STEP_LEADERS.indexOf(child.name)
                    : STEP_LEADERS.size());
    List<XmlNode> elements = ownContent.stream().filter(XmlNode::isElement).toList();
    if (!elements.equals(elements.stream().sorted(order).toList())) {
      ownContent.sort(order);
    }
  }
}
