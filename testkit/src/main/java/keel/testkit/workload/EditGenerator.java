package keel.testkit.workload;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.StringJoiner;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.random.RandomGenerator;
import keel.testkit.workload.ManualModel.Chapter;
import keel.testkit.workload.ManualModel.Node;
import org.jspecify.annotations.Nullable;

/**
 * Generates seeded traffic that is skewed onto a few chapters. Each kind of growth has an inverse
 * (typing and erasing, insert and delete, split and merge, delete and restore), so the visible
 * manual keeps its size over any number of edits. Thread-safe.
 */
public final class EditGenerator {
  /** The kinds of traffic. */
  public enum Mix {
    /** 74% typing, 15% inserts and deletes, 5% moves, 5% relabels, 1% splits and large deletes. */
    USUAL,
    /** As {@link #USUAL}, but typing is one character an edit, with backspaces. */
    KEYSTROKES,
    /** Moves of a few hot sections; about one in five belongs to a forced cycle. */
    MOVE_STORM,
    /** Word replacements all over the manual, as from a search and replace. */
    REPLACEMENTS,
    /** Everyone types in the same paragraph. */
    ONE_PARAGRAPH,
    /** Moves, deletes and restores of whole parts. */
    LARGE_SUBTREES,
    /** Everyone types in the same dozen paragraphs. */
    HOT_PARAGRAPHS,
    /** Moves, deletes and restores of the rows of the first table. */
    TABLE_ROWS,
    /** Everyone overwrites the same values, moves the same nodes and replaces the same tables. */
    OVERWRITES
  }

  private static final int HOT_SECTIONS_PER_CHAPTER = 20;
  private static final int HOT_PARAGRAPH_COUNT = 12;
  private static final int OVERWRITTEN_CHAPTER_COUNT = 30;
  private static final int MAXIMUM_TARGET_DEPTH = 7;

  private final List<Chapter> chapters;
  private final RandomGenerator random;
  private final TextGenerator text;
  private final Map<Integer, User> users = new HashMap<>();
  private final AtomicLong forcedCycleCount = new AtomicLong();
  private long insertCount;
  private long replicatedInsertCount;

  /** What the user of one peer is in the middle of. */
  private static final class User {
    @Nullable Node cursorNode;
    int cursorOffset;
    int pendingBackspaceCount;
    String pendingKeys = "";
    @Nullable String pendingMerge;
    @Nullable String pendingRestore;

    /** By original table, the id of this user's latest replacement. */
    final Map<Node, String> replacedTables = new HashMap<>();
  }

  public EditGenerator(ManualModel model, long seed) {
    chapters = model.chapters;
    random = new SplittableRandom(seed);
    text = new TextGenerator(random);
  }

  /** Returns the next edit for one of {@code peers}, or the simultaneous moves of a cycle. */
  public synchronized List<PlannedEdit> generateEdits(Mix mix, List<Integer> peers) {
    if (mix == Mix.MOVE_STORM && peers.size() > 1 && random.nextInt(10) == 0) {
      List<PlannedEdit> cycle = generateCycle(peers);
      if (!cycle.isEmpty()) {
        return cycle;
      }
    }
    int peer = pickElement(peers);
    User user = users.computeIfAbsent(peer, _ -> new User());
    PlannedEdit edit = null;
    while (edit == null) {
      Chapter chapter = pickChapter();
      edit =
          switch (mix) {
            case USUAL, KEYSTROKES -> generateUsualEdit(mix, peer, user, chapter);
            case MOVE_STORM -> moveSection(peer, pickHotSection(chapter), pickHotParent(chapter));
            case REPLACEMENTS -> replaceWord(peer, pickElement(pickElement(chapters).blocks));
            case ONE_PARAGRAPH -> typeText(peer, user, chapters.getFirst().blocks.getLast());
            case LARGE_SUBTREES -> editPart(peer, user, chapter);
            case HOT_PARAGRAPHS -> typeText(peer, user, pickHotParagraph());
            case TABLE_ROWS -> editRow(peer, user);
            case OVERWRITES -> overwriteNode(peer, user);
          };
    }
    return List.of(edit);
  }

  /** Returns the content of a chapter for an insert. The model does not learn of it. */
  public synchronized String generateChapter(int sectionCount, int paragraphCount) {
    StringJoiner sections = new StringJoiner(",");
    for (int section = 0; section < sectionCount; section++) {
      StringJoiner paragraphs = new StringJoiner(",");
      for (int paragraph = 0; paragraph < paragraphCount; paragraph++) {
        paragraphs.add(Operations.formatContent("para", "", text.generateParagraph(), ""));
      }
      sections.add(
          Operations.formatContent("section", text.generateTitle(), "", paragraphs.toString()));
    }
    return Operations.formatContent("chapter", text.generateTitle(), "", sections.toString());
  }

