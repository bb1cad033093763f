package keel.benchmarks.core;

import static java.util.Collections.nCopies;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.stream.IntStream;
import keel.core.Conflict;
import keel.core.Id;
import keel.core.Mark;
import keel.core.NodeContent;
import keel.core.Operation;
import keel.core.Position;
import keel.core.document.Document;

/** The extreme shapes of {@link ShapeBenchmark}, and the operations that it repeats on each. */
final class ShapeCases {
  /** The root has the children {@code shape} and two small sections. */
  record Case(NodeContent shape, Function<Author, Operation> generator) {
    NodeContent createRoot() {
      NodeContent section = createNode("section", nCopies(3, PARAGRAPH));
      return createNode("section", List.of(shape, section, section));
    }
  }

  /** The state from which one peer chooses its next operation. */
  static final class Author {
    final Document document;
    final boolean isFirst;
    final SplittableRandom random;
    final Id shape;
    final List<Id> sections;

    /** The children of the shape at the start; for a table, its rows. */
    final List<Id> items;

    /** The parent of {@link #items}. */
    final Id container;

    /** The last node of the shape in document order, at the start. */
    final Id leaf;

    int index;
    Id lastEdit;
    Id lastCreated;
    Id lastPicked;

    Author(Document document, int peer) {
      this.document = document;
      random = new SplittableRandom(peer + 1L);
      isFirst = peer == 0;
      List<Id> children = document.getChildren(document.getRootId());
      shape = children.getFirst();
      sections = List.copyOf(children.subList(1, children.size()));
      boolean hasBody = document.getNode(shape).type().equals("tgroup");
      container = hasBody ? document.getChildren(shape).getLast() : shape;
      items = List.copyOf(document.getChildren(container));
      Id last = shape;
      while (!document.getChildren(last).isEmpty()) {
        last = document.getChildren(last).getLast();
      }
      leaf = last;
      lastEdit = shape;
      lastCreated = shape;
      lastPicked = shape;
    }

    Id pickItem() {
      lastPicked = items.get(random.nextInt(items.size()));
      return lastPicked;
    }

    Id pickCell() {
      List<Id> cells = document.getRestorableChildren(pickItem());
      lastPicked = cells.isEmpty() ? lastPicked : cells.get(random.nextInt(cells.size()));
      return lastPicked;
    }

    Position pickPosition() {
      return new Position.After(items.get(random.nextInt(items.size())));
    }

    int pickOffset(Id node) {
      return random.nextInt(Math.max(1, document.getNode(node).text().length() - 8));
    }

    Id pickSection() {
      return sections.get(index % sections.size());
    }

    Operation replaceText(Id node) {
      return new Operation.Splice(node, pickOffset(node), 3, random.nextInt(100, 1000) + "", null);
    }

    Operation addMark(Id node) {
      int from = pickOffset(node);
      return new Operation.AddMark(node, new Mark(from, from + 4, "b", Map.of()), null);
    }

    Operation undoLastEdit() {
      return new Operation.Undo(lastEdit);
    }
  }

  private static final int ITEM_COUNT = 10_000;
  private static final String SENTENCE = "Tighten the bolts of the flange to 25 Nm. ";
  private static final NodeContent PARAGRAPH = NodeContent.of("para", "", SENTENCE.repeat(5));
  private static final NodeContent ROW =
      createNode("row", nCopies(3, NodeContent.of("entry", "", "M8 bolt, 25 Nm")));

  private final Map<String, Case> cases = new LinkedHashMap<>();

  private ShapeCases() {}

  /** Returns the cases by their names, which have the form {@code shape.operation}. */
  static Map<String, Case> createCases() {
    ShapeCases builder = new ShapeCases();
    builder.addTextCases("paragraph", PARAGRAPH);
    builder.addTextCases("long_text", NodeContent.of("para", "", SENTENCE.repeat(5000)));
    builder.addTextCases("long_sentence", NodeContent.of("para", "", "bolt 25 ".repeat(5000)));
    builder.addTextCases("many_marks", createMarkedParagraph());
    builder.addValueCases("node", PARAGRAPH);
    builder.addListCases("short_list", createNode("section", nCopies(10, PARAGRAPH)), PARAGRAPH);
    NodeContent longList = createNode("section", nCopies(ITEM_COUNT, PARAGRAPH));
    builder.addListCases("long_list", longList, PARAGRAPH);
    builder.addSubtreeCases("long_list", longList);
    builder.addSubtreeCases("section", createNode("section", nCopies(3, PARAGRAPH)));
    NodeContent section = createNode("section", nCopies(100, PARAGRAPH));
    builder.addSubtreeCases("chapter", createNode("section", nCopies(100, section)));
    NodeContent chain = PARAGRAPH;
    for (int depth = 0; depth < 900; depth++) {
      chain = createNode("section", List.of(PARAGRAPH, chain));
    }
    builder.addSubtreeCases("deep_tree", chain);
    builder.addTableCases("table", createNode("table", nCopies(ITEM_COUNT, ROW)));
    builder.addTableCases("cals_table", createCalsTable(nCopies(ITEM_COUNT, ROW)));
    builder.addTableCases("spanned_table", createCalsTable(createSpannedRows()));
    return builder.cases;
  }

