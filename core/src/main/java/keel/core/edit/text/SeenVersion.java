package keel.core.edit.text;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import keel.core.Operation;
import keel.core.SeenText;
import keel.core.SeenText.SeenRun;
import keel.core.edit.context.EditContext;
import keel.core.edit.context.Revision;
import keel.core.edit.context.TextContext;
import keel.core.paragraph.NodeText;
import keel.core.state.Entry;
import keel.core.state.Node;
import keel.core.state.OrderKeys;
import keel.core.state.PackedIds;
import keel.core.state.Run;
import keel.core.state.SiteTable;
import keel.core.state.Text;
import keel.core.tree.Joins;
import org.jspecify.annotations.Nullable;

/**
 * Finds the latest version of a paragraph that has exactly the characters which a client saw. A key
 * can extend that version without storing a merge, although no head may ever have had it.
 */
final class SeenVersion {
  /** The search reads each character, so a longer paragraph is left to {@link RevisionMerger}. */
  static final int MAX_LENGTH = 10_000;

  /** A stored or removed character, with the ids of the removals of each insertion of it. */
  private record KnownCharacter(
      Revision.Part part, Run run, char value, Map<Long, List<Long>> removalsByInsertion) {}

  private final EditContext edit;
  private final Revision current;
  private final List<Node> families;
  private final List<Entry.TextHead> heads;
  private final List<KnownCharacter> characters = new ArrayList<>();
  private final Map<SeenRun, Integer> seenOffsets = new HashMap<>();
  private final TextContext context = new TextContext();

  /** {@code heads} are those of the text of {@code node}, which must not be open. */
  SeenVersion(EditContext edit, Node node, List<Entry.TextHead> heads) {
    this.edit = edit;
    this.heads = heads;
    current = Revision.of(NodeText.of(edit.nodes, node));
    families = Joins.listConnectedFamilies(edit.nodes, node);
  }

  /** Returns the identities of the characters of {@code revision}. */
  static SeenText describeRevision(Revision revision, SiteTable sites) {
    List<SeenRun> runs = new ArrayList<>();
    for (Revision.Part part : revision.parts()) {
      for (Run run : part.familyText().slice(part.start(), part.end()).getRuns()) {
        runs.add(describeRun(part.family(), run, sites));
      }
    }
    return new SeenText(revision.toString(), runs);
  }

  private static SeenRun describeRun(long family, Run run, SiteTable sites) {
    int start = run.getOffset() / OrderKeys.OFFSET_STEP;
    return run.getSiteIndex() == SiteTable.INITIAL_SITE
        ? new SeenRun(sites.unpack(family), 0, start, run.length())
        : new SeenRun(null, sites.getSite(run.getSiteIndex()), start, run.length());
  }

  /**
   * Returns the state of the cursor of {@code splice} in {@code seen}, and stores the spaces that
   * only a merge had shown. Returns null, and changes nothing, if no version with all of this
   * device's changes has that text, or it no longer stores what {@code splice} removes.
   */
  TypingCursors.@Nullable State createState(SeenText seen, Operation.Splice splice) {
    int offset = splice.offset() + splice.deleteCount();
    if (current.length() > MAX_LENGTH) {
      return null;
    }
    families.forEach(context::addFamily);
    heads.forEach(context::addHead);
    current.parts().forEach(this::addCharacters);
    int seenOffset = 0;
    for (SeenRun run : seen.runs()) {
      for (int index = 0; index < run.length(); index++) {
        seenOffsets.put(
            new SeenRun(run.family(), run.site(), run.start() + index, 1), seenOffset++);
      }
    }
    if (!excludeUnseenChanges() || !coversBreaksAndGaps(context::covers)) {
      return null;
    }
    TreeMap<Integer, KnownCharacter> byOffset = new TreeMap<>();
    for (KnownCharacter character : characters) {
      Integer index = seenOffsets.get(getIdentity(character));
      if (index != null && (byOffset.isEmpty() || byOffset.lastKey() < index)) {
        byOffset.put(index, character);
      }
    }
    for (int index = 0; index < seen.characters().length(); index++) {
      KnownCharacter character = byOffset.get(index);
      boolean isRemoved = splice.offset() <= index && index < offset;
      boolean isValid =
          character == null
              ? !isRemoved
                  && seen.characters().charAt(index) == ' '
                  && byOffset.containsKey(index + 1)
              : !isRemoved || isRemovable(character, byOffset.get(offset - 1));
      if (!isValid) {
        return null;
      }
    }
    return new TypingCursors.State(buildRevision(byOffset), offset, chooseHead());
  }

  private SeenRun getIdentity(KnownCharacter character) {
    return describeRun(character.part.family(), character.run, edit.sites);
  }

  private static boolean isRemovable(KnownCharacter character, @Nullable KnownCharacter last) {
    return last != null
        && last.part.equals(character.part)
        && character.removalsByInsertion.containsValue(List.of());
  }

  private void addCharacters(Revision.Part part) {
    Node family = edit.nodes.getNode(part.family());
    Map<int[], KnownCharacter> byKey = new TreeMap<>((a, b) -> OrderKeys.compare(a, b, edit.sites));
    family
        .text
        .slice(
            part.range().getStart(family.text, edit.sites),
            part.range().getEnd(family.text, edit.sites))
        .forEachRun(
            (run, text) -> {
              for (int index = 0; index < run.length(); index++) {
                for (long copy : run.copies()) {
                  addCopy(byKey, part, run.slice(index, index + 1), text.charAt(index), copy);
                }
              }
            });
    for (Entry.Tombstone tombstone : family.listTombstones()) {
      for (int index = 0; index < tombstone.characters().length(); index++) {
        Run run = tombstone.toRun().slice(index, index + 1);
        if (part.range().contains(run.key(), edit.sites)) {
          addCopy(byKey, part, run, tombstone.characters().charAt(index), tombstone.copy())
              .add(tombstone.getRemovalId(index));
        }
      }
    }
    characters.addAll(byKey.values());
  }

