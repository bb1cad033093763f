package keel.peer.control;

import java.util.Comparator;
import java.util.List;
import java.util.Set;
import keel.core.Id;
import keel.core.view.Annotations;
import keel.core.view.StateView;

/** What one person wrote. {@code id} is that of its annotation. */
public record Message(Id id, String encodedAuthor, long timeMillis, String text) {
  static final Comparator<Message> CHRONOLOGICAL_ORDER =
      Comparator.comparingLong(Message::timeMillis).thenComparing(Message::id);

  /** The number of fields that {@link #encodeFields} writes. */
  static final int FIELD_COUNT = 4;

  static final String COMMENT = "comment";
  static final String REPLY = "reply";
  static final String RESOLUTION = "resolution";
  static final String REQUEST = "request";

  private static final Set<String> KINDS = Set.of(COMMENT, REPLY, RESOLUTION, REQUEST);

  /** Receives a message with its kind, and the node that stores it. */
  public interface Visitor {
    void visitMessage(String kind, Id holder, Message message);
  }

  /** Reports the messages of all fetched nodes. */
  public static void forEachMessage(StateView state, Visitor visitor) {
    Annotations annotations = new Annotations(state);
    for (Id holder : annotations.listAnnotatedNodes()) {
      for (Annotations.Annotation annotation : annotations.listAnnotations(holder)) {
        List<String> fields = Fields.splitFields(annotation.content());
        if (fields.size() >= FIELD_COUNT && KINDS.contains(fields.getFirst())) {
          visitor.visitMessage(fields.getFirst(), holder, fromFields(annotation.id(), fields));
        }
      }
    }
  }

  static String encodeFields(String kind, String encodedAuthor, String text) {
    return Fields.joinFields(kind, encodedAuthor, System.currentTimeMillis(), text);
  }

  /** Returns the cursor of a chronological listing whose next page starts after this message. */
  public String formatCursor() {
    return id + "." + timeMillis;
  }

  /** Returns whether this message is after the one that {@link #formatCursor} has described. */
  public boolean isAfter(Id cursorId, String cursorTime) {
    return CHRONOLOGICAL_ORDER.compare(
            this, new Message(cursorId, "", Fields.parseNumber(cursorTime), ""))
        > 0;
  }

  static Message fromFields(Id id, List<String> fields) {
    return new Message(id, fields.get(1), Fields.parseNumber(fields.get(2)), fields.get(3));
  }
}
