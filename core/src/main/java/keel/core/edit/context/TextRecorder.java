package keel.core.edit.context;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Stream;
import keel.core.paragraph.FormatOneHead;
import keel.core.paragraph.JoinPeriods;
import keel.core.paragraph.TextDifference;
import keel.core.paragraph.TextResolution;
import keel.core.state.Entry;
import keel.core.state.EntryKind;
import keel.core.state.KeyRange;
import keel.core.state.Node;
import keel.core.state.OrderKeys;
import keel.core.state.PackedIds;
import keel.core.state.Run;
import keel.core.state.SiteTable;
import keel.core.state.Text;
import keel.core.text.Patch;
import keel.core.text.SideIndex;
import keel.core.text.TextRange;
import keel.core.tree.Joins;
import keel.core.tree.TextSlice;
import org.jspecify.annotations.Nullable;

/**
 * Writes the entries from which peers rebuild the text that this edit's author saw. Before the
 * first change of a text it stores the merge of that text's heads; each removal leaves a tombstone;
 * and {@link #finish} writes the new head.
 */
public final class TextRecorder {
  public record FormerMarks(Text text, List<Entry.Markup> marks) {}

  /** Typed or restored characters of {@code family}, the first of which has {@code key}. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  public record Insertion(long family, int[] key, long firstId) {}

  /** Characters of {@code family} from {@code key} on, which a site had typed or restored. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  public record Erasure(long family, int[] key, int siteIndex) {}

  private interface RemovalListener {
    void onRemoval(int[] key, String characters, long copy);
  }

  // The mean number of edits from one cleanup to the next; see journal/contended-merge-costs.md.
  private static final int CLEANUP_SIDE_THRESHOLD = 64;
  private static final int SIDES_PER_CLEANUP_INTERVAL = 2;
  private static final int MAX_CLEANUP_INTERVAL = 256;

  private final EditContext edit;

  /** For each family that has been opened, the heads that it had. */
  private final Long2ObjectMap<List<Entry.TextHead>> formerHeads =
      new Long2ObjectLinkedOpenHashMap<>(2);

  /** The nodes whose joins this edit may have ended or brought back. */
  private final LongSet changedMembers = new LongLinkedOpenHashSet(0);

  /** The families that may have text of format 1, which arrives without a head that covers it. */
  private final LongSet uncoveredFamilies = new LongOpenHashSet(0);

  private final Long2ObjectMap<FormerMarks> formerMarks = new Long2ObjectLinkedOpenHashMap<>(2);

  /**
   * By family, the merge that the author saw. A move of one part can bring back the join of another
   * until the next step of the same edit.
   */
  private final Map<Long, @Nullable TextResolution> resolutionsBeforeMoves = new HashMap<>();

  private final Map<Long, Integer> nextGenerations = new HashMap<>();
  private final List<Insertion> insertions = new ArrayList<>(1);
  private final List<Erasure> erasures = new ArrayList<>(0);
  private long lastMergeId = PackedIds.NONE;
  private boolean storesMergeAtSplit = true;

  TextRecorder(EditContext edit) {
    this.edit = edit;
  }

  /** Makes the stored text of {@code node}, and of all that is connected to it, the shown text. */
  public void openText(Node node) {
    storeResolution(resolveUnopened(node));
  }

  /**
   * Runs {@code split} of a text without joins, and leaves it unopened. The caller writes a head.
   */
  public void runWithoutStoringMerge(Runnable split) {
    storesMergeAtSplit = false;
    split.run();
    storesMergeAtSplit = true;
  }

  private @Nullable TextResolution resolveUnopened(Node node) {
    return formerHeads.containsKey(node.textFamily)
        ? null
        : TextResolution.of(edit.nodes, edit.nodes.getTextFamily(node));
  }

  private void storeResolution(@Nullable TextResolution resolution) {
    if (resolution == null) {
      return;
    }
    resolutionsBeforeMoves.clear();
    for (Node resolved : resolution.listFamilies()) {
      Node family = edit.nodes.getNode(resolved.id);

      if (family.hasKind(EntryKind.WORD_CHANGE)
          && !FormatOneHead.areMerged(family.getList(EntryKind.WORD_CHANGE), List.of(family))) {
        uncoveredFamilies.add(family.id);
      }
      if (family.getList(EntryKind.TEXT_HEAD).size() > 1 && isCleanupDue(family)) {
        // The merge may remove the copy that makes another one redundant.
        new SideIndex(resolved)
            .listRedundantEntries().stream()
                .filter(
                    side ->
                        family.findEntry(side.id()) >= 0
                            && family.getEntries()[family.findEntry(side.id())].equals(side))
                .forEach(side -> edit.removeEntry(family.id, side.id()));
      }
      formerHeads.put(family.id, family.getList(EntryKind.TEXT_HEAD));
      edit.removeEntries(family, EntryKind.TEXT_HEAD);
    }
    resolution.getPatches().forEach(this::storeMerge);
    for (Node resolved : resolution.listFamilies()) {
      Node family = edit.nodes.getNode(resolved.id);
      if (family.hasKind(EntryKind.WORD_CHANGE) && !family.hasKind(EntryKind.TEXT_MERGE)) {
        // Marks the word changes as merged while this edit is open and the text has no head.
        storeMergedText(family, Patch.EMPTY);
      }
      recordJoinChanges(family, resolution);
      formerMarks.put(family.id, new FormerMarks(family.text, family.getList(EntryKind.MARK)));
    }
  }

