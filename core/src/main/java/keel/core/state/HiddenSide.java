package keel.core.state;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import keel.core.Hashes;
import keel.core.Mark;

/**
 * What one author had in the range of an {@link Entry.TextSides} entry.
 *
 * @param author the id of that author's latest change there
 * @param sources the keys of the characters, under which a resolution restores them
 * @param baseDelta the {@link Text#hashIdentities hash} of its <i>base</i>, the text that both this
 *     side and the winner started from, minus its own; or 0 if unknown. Adding the same characters
 *     to both does not change it. It is shifted left by one bit, which is set if the side's author
 *     has also changed the marks of a number. For an {@linkplain #toArchived archived} side, it is
 *     the id of its content
 */
public record HiddenSide(
    long author, String text, List<Mark> marks, List<Source> sources, long baseDelta) {
  /** Stands for the characters of a side that only the history has. */
  public static final String UNKNOWN_TEXT = "[…]";

  /**
   * The characters from {@code offset} of the side on are {@code run} of the text {@code family}.
   */
  public record Source(int offset, long family, Run run) {}

  public HiddenSide(long author, String text, List<Mark> marks, List<Source> sources) {
    this(author, text, marks, sources, 0);
  }

  /** Returns a side with the characters of {@code text}, which belong to {@code family}. */
  public static HiddenSide of(long author, long family, Text text, List<Mark> marks) {
    List<Source> sources = new ArrayList<>();
    int offset = 0;
    for (Run run : text.getRuns()) {
      sources.add(new Source(offset, family, new Run(run.key(), run.length(), Run.ORIGINAL_ONLY)));
      offset += run.length();
    }
    return new HiddenSide(author, text.getCharacters(), marks, sources);
  }

  public static HiddenSide concatenateSides(List<HiddenSide> parts) {
    StringBuilder text = new StringBuilder();
    List<Mark> marks = new ArrayList<>();
    List<Source> sources = new ArrayList<>();
    for (HiddenSide part : parts) {
      part.marks().forEach(mark -> marks.add(mark.shift(text.length())));
      part.sources()
          .forEach(
              source ->
                  sources.add(
                      new Source(text.length() + source.offset(), source.family(), source.run())));
      text.append(part.text());
    }
    return new HiddenSide(
        parts.getFirst().author(),
        text.toString(),
        marks,
        sources,
        parts.stream().mapToLong(HiddenSide::baseDelta).sum());
  }

  /** Returns this side without its last {@code count} code units, which its base has too. */
  public HiddenSide removeSuffix(int count) {
    int end = text.length() - count;
    return new HiddenSide(
        author,
        text.substring(0, end),
        marks.stream()
            .filter(mark -> mark.from() < end)
            .map(
                mark ->
                    new Mark(mark.from(), Math.min(mark.to(), end), mark.type(), mark.attributes()))
            .toList(),
        sources.stream()
            .filter(each -> each.offset < end)
            .map(
                each ->
                    new Source(
                        each.offset,
                        each.family,
                        each.run.slice(0, Math.min(each.run.length(), end - each.offset))))
            .toList(),
        baseDelta);
  }

  /** Returns whether all its keys in {@code family} lie between {@code lower} and {@code upper}. */
  public boolean isBetween(long family, int[] lower, int[] upper, SiteTable sites) {
    return sources.stream()
        .filter(source -> source.family == family)
        .map(Source::run)
        .allMatch(
            run ->
                OrderKeys.compare(lower, run.key(), sites) < 0
                    && OrderKeys.compare(run.getKey(run.length() - 1), upper, sites) < 0);
  }

  /** Returns the offset of the first {@link #UNKNOWN_TEXT} that no author typed, or -1. */
  public int findUnknownText() {
    int offset = text.indexOf(UNKNOWN_TEXT);
    while (offset >= 0 && hasKey(offset)) {
      offset = text.indexOf(UNKNOWN_TEXT, offset + 1);
    }
    return offset;
  }

  private boolean hasKey(int offset) {
    return sources.stream()
        .anyMatch(
            source -> source.offset <= offset && offset < source.offset + source.run.length());
  }

  public boolean isIncomplete() {
    return findUnknownText() >= 0;
  }

  /** A side that pruning has left incomplete has no base. */
  public boolean isArchived() {
    return baseDelta != 0 && isIncomplete();
  }

  /**
   * Returns this side of an entry with {@code winner}, with an id in place of its content. All
   * copies of a side have the same id, on every peer.
   */
  public HiddenSide toArchived(long winner) {
    if (isArchived()) {
      return this;
    }
    long hash = Hashes.combine(PackedIds.getCounter(winner), baseDelta);
    hash = text.chars().asLongStream().reduce(hash, Hashes::combine);
    for (Mark mark : marks) {
      hash =
          LongStream.of(
                  mark.from(), mark.to(), mark.type().hashCode(), mark.attributes().hashCode())
              .reduce(hash, Hashes::combine);
    }
    return new HiddenSide(
        author, UNKNOWN_TEXT, List.of(), List.of(), encodeBaseDelta(hash | 1, false));
  }

  public HiddenSide withBaseDelta(long newBaseDelta) {
    return new HiddenSide(author, text, marks, sources, newBaseDelta);
  }

  /** Returns whether {@code other} has exactly the characters of this side's base. */
  public boolean hasBase(Text other, SiteTable sites) {
    return baseDelta != 0 && hashBase(sites) << 1 == other.hashIdentities(sites) << 1;
  }

  public boolean hasMarkChange() {
    return (baseDelta & 1) != 0;
  }

  public static long encodeBaseDelta(long hashDifference, boolean hasMarkChange) {
    return hashDifference << 1 | (hasMarkChange ? 1 : 0);
  }

  /** Requires a {@code baseDelta} other than 0. */
  public long hashBase(SiteTable sites) {
    long hash = baseDelta >> 1;
    for (Source source : sources) {
      Run run = source.run;
      hash += Text.hashRun(run.getSiteIndex(), run.getOffset(), run.length(), sites);
    }
    return hash;
  }

  /** Returns the characters of a side that lies in one family. */
  public Text toText(SiteTable sites) {
    return sources.isEmpty() ? Text.EMPTY : toText(sources.getFirst().family, sites);
  }

  /** Returns the characters that belong to {@code family}. */
  public Text toText(long family, SiteTable sites) {
    Text result = Text.EMPTY;
    for (Source source : sources) {
      if (source.family == family) {
        int index = result.getRank(source.run.key(), sites);
        result = result.replace(index, 0, source.run, getCharacters(source));
      }
    }
    return result;
  }

  public String getCharacters(Source source) {
    return text.substring(source.offset, source.offset + source.run.length());
  }
}
