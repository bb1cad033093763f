package keel.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import keel.core.Conflict;
import keel.core.Id;
import keel.core.Mark;
import keel.core.Operation;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Two authors correct one marked value with the editor's requests, in all pairs of corrections. */
class MarkedValueTest {
  /**
   * Types {@code keys} over a selection; {@code <} is Backspace. {@code !} is a space after a
   * prefix, with which the editor inserts the prefix again, unmarked.
   */
  record Correction(int from, int to, String keys, boolean isMarked) {
    Correction(int from, int to, String keys) {
      this(from, to, keys, true);
    }
  }

  record Value(String text, List<Mark> marks, List<Correction> corrections) {
    @Override
    public String toString() {
      return text;
    }
  }

  private static final List<Correction> NUMBER_CORRECTIONS =
      List.of(
          new Correction(3, 6, "35"),
          new Correction(3, 6, "4"),
          new Correction(3, 6, "1 500"),
          new Correction(3, 5, "35"),
          new Correction(3, 3, "2"),
          new Correction(3, 3, "2!"),
          new Correction(3, 4, "<"),
          new Correction(4, 5, "6"),
          new Correction(5, 6, "5"),
          new Correction(6, 6, "0"),
          new Correction(6, 6, ".5"),
          new Correction(6, 6, "<7"),
          new Correction(6, 6, "<<<35"),
          new Correction(6, 6, ",", false),
          new Correction(3, 3, "(", false),
          new Correction(3, 6, "max", false));

  static Stream<Value> listValues() {
    return Stream.of(
        new Value("To 120 Nm", List.of(createMark(3, 6, "ph")), NUMBER_CORRECTIONS),
        new Value(
            "At 120 now",
            List.of(createMark(3, 6, "quantity"), createMark(3, 6, "value")),
            NUMBER_CORRECTIONS),
        new Value(
            "To 202 now",
            List.of(
                createMark(3, 6, "quantity"),
                createMark(3, 6, "group"),
                createMark(3, 5, "value"),
                createMark(5, 6, "tolerance")),
            List.of(
                new Correction(3, 5, "35"),
                new Correction(3, 5, "40"),
                new Correction(3, 3, "1"),
                new Correction(4, 5, "6"),
                new Correction(4, 4, "5"),
                new Correction(5, 5, "0"),
                new Correction(5, 5, "<<9"),
                new Correction(5, 6, "3"),
                new Correction(5, 6, "<"),
                new Correction(6, 6, ".5"))),
        new Value(
            "To 109 Pa",
            List.of(createMark(5, 6, "sup")),
            List.of(
                new Correction(5, 6, "12"),
                new Correction(5, 6, "4"),
                new Correction(6, 6, "<4"),
                new Correction(6, 6, "1"),
                new Correction(5, 5, "-"),
                new Correction(5, 5, "0", false),
                new Correction(3, 4, "2", false))),
        new Value(
            "Use ISO VG 32 oil",
            List.of(createMark(4, 13, "ph")),
            List.of(
                new Correction(11, 13, "46"),
                new Correction(13, 13, "0"),
                new Correction(13, 13, "<<68"),
                new Correction(8, 13, "HM 68"),
                new Correction(4, 13, "SAE 30"))));
  }

  @ParameterizedTest
  @MethodSource("listValues")
  void mergeShowsOneAuthorsValue(Value value) {
    checkPairs(value, pair -> pair.expectValue(pair.authored));
  }

  @ParameterizedTest
  @MethodSource("listValues")
  void choiceShowsItsAuthorsValueUntilItIsUndone(Value value) {
    checkPairs(
        value,
        pair -> {
          String merged = describeValue(pair.getPeer(0));
          for (Conflict conflict : pair.getPeer(0).document.listConflicts()) {
            List<String> hidden = pair.authored.stream().filter(v -> !v.equals(merged)).toList();
            Id choice = pair.getPeer(0).apply(new Operation.Resolve(conflict.id(), 1));
            pair.expectValue(hidden);
            Id undo = pair.getPeer(0).undoEdit(choice);
            pair.expectValue(List.of(merged));
            pair.getPeer(0).undoEdit(undo);
            pair.expectValue(hidden);
          }
        });
  }

  @ParameterizedTest
  @MethodSource("listValues")
  void concurrentChoicesShowOneAuthorsValue(Value value) {
    for (int side : List.of(0, 1)) {
      checkPairs(
          value,
          pair -> {
            for (Conflict conflict : pair.getPeer(0).document.listConflicts()) {
              pair.getPeer(0).apply(new Operation.Resolve(conflict.id(), side));
              pair.getPeer(1).apply(new Operation.Resolve(conflict.id(), 1));
            }
            pair.expectValue(pair.authored);
          });
    }
  }

