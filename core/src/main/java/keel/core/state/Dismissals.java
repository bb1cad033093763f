package keel.core.state;

import java.util.List;
import keel.core.Conflict;
import keel.core.Hashes;

/** Identifies conflicts by their sides, and reads the entries that dismiss them. */
public final class Dismissals {
  private Dismissals() {}

  /** Returns the number that identifies {@code conflict} among those of its node. */
  public static long getFingerprint(Conflict conflict) {
    return computeFingerprint(conflict.kind(), conflict.sides());
  }

  public static boolean isDismissed(Node node, Conflict.Kind kind, List<Conflict.Side> sides) {
    return isDismissed(node, computeFingerprint(kind, sides));
  }

  public static boolean isDismissed(Node node, long fingerprint) {
    for (Entry.Dismissal dismissal : node.<Entry.Dismissal>getList(EntryKind.DISMISSAL)) {
      if (dismissal.fingerprint() == fingerprint) {
        return true;
      }
    }
    return false;
  }

  public static long computeFingerprint(Conflict.Kind kind, List<Conflict.Side> sides) {
    long hash = kind.ordinal();
    for (Conflict.Side side : sides) {
      // Later moves in the subtree change which one crosses, and must not reopen the conflict.
      if (side.action() != Conflict.Action.CROSSING_MOVE) {
        hash += Hashes.combine(side.entry().site(), side.entry().counter());
      }
    }
    return hash & Long.MAX_VALUE;
  }
}
