package keel.core.state;

import java.util.Objects;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * An immutable list of weighted elements, as an AVL tree. An update takes logarithmic time and
 * shares all other subtrees with the previous version. The weight of an element is the number of
 * characters that it stands for, and its offset is the weight of the elements before it.
 *
 * <p>Summaries are cached without synchronization, so all versions belong to one thread.
 */
@SuppressWarnings("ReferenceEquality")
final class PersistentList<E> {
  /** A monoid over the elements. All versions of a list must be given equivalent summarizers. */
  interface Summarizer<E, S> {
    S summarize(E element);

    S combine(S left, S right);
  }

  /** An element with its index and offset. */
  record Location<E>(E element, int index, int offset) {}

  private static final PersistentList<?> EMPTY = new PersistentList<>();

  final PersistentList<E> left;
  final E element;
  final PersistentList<E> right;
  final int size;
  final int weight;
  private final int height;
  private @Nullable Object summary;

  @SuppressWarnings("NullAway") // The element of the empty list is never read.
  private PersistentList() {
    left = this;
    element = null;
    right = this;
    size = 0;
    weight = 0;
    height = 0;
  }

  private PersistentList(
      PersistentList<E> left, E element, int elementWeight, PersistentList<E> right) {
    this.left = left;
    this.element = element;
    this.right = right;
    size = left.size + 1 + right.size;
    weight = left.weight + elementWeight + right.weight;
    height = 1 + (left.height > right.height ? left.height : right.height);
  }

  @SuppressWarnings("unchecked")
  static <E> PersistentList<E> getEmpty() {
    return (PersistentList<E>) EMPTY;
  }

  static <E> PersistentList<E> createSingleton(E element, int weight) {
    return new PersistentList<>(getEmpty(), element, weight, getEmpty());
  }

  /** Returns the list of {@code elements} from {@code from} to before {@code to}. */
  static <E> PersistentList<E> fromArray(E[] elements, int from, int to, ToIntFunction<E> weigher) {
    if (from == to) {
      return getEmpty();
    }
    int middle = (from + to) >>> 1;
    E element = elements[middle];
    return new PersistentList<>(
        fromArray(elements, from, middle, weigher),
        element,
        weigher.applyAsInt(element),
        fromArray(elements, middle + 1, to, weigher));
  }

  /** Returns the element that holds the character at {@code offset}. */
  Location<E> findByOffset(int offset) {
    Objects.checkIndex(offset, weight);
    PersistentList<E> tree = this;
    int index = 0;
    int start = 0;
    while (true) {
      int end = start + tree.weight - tree.right.weight;
      if (offset < start + tree.left.weight) {
        tree = tree.left;
      } else if (offset < end) {
        return new Location<>(tree.element, index + tree.left.size, start + tree.left.weight);
      } else {
        index += tree.left.size + 1;
        start = end;
        tree = tree.right;
      }
    }
  }

  /** Returns the last element that passes {@code test}, which must hold for a prefix only. */
  @Nullable Location<E> findLast(Predicate<E> test) {
    PersistentList<E> last = null;
    int count = 0;
    int end = 0;
    for (PersistentList<E> tree = this; tree.size > 0; ) {
      if (test.test(tree.element)) {
        last = tree;
        count += tree.left.size + 1;
        end += tree.weight - tree.right.weight;
        tree = tree.right;
      } else {
        tree = tree.left;
      }
    }
    return last == null
        ? null
        : new Location<>(last.element, count - 1, end - last.getElementWeight());
  }

  /** Computes only the subtrees that no other version has summarized. The list is not empty. */
  @SuppressWarnings("unchecked")
  <S> S getSummary(Summarizer<E, S> summarizer) {
    if (summary == null) {
      S result = summarizer.summarize(element);
      if (left.size > 0) {
        result = summarizer.combine(left.getSummary(summarizer), result);
      }
      if (right.size > 0) {
        result = summarizer.combine(result, right.getSummary(summarizer));
      }
      summary = result;
      return result;
    }
    return (S) summary;
  }

