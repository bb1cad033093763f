import Keel.Composition
import Keel.ExecutedForm
import Keel.MovedSections
import Keel.PairwiseIntegrator

/-!
# The theorems

`IsManualHistory root history` says that the edits were made by the operations, each on some causal
log of earlier edits. `IsLog history log` says that a peer received some of them in a causal order.
Nothing bounds the number of nodes, sites or edits.
-/

namespace Keel.Theorems

variable {root : Id} {history log : List Edit}

/-! ## 1. TP1 and TP2, for all operations on any sorted state -/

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

/-! ## 2. Convergence. The tree, the sibling order and the content are functions of the state. -/

theorem convergence (manual : IsManualHistory root history) {first second : List Edit}
    (h₁ : IsLog history first) (h₂ : IsLog history second) (same : ∀ a, a ∈ first ↔ a ∈ second) :
    replayLog first = replayLog second ∧
      resolveView (replayLog first) = resolveView (replayLog second) ∧
      applySteps [] (integratePairwise first).output =
        applySteps [] (integratePairwise second).output := by
  have wf := manual.wellFormed
  have eq := wf.converge h₁ h₂ same
  refine ⟨eq, eq ▸ rfl, ?_⟩
  simp only [integratePairwise_output wf h₁, integratePairwise_output wf h₂,
    applySteps_locateChanges]
  exact eq

/-! ## 3. The indexed integrator returns the steps that the pairwise control algorithm returns -/

theorem indexed_eq_pairwise (manual : IsManualHistory root history) {edit : Edit}
    (before : IsLog history log) (after : IsLog history (log ++ [edit])) :
    ((integratePairwise log).integrateEdit edit).output =
      (integratePairwise log).output ++ locateChanges (replayLog log) edit.changes := by
  have := integratePairwise_output manual.wellFormed after
  rw [listChanges_snoc, locateChanges_append,
    ← integratePairwise_output manual.wellFormed before] at this
  simpa [integratePairwise, replayLog] using this

/-! ## 4. Cycle resolution -/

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

/-! ## 5. The executed form, between any two states, so for one edit and for a batch -/

theorem executed_form (manual : IsManualHistory root history) {before after : List Edit}
    (h₁ : IsLog history before) (h₂ : IsLog history after) (siteIndex : Nat → Nat) {client : Client}
    (shown : client.Shows (resolveView (replayLog before))) :
    let form :=
      computeExecutedForm siteIndex (resolveView (replayLog before)) (resolveView (replayLog after))
    client.AcceptsAll root form ∧
      (client.applyChanges form).Shows (resolveView (replayLog after)) :=
  apply_computeExecutedForm (valid_tree manual h₁).2.1 (valid_tree manual h₂).2.1 shown

/-! ## 6. A moved section stays until someone who has seen the move deletes it or an ancestor -/

theorem moved_section_stays (manual : IsManualHistory root history) (h : IsLog history log)
    {move : Edit} {node : Id} (mem : move ∈ log) (moves : move.Moves node) :
    let s := replayLog log
    (node ∈ listLiveNodes s ∧ ((resolveVisibleTree s).listSubtree root).count node = 1) ∨
      ∃ deleter ∈ log, deleter.HasSeen move ∧ ∃ marker ∈ listInsertions deleter.changes,
        marker.kind = .delete ∧ marker ∈ s ∧ Within (resolveTree s).parents node marker.node :=
  have valid := valid_tree manual h
  (manual.live_or_deleted_after h mem moves).imp_left fun live =>
    ⟨live, valid.2.1.count_listSubtree ((mem_resolveVisibleTree valid.1).2 ⟨node, live, .self⟩)⟩

/-! ## 7. Merging two states equals delivering their edits -/

theorem merge_eq_delivery (manual : IsManualHistory root history) {ours theirs both : List Edit}
    (h₁ : IsLog history ours) (h₂ : IsLog history theirs) (h : IsLog history both)
    (union : ∀ a, a ∈ both ↔ a ∈ ours ∨ a ∈ theirs) :
    mergeStates (replayLog ours) (getVersion ours) (replayLog theirs) (getVersion theirs) =
      replayLog both :=
  manual.wellFormed.mergeStates_eq h₁ h₂ h union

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

/-! ## 8. Composition -/

section
variable {c d : Composition} {base edits concurrent both : List Edit}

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

end

end Keel.Theorems
