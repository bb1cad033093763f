import Keel.ManualHistory
import Keel.PairwiseIntegrator

/-! # Transformation and convergence -/

namespace Keel.Theorems

variable {root : Id} {history log : List Edit}

/-! ## TP1 and TP2, for all operations on any sorted state -/

theorem tp1 {s : State} {a b : List Step} (sorted : Sorted s) (ha : DefinedOn s a)
    (hb : DefinedOn s b) (ab : IndependentOperations a b) :
    applySteps (applySteps s a) (transform b a) = applySteps (applySteps s b) (transform a b) :=
  transform_tp1 sorted ha hb ab

theorem tp2 {s : State} {a b c : List Step} (sorted : Sorted s) (ha : DefinedOn s a)
    (hb : DefinedOn s b) (hc : DefinedOn s c) (ab : IndependentOperations a b)
    (ca : IndependentOperations c a) (cb : IndependentOperations c b) :
    transform (transform c a) (transform b a) = transform (transform c b) (transform a b) :=
  transform_tp2 sorted ha hb hc ab ca cb

/-- Edits that were made on one version meet the hypotheses of `tp1` and `tp2`. -/
theorem concurrent_edits_qualify (manual : IsManualHistory root history) (h : IsLog history log)
    {a : Edit} (ha : a ∈ history) (version : ∀ id, id ∈ a.seen ↔ id ∈ getVersion log) :
    Sorted (replayLog log) ∧ DefinedOn (replayLog log) a.steps ∧
      ∀ b ∈ history, Concurrent a b → IndependentOperations a.steps b.steps := by
  have wf := manual.wellFormed
  obtain ⟨view, hview, eq, -⟩ := wf.authored a ha
  rw [eq] at version
  have same : replayLog view = replayLog log := wf.converge hview h fun b =>
    ⟨fun mem => wf.mem_log h (hview.subset b mem) ((version _).1 (List.mem_map_of_mem mem)),
      fun mem => wf.mem_log hview (h.subset b mem) ((version _).2 (List.mem_map_of_mem mem))⟩
  exact ⟨sorted_replayLog log, ⟨a.changes, same ▸ congrArg Edit.steps eq⟩,
    fun b hb => wf.independent ha hb⟩

/-! ## Convergence. The tree, the sibling order and the content are functions of the state. -/

theorem convergence (manual : IsManualHistory root history) {first second : List Edit}
    (h₁ : IsLog history first) (h₂ : IsLog history second) (same : ∀ a, a ∈ first ↔ a ∈ second) :
    replayLog first = replayLog second ∧
      applySteps [] (integratePairwise first).output =
        applySteps [] (integratePairwise second).output := by
  have wf := manual.wellFormed
  have eq := wf.converge h₁ h₂ same
  refine ⟨eq, ?_⟩
  simp only [integratePairwise_output wf h₁, integratePairwise_output wf h₂,
    applySteps_locateChanges]
  exact eq

/-! ## The indexed integrator returns the steps that the pairwise control algorithm returns -/

theorem indexed_eq_pairwise (manual : IsManualHistory root history) {edit : Edit}
    (before : IsLog history log) (after : IsLog history (log ++ [edit])) :
    ((integratePairwise log).integrateEdit edit).output =
      (integratePairwise log).output ++ locateChanges (replayLog log) edit.changes := by
  have := integratePairwise_output manual.wellFormed after
  rw [listChanges_snoc, locateChanges_append,
    ← integratePairwise_output manual.wellFormed before] at this
  simpa [integratePairwise, replayLog] using this

end Keel.Theorems
