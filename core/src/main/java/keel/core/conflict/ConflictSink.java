package keel.core.conflict;

import java.util.List;
import keel.core.Conflict;

/** Receives the conflicts of one node. */
interface ConflictSink {
  void addConflict(Conflict.Kind kind, List<Conflict.Side> sides);
}
