package keel.core.conflict;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import keel.core.Mark;
import keel.core.MergeRules;
import keel.core.conflict.TextConflict.Version;
import keel.core.legacy.LegacyTextMerger;
import keel.core.state.HiddenSide;
import keel.core.state.SiteTable;
import keel.core.text.Marks;
import org.jspecify.annotations.Nullable;

/**
 * Collects the versions of one text conflict. Most sides of a contended text are copies, or are
 * archived and so read alike. Each distinct text is therefore built and compared once.
 */
final class ConflictVersions {
  /** A side's characters and marks, which replace the offsets from {@code start} to {@code end}. */
  private record Replacement(String text, List<Mark> marks, int start, int end) {}

  /** The whole range after a replacement. Equal ones have the same {@code contentIndex}. */
  private record Rendering(String text, List<Mark> marks, int contentIndex) {}

  /** Two incomplete sides can differ in the text that they lack. */
  private record Identity(int contentIndex, boolean isIncomplete, long author, long baseDelta) {
    Identity(int contentIndex) {
      this(contentIndex, false, 0, 0);
    }
  }

  private record Candidate(Version version, Identity identity) {}

  private record AuthoredIdentity(long author, Identity identity) {}

  private final String shownText;
  private final List<Mark> shownMarks;
  private final MergeRules rules;
  private final SiteTable sites;
  private final Map<Replacement, Rendering> renderings = new HashMap<>();
  private final Map<List<Object>, Integer> indexesByContent = new HashMap<>();
  private final Map<AuthoredIdentity, Candidate> candidates = new LinkedHashMap<>();
  private final LongSet authors = new LongOpenHashSet();

  ConflictVersions(String shownText, List<Mark> shownMarks, MergeRules rules, SiteTable sites) {
    this.shownText = shownText;
    this.shownMarks = shownMarks;
    this.rules = rules;
    this.sites = sites;
  }

  /** Adds the version that has {@code side} instead of the offsets {@code start} to {@code end}. */
  void addSide(HiddenSide side, int start, int end) {
    Rendering rendering =
        renderings.computeIfAbsent(
            new Replacement(side.text(), side.marks(), start, end), this::renderReplacement);
    Identity identity =
        side.isIncomplete() && !LegacyTextMerger.implementsRules(rules)
            ? new Identity(rendering.contentIndex, true, side.author(), side.baseDelta())
            : new Identity(rendering.contentIndex);
    authors.add(side.author());
    candidates.computeIfAbsent(
        new AuthoredIdentity(side.author(), identity),
        _ ->
            new Candidate(
                new Version(side.author(), rendering.text, rendering.marks, side, start),
                identity));
  }

  boolean hasAuthor(long author) {
    return authors.contains(author);
  }

  /** Returns {@code shown}, and then by author and text each side that equals no earlier one. */
  List<Version> listDistinct(@Nullable Version shown) {
    List<Candidate> sorted = new ArrayList<>(candidates.values());
    sorted.sort(
        Comparator.comparing(
            Candidate::version,
            Comparator.comparing(Version::author, sites::compareIds).thenComparing(Version::text)));
    if (shown != null) {
      sorted.addFirst(
          new Candidate(shown, new Identity(findContentIndex(shown.text(), shown.marks()))));
    }
    Set<Identity> listed = new HashSet<>();
    List<Version> versions = new ArrayList<>();
    for (Candidate candidate : sorted) {
      if (listed.add(candidate.identity)) {
        versions.add(candidate.version);
      }
    }
    return versions;
  }

  private Rendering renderReplacement(Replacement side) {
    List<Mark> marks = Marks.sliceMarks(shownMarks, 0, side.start, 0);
    side.marks.forEach(mark -> marks.add(mark.shift(side.start)));
    marks.addAll(
        Marks.sliceMarks(
            shownMarks, side.end, shownText.length(), side.start + side.text.length()));
    String text = shownText.substring(0, side.start) + side.text + shownText.substring(side.end);
    return new Rendering(text, List.copyOf(marks), findContentIndex(text, marks));
  }

  private int findContentIndex(String text, List<Mark> marks) {
    return indexesByContent.computeIfAbsent(
        List.of(text, Marks.computeCoverage(rules == MergeRules.FORMAT_2 ? List.of() : marks)),
        _ -> indexesByContent.size());
  }
}
