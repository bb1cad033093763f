import Keel.CycleLocality
import Keel.Deletions
import Keel.ValidTree

/-!
# A moved section stays until one person who saw it there deletes it

An edit that removes a target writes another, unless it is an undo. So a moved node always has a
target of the move or of an edit that has seen it, and a marker reaches the node only if its context
has that target. The same argument, for each node on the path, shows that the path is the one in the
deleter's own tree.
-/

namespace Keel

variable {root node ancestor : Id} {s : State} {history log view : List Edit} {move deleter : Edit}
  {marker : Entry}

/-- The edit moves or restores `node`, or a section of which `node` has become a part in `s`. -/
def Edit.Moves (edit : Edit) (s : State) (node : Id) : Prop :=
  ∃ target, edit.Writes target ∧ target.kind = .target ∧ target.AppliesTo s node

/-- The edit undoes a move of `node`: it removes a placement or skip marker and writes no target. -/
def Edit.Withdraws (edit : Edit) (s : State) (node : Id) : Prop :=
  ¬edit.Moves s node ∧
    ∃ e ∈ listRemovals edit.changes, (e.kind.isPlacement ∨ e.kind = .skip) ∧ e.AppliesTo s node

/-- `node` existed in `view`. Since then, no move of it was undone, and no split or undone split has
changed what it inherits or which part holds it. -/
structure IsUndisturbed (view log : List Edit) (node : Id) : Prop where
  existed : node ∈ listNodes (replayLog view)
  not_undone : ∀ edit ∈ log, edit ∉ view → ¬edit.Withdraws (replayLog log) node
  same_inheritance : ∀ e, findSuffix (listBoundaries (replayLog view)) e node =
    findSuffix (listBoundaries (replayLog log)) e node
  same_owner : ∀ e ∈ (resolveForest (replayLog log)).findPlacement node,
    (createForest (replayLog view)).findOwner e = (resolveForest (replayLog log)).findOwner e

theorem covers_of_isObserved {markers : List Entry} {target : Entry} {placement} (hs : Sorted s)
    (observed : isObserved (selectNode (listEffective s) node) markers placement) (mem : target ∈ s)
    (kind : target.kind = .target ∨ target.kind = .origin) (applies : target.AppliesTo s node) :
    ∃ marker ∈ markers, marker.coversId target.id := by
  obtain ⟨suffix, found⟩ := applies
  have effective := adapt_mem_listEffective hs mem
    (by rcases kind with kind | kind <;> simp +decide [isInheritable, kind]) found
  have covered := List.all_eq_true.1 (Bool.and_eq_true_iff.1 observed).1 _
    (mem_selectNode.2 ⟨effective, rfl⟩)
  exact List.any_eq_true.1 (of_decide_eq_true covered kind)

namespace IsManualHistory

variable (manual : IsManualHistory root history) (h : IsLog history log)
include manual h

theorem find_deleter (mem : move ∈ log) (moves : move.Moves (replayLog log) node)
    (kept : ∀ edit ∈ log, edit.HasSeen move → ¬edit.Withdraws (replayLog log) node)
    (isNode : node ∈ listNodes (replayLog log)) (dead : node ∉ listLiveNodes (replayLog log)) :
    ∃ ancestor, Within (resolveTree (replayLog log)).parents node ancestor ∧
      (ancestor ∈ listUndoneParts (replayLog log) ∨ ∃ deleter ∈ log, deleter.HasSeen move ∧
        ∃ marker ∈ listInsertions deleter.changes, marker.kind = .delete ∧ marker ∈ replayLog log ∧
          marker.AppliesTo (replayLog log) ancestor ∧
          IsObservedPath (replayLog log) marker ancestor node) := by
  have wf := manual.wellFormed
  have hs := sorted_replayLog log
  obtain ⟨mover, inLog, seen, target, inserted, ⟨kind, applies⟩, present⟩ := wf.replacement_remains
    (P := fun e => e.kind = .target ∧ e.AppliesTo (replayLog log) node)
      (isLater := (·.HasSeen move)) h
    (fun a ha b hb first second => wf.hasSeen_trans (h.subset b hb) (h.subset a ha) second first)
    (fun a ha seen e removed ⟨kind, applies⟩ => Classical.byContradiction fun none =>
      kept a ha seen ⟨none, e, removed, .inl (kind ▸ rfl), applies⟩)
    ⟨move, mem, .inl rfl, moves⟩
  obtain ⟨ancestor, marker, isMarker, covered, path⟩ :
      ∃ ancestor, ∃ marker ∈ listMarkers (selectNode (listEffective (replayLog log)) ancestor),
        marker.coversId target.id ∧ IsObservedPath (replayLog log) marker ancestor node := by
    obtain ⟨ancestor, observed, marker, isMarker, path⟩ :=
      (not_mem_listLiveNodes (manual.isValid_resolveTree h) isNode).1 dead
    cases id path with
    | ancestor =>
      obtain ⟨marker, isMarker, covered⟩ :=
        covers_of_isObserved hs observed present (.inl kind) applies
      exact ⟨_, marker, isMarker, covered, .ancestor⟩
    | child _ _ _ observed =>
      have covered :=
        covers_of_isObserved hs (Bool.and_eq_true_iff.1 observed).1 present (.inl kind) applies
      exact ⟨_, marker, isMarker, by simpa using covered, path⟩
  obtain ⟨own, isDelete⟩ := mem_listKind.1 (List.mem_filter.1 isMarker).1
  obtain ⟨effective, holder⟩ := mem_selectNode.1 own
  have origin := source_of_mem_listEffective hs effective
  rw [holder] at origin
  refine ⟨ancestor, path.within, origin.imp (·.2) ?_⟩
  rintro ⟨source, held, suffix, found, rfl⟩
  have isDelete : source.kind = .delete := isDelete
  obtain ⟨deleter, hd, marks⟩ := mem_insertions_log.1 (inserted_of_mem_replayLog held)
  have sawMover := manual.hasSeen_of_covers (h.subset _ hd) (h.subset _ inLog) marks inserted
    (by rw [Entry.listSeenIds, isDelete]; exact (Bool.and_eq_true_iff.1 covered).1)
  exact ⟨deleter, hd, wf.hasSeen_trans (h.subset _ hd) (h.subset _ inLog) sawMover seen, source,
    marks, isDelete, held, ⟨suffix, found⟩,
    path.rec .ancestor fun _ other hp observed ih => ih.child other hp observed⟩

