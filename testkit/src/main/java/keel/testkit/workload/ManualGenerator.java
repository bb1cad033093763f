package keel.testkit.workload;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.io.OutputStream;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/** Writes a seeded manual of an exact node count as JSON Lines, in constant memory. */
public final class ManualGenerator {
  /** What the first chapter holds in addition to ordinary sections. */
  public enum Shape {
    ORDINARY,
    /** A table of 20,000 rows, or as many as fit in a third of the manual. */
    LONG_TABLE,
    /** Sections nested 200 deep. */
    DEEP_NESTING,
    /** Nothing, but each part has 50 chapters, or about 50,000 nodes. */
    LARGE_PARTS
  }

  private static final int NO_PARENT = -1;
  private static final int MAXIMUM_SECTION_LEVEL = 5;

  private final RandomGenerator random;
  private final TextGenerator text;
  private final JsonGenerator json;
  private final int nodeCount;
  private int nextKey;

  private ManualGenerator(long seed, int nodeCount, JsonGenerator json) {
    random = new SplittableRandom(seed);
    text = new TextGenerator(random);
    this.nodeCount = nodeCount;
    this.json = json;
  }

  /** Writes the manual and closes {@code output}. */
  public static void writeManual(long seed, int nodeCount, Shape shape, OutputStream output)
      throws IOException {
    try (JsonGenerator json = new JsonFactory().createGenerator(output)) {
      json.setRootValueSeparator(null);
      new ManualGenerator(seed, nodeCount, json).writeBook(shape);
    }
  }

  private void writeBook(Shape shape) throws IOException {
    int book = writeNode(NO_PARENT, "book", text.generateTitle(), "");
    int meanChapterSize = Math.clamp(nodeCount / 20, 2, 1000);
    int chaptersPerPart = shape == Shape.LARGE_PARTS ? 50 : 20;
    int part = book;
    for (int chapterIndex = 0; nextKey < nodeCount; chapterIndex++) {
      if (chapterIndex % chaptersPerPart == 0) {
        part = writeNode(book, "part", text.generateTitle(), "");
      }
      int chapter = writeNode(part, "chapter", text.generateTitle(), "");
      if (chapterIndex == 0) {
        writeShape(chapter, shape);
      }
      int size = (int) (meanChapterSize * (0.3 + 0.7 * random.nextExponential()));
      int endKey = Math.min(nodeCount, nextKey + size);
      do {
        writeSection(chapter, 1, endKey);
      } while (nextKey < endKey);
    }
  }

  private void writeShape(int chapter, Shape shape) throws IOException {
    if (shape == Shape.LONG_TABLE) {
      int section = writeNode(chapter, "section", text.generateTitle(), "");
      writeTable(section, Math.min(20_000, nodeCount / 15), 4);
    } else if (shape == Shape.DEEP_NESTING) {
      int parent = chapter;
      for (int level = 0; level < 200; level++) {
        parent = writeNode(parent, "section", text.generateTitle(), "");
        writeNode(parent, "para", "", text.generateParagraph());
      }
    }
  }

  private void writeSection(int parent, int level, int endKey) throws IOException {
    int section = writeNode(parent, "section", text.generateTitle(), "");
    for (int remaining = random.nextInt(3, 14); remaining > 0; remaining--) {
      int kind = random.nextInt(40);
      if (kind == 0) {
        writeTable(section, random.nextInt(3, 12), random.nextInt(2, 7));
      } else if (kind <= 5) {
        writeNode(section, "note", kind <= 2 ? "Warning" : "Note", text.generateParagraph());
      } else {
        writeNode(section, "para", "", text.generateParagraph());
      }
    }
    int subsectionCount = random.nextInt(MAXIMUM_SECTION_LEVEL) >= level ? random.nextInt(5) : 0;
    for (int index = 0; index < subsectionCount && nextKey < endKey; index++) {
      writeSection(section, level + 1, endKey);
    }
  }

  private void writeTable(int section, int rowCount, int columnCount) throws IOException {
    int table = writeNode(section, "table", text.generateTitle(), "");
    for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
      int row = writeNode(table, "row", "", "");
      for (int columnIndex = 0; columnIndex < columnCount; columnIndex++) {
        writeNode(row, "entry", "", text.generateCell());
      }
    }
  }

  /** Returns the node's key. Once the manual is full, writes nothing. */
  private int writeNode(int parent, String type, String label, String content) throws IOException {
    if (nextKey == nodeCount) {
      return NO_PARENT;
    }
    json.writeStartObject();
    json.writeNumberField("key", nextKey);
    if (parent == NO_PARENT) {
      json.writeNullField("parent");
    } else {
      json.writeNumberField("parent", parent);
    }
    json.writeStringField("type", type);
    json.writeStringField("label", label);
    json.writeStringField("text", content);
    json.writeEndObject();
    json.writeRaw('\n');
    return nextKey++;
  }
}
