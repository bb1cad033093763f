package keel.formats.word;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import keel.formats.importer.PendingChangesException;
import keel.formats.importer.TrackedChanges;
import org.jspecify.annotations.Nullable;

/** Accepts or rejects all tracked changes, as Word's commands of those names do. */
final class Revisions {
  /** The name that a removed row gets. It stays, since it may start or end a merged cell. */
  static final String REMOVED_ROW = "removedRow";

  private static final Set<String> INSERTIONS = Set.of("ins", "moveTo", "cellIns");
  private static final Set<String> DELETIONS = Set.of("del", "moveFrom", "cellDel");

  /** The children of a property list that its {@code *Change} element does not record. */
  private static final Set<String> UNRECORDED_PROPERTIES = Set.of("rPr", "sectPr");

  private static final int MAX_EXAMPLE_COUNT = 3;

  private final @Nullable TrackedChanges decision;
  private final Set<String> removedKinds;
  private final List<String> examples = new ArrayList<>();
  private int changeCount;

  /** The ids of the current part's bookmarks that enclose text which is not removed. */
  private final Set<String> keptBookmarkIds = new HashSet<>();

  /** If {@code decision} is null, {@link #reportChanges} fails for any change. */
  Revisions(@Nullable TrackedChanges decision) {
    this.decision = decision;
    removedKinds = decision == TrackedChanges.REJECT ? INSERTIONS : DELETIONS;
  }

  WordElement resolveChanges(WordElement root) {
    int previousCount = changeCount;
    countChanges(root);
    if (changeCount == previousCount) {
      return root;
    }
    keptBookmarkIds.clear();
    collectKeptBookmarks(root, false, 0, new HashMap<>());
    return resolveElement(root);
  }

  /** Returns {@code textCount} plus the number of kept text elements in {@code element}. */
  private int collectKeptBookmarks(
      WordElement element, boolean isInRemoved, int textCount, Map<String, Integer> startCounts) {
    String id = element.getAttribute("id");
    int count = textCount;
    switch (element.name()) {
      case "bookmarkStart" -> startCounts.put(id, count);
      case "bookmarkEnd" -> {
        if (startCounts.getOrDefault(id, count) < count) {
          keptBookmarkIds.add(id);
        }
      }
      case "t", "delText" -> count += isInRemoved ? 0 : 1;
      default -> {
        for (WordElement child : element.children()) {
          count = collectKeptBookmarks(child, isInRemoved || isRemoved(child), count, startCounts);
        }
      }
    }
    return count;
  }

  void reportChanges(Path file, ImportReport report) throws PendingChangesException {
    if (changeCount == 0) {
      return;
    }
    String summary =
        changeCount
            + (changeCount == 1 ? " tracked change" : " tracked changes")
            + (examples.isEmpty() ? "" : " (" + String.join("; ", examples) + ")");
    if (decision == null) {
      throw new PendingChangesException(file + ": the document has " + summary);
    }
    report.addWarning((decision == TrackedChanges.ACCEPT ? "accepted " : "rejected ") + summary);
  }

  private void countChanges(WordElement element) {
    String name = element.name();
    if (isInsertionOrDeletion(name) || name.endsWith("PrChange") || name.equals("cellMerge")) {
      changeCount++;
      String text = examples.size() < MAX_EXAMPLE_COUNT ? element.collectText() : "";
      if (!text.isEmpty()) {
        examples.add(
            (element.getAttribute("author")
                    + (INSERTIONS.contains(name) ? " inserted " : " deleted ")
                    + ImportReport.quoteText(text))
                .strip());
      }
    }
    element.children().forEach(this::countChanges);
  }

  private static boolean isInsertionOrDeletion(String name) {
    return INSERTIONS.contains(name) || DELETIONS.contains(name);
  }

