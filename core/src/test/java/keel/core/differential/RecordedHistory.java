package keel.core.differential;

import static java.util.stream.Collectors.joining;
import static keel.core.differential.LeanFormat.joinWords;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import keel.core.Edit;
import keel.core.Hashes;
import keel.core.Id;
import keel.core.InvalidOperationException;
import keel.core.MemoryNodeStore;
import keel.core.NodeState;
import keel.core.Operation;
import keel.core.Position;
import keel.core.TreeChange;
import keel.core.document.Document;
import keel.core.document.DocumentSnapshot;
import keel.core.document.PendingEdit;
import keel.core.ot.PairwiseTransform;
import keel.core.ot.Step;
import keel.core.property.Dumps;
import keel.core.property.ParagraphOperations;
import keel.core.property.RandomOperations;
import keel.core.state.EntryOrder;
import keel.core.state.SiteTable;

/**
 * Runs one seeded history on the Java core. It records each event as a request to the proved
 * definitions, with the Java result as the expected response.
 */
final class RecordedHistory {
  record Exchange(String request, String expected) {}

  private static final int EVENT_COUNT = 60;

  private final class Replica {
    final int index = replicas.size();
    final List<Step> steps = new ArrayList<>();
    final List<TreeChange> changes = new ArrayList<>();
    final List<Id> ownEdits = new ArrayList<>();

    /** The numbers of the held edits, in the order of delivery. */
    final Set<Integer> log = new LinkedHashSet<>();

    /** Replicas without a listener integrate whole batches. */
    final boolean hasListener = index % 2 == 0;

    // Lean's integers are unboxed below 2^31, so small site ids make the replay much faster.
    final Document document =
        Document.createObserved(
            sites, random.nextInt(3), () -> random.nextInt(2, 2000), steps::add);

    private MemoryNodeStore store = MemoryNodeStore.EMPTY;

    Replica() {
      if (hasListener) {
        document.setChangeListener((_, form) -> changes.addAll(form));
      }
    }

    /** Later edits then load their nodes from records. */
    void installCheckpoint() {
      DocumentSnapshot snapshot = document.createSnapshot();
      store = store.withChanges(snapshot.encodeHeader(), snapshot.encodeChangedRecords());
      document.installCheckpoint(snapshot, store);
    }
  }

  final List<Exchange> exchanges = new ArrayList<>();

  /** The rare situations that the history reached. */
  final Set<String> situations = new LinkedHashSet<>();

  private final SiteTable sites = new SiteTable();
  private final LeanFormat format = new LeanFormat(sites);
  private final Random random;
  private final RandomOperations operations;

  /** Cycles are rare unless most operations are moves among few nodes. */
  private final boolean favorsMoves;

  /** Null unless the history consists mostly of joins and splits. */
  private final ParagraphOperations paragraphs;

  private final List<Replica> replicas = new ArrayList<>();
  private final List<Edit> edits = new ArrayList<>();
  private final List<List<Step>> authorSteps = new ArrayList<>();
  private final List<Set<Integer>> contexts = new ArrayList<>();

  RecordedHistory(long seed) {
    random = new Random(Hashes.mix(seed));
    operations = new RandomOperations(random);
    favorsMoves = seed % 2 == 1;
    paragraphs = seed % 5 == 4 ? new ParagraphOperations(operations) : null;
    for (int count = random.nextInt(3, 6); count > 0; count--) {
      replicas.add(new Replica());
    }
    commitEdit(
        replicas.getFirst(),
        List.of(
            new Operation.Insert(
                null,
                Position.LAST,
                paragraphs != null
                    ? paragraphs.createManual()
                    : operations.createContent(favorsMoves ? 2 : 3))));
    deliverAll();
    for (int count = 0; count < EVENT_COUNT; count++) {
      runEvent(pickReplica());
    }
    deliverAll();
  }

  private void runEvent(Replica replica) {
    int choice = random.nextInt(20);
    if (choice < 5) {
      List<Integer> missing = listMissing(replica, pickReplica());
      deliverEdits(
          replica,
          random.nextBoolean() ? missing : missing.subList(0, random.nextInt(missing.size() + 1)));
    } else if (choice == 5) {
      mergeState(replica, pickReplica());
    } else if (choice == 6) {
      replica.installCheckpoint();
    } else if (choice < 10) {
      try {
        commitEdit(replica, List.of(createOperation(replica), createOperation(replica)));
      } catch (InvalidOperationException e) { // The first operation made the second invalid.
        replica.steps.clear();
        situations.add("rollback");
      }
    } else {
      commitEdit(replica, List.of(createOperation(replica)));
    }
  }

