package keel.core.differential;

import static java.util.stream.Collectors.joining;
import static keel.core.differential.LeanFormat.joinWords;

import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import keel.core.Edit;
import keel.core.Hashes;
import keel.core.Id;
import keel.core.InvalidOperationException;
import keel.core.NodeState;
import keel.core.Operation;
import keel.core.Position;
import keel.core.codec.Composer;
import keel.core.codec.EncodedComposition;
import keel.core.document.BulkMerge;
import keel.core.document.PendingEdit;
import keel.core.ot.PairwiseTransform;
import keel.core.ot.Step;
import keel.core.state.EntryOrder;
import keel.core.state.Node;
import keel.core.state.SiteTable;

/**
 * Runs one seeded history on the Java core, through each of the ways in which a peer merges. It
 * records each event as a request to the proved definitions, with the Java result as the expected
 * response.
 */
final class RecordedHistory {
  record Exchange(String request, String expected) {}

  /** An edit, the numbers of those that its author held, and its steps at the author's indexes. */
  private record AuthoredEdit(Edit edit, Set<Integer> context, List<Step> steps) {}

  private static final int EVENT_COUNT = 60;

  /** Edits with different wall clocks are too far apart to count as live typing. */
  private static final int CLOCK_STEP_MILLIS = 60_000;

  final List<Exchange> exchanges = new ArrayList<>();

  /** The rare situations that the history reached. */
  final Set<String> situations = new LinkedHashSet<>();

  private final SiteTable sites = new SiteTable();
  private final LeanEncoder encoder = new LeanEncoder(sites);
  private final LeanFormat format = new LeanFormat(sites);
  private final Random random;
  private final HistoryStyle.Generator generator;
  private final List<ObservedReplica> replicas = new ArrayList<>();
  private final List<AuthoredEdit> edits = new ArrayList<>();

  RecordedHistory(int seed) {
    random = new Random(Hashes.mix(seed));
    generator = HistoryStyle.values()[seed % HistoryStyle.values().length].new Generator(random);
    for (int count = random.nextInt(3, 6); count > 0; count--) {
      replicas.add(new ObservedReplica(replicas.size(), sites, random));
    }
    commitEdit(
        replicas.getFirst(), new Operation.Insert(null, Position.LAST, generator.createManual()));
    deliverAll();
    for (int count = 0; count < EVENT_COUNT; count++) {
      runEvent(pickReplica());
    }
    deliverAll();
  }

  private void runEvent(ObservedReplica replica) {
    switch (random.nextInt(22)) {
      case 0, 1, 2 -> deliverSomeEdits(replica);
      case 3, 4 -> mergeComposition(replica);
      case 5, 6 -> mergeInBulk(replica);
      case 7 -> mergeState(replica, pickReplica());
      case 8 -> replica.installCheckpoint();
      case 9, 10, 11 -> commitTwoOperations(replica);
      default -> commitOperation(replica);
    }
  }

  private void commitOperation(ObservedReplica replica) {
    Operation operation = createOperation(replica);
    int number = edits.size();
    commitEdit(replica, operation);
    if (operation instanceof Operation.Delete) {
      addExchange("deleted;" + joinWords(replica.index, number), "");
    } else if ((operation instanceof Operation.Split || operation instanceof Operation.SplitText)
        && random.nextInt(4) == 0) {
      commitEdit(replica, new Operation.Undo(replica.ownEdits.getLast()));
      addExchange("undone;" + joinWords(number, number + 1), "");
    }
  }

  private void commitTwoOperations(ObservedReplica replica) {
    try {
      commitEdit(replica, createOperation(replica), createOperation(replica));
    } catch (InvalidOperationException e) { // The first operation made the second invalid.
      replica.steps.clear();
      situations.add("rollback");
    }
  }

  private Operation createOperation(ObservedReplica replica) {
    return generator.createOperation(replica.document, replica.ownEdits);
  }

  private void commitEdit(ObservedReplica replica, Operation... requested) {
    long wallClock = (long) random.nextInt(1 + edits.size() / 8) * CLOCK_STEP_MILLIS;
    PendingEdit pending = replica.document.prepareEdit("author", List.of(requested), wallClock);
    pending.commit();
    Edit edit = pending.getEdit();
    if (edits.isEmpty()) {
      Id root = replica.document.getRootId();
      addExchange("start;" + joinWords(root.site(), root.counter()), "");
    }
    List<Step> steps = List.copyOf(replica.steps);
    addExchange(
        "edit;"
            + joinWords(replica.index, edit.site(), edit.lastCounter())
            + encodeChanges(replica, steps.stream()),
        format.describeSteps(steps));
    recordTree(replica, replica.hasListener);
    PairwiseTransform pairwise = new PairwiseTransform(new EntryOrder(sites));
    for (int other = 0; other < edits.size(); other++) {
      if (edits.get(other).context().equals(replica.log)) {
        addExchange(
            "transform;" + joinWords(edits.size(), other),
            format.describeSteps(pairwise.transform(steps, edits.get(other).steps()).first()));
      }
    }
    edits.add(new AuthoredEdit(edit, Set.copyOf(replica.log), steps));
    replica.log.add(edits.size() - 1);
    replica.ownEdits.add(edit.getId());
    for (Step step : steps) {
      situations.add((step.isInsert() ? "insert " : "remove ") + step.entry().kind());
    }
  }

  private void deliverSomeEdits(ObservedReplica replica) {
    List<Integer> missing = listMissing(replica, pickReplica());
    deliverEdits(replica, random.nextBoolean() ? missing : selectPrefix(missing));
  }

  private void deliverAll() {
    for (ObservedReplica replica : replicas) {
      for (ObservedReplica source : replicas) {
        deliverEdits(replica, listMissing(replica, source));
      }
    }
  }

