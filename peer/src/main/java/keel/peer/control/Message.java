package keel.peer.control;

import java.util.Comparator;
import java.util.List;
import keel.core.Id;

/** What one person wrote. {@code id} is that of its annotation. */
public record Message(Id id, String encodedAuthor, long timeMillis, String text) {
  static final Comparator<Message> CHRONOLOGICAL_ORDER =
      Comparator.comparingLong(Message::timeMillis).thenComparing(Message::id);

  /** The number of fields that {@link #encodeFields} writes. */
  static final int FIELD_COUNT = 4;

  static String encodeFields(String kind, String encodedAuthor, String text) {
    return Fields.joinFields(kind, encodedAuthor, System.currentTimeMillis(), text);
  }

  static Message fromFields(Id id, List<String> fields) {
    return new Message(id, fields.get(1), Fields.parseTime(fields.get(2)), fields.get(3));
  }
}