  /** Returns the mutable list of the removals of {@code copy}. */
  private static List<Long> addCopy(
      Map<int[], KnownCharacter> byKey, Revision.Part part, Run run, char value, long copy) {
    return byKey
        .computeIfAbsent(run.key(), _ -> new KnownCharacter(part, run, value, new HashMap<>()))
        .removalsByInsertion
        .computeIfAbsent(copy == Run.ORIGINAL ? run.getNewestId() : copy, _ -> new ArrayList<>());
  }

  /**
   * Lowers {@code context} until its version has exactly the seen characters, if that is possible.
   */
  private boolean excludeUnseenChanges() {
    for (boolean hasChanged = true; hasChanged; ) {
      hasChanged = false;
      for (KnownCharacter character : characters) {
        Long id = findUnseenChange(character, context::covers);
        if (id != null) {
          if (!mayBeUnseen(id)) {
            return false;
          }
          context.excludeFrom(id);
          hasChanged = true;
        }
      }
    }
    return true;
  }

  /**
   * Returns the change by which {@code version} disagrees with the client on {@code character},
   * {@link PackedIds#NONE} if it lacks the insertion, or null if they agree.
   */
  private @Nullable Long findUnseenChange(KnownCharacter character, LongPredicate version) {
    List<Long> insertions = new ArrayList<>();
    List<Long> removals = new ArrayList<>();
    character.removalsByInsertion.forEach(
        (insertion, ids) -> {
          if (version.test(insertion)
              && !removals.addAll(ids.stream().filter(version::test).toList())) {
            insertions.add(insertion);
          }
        });
    boolean isSeen = seenOffsets.containsKey(getIdentity(character));
    return isSeen == insertions.isEmpty()
        ? (isSeen ? removals : insertions).stream().reduce(PackedIds.NONE, Math::max)
        : null;
  }

  /** Prefers a recorded head, which also excludes the marks and sides of the unseen edits. */
  private Entry.TextHead chooseHead() {
    long[] ids = context.toIds();
    return heads.stream()
        .filter(head -> Arrays.stream(ids).filter(edit::isOwnSite).allMatch(head::covers))
        .filter(head -> coversBreaksAndGaps(head::covers))
        .filter(
            head -> characters.stream().allMatch(c -> findUnseenChange(c, head::covers) == null))
        .findFirst()
        .orElseGet(() -> new Entry.TextHead(PackedIds.NONE, edit.textTimestamp, ids));
  }

  /** The new head replaces this device's, so it must cover all that those cover. */
  private boolean mayBeUnseen(long id) {
    return PackedIds.getSiteIndex(id) != SiteTable.INITIAL_SITE
        && !edit.isOwnSite(id)
        && heads.stream().anyMatch(head -> head.covers(id))
        && heads.stream().noneMatch(head -> edit.isOwnSite(head.id()) && head.covers(id));
  }

  /** The version must have the present paragraphs, and need no pruned tombstone. */
  private boolean coversBreaksAndGaps(LongPredicate version) {
    for (Node family : families) {
      for (Entry entry : family.getEntries()) {
        boolean isRequired =
            switch (entry.kind()) {
              case TEXT_BOUNDARY, JOIN, JOIN_CONTEXT, TEXT_GAP, WORD_CHANGE -> true;
              case TOMBSTONE -> ((Entry.Tombstone) entry).characters().isEmpty();
              default -> false;
            };
        if (isRequired && !version.test(entry.id())) {
          return false;
        }
      }
    }
    return true;
  }

  private Revision buildRevision(Map<Integer, KnownCharacter> byOffset) {
    Map<Long, Text> texts = new HashMap<>();
    current.parts().forEach(part -> texts.put(part.family(), Text.EMPTY));
    byOffset.forEach(
        (offset, character) -> {
          Text text = texts.getOrDefault(character.part.family(), Text.EMPTY);
          if (offset > 0 && !byOffset.containsKey(offset - 1)) {
            text = insertRun(text, storeSpaceBefore(character, text), " ");
          }
          texts.put(
              character.part.family(),
              insertRun(text, character.run, String.valueOf(character.value)));
        });
    Revision revision = current;
    for (Map.Entry<Long, Text> entry : texts.entrySet()) {
      revision = revision.replaceFamilyText(entry.getKey(), entry.getValue(), edit.sites);
    }
    return revision;
  }

  /** The space adjoins {@code next}, so that the typist of the previous word can continue that. */
  private Run storeSpaceBefore(KnownCharacter next, Text text) {
    int rank = text.getRank(next.run.key(), edit.sites);
    int[] left = OrderKeys.addOffset(next.run.key(), -1);
    if (rank > 0 && edit.keys.isOrdered(left, text.getKey(rank - 1))) {
      left = text.getKey(rank - 1);
    }
    return edit.texts.insertCharacters(
        edit.nodes.getNode(next.part.family()), left, next.run.key(), " ", edit.createIds(1));
  }

  private Text insertRun(Text text, Run run, String value) {
    return text.replace(text.getRank(run.key(), edit.sites), 0, run, value);
  }
}
