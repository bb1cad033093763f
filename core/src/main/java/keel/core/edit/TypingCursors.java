package keel.core.edit;

import java.util.LinkedHashMap;
import keel.core.state.Entry;
import keel.core.state.PackedIds;
import keel.core.state.VersionVector;
import org.jspecify.annotations.Nullable;

/** The text that the latest splice of each recently used cursor left, as its author has it. */
final class TypingCursors {
  /** The cursor is at {@code offset} of {@code text}, which is the version of {@code head}. */
  record State(Revision text, int offset, Entry.TextHead head) {}

  private static final int MAX_COUNT = 64;

  private final LinkedHashMap<String, State> states = new LinkedHashMap<>();

  @Nullable State findState(String cursor) {
    return states.get(cursor);
  }

  void setState(String cursor, State state) {
    states.putLast(cursor, state);
    if (states.size() > MAX_COUNT) {
      states.pollFirstEntry();
    }
  }

  void removeState(String cursor) {
    states.remove(cursor);
  }

  /** Call it before each edit, which would reuse the ids of an aborted one. */
  void removeAbortedStates(VersionVector version) {
    states
        .values()
        .removeIf(
            state ->
                PackedIds.getCounter(state.head.id())
                    > version.getCounterAt(PackedIds.getSiteIndex(state.head.id())));
  }
}
