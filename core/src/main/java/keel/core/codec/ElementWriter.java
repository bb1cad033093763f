package keel.core.codec;

import it.unimi.dsi.fastutil.Hash;
import it.unimi.dsi.fastutil.objects.Object2IntOpenCustomHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Writes each distinct element once, as a <i>literal</i>, and its repetitions as references, for
 * {@link ElementReader}. Literals are numbered in order. A reference is its signed distance from
 * the index that follows the previous reference.
 */
final class ElementWriter<T> {
  private static final int LITERAL = -1;

  private final EntryEncoder output;
  private final Hash.Strategy<T> equivalence;
  private final List<T> literals = new ArrayList<>();
  private final Object2IntOpenCustomHashMap<T> indexes;
  private int nextIndex;

  ElementWriter(EntryEncoder output, Hash.Strategy<T> equivalence) {
    this.output = output;
    this.equivalence = equivalence;
    indexes = new Object2IntOpenCustomHashMap<>(0, equivalence);
    indexes.defaultReturnValue(LITERAL);
  }

  int getLiteralCount() {
    return literals.size();
  }

  /** Writes 0 and a literal, or 1 plus the zigzag distance of a reference. */
  void writeElement(T element, Consumer<T> literalWriter) {
    int index = findOrAdd(element, nextIndex);
    if (index == LITERAL) {
      output.writeNumber(0);
      literalWriter.accept(element);
    } else {
      output.writeNumber(1 + NodeEncoder.encodeZigzag(index - nextIndex));
      nextIndex = index + 1;
    }
  }

  /**
   * Writes runs, and then 0. A run is twice its length and its literals, or that number plus 1 and
   * the first of consecutive references.
   */
  void writeList(List<T> elements, Consumer<T> literalWriter) {
    int[] references = new int[elements.size()];
    for (int at = 0; at < references.length; at++) {
      boolean followsReference = at > 0 && references[at - 1] != LITERAL;
      references[at] = findOrAdd(elements.get(at), followsReference ? references[at - 1] + 1 : -1);
    }
    for (int start = 0, end; start < references.length; start = end) {
      int first = references[start];
      end = start + 1;
      while (end < references.length
          && references[end] == (first == LITERAL ? LITERAL : first + end - start)) {
        end++;
      }
      if (first == LITERAL) {
        output.writeNumber(2L * (end - start));
        elements.subList(start, end).forEach(literalWriter);
      } else {
        output.writeNumber(2L * (end - start) + 1);
        output.writeSignedNumber(first - nextIndex);
        nextIndex = first + end - start;
      }
    }
    output.writeNumber(0);
  }

  /** A correct {@code expectedIndex} spares the hash. */
  private int findOrAdd(T element, int expectedIndex) {
    if (0 <= expectedIndex
        && expectedIndex < literals.size()
        && equivalence.equals(element, literals.get(expectedIndex))) {
      return expectedIndex;
    }
    int index = indexes.putIfAbsent(element, literals.size());
    if (index == LITERAL) {
      literals.add(element);
    }
    return index;
  }
}