  /**
   * Removing redundant entries, pruning and archiving each read all entries and change no shown
   * text. In a text with many sides, only a pseudo-random share of the edits does so. Each
   * concurrent author adds an entry of sides, so the share falls with their number, and few write
   * the same gaps and archived sides.
   */
  private boolean isCleanupDue(Node family) {
    int interval =
        Math.clamp(
            (family.getList(EntryKind.TEXT_SIDE).size() - CLEANUP_SIDE_THRESHOLD)
                / SIDES_PER_CLEANUP_INTERVAL,
            1,
            MAX_CLEANUP_INTERVAL);
    return Math.floorMod(edit.sites.hashId(edit.getFirstId()), interval) == 0;
  }

  private void recordJoinChanges(Node family, TextResolution resolution) {
    LongSet markerIds = new LongLinkedOpenHashSet(0);
    family
        .<Entry.JoinContext>getList(EntryKind.JOIN_CONTEXT)
        .forEach(start -> markerIds.add(start.markerId()));
    for (long markerId : markerIds) {
      if (resolution.endsJoin(markerId)) {
        insertBreakTombstone(family, TextRange.MIN_KEY, markerId);
        lastMergeId = edit.getLatestId();
      } else if (resolution.resumesJoin(markerId)) {
        startJoinPeriod(family, markerId, edit.getLatestId());
        lastMergeId = edit.getLatestId();
      }
    }
  }

  /** Returns the heads that the opened {@code family} had before this edit. */
  public List<Entry.TextHead> listFormerHeads(long family) {
    return formerHeads.getOrDefault(family, List.of());
  }

  /**
   * Runs {@code step}, which inserts or removes {@code entry}. If that can change a paragraph
   * break, it opens the text: merged as before the step, but stored after it, so that new ids
   * ascend.
   */
  void recordStep(long nodeId, Entry entry, Runnable step) {
    boolean changesBreak = storesMergeAtSplit && entry.kind() == EntryKind.TEXT_BOUNDARY;
    if ((entry.kind() == EntryKind.TARGET || entry.kind() == EntryKind.DELETE)
        && !changedMembers.contains(nodeId)
        && Joins.wasJoined(edit.nodes, edit.nodes.getNode(nodeId))) {
      changedMembers.add(nodeId);
      changesBreak = true;
    }
    TextResolution resolution = null;
    if (changesBreak) {
      Node node = edit.nodes.getNode(nodeId);
      resolution = resolutionsBeforeMoves.get(node.textFamily);
      resolution = resolution == null ? resolveUnopened(node) : resolution;
    } else if (entry.kind() == EntryKind.TARGET) {
      Node node = edit.nodes.getNode(nodeId);
      if (Joins.hasJoinInFamily(edit.nodes, node)) {
        resolutionsBeforeMoves.computeIfAbsent(node.textFamily, _ -> resolveUnopened(node));
      }
    }
    step.run();
    storeResolution(resolution);
  }

  public void storeMerge(Patch patch) {
    Stream.concat(patch.removedText().stream(), patch.insertedText().stream())
        .mapToLong(Patch.Item::family)
        .distinct()
        .forEach(family -> storeMergedText(edit.nodes.getNode(family), patch));
    long firstId = edit.getLatestId() + 1;
    patch.removedEntries().forEach(item -> edit.removeEntry(item.family(), item.content().id()));
    patch.insertedEntries().forEach(item -> insertCopy(item.family(), item.content()));
    Stream.concat(patch.removedEntries().stream(), patch.insertedEntries().stream())
        .filter(item -> item.content() instanceof Entry.Markup)
        .mapToLong(Patch.Item::family)
        .distinct()
        .forEach(family -> delimitMergeSteps(family, firstId));
  }

