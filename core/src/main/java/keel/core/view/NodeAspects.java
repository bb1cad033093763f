package keel.core.view;

import java.util.function.LongConsumer;
import keel.core.state.Entry;
import keel.core.state.EntryKind;
import keel.core.state.Node;

/**
 * Names the part of a node that a search reads or an edit changes, as one number: the packed id for
 * the node as a whole, its complement for the child list, and the id with a flag for the crossings,
 * the annotations, or all on which the conditions of its subtree depend. Most searches read their
 * ancestors only for their position, so the title of a chapter or a move within it does not concern
 * them.
 */
final class NodeAspects {
  private static final long CONDITIONS_FLAG = 1L << 60;
  private static final long CROSSINGS_FLAG = 1L << 61;
  private static final long ANNOTATIONS_FLAG = 1L << 62;

  private static final long CROSSING_MASK = EntryKind.CROSSING.getMask();

  /** These must be among the kinds that {@link Node#readKindMask} records. */
  private static final long ANNOTATION_MASK =
      EntryKind.LABEL.getMask()
          | EntryKind.ATTRIBUTE.getMask()
          | EntryKind.RETRACTION.getMask()
          | EntryKind.DISMISSAL.getMask()
          | EntryKind.RELEASE.getMask()
          | EntryKind.STATEMENT.getMask();

  private static final long CONDITION_MASK =
      EntryKind.ATTRIBUTE.getMask()
          | EntryKind.RETRACTION.getMask()
          | EntryKind.UNDO.getMask()
          | EntryKind.CHILD_BOUNDARY.getMask()
          | EntryKind.CROSSING_CONTEXT.getMask();

  private NodeAspects() {}

  static long getConditions(long id) {
    return id | CONDITIONS_FLAG;
  }

  static boolean isConditions(long aspect) {
    return aspect >= 0 && (aspect & CONDITIONS_FLAG) != 0;
  }

  static long getNodeId(long aspect) {
    return aspect < 0 ? ~aspect : aspect & ~(CONDITIONS_FLAG | CROSSINGS_FLAG | ANNOTATIONS_FLAG);
  }

  static boolean isChildList(long aspect) {
    return aspect < 0;
  }

  static void clearReads(Node node) {
    node.hasReadChildren = false;
    node.readKindMask = 0;
  }

  /** Reports what has been read since {@link #clearReads}. */
  static void forEachRead(Node node, LongConsumer consumer) {
    consumer.accept(node.id);
    if (node.hasReadChildren) {
      consumer.accept(~node.id);
    }
    reportKinds(node.id, node.readKindMask, consumer);
  }

  /** Reports at least the aspects in which the two differ, or the whole node. */
  static void forEachChange(Node before, Node after, LongConsumer consumer) {
    long kindMask = findChangedKinds(before.getEntries(), after.getEntries());
    if ((kindMask & CONDITION_MASK) != 0 || !hasEqualPosition(before, after)) {
      consumer.accept(getConditions(after.id));
    }
    if (!hasEqualFields(before, after) || (kindMask & ~(CROSSING_MASK | ANNOTATION_MASK)) != 0) {
      consumer.accept(after.id);
      return;
    }
    reportKinds(after.id, kindMask, consumer);
    consumer.accept(~after.id); // A comparison would take as long as the list.
  }

  private static void reportKinds(long id, long kindMask, LongConsumer consumer) {
    if ((kindMask & CROSSING_MASK) != 0) {
      consumer.accept(id | CROSSINGS_FLAG);
    }
    if ((kindMask & ANNOTATION_MASK) != 0) {
      consumer.accept(id | ANNOTATIONS_FLAG);
    }
  }

  private static boolean hasEqualPosition(Node before, Node after) {
    return before.placement.id() == after.placement.id()
        && before.placement.hasSamePosition(after.placement)
        && before.state == after.state
        && before.getInheritedEntries().equals(after.getInheritedEntries());
  }

  @SuppressWarnings("ReferenceEquality") // A text is immutable, and equals would read all of it.
  private static boolean hasEqualFields(Node before, Node after) {
    return before.text == after.text
        && before.placement == after.placement
        && before.state == after.state
        && before.isListed == after.isListed
        && before.isPinned == after.isPinned
        && before.mayHaveLateEdit == after.mayHaveLateEdit
        && before.getInheritedEntries().equals(after.getInheritedEntries());
  }

  /** Both arrays are sorted by kind. */
  @SuppressWarnings("ReferenceEquality") // An entry that is kept remains the same object.
  private static long findChangedKinds(Entry[] before, Entry[] after) {
    long kindMask = 0;
    int beforeIndex = before == after ? before.length : 0;
    int afterIndex = beforeIndex;
    while (beforeIndex < before.length || afterIndex < after.length) {
      Entry first = beforeIndex < before.length ? before[beforeIndex] : null;
      Entry second = afterIndex < after.length ? after[afterIndex] : null;
      if (first == second) {
        beforeIndex++;
        afterIndex++;
      } else if (second == null || (first != null && first.kind().compareTo(second.kind()) <= 0)) {
        kindMask |= before[beforeIndex++].kind().getMask();
      } else {
        kindMask |= after[afterIndex++].kind().getMask();
      }
    }
    return kindMask;
  }
}
