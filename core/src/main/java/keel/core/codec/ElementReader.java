package keel.core.codec;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import keel.core.MalformedDataException;

/** Reads what {@link ElementWriter} wrote. A reference gives the object of its literal. */
final class ElementReader<T> {
  /** Above the length of any list that an edit writes. */
  private static final int MAX_LIST_LENGTH = 1 << 26;

  private final EntryDecoder input;
  private final List<T> literals = new ArrayList<>();
  private int nextIndex;

  ElementReader(EntryDecoder input) {
    this.input = input;
  }

  int getLiteralCount() {
    return literals.size();
  }

  T readElement(Supplier<T> literalReader) {
    int code = input.readInt(Integer.MAX_VALUE);
    return code == 0
        ? readLiteral(literalReader)
        : listReferenced(EntryDecoder.decodeZigzag(code - 1), 1).getFirst();
  }

  List<T> readList(Supplier<T> literalReader) {
    List<T> elements = new ArrayList<>();
    for (int code; (code = input.readInt(2 * (MAX_LIST_LENGTH - elements.size()) + 1)) != 0; ) {
      if (code % 2 != 0) {
        elements.addAll(listReferenced(input.readSignedNumber(), code / 2));
      } else {
        for (int count = code / 2; count > 0; count--) {
          elements.add(readLiteral(literalReader));
        }
      }
    }
    return elements;
  }

  private T readLiteral(Supplier<T> literalReader) {
    T element = literalReader.get();
    literals.add(element);
    return element;
  }

  private List<T> listReferenced(long distance, int count) {
    long start = nextIndex + distance;
    if (start < 0 || start > literals.size() - count) {
      throw new MalformedDataException(
          "reference to %d elements from index %d of %d".formatted(count, start, literals.size()));
    }
    nextIndex = (int) start + count;
    return literals.subList((int) start, nextIndex);
  }
}