  private WordElement resolveElement(WordElement element) {
    if (element.children().isEmpty()) {
      return element;
    }
    List<WordElement> children = new ArrayList<>();
    // The content of the paragraphs whose marks are removed, which joins the next paragraph.
    List<WordElement> joinedContent = new ArrayList<>();
    for (WordElement child : restoreProperties(element)) {
      if (isRemoved(child)) {
        if (child.name().equals("tr")) {
          children.add(new WordElement(REMOVED_ROW, Map.of(), child.children(), ""));
        }
        continue;
      }
      WordElement resolved = resolveElement(child);
      if (isRemovedMathObject(child)) {
        children.addAll(listMathArguments(resolved));
      } else if (child.name().equals("p")
          && hasRemovedMarker(child.getChild("pPr").getChild("rPr"))) {
        // A reference to a paragraph that is removed whole must not name the next one.
        boolean isEmptied =
            resolved.collectText().isEmpty()
                && resolved.children().size() < child.children().size();
        for (int index = children.size() - 1;
            isEmptied && index >= 0 && children.get(index).name().equals("bookmarkStart");
            index--) {
          if (isEmptyBookmark(children.get(index))) {
            children.remove(index);
          }
        }
        resolved.children().stream()
            .filter(
                content ->
                    !content.name().equals("pPr") && !(isEmptied && isEmptyBookmark(content)))
            .forEach(joinedContent::add);
      } else if (child.name().equals("p")) {
        joinedContent.addAll(resolved.children());
        children.add(resolved.withChildren(List.copyOf(joinedContent)));
        joinedContent.clear();
      } else if (isInsertionOrDeletion(child.name())) {
        children.addAll(resolved.children());
      } else if (child.name().equals("cellMerge")) {
        children.addFirst(resolveMerge(child));
      } else {
        if (child.name().equals("tbl")) {
          flushContent(joinedContent, children);
        }
        children.add(resolved);
      }
    }
    flushContent(joinedContent, children);
    return element.withChildren(children);
  }

  private boolean isEmptyBookmark(WordElement element) {
    return element.name().equals("bookmarkStart")
        && !keptBookmarkIds.contains(element.getAttribute("id"));
  }

  private boolean isRemovedMathObject(WordElement element) {
    if (!element.name().startsWith("m:")) {
      return false;
    }
    WordElement control = element.getChild(element.name() + "Pr").getChild("m:ctrlPr");
    return removedKinds.stream().anyMatch(kind -> control.findDescendant(kind).isPresent());
  }

  /** Returns what remains of a removed root, fraction or other object, with spaces between. */
  private static List<WordElement> listMathArguments(WordElement object) {
    List<WordElement> content = new ArrayList<>();
    for (WordElement argument : object.children()) {
      if (!argument.collectText().isEmpty()) {
        if (!content.isEmpty()) {
          content.add(
              new WordElement(
                  "m:r", Map.of(), List.of(new WordElement("m:t", Map.of(), List.of(), " ")), ""));
        }
        content.add(argument);
      }
    }
    return content;
  }

  private static void flushContent(List<WordElement> content, List<WordElement> blocks) {
    if (!content.isEmpty()) {
      blocks.add(new WordElement("p", Map.of(), List.copyOf(content), ""));
      content.clear();
    }
  }

  private WordElement resolveMerge(WordElement change) {
    String state = change.getAttribute(decision == TrackedChanges.REJECT ? "vMergeOrig" : "vMerge");
    return new WordElement(
        "vMerge", Map.of("val", state.equals("cont") ? "continue" : "restart"), List.of(), "");
  }

  /** Returns the children, which for a rejected change of properties are the former ones. */
  private List<WordElement> restoreProperties(WordElement element) {
    WordElement change =
        decision == TrackedChanges.REJECT && element.name().endsWith("Pr")
            ? element.getChild(element.name() + "Change")
            : WordElement.ABSENT;
    if (!change.isPresent()) {
      return element.children();
    }
    List<WordElement> properties = new ArrayList<>(change.getChild(element.name()).children());
    element.children().stream()
        .filter(child -> UNRECORDED_PROPERTIES.contains(child.name()))
        .forEach(properties::add);
    return properties;
  }

  private boolean isRemoved(WordElement element) {
    return switch (element.name()) {
      case "tr" -> hasRemovedMarker(element.getChild("trPr"));
      case "tc" -> hasRemovedMarker(element.getChild("tcPr"));
      case "numPr" -> hasRemovedMarker(element);
      default -> removedKinds.contains(element.name());
    };
  }

  private boolean hasRemovedMarker(WordElement properties) {
    return properties.children().stream().anyMatch(child -> removedKinds.contains(child.name()));
  }
}
