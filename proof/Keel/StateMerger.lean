import Keel.History

/-!
# Merging two states

Mirrors `keel.core.document.StateMerger`. It reads two states and their version vectors, no edits.
-/

namespace Keel

/-- Removes `removals`, then inserts `insertions`. -/
def createChanges (edit : Id) (removals insertions : List Entry) : List Change :=
  removals.map (⟨edit, false, ·⟩) ++ insertions.map (⟨edit, true, ·⟩)

def mergeStates (ours : State) (ourVersion : List Id) (theirs : State) (theirVersion : List Id) :
    State :=
  applyChanges ours <| createChanges default
    (ours.filter fun x => covers theirVersion x.id && x ∉ theirs)
    (theirs.filter fun x => !covers ourVersion x.id)

variable {s : State} {edit : Id} {removals insertions : List Entry} {x : Entry}

theorem mem_applyChanges_map (hs : Sorted s) (isInsert : Bool) (entries : List Entry) :
    x ∈ applyChanges s (entries.map (⟨edit, isInsert, ·⟩)) ↔
      if x ∈ entries then isInsert = true else x ∈ s := by
  induction entries generalizing s with
  | nil => simp
  | cons e rest ih =>
    rw [List.map_cons, applyChanges_cons, ih (hs.applyChange _), mem_applyChange hs]
    grind

theorem mem_applyChanges_createChanges (hs : Sorted s) :
    x ∈ applyChanges s (createChanges edit removals insertions) ↔
      x ∈ insertions ∨ x ∈ s ∧ x ∉ removals := by
  rw [createChanges, applyChanges_append, mem_applyChanges_map (hs.applyChanges _),
    mem_applyChanges_map hs]
  grind

/-- If no entry is both removed and inserted, the order of the changes does not matter. -/
theorem mem_applyChanges_of_perm {changes : List Change} (hs : Sorted s)
    (reordered : changes.Perm (createChanges edit removals insertions))
    (disjoint : ∀ e ∈ removals, e ∉ insertions) :
    x ∈ applyChanges s changes ↔ x ∈ insertions ∨ x ∈ s ∧ x ∉ removals := by
  have mem (c : Change) : c ∈ changes ↔
      c.edit = edit ∧ c.entry ∈ if c.isInsert then insertions else removals := by
    obtain ⟨_, _ | _, _⟩ := c <;> simp [reordered.mem_iff, createChanges] <;> grind
  have general (changes : List Change) (s : State) (hs : Sorted s)
      (independent : AllIndependent changes changes) : x ∈ applyChanges s changes ↔
      (∃ c ∈ changes, c.entry = x ∧ c.isInsert) ∨ x ∈ s ∧ ∀ c ∈ changes, c.entry ≠ x := by
    clear mem reordered disjoint
    induction changes generalizing s with
    | nil => simp
    | cons c rest ih =>
      rw [applyChanges_cons, ih _ (hs.applyChange c) (by grind [AllIndependent]),
        mem_applyChange hs]
      have := independent c (by simp)
      grind [Independent]
  rw [general changes s hs (by intro c hc d hd; grind [Independent])]
  have := mem ⟨edit, true, x⟩
  have := mem ⟨edit, false, x⟩
  grind

theorem WellFormed.mergeStates_eq {history ours theirs both : List Edit} (wf : WellFormed history)
    (hours : IsLog history ours) (htheirs : IsLog history theirs) (hboth : IsLog history both)
    (union : ∀ a, a ∈ both ↔ a ∈ ours ∨ a ∈ theirs) :
    mergeStates (replayLog ours) (getVersion ours) (replayLog theirs) (getVersion theirs) =
      replayLog both := by
  refine ((sorted_replayLog _).applyChanges _).ext (sorted_replayLog _) fun x => ?_
  rw [mem_applyChanges_createChanges (sorted_replayLog _)]
  by_cases inserted : ∃ a ∈ history, x ∈ listInsertions a.changes
  · obtain ⟨a, ha, hx⟩ := inserted
    let Kept (log : List Edit) := ∀ b ∈ log, ∀ c ∈ b.changes, c.entry = x → c.isInsert
    have present {log} (h : IsLog history log) : x ∈ replayLog log ↔ a ∈ log ∧ Kept log := by
      rw [wf.mem_replayLog h]
      refine and_congr_left' ⟨fun ⟨b, hb, again⟩ => ?_, fun mem => ⟨a, mem, hx⟩⟩
      rwa [wf.inserter_unique ha (h.subset b hb) hx again]
    -- A log that lacks the insertion cannot have the removal.
    have unseen {log} (h : IsLog history log) (lacks : a ∉ log) : Kept log := by
      intro b hb c hc named
      obtain ⟨d, hd, isInsert, entry⟩ := mem_listInsertions.1 hx
      rcases wf.seen_of_names ha (h.subset b hb) hd hc isInsert (by grind) with rfl | seen
      · exact (lacks hb).elim
      · exact (lacks (wf.mem_log h ha (h.seen_subset hb _ seen))).elim
    have kept : Kept both ↔ Kept ours ∧ Kept theirs := by
      simp only [Kept, union, or_imp, forall_and]
    have := unseen hours
    have := unseen htheirs
    have := wf.covers_iff hours ha hx
    have := wf.covers_iff htheirs ha hx
    have := union a
    simp only [List.mem_filter, present hours, present htheirs, present hboth, kept]
    grind
  · have absent {log} (h : IsLog history log) : x ∉ replayLog log := fun mem =>
      have ⟨a, ha, hx⟩ := ((wf.mem_replayLog h).1 mem).1
      inserted ⟨a, h.subset a ha, hx⟩
    simp [absent hours, absent htheirs, absent hboth]

end Keel
