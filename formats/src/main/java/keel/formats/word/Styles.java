package keel.formats.word;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The styles of a document, with their inheritance. */
final class Styles {
  /** Ends a cycle of {@code basedOn}. */
  private static final int MAX_CHAIN_LENGTH = 30;

  /** The toggle properties that change which text is shown. */
  private static final List<String> TOGGLES = List.of("caps", "strike", "vanish");

  /** Property lists in order of precedence. */
  record Properties(List<WordElement> lists) {
    WordElement findProperty(String name) {
      for (WordElement list : lists) {
        WordElement property = list.getChild(name);
        if (property.isPresent()) {
          return property;
        }
      }
      return WordElement.ABSENT;
    }

    /** As {@link #findProperty}, for a property whose children are inherited separately. */
    WordElement findNestedProperty(String name, String childName) {
      return new Properties(lists.stream().map(list -> list.getChild(name)).toList())
          .findProperty(childName);
    }

    /** Returns "" if no list has the attribute. */
    String findAttribute(String name, String... keys) {
      for (WordElement list : lists) {
        for (String key : keys) {
          String value = list.getChild(name).getAttribute(key);
          if (!value.isEmpty()) {
            return value;
          }
        }
      }
      return "";
    }
  }

  private final Map<String, WordElement> stylesById = new HashMap<>();

  private final WordElement defaultRunProperties;
  private final String defaultParagraphStyleId;

  Styles(WordElement root) {
    defaultRunProperties = root.getChild("docDefaults").getChild("rPrDefault").getChild("rPr");
    defaultParagraphStyleId =
        root.listChildren("style").stream()
            .filter(
                style ->
                    style.getAttribute("type").equals("paragraph")
                        && style.getAttribute("default").matches("1|true|on"))
            .map(style -> style.getAttribute("styleId"))
            .findFirst()
            .orElse("");
    root.listChildren("style")
        .forEach(style -> stylesById.put(style.getAttribute("styleId"), style));
  }

  /** Returns the names of a style and of its bases. An undefined style is named by its id. */
  List<String> listNames(String styleId) {
    List<WordElement> chain = listChain(styleId);
    return chain.isEmpty()
        ? List.of(styleId)
        : chain.stream().map(style -> style.getChild("name").getValue()).toList();
  }

  /** Returns {@code direct}, then the lists named {@code listName} of each of {@code styleIds}. */
  Properties resolveProperties(WordElement direct, String listName, String... styleIds) {
    List<WordElement> lists = new ArrayList<>(List.of(direct));
    for (String styleId : styleIds) {
      listChain(styleId).forEach(style -> lists.add(style.getChild(listName)));
    }
    return new Properties(lists);
  }

  /**
   * Returns the properties of a run with the list {@code direct}. A toggle that both its character
   * style and its paragraph's style switch on is off (ECMA-376, part 1, 17.7.3).
   */
  Properties resolveRunProperties(WordElement direct, String paragraphStyleId) {
    Properties character =
        resolveProperties(WordElement.ABSENT, "rPr", direct.getChild("rStyle").getValue());
    Properties paragraph =
        resolveProperties(
            WordElement.ABSENT,
            "rPr",
            paragraphStyleId.isEmpty() ? defaultParagraphStyleId : paragraphStyleId);
    List<WordElement> toggles = new ArrayList<>();
    for (String name : TOGGLES) {
      if (character.findProperty(name).isPresent()) {
        boolean isOn =
            character.findProperty(name).isEnabled() != paragraph.findProperty(name).isEnabled();
        toggles.add(new WordElement(name, Map.of("val", Boolean.toString(isOn)), List.of(), ""));
      }
    }
    List<WordElement> lists =
        new ArrayList<>(List.of(direct, WordElement.ABSENT.withChildren(toggles)));
    lists.addAll(character.lists);
    lists.addAll(paragraph.lists);
    lists.add(defaultRunProperties);
    return new Properties(lists);
  }

  /** Returns whether a table style changes the meaning of text, which the import does not model. */
  boolean hasToggle(String tableStyleId) {
    return listChain(tableStyleId).stream()
        .anyMatch(
            style -> TOGGLES.stream().anyMatch(name -> style.findDescendant(name).isEnabled()));
  }

  /** Returns a style and its bases. */
  List<WordElement> listChain(String styleId) {
    List<WordElement> chain = new ArrayList<>();
    for (WordElement style = stylesById.get(styleId);
        style != null && !styleId.isEmpty() && chain.size() < MAX_CHAIN_LENGTH;
        style = stylesById.get(style.getChild("basedOn").getValue())) {
      chain.add(style);
    }
    return chain;
  }
}
