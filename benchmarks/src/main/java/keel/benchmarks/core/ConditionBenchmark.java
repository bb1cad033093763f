package keel.benchmarks.core;

import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;
import keel.core.Conflict;
import keel.core.Id;
import keel.core.NodeContent;
import keel.core.Operation;
import keel.core.Position;
import keel.core.document.Document;
import org.jspecify.annotations.Nullable;

/**
 * Prints the CPU time of saves, a heal and the listings of conflicts in a manual of 400,000 nodes,
 * and the number of conflicts of conditions. One peer makes 20,000 edits offline.
 *
 * <p>Arguments: how many of the 20 chapters are marked before those edits, and how many during
 * them.
 */
public final class ConditionBenchmark {
  private static final int CHAPTER_COUNT = 20;
  private static final int SECTION_COUNT = 1000;
  private static final int PARAGRAPH_COUNT = 19;
  private static final int EDIT_COUNT = 20_000;

  private final TimedPeers peers = new TimedPeers(2);
  private final Document marker = peers.getDocument(0);
  private final SplittableRandom random = new SplittableRandom(1);
  private final List<Id> chapters;

  private ConditionBenchmark() {
    Id root = insertNode(0, null, createParent("book", 0, createParagraph()));
    NodeContent section = createParent("section", PARAGRAPH_COUNT, createParagraph());
    for (int index = 0; index < CHAPTER_COUNT; index++) {
      insertNode(0, root, createParent("chapter", SECTION_COUNT, section));
    }
    chapters = marker.getChildren(root);
  }

  public static void main(String[] arguments) {
    if (arguments.length != 2) {
      throw new IllegalArgumentException("expected: EARLIER_MARK_COUNT CONCURRENT_MARK_COUNT");
    }
    new ConditionBenchmark()
        .measureHeal(Integer.parseInt(arguments[0]), Integer.parseInt(arguments[1]));
  }

  private void measureHeal(int earlierCount, int concurrentCount) {
    markChapters(earlierCount, "H-101");
    peers.mergeAllEdits();
    printTime("first listing", this::countConflicts);
    peers.resetStatistics();
    for (int index = 0; index < EDIT_COUNT; index++) {
      editRandomly();
    }
    System.out.printf(
        Locale.ROOT,
        "save %.1f us, %.1f bytes; ",
        peers.saveNanos.getAverage() / 1000,
        peers.editBytes.getAverage());
    printTime("marks", () -> markChapters(concurrentCount, "H-102"));
    printTime("heal of both peers", peers::mergeAllEdits);
    printTime("listing", this::countConflicts);
    Id chapter = chapters.getFirst();
    Id section = marker.getChildren(chapter).getFirst();
    peers.commitEdit(0, List.of(new Operation.Move(section, chapter, Position.LAST)));
    printTime("listing after a section's move", this::countConflicts);
    System.out.println(countConflicts() + " conflicts");
  }

  private void markChapters(int count, String hull) {
    for (Id chapter : chapters.subList(0, count)) {
      peers.commitEdit(0, List.of(new Operation.SetAttribute(chapter, "condition", hull)));
    }
  }

  /** Each splice is a first key in its paragraph, which is the worst case. */
  private void editRandomly() {
    Document document = peers.getDocument(1);
    Id section = pickElement(document.getChildren(pickElement(chapters)));
    Id paragraph = pickElement(document.getChildren(section));
    switch (random.nextInt(10)) {
      case 0 -> insertNode(1, section, createParagraph());
      case 1 ->
          peers.commitEdit(1, List.of(new Operation.Move(paragraph, section, Position.FIRST)));
      default -> peers.commitEdit(1, List.of(new Operation.Splice(paragraph, 0, 0, "Lock ", null)));
    }
  }

  private long countConflicts() {
    return marker.createSnapshot().listConflicts().stream()
        .filter(conflict -> conflict.kind() == Conflict.Kind.CONCURRENT_CONDITION)
        .count();
  }

  private Id insertNode(int peer, @Nullable Id parent, NodeContent content) {
    return peers
        .commitEdit(peer, List.of(new Operation.Insert(parent, Position.LAST, content)))
        .getFirst();
  }

  private Id pickElement(List<Id> ids) {
    return ids.get(random.nextInt(ids.size()));
  }

  private static void printTime(String name, Runnable action) {
    long startNanos = TimedPeers.getCpuNanos();
    action.run();
    System.out.printf(
        Locale.ROOT, "%s %.1f ms; ", name, (TimedPeers.getCpuNanos() - startNanos) / 1e6);
  }

  private static NodeContent createParent(String type, int childCount, NodeContent child) {
    return new NodeContent(
        type, "", "", Map.of(), List.of(), Collections.nCopies(childCount, child));
  }

  private static NodeContent createParagraph() {
    return NodeContent.of("para", "", "Drain the pump.");
  }
}