  @ParameterizedTest
  @MethodSource("listValues")
  void undoAfterTheMergeIsSkippedOrShowsTheOtherAuthorsValue(Value value) {
    for (int author : List.of(0, 1)) {
      checkPairs(
          value,
          pair -> {
            Peer peer = pair.getPeer(author);
            String merged = describeValue(peer);
            List<Conflict> conflicts = peer.document.listConflicts();
            Id undo = pair.undoCorrection(author);
            if (conflicts.isEmpty()) {
              pair.expectUndone(author);
            } else {
              assertThat(peer.document.listSkippedNodes(undo)).hasSize(1);
              pair.expectValue(List.of(merged));
              assertThat(peer.document.listConflicts()).isEqualTo(conflicts);
            }
            peer.undoEdit(undo);
            pair.expectValue(pair.authored);
          });
    }
  }

  @ParameterizedTest
  @MethodSource("listValues")
  void undoOfBothCorrectionsShowsAnEarlierValue(Value value) {
    checkPairs(
        value,
        pair -> {
          pair.undoCorrection(0);
          Peer.synchronize(pair.peers);
          pair.undoCorrection(1);
          pair.expectValue(pair.listVersions());
        });
    checkPairs(
        value,
        pair -> {
          pair.undoCorrection(0);
          pair.undoCorrection(1);
          pair.expectValue(pair.listVersions());
        });
  }

  @ParameterizedTest
  @MethodSource("listValues")
  void revertOfBothCorrectionsShowsAnEarlierValue(Value value) {
    checkPairs(
        value,
        pair -> {
          pair.getPeer(0).revertEdits(pair.edits.stream().flatMap(List::stream).toArray(Id[]::new));
          pair.expectValue(pair.listVersions());
        });
  }

  /** As in unmarked text, the revert of a side of a conflict may be skipped. */
  @ParameterizedTest
  @MethodSource("listValues")
  void revertAfterTheMergeShowsAnEarlierValue(Value value) {
    for (int author : List.of(0, 1)) {
      checkPairs(
          value,
          pair -> {
            pair.getPeer(0).revertEdits(pair.edits.get(author).toArray(Id[]::new));
            pair.expectValue(pair.listVersions());
          });
    }
  }

  @ParameterizedTest
  @MethodSource("listValues")
  void continuedCorrectionKeepsItsMarksAfterTheOtherAuthorStoredTheMerge(Value value) {
    List<String> failures = new ArrayList<>();
    for (Correction first : value.corrections) {
      for (Correction second : value.corrections) {
        for (int author : List.of(0, 1)) {
          Pair pair = new Pair(value);
          pair.typeCorrection(0, first);
          pair.typeCorrection(1, second);
          Peer peer = pair.getPeer(author);
          pair.getPeer(1 - author).receiveEdits(peer.log);
          storeMerge(pair.getPeer(1 - author));
          peer.spliceText("t", peer.getText("t").lastIndexOf(' '), 0, ";");
          List<String> expected = List.of(describeValue(peer), pair.authored.get(1 - author));
          pair.shown.add(pair.initial);
          pair.expectValue(expected);
          if (pair.hasFailed) {
            failures.add("\n" + expected + " gave " + pair.shown);
          }
        }
      }
    }
    assertThat(failures).isEmpty();
  }

  static Stream<Value> listNestedValues() {
    return Stream.of(
        new Value(
            "To 1023 Pa",
            List.of(createMark(5, 7, "sup"), createMark(6, 7, "sup")),
            List.of(
                new Correction(6, 7, "4"),
                new Correction(6, 7, "45"),
                new Correction(6, 7, "456"),
                new Correction(7, 7, "45"),
                new Correction(7, 7, "<45"),
                new Correction(5, 6, "78"),
                new Correction(3, 4, "2", false))),
        new Value(
            "To 50 Nm now",
            List.of(createMark(3, 8, "ph"), createMark(3, 5, "ph")),
            List.of(
                new Correction(3, 5, "65"),
                new Correction(3, 3, "12"),
                new Correction(5, 5, "<<7"),
                new Correction(5, 5, "00"),
                new Correction(6, 8, "bar"))));
  }

  @ParameterizedTest
  @MethodSource({"listValues", "listNestedValues"})
  void undoRedoAndRevertOfOneCorrectionAreExact(Value value) {
    for (Correction correction : value.corrections) {
      Pair pair = new Pair(value);
      Peer peer = pair.getPeer(0);
      pair.typeCorrection(0, correction);
      Id undo = pair.undoCorrection(0);
      assertThat(describeValue(peer)).as("undo of %s", correction).isEqualTo(pair.initial);
      peer.undoEdit(undo);
      assertThat(describeValue(peer)).as("redo of %s", correction).isIn(pair.authored);
      peer.revertEdits(pair.edits.getFirst().toArray(Id[]::new));
      assertThat(describeValue(peer)).as("revert of %s", correction).isEqualTo(pair.initial);
    }
  }