  /** Returns the id of a section, with the skew of the edits. */
  public synchronized String pickSectionId() {
    return pickElement(pickChapter().sections).id;
  }

  /** Returns the number of acknowledged inserts, for {@link #setReplicatedInsertCount}. */
  public synchronized long getInsertCount() {
    return insertCount;
  }

  /**
   * Lets every peer edit the first {@code count} inserted nodes; until then only the author does.
   */
  public synchronized void setReplicatedInsertCount(long count) {
    replicatedInsertCount = count;
  }

  /** Returns the number of cycles of which every move was acknowledged by a different peer. */
  public long getForcedCycleCount() {
    return forcedCycleCount.get();
  }

  // The methods below return null if the sampled nodes do not suit the edit.

  private @Nullable PlannedEdit generateUsualEdit(Mix mix, int peer, User user, Chapter chapter) {
    int sample = random.nextInt(1000);
    Node section = pickElement(chapter.sections);
    int blockIndex = random.nextInt(chapter.blocks.size());
    Node block = chapter.blocks.get(blockIndex);
    if (!isKnownTo(peer, block)) {
      return null;
    } else if (sample < 740) {
      boolean continues = user.cursorNode != null && random.nextInt(5) > 0;
      Node target = continues && user.cursorNode != null ? user.cursorNode : block;
      return mix == Mix.KEYSTROKES ? typeKey(peer, user, target) : typeText(peer, user, target);
    } else if (sample < 890) {
      boolean inserts = chapter.blocks.size() < 4 || random.nextInt(-8, 8) >= chapter.blockSurplus;
      return inserts ? insertBlock(peer, chapter, block) : deleteBlock(peer, chapter, blockIndex);
    } else if (sample < 915) {
      return moveNode(peer, block, block.isRow && block.parent != null ? block.parent : section);
    } else if (sample < 940) {
      return moveSection(peer, section, pickHotParent(chapter));
    } else if (sample < 990) {
      return new PlannedEdit(peer, Operations.formatRelabel(section.id, text.generateTitle()));
    } else if (sample < 998) {
      return splitOrMerge(peer, user, section);
    }
    return deleteOrRestore(peer, user, section);
  }

  private PlannedEdit typeText(int peer, User user, Node block) {
    planWord(user, block);
    return sendKeys(peer, user, block, user.pendingBackspaceCount, user.pendingKeys.length());
  }

  /** Types the next key of the user's current word, or else the first of one in {@code block}. */
  private PlannedEdit typeKey(int peer, User user, Node block) {
    if (user.pendingBackspaceCount == 0 && user.pendingKeys.isEmpty()) {
      planWord(user, block);
    }
    int deleteCount = Math.min(1, user.pendingBackspaceCount);
    return sendKeys(
        peer, user, Objects.requireNonNull(user.cursorNode), deleteCount, 1 - deleteCount);
  }

  /** Puts the user's cursor in {@code block}, and chooses what to erase and type there. */
  private void planWord(User user, Node block) {
    Node node = getTextNode(block);
    // The last quarter is a margin for deletes that the model has and this peer's text has not.
    int limit = Math.min(node.length, node.initialLength) * 3 / 4;
    if (!block.equals(user.cursorNode) || user.cursorOffset > limit) {
      user.cursorNode = block;
      user.cursorOffset = random.nextInt(limit + 1);
    }
    int deleteCount = 0;
    if (random.nextInt(node.initialLength / 4 + 1) < node.length - node.initialLength) {
      deleteCount = Math.min(user.cursorOffset, random.nextInt(4, 24));
    }
    user.pendingBackspaceCount = deleteCount;
    user.pendingKeys = deleteCount > 0 && random.nextInt(3) > 0 ? "" : " " + text.generateWord();
  }

  private PlannedEdit sendKeys(int peer, User user, Node block, int deleteCount, int keyCount) {
    Node node = getTextNode(block);
    String insert = user.pendingKeys.substring(0, keyCount);
    user.pendingKeys = user.pendingKeys.substring(keyCount);
    user.pendingBackspaceCount -= deleteCount;
    int offset = user.cursorOffset - deleteCount;
    user.cursorOffset = offset + insert.length();
    node.length += insert.length() - deleteCount;
    return new PlannedEdit(peer, Operations.formatText(node.id, offset, deleteCount, insert));
  }

  private @Nullable PlannedEdit replaceWord(int peer, Node block) {
    if (!isKnownTo(peer, block)) {
      return null;
    }
    Node node = getTextNode(block);
    String word = text.generateWord();
    int deleteCount = Math.min(word.length(), node.length / 2);
    node.length += word.length() - deleteCount;
    int offset = random.nextInt(Math.min(node.length, node.initialLength) / 4 + 1);
    return new PlannedEdit(peer, Operations.formatText(node.id, offset, deleteCount, word));
  }

