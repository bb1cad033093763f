package keel.core.property;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import keel.core.Id;
import keel.core.MemoryNodeStore;
import keel.core.NodeContent;
import keel.core.Operation;
import keel.core.Position;
import keel.core.codec.Composer;
import keel.core.codec.CompositionEncoder;
import keel.core.composition.CounterRange;
import keel.core.composition.NodeDelta;
import keel.core.document.Document;
import keel.core.document.DocumentSnapshot;
import keel.core.document.PendingEdit;
import keel.core.state.Entry;
import keel.core.state.PackedIds;
import keel.core.state.SiteTable;
import org.junit.jupiter.api.Test;

/** Counts the stored records that the merge of a composition reads. */
class MergeReadCountTest {
  private static final int SECTION_COUNT = 100;

  private final Document author = Document.open(MemoryNodeStore.EMPTY, 0, new Random(1));
  private final AtomicInteger readCount = new AtomicInteger();

  @Test
  void keepMarkerOnANodeWithoutADeleteMarkerReadsNoParent() {
    List<Id> paragraphs = createManual();
    Document receiver = openReceiver();
    SiteTable sites = new SiteTable();
    sites.defineSite(paragraphs.getFirst().site(), 0, 1);
    int siteIndex = sites.defineSite(7, 0, 1);
    CompositionEncoder encoder =
        new CompositionEncoder(sites, List.of(new CounterRange(siteIndex, 0, SECTION_COUNT)));
    for (int index = 0; index < SECTION_COUNT; index++) {
      NodeDelta delta = new NodeDelta(sites.pack(paragraphs.get(index)));
      long id = PackedIds.pack(siteIndex, 1 + index);
      delta.insertedEntries.add(new Entry.KeepMarker(id, id));
      encoder.addNode(delta);
    }

    receiver.merge(encoder.finish(1, 1, List.of()));

    assertThat(readCount).hasValue(SECTION_COUNT);
    assertThat(receiver.getChangedNodeCount()).isEqualTo(SECTION_COUNT);
  }

  @Test
  void nodeWhoseStepsHaveAllCancelledIsNotRead() {
    List<Id> paragraphs = createManual();
    Document receiver = openReceiver();
    SiteTable sites = new SiteTable();
    sites.defineSite(paragraphs.getFirst().site(), 0, 1);
    CompositionEncoder encoder =
        new CompositionEncoder(sites, List.of(new CounterRange(sites.defineSite(7, 0, 1), 0, 1)));
    paragraphs.forEach(id -> encoder.addNode(new NodeDelta(sites.pack(id))));

    receiver.merge(encoder.finish(1, 1, List.of()));

    assertThat(readCount).hasValue(0);
    assertThat(receiver.getVersion().getCounter(7)).isEqualTo(1);
  }

  /**
   * Each move is a block of its own, whose check for cycles walks up through the same ancestors.
   */
  @Test
  void ancestorsOfManyBlocksAreReadAFewTimes() {
    Id root = insertNode(null, NodeContent.of("book", "", ""));
    Id target = root;
    int depth = 200;
    for (int level = 0; level < depth; level++) {
      target = insertNode(target, NodeContent.of("section", "", ""));
    }
    List<Id> sections = new ArrayList<>();
    for (int index = 0; index < SECTION_COUNT; index++) {
      sections.add(insertNode(root, createSection()));
    }
    Document receiver = openReceiver();
    Composer composer = new Composer();
    for (Id section : sections) {
      composer.addEdit(commitEdit(new Operation.Move(section, target, Position.LAST)).getEdit());
    }

    receiver.merge(composer.encode(1));

    assertThat(readCount.get()).isLessThan(4 * (depth + SECTION_COUNT));
    assertThat(receiver.getTreeHash()).isEqualTo(author.getTreeHash());
  }

  @Test
  void listingAfterAnEditUnderAMarkReadsNoOtherSection() {
    int sectionCount = 4000;
    Id chapter =
        insertNode(
            insertNode(null, NodeContent.of("book", "", "")),
            new NodeContent(
                "chapter",
                "",
                "",
                Map.of(),
                List.of(),
                Collections.nCopies(sectionCount, createSection())));
    commitEdit(new Operation.SetAttribute(chapter, "condition", "H-101"));
    List<Id> sections = author.getChildren(chapter);
    Document receiver = openReceiver();
    assertThat(receiver.createSnapshot().listConflicts()).isEmpty();
    readCount.set(0);

    for (Operation operation :
        List.of(
            new Operation.Splice(author.getChildren(sections.get(1)).getFirst(), 0, 0, "A ", null),
            new Operation.Move(sections.getFirst(), chapter, Position.LAST),
            new Operation.Insert(chapter, Position.FIRST, createSection()),
            new Operation.Relabel(chapter, "Pumps"))) {
      receiver.integrate(List.of(commitEdit(operation).getEdit()));
      assertThat(receiver.createSnapshot().listConflicts()).isEmpty();
    }

    assertThat(readCount.get()).isLessThan(sectionCount / 10);
  }

  /** Returns the only paragraph of each section. */
  private List<Id> createManual() {
    Id root =
        insertNode(
            null,
            new NodeContent(
                "book",
                "",
                "",
                Map.of(),
                List.of(),
                Collections.nCopies(SECTION_COUNT, createSection())));
    return author.getChildren(root).stream().map(id -> author.getChildren(id).getFirst()).toList();
  }

  private static NodeContent createSection() {
    return new NodeContent(
        "section", "", "", Map.of(), List.of(), List.of(NodeContent.of("para", "", "Drain it.")));
  }

  private Document openReceiver() {
    DocumentSnapshot snapshot = author.createSnapshot();
    MemoryNodeStore store =
        MemoryNodeStore.EMPTY.withChanges(snapshot.encodeHeader(), snapshot.encodeChangedRecords());
    return Document.open(new CountingStore(store, readCount), 1, new Random(2));
  }

  private Id insertNode(Id parent, NodeContent content) {
    return commitEdit(new Operation.Insert(parent, Position.LAST, content)).getCreated().getFirst();
  }

  private PendingEdit commitEdit(Operation operation) {
    PendingEdit pending = author.prepareEdit("author", List.of(operation), 1);
    pending.commit();
    return pending;
  }
}
