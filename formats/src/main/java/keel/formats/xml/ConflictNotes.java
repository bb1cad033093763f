package keel.formats.xml;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.StringJoiner;
import java.util.TreeMap;
import keel.core.Conflict;
import keel.core.Mark;
import org.jspecify.annotations.Nullable;

/**
 * Writes the hidden sides of a node's conflicts into its label and text, as "[CONFLICT: …]". Being
 * ordinary text, a note survives every converter and a later import.
 */
public final class ConflictNotes {
  private static final Map<String, String> NOTE_ATTRIBUTES =
      Collections.unmodifiableMap(new TreeMap<>(Map.of("role", "bold", Reserved.CONFLICT, "")));

  /**
   * The values of a conflict over a text, a label or an attribute.
   *
   * @param to the end of the shown value in the text, for a text
   * @param values the shown value first
   */
  public record Dispute(
      Conflict.Kind kind, @Nullable String attribute, int from, int to, List<String> values) {}

  private ConflictNotes() {}

  /** Returns those of {@code conflicts} that hide a value which an author wrote. */
  public static List<Dispute> listDisputes(List<Conflict> conflicts) {
    if (conflicts.isEmpty()) {
      return List.of();
    }
    return conflicts.stream()
        .filter(ConflictNotes::hidesValue)
        .map(
            conflict ->
                new Dispute(
                    conflict.kind(),
                    conflict.attribute(),
                    conflict.from(),
                    conflict.to(),
                    conflict.sides().stream()
                        .map(side -> Objects.requireNonNullElse(side.value(), ""))
                        .toList()))
        .toList();
  }

  public static String annotateLabel(String label, List<Dispute> disputes) {
    StringBuilder annotated = new StringBuilder(label);
    for (Dispute dispute : disputes) {
      annotated.append(
          dispute.kind == Conflict.Kind.CONCURRENT_LABEL ? " " + formatNote(dispute) : "");
    }
    return annotated.toString();
  }

  /** The note of an attribute ends the text, if there is a text. */
  public static InlineContent annotateText(InlineContent content, List<Dispute> disputes) {
    InlineContent result = content;
    for (Dispute dispute :
        disputes.stream().sorted(Comparator.comparingInt(Dispute::to).reversed()).toList()) {
      if (dispute.kind == Conflict.Kind.CONCURRENT_TEXT) {
        result = insertNote(result, dispute.to, formatNote(dispute));
      } else if (dispute.kind == Conflict.Kind.CONCURRENT_ATTRIBUTE && !content.text().isEmpty()) {
        result = insertNote(result, result.text().length(), formatNote(dispute));
      }
    }
    return result;
  }

  public static String formatNote(Dispute dispute) {
    StringJoiner sides = new StringJoiner(" or ");
    dispute.values.stream()
        .skip(1)
        .forEach(value -> sides.add(value.isEmpty() ? "deleted" : "written as “" + value + "”"));
    return "[CONFLICT: "
        + (dispute.attribute == null ? "" : dispute.attribute + " ")
        + "also "
        + sides
        + "]";
  }

  private static boolean hidesValue(Conflict conflict) {
    return switch (conflict.kind()) {
      case CONCURRENT_TEXT, CONCURRENT_LABEL -> true;
      case CONCURRENT_ATTRIBUTE ->
          !String.valueOf(conflict.attribute()).startsWith(Reserved.PREFIX);
      default -> false;
    };
  }

  private static InlineContent insertNote(InlineContent content, int offset, String note) {
    String text = content.text();
    String lead = offset > 0 && !Character.isWhitespace(text.charAt(offset - 1)) ? " " : "";
    String insertion =
        lead
            + note
            + (offset < text.length() && Character.isLetterOrDigit(text.charAt(offset)) ? " " : "");
    List<Mark> marks = new ArrayList<>();
    for (Mark mark : content.marks()) {
      marks.add(
          new Mark(
              mark.from() + (mark.from() >= offset ? insertion.length() : 0),
              mark.to() + (mark.to() > offset ? insertion.length() : 0),
              mark.type(),
              mark.attributes()));
    }
    int start = offset + lead.length();
    marks.add(new Mark(start, start + note.length(), "emphasis", NOTE_ATTRIBUTES));
    return new InlineContent(text.substring(0, offset) + insertion + text.substring(offset), marks);
  }
}
