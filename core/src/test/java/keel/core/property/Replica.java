package keel.core.property;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import keel.core.Edit;
import keel.core.Id;
import keel.core.MemoryNodeStore;
import keel.core.Operation;
import keel.core.codec.EncodedComposition;
import keel.core.document.Document;
import keel.core.document.DocumentSnapshot;
import keel.core.document.PendingEdit;
import keel.core.ot.PairwiseIntegrator;
import keel.core.ot.Step;
import keel.core.state.EntryOrder;
import keel.core.state.SiteTable;

/** A document together with everything that it is compared with. */
final class Replica {
  /** An edit, its steps at the author's indexes, and the edits that the author had seen. */
  record Message(Edit edit, List<Step> steps, Set<Id> context, List<Id> created) {}

  final int deviceId;
  final Document document;
  final ListState state;
  final List<Message> log = new ArrayList<>();
  final Set<Id> heldEdits = new HashSet<>();
  final List<Id> ownEdits = new ArrayList<>();

  /** Null on the replicas that integrate whole batches. */
  final MirrorTree mirror;

  private final PairwiseIntegrator reference;
  private final List<Step> observedSteps = new ArrayList<>();
  private MemoryNodeStore store = MemoryNodeStore.EMPTY;
  private DocumentSnapshot unfinishedCheckpoint;

  Replica(SiteTable sites, Random random) {
    deviceId = random.nextInt(4);
    document = Document.createObserved(sites, deviceId, random, observedSteps::add);
    state = new ListState(new EntryOrder(sites));
    reference = new PairwiseIntegrator(new EntryOrder(sites));
    mirror = random.nextBoolean() ? new MirrorTree() : null;
    document.setChangeListener(mirror);
  }

  Message commitEdit(List<Operation> operations, long wallClockMillis) {
    observedSteps.clear();
    PendingEdit pending = document.prepareEdit("author", operations, wallClockMillis);
    pending.commit();
    Message message =
        new Message(
            Edit.parse(pending.getEdit().bytes()),
            List.copyOf(observedSteps),
            Set.copyOf(heldEdits),
            pending.getCreated());
    state.applySteps(addMessage(message));
    ownEdits.add(message.edit().getId());
    return message;
  }

  /** Integrates {@code messages}, checks them against the pairwise fold, and returns the steps. */
  List<Step> receiveMessages(List<Message> messages) {
    observedSteps.clear();
    document.integrate(messages.stream().map(Message::edit).toList());
    List<Step> expected = new ArrayList<>();
    messages.forEach(message -> expected.addAll(addMessage(message)));
    assertSameEffect(expected);
    return expected;
  }

  /** Merges {@code composition}, which adds {@code messages}, and checks it in the same way. */
  void receiveComposition(EncodedComposition composition, List<Message> messages) {
    observedSteps.clear();
    document.setChangeListener(null);
    document.merge(composition);
    assertSameEffect(messages.stream().flatMap(message -> addMessage(message).stream()).toList());
  }

  /**
   * Composition reorders and cancels steps. Applied by index alone, they must have the same effect.
   */
  private void assertSameEffect(List<Step> pairwiseSteps) {
    List<String> expected = state.copy().applySteps(pairwiseSteps).describe();
    assertThat(state.applySteps(observedSteps).describe())
        .as("the integrator's steps have the effect of the pairwise fold")
        .isEqualTo(expected);
  }

  List<Message> listMissing(Replica source) {
    return source.log.stream()
        .filter(message -> !heldEdits.contains(message.edit().getId()))
        .toList();
  }

  /** Starts a checkpoint or finishes the one that is started, so that edits fall between. */
  void advanceCheckpoint() {
    if (unfinishedCheckpoint == null) {
      unfinishedCheckpoint = document.createSnapshot();
    } else {
      store =
          store.withChanges(
              unfinishedCheckpoint.encodeHeader(), unfinishedCheckpoint.encodeChangedRecords());
      document.installCheckpoint(unfinishedCheckpoint, store);
      unfinishedCheckpoint = null;
    }
  }

  /** Returns a store of the current state, which has been through all earlier checkpoints. */
  MemoryNodeStore finishCheckpoints() {
    if (unfinishedCheckpoint != null) {
      advanceCheckpoint();
    }
    advanceCheckpoint();
    advanceCheckpoint();
    return store;
  }

  private List<Step> addMessage(Message message) {
    log.add(message);
    heldEdits.add(message.edit().getId());
    return reference.integrate(
        message.edit().getId(), message.steps(), message.context()::contains);
  }
}
