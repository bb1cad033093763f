package keel.formats.site;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import keel.formats.xml.XmlHandler;
import keel.formats.xml.XmlNode;
import org.jspecify.annotations.Nullable;

/**
 * Divides a long table or run of blocks into elements of the class {@code chunk}, which a browser
 * lays out only near the viewport. A chunk of a table is a table with the same heading rows, and
 * divides no merged cell.
 */
final class ChunkWriter implements XmlHandler {
  private static final int CHUNK_ELEMENT_COUNT = 1000;

  private static final class OpenElement {
    final XmlNode tag;

    /** The value of {@link #elementCount} at the start of the element, or of its latest chunk. */
    int chunkStart;

    boolean hasOpenChunk;

    /** Of a table: copies of its heading rows. */
    final List<XmlNode> headings = new ArrayList<>();

    /** Of a table: how many rows, the current one included, its cells still cover. */
    int coveredRowCount;

    /** In a heading row: the children of the copy of this element. */
    @Nullable List<XmlNode> copiedChildren;

    OpenElement(XmlNode tag, int chunkStart) {
      this.tag = tag;
      this.chunkStart = chunkStart;
    }
  }

  private final XmlHandler output;
  private final Deque<OpenElement> openElements = new ArrayDeque<>();
  private final Deque<OpenElement> openTables = new ArrayDeque<>();
  private int elementCount;

  ChunkWriter(XmlHandler output) {
    this.output = output;
    openElements.push(new OpenElement(new XmlNode("body", Map.of()), 0));
  }

  @Override
  public void startElement(XmlNode element) throws IOException {
    OpenElement parent = openElements.getFirst();
    OpenElement opened = new OpenElement(element, ++elementCount);
    OpenElement table = openTables.peek();
    boolean isHeading =
        element.name.equals("thead")
            || (element.name.equals("tr")
                && element.attributes.getOrDefault("class", "").endsWith("heading"));
    if (parent.copiedChildren != null) {
      opened.copiedChildren = addCopy(element, parent.copiedChildren);
    } else if (table == null) {
      if (element.name.matches("div|section")
          && parent.tag.name.matches("div|section")
          && isFull(parent)) {
        startChunk(parent);
      }
    } else if (isHeading) {
      opened.copiedChildren = addCopy(element, table.headings);
    } else if (element.name.equals("tr")) {
      if (--table.coveredRowCount <= 0 && isFull(table)) {
        startTableChunk(table, parent);
      }
    } else if (element.attributes.getOrDefault("rowspan", "").matches("[0-9]{1,9}")) {
      table.coveredRowCount =
          Math.max(table.coveredRowCount, Integer.parseInt(element.attributes.get("rowspan")));
    }
    openElements.push(opened);
    if (element.name.equals("table")) {
      openTables.push(opened);
    }
    output.startElement(element);
  }

  @Override
  public void endElement() throws IOException {
    OpenElement element = openElements.pop();
    if (element.tag.name.equals("table")) {
      openTables.pop();
    }
    output.endElement();
    if (element.hasOpenChunk) {
      output.endElement();
    }
  }

  @Override
  public void addLeaf(XmlNode leaf) throws IOException {
    List<XmlNode> copies = openElements.getFirst().copiedChildren;
    if (copies != null) {
      copies.add(leaf);
    }
    output.addLeaf(leaf);
  }

  private boolean isFull(OpenElement element) {
    return elementCount - element.chunkStart > CHUNK_ELEMENT_COUNT;
  }

  private void startChunk(OpenElement container) throws IOException {
    if (container.hasOpenChunk) {
      output.endElement();
    }
    output.startElement(new XmlNode("div", Map.of("class", "chunk")));
    container.hasOpenChunk = true;
    container.chunkStart = elementCount;
  }

  /** {@code rowParent} is {@code table} or a row group of it. */
  private void startTableChunk(OpenElement table, OpenElement rowParent) throws IOException {
    boolean isInGroup = !rowParent.equals(table);
    if (isInGroup) {
      output.endElement();
    }
    output.endElement();
    startChunk(table);
    output.startElement(table.tag);
    output.addTrees(table.headings);
    if (isInGroup) {
      output.startElement(copyTag(rowParent.tag));
    }
  }

  /** Returns the mutable children of the copy. */
  private static List<XmlNode> addCopy(XmlNode element, List<XmlNode> siblings) {
    List<XmlNode> children = new ArrayList<>();
    siblings.add(copyTag(element));
    siblings.getLast().setChildren(children);
    return children;
  }

  private static XmlNode copyTag(XmlNode element) {
    XmlNode copy = new XmlNode(element.name, element.attributes);
    copy.setAttribute("id", null);
    return copy;
  }
}
