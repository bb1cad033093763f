package keel.formats.xml;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** The attributes by which a publishing tool omits an element and its descendants. */
public final class Conditions {
  /** Each restricts content to some products or readers, as NAME or NAME.VALUE. */
  private static final Set<String> CONDITION_ATTRIBUTES =
      Resources.parseNames(
          """
          arch audience condition conformance deliveryTarget os otherprops outputformat platform
          product props revision security userlevel vendor wordsize importance.deprecated
          importance.obsolete
          """);

  /** Each NAME.VALUE marks content as removed by a revision. */
  private static final Set<String> DELETION_FLAGS =
      Resources.parseNames("changeType.delete revisionflag.deleted status.deleted");

  private Conditions() {}

  public static boolean isCondition(String name, String value) {
    return CONDITION_ATTRIBUTES.contains(name) || CONDITION_ATTRIBUTES.contains(name + "." + value);
  }

  public static boolean isDeletionFlag(String name, String value) {
    return DELETION_FLAGS.contains(name + "." + value);
  }

  /** Returns the conditions, deletion flags and S1000D applicability of {@code element}. */
  static Map<String, String> selectAttributes(XmlNode element) {
    Map<String, String> selected = new TreeMap<>();
    element.attributes.forEach(
        (name, value) -> {
          if (!value.isBlank()
              && (isCondition(name, value)
                  || isDeletionFlag(name, value)
                  || name.equals("applicRefId"))) {
            selected.put(name, value);
          }
        });
    return selected;
  }

  /**
   * Moves the conditions of {@code element} to its children, so that they do not apply to content
   * that a repair then adds. Its text gets an element {@code paragraphName} to hold them.
   */
  public static void moveToChildren(XmlNode element, String paragraphName) {
    Map<String, String> conditions = selectAttributes(element);
    if (conditions.isEmpty()) {
      return;
    }
    element.setChildren(Translator.wrapInlineRuns(element.getChildren(), paragraphName));
    if (element.name.equals("proceduralStep") && !listDisjointNames(element).isEmpty()) {
      wrapInSubstep(element);
    }
    List<XmlNode> notices =
        listDisjointNames(element).stream()
            .map(name -> createNotice(name, element.attributes.getOrDefault(name, "")))
            .toList();
    conditions.forEach(
        (name, value) -> {
          element.setAttribute(name, null);
          for (XmlNode child : element.getChildren()) {
            // DITA and S1000D allow no condition on a title.
            if (child.isElement() && !child.name.equals("title")) {
              String inner = child.attributes.getOrDefault(name, "");
              String combined = combineValues(name, value, inner);
              child.setAttribute(name, combined.isEmpty() ? inner : combined);
            }
          }
        });
    if (!notices.isEmpty()) {
      element.insertChildren(
          findContentStart(element), List.of(XmlNode.createElement(paragraphName, notices)));
    }
  }

  /** Returns the text for a condition that no attribute can hold. */
  static XmlNode createNotice(String name, String value) {
    return XmlNode.createText("[" + name + ": " + value + "] ");
  }

  /** Returns the conditions of {@code element} that share no value with that of some child. */
  private static List<String> listDisjointNames(XmlNode element) {
    List<String> names = new ArrayList<>();
    selectAttributes(element)
        .forEach(
            (name, value) -> {
              if (element.getChildren().stream()
                  .map(child -> combineValues(name, value, child.attributes.getOrDefault(name, "")))
                  .anyMatch(String::isEmpty)) {
                names.add(name);
              }
            });
    return names;
  }

  private static void wrapInSubstep(XmlNode step) {
    List<XmlNode> children = new ArrayList<>(step.getChildren());
    List<XmlNode> content = children.subList(findContentStart(step), children.size());
    XmlNode substep = XmlNode.createElement(step.name, new ArrayList<>(content));
    content.clear();
    children.add(substep);
    step.setChildren(children);
  }

  /** Returns the index after the title of {@code element}, or 0 if it has none. */
  private static int findContentStart(XmlNode element) {
    return element.getChildren().stream().map(child -> child.name).toList().indexOf("title") + 1;
  }

  /**
   * An inner condition restricts an outer one. A flag, such as a deletion, replaces the inner
   * value. Returns the empty string if {@code outer} and {@code inner} are disjoint.
   */
  private static String combineValues(String name, String outer, String inner) {
    if (inner.isBlank() || !(CONDITION_ATTRIBUTES.contains(name) || name.equals("applicRefId"))) {
      return outer;
    }
    List<String> shared = new ArrayList<>(List.of(inner.strip().split("[;\\s]+", -1)));
    shared.retainAll(List.of(outer.strip().split("[;\\s]+", -1)));
    return String.join(inner.contains(";") ? ";" : " ", shared);
  }
}