  /**
   * Adds the steps since {@code firstId} to {@link EditOutline#mergeSteps}, which a revert skips.
   * The state keeps no entry.
   */
  private void delimitMergeSteps(long family, long firstId) {
    long id = edit.createId();
    edit.insertEntry(family, new Entry.TextMerge(id, firstId, 0, List.of()));
    edit.removeEntry(family, id);
  }

  /** Writes one entry however many versions it hides, as each peer may store the same merge. */
  private void storeMergedText(Node family, Patch patch) {
    long firstId = edit.getLatestId() + 1;
    List<Text> inserted = Patch.selectContent(patch.insertedText(), family.id);
    for (Text text : inserted) {
      if (!Patch.isProvisional(text.getKey(0))) {
        restoreCharacters(family.id, text);
      }
    }
    for (Text text : inserted) {
      if (Patch.isProvisional(text.getKey(0))) {
        insertProvisional(family, text);
      }
    }
    long id = edit.createId();
    lastMergeId = id;
    List<Entry.Tombstone> tombstones = new ArrayList<>();
    for (Text text : Patch.selectContent(patch.removedText(), family.id)) {
      removeCopies(
          family,
          text,
          (key, characters, copy) ->
              tombstones.add(new Entry.Tombstone(id, 0, key, characters, copy)));
    }
    edit.insertEntry(
        family.id,
        new Entry.TextMerge(id, firstId, Tombstones.getNextMergeGeneration(family), tombstones));
  }

  /** Inserts new characters between two keys, and returns their run. */
  public Run insertCharacters(
      Node family, int @Nullable [] left, int @Nullable [] right, String text, long firstId) {
    int[] key =
        edit.keys.createKey(
            left,
            right,
            PackedIds.getCounter(firstId),
            text.length(),
            test ->
                family.text.hasRecentId(edit.keys::isOwnSite, KeyFactory.RECENT_KEY_COUNT, test));
    edit.insertText(family.id, key, text, Run.ORIGINAL);
    insertions.add(new Insertion(family.id, key, firstId));
    return new Run(key, text.length(), Run.ORIGINAL_ONLY);
  }

  /** Reports each result of {@link #insertCharacters} and {@link #restoreCharacters} once. */
  public void drainInsertions(Consumer<Insertion> consumer) {
    insertions.forEach(consumer);
    insertions.clear();
  }

  /** Reports each result of {@link #removeCharacters} once, except for initial text. */
  public void drainErasures(Consumer<Erasure> consumer) {
    erasures.forEach(consumer);
    erasures.clear();
  }

  /** Inserts a new copy of the characters of {@code text}, under their keys. */
  public void restoreCharacters(long family, Text text) {
    text.forEachRun(
        (run, characters) -> {
          long copy = edit.createId();
          edit.insertText(family, run.key(), characters, copy);
          insertions.add(new Insertion(family, run.key(), copy));
        });
  }

  /** Removes those characters of {@code text} that {@code family} has. */
  public void removeCharacters(Node family, Text text) {
    int generation = getNextGeneration(family);
    removeCopies(
        family,
        text,
        (key, characters, copy) -> {
          Tombstones.insertTombstone(
              edit,
              family,
              new Entry.Tombstone(edit.createId(), generation, key, characters, copy));
          nextGenerations.put(family.id, generation + 1);
          int siteIndex =
              copy == Run.ORIGINAL ? OrderKeys.getSiteIndex(key) : PackedIds.getSiteIndex(copy);
          if (siteIndex != SiteTable.INITIAL_SITE) {
            erasures.add(new Erasure(family.id, key, siteIndex));
          }
        });
  }

  /** Reads the tombstones of {@code family} once, however many splices the edit has. */
  private int getNextGeneration(Node family) {
    return nextGenerations.computeIfAbsent(family.id, _ -> Tombstones.getNextGeneration(family));
  }

  private void removeCopies(Node family, Text text, RemovalListener listener) {
    for (Text part : TextDifference.findCommonParts(family.text, text, edit.sites)) {
      part.forEachRun(
          (run, characters) -> {
            for (long copy : run.copies()) {
              edit.removeText(family.id, run.getSiteIndex(), run.getOffset(), run.length(), copy);
              listener.onRemoval(run.key(), characters, copy);
            }
            if (run.getSiteIndex() != SiteTable.INITIAL_SITE
                && !edit.isOwnSite(run.getNewestId())) {
              uncoveredFamilies.add(family.id);
            }
          });
    }
  }

  /**
   * Records what the author of the new join {@code markerId} of {@code member} saw before this
   * edit.
   */
  public void insertJoinContext(Node member, long markerId) {
    startJoinPeriod(member, markerId, Math.max(edit.getFirstId() - 1, lastMergeId));
  }

