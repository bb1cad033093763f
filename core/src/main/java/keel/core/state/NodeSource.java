package keel.core.state;

import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import keel.core.ArchiveUnavailableException;
import keel.core.MalformedDataException;
import keel.core.MergeRules;
import keel.core.ReleasedContent;
import org.jspecify.annotations.Nullable;

/** The nodes of one state, by packed id. */
public abstract class NodeSource {
  /** The {@linkplain #getStateVersion version} of a state that may change at any time. */
  static final long CHANGING = -1;

  private static final int MAX_DERIVED_TEXT_COUNT = 16;
  private static final int MAX_DERIVED_TARGET_COUNT = 1 << 15;

  public final SiteTable sites;

  private final Long2ObjectLinkedOpenHashMap<Object> derivedTexts =
      new Long2ObjectLinkedOpenHashMap<>(1);
  private final Long2ObjectLinkedOpenHashMap<List<Node>> derivedMembers =
      new Long2ObjectLinkedOpenHashMap<>(1);
  private Long2ObjectLinkedOpenHashMap<List<Node>> joinedNodes =
      new Long2ObjectLinkedOpenHashMap<>(0);
  private Long2LongMap textHosts = new Long2LongOpenHashMap(0);
  private long derivedVersion;
  private MergeRules rules = MergeRules.CURRENT;
  private @Nullable ReleasedContent releasedContent;
  private @Nullable SharedMerges sharedMerges;
  private @Nullable NodeSource origin;

  private final NodeOutline scratchOutline = new NodeOutline();

  protected NodeSource(SiteTable sites) {
    this.sites = sites;
  }

  /** Creates another source of the state that {@code source} has. */
  protected NodeSource(NodeSource source) {
    this(source.sites);
    rules = source.rules;
    releasedContent = source.releasedContent;
    sharedMerges = source.sharedMerges;
    origin = source;
  }

  public final MergeRules getRules() {
    return rules;
  }

  /** Call it before any text is read. */
  public final void setRules(MergeRules rules) {
    this.rules = rules;
  }

  /** Returns null unless this is the state of a release that has stored its content. */
  public final @Nullable ReleasedContent getReleasedContent() {
    return releasedContent;
  }

  public final void setReleasedContent(@Nullable ReleasedContent content) {
    releasedContent = content;
  }

  /** Returns null unless this is a state of a document, or of a snapshot of one. */
  public final @Nullable SharedMerges getSharedMerges() {
    return sharedMerges;
  }

  public final void setSharedMerges(SharedMerges merges) {
    sharedMerges = merges;
  }

  /** Returns false if a rollback may give an id of this state to other content. */
  public boolean isCommitted() {
    return origin != null && origin.isCommitted();
  }

  /** Returns the node with {@code id}, or null. May throw {@link ArchiveUnavailableException}. */
  public abstract @Nullable Node findNode(long id);

  /** Returns a number that changes with the state, or {@link #CHANGING}. */
  long getStateVersion() {
    return 0;
  }

  /**
   * Returns the result of {@code derivation} for the text of {@code family}, which must be the same
   * function at each call. Reading many paragraphs thus derives it once.
   *
   * @param coversFamily whether the result for another family is also that for {@code family}
   */
  @SuppressWarnings("unchecked")
  public final <T> T deriveText(long family, Predicate<T> coversFamily, Supplier<T> derivation) {
    boolean isStable = discardOutdatedCaches();
    T derived = (T) derivedTexts.getAndMoveToLast(family);
    if (derived != null) {
      return derived;
    }
    for (Object other : derivedTexts.values()) {
      if (coversFamily.test((T) other)) {
        return (T) other;
      }
    }
    derived = derivation.get();
    if (isStable) {
      derivedTexts.put(family, derived);
    }
    if (derivedTexts.size() > MAX_DERIVED_TEXT_COUNT) {
      derivedTexts.removeFirst();
    }
    return derived;
  }

  /** As {@link #deriveText}, for the nodes whose text {@code host} shows. */
  public final List<Node> deriveMembers(long host, Supplier<List<Node>> derivation) {
    boolean isStable = discardOutdatedCaches();
    List<Node> members = derivedMembers.getAndMoveToLast(host);
    if (members == null) {
      members = derivation.get();
      if (isStable && members.size() > 1) {
        derivedMembers.put(host, members);
      }
      if (derivedMembers.size() > MAX_DERIVED_TEXT_COUNT) {
        derivedMembers.removeFirst();
      }
    }
    return members;
  }

  /** As {@link #deriveText}, for the nodes that are joined directly to {@code target}. */
  public final List<Node> deriveJoinedNodes(long target, Supplier<List<Node>> derivation) {
    boolean isStable = discardOutdatedCaches();
    List<Node> joined = joinedNodes.get(target);
    if (joined == null) {
      joined = derivation.get();
      if (isStable) {
        joinedNodes.put(target, joined);
      }
      if (joinedNodes.size() > MAX_DERIVED_TARGET_COUNT) {
        joinedNodes.removeFirst();
      }
    }
    return joined;
  }

