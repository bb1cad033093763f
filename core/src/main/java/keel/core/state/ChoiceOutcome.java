package keel.core.state;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * What a reviewer saw after an {@link Entry.Choice}.
 *
 * @param sideIndex the chosen side of a {@link Type#POSITION}; else 0
 * @param name that of an attribute; else empty
 * @param value a label or an attribute value; else empty
 * @param reference the origin of the chosen value, the family of the position, the deleted or
 *     restored node, or the parent after a reordering; else none
 * @param key that of a {@link Type#POSITION}; else null
 */
@SuppressWarnings("ArrayRecordComponent") // Compared by agreesWith.
public record ChoiceOutcome(
    Type type, int sideIndex, String name, String value, long reference, int @Nullable [] key) {
  /** The order is stored. */
  public enum Type {
    LABEL,
    ATTRIBUTE,
    POSITION,
    NO_CHANGE,
    DELETION,
    RESTORATION,
    REORDERING,
    /** The parts of a split node were given its attribute. */
    PART_ATTRIBUTE
  }

  public ChoiceOutcome(Type type, long reference) {
    this(type, 0, "", "", reference, null);
  }

  /** Equal choices on two peers write values with different origins, and different keys. */
  public boolean agreesWith(ChoiceOutcome other) {
    return type == other.type
        && sideIndex == other.sideIndex
        && value.equals(other.value)
        && (type != Type.DELETION || reference == other.reference);
  }

  public boolean hasPosition(Entry.Placement placement) {
    return reference == placement.family() && Arrays.equals(key, placement.key());
  }
}
