package keel.core.state;

import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.IntPredicate;
import java.util.function.LongPredicate;
import keel.core.Hashes;
import org.jspecify.annotations.Nullable;

/**
 * The immutable character list of a text family: its characters, and their keys as maximal runs in
 * key order. It keeps no tombstones. It is a {@link FlatText} until it is changed while long, and
 * then a {@link TreeText}, so the cost of an update is at most logarithmic in its size. The two
 * give the same results. All versions of a text belong to one thread.
 */
public abstract sealed class Text permits FlatText, TreeText {
  /** The characters of {@code run} are at {@code index} of a text. */
  public record Piece(int index, Run run) {}

  /** Identifies the versions of a long text that share most of their memory. */
  public static final class Lineage {
    public final int initialLength;

    Lineage(int initialLength) {
      this.initialLength = initialLength;
    }
  }

  @SuppressWarnings("ClassInitializationDeadlock") // Only this class creates the first FlatText.
  public static final Text EMPTY = new FlatText("", null);

  public static Text createInitial(String characters) {
    return characters.isEmpty() ? EMPTY : new FlatText(characters, null);
  }

  /** Keeps {@code runs}, which must be maximal, sorted and as long as {@code characters}. */
  public static Text fromRuns(String characters, Run[] runs) {
    return new FlatText(characters, runs);
  }

  public abstract int length();

  /** Returns whether this is the text that its node was created with. */
  public abstract boolean isInitial();

  /** Returns all characters, in linear time. */
  public final String getCharacters() {
    return substring(0, length());
  }

  public abstract char charAt(int index);

  public abstract String substring(int from, int to);

  /** Returns the runs, in linear time; the caller must not modify the array. */
  public abstract Run[] getRuns();

  /** Passes each run and its characters to {@code action}. */
  public final void forEachRun(BiConsumer<Run, String> action) {
    int start = 0;
    for (Run run : getRuns()) {
      action.accept(run, substring(start, start + run.length()));
      start += run.length();
    }
  }

  public abstract RunCursor openRunCursor();

  /** Returns the key of the character at {@code index}. */
  public abstract int[] getKey(int index);

  /** Returns the number of characters whose key is less than {@code key}. */
  public final int getRank(int[] key, SiteTable sites) {
    return countKeys(key, false, sites);
  }

  /** Returns the number of characters whose key is at most {@code key}. */
  public final int getRankAfter(int[] key, SiteTable sites) {
    return countKeys(key, true, sites);
  }

  /**
   * Returns the characters of one run that a site numbered from the offset {@code start} to before
   * {@code end}; of several such runs, the one with the lowest offsets.
   */
  public abstract @Nullable Piece findPiece(int siteIndex, long start, long end, SiteTable sites);

  /**
   * Returns whether {@code test} holds for the newest id of a run. It is given each run at most
   * once, and at least the {@code count} newest of each site that passes {@code siteFilter}.
   */
  public abstract boolean hasRecentId(IntPredicate siteFilter, int count, LongPredicate test);

  /**
   * Returns runs in any order: at least the restored ones, the newest of each site, and those whose
   * newest id fails {@code isOld}. If an id passes that, so must all earlier ones of its site.
   */
  public abstract List<Run> listRecentRuns(LongPredicate isOld);

  /** Returns the characters from {@code from} (inclusive) to {@code to} (exclusive). */
  public abstract Text slice(int from, int to);

  /** Replaces {@code count} characters at {@code index} by those of {@code run}, if it is given. */
  public abstract Text replace(int index, int count, @Nullable Run run, String replacement);

  /** Returns this text with the characters of {@code other}, between whose keys it has none. */
  public final Text insertAll(Text other, SiteTable sites) {
    Text result = this;
    int start = 0;
    for (Run run : other.getRuns()) {
      String characters = other.substring(start, start + run.length());
      result = result.replace(result.getRank(run.key(), sites), 0, run, characters);
      start += run.length();
    }
    return result;
  }

  /** Returns an equal text in which {@link #findPiece} takes at most logarithmic time. */
  public abstract Text toIndexed();

  /** Returns an equal text that is quick to read and slice, in linear time. */
  public final Text toFlat() {
    return this instanceof FlatText ? this : new FlatText(getCharacters(), getRuns());
  }

  /** Returns the {@link String#hashCode} of the characters. */
  public abstract int hashCharacters();

  /** Returns a hash of the set of the characters' identities, which is the same on every peer. */
  public abstract long hashIdentities(SiteTable sites);

  /** Returns null unless this text shares memory with its other versions. */
  public abstract @Nullable Lineage getLineage();

  abstract int countKeys(int[] bound, boolean isInclusive, SiteTable sites);

  /** The terms of adjacent runs cancel, so a sum does not depend on where runs are divided. */
  static long hashRun(int siteIndex, long offset, int length, SiteTable sites) {
    long start = Hashes.mix(sites.getSite(siteIndex)) + offset;
    return Hashes.mix(start + (long) OrderKeys.OFFSET_STEP * length) - Hashes.mix(start);
  }
}
