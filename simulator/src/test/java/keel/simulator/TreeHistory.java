package keel.simulator;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import keel.core.EmptyNodeStore;
import keel.core.Id;
import keel.core.NodeContent;
import keel.core.NodeState;
import keel.core.NodeView;
import keel.core.Operation;
import keel.core.Position;
import keel.core.document.Document;
import keel.core.document.PendingEdit;
import keel.simulator.LocalEditChecker.EditEffects;
import org.jspecify.annotations.Nullable;

/**
 * One seeded history of moves, deletions, restores, splits, joins and undos on a few nodes, under
 * the simulator's checkers. It has no disk or network, so no protocol changes its random draws.
 */
final class TreeHistory {
  private static final int PEER_COUNT = 3;
  private static final int MAX_WEIGHT = 9;

  private static final class Author {
    final Document document;
    final List<Id> ownEdits = new ArrayList<>();
    final DiskRecord disk = new DiskRecord();
    SafetyChecker.Observation observation =
        new SafetyChecker.Observation(new BitSet(), new TreeView(List.of(), Map.of()), 0);

    Author(Document document) {
      this.document = document;
    }
  }

  private final SplittableRandom random;
  private final OperationGenerator generator;
  private final Ledger ledger = new Ledger();
  private final SafetyChecker checker = new SafetyChecker(_ -> {}, ledger);
  private final LocalEditChecker localEditChecker = new LocalEditChecker();
  private final List<Author> authors = new ArrayList<>();
  private final List<Runnable> traceSteps = new ArrayList<>();
  private final StringBuilder trace = new StringBuilder();

  /** That of splits and joins, which some histories lack. */
  private final int splitWeight;

  private @Nullable Id latestNode;

  private TreeHistory(long seed) {
    random = new SplittableRandom(seed);
    splitWeight = random.nextInt(3) * 4;
    generator = new OperationGenerator(random);
    for (int index = 0; index < PEER_COUNT; index++) {
      authors.add(new Author(Document.open(EmptyNodeStore.INSTANCE, index + 1, random.split())));
    }
  }

  /** Returns the violation and a trace of the history, or null if every promise held. */
  static @Nullable String findFailure(long seed) {
    TreeHistory history = new TreeHistory(seed);
    try {
      history.runEdits();
      return null;
    } catch (RuntimeException | AssertionError e) {
      history.traceSteps.forEach(Runnable::run);
      return "seed " + seed + ": " + e + history.trace;
    }
  }

  private void runEdits() {
    NodeContent root =
        createSection(createSection(createSection()), createSection(), createSection());
    makeEdit(authors.getFirst(), new Operation.Insert(null, Position.LAST, root));
    authors.forEach(author -> receiveEdits(author, authors.getFirst()));
    for (int count = random.nextInt(6, 20); count > 0; count--) {
      Author author = generator.pickElement(authors);
      if (random.nextBoolean()) {
        receiveEdits(author, generator.pickElement(authors));
      }
      makeEdit(author, createOperation(author));
    }
    for (Author author : authors) {
      authors.forEach(source -> receiveEdits(author, source));
    }
  }

  private static NodeContent createSection(NodeContent... children) {
    return new NodeContent("section", "", "set it", Map.of(), List.of(), List.of(children));
  }

  private Operation createOperation(Author author) {
    TreeView tree = author.observation.tree();
    if (!author.ownEdits.isEmpty() && random.nextInt(4) == 0) {
      return new Operation.Undo(
          random.nextBoolean()
              ? author.ownEdits.getLast()
              : generator.pickElement(author.ownEdits));
    }
    while (true) {
      // Half of the edits name the node that the previous one named or created.
      NodeView node = random.nextBoolean() ? tree.nodesById().get(latestNode) : null;
      node = node == null ? generator.pickElement(tree.nodes()) : node;
      Operation operation = generator.createTreeOperation(author.document, tree, node);
      if (operation != null && random.nextInt(MAX_WEIGHT) < getWeight(operation, node)) {
        latestNode =
            operation instanceof Operation.Move move && random.nextInt(3) == 0
                ? move.parent()
                : node.id();
        return operation;
      }
    }
  }

  private int getWeight(Operation operation, NodeView node) {
    return switch (operation) {
      case Operation.Move _ -> 3;
      case Operation.Delete _ -> node.state() == NodeState.DELETED ? 1 : 6;
      case Operation.Restore _ -> 9;
      case Operation.Insert _ -> 1;
      default -> splitWeight;
    };
  }

  private void makeEdit(Author author, Operation operation) {
    int index = ledger.getEditCount();
    SafetyChecker.Observation before = author.observation;
    traceSteps.add(
        () ->
            trace.append(
                "\n%d: peer %d %.110s".formatted(index, authors.indexOf(author), operation)));
    PendingEdit pending =
        author.document.prepareEdit(
            "", List.of(operation), 1000L * random.nextInt(index + 1, index + 4));
    pending.commit();
    TreeView after = TreeView.read(author.document);
    traceTree(after);
    EditEffects effects =
        localEditChecker.checkEdit(pending.getEdit(), operation, before.tree(), after, ledger);
    ledger.addRecord(
        new EditRecord(
            index,
            pending.getEdit(),
            "key-" + index,
            author.disk,
            before.edits(),
            effects.created(),
            effects.moved(),
            effects.removed(),
            before.tree(),
            operation instanceof Operation.Undo undo ? undo.edit() : null));
    traceSteps.add(() -> trace.append(" by edit ").append(pending.getEdit().getId()));
    if (!effects.created().isEmpty()) {
      latestNode = effects.created().getFirst();
    }
    if (index > 0) {
      author.ownEdits.add(pending.getEdit().getId());
    }
    author.observation = checker.checkState(author.document, after, before.edits(), author.disk);
  }

  private void receiveEdits(Author author, Author source) {
    BitSet missing = Ledger.subtract(source.observation.edits(), author.observation.edits());
    if (missing.isEmpty()) {
      return;
    }
    traceSteps.add(() -> trace.append("\npeer " + authors.indexOf(author) + " gets " + missing));
    author.document.integrate(ledger.listRecords(missing).stream().map(EditRecord::edit).toList());
    TreeView tree = TreeView.read(author.document);
    traceTree(tree);
    author.observation =
        checker.checkState(author.document, tree, author.observation.edits(), author.disk);
  }

  private void traceTree(TreeView tree) {
    traceSteps.add(() -> trace.append("\n    ").append(renderNode(tree, tree.nodes().getFirst())));
  }

  private static String renderNode(TreeView tree, NodeView node) {
    String children =
        tree.nodes().stream()
            .filter(child -> node.id().equals(child.parent()))
            .map(child -> renderNode(tree, child))
            .collect(Collectors.joining(" "));
    return node.id()
        + (node.state() == NodeState.LIVE ? "" : ":" + node.state())
        + (children.isEmpty() ? "" : "(" + children + ")");
  }
}
