import Keel.CycleLocality
import Keel.Deletions
import Keel.ValidTree

/-!
# A move or delete that nothing competes with takes effect

Each holds among any other concurrent edits, and for every part into which others split the node.
-/

namespace Keel

variable {root node ancestor : Id} {s : State} {history log : List Edit} {move : Edit}
  {target marker : Entry} {suffix : Key}

theorem findPlacement_of_acyclic (acyclic : (createForest s).IsAcyclicAbove node) :
    (resolveForest s).findPlacement node = (createForest s).findPlacement node :=
  (Forest.resolves_resolve _).findPlacement_eq acyclic

/-- A target precedes its node's earlier targets, and its other placements. -/
theorem Entry.target_lt {other : Entry} (holder : other.node = target.node)
    (kind : target.kind = .target) (isPlacement : other.kind.isPlacement)
    (later : other.kind = .target → other.timestamp < target.timestamp) : target < other := by
  simp only [EntryKind.isPlacement, Bool.or_eq_true, decide_eq_true_eq] at isPlacement
  rcases isPlacement with (otherKind | otherKind) | otherKind <;>
    refine Entry.lt_iff.2 (.inr ⟨by simp [Entry.listKey, holder, kind, otherKind], ?_⟩) <;>
    simp +decide [Entry.sortKey, Entry.positionKey, kind, otherKind, List.cons_lt_cons_iff, later]

/-- A part of the node of `e` inherits `e` if it starts before the end that the author saw. -/
theorem findSuffix_of_extent {boundaries : List Entry} {e start : Entry}
    (isPart : findStart boundaries node = some start) (holder : e.node = start.node)
    (other : e.node ≠ node) : findSuffix boundaries e node =
      if e.getEnd start.kind = [] ∨ start.key < e.getEnd start.kind then some start.anchor
      else none := by
  rcases boundaries with _ | _
  · cases isPart
  · unfold findSuffix findNestedSuffix
    rw [if_neg other]
    simp [isPart, isInExtent, holder]

/-- A node that no move applies to is on its initial placement. -/
theorem IsManualHistory.findPlacement_of_unmoved (manual : IsManualHistory root history)
    (h : IsLog history log) {initial : Entry} (mem : initial ∈ listKind (replayLog log) .initial)
    (unmoved : ∀ e ∈ replayLog log, e.kind.isPlacement → e.AppliesTo (replayLog log) initial.node →
      e.kind = .initial) :
    (resolveForest (replayLog log)).findPlacement initial.node = some initial := by
  have hs := sorted_replayLog log
  obtain ⟨e, current⟩ := Structured.has_placement hs (List.mem_map_of_mem (f := Entry.node) mem)
  obtain ⟨candidate, holder⟩ := Forest.findPlacement_some current
  obtain ⟨effective, isPlacement, -⟩ := mem_listCandidates.1 (mem_createForest candidate)
  have kind : e.kind = .initial := by
    rcases holder ▸ source_of_mem_listEffective hs effective with
      undone | ⟨source, held, _, found, rfl⟩
    · simp [undone.1, EntryKind.isPlacement] at isPlacement
    · exact unmoved source held isPlacement ⟨_, found⟩
  rw [current, manual.initial_unique h
    (mem_listKind.2 ⟨(initial_mem_listEffective hs kind).1 effective, kind⟩) mem holder]

/-- No edit that the author of `move` had not seen removes or retires `target`, or moves `node`. -/
abbrev IsUncontended (log : List Edit) (move : Edit) (target : Entry) (node : Id) : Prop :=
  ∀ edit ∈ log, edit.id ∉ move.seen → target ∉ listRemovals edit.changes ∧
    ∀ e ∈ listInsertions edit.changes, e.AppliesTo (replayLog log) node →
      (e.kind = .target → e = target) ∧ (e.kind = .skip → e.reference ≠ target.id)

