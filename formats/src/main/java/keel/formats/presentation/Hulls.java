package keel.formats.presentation;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import keel.core.DocumentView;
import keel.core.InvalidOperationException;
import keel.core.NodeView;
import keel.core.Operation;
import keel.formats.json.JsonReader;
import keel.formats.xml.Reserved;
import keel.formats.xml.Vocabulary;
import org.jspecify.annotations.Nullable;

/**
 * The hulls of a manual, and the conditions that name them. Each hull is an attribute of the root,
 * so that concurrent additions merge. A <i>hull condition</i> is a {@code product} or {@code
 * condition} attribute whose values are all hulls; any other value could be true of every hull.
 *
 * @param names in ascending order
 * @param removedNames the former hulls, which remain hulls in a condition
 */
public record Hulls(List<String> names, List<String> removedNames) {
  static final List<String> CONDITION_ATTRIBUTES = List.of("condition", "product");

  private static final String ATTRIBUTE_PREFIX = Reserved.PREFIX + "hull-";
  private static final String REMOVED = "removed";
  private static final Pattern NAME = Pattern.compile("[A-Za-z0-9][\\w.-]{0,39}");

  /** DocBook separates values by semicolons, and DITA by white space. */
  private static final Pattern SEPARATOR = Pattern.compile("[;\\s]+");

  public static Hulls readHulls(DocumentView document) {
    Map<String, String> attributes = document.getNode(document.getRootId()).attributes();
    Map<Boolean, List<String>> namesByRemoval =
        attributes.keySet().stream()
            .filter(name -> name.startsWith(ATTRIBUTE_PREFIX))
            .map(name -> name.substring(ATTRIBUTE_PREFIX.length()))
            .filter(NAME.asMatchPredicate())
            .collect(
                Collectors.partitioningBy(
                    name -> REMOVED.equals(attributes.get(ATTRIBUTE_PREFIX + name))));
    return new Hulls(
        namesByRemoval.getOrDefault(false, List.of()),
        namesByRemoval.getOrDefault(true, List.of()));
  }

  /**
   * Returns the operation that adds {@code hull} to the list of {@code document}, or removes it.
   */
  public static Operation planListing(DocumentView document, String hull, boolean isListed) {
    if (!NAME.matcher(hull).matches()) {
      throw createError(
          "hull is "
              + JsonReader.quoteValue(hull)
              + ", expected up to 40 ASCII letters, digits, dots, hyphens or underscores, without spaces");
    }
    Hulls hulls = readHulls(document);
    for (String name : hulls.names) {
      if (isListed && name.equalsIgnoreCase(hull) && !hulls.names.contains(hull)) {
        throw createError("hull " + hull + " differs only in case from the listed hull " + name);
      }
    }
    return new Operation.SetAttribute(
        document.getRootId(),
        ATTRIBUTE_PREFIX + hull,
        isListed ? "true" : hulls.isCurrentOrFormer(hull) ? REMOVED : null);
  }

  /** Throws {@link InvalidOperationException} unless {@code hull} is listed. */
  public void checkHull(String hull) {
    if (!names.contains(hull)) {
      throw createError(
          "hull is "
              + JsonReader.quoteValue(hull)
              + ", expected one of the hulls of this version of the manual: "
              + names);
    }
  }

  /**
   * Returns the hulls, also removed ones, that the conditions in {@code attributes} allow, or null
   * for all hulls.
   */
  public @Nullable List<String> findMarkedHulls(Map<String, String> attributes) {
    List<String> marked = null;
    for (String name : CONDITION_ATTRIBUTES) {
      List<String> values = parseHullCondition(attributes.get(name));
      if (!values.isEmpty()) {
        marked =
            (marked == null ? values : marked)
                .stream().filter(values::contains).distinct().sorted().toList();
      }
    }
    return marked;
  }

  /**
   * Returns the operations after which {@code node} applies only to {@code hulls}, or to all hulls
   * if that is empty. They leave every other condition as it is.
   */
  public List<Operation> planMarking(ManualTree tree, NodeView node, List<String> hulls) {
    hulls.forEach(this::checkHull);
    boolean isDita = tree.getOrigin(node).vocabulary() == Vocabulary.DITA;
    String value =
        hulls.isEmpty()
            ? null
            : String.join(isDita ? " " : ";", names.stream().filter(hulls::contains).toList());
    List<Operation> operations = new ArrayList<>();
    for (String name : isDita ? CONDITION_ATTRIBUTES.reversed() : CONDITION_ATTRIBUTES) {
      String current = node.attributes().get(name);
      if (current == null || current.isBlank() || !parseHullCondition(current).isEmpty()) {
        if (current != null || operations.isEmpty()) {
          // A removal would lose against a concurrent marking without a conflict.
          String newValue = value == null && current != null ? "" : value;
          operations.add(new Operation.SetAttribute(node.id(), name, newValue));
        }
        value = null;
      }
    }
    if (operations.isEmpty()) {
      throw createError(
          "the attributes "
              + CONDITION_ATTRIBUTES
              + " of node "
              + node.id()
              + " both have values that are not hulls");
    }
    return operations;
  }

  /** Returns no values unless all are hulls. */
  private List<String> parseHullCondition(@Nullable String condition) {
    List<String> values =
        condition == null
            ? List.of()
            : SEPARATOR.splitAsStream(condition).filter(value -> !value.isEmpty()).toList();
    return values.stream().allMatch(this::isCurrentOrFormer) ? values : List.of();
  }

  private boolean isCurrentOrFormer(String hull) {
    return names.contains(hull) || removedNames.contains(hull);
  }

  private static InvalidOperationException createError(String message) {
    return new InvalidOperationException(InvalidOperationException.Code.BAD_REQUEST, message);
  }
}
