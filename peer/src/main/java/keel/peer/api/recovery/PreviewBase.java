package keel.peer.api.recovery;

import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;
import keel.core.Edit;
import keel.core.Id;
import keel.core.Operation;
import keel.core.history.UnseenChanges;
import keel.peer.http.HttpException;
import keel.storage.StoredHistory;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a bulk edit or revert of a node that has changed since the {@code base} of its preview.
 */
public final class PreviewBase {
  private PreviewBase() {}

  /** Reads {@code nodes} only if the snapshot of {@code history} is ahead of {@code base}. */
  public static void checkNodesAreSeen(
      Operation.@Nullable Base base, StoredHistory history, Stream<Id> nodes) {
    List<Id> version = base == null ? null : base.version();
    if (base == null || version == null) {
      return;
    }
    Map<Long, Integer> seenCounters = new HashMap<>();
    version.forEach(id -> seenCounters.put(id.site(), id.counter()));
    boolean[] isAhead = {false};
    history
        .snapshot()
        .getVersion()
        .forEachSite((site, counter) -> isAhead[0] |= counter > seenCounters.getOrDefault(site, 0));
    if (!isAhead[0]) {
      return;
    }
    Collection<Edit> ownEdits = history.edits().findEdits(base.ownEdits()).values();
    Predicate<Id> isSeen =
        id ->
            id.counter() <= seenCounters.getOrDefault(id.site(), 0)
                || ownEdits.stream().anyMatch(edit -> containsId(edit, id));
    nodes.forEach(
        node -> {
          if (UnseenChanges.hasUnseenChange(history.snapshot().getNodes(), node, isSeen)) {
            throw createStaleError(node);
          }
        });
  }

  public static HttpException createStaleError(Id node) {
    return new HttpException(
        HttpResponseStatus.CONFLICT,
        "stale_base",
        "node " + node + " has changed after base.version; read the preview again");
  }

  private static boolean containsId(Edit edit, Id id) {
    return edit.site() == id.site()
        && edit.firstCounter() <= id.counter()
        && id.counter() <= edit.getId().counter();
  }
}