  /** Inserts a paragraph, or a table row, after {@code sibling}. */
  private @Nullable PlannedEdit insertBlock(int peer, Chapter chapter, Node sibling) {
    Node parent = sibling.parent;
    if (parent == null) {
      return null;
    }
    List<String> texts = new ArrayList<>(List.of(sibling.isRow ? "" : text.generateParagraph()));
    StringJoiner cells = new StringJoiner(",");
    for (int index = 0; index < sibling.children.size(); index++) {
      texts.add(text.generateCell());
      cells.add(Operations.formatContent("entry", "", texts.getLast(), ""));
    }
    String type = sibling.isRow ? "row" : "para";
    String content = Operations.formatContent(type, "", texts.getFirst(), cells.toString());
    chapter.blockSurplus++;
    return new PlannedEdit(
        peer,
        Operations.formatInsert(parent.id, sibling.id, content),
        created -> {
          synchronized (this) {
            Node block = new Node(created.getFirst(), sibling.isRow, texts.getFirst().length());
            for (int index = 1; index < created.size(); index++) {
              new Node(created.get(index), false, texts.get(index).length()).attach(block, index);
            }
            block.authorPeer = peer;
            block.insertSequence = ++insertCount;
            block.attach(parent, parent.children.indexOf(sibling) + 1);
            chapter.blocks.add(block);
          }
        });
  }

  private PlannedEdit deleteBlock(int peer, Chapter chapter, int blockIndex) {
    Node block = chapter.blocks.set(blockIndex, chapter.blocks.getLast());
    chapter.blocks.removeLast();
    chapter.blockSurplus--;
    block.detach();
    return new PlannedEdit(peer, Operations.formatDelete(block.id));
  }

  private @Nullable PlannedEdit moveSection(int peer, Node section, Node parent) {
    boolean deepens = parent.getDepth() >= Math.max(MAXIMUM_TARGET_DEPTH, section.getDepth());
    return deepens || parent.isInside(section) ? null : moveNode(peer, section, parent);
  }

  private PlannedEdit moveNode(int peer, Node node, Node parent) {
    node.detach();
    int index = random.nextInt(parent.children.size() + 1);
    while (index > 0 && !isKnownTo(peer, parent.children.get(index - 1))) {
      index--;
    }
    String after = index == 0 ? null : parent.children.get(index - 1).id;
    node.attach(parent, index);
    return new PlannedEdit(peer, Operations.formatMove(node.id, parent.id, after));
  }

  /** Moves each of two or three unrelated sections under the next one, each on another peer. */
  private List<PlannedEdit> generateCycle(List<Integer> peers) {
    int length = Math.min(peers.size(), random.nextInt(2, 4));
    Chapter chapter = pickChapter();
    List<Node> sections = new ArrayList<>();
    for (int attempt = 0; attempt < 20 && sections.size() < length; attempt++) {
      Node section = pickHotSection(chapter);
      if (sections.stream()
          .noneMatch(other -> other.isInside(section) || section.isInside(other))) {
        sections.add(section);
      }
    }
    if (sections.size() < length) {
      return List.of();
    }
    AtomicInteger pendingCount = new AtomicInteger(length);
    List<PlannedEdit> moves = new ArrayList<>();
    int firstPeerIndex = random.nextInt(peers.size());
    for (int index = 0; index < length; index++) {
      Node section = sections.get(index);
      Node parent = sections.get((index + 1) % length);
      if (index + 1 < length) {
        section.detach();
        section.attach(parent, 0);
      }
      // Evenly spaced indexes put the authors on different sides of an even split.
      int peer = peers.get((firstPeerIndex + index * peers.size() / length) % peers.size());
      moves.add(
          new PlannedEdit(
              peer,
              Operations.formatMove(section.id, parent.id, null),
              created -> {
                if (pendingCount.decrementAndGet() == 0) {
                  forcedCycleCount.incrementAndGet();
                }
              }));
    }
    return moves;
  }

  /** Splits off the last child of a section; this user's next call merges it back. */
  private @Nullable PlannedEdit splitOrMerge(int peer, User user, Node section) {
    String merge = user.pendingMerge;
    if (merge != null) {
      user.pendingMerge = null;
      return new PlannedEdit(peer, merge);
    }
    int childCount = section.children.size();
    if (childCount < 2 || !isKnownTo(peer, section.children.getLast())) {
      return null;
    }
    Node at = section.children.getLast();
    return new PlannedEdit(
        peer,
        Operations.formatSplit(section.id, at.id),
        created -> {
          synchronized (this) {
            String moveBack = Operations.formatMove(at.id, section.id, null);
            user.pendingMerge = moveBack + "," + Operations.formatDelete(created.getFirst());
          }
        });
  }

