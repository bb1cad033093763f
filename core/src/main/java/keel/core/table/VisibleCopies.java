package keel.core.table;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import keel.core.DocumentView;
import keel.core.Id;
import keel.core.NodeView;

/** Finds the {@link EntryCopies} of deleted entries in one state, and reads each row group once. */
public final class VisibleCopies {
  private final DocumentView document;

  /** By row group and span id. */
  private final Map<Id, Map<String, List<Id>>> copiesByGroup = new HashMap<>(0);

  private final Predicate<Id> mayHaveCopies;

  public VisibleCopies(DocumentView document) {
    this(document, _ -> true);
  }

  /** Reads only the row groups that pass {@code mayHaveCopies}. */
  public VisibleCopies(DocumentView document, Predicate<Id> mayHaveCopies) {
    this.document = document;
    this.mayHaveCopies = mayHaveCopies;
  }

  public List<Id> listCopies(Id entryId) {
    NodeView entry = document.getNode(entryId);
    Id row = entry.parent();
    Id group = row == null ? null : document.getNode(row).parent();
    // A command pins the entry that it copies.
    if (group == null
        || !entry.attributes().containsKey(TableAttributes.COLUMN)
        || !document.getNode(group).state().isVisible()) {
      return List.of();
    }
    return copiesByGroup
        .computeIfAbsent(group, _ -> mayHaveCopies.test(group) ? readCopies(group) : Map.of())
        .getOrDefault(SpanIds.getSpanId(entry), List.of());
  }

  private Map<String, List<Id>> readCopies(Id group) {
    Map<String, List<Id>> copies = new HashMap<>();
    for (Id row : document.getChildren(group)) {
      for (Id id : document.getChildren(row)) {
        NodeView entry = document.getNode(id);
        if (EntryCopies.isCopy(entry)) {
          SpanIds.listSpanIds(entry)
              .forEach(spanId -> copies.computeIfAbsent(spanId, _ -> new ArrayList<>()).add(id));
        }
      }
    }
    return copies;
  }
}
