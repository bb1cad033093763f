package keel.testkit.workload;

import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * The traffic generator's estimate of the manual. It applies edits in the order generated, so it
 * drifts from the peers wherever they resolve a conflict; a peer then rejects a few edits, as it
 * would those of a user with a stale view. Not thread-safe.
 */
public final class ManualModel {
  /** Chapters by descending popularity. */
  final List<Chapter> chapters = new ArrayList<>();

  /** The nodes that began in one chapter. A move does not change these lists. */
  static final class Chapter {
    final Node node;
    final List<Node> sections = new ArrayList<>();

    /** Paragraphs, notes and table rows: the units that are inserted, moved and deleted. */
    final List<Node> blocks = new ArrayList<>();

    final List<Node> tables = new ArrayList<>();

    /** Inserts minus deletes; the generator steers it toward zero. */
    int blockSurplus;

    Chapter(Node node) {
      this.node = node;
    }
  }

  static final class Node {
    final String id;
    final boolean isRow;
    final List<Node> children = new ArrayList<>(0);
    final int initialLength;
    int length;
    @Nullable Node parent;

    /** The peer that inserted the node, and its position among all inserts; 0 if imported. */
    int authorPeer;

    long insertSequence;

    Node(String id, boolean isRow, int length) {
      this.id = id;
      this.isRow = isRow;
      this.length = length;
      initialLength = length;
    }

    void detach() {
      if (parent != null) {
        parent.children.remove(this);
        parent = null;
      }
    }

    void attach(Node newParent, int index) {
      newParent.children.add(Math.min(index, newParent.children.size()), this);
      parent = newParent;
    }

    boolean isInside(Node ancestor) {
      return equals(ancestor) || (parent != null && parent.isInside(ancestor));
    }

    int getDepth() {
      return parent == null ? 0 : parent.getDepth() + 1;
    }
  }

  /** Reads the export of a manual; see the other constructor. */
  public ManualModel(InputStream export, long seed) throws IOException {
    this(readNodes(export), seed);
  }

  /**
   * Takes the nodes of a manual that has chapters, sections and paragraphs. The first chapter,
   * which holds any special shape, is the most popular; {@code seed} ranks the others.
   */
  public ManualModel(List<ExportedNode> nodes, long seed) throws IOException {
    Deque<Node> ancestors = new ArrayDeque<>();
    nodes.stream()
        .filter(line -> !line.state().equals("deleted"))
        .forEach(line -> addNode(line, ancestors));
    chapters.removeIf(chapter -> chapter.sections.isEmpty() || chapter.blocks.isEmpty());
    if (chapters.isEmpty()) {
      throw new IOException("the manual has no node of type chapter with sections and paragraphs");
    }
    Collections.shuffle(chapters.subList(1, chapters.size()), new SplittableRandom(seed));
  }

  private static List<ExportedNode> readNodes(InputStream export) throws IOException {
    List<ExportedNode> nodes = new ArrayList<>();
    ExportedNode.readAll(export, nodes::add);
    return nodes;
  }

  private void addNode(ExportedNode line, Deque<Node> ancestors) {
    while (!ancestors.isEmpty() && !ancestors.element().id.equals(line.parent())) {
      ancestors.pop();
    }
    Node node = new Node(line.id(), line.type().equals("row"), line.text().length());
    if (!ancestors.isEmpty()) {
      node.attach(ancestors.element(), Integer.MAX_VALUE);
    }
    ancestors.push(node);
    if (line.type().equals("chapter")) {
      chapters.add(new Chapter(node));
    } else if (!chapters.isEmpty()) {
      switch (line.type()) {
        case "section" -> chapters.getLast().sections.add(node);
        case "para", "note", "row" -> chapters.getLast().blocks.add(node);
        case "table" -> chapters.getLast().tables.add(node);
        default -> {}
      }
    }
  }
}
