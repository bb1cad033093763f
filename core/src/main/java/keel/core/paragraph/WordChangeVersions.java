package keel.core.paragraph;

import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import keel.core.PinnedUnicode;
import keel.core.state.Entry;
import keel.core.state.EntryKind;
import keel.core.state.HiddenSide;
import keel.core.state.Node;
import keel.core.state.OrderKeys;
import keel.core.state.PackedIds;
import keel.core.state.Run;
import keel.core.state.SiteTable;
import keel.core.state.Text;
import keel.core.text.Words;

/**
 * Rebuilds what each author had in whole words whose characters format 1 has merged. Such an edit
 * records the first and the last word that it left, and nothing of what it removed.
 */
final class WordChangeVersions {
  /** A change, and the offsets of the merged characters between its keys. */
  private record Span(Entry.WordChange change, int from, int to) {
    int getSiteIndex() {
      return PackedIds.getSiteIndex(change.id());
    }

    boolean containsOffset(int offset) {
      return from <= offset && offset < to;
    }
  }

  private final Node family;
  private final Text merged;
  private final String characters;
  private final SiteTable sites;
  private final List<Span> spans = new ArrayList<>();

  /** The sites of later formats, whose characters no author of format 1 has seen. */
  private final IntSet upgradedSites;

  /** {@code changes} are in the order of their first keys. */
  WordChangeVersions(Node family, Text merged, List<Entry.WordChange> changes, SiteTable sites) {
    this.family = family;
    this.merged = merged;
    this.sites = sites;
    characters = merged.getCharacters();
    upgradedSites = FormatOneHead.findUpgradedSites(List.of(family));
    for (Entry.WordChange change : changes) {
      spans.add(
          new Span(
              change,
              merged.getRank(change.first(), sites),
              merged.getRankAfter(change.last(), sites)));
    }
  }

  /** Returns the sides of format 1, the complete ones first, and then those of the heads. */
  List<HiddenSide> listSides() {
    List<HiddenSide> sides = new ArrayList<>();
    groupSpans().forEach(own -> sides.add(buildSide(own)));
    sides.sort(
        Comparator.comparing((HiddenSide side) -> side.text().contains(Words.UNKNOWN_TEXT))
            .thenComparing(HiddenSide::author, sites::compareIds));
    sides.addAll(listHeadSides());
    return addUnrecordedWords(sides);
  }

  List<HiddenSide> listHeadSides() {
    return family.<Entry.TextHead>getList(EntryKind.TEXT_HEAD).stream()
        .map(this::buildSide)
        .toList();
  }

  /** Two changes of one site in one word came from clients that did not see each other. */
  private List<List<Span>> groupSpans() {
    List<List<Span>> groups = new ArrayList<>();
    for (Span span : spans) {
      groups.stream()
          .filter(group -> isSuccessor(group.getLast(), span))
          .findFirst()
          .ifPresentOrElse(
              group -> group.add(span), () -> groups.add(new ArrayList<>(List.of(span))));
    }
    return groups;
  }

  private boolean isSuccessor(Span previous, Span next) {
    return previous.getSiteIndex() == next.getSiteIndex()
        && OrderKeys.compare(previous.change.last(), next.change.first(), sites) < 0
        && (previous.to < next.from || spans.size() > 2 || !upgradedSites.isEmpty());
  }

  private HiddenSide buildSide(List<Span> own) {
    StringBuilder text = new StringBuilder();
    int offset = 0;
    for (Span span : own) {
      appendWords(text, readSeenText(offset, span.from, span.getSiteIndex()));
      appendWords(text, span.change.word());
      offset = span.to;
    }
    appendWords(text, readSeenText(offset, characters.length(), own.getLast().getSiteIndex()));
    return WordChangeSides.createSide(own.getLast().change.id(), text.toString());
  }

  /**
   * Returns what the site {@code siteIndex} had between two offsets at which it changed no word.
   */
  private String readSeenText(int from, int to, int siteIndex) {
    StringBuilder text = new StringBuilder();
    boolean isComplete = true;
    for (int offset = from; offset < to; offset++) {
      int typist = OrderKeys.getSiteIndex(merged.getKey(offset));
      if (typist == siteIndex || !(upgradedSites.contains(typist) || isChangedBy(typist, offset))) {
        text.append(characters.charAt(offset));
        for (Span span : spans) {
          isComplete &= typist == siteIndex || !span.containsOffset(offset);
        }
      }
    }
    return isComplete || PinnedUnicode.isBlank(text.toString())
        ? text.toString()
        : text + Words.UNKNOWN_TEXT;
  }

  /** Returns whether {@code offset} lies within or between the changes of a site. */
  private boolean isChangedBy(int siteIndex, int offset) {
    List<Span> own = spans.stream().filter(span -> span.getSiteIndex() == siteIndex).toList();
    return !own.isEmpty() && own.getFirst().from <= offset && offset < own.getLast().to;
  }

  /** The characters that a concurrent edit of format 1 removed from this version are unknown. */
  private HiddenSide buildSide(Entry.TextHead head) {
    StringBuilder text = new StringBuilder();
    merged.forEachRun(
        (Run run, String part) -> {
          if (run.getSiteIndex() == SiteTable.INITIAL_SITE || head.covers(run.getNewestId())) {
            text.append(part);
          }
        });
    return WordChangeSides.createSide(head.id(), text + Words.UNKNOWN_TEXT);
  }

  /** Format 1 recorded no change for words typed beside a conflict, so every side gets those. */
  private List<HiddenSide> addUnrecordedWords(List<HiddenSide> sides) {
    String recorded = String.join(" ", sides.stream().map(HiddenSide::text).toList());
    StringBuilder prefix = new StringBuilder();
    StringBuilder suffix = new StringBuilder();
    StringBuilder target = prefix;
    for (int start = 0, end; start < characters.length(); start = end + 1) {
      end = Words.findEnd(characters, start);
      if (start < end && isRecorded(merged.slice(start, end), recorded)) {
        target = suffix;
      } else {
        appendWords(target, characters.substring(start, end));
      }
    }
    List<HiddenSide> result = new ArrayList<>();
    for (HiddenSide side : sides) {
      StringBuilder text = new StringBuilder(prefix);
      appendWords(text, side.text());
      appendWords(text, suffix.toString());
      result.add(WordChangeSides.createSide(side.author(), text.toString()));
    }
    return result;
  }

  private static boolean isRecorded(Text word, String recorded) {
    List<String> parts = new ArrayList<>();
    word.forEachRun((_, part) -> parts.add(part));
    return parts.stream().allMatch(recorded::contains)
        || (parts.size() > 1
            && word.getCharacters().chars().allMatch(unit -> recorded.indexOf(unit) >= 0));
  }

  /** Appends {@code words}, after a space if they would otherwise extend a word. */
  private static void appendWords(StringBuilder text, String words) {
    int end = text.length();
    if (Words.isInsideWord(text.append(words), end)) {
      text.insert(end, ' ');
    }
  }
}
