package keel.peer.control;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import keel.core.Edit;
import keel.core.Id;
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

  /** Returns the distinct author fields in ascending order. It omits edits that are not stored. */
  public List<String> listAuthors(Collection<Id> ids) {
    List<Id> unknownIds = ids.stream().filter(id -> findAuthor(id) == null).distinct().toList();
    if (!unknownIds.isEmpty()) {
      for (Edit edit : edits.findEdits(unknownIds).values()) {
        editsByLastId.put(
            edit.getId(), new KnownEdit(edit.firstCounter(), edit.getEncodedAuthor()));
      }
    }
    return ids.stream()
        .map(this::findAuthor)
        .filter(author -> author != null && !author.isEmpty())
        .distinct()
        .sorted()
        .toList();
  }

  private @Nullable String findAuthor(Id id) {
    Map.Entry<Id, KnownEdit> next = editsByLastId.ceilingEntry(id);
    return next != null
            && next.getKey().site() == id.site()
            && next.getValue().firstCounter <= id.counter()
        ? next.getValue().encodedAuthor
        : null;
  }
}