  private void addTextCases(String name, NodeContent shape) {
    Function<Author, Operation> replace = a -> a.replaceText(a.shape);
    Function<Author, Operation> split =
        a -> new Operation.SplitText(a.shape, a.pickOffset(a.shape), null);
    Function<Author, Operation> join = a -> new Operation.JoinText(a.lastCreated, a.shape);
    addCase(name + ".type", shape, a -> new Operation.Splice(a.shape, 5 + a.index, 0, "a", null));
    addCase(name + ".replace", shape, replace);
    addCase(name + ".replace_undo", shape, replace, Author::undoLastEdit);
    addCase(name + ".mark", shape, a -> a.addMark(a.shape));
    addCase(name + ".mark_undo", shape, a -> a.addMark(a.shape), Author::undoLastEdit);
    addCase(
        name + ".mark_unmark",
        shape,
        a -> a.addMark(a.shape),
        a -> new Operation.RemoveMark(a.shape, 0, 200, "b", null));
    addCase(name + ".split_join", shape, split, join);
    addCase(name + ".split_join_replace", shape, split, join, replace);
    addCase(name + ".split_undo", shape, split, Author::undoLastEdit);
    addCase(
        name + ".split_type",
        shape,
        a -> new Operation.SplitText(a.lastCreated, 20, null),
        a -> new Operation.Splice(a.lastCreated, 0, 0, "Check the 2 valves. ", null));
  }

  private void addValueCases(String name, NodeContent shape) {
    Function<Author, Operation> relabel =
        a -> new Operation.Relabel(a.shape, "Title " + a.random.nextInt());
    Function<Author, Operation> set =
        a -> new Operation.SetAttribute(a.shape, "torque", "" + a.random.nextInt());
    addCase(name + ".relabel", shape, relabel);
    addCase(name + ".relabel_undo", shape, relabel, Author::undoLastEdit);
    addCase(name + ".set", shape, set);
    addCase(name + ".set_undo", shape, set, Author::undoLastEdit);
    addCase(name + ".set_new", shape, a -> new Operation.SetAttribute(a.shape, "a" + a.index, "1"));
    addCase(name + ".annotate", shape, a -> new Operation.Annotate(a.shape, "Comment " + a.index));
    addCase(name + ".relabel_dismiss", shape, relabel, ShapeCases::dismissConflict);
  }

  private void addListCases(String name, NodeContent shape, NodeContent item) {
    Function<Author, Operation> insert =
        a -> new Operation.Insert(a.container, a.pickPosition(), item);
    Function<Author, Operation> move =
        a -> new Operation.Move(a.pickItem(), a.container, a.pickPosition());
    Function<Author, Operation> delete = a -> new Operation.Delete(a.pickItem());
    addCase(name + ".append", shape, a -> new Operation.Insert(a.container, Position.LAST, item));
    addCase(name + ".prepend", shape, a -> new Operation.Insert(a.container, Position.FIRST, item));
    addCase(name + ".insert", shape, insert);
    addCase(name + ".insert_undo", shape, insert, Author::undoLastEdit);
    addCase(name + ".insert_delete", shape, insert, a -> new Operation.Delete(a.lastCreated));
    addCase(name + ".move", shape, move);
    addCase(name + ".move_undo", shape, move, Author::undoLastEdit);
    addCase(
        name + ".move_last",
        shape,
        a -> new Operation.Move(a.pickItem(), a.container, Position.LAST));
    addCase(name + ".delete_restore", shape, delete, a -> new Operation.Restore(a.lastPicked));
    addAgainstDeletion(name + ".insert", shape, insert);
    addAgainstDeletion(name + ".move", shape, move);
    addAgainstDeletion(name + ".edit", shape, a -> a.replaceText(a.pickCell()));
    addCase(name + ".delete_undo", shape, delete, Author::undoLastEdit);
    if (item.children().isEmpty()) {
      addCase(
          name + ".split_undo",
          shape,
          a -> new Operation.Split(a.shape, a.pickItem(), null),
          Author::undoLastEdit);
      addCase(
          name + ".join",
          shape,
          a -> new Operation.JoinText(a.items.get((a.index + 1) % a.items.size()), a.items.get(0)));
      addCase(
          name + ".join_undo",
          shape,
          a -> new Operation.JoinText(a.items.get(1), a.items.get(0)),
          Author::undoLastEdit);
      addCase(
          name + ".indent_outdent",
          shape,
          a -> new Operation.Move(a.items.get(2), a.items.get(1), Position.LAST),
          a -> new Operation.Move(a.items.get(2), a.shape, new Position.After(a.items.get(1))));
    }
  }

