package keel.core.state;

import java.util.ArrayList;
import java.util.List;

/**
 * Reads the runs of a text in order. Two cursors can pass over what their texts share without
 * reading it, so comparing two versions of a long text takes logarithmic time for each change.
 */
@SuppressWarnings("ReferenceEquality")
public abstract sealed class RunCursor {
  static RunCursor open(Run[] runs) {
    return new ArrayCursor(runs);
  }

  static RunCursor open(RunList runs) {
    return new TreeCursor(runs.blocks());
  }

  public abstract boolean isAtEnd();

  public abstract Run getElement();

  public abstract void advance();

  /** Advances both cursors over runs that both texts share, and returns their total length. */
  public abstract int skipShared(RunCursor other);

  private static final class ArrayCursor extends RunCursor {
    private final Run[] runs;
    private int index;

    ArrayCursor(Run[] runs) {
      this.runs = runs;
    }

    @Override
    public boolean isAtEnd() {
      return index == runs.length;
    }

    @Override
    public Run getElement() {
      return runs[index];
    }

    @Override
    public void advance() {
      index++;
    }

    @Override
    public int skipShared(RunCursor other) {
      int length = 0;
      if (other instanceof ArrayCursor that) {
        while (!isAtEnd() && !that.isAtEnd() && runs[index] == that.runs[that.index]) {
          length += runs[index++].length();
          that.index++;
        }
      }
      return length;
    }
  }

  /** What is unread is {@code next}, then the root and right subtree of each of the ancestors. */
  private static final class TreeCursor extends RunCursor {
    private final List<PersistentList<RunBlock>> ancestors = new ArrayList<>();
    private PersistentList<RunBlock> next;
    private int indexInBlock;

    TreeCursor(PersistentList<RunBlock> blocks) {
      next = blocks;
    }

    @Override
    public boolean isAtEnd() {
      return next.size == 0 && ancestors.isEmpty();
    }

    @Override
    public Run getElement() {
      return getBlock().getRun(indexInBlock);
    }

    @Override
    public void advance() {
      if (++indexInBlock == getBlock().size()) {
        next = ancestors.removeLast().right;
        indexInBlock = 0;
      }
    }

    @Override
    public int skipShared(RunCursor other) {
      if (!(other instanceof TreeCursor that)) {
        return 0;
      }
      for (int length = 0; ; advance(), that.advance()) {
        while (next != that.next) {
          (next.size >= that.next.size ? this : that).descend();
        }
        length += next.weight;
        next = PersistentList.getEmpty();
        that.next = next;
        if (isAtEnd()
            || that.isAtEnd()
            || !getBlock().sharesRun(indexInBlock, that.getBlock(), that.indexInBlock)) {
          return length;
        }
        length += getBlock().getLength(indexInBlock);
      }
    }

    private RunBlock getBlock() {
      while (next.size > 0) {
        descend();
      }
      return ancestors.getLast().element;
    }

    private void descend() {
      ancestors.add(next);
      next = next.left;
    }
  }
}
