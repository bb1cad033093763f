package keel.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import keel.core.Conflict;
import keel.core.history.KnownSides;
import keel.core.history.SideHistory;
import keel.core.scenario.ContendedHistory.Shape;
import keel.core.state.Entry.TextSides;
import keel.core.state.EntryKind;
import keel.core.state.HiddenSide;
import org.junit.jupiter.api.Test;

/** Authors lag by so many edits that stored merges are pruned, and sides are archived. */
class LaggingAuthorsTest {
  @Test
  void historyHasEverySideAndEveryUnerasedToken() {
    ContendedHistory history =
        new ContendedHistory(Shape.TOKENS, 16, Integer.getInteger("keel.seed", 1))
            .addLaggingRounds(20, 4, 700);
    Peer hub = history.hub;
    List<Conflict> conflicts = hub.document.listConflicts();
    assertThat(conflicts).flatMap(Conflict::sides).anyMatch(SideHistory::mayBeIncomplete);

    Set<String> missing = new HashSet<>(history.unerasedTokens);
    removeWords(missing, hub.getText("p"));
    for (Conflict conflict : conflicts) {
      KnownSides known = hub.readKnownSides(conflict);
      assertThat(known.incompleteIndexes()).isEmpty();
      for (Conflict.Side side : known.conflict().sides()) {
        removeWords(missing, Objects.requireNonNull(side.value()));
      }
    }
    assertThat(missing).isEmpty();
  }

  @Test
  void stateHasFewCopiesOfAnArchivedSide() {
    Peer hub = new ContendedHistory(Shape.VALUE, 24, 1).addLaggingRounds(50, 1, 80).hub;

    List<HiddenSide> archived =
        hub.document.lookUp(hub.getId("p")).<TextSides>getList(EntryKind.TEXT_SIDE).stream()
            .flatMap(entry -> entry.sides().stream())
            .filter(HiddenSide::isArchived)
            .toList();

    assertThat(archived.size()).isBetween(1000, 3 * Set.copyOf(archived).size());
  }

  private static void removeWords(Set<String> words, String text) {
    List.of(text.split(" ", -1)).forEach(words::remove);
  }
}
