package keel.formats.word;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import keel.formats.word.Numbering.Marker;
import keel.formats.xml.XmlNode;

/**
 * Nests the flat paragraphs of Word. Items with consecutive numbers form one list, whatever stands
 * between them, so that the numbers stay consecutive when the list is edited. An item holds only
 * what is indented under it, because its condition, move or deletion affects all its content.
 */
final class ListBuilder {
  private static final int MAX_DEPTH = 18;

  private final List<Block> blocks;
  private final ListNumbers numbers;

  /** For each item, the index of the next one that shares its counters, or the number of blocks. */
  private final int[] nextIndexes;

  private ListBuilder(List<Block> blocks, ListNumbers numbers) {
    this.blocks = blocks;
    this.numbers = numbers;
    nextIndexes = new int[blocks.size()];
    Map<String, Integer> indexesByList = new HashMap<>();
    for (int index = blocks.size() - 1; index >= 0; index--) {
      if (isItem(index)) {
        nextIndexes[index] =
            Objects.requireNonNullElse(
                indexesByList.put(getMarker(index).listId(), index), blocks.size());
      }
    }
  }

  static List<XmlNode> nestLists(List<Block> blocks, ListNumbers numbers) {
    return new ListBuilder(blocks, numbers).nestRange(0, blocks.size(), 0);
  }

  private List<XmlNode> nestRange(int start, int end, int depth) {
    List<XmlNode> nodes = new ArrayList<>();
    for (int index = start; index < end; ) {
      if (isItem(index)) {
        XmlNode list =
            Block.createElement(
                getMarker(index).isBullet() ? "itemizedlist" : "orderedlist", List.of());
        nodes.add(list);
        index = addItems(list, index, end, depth);
      } else {
        nodes.add(blocks.get(index++).node());
      }
    }
    return nodes;
  }

  /** Adds the item at {@code start} and its siblings, and returns the index after the list. */
  private int addItems(XmlNode list, int start, int end, int depth) {
    for (int index = start; ; ) {
      Marker marker = getMarker(index);
      XmlNode item = blocks.get(index).node();
      list.getChildren().add(item);
      numbers.addItem(item, marker);
      if (depth == MAX_DEPTH) {
        return index + 1;
      }
      int contentEnd = findIndentedEnd(index, index + 1, end);
      int next = nextIndexes[index];
      for (; next < end && getMarker(next).level() > marker.level(); next = nextIndexes[next]) {
        if (next >= contentEnd && (!marker.isBullet() || next == contentEnd)) {
          contentEnd = findIndentedEnd(index, next + 1, end);
        }
      }
      if (marker.isBullet()) {
        next = contentEnd;
      }
      boolean hasSibling = next < end && isItem(next) && isSibling(index, next);
      item.getChildren().addAll(nestRange(index + 1, contentEnd, depth + 1));
      if (!hasSibling) {
        return contentEnd;
      }
      list.getChildren().addAll(nestRange(contentEnd, next, depth + 1));
      index = next;
    }
  }

  /**
   * Returns the end of the blocks from {@code start} that are indented under the item. It excludes
   * trailing warnings, which apply to the next step.
   */
  private int findIndentedEnd(int itemIndex, int start, int end) {
    int indent = blocks.get(itemIndex).indent();
    int indentedEnd = start;
    for (int index = start; index < end; index++) {
      Block block = blocks.get(index);
      boolean isIndented =
          isItem(index)
              ? block.indent() > indent
                  && !getMarker(index).listId().equals(getMarker(itemIndex).listId())
              : indent > 0 && block.indent() >= indent;
      if (!isIndented) {
        break;
      }
      if (block.kind() != Block.Kind.ADMONITION) {
        indentedEnd = index + 1;
      }
    }
    return indentedEnd;
  }

  private boolean isSibling(int index, int nextIndex) {
    Marker marker = getMarker(index);
    Marker next = getMarker(nextIndex);
    return next.level() == marker.level()
        && next.numeration().equals(marker.numeration())
        && (marker.isBullet() || next.ordinal() == marker.ordinal() + 1);
  }

  private boolean isItem(int index) {
    return blocks.get(index).kind() == Block.Kind.ITEM;
  }

  private Marker getMarker(int index) {
    return Objects.requireNonNull(blocks.get(index).marker());
  }
}
