package keel.formats.replacement;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import keel.core.Change;
import keel.core.Mark;
import keel.core.NodePlanner;
import keel.core.NodeView;
import keel.core.Operation;
import keel.core.replace.RangeReplacement;
import keel.core.replace.Replacement;
import keel.formats.presentation.PresentedText;
import keel.formats.presentation.Presenter;
import keel.formats.replacement.RunningText.Match;
import keel.formats.xml.InlineContent;
import keel.formats.xml.Reserved;
import keel.formats.xml.Titles;

/**
 * Applies a {@link Replacement} to what nodes print. The stored characters differ from that: "30
 * ±4" and 10³ are stored as 304 and 103 under marks, a footnote is in the attribute of a mark, and
 * a title node repeats a label. Used by one thread at a time.
 */
public record PrintedReplacement(Presenter presenter, Replacement replacement)
    implements NodePlanner {
  private static final Set<String> SCRIPT_STYLES = Set.of("superscript", "subscript");

  private static final String NAVIGATION_TITLE = "navtitle";

  /** The words that DocBook prints for a reference to the element. */
  private static final String REFERENCE_LABEL = "xreflabel";

  private static final List<String> PRINTED_ATTRIBUTES = List.of(NAVIGATION_TITLE, REFERENCE_LABEL);

  private static final Pattern DIGITS = Pattern.compile("\\d+");

  private static final Pattern EXPONENT_SIGN = Pattern.compile("(?<=[\\p{L}\\p{N}])[-+−–]\\d");

  /** A position inside a number, or after a letter inside a word of a script that uses spaces. */
  private static final Pattern TOKEN_INTERIOR =
      Pattern.compile(
          "(?<=\\p{N}[-−.,/⁄]?)(?=[-−.,/⁄]?\\p{N})"
              + "|(?<=[\\p{L}&&[^\\u2E80-\\uFFFF]])(?=[\\p{L}\\p{N}&&[^\\u2E80-\\uFFFF]])");

  private record ObjectChange(Mark before, Mark after, int matchCount) {}

  public int countMatches(NodeView node) {
    return listLabelMatches(node).size()
        + PRINTED_ATTRIBUTES.stream()
            .mapToInt(name -> listAttributeMatches(node, name).size())
            .sum()
        + node.marks().stream()
            .mapToInt(mark -> listPlainMatches(getReferenceLabel(mark)).size())
            .sum()
        + (isTitleNode(node) ? 0 : listTextMatches(node).size())
        + listObjectChanges(node).stream().mapToInt(ObjectChange::matchCount).sum();
  }

  /** Returns whether {@code node} is a title node that changes with its label, uncounted. */
  public boolean followsLabel(NodeView node) {
    return isTitleNode(node) && !listTextMatches(node).isEmpty();
  }

  /** Returns what {@link #planOperations} changes for a reader. */
  public List<Change> listChanges(NodeView node) {
    List<Change> changes = new ArrayList<>();
    changes.add(
        new Change(node.id(), Change.Kind.RENAMED, null, node.label(), replaceInLabel(node), null));
    PRINTED_ATTRIBUTES.forEach(name -> changes.add(createAttributeChange(node, name)));
    for (Mark mark : node.marks()) {
      changes.add(
          new Change(
              node.id(),
              Change.Kind.ATTRIBUTE,
              REFERENCE_LABEL,
              getReferenceLabel(mark),
              getReferenceLabel(replaceInMark(mark)),
              null));
    }
    if (!isTitleNode(node)) {
      changes.add(
          createTextChange(
              node, new InlineContent(node.text(), node.marks()), replaceInText(node)));
    }
    for (ObjectChange object : listObjectChanges(node)) {
      changes.add(
          createTextChange(
              node, readObject(object.before).getContent(), readObject(object.after).getContent()));
    }
    changes.removeIf(change -> change.before().equals(change.after()));
    return changes;
  }

  @Override
  public List<Operation> planOperations(NodeView node) {
    List<Operation> operations = new ArrayList<>();
    String label = replaceInLabel(node);
    if (!label.equals(node.label())) {
      operations.add(new Operation.Relabel(node.id(), label, node.label()));
    }
    for (String name : PRINTED_ATTRIBUTES) {
      Change change = createAttributeChange(node, name);
      if (!change.before().equals(change.after())) {
        operations.add(new Operation.SetAttribute(node.id(), name, change.after()));
      }
    }
    Map<Mark, Mark> changedObjects = new HashMap<>();
    for (ObjectChange object : listObjectChanges(node)) {
      changedObjects.put(object.before, object.after);
      // A new character makes concurrent changes of one object a conflict of the text.
      List<Mark> marks = new ArrayList<>(node.marks());
      Collections.replaceAll(marks, object.before, object.after);
      new RangeReplacement(
              object.before.from(), object.before.to(), String.valueOf(Mark.OBJECT_CHARACTER))
          .planOperations(
              new NodeView(
                  node.id(),
                  node.parent(),
                  node.type(),
                  node.label(),
                  node.text(),
                  node.attributes(),
                  marks,
                  node.state()),
              operations);
    }
    List<Mark> rewritten = listRewrittenMarks(node.marks());
    for (Mark mark : rewritten.reversed()) {
      operations.add(
          new Operation.RemoveMark(node.id(), mark.from(), mark.to(), mark.type(), null));
    }
    for (Mark mark : rewritten) {
      operations.add(
          new Operation.AddMark(
              node.id(), replaceInMark(changedObjects.getOrDefault(mark, mark)), null));
    }
    listPartsDescending(listTextMatches(node)).forEach(part -> part.planSplice(node, operations));
    return operations;
  }

  private static Change createTextChange(NodeView node, InlineContent before, InlineContent after) {
    return Change.createTextChange(
        node.id(), before.text(), before.marks(), after.text(), after.marks());
  }

  private InlineContent replaceInText(NodeView node) {
    return applyMatches(new InlineContent(node.text(), node.marks()), listTextMatches(node));
  }

  private static InlineContent applyMatches(InlineContent content, List<Match> matches) {
    StringBuilder text = new StringBuilder(content.text());
    List<Mark> marks = new ArrayList<>(content.marks());
    for (RangeReplacement part : listPartsDescending(matches)) {
      text.replace(part.from(), part.to(), part.insert());
      marks.replaceAll(mark -> mapMark(mark, part));
    }
    marks.removeIf(mark -> mark.from() >= mark.to());
    return new InlineContent(text.toString(), marks);
  }

  private static List<RangeReplacement> listPartsDescending(List<Match> matches) {
    return matches.stream().flatMap(match -> match.parts().stream()).toList().reversed();
  }

  /** The text that {@code part} inserts gets the marks of the first character that it removes. */
  private static Mark mapMark(Mark mark, RangeReplacement part) {
    int shift = part.insert().length() - (part.to() - part.from());
    boolean keepsStart = mark.from() <= part.from() && mark.from() < part.to();
    return new Mark(
        keepsStart ? mark.from() : Math.max(mark.from(), part.to()) + shift,
        mark.to() <= part.from() ? mark.to() : Math.max(mark.to(), part.to()) + shift,
        mark.type(),
        mark.attributes());
  }

  private static boolean isTitleNode(NodeView node) {
    return node.attributes().containsKey(Reserved.LABEL);
  }

  /** A later {@code node} may have a parent that the state of the presenter lacks. */
  private NodeView getPresentedNode(NodeView node) {
    return presenter.tree.getNode(node.id());
  }

  private String replaceInLabel(NodeView node) {
    return applyMatches(new InlineContent(node.label(), List.of()), listLabelMatches(node)).text();
  }

  private List<Match> listLabelMatches(NodeView node) {
    if (!replacement.occursIn(node.label())) {
      return List.of();
    }
    PresentedText title = presenter.presentNode(getPresentedNode(node), true).title();
    boolean isAligned = title.source().startsWith(node.label());
    return listMatches(
        new InlineContent(node.label(), List.of()), isAligned ? title.spans() : List.of());
  }

  private Change createAttributeChange(NodeView node, String name) {
    String value = node.attributes().getOrDefault(name, "");
    return new Change(
        node.id(),
        Change.Kind.ATTRIBUTE,
        name,
        value,
        applyMatches(new InlineContent(value, List.of()), listAttributeMatches(node, name)).text(),
        null);
  }

  private List<Match> listAttributeMatches(NodeView node, String name) {
    String value = node.attributes().getOrDefault(name, "");
    List<Match> matches = listPlainMatches(value);
    return matches.isEmpty() || !name.equals(NAVIGATION_TITLE) || printsNavigationTitle(node, value)
        ? matches
        : List.of();
  }

  /** The attribute is printed only if its DITA map entry has no other title. */
  private boolean printsNavigationTitle(NodeView node, String title) {
    return presenter.findLabelNode(getPresentedNode(node)).label().isEmpty()
        && Titles.computeLabel(
                presenter.presentNode(getPresentedNode(node), true).title().formatPrinted())
            .equals(Titles.computeLabel(title));
  }

  /** Removing a changed mark also cuts the overlapping marks of its type. */
  private List<Mark> listRewrittenMarks(List<Mark> marks) {
    List<Mark> changed = marks.stream().filter(mark -> !replaceInMark(mark).equals(mark)).toList();
    while (true) {
      List<Mark> known = changed;
      changed =
          marks.stream()
              .filter(
                  mark ->
                      known.stream()
                          .anyMatch(
                              other ->
                                  other.type().equals(mark.type())
                                      && other.from() < mark.to()
                                      && mark.from() < other.to()))
              .toList();
      if (changed.size() == known.size()) {
        return changed;
      }
    }
  }

  private Mark replaceInMark(Mark mark) {
    String label = getReferenceLabel(mark);
    List<Match> matches = listPlainMatches(label);
    if (matches.isEmpty()) {
      return mark;
    }
    Map<String, String> attributes = new TreeMap<>(mark.attributes());
    attributes.put(
        REFERENCE_LABEL, applyMatches(new InlineContent(label, List.of()), matches).text());
    return new Mark(mark.from(), mark.to(), mark.type(), attributes);
  }

  private static String getReferenceLabel(Mark mark) {
    return mark.attributes().getOrDefault(REFERENCE_LABEL, "");
  }

  private List<Match> listPlainMatches(String text) {
    return replacement.occursIn(text)
        ? listMatches(new InlineContent(text, List.of()), List.of())
        : List.of();
  }

  /** After a rename, the text of a title node is no longer printed. */
  private List<Match> listTextMatches(NodeView node) {
    return isTitleNode(node)
            && !Titles.computeLabel(node.text())
                .equals(
                    presenter
                        .findLabelNode(presenter.findTitleOwner(getPresentedNode(node)))
                        .label())
        ? List.of()
        : listMatches(node, new InlineContent(node.text(), node.marks()));
  }

  private List<ObjectChange> listObjectChanges(NodeView node) {
    List<ObjectChange> changes = new ArrayList<>();
    InlineContent text = new InlineContent(node.text(), node.marks());
    for (Mark mark : node.marks()) {
      if (mark.type().startsWith("#") || !text.isObject(mark)) {
        continue;
      }
      ObjectContent object = readObject(mark);
      InlineContent content = object.getContent();
      List<Match> matches = listMatches(node, content);
      if (matches.isEmpty()
          || !presenter
              .presentContent(getPresentedNode(node), text.extractRange(mark.from(), mark.to()))
              .spans()
              .stream()
              .allMatch(PresentedText.Span::isPrinted)) {
        continue;
      }
      matches.reversed().forEach(object::replaceRange);
      Map<String, String> attributes = new TreeMap<>(mark.attributes());
      attributes.put(Reserved.OBJECT, object.formatXml());
      changes.add(
          new ObjectChange(
              mark, new Mark(mark.from(), mark.to(), mark.type(), attributes), matches.size()));
    }
    return changes;
  }

  private static ObjectContent readObject(Mark object) {
    return new ObjectContent(object.attributes().getOrDefault(Reserved.OBJECT, ""));
  }

  private List<Match> listMatches(NodeView holder, InlineContent content) {
    return replacement.occursIn(content.text().replace(String.valueOf(Mark.OBJECT_CHARACTER), ""))
        ? listMatches(content, presenter.presentContent(getPresentedNode(holder), content).spans())
        : List.of();
  }

  /**
   * Generated words end a word or number. A match may include their position, unless it would read
   * the characters on both sides as one word or number.
   */
  private List<Match> listMatches(InlineContent content, List<PresentedText.Span> spans) {
    RunningText running = new RunningText(content, spans);
    String text = running.text;
    BitSet partEnds = new BitSet();
    BitSet scriptEdges = new BitSet();
    BitSet signEdges = new BitSet();
    BitSet prefixEnds = new BitSet();
    partEnds.set(text.length());
    Matcher sign = EXPONENT_SIGN.matcher(text).useTransparentBounds(true);
    for (PresentedText.Span span : spans) {
      int from = running.mapOffset(span.from());
      int to = running.mapOffset(span.to());
      if (!span.generated().before().isEmpty() || (span.note() != null && span.isPrinted())) {
        partEnds.set(from);
      }
      if (!span.generated().after().isEmpty()) {
        partEnds.set(to);
      }
      if (SCRIPT_STYLES.contains(span.style())) {
        scriptEdges.set(from);
        scriptEdges.set(to);
        prefixEnds.set(to, prefixEnds.get(to) || isPrefixScript(text, from, to, span, spans));
        if (replacement.isWholeWord() && sign.region(from, to).lookingAt()) {
          signEdges.set(from, from + 2);
        }
      }
    }
    BitSet tokenEnds = new BitSet();
    tokenEnds.set(text.length());
    Matcher interior = TOKEN_INTERIOR.matcher(text).useTransparentBounds(true);
    partEnds.stream().filter(end -> interior.region(end, end).matches()).forEach(tokenEnds::set);
    BitSet candidates = findMatchesInParts(text, partEnds);
    candidates.or(findMatchesInParts(text, tokenEnds));
    List<Match> matches = new ArrayList<>();
    int previousEnd = 0;
    for (int offset : candidates.stream().toArray()) {
      RangeReplacement range = replacement.createRange(text, offset);
      if (offset >= previousEnd
          && !signEdges.get(offset)
          && !signEdges.get(range.to())
          && !misreadsNumber(text.substring(offset, range.to()), offset, scriptEdges)) {
        Match match =
            !detachesPrefix(text, range, prefixEnds)
                ? running.createMatch(range)
                : offset > previousEnd && scriptEdges.get(offset)
                    ? running.createBaselineMatch(range, scriptEdges)
                    : null;
        if (match != null) {
          matches.add(match);
          previousEnd = range.to();
        }
      }
    }
    return matches;
  }

  /** Returns whether the script {@code span} is a numerator, or precedes its word as in ¹⁴C. */
  private static boolean isPrefixScript(
      String text, int from, int to, PresentedText.Span span, List<PresentedText.Span> spans) {
    if (to >= text.length() || !DIGITS.matcher(text.substring(from, to)).matches()) {
      return false;
    }
    return from == 0
        || !Character.isLetterOrDigit(text.codePointBefore(from))
        || ("/⁄".indexOf(text.charAt(to)) >= 0
            && spans.stream()
                .anyMatch(
                    other -> other.style().equals("subscript") && other.from() == span.to() + 1));
  }

  /**
   * Returns whether {@code range} leaves no number before the character that follows a prefix
   * script, so that other text would be raised, as 0.5 in place of ¹/₂.
   */
  private static boolean detachesPrefix(String text, RangeReplacement range, BitSet prefixEnds) {
    return !range.insert().isEmpty()
        && prefixEnds.get(range.from() + 1, range.to()).stream()
            .map(offset -> text.codePointAt(range.from() + 1 + offset))
            .filter(next -> Character.isLetter(next) || next == '/' || next == '⁄')
            .anyMatch(
                next ->
                    DIGITS
                        .matcher(range.insert())
                        .results()
                        .noneMatch(
                            number ->
                                range.insert().startsWith(Character.toString(next), number.end())));
  }

  /** Searches each part of {@code text} separately, and returns the offsets in {@code text}. */
  private BitSet findMatchesInParts(String text, BitSet partEnds) {
    BitSet offsets = new BitSet();
    for (int start = 0; start < text.length(); start = partEnds.nextSetBit(start + 1)) {
      String part = text.substring(start, partEnds.nextSetBit(start + 1));
      for (int offset : replacement.listMatches(part).toIntArray()) {
        offsets.set(start + offset);
      }
    }
    return offsets;
  }

  /** Returns whether the occurrence at {@code offset} would change, say, 10³ as the number 103. */
  private boolean misreadsNumber(String occurrence, int offset, BitSet scriptEdges) {
    return !scriptEdges.isEmpty()
        && DIGITS
            .matcher(occurrence)
            .results()
            .filter(
                number ->
                    !scriptEdges.get(offset + number.start() + 1, offset + number.end()).isEmpty())
            .anyMatch(
                number ->
                    DIGITS
                        .matcher(replacement.replace())
                        .results()
                        .noneMatch(kept -> kept.group().equals(number.group())));
  }
}
