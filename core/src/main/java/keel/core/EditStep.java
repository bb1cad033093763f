package keel.core;

/**
 * One readable change of an edit, decoded without a document.
 *
 * @param name the type of a new node or a mark, the name of an attribute, or ""
 * @param value the text, label or attribute value; the length of removed text; the new parent of a
 *     moved node; or ""
 */
public record EditStep(Action action, Id node, String name, String value) {
  /** What a step does to its node. */
  public enum Action {
    CREATE,
    MOVE,
    DELETE,
    LABEL,
    ATTRIBUTE,
    INSERT_TEXT,
    REMOVE_TEXT,
    MARK,
    /** An undo or a revert has left the node alone. */
    SKIP
  }
}
