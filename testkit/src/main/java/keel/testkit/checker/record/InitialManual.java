package keel.testkit.checker.record;

import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import keel.testkit.checker.history.Snapshot;
import keel.testkit.workload.ExportValidator;
import keel.testkit.workload.ExportedNode;
import keel.testkit.workload.ZipfSampler;

/**
 * The manual before the first recorded edit: the load's targets, and each export's base. Immutable.
 */
final class InitialManual {
  /** Moves stay among this many sections of a chapter, so that concurrent ones form cycles. */
  private static final int MAX_SECTION_COUNT = 12;

  private static final int MAX_ERROR_COUNT = 10;

  record Chapter(String id, List<String> sections, List<String> paragraphs) {}

  private final Map<String, ExportedNode> nodes = new HashMap<>();
  private final Map<String, Integer> preorderIndexes = new HashMap<>();
  private final List<Chapter> chapters = new ArrayList<>();
  private final Tokens tokens;

  InitialManual(InputStream export, Tokens tokens) throws IOException {
    this.tokens = tokens;
    ExportedNode.readAll(export, this::addNode);
    if (nodes.values().stream().anyMatch(node -> !node.sides().isEmpty())) {
      throw new IOException(
          "the manual has text conflicts, whose words are unknown; import one from keel-bench generate");
    }
    chapters.removeIf(chapter -> chapter.sections().isEmpty() || chapter.paragraphs().isEmpty());
    if (chapters.isEmpty()) {
      throw new IOException(
          "the manual has no chapter with a section and a para; import one from keel-bench generate");
    }
  }

  private void addNode(ExportedNode node) {
    preorderIndexes.put(node.id(), nodes.size());
    nodes.put(node.id(), node);
    if (node.type().equals("chapter")) {
      chapters.add(new Chapter(node.id(), new ArrayList<>(), new ArrayList<>()));
    } else if (!chapters.isEmpty() && node.state().equals("live")) {
      Chapter chapter = chapters.getLast();
      if (node.type().equals("para")) {
        chapter.paragraphs().add(node.id());
      } else if (node.type().equals("section") && chapter.sections().size() < MAX_SECTION_COUNT) {
        chapter.sections().add(node.id());
      }
    }
  }

  Chapter sampleChapter(RandomGenerator random) {
    return chapters.get(ZipfSampler.sampleRank(random, chapters.size()));
  }

  /** Reads a whole export, passes each node to {@code consumer}, and returns what has changed. */
  Snapshot readSnapshot(
      InputStream export,
      int peer,
      long startMillis,
      long endMillis,
      boolean isSettled,
      Consumer<ExportedNode> consumer)
      throws IOException {
    return readSnapshot(export, peer, startMillis, endMillis, isSettled, node -> node, consumer);
  }

  /** Checks the result of {@code sideReader} for each node of {@code export}. */
  Snapshot readSnapshot(
      InputStream export,
      int peer,
      long startMillis,
      long endMillis,
      boolean isSettled,
      UnaryOperator<ExportedNode> sideReader,
      Consumer<ExportedNode> consumer)
      throws IOException {
    Comparison comparison = new Comparison();
    Consumer<ExportedNode> checker = consumer.andThen(comparison::addNode);
    ExportedNode.readAll(export, node -> checker.accept(sideReader.apply(node)));
    comparison.runValidation(comparison.validator::checkComplete);
    if (comparison.initialCount != nodes.size()) {
      comparison.errors.add(
          "it has %d of the %d initial nodes".formatted(comparison.initialCount, nodes.size()));
    }
    return new Snapshot(
        peer,
        startMillis,
        endMillis,
        isSettled,
        comparison.texts.getResult(),
        comparison.changedNodes,
        comparison.inversions,
        comparison.errors);
  }

  private final class Comparison {
    final ExportValidator validator = new ExportValidator();
    final TextAudit texts = new TextAudit(tokens);
    final Map<String, Snapshot.Node> changedNodes = new HashMap<>();
    final List<String> errors = new ArrayList<>();
    final List<Snapshot.Inversion> inversions = new ArrayList<>();

    /** For each parent, its last visible initial child so far, as in the initial manual. */
    final Map<String, ExportedNode> lastChildren = new HashMap<>();

    int initialCount;

    void addNode(ExportedNode node) {
      runValidation(() -> validator.addNode(node));

      ExportedNode initial = nodes.get(node.id());
      // Such a paragraph is deleted only by a join, so a visible one must show its tokens.
      boolean isJoined =
          initial == null
              && node.type().equals(ParagraphSession.PARAGRAPH_TYPE)
              && node.state().equals("deleted");
      if (!isJoined) {
        texts.addNode(node, initial == null ? "" : initial.text());
      }
      if (initial == null && TableSession.PART_TYPES.contains(node.type())) {
        return; // Table commands type no token, so no export tells which of them it holds.
      }
      boolean wasDeleted = initial != null && !initial.state().equals("live");
      boolean isMoved = initial != null && !Objects.equals(initial.parent(), node.parent());
      if (initial != null) {
        initialCount++;
        if (!node.state().equals("deleted")) {
          compareWithPreviousSibling(String.valueOf(node.parent()), initial);
        }
        if (!texts.keepsInitialText(node, initial.text()) && errors.size() < MAX_ERROR_COUNT) {
          errors.add(
              "node %s has the altered text \"%s\""
                  .formatted(node.id(), tokens.removeTokens(node.text())));
        }
      }
      if (initial == null
          || isMoved
          || wasDeleted
          || !node.state().equals("live")
          || !initial.label().equals(node.label())) {
        List<Tokens.Occurrence> label = tokens.findTokens(node.label());
        changedNodes.put(
            node.id(),
            new Snapshot.Node(
                String.valueOf(node.parent()),
                initial == null,
                isMoved,
                node.state().equals("deleted"),
                wasDeleted,
                label.isEmpty() ? -1 : label.getFirst().token()));
      }
    }

    void compareWithPreviousSibling(String parent, ExportedNode initial) {
      ExportedNode previous = lastChildren.put(parent, initial);
      if (previous != null
          && Objects.equals(previous.parent(), initial.parent())
          && preorderIndexes.getOrDefault(previous.id(), 0)
              > preorderIndexes.getOrDefault(initial.id(), 0)) {
        inversions.add(new Snapshot.Inversion(previous.id(), initial.id()));
      }
    }

    void runValidation(Runnable step) {
      try {
        step.run();
      } catch (IllegalStateException e) {
        if (errors.size() < MAX_ERROR_COUNT) {
          errors.add(String.valueOf(e.getMessage()));
        }
      }
    }
  }
}
