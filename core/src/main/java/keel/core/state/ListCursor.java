package keel.core.state;

import java.util.ArrayList;
import java.util.List;
import java.util.function.ToIntFunction;

/**
 * Reads a list in order. Two cursors can pass over what their lists share without reading it, so
 * comparing two versions of a {@link PersistentList} takes logarithmic time for each change.
 */
public abstract sealed class ListCursor<E> {
  static <E> ListCursor<E> open(E[] elements, ToIntFunction<E> weigher) {
    return new ArrayCursor<>(elements, weigher);
  }

  static <E> ListCursor<E> open(PersistentList<E> list) {
    return new TreeCursor<>(list);
  }

  public abstract boolean isAtEnd();

  public abstract E getElement();

  public abstract void advance();

  /** Advances both cursors over elements that both lists share, and returns their weight. */
  public abstract int skipShared(ListCursor<E> other);

  private static final class ArrayCursor<E> extends ListCursor<E> {
    private final E[] elements;
    private final ToIntFunction<E> weigher;
    private int index;

    ArrayCursor(E[] elements, ToIntFunction<E> weigher) {
      this.elements = elements;
      this.weigher = weigher;
    }

    @Override
    public boolean isAtEnd() {
      return index == elements.length;
    }

    @Override
    public E getElement() {
      return elements[index];
    }

    @Override
    public void advance() {
      index++;
    }

    @Override
    @SuppressWarnings("ReferenceEquality")
    public int skipShared(ListCursor<E> other) {
      int weight = 0;
      if (other instanceof ArrayCursor<E> that) {
        while (!isAtEnd() && !that.isAtEnd() && elements[index] == that.elements[that.index]) {
          weight += weigher.applyAsInt(elements[index++]);
          that.index++;
        }
      }
      return weight;
    }
  }

  /** What is unread is {@code next}, then the root and right subtree of each of the ancestors. */
  private static final class TreeCursor<E> extends ListCursor<E> {
    private final List<PersistentList<E>> ancestors = new ArrayList<>();
    private PersistentList<E> next;

    TreeCursor(PersistentList<E> list) {
      next = list;
    }

    @Override
    public boolean isAtEnd() {
      return next.size == 0 && ancestors.isEmpty();
    }

    @Override
    public E getElement() {
      while (next.size > 0) {
        descend();
      }
      return ancestors.getLast().element;
    }

    @Override
    public void advance() {
      while (next.size > 0) {
        descend();
      }
      next = ancestors.removeLast().right;
    }

    @Override
    @SuppressWarnings("ReferenceEquality")
    public int skipShared(ListCursor<E> other) {
      if (!(other instanceof TreeCursor<E> that)) {
        return 0;
      }
      while (next != that.next) {
        (next.size >= that.next.size ? this : that).descend();
      }
      int weight = next.weight;
      next = PersistentList.getEmpty();
      that.next = next;
      return weight;
    }

    private void descend() {
      ancestors.add(next);
      next = next.left;
    }
  }
}