  private static void checkPairs(Value value, Consumer<Pair> check) {
    List<String> failures = new ArrayList<>();
    for (Correction first : value.corrections) {
      for (Correction second : value.corrections) {
        Pair pair = new Pair(value);
        pair.typeCorrection(0, first);
        pair.typeCorrection(1, second);
        Peer.synchronize(pair.peers);
        pair.shown.add(describeValue(pair.getPeer(0)));
        check.accept(pair);
        if (pair.hasFailed) {
          failures.add("\n" + pair.keys + pair.authored + " gave " + pair.shown);
        }
      }
    }
    assertThat(failures).isEmpty();
  }

  private static void storeMerge(Peer peer) {
    peer.removeMark("t", peer.getText("t"), "absent");
  }

  private static Mark createMark(int from, int to, String type) {
    return new Mark(from, to, type, Map.of());
  }

  private static String describeValue(Peer peer) {
    return peer.getText("t") + peer.describeMarks("t");
  }

  private static final class Pair {
    final List<Peer> peers;
    final List<List<Id>> edits = new ArrayList<>();
    final List<String> authored = new ArrayList<>();
    final List<String> keys = new ArrayList<>();
    final List<String> shown = new ArrayList<>();
    final String initial;
    boolean hasFailed;

    /** The initial marks have a site between those of the two authors. */
    Pair(Value value) {
      peers = Scenario.createPeers("R(t'" + value.text + "')", 3);
      Peer importer = peers.get(1);
      value.marks.forEach(
          mark -> importer.apply(new Operation.AddMark(importer.getId("t"), mark, null)));
      Peer.synchronize(peers);
      initial = describeValue(importer);
    }

    Peer getPeer(int author) {
      return peers.get(2 * author);
    }

    void typeCorrection(int author, Correction correction) {
      Peer peer = getPeer(author);
      int from = correction.from;
      int to = correction.to;
      List<Mark> enclosing = new ArrayList<>();
      for (Mark mark : correction.isMarked ? peer.getNode("t").marks() : List.<Mark>of()) {
        if (mark.from() <= from
            && to <= mark.to()
            && (enclosing.isEmpty() || mark.to() <= enclosing.getLast().to())) {
          enclosing.add(mark);
        }
      }
      List<Id> ids = new ArrayList<>();
      for (String key : correction.keys.split("", 0)) {
        String insert = key.equals("<") ? "" : key;
        from -= insert.isEmpty() && from == to ? 1 : 0;
        if (key.equals("!")) {
          insert = peer.getText("t").substring(correction.from, from) + " ";
          from = correction.from;
          enclosing.clear();
        }
        List<Mark> marks = new ArrayList<>();
        // The editor marks a decimal point only with the next digit.
        for (Mark mark : insert.isEmpty() || key.equals(".") ? List.<Mark>of() : enclosing) {
          marks.add(createMark(mark.from() - from, mark.to() - correction.to + 1, mark.type()));
        }
        ids.add(
            peer.apply(
                new Operation.Splice(
                    peer.getId("t"),
                    from,
                    to - from,
                    insert,
                    peer.getRevision("t"),
                    "cursor" + edits.size(),
                    peer.getNode("t").marks(),
                    marks)));
        int offset = from;
        assertThat(peer.getNode("t").marks().stream().map(mark -> mark.shift(-offset)))
            .filteredOn(marks::contains)
            .isEqualTo(marks);
        from += insert.length();
        to = from;
      }
      edits.add(ids);
      keys.add(correction.keys);
      authored.add(describeValue(peer));
    }

    List<String> listVersions() {
      return List.of(initial, authored.getFirst(), authored.getLast());
    }

    Id undoCorrection(int author) {
      return getPeer(author)
          .apply(
              edits.get(author).reversed().stream()
                  .map(Operation.Undo::new)
                  .toArray(Operation[]::new));
    }

    /** The undo of one of two equal deletions shows the initial text, in a conflict. */
    void expectUndone(int author) {
      boolean areEqualDeletions = keys.equals(List.of("<", "<"));
      expectValue(List.of(areEqualDeletions ? initial : authored.get(1 - author)));
      hasFailed |= getPeer(0).describeConflicts().isEmpty() == areEqualDeletions;
    }

    /** Checks the derived merge, and then the stored one. */
    void expectValue(List<String> expected) {
      Peer observer = peers.get(1);
      for (boolean isStored : List.of(false, true)) {
        if (isStored) {
          storeMerge(observer);
        }
        Peer.synchronize(peers);
        assertThat(getPeer(0).describeState()).isEqualTo(getPeer(1).describeState());
        if (!shown.getLast().equals(describeValue(observer))) {
          shown.add(describeValue(observer));
        }
        hasFailed |= !expected.contains(shown.getLast());
      }
    }
  }
}
