package keel.core;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * What the merge rules derived for a {@link Release}: the text and the value conflicts of each
 * visible node that has merged text or such a conflict. The release's edit holds it, so that a
 * later change of those rules changes no release. Every other node shows its stored text and has no
 * value conflict.
 *
 * <pre>
 * content:  a list of (node id, text, marks, conflicts), in ascending order of id
 * mark:     from, to, type, a list of (name, value)
 * conflict: id, kind, attribute?, from, to, a list of (action, entry id, value?, target id?, marks)
 * </pre>
 *
 * A list starts with its size, and an optional field is a list of at most one element.
 */
public record ReleasedContent(Map<Id, DerivedNode> nodes) {
  public static final ReleasedContent EMPTY = new ReleasedContent(Map.of());

  /** What one node showed. */
  public record DerivedNode(String text, List<Mark> marks, List<Conflict> valueConflicts) {}

  public List<Conflict> getValueConflicts(Id node) {
    DerivedNode derived = nodes.get(node);
    return derived == null ? List.of() : derived.valueConflicts;
  }

  /** Returns the {@code conflicts} of {@code node}, with the stored ones over its values. */
  public List<Conflict> replaceValueConflicts(Id node, List<Conflict> conflicts) {
    List<Conflict> replaced = new ArrayList<>(getValueConflicts(node));
    conflicts.stream().filter(conflict -> !conflict.kind().isOverValue()).forEach(replaced::add);
    return replaced;
  }

  public byte[] encode() {
    ByteWriter output = new ByteWriter(256);
    output.writeVarint(nodes.size());
    new TreeMap<>(nodes)
        .forEach(
            (id, node) -> {
              writeId(output, id);
              output.writeString(node.text);
              writeList(output, node.marks, ReleasedContent::writeMark);
              writeList(output, node.valueConflicts, ReleasedContent::writeConflict);
            });
    return output.toByteArray();
  }

  public static ReleasedContent decode(byte[] bytes) {
    ByteReader input = new ByteReader(bytes);
    Map<Id, DerivedNode> nodes = new HashMap<>();
    for (int count = input.readCount(); count > 0; count--) {
      Id id = readId(input);
      nodes.put(
          id,
          new DerivedNode(
              input.readString(),
              readList(input, ReleasedContent::readMark),
              readList(input, _ -> readConflict(input, id))));
    }
    return new ReleasedContent(nodes);
  }

  private static void writeConflict(ByteWriter output, Conflict conflict) {
    output.writeString(conflict.id());
    output.writeVarint(conflict.kind().ordinal());
    writeOptional(output, conflict.attribute(), ByteWriter::writeString);
    output.writeVarint(conflict.from());
    output.writeVarint(conflict.to());
    writeList(output, conflict.sides(), ReleasedContent::writeSide);
  }

  private static Conflict readConflict(ByteReader input, Id node) {
    return new Conflict(
        input.readString(),
        readConstant(input, Conflict.Kind.values()),
        node,
        readOptional(input, ByteReader::readString),
        input.readInt(Integer.MAX_VALUE),
        input.readInt(Integer.MAX_VALUE),
        readList(input, ReleasedContent::readSide));
  }

  private static void writeSide(ByteWriter output, Conflict.Side side) {
    output.writeVarint(side.action().ordinal());
    writeId(output, side.entry());
    writeOptional(output, side.value(), ByteWriter::writeString);
    writeOptional(output, side.target(), ReleasedContent::writeId);
    writeList(output, side.marks(), ReleasedContent::writeMark);
  }

  private static Conflict.Side readSide(ByteReader input) {
    return new Conflict.Side(
        readConstant(input, Conflict.Action.values()),
        readId(input),
        readOptional(input, ByteReader::readString),
        readOptional(input, ReleasedContent::readId),
        readList(input, ReleasedContent::readMark));
  }

  private static void writeMark(ByteWriter output, Mark mark) {
    output.writeVarint(mark.from());
    output.writeVarint(mark.to());
    output.writeString(mark.type());
    output.writeVarint(mark.attributes().size());
    mark.attributes()
        .forEach(
            (name, value) -> {
              output.writeString(name);
              output.writeString(value);
            });
  }

  private static Mark readMark(ByteReader input) {
    int from = input.readInt(Integer.MAX_VALUE);
    int to = input.readInt(Integer.MAX_VALUE);
    String type = input.readString();
    Map<String, String> attributes = new LinkedHashMap<>();
    for (int count = input.readCount(); count > 0; count--) {
      attributes.put(input.readString(), input.readString());
    }
    return new Mark(from, to, type, attributes);
  }

  private static void writeId(ByteWriter output, Id id) {
    output.writeLong(id.site());
    output.writeVarint(id.counter());
  }

  private static Id readId(ByteReader input) {
    return new Id(input.readLong(), input.readInt(Integer.MAX_VALUE));
  }

  private static <T> T readConstant(ByteReader input, T[] constants) {
    return constants[input.readInt(constants.length - 1)];
  }

  private static <T> void writeList(
      ByteWriter output, List<T> elements, BiConsumer<ByteWriter, T> writer) {
    output.writeVarint(elements.size());
    elements.forEach(element -> writer.accept(output, element));
  }

  private static <T> List<T> readList(ByteReader input, Function<ByteReader, T> reader) {
    List<T> elements = new ArrayList<>();
    for (int count = input.readCount(); count > 0; count--) {
      elements.add(reader.apply(input));
    }
    return List.copyOf(elements);
  }

  private static <T> void writeOptional(
      ByteWriter output, @Nullable T value, BiConsumer<ByteWriter, T> writer) {
    writeList(output, value == null ? List.of() : List.of(value), writer);
  }

  private static <T> @Nullable T readOptional(ByteReader input, Function<ByteReader, T> reader) {
    return input.readInt(1) == 0 ? null : reader.apply(input);
  }
}
