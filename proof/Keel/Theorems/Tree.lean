import Keel.ExecutedForm
import Keel.ValidTree

/-! # The tree is valid, and a client can follow it -/

namespace Keel.Theorems

variable {root : Id} {history log : List Edit}

/-! ## Cycle resolution -/

theorem resolution_terminates :
    WellFounded fun next forest : Forest =>
      ∃ e, forest.IsLoser e ∧ next = forest.rejectCandidate e :=
  Forest.rejection_wellFounded

theorem resolution_order_independent {forest result : Forest} :
    forest.Resolves result ↔ result = forest.resolve :=
  ⟨(·.unique forest.resolves_resolve), (· ▸ forest.resolves_resolve)⟩

/-- The nodes are those ever inserted, and document order from the root lists each exactly once. The
manual is a tree of its own with the same root; the other nodes are the memory area. -/
theorem valid_tree (manual : IsManualHistory root history) (h : IsLog history log) :
    let tree := resolveTree (replayLog log)
    tree.IsValid root ∧ (resolveVisibleTree (replayLog log)).IsValid root ∧
      (∀ node, node ∈ tree.nodes ↔ node ∈ listNodes (listInsertions (listChanges log))) ∧
      ∀ node ∈ tree.nodes, (tree.listSubtree root).count node = 1 :=
  have valid := manual.isValid_resolveTree h
  ⟨valid, isValid_resolveVisibleTree valid, fun _ => manual.mem_listNodes_replayLog h,
    fun _ => valid.count_listSubtree⟩

/-! ## The executed form, between any two states, so for one edit and for a batch -/

theorem executed_form (manual : IsManualHistory root history) {before after : List Edit}
    (h₁ : IsLog history before) (h₂ : IsLog history after) (siteIndex : Nat → Nat)
    (policy : State → Id → Text) {client : Client}
    (shown : client.Shows (resolveView (policy (replayLog before)) (replayLog before))) :
    let form := computeExecutedForm siteIndex
      (resolveView (policy (replayLog before)) (replayLog before))
      (resolveView (policy (replayLog after)) (replayLog after))
    client.AcceptsAll root form ∧
      (client.applyChanges form).Shows (resolveView (policy (replayLog after)) (replayLog after)) :=
  apply_computeExecutedForm (valid_tree manual h₁).2.1 (valid_tree manual h₂).2.1 shown

end Keel.Theorems
