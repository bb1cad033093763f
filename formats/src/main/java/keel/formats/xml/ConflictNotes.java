package keel.formats.xml;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import keel.core.Conflict;
import keel.core.Mark;
import keel.core.NodeView;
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
      Conflict.Kind kind,
      @Nullable String attribute,
      int from,
      int to,
      List<InlineContent> values) {
    /** Gives each value the marks that it shares with the disputed range of {@code shown}. */
    public Dispute inheritMarks(InlineContent shown) {
      InlineContent range = shown.extractRange(from, to);
      InlineContent styles =
          new InlineContent(
              range.text(), range.marks().stream().filter(mark -> !range.isObject(mark)).toList());
      return new Dispute(
          kind,
          attribute,
          from,
          to,
          values.stream()
              .map(value -> TextAlignment.applyChange(styles, styles.text(), value.text()))
              .toList());
    }
  }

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
                        .map(
                            side ->
                                new InlineContent(
                                    Objects.requireNonNullElse(side.value(), ""), side.marks()))
                        .toList()))
        .toList();
  }

  /** Returns {@code node} with the notes of its {@code conflicts} in its label and text. */
  public static NodeView annotateNode(NodeView node, List<Conflict> conflicts) {
    if (conflicts.isEmpty()) {
      return node;
    }
    List<Dispute> disputes = listDisputes(conflicts);
    InlineContent content = annotateText(new InlineContent(node.text(), node.marks()), disputes);
    return new NodeView(
        node.id(),
        node.parent(),
        node.type(),
        annotateLabel(node.label(), disputes),
        content.text(),
        node.attributes(),
        content.marks(),
        node.state());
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
        result = annotateRange(result, dispute);
      } else if (dispute.kind == Conflict.Kind.CONCURRENT_ATTRIBUTE && !content.text().isEmpty()) {
        result = insertNote(result, result.text().length(), createNote(dispute), _ -> false);
      }
    }
    return result;
  }

  /**
   * A phrase with an id can be reused, so one that ends in the disputed range gets the note inside
   * it.
   */
  private static InlineContent annotateRange(InlineContent content, Dispute dispute) {
    Map<Integer, Integer> phraseStartsByEnd = new TreeMap<>(Comparator.reverseOrder());
    phraseStartsByEnd.put(dispute.to, -1);
    for (Mark mark : content.marks()) {
      if ((mark.to() == dispute.to || (dispute.from < mark.to() && mark.to() < dispute.to))
          && XmlNode.findXmlId(mark.attributes()) != null
          && !content.isObject(mark)) {
        phraseStartsByEnd.merge(mark.to(), mark.from(), Math::max);
      }
    }
    InlineContent result = content;
    for (Map.Entry<Integer, Integer> phrase : phraseStartsByEnd.entrySet()) {
      result =
          insertNote(
              result,
              phrase.getKey(),
              createNote(dispute),
              mark -> mark.from() <= phrase.getValue() && !content.isObject(mark));
    }
    return result;
  }

  public static String formatNote(Dispute dispute) {
    return createNote(dispute).text();
  }

  /** A hidden value keeps its marks, without which 10³ would read as 103. */
  private static InlineContent createNote(Dispute dispute) {
    StringBuilder note =
        new StringBuilder(
            "[CONFLICT: " + (dispute.attribute == null ? "" : dispute.attribute + " ") + "also ");
    List<Mark> marks = new ArrayList<>();
    for (int index = 1; index < dispute.values.size(); index++) {
      InlineContent value = dispute.values.get(index);
      note.append(index > 1 ? " or " : "")
          .append(value.text().isEmpty() ? "deleted" : "written as “");
      for (Mark mark : value.marks()) {
        Map<String, String> attributes = new TreeMap<>(mark.attributes());
        attributes.keySet().removeAll(Set.of("id", "xml:id"));
        marks.add(new Mark(mark.from(), mark.to(), mark.type(), attributes).shift(note.length()));
      }
      note.append(value.text()).append(value.text().isEmpty() ? "" : "”");
    }
    return new InlineContent(note.append(']').toString(), marks);
  }

  private static boolean hidesValue(Conflict conflict) {
    return switch (conflict.kind()) {
      case CONCURRENT_TEXT, CONCURRENT_LABEL -> true;
      case CONCURRENT_ATTRIBUTE ->
          !String.valueOf(conflict.attribute()).startsWith(Reserved.PREFIX);
      default -> false;
    };
  }

  /**
   * {@code isExtended} selects, of the marks that end at {@code offset}, those that enclose the
   * note.
   */
  private static InlineContent insertNote(
      InlineContent content, int offset, InlineContent note, Predicate<Mark> isExtended) {
    String text = content.text();
    String lead = offset > 0 && !Character.isWhitespace(text.charAt(offset - 1)) ? " " : "";
    String insertion =
        lead
            + note.text()
            + (offset < text.length() && Character.isLetterOrDigit(text.charAt(offset)) ? " " : "");
    List<Mark> marks = new ArrayList<>();
    for (Mark mark : content.marks()) {
      marks.add(
          new Mark(
              mark.from() + (mark.from() >= offset ? insertion.length() : 0),
              mark.to()
                  + (mark.to() > offset || (mark.to() == offset && isExtended.test(mark))
                      ? insertion.length()
                      : 0),
              mark.type(),
              mark.attributes()));
    }
    int start = offset + lead.length();
    marks.add(new Mark(start, start + note.text().length(), "emphasis", NOTE_ATTRIBUTES));
    note.marks().forEach(mark -> marks.add(mark.shift(start)));
    return new InlineContent(text.substring(0, offset) + insertion + text.substring(offset), marks);
  }
}
