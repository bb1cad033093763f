package keel.core.codec;

import java.nio.charset.StandardCharsets;
import java.util.Iterator;
import java.util.List;
import keel.core.Edit;
import keel.core.composition.CharacterRange;
import keel.core.composition.CounterRange;
import keel.core.composition.NodeDelta;
import keel.core.legacy.FormatFourFields;
import keel.core.state.Entry;
import keel.core.state.OrderKeys;
import keel.core.state.PackedIds;

/**
 * Reads the steps of a composition of formats 2 to 4, which data directories and exchange files
 * still hold. The header is followed by the {@link FormatFourFields}, a {@link TokenDictionary},
 * and its four columns.
 */
final class FormatFourStepDecoder extends StepDecoder {
  static final int COLUMN_COUNT = 7;

  /** The string is the next one of the text columns. */
  private static final int LONG_STRING = 0;

  private static final int EMPTY_STRING = 1;

  /** From this code on: the only character of the string. */
  private static final int FIRST_CHARACTER = 2;

  private final FormatFourFields fields;
  private final Column strings;
  private boolean isNodeCreated;

  FormatFourStepDecoder(EncodedComposition composition, List<CounterRange> ranges) {
    super(composition);
    List<byte[]> columns = composition.getColumns();
    fields = new FormatFourFields(columns.get(EncodedComposition.STEP_COLUMN), ranges);
    strings = decodeStrings(columns.listIterator(EncodedComposition.TEXT_COLUMN));
  }

  private static Column decodeStrings(Iterator<byte[]> remaining) {
    TokenDictionary dictionary = TokenDictionary.fromList(remaining.next());
    ColumnSet columns = new ColumnSet();
    columns.startDecoding(
        allocator -> {
          byte[] column = remaining.next();
          System.arraycopy(column, 0, allocator.apply(column.length), 0, column.length);
        });
    Column strings = columns.strings;
    dictionary.decodeText(new TokenDictionary.Columns(columns), strings);
    if (strings.limit > 0 && strings.bytes[strings.limit - 1] != TokenScanner.TERMINATOR) {
      throw createError("has an unterminated string");
    }
    return strings;
  }

  @Override
  int readStep() {
    return fields.readStep(isNodeCreated);
  }

  @Override
  long readExistingNode() {
    isNodeCreated = false;
    return checkId(fields.readNode(/* isCreated= */ false), 1);
  }

  @Override
  NodeDelta.Creation readCreation() {
    isNodeCreated = true;
    long node = fields.readNode(/* isCreated= */ true);
    String type = readSymbol();
    return new NodeDelta.Creation(
        Entry.Placement.createInitial(node, readId(), readKey()),
        type,
        readFamily(node),
        readFamily(node),
        readContent());
  }

  @Override
  CharacterRange readInsertedText() {
    return CharacterRange.ofText(readKey(), readContent(), readId());
  }

  @Override
  CharacterRange readRemovedText() {
    int[] segment = new int[OrderKeys.SEGMENT_LENGTH];
    readSegment(segment, 0);
    return CharacterRange.ofIds(segment[1], segment[2], readInt(Edit.MAX_COUNTER), readId());
  }

  @Override
  void checkEnd() {
    if (fields.hasRemaining() || strings.position < strings.limit) {
      throw createError("has data after its last block");
    }
  }

  @Override
  int readInt(int maximum) {
    return checkNumber(fields.readNumber(), maximum);
  }

  @Override
  int readCount() {
    return readInt((int) Math.min(MAX_ELEMENT_COUNT, fields.getMaxRemainingCount()));
  }

  @Override
  long readSignedNumber() {
    return decodeZigzag(fields.readNumber());
  }

  @Override
  long readLong() {
    return fields.readLong();
  }

  @Override
  long readId(int minCounter) {
    long id = fields.readId();
    return id == PackedIds.NONE ? id : checkId(id, minCounter);
  }

  @Override
  void readSegment(int[] key, int at) {
    long tag = fields.readSegmentTag();
    KeySegments.setSegment(key, at, tag, fields.readSegmentValue(KeySegments.isInitial(tag)));
  }

  @Override
  long readTimestamp(long id) {
    return fields.readTimestamp(id);
  }

  @Override
  String readSymbol() {
    return getSymbol(fields.readSymbolIndex());
  }

  @Override
  String readContent() {
    int code = checkNumber(fields.readContentCode(), FIRST_CHARACTER + Character.MAX_VALUE);
    return switch (code) {
      case LONG_STRING -> readLongString();
      case EMPTY_STRING -> "";
      default -> String.valueOf((char) (code - FIRST_CHARACTER));
    };
  }

  private String readLongString() {
    if (strings.position >= strings.limit) {
      throw createError("has fewer strings than its steps name");
    }
    int byteCount = strings.measureUntil(TokenScanner.TERMINATOR);
    String string = new String(strings.bytes, strings.position, byteCount, StandardCharsets.UTF_8);
    strings.position += byteCount + 1;
    return string;
  }
}
