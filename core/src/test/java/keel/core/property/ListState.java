package keel.core.property;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import keel.core.ot.Step;
import keel.core.state.Entry;
import keel.core.state.EntryKind;
import keel.core.state.EntryOrder;

/** The decorated state as plain lists. Steps apply by index alone, so a wrong index fails. */
public final class ListState {
  final Map<Long, List<Entry>> entries = new TreeMap<>();
  final Map<Long, List<Entry>> characters = new TreeMap<>();
  private final EntryOrder order;

  ListState(EntryOrder order) {
    this.order = order;
  }

  ListState copy() {
    ListState copy = new ListState(order);
    entries.forEach((node, list) -> copy.entries.put(node, new ArrayList<>(list)));
    characters.forEach((node, list) -> copy.characters.put(node, new ArrayList<>(list)));
    return copy;
  }

  ListState applySteps(List<Step> steps) {
    for (Step step : steps) {
      Map<Long, List<Entry>> lists =
          step.entry().kind() == EntryKind.CHARACTER ? characters : entries;
      List<Entry> list = lists.computeIfAbsent(step.node(), _ -> new ArrayList<>());
      int index = step.index();
      if (step.isInsert()) {
        list.add(index, step.entry());
        assertThat(index == 0 || order.compare(list.get(index - 1), step.entry()) < 0)
            .as("order before an insert")
            .isTrue();
        assertThat(index == list.size() - 1 || order.compare(step.entry(), list.get(index + 1)) < 0)
            .as("order after an insert")
            .isTrue();
      } else {
        assertThat(order.compare(list.remove(index), step.entry())).as("removed entry").isZero();
      }
    }
    return this;
  }

  /** Returns the state as values that are equal if the lists are. */
  List<String> describe() {
    List<String> lines = new ArrayList<>();
    for (Map<Long, List<Entry>> lists : List.of(entries, characters)) {
      lists.forEach(
          (node, list) -> list.forEach(entry -> lines.add(node + " " + describeEntry(entry))));
    }
    return lines;
  }

  public static String describeEntry(Entry entry) {
    return entry.kind()
        + "#"
        + entry.id()
        + (entry instanceof Entry.CodeUnit unit ? Arrays.toString(unit.key()) + unit.value() : "");
  }
}
