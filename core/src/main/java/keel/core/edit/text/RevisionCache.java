package keel.core.edit.text;

import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.stream.Stream;
import keel.core.InvalidOperationException;
import keel.core.edit.context.Revision;
import keel.core.edit.context.TextContext;
import keel.core.event.ExecutedForm;
import keel.core.paragraph.NodeText;
import keel.core.state.Entry;
import keel.core.state.EntryKind;
import keel.core.state.Node;
import keel.core.state.PackedIds;
import keel.core.state.SiteTable;
import keel.core.state.Text;
import org.jspecify.annotations.Nullable;

/**
 * Remembers the texts that clients were shown, most recent first and up to a size, so that an edit
 * against one of them can be transformed. A revision is a hash, so the current text needs no entry.
 */
public final class RevisionCache implements ExecutedForm.RevisionIssuer {
  private static final Entry.TextHead INITIAL_HEAD =
      new Entry.TextHead(PackedIds.NONE, 0, new long[0]);

  private static final long MAX_BYTES = 4 << 20;

  private static final long PART_BYTES = 100;

  /** The tree nodes that one edit of a long text replaces. */
  private static final long TREE_VERSION_BYTES = 3000;

  public final TypingCursors cursors = new TypingCursors();

  private final SiteTable sites;
  private final LinkedHashMap<String, Revision> revisions = new LinkedHashMap<>(16, 0.75f, true);

  /** For each {@link Text#getLineage lineage}, the number of its revisions in the cache. */
  private final Object2IntOpenHashMap<Text.Lineage> lineageCounts = new Object2IntOpenHashMap<>();

  /** For each revision that is the version of one head, that head. */
  private final Map<String, Entry.TextHead> heads = new HashMap<>();

  private long byteCount;

  public RevisionCache(SiteTable sites) {
    this.sites = sites;
  }

  @Override
  public String issueRevision(NodeText text) {
    String issuedName = text.getRevision(sites);
    String name = NodeText.removeMarkSuffix(issuedName);
    Revision revision = Revision.of(text);
    Revision replaced = revisions.put(name, revision);
    heads.compute(name, (_, _) -> findOnlyHead(text.segments().getFirst().slice().family()));
    addBytes(revision, 1);
    if (replaced != null) {
      addBytes(replaced, -1);
    }
    while (byteCount > MAX_BYTES && revisions.size() > 1) {
      heads.remove(revisions.firstEntry().getKey());
      addBytes(revisions.pollFirstEntry().getValue(), -1);
    }
    return issuedName;
  }

  public @Nullable Revision findRevision(long node, String name) {
    Revision revision = revisions.get(NodeText.removeMarkSuffix(name));
    return revision != null && revision.node() == node ? revision : null;
  }

  Revision getRevision(long node, String name) {
    Revision revision = findRevision(node, name);
    if (revision == null) {
      throw new InvalidOperationException(
          InvalidOperationException.Code.STALE_REVISION,
          "this peer no longer has revision '"
              + name
              + "' of node "
              + sites.unpack(node)
              + "; read the node again");
    }
    return revision;
  }

  Entry.@Nullable TextHead findHead(String name) {
    return heads.get(NodeText.removeMarkSuffix(name));
  }

  private static Entry.@Nullable TextHead findOnlyHead(Node family) {
    if (family.hasDerivedText()) {
      return family.hasKind(EntryKind.JOIN) || !family.hasKind(EntryKind.TEXT_SIDE)
          ? null
          : findShownHead(family);
    }
    if (family.hasKind(EntryKind.TEXT_HEAD)) {
      return family.<Entry.TextHead>getList(EntryKind.TEXT_HEAD).getFirst();
    }
    return family.text.isInitial() && !family.hasKind(EntryKind.TEXT_BOUNDARY)
        ? INITIAL_HEAD
        : null;
  }

  /** Returns the head whose version the {@code merged} family shows exactly, if any. */
  private static Entry.@Nullable TextHead findShownHead(Node merged) {
    TextContext shown = new TextContext();
    merged.text.listRecentRuns(_ -> true).forEach(run -> run.forEachId(shown::addId));
    Stream.of(
            EntryKind.TOMBSTONE,
            EntryKind.TEXT_MERGE,
            EntryKind.TEXT_GAP,
            EntryKind.TEXT_BOUNDARY,
            EntryKind.MARK_TOMBSTONE)
        .flatMap(kind -> merged.getList(kind).stream())
        .forEach(entry -> shown.addId(entry.id()));
    long[] ids = shown.toIds();
    return merged.<Entry.TextHead>getList(EntryKind.TEXT_HEAD).stream()
        .filter(head -> Arrays.stream(ids).allMatch(head::covers))
        .filter(
            head ->
                merged.<Entry.TextSides>getList(EntryKind.TEXT_SIDE).stream()
                    .filter(entry -> entry.id() == entry.winner() && !entry.isClosed())
                    .flatMap(entry -> entry.sides().stream())
                    .noneMatch(side -> head.covers(side.author())))
        .findFirst()
        .orElse(null);
  }

  /** Adds the estimated size of {@code revision} if {@code sign} is 1, and subtracts it if -1. */
  private void addBytes(Revision revision, int sign) {
    long previousFamily = PackedIds.NONE;
    for (Revision.Part part : revision.parts()) {
      byteCount += sign * PART_BYTES;
      if (part.family() != previousFamily) {
        addFamilyBytes(part, sign);
      }
      previousFamily = part.family();
    }
  }

  private void addFamilyBytes(Revision.Part part, int sign) {
    Text text = part.familyText();
    Text.Lineage lineage = text.getLineage();
    if (lineage == null) {
      byteCount += sign * (300L + text.length());
      return;
    }
    byteCount += sign * TREE_VERSION_BYTES;
    int count = lineageCounts.addTo(lineage, sign) + sign;
    if (count == (sign > 0 ? 1 : 0)) {
      // The shared part counts once, and must not displace the revisions of its own text.
      byteCount += sign * Math.min(lineage.initialLength, MAX_BYTES / 4);
    }
    if (count == 0) {
      lineageCounts.removeInt(lineage);
    }
  }
}
