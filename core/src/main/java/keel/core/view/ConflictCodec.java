package keel.core.view;

import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import keel.core.ByteReader;
import keel.core.ByteWriter;
import keel.core.Conflict;
import keel.core.Id;
import keel.core.Mark;
import org.jspecify.annotations.Nullable;

/**
 * Encodes the conflicts of one node for a stored {@link ConflictIndex}: the node, and then the
 * fields of each conflict in the order of their declaration. A byte precedes an optional field.
 */
final class ConflictCodec {
  private static final Conflict.Kind[] KINDS = Conflict.Kind.values();
  private static final Conflict.Action[] ACTIONS = Conflict.Action.values();

  private ConflictCodec() {}

  /** {@code conflicts} must not be empty. */
  static void writeConflicts(ByteWriter output, List<Conflict> conflicts) {
    writeId(output, conflicts.getFirst().node());
    output.writeVarint(conflicts.size());
    for (Conflict conflict : conflicts) {
      output.writeString(conflict.id());
      output.writeVarint(conflict.kind().ordinal());
      writeOptionalString(output, conflict.attribute());
      output.writeVarint(conflict.from());
      output.writeVarint(conflict.to());
      output.writeVarint(conflict.sides().size());
      conflict.sides().forEach(side -> writeSide(output, side));
    }
  }

  static List<Conflict> readConflicts(ByteReader input) {
    Id node = readId(input);
    Conflict[] conflicts = new Conflict[input.readCount()];
    for (int index = 0; index < conflicts.length; index++) {
      conflicts[index] =
          new Conflict(
              input.readString(),
              KINDS[input.readInt(KINDS.length - 1)],
              node,
              readOptionalString(input),
              input.readInt(Integer.MAX_VALUE),
              input.readInt(Integer.MAX_VALUE),
              readSides(input));
    }
    return List.of(conflicts);
  }

  private static void writeSide(ByteWriter output, Conflict.Side side) {
    output.writeVarint(side.action().ordinal());
    writeId(output, side.entry());
    writeOptionalString(output, side.value());
    Id target = side.target();
    output.writeByte(target == null ? 0 : 1);
    if (target != null) {
      writeId(output, target);
    }
    output.writeVarint(side.marks().size());
    for (Mark mark : side.marks()) {
      output.writeSignedVarint(mark.from());
      output.writeSignedVarint(mark.to());
      output.writeString(mark.type());
      output.writeVarint(mark.attributes().size());
      mark.attributes()
          .forEach(
              (name, value) -> {
                output.writeString(name);
                output.writeString(value);
              });
    }
  }

  private static List<Conflict.Side> readSides(ByteReader input) {
    Conflict.Side[] sides = new Conflict.Side[input.readCount()];
    for (int index = 0; index < sides.length; index++) {
      sides[index] =
          new Conflict.Side(
              ACTIONS[input.readInt(ACTIONS.length - 1)],
              readId(input),
              readOptionalString(input),
              input.readByte() == 0 ? null : readId(input),
              readMarks(input));
    }
    return List.of(sides);
  }

  private static List<Mark> readMarks(ByteReader input) {
    List<Mark> marks = new ArrayList<>(0);
    for (int count = input.readCount(); count > 0; count--) {
      marks.add(
          new Mark(
              (int) input.readSignedVarint(),
              (int) input.readSignedVarint(),
              input.readString(),
              readAttributes(input)));
    }
    return List.copyOf(marks);
  }

  /** Keeps their order, which a reply shows. */
  private static Map<String, String> readAttributes(ByteReader input) {
    Map<String, String> attributes = new LinkedHashMap<>();
    for (int count = input.readCount(); count > 0; count--) {
      attributes.put(input.readString(), input.readString());
    }
    return Collections.unmodifiableMap(attributes);
  }

  private static void writeId(ByteWriter output, Id id) {
    output.writeLong(id.site());
    output.writeVarint(id.counter());
  }

  private static Id readId(ByteReader input) {
    return new Id(input.readLong(), input.readInt(Integer.MAX_VALUE));
  }

  private static void writeOptionalString(ByteWriter output, @Nullable String value) {
    output.writeByte(value == null ? 0 : 1);
    if (value != null) {
      output.writeString(value);
    }
  }

  private static @Nullable String readOptionalString(ByteReader input) {
    return input.readByte() == 0 ? null : input.readString();
  }
}