  private Operation createOperation(Replica replica) {
    if (paragraphs != null) {
      return paragraphs.createOperation(replica.document, replica.ownEdits);
    }
    Operation operation;
    do {
      operation = operations.createOperation(replica.document, replica.ownEdits);
    } while (favorsMoves && !(operation instanceof Operation.Move) && random.nextInt(5) > 0);
    return operation;
  }

  private void commitEdit(Replica replica, List<Operation> requested) {
    PendingEdit pending = replica.document.prepareEdit("author", requested, random.nextInt(3));
    pending.commit();
    Edit edit = pending.getEdit();
    if (edits.isEmpty()) {
      Id root = replica.document.getRootId();
      addExchange("start:" + joinWords(root.site(), root.counter()), "");
    }
    List<Step> steps = List.copyOf(replica.steps);
    addExchange(
        "edit:"
            + joinWords(replica.index, edit.site(), edit.lastCounter(), edit.timestamp())
            + format.encodeChanges(steps),
        format.describeSteps(steps));
    recordTree(replica, replica.hasListener);
    PairwiseTransform pairwise = new PairwiseTransform(new EntryOrder(sites));
    for (int other = 0; other < edits.size(); other++) {
      if (contexts.get(other).equals(replica.log)) {
        addExchange(
            "transform:" + joinWords(edits.size(), other),
            format.describeSteps(pairwise.transform(steps, authorSteps.get(other)).first()));
      }
    }
    contexts.add(Set.copyOf(replica.log));
    replica.log.add(edits.size());
    replica.ownEdits.add(edit.getId());
    edits.add(edit);
    authorSteps.add(steps);
    for (Step step : steps) {
      situations.add((step.isInsert() ? "insert " : "remove ") + step.entry().kind());
    }
  }

  private void deliverEdits(Replica replica, List<Integer> numbers) {
    if (replica.hasListener && numbers.size() > 1) {
      numbers.forEach(number -> deliverEdits(replica, List.of(number)));
    } else if (!numbers.isEmpty()) {
      replica.document.integrate(numbers.stream().map(edits::get).toList());
      replica.log.addAll(numbers);
      if (replica.steps.size()
          < numbers.stream().mapToInt(number -> authorSteps.get(number).size()).sum()) {
        situations.add("no-op");
      }
      addExchange(
          "deliver:" + replica.index + " " + joinWords(numbers.toArray()),
          format.describeSteps(replica.steps));
      recordTree(replica, replica.hasListener);
    }
  }

  private void mergeState(Replica replica, Replica source) {
    replica.document.mergeState(source.document.createSnapshot());
    if (replica.log.addAll(source.log)) {
      situations.add("merge");
    }
    addExchange(
        "merge:" + joinWords(replica.index, source.index),
        replica.steps.stream().map(format::describeChange).collect(joining(";")));
    recordTree(replica, false);
  }

  private void deliverAll() {
    for (Replica replica : replicas) {
      for (int offset = 1; offset < replicas.size(); offset++) {
        deliverEdits(
            replica,
            listMissing(replica, replicas.get((replica.index + offset) % replicas.size())));
      }
    }
  }

  private void recordTree(Replica replica, boolean hasExecutedForm) {
    if (hasExecutedForm) {
      addExchange(
          "form:"
              + replica.index
              + " "
              + joinWords(IntStream.range(0, sites.size()).mapToObj(sites::getSite).toArray()),
          replica.changes.stream().map(LeanFormat::describeTreeChange).collect(joining(";")));
    }
    addExchange("tree:" + replica.index, LeanFormat.describeTree(replica.document));
    if (Dumps.listAllNodes(replica.document).stream()
        .anyMatch(node -> node.state() == NodeState.RETAINED)) {
      situations.add("retained");
    }
    replica.steps.clear();
    replica.changes.clear();
  }

  private void addExchange(String request, String expected) {
    exchanges.add(new Exchange(request, expected));
  }

  private static List<Integer> listMissing(Replica replica, Replica source) {
    return source.log.stream().filter(number -> !replica.log.contains(number)).toList();
  }

  private Replica pickReplica() {
    return replicas.get(random.nextInt(replicas.size()));
  }
}
