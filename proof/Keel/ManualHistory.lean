import Keel.Causality
import Keel.TreeResolver

/-!
# The edits of a manual

The theorems do not depend on which operations a peer offers. They hold for any edit that meets the
few conditions here, and the differential test decides those for each edit that `keel.core.edit`
makes: every operation, undo and redo.
-/

namespace Keel

/-- Each of the entries names only nodes that are known or that an earlier one creates. -/
def areClosed (root : Id) (known : List Entry) : List Entry → Bool
  | [] => true
  | e :: rest => e.IsClosed root known && areClosed root (e :: known) rest

/-- The ids that an entry claims its author to have seen. -/
def Entry.listSeenIds (e : Entry) : List Id :=
  match e.kind with
  | .delete | .target | .textHead => e.context
  | .skip => [e.reference]
  | _ => []

/-- An author with the state `s`, whose `version` includes this edit, may make `changes`. -/
abbrev IsAllowed (root : Id) (version : List Id) (s : State) (changes : List Change) : Prop :=
  (∀ c ∈ changes, c.entry ∈ s ∨ c.entry ∈ listInsertions changes) ∧
  (∀ e ∈ listRemovals changes, e.kind ≠ .initial) ∧
  areClosed root s (listInsertions changes) ∧
  (∀ e ∈ listInsertions changes, ∀ id ∈ e.listSeenIds, covers version id) ∧
  ∀ e ∈ listKind (listInsertions changes) .target, ∀ old ∈ listKind s .target,
    old.timestamp < e.timestamp

/-- The histories of one manual: any site makes any allowed edit on any causal log. -/
inductive IsManualHistory (root : Id) : List Edit → Prop
  | empty : IsManualHistory root []
  | add {history view id changes} : IsManualHistory root history → IsLog history view →
      IsAllowed root (id :: getVersion view) (replayLog view) changes →
      UsesNewIds history view id changes →
      IsManualHistory root (history ++ [createEdit view id changes])

namespace IsManualHistory

variable {root : Id} {history : List Edit} {a b : Edit} (manual : IsManualHistory root history)
include manual

theorem isHistory : IsHistory history := by
  induction manual with
  | empty => exact .empty
  | add _ hview allowed ids ih => exact ih.add hview ids allowed.1

theorem wellFormed : WellFormed history := manual.isHistory.wellFormed

theorem allowed (mem : a ∈ history) : ∃ view, IsLog history view ∧ a.seen = getVersion view ∧
    IsAllowed root (a.id :: a.seen) (replayLog view) a.changes := by
  induction manual with
  | empty => simp at mem
  | add _ hview allowed _ ih =>
    rcases List.mem_append.1 mem with old | new
    · exact (ih old).imp fun _ => And.imp_left (·.extend _)
    · obtain rfl := List.mem_singleton.1 new
      exact ⟨_, hview.extend _, rfl, by rwa [createEdit_changes]⟩

/-- An entry claims to have seen only entries of edits that its author had seen. -/
theorem hasSeen_of_covers {claim x : Entry} (ha : a ∈ history) (hb : b ∈ history)
    (claims : claim ∈ listInsertions a.changes) (inserted : x ∈ listInsertions b.changes)
    (covered : covers claim.listSeenIds x.id) : a.HasSeen b := by
  obtain ⟨_, -, -, -, -, -, seen, -⟩ := manual.allowed ha
  refine manual.wellFormed.hasSeen_of_covers ha hb inserted ?_
  obtain ⟨id, mem, _⟩ := List.any_eq_true.1 covered
  obtain ⟨last, mem, _⟩ := List.any_eq_true.1 (seen claim claims id mem)
  exact List.any_eq_true.2 ⟨last, mem, by grind⟩

end IsManualHistory

end Keel
