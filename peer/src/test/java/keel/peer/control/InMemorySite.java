package keel.peer.control;

import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.Predicate;
import keel.core.Edit;
import keel.core.EmptyNodeStore;
import keel.core.Id;
import keel.core.Operation;
import keel.core.Version;
import keel.core.codec.Composer;
import keel.core.document.Document;
import keel.core.document.PendingEdit;
import keel.peer.people.EnrolmentCode;
import keel.peer.people.People;
import keel.storage.StoredEdits;

/** A replica with its whole history, and the key of an approver. */
class InMemorySite implements StoredEdits {
  final Document document;
  private final SplittableRandom random;
  private final People emptyPeople;
  final Map<Id, Edit> edits = new LinkedHashMap<>();
  EnrolmentCode.Enrolment key;

  InMemorySite(int deviceId, SplittableRandom random, People emptyPeople) {
    this.random = random;
    this.emptyPeople = emptyPeople;
    document = Document.open(EmptyNodeStore.INSTANCE, deviceId, random.split());
  }

  Id applyEdit(List<Operation> operations) {
    PendingEdit pending = document.prepareEdit("", operations, 1000);
    pending.commit();
    edits.put(pending.getEdit().getId(), pending.getEdit());
    return pending.getEdit().getId();
  }

  void receiveEdits(InMemorySite source) {
    List<Edit> missing =
        source.edits.values().stream().filter(each -> !edits.containsKey(each.getId())).toList();
    if (missing.size() > 1 && random.nextBoolean()) {
      document.merge(Composer.composeEdits(missing));
    } else {
      document.integrate(missing);
    }
    missing.forEach(each -> edits.put(each.getId(), each));
  }

  People readPeople() {
    return emptyPeople.withState(document);
  }

  Approvals readApprovals() {
    return new Approvals(document.createSnapshot(), readPeople(), true);
  }

  @Override
  public Map<Id, Edit> findEdits(Collection<Id> ids) {
    Map<Id, Edit> found = new HashMap<>();
    for (Id id : ids) {
      edits.values().stream()
          .filter(
              each ->
                  each.site() == id.site()
                      && each.firstCounter() <= id.counter()
                      && id.counter() <= each.lastCounter())
          .forEach(each -> found.put(id, each));
    }
    return found;
  }

  @Override
  public void forEachEditOfNodes(List<Id> nodes, Consumer<Edit> consumer) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void forEachEditBeforeGaps(List<Id> nodes, Consumer<Edit> consumer) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void forEachEditAcrossGaps(List<Id> nodes, Consumer<Edit> consumer) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void forEachEditBackward(Id start, Predicate<Edit> consumer) {
    throw new UnsupportedOperationException();
  }

  @Override
  public long countMissingCounters(Version from, Version to) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void forEachEdit(Version from, Version to, Consumer<Edit> consumer) {
    throw new UnsupportedOperationException();
  }
}
