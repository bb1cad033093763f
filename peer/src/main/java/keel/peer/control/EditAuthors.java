package keel.peer.control;

import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import keel.core.Edit;
import keel.core.Id;
import keel.core.Version;
import keel.core.view.ContentIds.Range;
import keel.storage.StoredEdits;
import org.jspecify.annotations.Nullable;

/** Looks up who made the edits that hold given ids. It reads the disk, on one thread. */
public final class EditAuthors {
  private record KnownEdit(int firstCounter, String encodedAuthor) {}

  private final StoredEdits edits;
  private final NavigableMap<Id, KnownEdit> editsByLastId = new TreeMap<>();

  public EditAuthors(StoredEdits edits) {
    this.edits = edits;
  }

  /** Returns the parts of {@code ranges} that {@code seen} lacks. */
  public static List<Range> listUnseen(List<Range> ranges, Version seen) {
    return ranges.stream()
        .filter(each -> !seen.contains(each.last()))
        .map(
            each ->
                new Range(
                    each.last(),
                    Math.min(
                        each.length(),
                        each.last().counter() - seen.getCounter(each.last().site()))))
        .toList();
  }

  /** Returns the distinct author fields in ascending order. It omits edits that are not stored. */
  public List<String> listAuthors(Collection<Range> ranges) {
    // Most ranges lie within one edit, which their last id finds.
    loadEdits(ranges.stream().map(Range::last).filter(id -> findEdit(id) == null).toList());
    List<Id> unknownIds = new ArrayList<>();
    ranges.forEach(range -> visitRange(range, _ -> {}, unknownIds::add));
    loadEdits(unknownIds);
    Set<String> authors = new TreeSet<>();
    ranges.forEach(range -> visitRange(range, authors::add, _ -> {}));
    authors.remove("");
    return List.copyOf(authors);
  }

  /** Returns those of {@code ranges} for which {@link #listAuthors} has omitted an edit. */
  public List<Range> listUnresolved(List<Range> ranges) {
    Set<Range> unresolved = new LinkedHashSet<>();
    ranges.forEach(range -> visitRange(range, _ -> {}, _ -> unresolved.add(range)));
    return List.copyOf(unresolved);
  }

  private void loadEdits(List<Id> ids) {
    if (!ids.isEmpty()) {
      for (Edit edit : edits.findEdits(Set.copyOf(ids)).values()) {
        editsByLastId.put(
            edit.getId(), new KnownEdit(edit.firstCounter(), edit.getEncodedAuthor()));
      }
    }
  }

  private void visitRange(Range range, Consumer<String> onAuthor, Consumer<Id> onUnknownId) {
    Id last = range.last();
    for (int counter = last.counter();
        counter > Math.max(0, last.counter() - range.length());
        counter--) {
      Id id = new Id(last.site(), counter);
      KnownEdit edit = findEdit(id);
      if (edit == null) {
        onUnknownId.accept(id);
      } else {
        onAuthor.accept(edit.encodedAuthor);
        counter = edit.firstCounter;
      }
    }
  }

  private @Nullable KnownEdit findEdit(Id id) {
    Map.Entry<Id, KnownEdit> next = editsByLastId.ceilingEntry(id);
    return next != null
            && next.getKey().site() == id.site()
            && next.getValue().firstCounter <= id.counter()
        ? next.getValue()
        : null;
  }
}
