package keel.formats.word;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The styles of a document, with their inheritance. */
final class Styles {
  /** Ends a cycle of {@code basedOn}. */
  private static final int MAX_CHAIN_LENGTH = 30;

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

  Styles(WordElement root) {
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