  private void startJoinPeriod(Node member, long markerId, long lastOwnId) {
    TextContext context = new TextContext();
    Joins.listConnectedFamilies(edit.nodes, member).forEach(context::addFamily);
    long[] ids = context.toIds();
    Arrays.setAll(ids, index -> edit.isOwnSite(ids[index]) ? lastOwnId : ids[index]);
    long[] seen = Arrays.stream(ids).filter(id -> PackedIds.getCounter(id) > 0).toArray();
    edit.insertEntry(member.textFamily, new Entry.JoinContext(edit.createId(), markerId, seen));
  }

  /** Records the end of the boundary or join {@code id}. */
  void insertBreakTombstone(Node family, int[] key, long id) {
    int generation = getNextGeneration(family);
    edit.insertEntry(family.id, new Entry.Tombstone(edit.createId(), generation, key, "", id));
    nextGenerations.put(family.id, generation + 1);
  }

  /**
   * Writes one head for each group of connected families that has been opened. Before that, {@code
   * markRecorder} receives each family with its text and marks before the edit.
   */
  public void finish(BiConsumer<Node, FormerMarks> markRecorder) {
    changedMembers.forEach(member -> recordJoinsOf(edit.nodes.getNode(member)));
    formerMarks.forEach((id, former) -> markRecorder.accept(edit.nodes.getNode(id), former));
    formerMarks.clear();
    LongSet finished = new LongOpenHashSet(formerHeads.size());
    for (long id : formerHeads.keySet()) {
      if (finished.contains(id)) {
        continue;
      }
      List<Node> families = Joins.listConnectedFamilies(edit.nodes, edit.nodes.getNode(id));
      TextContext context = new TextContext();
      for (Node family : families) {
        finished.add(family.id);
        if (isCleanupDue(family)) {
          Tombstones.prune(edit, family);
          new SideArchiver(edit, family).archiveOldSides();
        }
        List<Entry.TextHead> heads = listFormerHeads(family.id);
        if (families.size() == 1
            && heads.size() == 1
            && edit.isOwnSite(heads.getFirst().id())
            && !uncoveredFamilies.contains(family.id)) {
          context.addIds(heads.getFirst().context()); // Typing on need not read the whole text.
        } else {
          context.addFamily(family);
        }
      }
      long headId = edit.createHeadId();
      edit.insertEntry(
          id, new Entry.TextHead(headId, edit.textTimestamp, context.toIdsWithoutSiteOf(headId)));
    }
    formerHeads.clear();
    nextGenerations.clear();
    changedMembers.clear();
  }

  /**
   * A delete that ends a join, or an undo that brings one back between changed texts, is not
   * recorded. Its author did not mean to cut or form a word, so the merge treats it as concurrent.
   */
  private void recordJoinsOf(Node member) {
    Node family = edit.nodes.getTextFamily(member);
    List<Entry.Join> current = Joins.listJoins(edit.nodes, member);
    JoinPeriods periods = new JoinPeriods(family);
    LongSet markerIds = new LongOpenHashSet();
    for (Entry.Join join : family.<Entry.Join>getList(EntryKind.JOIN)) {
      long markerId = join.markerId();
      if (join.member() != member.id || !markerIds.add(markerId)) {
        continue;
      }
      boolean isInEffect = current.stream().anyMatch(each -> each.markerId() == markerId);
      if (isInEffect
          && periods.hasEnded(markerId)
          && !periods.hasNewerText(markerId, Joins.listConnectedFamilies(edit.nodes, member))) {
        startJoinPeriod(member, markerId, edit.getLatestId());
      } else if (member.getDeleteMarkers().stream().noneMatch(marker -> marker.id() == markerId)
          && !periods.hasEnded(markerId)) {
        insertBreakTombstone(family, TextRange.MIN_KEY, markerId);
      }
    }
  }

  private void insertProvisional(Node family, Text text) {
    int[] key = text.getKey(0);
    long member = KeyRange.findOwner(family, EntryKind.TEXT_BOUNDARY, key, edit.sites);
    TextCursor cursor =
        new TextCursor(
            member, TextSlice.of(family, member, edit.sites), family.text.getRank(key, edit.sites));
    insertCharacters(
        family,
        cursor.getLeftKey(),
        cursor.getRightKey(),
        text.getCharacters(),
        edit.createIds(text.length()));
  }

  /** Inserts a side or a mark under a new id. */
  private void insertCopy(long family, Entry entry) {
    long id = edit.createId();
    edit.insertEntry(
        family,
        entry instanceof Entry.TextSides side
            ? side.copy(id, side.isClosed())
            : ((Entry.Markup) entry).copy(id));
  }
}
