import Keel.Composition

/-! # Composed operations -/

namespace Keel.Theorems

variable {history log base edits concurrent both : List Edit} {c d : Composition}

/-- The union of two logs can always be delivered, so a merged state is again that of a log. -/
theorem union_is_log (isHistory : IsHistory history) {ours theirs : List Edit}
    (h₁ : IsLog history ours) (h₂ : IsLog history theirs) :
    ∃ both, IsLog history both ∧ ∀ a, a ∈ both ↔ a ∈ ours ∨ a ∈ theirs := by
  induction h₂ with
  | empty => exact ⟨ours, h₁, by simp⟩
  | @deliver log edit _ mem _ ready ih =>
    obtain ⟨both, h, union⟩ := ih
    by_cases held : edit.id ∈ getVersion both
    · have := isHistory.wellFormed.mem_log h mem held
      exact ⟨both, h, by grind⟩
    · refine ⟨both ++ [edit], h.deliver mem held fun id seen => ?_, by grind⟩
      obtain ⟨a, ha, eq⟩ := mem_getVersion.1 (ready seen)
      exact mem_getVersion.2 ⟨a, (union a).2 (.inr ha), eq⟩

/-- Merging a composition equals delivering its edits, whichever of them the receiver holds, and in
whatever order it applies the changes. -/
theorem composition_eq_delivery (isHistory : IsHistory history) (composed : c.IsOf edits)
    (h : IsLog history log) (hboth : IsLog history both)
    (union : ∀ a, a ∈ both ↔ a ∈ log ∨ a ∈ edits) :
    applySteps (replayLog log) (c.locateSteps (replayLog log) (getVersion log)) = replayLog both ∧
      ∀ changes : List Change, changes.Perm (c.listChanges (replayLog log) (getVersion log)) →
        applySteps (replayLog log) (locateChanges (replayLog log) changes) = replayLog both := by
  simp only [Composition.locateSteps, applySteps_locateChanges]
  exact ⟨isHistory.wellFormed.apply_composition composed h hboth union .rfl,
    fun _ => isHistory.wellFormed.apply_composition composed h hboth union⟩

/-- Every receiver whose version contains the start of a composition can take it. -/
theorem composition_is_deliverable (isHistory : IsHistory history)
    (source : IsLog history (base ++ edits)) (h : IsLog history log) (start : ∀ a ∈ base, a ∈ log) :
    ∃ both, IsLog history both ∧ ∀ a, a ∈ both ↔ a ∈ log ∨ a ∈ edits :=
  (union_is_log isHistory h source).imp fun _ => And.imp_right (by grind)

/-- Merging the composition of two compositions equals merging one and then the other. -/
theorem compositions_compose (isHistory : IsHistory history) {first second middle : List Edit}
    (hc : c.IsOf first) (hd : d.IsOf second) (disjoint : ∀ a ∈ first, a ∉ second)
    (h : IsLog history log) (hmiddle : IsLog history middle) (hboth : IsLog history both)
    (union₁ : ∀ a, a ∈ middle ↔ a ∈ log ∨ a ∈ first)
    (union₂ : ∀ a, a ∈ both ↔ a ∈ middle ∨ a ∈ second) :
    let merge (c : Composition) (s : State) version := applySteps s (c.locateSteps s version)
    merge (c.append d) (replayLog log) (getVersion log) =
      merge d (merge c (replayLog log) (getVersion log)) (getVersion middle) := by
  dsimp only
  rw [(composition_eq_delivery isHistory hc h hmiddle union₁).1,
    (composition_eq_delivery isHistory hd hmiddle hboth union₂).1]
  exact (composition_eq_delivery isHistory (hc.append hd disjoint) h hboth (by grind)).1

/-- The rank theorem for compositions. The composed integrator returns the sender's operation,
transformed pairwise against every concurrent step. And transforming those steps against the
composition equals transforming them against its edits. -/
theorem composed_eq_pairwise (isHistory : IsHistory history) (composed : c.IsOf edits)
    (hbase : IsLog history base) (sender : IsLog history (base ++ edits))
    (receiver : IsLog history (base ++ concurrent)) (disjoint : ∀ a ∈ edits, a ∉ concurrent) :
    let sent := c.locateSteps (replayLog base) (getVersion base)
    let others := locateChanges (replayLog base) (listChanges concurrent)
    c.locateSteps (replayLog (base ++ concurrent)) (getVersion (base ++ concurrent)) =
        transform sent others ∧
      transform others sent =
        transform others (locateChanges (replayLog base) (listChanges edits)) := by
  have wf := isHistory.wellFormed
  obtain ⟨changes, drawn, fixed⟩ := wf.composed_branch composed sender
  have atBase := fixed [] (by simpa) (by simp)
  rw [List.append_nil] at atBase
  have independent := wf.independent_branches sender receiver disjoint
  have effect := wf.apply_composition composed hbase sender (by simp) (.of_eq atBase.symm)
  have sorted := sorted_replayLog base
  simp only [Composition.locateSteps, atBase, fixed concurrent receiver disjoint]
  simp only [transform_locate sorted (independent.of_drawnFrom drawn),
    transform_locate sorted (independent.of_drawnFrom drawn).symm,
    transform_locate sorted independent.symm, effect, replayLog_append, and_self]

/-- Compositions of concurrent edits meet the hypotheses of `tp1` and `tp2`. -/
theorem concurrent_compositions_qualify (isHistory : IsHistory history) (hc : c.IsOf edits)
    (hd : d.IsOf concurrent) (hbase : IsLog history base) (left : IsLog history (base ++ edits))
    (right : IsLog history (base ++ concurrent)) (disjoint : ∀ a ∈ edits, a ∉ concurrent) :
    let locate (c : Composition) := c.locateSteps (replayLog base) (getVersion base)
    DefinedOn (replayLog base) (locate c) ∧ IndependentOperations (locate c) (locate d) := by
  have wf := isHistory.wellFormed
  have drawn {c : Composition} {edits} (composed : c.IsOf edits)
      (h : IsLog history (base ++ edits)) :
      IsDrawnFrom (c.listChanges (replayLog base) (getVersion base)) (listChanges edits) := by
    obtain ⟨changes, drawn, fixed⟩ := wf.composed_branch composed h
    rwa [← fixed [] (by simpa) (by simp), List.append_nil] at drawn
  refine ⟨⟨_, rfl⟩, ?_⟩
  simp only [IndependentOperations, Composition.locateSteps, map_locateChanges]
  exact (((wf.independent_branches left right disjoint).of_drawnFrom
    (drawn hc left)).symm.of_drawnFrom (drawn hd right)).symm

/-- A whole state is the composition of its log, so merging two states is a special case. -/
theorem state_is_composition (isHistory : IsHistory history) (h : IsLog history log) (x : Entry) :
    x ∈ (Composition.ofEdits log).insertions ↔ x ∈ replayLog log :=
  have wf := isHistory.wellFormed
  ((wf.represents (Composition.isOf_ofEdits h.nodup) h.subset).insertions x).trans
    (wf.mem_replayLog_iff h).symm

end Keel.Theorems