theorem IsManualHistory.first_of_uncontended (manual : IsManualHistory root history)
    (h : IsLog history log) (mem : move ∈ log) (inserted : target ∈ listInsertions move.changes)
    (kind : target.kind = .target)
    (found : findSuffix (listBoundaries (replayLog log)) target node = some suffix)
    (uncontended : IsUncontended log move target node) :
    (createForest (replayLog log)).findPlacement node = some (target.adapt node suffix) := by
  have wf := manual.wellFormed
  have hs := sorted_replayLog log
  have hmove := h.subset move mem
  have notEarlier {a} (ha : a ∈ log) (seen : a.HasSeen move) : a.id ∉ move.seen := fun back =>
    wf.unseen move hmove (seen.elim (· ▸ back) (wf.seen_trans (h.subset a ha) hmove · back))
  have present : target ∈ replayLog log := by
    refine (wf.mem_replayLog_iff h).2 ⟨⟨move, mem, inserted⟩, fun ⟨a, ha, removed⟩ => ?_⟩
    obtain ⟨c, hc, isInsert, entry⟩ := mem_listInsertions.1 inserted
    obtain ⟨d, hd, -, named⟩ := mem_listRemovals.1 removed
    have seen := wf.seen_of_names hmove (h.subset a ha) hc hd isInsert (entry.trans named.symm)
    exact (uncontended a ha (notEarlier ha (seen.imp_left .symm))).1 removed
  refine (findPlacement_createForest hs).2 ⟨mem_listCandidates.2
    ⟨adapt_mem_listEffective hs present (by simp +decide [isInheritable, kind]) found,
      show target.kind.isPlacement from kind ▸ rfl, .inr fun skip mem holder names => ?_⟩,
    rfl, fun x candidate holder => ?_⟩
  · obtain ⟨effective, isSkip⟩ := mem_listKind.1 mem
    rw [inherited_mem_listEffective hs (isSkip ▸ rfl) (by simp [isSkip]),
      show skip.node = node from holder] at effective
    obtain ⟨e, held, _, applies, rfl⟩ := effective
    obtain ⟨a, ha, written⟩ := mem_insertions_log.1 (inserted_of_mem_replayLog held)
    have seen := manual.hasSeen_of_covers (h.subset a ha) hmove written inserted (by
      simp [Entry.listSeenIds, show e.kind = .skip from isSkip,
        show e.reference = target.id from names, covers])
    exact ((uncontended a ha (notEarlier ha seen)).2 e written ⟨_, applies⟩).2 isSkip names
  · obtain ⟨effective, isPlacement, -⟩ := mem_listCandidates.1 candidate
    by_cases same : x = target.adapt node suffix
    · exact same ▸ Entry.lt_irrefl _
    refine Entry.lt_asymm (Entry.target_lt holder kind isPlacement fun isTarget => ?_)
    rw [inherited_mem_listEffective hs (isTarget ▸ rfl) (by simp [isTarget]), holder] at effective
    obtain ⟨e, held, _, applies, rfl⟩ := effective
    obtain ⟨⟨a, ha, written⟩, notRemoved⟩ := (wf.mem_replayLog_iff h).1 held
    obtain ⟨view, hview, version, -, -, -, -, later⟩ := manual.allowed hmove
    have seen : a.id ∈ move.seen := Classical.byContradiction fun unseen => by
      obtain rfl := ((uncontended a ha unseen).2 e written ⟨_, applies⟩).1 isTarget
      exact same (by rw [Option.some.inj (applies.symm.trans found)])
    refine later target (mem_listKind.2 ⟨inserted, kind⟩) e (mem_listKind.2 ⟨?_, isTarget⟩)
    exact (wf.mem_replayLog_iff hview).2
      ⟨⟨a, wf.mem_log hview (h.subset a ha) (version ▸ seen), written⟩, fun ⟨b, hb, removed⟩ =>
        notRemoved ⟨b, wf.mem_of_hasSeen h mem (hview.subset b hb)
          (.inr (version ▸ mem_getVersion.2 ⟨b, hb, rfl⟩)), removed⟩⟩

/-- The context of `marker` has every move, skip marker and undo that applies to `node`. -/
abbrev Entry.CoversMovesOf (marker : Entry) (s : State) (node : Id) : Prop :=
  ∀ e ∈ s, e.kind ∈ [.target, .origin, .skip, .undo] → e.AppliesTo s node →
    marker.coversId e.id

theorem observes_of_coversMoves {markers : List Entry} (hs : Sorted s) (mem : marker ∈ markers)
    (covered : marker.CoversMovesOf s node) (acyclic : (createForest s).IsAcyclicAbove node) :
    isObserved (selectNode (listEffective s) node) markers ((resolveForest s).findPlacement node) ∧
      areUndosObserved (selectNode (listEffective s) node) marker := by
  have own (x) (effective : x ∈ listEffective s) (holder : x.node = node)
      (kind : x.kind ∈ [.target, .origin, .skip, .undo]) : marker.coversId x.id := by
    rcases holder ▸ source_of_mem_listEffective hs effective with undone | ⟨e, held, _, found, rfl⟩
    · simp [undone.1] at kind
    · exact covered e held kind ⟨_, found⟩
  have any (x : Entry) (effective holder kind) : deletionCovers markers x.id :=
    List.any_eq_true.2 ⟨marker, mem, own x effective holder kind⟩
  refine ⟨Bool.and_eq_true_iff.2 ⟨by simp; grind, decide_eq_true ?_⟩,
    by simp [areUndosObserved]; grind⟩
  rw [findPlacement_of_acyclic acyclic, Forest.findPlacement, ← List.head?_filter]
  refine congrArg _ (Sorted.ext ((hs.listEffective.filter _).filter _)
    ((hs.listEffective.filter _).filter _) fun x => ?_)
  simp only [createForest, mem_listCandidates, List.mem_filter, mem_listKind, mem_selectNode]
  grind

/-- The marker deletes each node under `ancestor` whose path there has no move that it missed. -/
theorem not_live_of_uncontended (hs : Sorted s) (valid : (resolveTree s).IsValid root)
    (isMarker : marker ∈ listMarkers (selectNode (listEffective s) ancestor))
    (within : Within (resolveTree s).parents node ancestor)
    (uncontended : ∀ member, Within (resolveTree s).parents node member →
      Within (resolveTree s).parents member ancestor →
        marker.CoversMovesOf s member ∧ (createForest s).IsAcyclicAbove member) :
    node ∉ listLiveNodes s := fun live => by
  have top := uncontended ancestor within .self
  refine (not_mem_listLiveNodes valid (List.mem_filter.1 live).1).2
    ⟨ancestor, (observes_of_coversMoves hs isMarker top.1 top.2).1, marker, isMarker, ?_⟩ live
  clear live top isMarker
  induction within with
  | self => exact .ancestor
  | @step node _ ancestor hp rest ih =>
    by_cases same : node = ancestor
    · exact same ▸ .ancestor
    have own := uncontended _ .self (.step hp rest)
    exact (ih fun member h => uncontended member (.step hp h)).child same hp
      (Bool.and_eq_true_iff.2 (observes_of_coversMoves hs List.mem_cons_self own.1 own.2))

end Keel