  /** The path of live edits. A replica without a listener integrates whole batches. */
  private void deliverEdits(ObservedReplica replica, List<Integer> numbers) {
    if (replica.hasListener && numbers.size() > 1) {
      numbers.forEach(number -> deliverEdits(replica, List.of(number)));
    } else if (!numbers.isEmpty()) {
      replica.document.integrate(listEdits(numbers));
      recordMerge(replica, List.of(numbers));
      recordTree(replica, replica.hasListener);
    }
  }

  private void mergeComposition(ObservedReplica replica) {
    List<List<Integer>> groups = pickGroups(replica);
    replica.document.merge(composeGroups(groups));
    recordMerge(replica, groups);
    recordTree(replica, false);
  }

  private void mergeState(ObservedReplica replica, ObservedReplica source) {
    if (!replica.log.containsAll(source.log)) {
      situations.add("state merge");
    }
    replica.document.mergeState(source.document.createSnapshot());
    recordMerge(replica, List.of(List.copyOf(source.log)));
    recordTree(replica, false);
  }

  /** The fork reports no steps, so the whole state is compared. */
  private void mergeInBulk(ObservedReplica replica) {
    List<List<Integer>> groups = pickGroups(replica);
    int middle = groups.size() / 2;
    BulkMerge merge =
        replica.document.startBulkMerge(
            List.of(
                composeGroups(groups.subList(0, middle)),
                composeGroups(groups.subList(middle, groups.size()))));

    while (random.nextBoolean()) {
      if (random.nextBoolean()) {
        commitOperation(replica);
      } else {
        deliverSomeEdits(replica);
      }
    }
    merge.mergeBlocks();
    merge.commit();
    if (!groups.isEmpty()) {
      situations.add("bulk merge");
    }
    if (middle > 0) {
      situations.add("combined compositions");
    }
    groups.forEach(replica.log::addAll);
    addExchange(
        "state;" + encodeGroups(replica, groups),
        replica
            .streamNodes()
            .flatMap(ObservedReplica::streamEntries)
            .map(format::describeChange)
            .collect(joining(";")));
    recordTree(replica, false);
  }

  /** Divides a suffix of a random log, which has all of that log that {@code replica} lacks. */
  private List<List<Integer>> pickGroups(ObservedReplica replica) {
    List<Integer> source = List.copyOf(pickReplica().log);
    int start = selectPrefix(source.stream().takeWhile(replica.log::contains).toList()).size();
    List<Integer> suffix = source.subList(start, source.size());
    if (!replica.log.containsAll(suffix) && !Collections.disjoint(replica.log, suffix)) {
      situations.add("partly held composition");
    }
    List<List<Integer>> groups = new ArrayList<>();
    while (start < source.size()) {
      int end = random.nextInt(start, source.size()) + 1;
      groups.add(source.subList(start, end));
      start = end;
    }
    return groups;
  }

  private EncodedComposition composeGroups(List<List<Integer>> groups) {
    Composer composer = new Composer();
    groups.forEach(group -> composer.addComposition(Composer.composeEdits(listEdits(group))));
    return composer.encode(random.nextInt(1, 5));
  }

  /** The request has the order of Java's steps, which is free; Lean finds the steps itself. */
  private void recordMerge(ObservedReplica replica, List<List<Integer>> groups) {
    groups.forEach(replica.log::addAll);
    addExchange(
        "merge;"
            + encodeGroups(replica, groups)
            + replica.steps.stream()
                .map(step -> ";" + format.describeChange(step))
                .collect(joining()),
        format.describeSteps(replica.steps));
  }

  private void recordTree(ObservedReplica replica, boolean hasExecutedForm) {
    List<Node> merged = replica.listMergedFamilies();
    addExchange(
        "tree;"
            + joinWords(
                replica.index,
                encoder.encodeIds(merged.stream().mapToLong(node -> node.id).toArray()))
            + encodeChanges(replica, merged.stream().flatMap(ObservedReplica::streamEntries)),
        LeanFormat.describeTree(replica.document));
    if (hasExecutedForm) {
      addExchange(
          "form;"
              + replica.index
              + " "
              + joinWords(IntStream.range(0, sites.size()).mapToObj(sites::getSite).toArray()),
          replica.changes.stream().map(LeanFormat::describeTreeChange).collect(joining(";")));
    }
    if (replica.streamNodes().anyMatch(node -> node.state == NodeState.RETAINED)) {
      situations.add("retained");
    }
    replica.steps.clear();
    replica.changes.clear();
  }

  private String encodeChanges(ObservedReplica replica, Stream<Step> steps) {
    return steps
        .map(step -> ";" + encoder.encodeChange(step, replica.getNodes()))
        .collect(joining());
  }

  private static String encodeGroups(ObservedReplica replica, List<List<Integer>> groups) {
    return groups.stream()
        .map(group -> joinWords(group.toArray()))
        .collect(joining(" -1 ", replica.index + " ", ""));
  }

  private void addExchange(String request, String expected) {
    exchanges.add(new Exchange(request, expected));
  }

  private List<Edit> listEdits(List<Integer> numbers) {
    return numbers.stream().map(number -> edits.get(number).edit()).toList();
  }

  private List<Integer> selectPrefix(List<Integer> numbers) {
    return numbers.subList(0, random.nextInt(numbers.size() + 1));
  }

  private static List<Integer> listMissing(ObservedReplica replica, ObservedReplica source) {
    return source.log.stream().filter(number -> !replica.log.contains(number)).toList();
  }

  private ObservedReplica pickReplica() {
    return replicas.get(random.nextInt(replicas.size()));
  }
}
