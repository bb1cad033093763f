package keel.core.history;

import java.util.Set;
import keel.core.Attribution;
import keel.core.Edit;

/**
 * The person for whom unread changes are listed. Their own edits count as read.
 *
 * @param invalidKeyIds the keys under which someone else may have edited with {@code name}
 */
public record ChangeReader(String name, Set<String> invalidKeyIds) {
  public ChangeReader(String name) {
    this(name, Set.of());
  }

  public boolean isAuthorOf(Edit edit) {
    Attribution attribution = edit.getAttribution();
    return attribution.name().equals(name)
        && (attribution.keyId() == null || !invalidKeyIds.contains(attribution.keyId()));
  }
}
