package keel.core.document;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.Arrays;
import keel.core.NodeStore;
import keel.core.codec.NodeDecoder;
import keel.core.codec.NodeEncoder;
import keel.core.state.Entry;
import keel.core.state.EntryKind;
import keel.core.state.EntryOrder;
import keel.core.state.Node;
import keel.core.state.NodeSource;
import keel.core.state.OrderKeys;
import keel.core.state.PackedIds;
import keel.core.state.Run;
import keel.core.state.SiteTable;
import keel.core.state.StepSink;
import keel.core.state.SymbolTable;
import keel.core.state.Text;
import keel.core.state.VersionVector;
import org.jspecify.annotations.Nullable;

/**
 * Merges another peer's state into a document without the edits between them. An entry survives if
 * both states have it, or if one has it and the other's version does not contain its id. The
 * difference is passed on as steps, so the result is what delivering the edits would give.
 */
final class StateMerger {
  private final NodeSource ourNodes;
  private final VersionVector ourVersion;
  private final StepSink steps;
  private final DocumentSnapshot theirs;
  private final SiteTable sites;

  /** For each of their site indexes, ours. */
  private final int[] siteIndexes;

  private final VersionVector theirVersion;
  private final SymbolTable symbols = new SymbolTable();
  private final NodeEncoder translator;
  private final NodeDecoder decoder;

  StateMerger(
      NodeSource ourNodes, VersionVector ourVersion, StepSink steps, DocumentSnapshot theirs) {
    this.ourNodes = ourNodes;
    this.ourVersion = ourVersion;
    this.steps = steps;
    this.theirs = theirs;
    sites = ourNodes.sites;
    theirVersion = new VersionVector(sites);
    SiteTable theirSites = theirs.header.sites;
    siteIndexes = new int[theirSites.size()];
    for (int index = 1; index < theirSites.size(); index++) {
      int counter = theirs.header.version.getCounterAt(index);
      if (counter > 0) {
        siteIndexes[index] =
            sites.defineSite(
                theirSites.getSite(index),
                theirSites.getDeviceId(index),
                theirSites.getStartTimestamp(index));
        theirVersion.setCounterAt(siteIndexes[index], counter);
      }
    }
    decoder = new NodeDecoder(sites, symbols);
    translator = new NodeEncoder(theirSites, symbols, index -> siteIndexes[index]);
  }

  /** Emits the steps and returns their version, under our site indexes. */
  VersionVector emitSteps() {
    long[] theirIds = listTheirNodes();
    LongOpenHashSet created = new LongOpenHashSet();
    for (long theirId : theirIds) {
      createMissingNodes(theirId, created);
    }
    for (long theirId : theirIds) {
      Node theirNode = translateNode(theirId);
      Node ourNode = ourNodes.getNode(theirNode.id);
      mergeEntries(ourNode, theirNode);
      // A text can be initial although its version has deletions, if a merge brought both at once.
      removeDeletedText(ourNode, theirNode);
      if (!theirNode.text.isInitial()) { // Otherwise the node was created with all of it.
        insertUnseenText(theirNode);
      }
    }
    return theirVersion;
  }

  private long[] listTheirNodes() {
    LongOpenHashSet ids = LongOpenHashSet.of(theirs.header.summary.rootId);
    theirs.forEachIndexed(RecordIndex.UNLISTED, NodeStore.ANY_VALUE, (id, _, _, _) -> ids.add(id));
    for (LongArrayList stack = new LongArrayList(ids); !stack.isEmpty(); ) {
      Node node = theirs.getNodes().getNode(stack.popLong());
      for (int index = 0; index < node.getChildCount(); index++) {
        if (ids.add(node.getChild(index))) {
          stack.push(node.getChild(index));
        }
      }
    }
    long[] sorted = ids.toLongArray();
    Arrays.sort(sorted);
    return sorted;
  }

  /** Creates a node that we lack, after the families that its initial placement depends on. */
  private void createMissingNodes(long theirId, LongOpenHashSet created) {
    LongArrayList missing = new LongArrayList();
    for (long id = theirId;
        id != PackedIds.NONE && !ourVersion.containsPacked(translateId(id)) && created.add(id);
        id = theirs.getNodes().getNode(id).getInitialPlacement().family()) {
      missing.push(id);
    }
    while (!missing.isEmpty()) {
      Node node = translateNode(missing.popLong());
      steps.createNode(
          node.getInitialPlacement(),
          node.type,
          node.childFamily,
          node.textFamily,
          node.text.isInitial() ? node.text.getCharacters() : "");
    }
  }

