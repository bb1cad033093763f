package keel.formats.schema;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** A state of the deterministic automaton of a content model. Immutable once compiled. */
public final class ContentState {
  /** In a content model, any element with a namespace prefix; DocBook's own have none. */
  static final String FOREIGN = "#foreign";

  /** By element name, {@code #text} or {@link #FOREIGN}. */
  public final Map<String, ContentState> transitions = new HashMap<>();

  public final boolean isFinal;

  ContentState(boolean isFinal) {
    this.isFinal = isFinal;
  }

  /** Returns the state after a child {@code name}, or null if that child is not allowed. */
  public @Nullable ContentState findNext(String name) {
    ContentState next = transitions.get(name);
    return next == null && name.indexOf(':') > 0 ? transitions.get(FOREIGN) : next;
  }

  public boolean acceptsName(String name) {
    return findNext(name) != null;
  }

  public @Nullable String findFirstAccepted(List<String> names) {
    for (String name : names) {
      if (acceptsName(name)) {
        return name;
      }
    }
    return null;
  }

  /** Returns a shortest list of names that completes the content; ties go to {@code preferred}. */
  public List<String> findCompletion(List<String> preferred) {
    Map<ContentState, List<String>> paths = new HashMap<>(Map.of(this, List.of()));
    Deque<ContentState> queue = new ArrayDeque<>(List.of(this));
    while (true) {
      ContentState state = queue.remove();
      List<String> path = paths.getOrDefault(state, List.of());
      if (state.isFinal) {
        return path;
      }
      List<String> names = new ArrayList<>(preferred);
      names.addAll(new TreeSet<>(state.transitions.keySet()));
      for (String name : names) {
        ContentState next = state.transitions.get(name);
        if (next != null && !paths.containsKey(next)) {
          List<String> nextPath = new ArrayList<>(path);
          nextPath.add(name);
          paths.put(next, nextPath);
          queue.add(next);
        }
      }
    }
  }
}