/-- A placement that a marker observed is the first candidate in the deleter's own state. -/
theorem placement_of_observed (hview : IsLog history view) (sub : ∀ a ∈ view, a ∈ log)
    (hd : deleter ∈ view) (marks : marker ∈ listInsertions deleter.changes)
    (isDelete : marker.kind = .delete) (undisturbed : IsUndisturbed view log node)
    {placement : Entry}
    (current : (resolveForest (replayLog log)).findPlacement node = some placement)
    (observed : isObserved (selectNode (listEffective (replayLog log)) node) [marker] placement) :
    (createForest (replayLog view)).findPlacement node = some placement := by
  have wf := manual.wellFormed
  have hs := sorted_replayLog log
  have sortedView := sorted_replayLog view
  have sawAuthor {a e} (ha : a ∈ log) (inserted : e ∈ listInsertions a.changes)
      (covered : marker.coversId e.id) : a ∈ view :=
    wf.mem_of_hasSeen hview hd (h.subset a ha) (manual.hasSeen_of_covers (hview.subset _ hd)
      (h.subset a ha) marks inserted
      (by rw [Entry.listSeenIds, isDelete]; exact (Bool.and_eq_true_iff.1 covered).1))
  have unmoved (a) (ha : a ∈ log) (unseen : a ∉ view) : ¬a.Moves (replayLog log) node :=
      fun moves => by
    obtain ⟨b, hb, unseen, target, inserted, ⟨kind, applies⟩, present⟩ := wf.replacement_remains
      (P := fun e => e.kind = .target ∧ e.AppliesTo (replayLog log) node) (isLater := (· ∉ view)) h
      (fun a ha b _ unseen seen mem => unseen (wf.mem_of_hasSeen hview mem (h.subset a ha) seen))
      (fun a ha unseen e removed ⟨kind, applies⟩ => Classical.byContradiction fun none =>
        undisturbed.not_undone a ha unseen ⟨none, e, removed, .inl (kind ▸ rfl), applies⟩)
      ⟨a, ha, unseen, moves⟩
    exact unseen (sawAuthor hb inserted
      (by simpa using covers_of_isObserved hs observed present (.inl kind) applies))
  -- The deleter's placements and skip markers all remain, and no covered one is new.
  have remains (x : Entry) (mem : x ∈ listEffective (replayLog view)) (holder : x.node = node)
      (kind : x.kind = .target ∨ x.kind = .origin ∨ x.kind = .skip) :
      x ∈ listEffective (replayLog log) := by
    have ranged : x.kind.isRanged := by rcases kind with kind | kind | kind <;> exact kind ▸ rfl
    rw [inherited_mem_listEffective (sorted_replayLog _) ranged (by grind only), holder] at mem ⊢
    obtain ⟨e, held, suffix, found, rfl⟩ := mem
    rw [undisturbed.same_inheritance] at found
    obtain ⟨⟨a, ha, inserted⟩, notRemoved⟩ := (wf.mem_replayLog_iff hview).1 held
    refine ⟨e, (wf.mem_replayLog_iff h).2 ⟨⟨a, sub a ha, inserted⟩, ?_⟩, suffix, found, rfl⟩
    rintro ⟨b, hb, removed⟩
    have unseen : b ∉ view := fun mem => notRemoved ⟨b, mem, removed⟩
    exact undisturbed.not_undone b hb unseen ⟨unmoved b hb unseen, e, removed,
      by grind only [Entry.adapt, EntryKind.isPlacement], suffix, found⟩
  have wasSeen (x : Entry) (mem : x ∈ listEffective (replayLog log)) (holder : x.node = node)
      (kind : x.kind = .target ∨ x.kind = .origin ∨ x.kind = .skip)
      (covered : marker.coversId x.id) : x ∈ listEffective (replayLog view) := by
    have ranged : x.kind.isRanged := by rcases kind with kind | kind | kind <;> exact kind ▸ rfl
    rw [inherited_mem_listEffective (sorted_replayLog _) ranged (by grind only), holder] at mem ⊢
    obtain ⟨e, held, suffix, found, rfl⟩ := mem
    obtain ⟨⟨a, ha, inserted⟩, notRemoved⟩ := (wf.mem_replayLog_iff h).1 held
    exact ⟨e, (wf.mem_replayLog_iff hview).2 ⟨⟨a, sawAuthor ha inserted covered, inserted⟩,
      fun ⟨b, hb, removed⟩ => notRemoved ⟨b, sub b hb, removed⟩⟩, suffix,
      undisturbed.same_inheritance e ▸ found, rfl⟩
  have initial (x : Entry) (holder : x.node = node) (kind : x.kind = .initial) :
      x ∈ listEffective (replayLog view) ↔ x ∈ listEffective (replayLog log) := by
    have stays {e} (mem : e ∈ listKind (replayLog view) .initial) :
        e ∈ listKind (replayLog log) .initial := by
      rw [manual.initial_mem_replayLog hview, mem_listKind, mem_insertions_log] at mem
      rw [manual.initial_mem_replayLog h, mem_listKind, mem_insertions_log]
      exact mem.imp_left fun ⟨a, ha, inserted⟩ => ⟨a, sub a ha, inserted⟩
    rw [initial_mem_listEffective hs kind, initial_mem_listEffective sortedView kind]
    refine ⟨fun mem => (mem_listKind.1 (stays (mem_listKind.2 ⟨mem, kind⟩))).1, fun mem => ?_⟩
    obtain ⟨old, held, same⟩ := List.mem_map.1 undisturbed.existed
    exact manual.initial_unique h (stays held) (mem_listKind.2 ⟨mem, kind⟩)
      (same.trans holder.symm) ▸
      (mem_listKind.1 held).1
  obtain ⟨allCovered, first⟩ := Bool.and_eq_true_iff.1 observed
  have least :=
    (Sorted.head?_eq_some ((hs.listEffective.filter _).filter _)).1 (of_decide_eq_true first)
  obtain ⟨candidate, holder⟩ := Forest.findPlacement_some current
  have candidate := mem_listCandidates.1 (mem_createForest candidate)
  have least := fun x mem => least.2 x (mem_listCandidates.2 mem)
  rw [findPlacement_createForest sortedView]
  simp only [createForest, mem_listCandidates, mem_listKind, List.mem_filter, mem_selectNode,
    deletionCovers, List.any_cons, List.any_nil, Bool.or_false, List.all_eq_true, decide_eq_true_eq,
    EntryKind.isPlacement, Bool.or_eq_true] at candidate least allCovered ⊢
  clear sawAuthor unmoved first observed current undisturbed
  refine ⟨⟨?_, candidate.2.1, ?_⟩, holder, fun x hx same => least x ⟨?_, hx.2.1, ?_⟩⟩ <;> grind only

theorem within_of_observedPath (hview : IsLog history view) (sub : ∀ a ∈ view, a ∈ log)
    (hd : deleter ∈ view) (marks : marker ∈ listInsertions deleter.changes)
    (isDelete : marker.kind = .delete) (path : IsObservedPath (replayLog log) marker ancestor node)
    (undisturbed : ∀ member, Within (resolveTree (replayLog log)).parents node member →
      Within (resolveTree (replayLog log)).parents member ancestor → member ≠ ancestor →
        IsUndisturbed view log member) :
    Within (createForest (replayLog view)).parents node ancestor := by
  induction path with
  | ancestor => exact .self
  | child rest other hp observed ih =>
    have own := undisturbed _ .self (.step hp rest.within) other
    obtain ⟨placement, current, owner⟩ := Option.bind_eq_some_iff.1 hp
    have first := manual.placement_of_observed h hview sub hd marks isDelete own current
      (current ▸ (Bool.and_eq_true_iff.1 observed).1)
    exact .step (Option.bind_eq_some_iff.2 ⟨_, first, (own.same_owner _ current).trans owner⟩)
      (ih fun member within => undisturbed member (.step hp within))

end IsManualHistory

end Keel