  private void mergeEntries(Node ourNode, Node theirNode) {
    EntryOrder order = new EntryOrder(sites);
    for (Entry entry : ourNode.listAllEntries()) {
      if (theirVersion.containsPacked(entry.id())
          && theirNode.findEntry(entry.id()) < 0
          && theirNode.wordChanges.findIndex(entry.id(), order) < 0) {
        steps.removeEntry(theirNode.id, entry.id());
      }
    }
    for (Entry entry : theirNode.listAllEntries()) {
      if (entry.kind() != EntryKind.INITIAL && !ourVersion.containsPacked(entry.id())) {
        steps.insertEntry(theirNode.id, entry);
      }
    }
  }

  private void removeDeletedText(Node ourNode, Node theirNode) {
    long family = theirNode.id;
    Text theirText = theirNode.text.toIndexed();
    for (Run run : ourNode.text.getRuns()) {
      for (long copy : run.copies()) {
        Run seen = selectCharacters(run, copy, family, theirVersion, true);
        if (seen != null) {
          removeMissingCharacters(family, seen, copy, theirText);
        }
      }
    }
  }

  private void insertUnseenText(Node theirNode) {
    long family = theirNode.id;
    Text theirText = theirNode.text;
    int start = 0;
    for (Run run : theirText.getRuns()) {
      for (long copy : run.copies()) { // The original comes first.
        Run unseen = selectCharacters(run, copy, family, ourVersion, false);
        if (unseen != null) {
          int from = start + (unseen.getOffset() - run.getOffset()) / OrderKeys.OFFSET_STEP;
          steps.insertText(
              family, unseen.key(), theirText.substring(from, from + unseen.length()), copy);
        }
      }
      start += run.length();
    }
  }

  /** Removes the characters of {@code run} of which {@code theirText} lacks {@code copy}. */
  private void removeMissingCharacters(long family, Run run, long copy, Text theirText) {
    int siteIndex = run.getSiteIndex();
    long end = run.getEndOffset();
    long offset = run.getOffset();
    for (Text.Piece kept = theirText.findPiece(siteIndex, offset, end, sites);
        kept != null;
        kept = theirText.findPiece(siteIndex, kept.run().getEndOffset(), end, sites)) {
      if (kept.run().hasCopy(copy)) {
        removeOffsets(family, siteIndex, offset, kept.run().getOffset(), copy);
        offset = kept.run().getEndOffset();
      }
    }
    removeOffsets(family, siteIndex, offset, end, copy);
  }

  private void removeOffsets(long family, int siteIndex, long start, long end, long copy) {
    if (start < end) {
      steps.removeText(
          family, siteIndex, (int) start, (int) ((end - start) / OrderKeys.OFFSET_STEP), copy);
    }
  }

  /** Returns the part of {@code run} whose {@code copy} is, or is not, in {@code version}. */
  private static @Nullable Run selectCharacters(
      Run run, long copy, long family, VersionVector version, boolean isContained) {
    if (copy != Run.ORIGINAL || run.getSiteIndex() == SiteTable.INITIAL_SITE) {
      return version.containsPacked(copy == Run.ORIGINAL ? family : copy) == isContained
          ? run
          : null;
    }
    int newerCount =
        Math.clamp(
            PackedIds.getCounter(run.getNewestId()) - version.getCounterAt(run.getSiteIndex()),
            0,
            run.length());
    int count = isContained ? run.length() - newerCount : newerCount;
    boolean isAtStart =
        isContained == (run.getOffset() > 0); // A backward run has its newest first.
    return count == 0
        ? null
        : isAtStart ? run.slice(0, count) : run.slice(run.length() - count, run.length());
  }

  private Node translateNode(long theirId) {
    return decoder.decode(
        translateId(theirId), translator.encode(theirs.getNodes().getNode(theirId)));
  }

  private long translateId(long theirId) {
    return PackedIds.pack(
        siteIndexes[PackedIds.getSiteIndex(theirId)], PackedIds.getCounter(theirId));
  }
}