  /** Returns a cache of the node that shows each joined node's text, valid for this state. */
  public final Long2LongMap getTextHosts() {
    return discardOutdatedCaches() ? textHosts : new Long2LongOpenHashMap(0);
  }

  /** Returns whether the present state can be cached. */
  private boolean discardOutdatedCaches() {
    long version = getStateVersion();
    if (version != derivedVersion) {
      derivedTexts.clear();
      derivedMembers.clear();
      if (!joinedNodes.isEmpty()) {
        joinedNodes = new Long2ObjectLinkedOpenHashMap<>(0);
      }
      if (!textHosts.isEmpty()) {
        textHosts = new Long2LongOpenHashMap(0);
      }
      derivedVersion = version;
    }
    return version != CHANGING;
  }

  /** Says that {@code member} is one of many nodes of a text, which are read for each other. */
  public void retainMember(Node member) {
    if (origin != null) {
      origin.retainMember(member);
    }
  }

  /** Returns the node that an entry or a child list names. */
  public final Node getNode(long id) {
    return requireNode(id, findNode(id));
  }

  final Node requireNode(long id, @Nullable Node node) {
    if (node == null) {
      throw new MalformedDataException("reference to unknown node " + sites.unpack(id));
    }
    return node;
  }

  /** Returns the node with {@code id} if it is visible, or null. Never needs the archive. */
  public final @Nullable Node findVisibleNode(long id) {
    Node node = findVisibleOrPinnedNode(id);
    return node != null && node.state.isVisible() ? node : null;
  }

  /**
   * Returns the key of the placement in effect of {@code id}, without creating the node if
   * possible.
   */
  public int[] getPlacementKey(long id) {
    return getNode(id).placement.key();
  }

  /**
   * Fills {@code outline} and returns true if the record of {@code id} is all there is to the node.
   * Otherwise the caller has to get the node.
   */
  public boolean readOutline(long id, NodeOutline outline, NodeOutline.Detail detail) {
    return false;
  }

  /** Returns whether {@code id} is visible, without creating the node if possible. */
  public final boolean isVisible(long id) {
    return (readOutline(id, scratchOutline, NodeOutline.Detail.STATE)
            ? scratchOutline.state
            : getNode(id).state)
        .isVisible();
  }

  /** Returns the type of {@code id}, without creating the node if possible. */
  public final String getType(long id) {
    return readOutline(id, scratchOutline, NodeOutline.Detail.STATE)
        ? scratchOutline.type
        : getNode(id).type;
  }

  /** As {@link #findVisibleNode}, but also finds a pinned node, which is never archived. */
  public final @Nullable Node findVisibleOrPinnedNode(long id) {
    Node node = findFetchedNode(id);
    return node != null && node.isVisibleOrPinned() ? node : null;
  }

  /** As {@link #findNode}, but also returns null if the node is not fetched. */
  public final @Nullable Node findFetchedNode(long id) {
    try {
      return findNode(id);
    } catch (ArchiveUnavailableException e) {
      return null;
    }
  }

  /** Returns the parent under the placement in effect, or null for the root. */
  public @Nullable Node getParent(Node node) {
    return node.placement.family() == PackedIds.NONE ? null : getOwner(node.placement);
  }

  /**
   * Runs {@code test}, which reads only the positions, conditions and condition records of the
   * nodes that it finds.
   *
   * @param isRecorded false if the conflict index finds the changes of those by itself
   */
  public boolean testConditions(boolean isRecorded, BooleanSupplier test) {
    return test.getAsBoolean();
  }

  public boolean isAncestorOrSelf(Node node, Node descendant) {
    for (Node ancestor = descendant; ancestor != null; ancestor = getParent(ancestor)) {
      if (ancestor.id == node.id) {
        return true;
      }
    }
    return false;
  }

  /** Returns the node that is the parent under {@code placement}. */
  public final Node getOwner(Entry.Placement placement) {
    return getOwner(getNode(placement.family()), placement.key());
  }

  /** Returns the node that holds the text of {@code node}. */
  public final Node getTextFamily(Node node) {
    return node.textFamily == node.id ? node : getNode(node.textFamily);
  }

  final Node getOwner(Node family, int[] key) {
    long owner = KeyRange.findOwner(family, EntryKind.CHILD_BOUNDARY, key, sites);
    return owner == family.id ? family : getNode(owner);
  }

  /** Returns {@code node}, or for an undone part the member that has its children or its text. */
  public final Node resolveUndonePart(Node node) {
    if (!node.isUndonePart()) {
      return node;
    }
    EntryKind kind = node.getSplitKind();

    return getNode(
        KeyRange.findOwner(getNode(node.getFamily(kind)), kind, node.getBoundaryKey(), sites));
  }
}
