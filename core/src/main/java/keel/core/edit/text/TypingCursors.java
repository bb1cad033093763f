package keel.core.edit.text;

import java.util.LinkedHashMap;
import java.util.SequencedMap;
import keel.core.edit.context.Revision;
import keel.core.state.Entry;
import keel.core.state.PackedIds;
import keel.core.state.VersionVector;
import org.jspecify.annotations.Nullable;

/** The text that the latest splice of each recently used cursor left, as its author has it. */
public final class TypingCursors {
  /** The cursor is at {@code offset} of {@code text}, which is the version of {@code head}. */
  record State(Revision text, int offset, Entry.TextHead head) {}

  private static final int MAX_COUNT = 64;

  private final LinkedHashMap<String, State> states = new LinkedHashMap<>();

  /**
   * The position of each cursor that has just removed text, or retypes it after an unseen split.
   */
  private final LinkedHashMap<String, TextOperations.Bound> carets = new LinkedHashMap<>();

  void setCaret(String cursor, TextOperations.Bound caret) {
    putLatest(carets, cursor, caret);
  }

  TextOperations.@Nullable Bound removeCaret(String cursor) {
    return carets.remove(cursor);
  }

  @Nullable State findState(String cursor) {
    return states.get(cursor);
  }

  void setState(String cursor, State state) {
    putLatest(states, cursor, state);
  }

  private static <T> void putLatest(SequencedMap<String, T> values, String cursor, T value) {
    values.putLast(cursor, value);
    if (values.size() > MAX_COUNT) {
      values.pollFirstEntry();
    }
  }

  void removeState(String cursor) {
    states.remove(cursor);
  }

  /** Call it before each edit, which would reuse the ids of an aborted one. */
  public void removeAbortedStates(VersionVector version) {
    states
        .values()
        .removeIf(
            state ->
                PackedIds.getCounter(state.head.id())
                    > version.getCounterAt(PackedIds.getSiteIndex(state.head.id())));
  }
}
