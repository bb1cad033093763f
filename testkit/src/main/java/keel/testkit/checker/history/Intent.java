package keel.testkit.checker.history;

import java.util.List;

/**
 * What an edit asks for besides typing its token.
 *
 * @param node the target; empty for {@link Kind#TYPE} and {@link Kind#INSERT}. For {@link
 *     Kind#UNDO}, the node that it may join, if any
 * @param parent the destination of a move or an insert, else empty
 * @param supersededTokens tokens that the author read and this edit removes: from the text for
 *     {@link Kind#TYPE} and {@link Kind#UNDO}, or the old label for {@link Kind#RELABEL}
 * @param createdCount the nodes that the edit creates, without table rows and entries, which must
 *     come last
 */
public record Intent(
    Kind kind, String node, String parent, List<Integer> supersededTokens, int createdCount) {
  /** The main operation of an edit. */
  public enum Kind {
    TYPE,
    INSERT,
    RELABEL,
    MOVE,
    DELETE,
    RESTORE,
    SPLIT,
    JOIN,
    UNDO
  }

  public static Intent ofTyping(List<Integer> erasedTokens) {
    return new Intent(Kind.TYPE, "", "", erasedTokens, 0);
  }

  public static Intent ofInsert(String parent, int createdCount) {
    return new Intent(Kind.INSERT, "", parent, List.of(), createdCount);
  }

  public static Intent ofMove(String node, String parent) {
    return new Intent(Kind.MOVE, node, parent, List.of(), 0);
  }

  public static Intent ofUndo(String joinedNode, List<Integer> erasedTokens) {
    return new Intent(Kind.UNDO, joinedNode, "", erasedTokens, 0);
  }

  public static Intent ofNode(Kind kind, String node) {
    return new Intent(kind, node, "", List.of(), kind == Kind.SPLIT ? 1 : 0);
  }
}
