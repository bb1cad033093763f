package keel.pdf;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** What must be known of the whole source before its first page. */
final class Outline {
  /** {@code level} is 1 for a child of the exported section. */
  record Entry(String anchor, int level, Element heading) {}

  final List<Entry> entries = new ArrayList<>();

  /** The ids that exist and that a link or an entry names. */
  final Set<String> anchors = new HashSet<>();

  private final BitSet codePoints = new BitSet();

  Outline(Element body) {
    Set<String> ids = new HashSet<>();
    body.visitSubtree(
        element -> {
          element.text().codePoints().forEach(codePoints::set);
          ids.add(element.getAttribute("id"));
          if (element.getAttribute("href").startsWith("#")) {
            anchors.add(element.getAttribute("href").substring(1));
          }
          addEntry(element);
        });
    ids.remove("");
    anchors.retainAll(ids);
    body.getAttribute("footer").codePoints().forEach(codePoints::set);
  }

  int countMissingCharacters() {
    return (int) codePoints.stream().filter(Face::isMissing).count();
  }

  /** Returns whether some text needs glyph shaping or runs from right to left. */
  boolean hasComplexScript() {
    return codePoints.stream()
        .map(Character::getDirectionality)
        .anyMatch(
            direction ->
                direction == Character.DIRECTIONALITY_RIGHT_TO_LEFT
                    || direction == Character.DIRECTIONALITY_RIGHT_TO_LEFT_ARABIC
                    || direction == Character.DIRECTIONALITY_NONSPACING_MARK);
  }

  private void addEntry(Element section) {
    String id = section.getAttribute("id");
    if (section.tag().equals("section") && !id.isEmpty()) {
      for (Element child : section.children()) {
        if (child.getHeadingLevel() > 1) {
          entries.add(new Entry(id, child.getHeadingLevel() - 1, child));
          anchors.add(id);
          return;
        }
      }
    }
  }
}