  /** Replaces the elements from {@code from} to before {@code to} by {@code replacement}. */
  PersistentList<E> replace(int from, int to, PersistentList<E> replacement) {
    if (size == 0) {
      return replacement;
    }
    int rightStart = left.size + 1;
    if (to < rightStart) {
      return join(left.replace(from, to, replacement), this, right);
    }
    if (from >= rightStart) {
      return join(left, this, right.replace(from - rightStart, to - rightStart, replacement));
    }
    PersistentList<E> head = left.slice(0, from);
    PersistentList<E> tail = right.slice(to - rightStart, right.size);
    return replacement.size == 0
        ? concatenate(head, tail)
        : join(
            concatenate(head, replacement.left), replacement, concatenate(replacement.right, tail));
  }

  /** Returns the elements from {@code from} to before {@code to}. */
  PersistentList<E> slice(int from, int to) {
    if (to - from == size) {
      return this;
    }
    if (from == to) {
      return getEmpty();
    }
    int rightStart = left.size + 1;
    if (to < rightStart) {
      return left.slice(from, to);
    }
    if (from >= rightStart) {
      return right.slice(from - rightStart, to - rightStart);
    }
    return join(left.slice(from, left.size), this, right.slice(0, to - rightStart));
  }

  /**
   * Copies the elements from {@code from} to before {@code to} into {@code target}, from {@code
   * targetIndex} on, and returns that array.
   */
  <T> T[] copyTo(int from, int to, T[] target, int targetIndex) {
    if (from < left.size) {
      left.copyTo(from, Math.min(to, left.size), target, targetIndex);
    }
    if (from <= left.size && left.size < to) {
      ((Object[]) target)[targetIndex + left.size - from] = element;
    }
    int rightFrom = Math.max(from, left.size + 1);
    if (rightFrom < to) {
      int rightStart = left.size + 1;
      right.copyTo(rightFrom - rightStart, to - rightStart, target, targetIndex + rightFrom - from);
    }
    return target;
  }

  private int getElementWeight() {
    return weight - left.weight - right.weight;
  }

  private static <E> PersistentList<E> concatenate(PersistentList<E> head, PersistentList<E> tail) {
    if (head.size == 0 || tail.size == 0) {
      return head.size == 0 ? tail : head;
    }
    PersistentList<E> first = tail;
    while (first.left.size > 0) {
      first = first.left;
    }
    return join(head, first, tail.slice(1, tail.size));
  }

  /** Returns {@code head}, the root element of {@code middle}, and {@code tail}, of any heights. */
  private static <E> PersistentList<E> join(
      PersistentList<E> head, PersistentList<E> middle, PersistentList<E> tail) {
    if (head.height > tail.height + 1) {
      return head.balance(head.left, join(head.right, middle, tail));
    }
    if (tail.height > head.height + 1) {
      return tail.balance(join(head, middle, tail.left), tail.right);
    }
    return middle.withChildren(head, tail);
  }

  /** Returns the root element between two lists whose heights differ by at most 2. */
  private PersistentList<E> balance(PersistentList<E> head, PersistentList<E> tail) {
    if (head.height > tail.height + 1) {
      PersistentList<E> inner = head.right;
      return inner.height <= head.left.height
          ? head.withChildren(head.left, withChildren(inner, tail))
          : inner.withChildren(
              head.withChildren(head.left, inner.left), withChildren(inner.right, tail));
    }
    if (tail.height > head.height + 1) {
      PersistentList<E> inner = tail.left;
      return inner.height <= tail.right.height
          ? tail.withChildren(withChildren(head, inner), tail.right)
          : inner.withChildren(
              withChildren(head, inner.left), tail.withChildren(inner.right, tail.right));
    }
    return withChildren(head, tail);
  }

  private PersistentList<E> withChildren(PersistentList<E> head, PersistentList<E> tail) {
    return new PersistentList<>(head, element, getElementWeight(), tail);
  }
}
