package keel.core.codec;

import java.util.List;
import keel.core.MalformedDataException;
import keel.core.composition.CharacterRange;
import keel.core.composition.NodeDelta;
import keel.core.state.PackedIds;

/**
 * Reads the steps of a composition in one format, for {@link CompositionDecoder}. Bad input throws
 * {@link MalformedDataException} or {@link IndexOutOfBoundsException}.
 */
abstract class StepDecoder extends EntryDecoder {
  /** Far above the segments of a key and the sites of a context, and it bounds an allocation. */
  static final int MAX_ELEMENT_COUNT = 1 << 22;

  private final List<String> symbols;

  StepDecoder(EncodedComposition composition) {
    symbols = composition.getSymbols();
  }

  /** Returns one of the step codes of {@link CompositionModel}. Its fields are read next. */
  abstract int readStep();

  abstract long readExistingNode();

  abstract NodeDelta.Creation readCreation();

  abstract CharacterRange readInsertedText();

  abstract CharacterRange readRemovedText();

  /** Throws unless the whole input was read. */
  abstract void checkEnd();

  /** Reads a family of the created {@code node}. */
  final long readFamily(long node) {
    long family = readId();
    return family == PackedIds.NONE ? node : family;
  }

  final String getSymbol(long index) {
    return symbols.get(checkNumber(index, symbols.size() - 1));
  }

  static long checkId(long id, int minCounter) {
    return packId(PackedIds.getSiteIndex(id), PackedIds.getCounter(id), minCounter);
  }

  static int checkNumber(long value, int maximum) {
    if (value < 0 || value > maximum) {
      throw createError("has the number " + value + ", expected 0 to " + maximum);
    }
    return (int) value;
  }

  static MalformedDataException createError(String problem) {
    return new MalformedDataException("composition " + problem);
  }
}