  private void addSubtreeCases(String name, NodeContent shape) {
    Function<Author, Operation> move =
        a -> new Operation.Move(a.shape, a.pickSection(), Position.FIRST);
    Function<Author, Operation> delete = a -> new Operation.Delete(a.shape);
    Function<Author, Operation> restore = a -> new Operation.Restore(a.shape);
    Function<Author, Operation> replace = a -> a.replaceText(a.leaf);
    addCase(name + ".edit_leaf", shape, replace);
    addCase(
        name + ".insert_at_leaf",
        shape,
        a -> new Operation.Insert(a.leaf, Position.LAST, PARAGRAPH));
    addCase(name + ".move_all", shape, move);
    addCase(name + ".move_all_undo", shape, move, Author::undoLastEdit);
    addCase(name + ".delete_all_restore", shape, delete, restore);
    addCase(name + ".delete_all_undo", shape, delete, Author::undoLastEdit);
    addCase(name + ".edit_delete_all_restore", shape, replace, delete, restore);
  }

  private void addTableCases(String name, NodeContent shape) {
    addListCases(name, shape, ROW);
    addCase(name + ".edit_cell", shape, a -> a.replaceText(a.pickCell()));
    addCase(
        name + ".delete_cell_undo",
        shape,
        a -> new Operation.Delete(a.pickCell()),
        Author::undoLastEdit);
  }

  /** The second peer deletes the shape first, and then only relabels another node. */
  private void addAgainstDeletion(
      String name, NodeContent shape, Function<Author, Operation> generator) {
    addCase(
        name + "_in_deleted",
        shape,
        a -> {
          if (a.isFirst) {
            return generator.apply(a);
          }
          return a.index == 0
              ? new Operation.Delete(a.shape)
              : new Operation.Relabel(a.pickSection(), "Title " + a.index);
        });
  }

  /** The operations of {@code generators} take turns. */
  @SafeVarargs
  @SuppressWarnings("varargs")
  private void addCase(String name, NodeContent shape, Function<Author, Operation>... generators) {
    cases.put(name, new Case(shape, a -> generators[a.index % generators.length].apply(a)));
  }

  private static Operation dismissConflict(Author author) {
    List<Conflict> conflicts = author.document.getConflicts(author.shape);
    return conflicts.isEmpty()
        ? new Operation.Relabel(author.shape, "Title " + author.index)
        : new Operation.Dismiss(conflicts.getFirst().id());
  }

  private static NodeContent createMarkedParagraph() {
    List<Mark> marks =
        IntStream.range(0, 2000)
            .map(index -> index * SENTENCE.length())
            .mapToObj(from -> new Mark(from, from + 7, "i", Map.of()))
            .toList();
    return new NodeContent("para", "", SENTENCE.repeat(marks.size()), Map.of(), marks, List.of());
  }

  /** The first cell of every fourth row covers the next row too. */
  private static List<NodeContent> createSpannedRows() {
    List<NodeContent> cells = ROW.children();
    NodeContent span =
        new NodeContent(
            "entry", "", "Flange of a pump", Map.of("morerows", "1"), List.of(), List.of());
    List<NodeContent> rows = new ArrayList<>();
    while (rows.size() < ITEM_COUNT) {
      rows.add(createNode("row", List.of(span, cells.get(1), cells.get(2))));
      rows.addAll(List.of(createNode("row", cells.subList(1, 3)), ROW, ROW));
    }
    return rows;
  }

  private static NodeContent createCalsTable(List<NodeContent> rows) {
    return new NodeContent(
        "tgroup", "", "", Map.of("cols", "3"), List.of(), List.of(createNode("tbody", rows)));
  }

  private static NodeContent createNode(String type, List<NodeContent> children) {
    return new NodeContent(type, "", "", Map.of(), List.of(), children);
  }
}
