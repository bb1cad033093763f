package keel.core.text;

import java.util.BitSet;
import java.util.List;

/**
 * One version of a part of a text.
 *
 * @param head the index of the head whose author saw this version
 * @param knowledge that head, and those that it supersedes in this part
 */
public record Branch(int head, long timestamp, BitSet knowledge) {
  /** Marks a version that later edits have replaced. It is ranked after the current ones. */
  public static final long OUTDATED_TIMESTAMP = -1;

  public static Branch ofHead(int head, long timestamp) {
    BitSet knowledge = new BitSet();
    knowledge.set(head);
    return new Branch(head, timestamp, knowledge);
  }

  public Branch addKnowledge(Branch superseded) {
    BitSet union = (BitSet) knowledge.clone();
    union.or(superseded.knowledge);
    return new Branch(head, timestamp, union);
  }

  /** Returns whether this branch has seen each of {@code changes} that {@code other} has. */
  public boolean hasSeenAllOf(Branch other, List<Change> changes) {
    for (Change change : changes) {
      if (other.hasSeen(change) && !hasSeen(change)) {
        return false;
      }
    }
    return true;
  }

  public boolean hasSeen(Change change) {
    return change.isSeenByAny(knowledge);
  }
}
