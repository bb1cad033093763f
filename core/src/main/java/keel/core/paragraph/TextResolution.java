package keel.core.paragraph;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import keel.core.state.Entry;
import keel.core.state.EntryKind;
import keel.core.state.Node;
import keel.core.state.NodeSource;
import keel.core.state.Text;
import keel.core.text.Patch;
import keel.core.tree.Joins;

/**
 * The merged text of the families that joins connect. It is a function of their entries. With one
 * head it is the stored text; with more, the next local edit stores it. Valid until the next change
 * of the state.
 */
public final class TextResolution {
  @SuppressWarnings("ArrayRecordComponent") // Compared by identity.
  private record CachedMerge(Text text, Entry[] entries, Patch patch) {}

  public final Joins joins;

  private final List<Patch> patches = new ArrayList<>(0);
  private LongSet overriddenJoins = LongSet.of();
  private LongSet resumedJoins = LongSet.of();

  /** The stored families, or copies with the patch. */
  private final Long2ObjectMap<Node> families = new Long2ObjectLinkedOpenHashMap<>(2);

  private TextResolution(NodeSource nodes, Node family) {
    joins = new Joins(nodes);
    List<Node> stored = List.of(family);
    Patch patch;
    if (family.hasKind(EntryKind.JOIN)) {
      stored = Joins.listConnectedFamilies(nodes, family);
      stored.sort((first, second) -> nodes.sites.compareIds(first.id, second.id));
      stored.forEach(joins::addFamily);
      HeadMerge merge = HeadMerge.of(nodes, stored);
      overriddenJoins = merge.overriddenJoins();
      resumedJoins = merge.resumedJoins();
      patch = merge.patch();
    } else {
      patch =
          family.hasDerivedText() || FormatOneHead.isNeeded(stored)
              ? mergeFamily(nodes, family)
              : Patch.EMPTY;
    }
    stored.forEach(each -> families.put(each.id, each));
    applyPatch(nodes, patch);
    for (Node each : stored) {
      if (each.hasKind(EntryKind.WORD_CHANGE)) {
        applyPatch(nodes, WordChangeSides.createPatch(nodes, getFamily(each.id), stored));
      }
    }
  }

  private void applyPatch(NodeSource nodes, Patch patch) {
    if (patch.isEmpty()) {
      return;
    }
    patches.add(patch);
    families.replaceAll((_, family) -> family.copy());
    for (Patch.Item<Text> item : patch.removedText()) {
      Node copy = getFamily(item.family());
      int index = copy.text.getRank(item.content().getKey(0), nodes.sites);
      copy.text = copy.text.replace(index, item.content().length(), null, "");
    }
    for (Patch.Item<Text> item : patch.insertedText()) {
      Node copy = getFamily(item.family());
      Text run = item.content();
      int index = copy.text.getRank(run.getKey(0), nodes.sites);
      copy.text = copy.text.replace(index, 0, run.getRuns()[0], run.getCharacters());
    }
    for (Patch.Item<Entry> item : patch.removedEntries()) {
      Node copy = getFamily(item.family());
      copy.removeEntry(copy.findEntry(item.content().id()));
    }
    for (Patch.Item<Entry> item : patch.insertedEntries()) {
      Node copy = getFamily(item.family());
      copy.insertEntry(copy.getEnd(item.content().kind()), item.content());
    }
  }

  public static TextResolution of(NodeSource nodes, Node family) {
    return family.hasDerivedText()
        ? nodes.deriveText(
            family.id,
            other -> other.families.containsKey(family.id),
            () -> new TextResolution(nodes, family))
        : new TextResolution(nodes, family);
  }

  /** Returns whether the merge ends the join {@code markerId}, which a tree edit has overridden. */
  public boolean endsJoin(long markerId) {
    return overriddenJoins.contains(markerId);
  }

  /** Returns whether a tree edit has brought back the ended join {@code markerId}. */
  public boolean resumesJoin(long markerId) {
    return resumedJoins.contains(markerId);
  }

  /** Returns what storing the merge applies, in order. */
  public List<Patch> getPatches() {
    return patches;
  }

  /** Returns the family {@code id} as it will be once the merge is stored. */
  public Node getFamily(long id) {
    return families.get(id);
  }

  /** Only a malformed edit names another family. */
  public boolean hasFamily(long id) {
    return families.containsKey(id);
  }

  public Collection<Node> listFamilies() {
    return families.values();
  }

  /** Without joins the result depends on no other node, so it is valid until this one changes. */
  @SuppressWarnings("ReferenceEquality")
  private Patch mergeFamily(NodeSource nodes, Node family) {
    joins.addFamily(family);
    if (family.lastTextMerge instanceof CachedMerge cached
        && cached.text == family.text
        && cached.entries == family.getEntries()) {
      return cached.patch;
    }
    Patch merged = HeadMerge.of(nodes, List.of(family)).patch();
    family.lastTextMerge = new CachedMerge(family.text, family.getEntries(), merged);
    return merged;
  }
}