  private PlannedEdit deleteOrRestore(int peer, User user, Node node) {
    String restore = user.pendingRestore;
    user.pendingRestore = restore == null ? Operations.formatRestore(node.id) : null;
    return new PlannedEdit(peer, restore == null ? Operations.formatDelete(node.id) : restore);
  }

  private @Nullable PlannedEdit editPart(int peer, User user, Chapter chapter) {
    Node part = chapter.node.parent;
    if (part == null || part.parent == null) {
      return deleteOrRestore(peer, user, chapter.node);
    }
    return user.pendingRestore != null || random.nextInt(4) == 0
        ? deleteOrRestore(peer, user, part)
        : moveNode(peer, part, part.parent);
  }

  private PlannedEdit editRow(int peer, User user) {
    Node table =
        chapters.stream()
            .flatMap(chapter -> chapter.tables.stream())
            .findFirst()
            .orElseThrow(() -> new IllegalStateException("mix TABLE_ROWS needs a table"));
    Node row = pickElement(table.children);
    return user.pendingRestore != null || random.nextInt(4) == 0
        ? deleteOrRestore(peer, user, row)
        : moveNode(peer, row, table);
  }

  private @Nullable PlannedEdit overwriteNode(int peer, User user) {
    Chapter chapter =
        chapters.get(random.nextInt(Math.min(OVERWRITTEN_CHAPTER_COUNT, chapters.size())));
    Node section = pickHotSection(chapter);
    Node block = pickElement(chapter.blocks);
    int sample = random.nextInt(100);
    if (sample < 40) {
      String value = String.format(Locale.ROOT, "%03d ", random.nextInt(1000));
      Node node = getTextNode(block);
      int deleteCount = Math.min(value.length(), node.initialLength);
      return new PlannedEdit(peer, Operations.formatText(node.id, 0, deleteCount, value));
    } else if (sample < 55) {
      String value = Integer.toString(random.nextInt(1000));
      return new PlannedEdit(peer, Operations.formatSetAttribute(block.id, "torque", value));
    } else if (sample < 65) {
      return new PlannedEdit(peer, Operations.formatRelabel(section.id, text.generateTitle()));
    } else if (sample < 85) {
      return moveNode(peer, block, block.isRow && block.parent != null ? block.parent : section);
    } else if (sample < 95) {
      return moveSection(
          peer, section, random.nextBoolean() ? chapter.node : pickHotSection(chapter));
    }
    return chapter.tables.isEmpty() ? null : replaceTable(peer, user, pickElement(chapter.tables));
  }

  /** Deletes {@code table}, or this user's replacement of it, and inserts one of the same size. */
  private PlannedEdit replaceTable(int peer, User user, Node table) {
    StringJoiner rows = new StringJoiner(",");
    for (Node row : table.children) {
      StringJoiner cells = new StringJoiner(",");
      row.children.forEach(
          _ -> cells.add(Operations.formatContent("entry", "", text.generateCell(), "")));
      rows.add(Operations.formatContent("row", "", "", cells.toString()));
    }
    String content = Operations.formatContent("table", text.generateTitle(), "", rows.toString());
    return new PlannedEdit(
        peer,
        Operations.formatDelete(user.replacedTables.getOrDefault(table, table.id))
            + ","
            + Operations.formatAppend(Objects.requireNonNull(table.parent).id, content),
        created -> {
          synchronized (this) {
            user.replacedTables.put(table, created.getFirst());
          }
        });
  }

  private Node pickHotParagraph() {
    List<Node> blocks = chapters.getFirst().blocks;
    return blocks.get(
        blocks.size() - 1 - random.nextInt(Math.min(HOT_PARAGRAPH_COUNT, blocks.size())));
  }

  private boolean isKnownTo(int peer, Node node) {
    return node.insertSequence <= replicatedInsertCount || node.authorPeer == peer;
  }

  private Node getTextNode(Node block) {
    return block.isRow && !block.children.isEmpty() ? block.children.getFirst() : block;
  }

  private Chapter pickChapter() {
    return chapters.get(ZipfSampler.sampleRank(random, chapters.size()));
  }

  private Node pickHotSection(Chapter chapter) {
    int count = Math.min(HOT_SECTIONS_PER_CHAPTER, chapter.sections.size());
    return chapter.sections.get(random.nextInt(count) * (chapter.sections.size() / count));
  }

  private Node pickHotParent(Chapter source) {
    Chapter chapter = random.nextInt(5) == 0 ? pickChapter() : source;
    return random.nextInt(4) == 0 ? chapter.node : pickHotSection(chapter);
  }

  private <T> T pickElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }
}
