import Keel.CycleResolver

/-!
# What cycle resolution leaves alone

It changes no placement on a path that meets no cycle, and its result does not depend on a node that
nothing is placed under.
-/

namespace Keel.Forest

variable {f g : Forest} {e : Entry} {node leaf : Id}

/-- The current candidates lead from `node` to no cycle. -/
def IsAcyclicAbove (f : Forest) (node : Id) : Prop :=
  ∀ ancestor, Within f.parents node ancestor → ¬OnCycle f.parents ancestor

instance : Decidable (f.IsAcyclicAbove node) :=
  decidable_of_iff
    (∀ ancestor ∈ f.listPath node, ¬∃ parent ∈ f.parents ancestor, ancestor ∈ f.listPath parent)
    (by simp only [IsAcyclicAbove, OnCycle, mem_listPath, Option.mem_def])

theorem Resolves.findPlacement_eq (r : Resolves f g) (acyclic : f.IsAcyclicAbove node) :
    g.findPlacement node = f.findPlacement node := by
  induction r with
  | done => rfl
  | @reject f g e loser _ ih =>
    have placement (k) (h : Within f.parents node k) :
        (f.rejectCandidate e).findPlacement k = f.findPlacement k :=
      findPlacement_reject fun eq => acyclic k h (eq ▸ loser.2.2.1)
    have parent (k) (h : Within f.parents node k) : (f.rejectCandidate e).parents k = f.parents k :=
      congrArg (·.bind f.findOwner) (placement k h)
    refine (ih fun k h ⟨p, hp, loop⟩ => ?_).trans (placement _ .self)
    have h := h.of_congr parent
    rw [parent k h] at hp
    exact acyclic k h ⟨p, hp, loop.of_congr fun j hj => parent j ((h.snoc hp).trans hj)⟩

def removeNode (f : Forest) (leaf : Id) : Forest :=
  { f with candidates := f.candidates.filter (·.node ≠ leaf) }

theorem findPlacement_removeNode :
    (f.removeNode leaf).findPlacement node = if node =
    leaf then none else f.findPlacement node := by
  simp only [findPlacement, removeNode, List.find?_filter]
  split
  · simp_all
  · congr 1; grind

theorem parents_removeNode (other : node ≠ leaf) :
    (f.removeNode leaf).parents node = f.parents node := by
  simp only [parents, findPlacement_removeNode, other]; rfl

/-- No candidate gives `leaf` a child. -/
def IsLeaf (f : Forest) (leaf : Id) : Prop := ∀ e ∈ f.candidates, f.findOwner e ≠ some leaf

theorem IsLeaf.parent_ne (isLeaf : f.IsLeaf leaf) {parent : Id}
    (hp : f.parents node = some parent) : parent ≠ leaf := by
  obtain ⟨e, he, owner⟩ := Option.bind_eq_some_iff.1 hp
  exact fun eq => isLeaf e (findPlacement_some he).1 (eq ▸ owner)

theorem IsLeaf.ancestor_ne (isLeaf : f.IsLeaf leaf) {ancestor : Id}
    (h : Within f.parents node ancestor) (other : node ≠ leaf) : ancestor ≠ leaf :=
  h.last_step.elim (· ▸ other) fun ⟨_, _, hp⟩ => isLeaf.parent_ne hp

theorem IsLeaf.within_iff (isLeaf : f.IsLeaf leaf) {ancestor : Id} (other : node ≠ leaf) :
    Within (f.removeNode leaf).parents node ancestor ↔ Within f.parents node ancestor :=
  have same (k) (h : Within f.parents node k) := parents_removeNode (isLeaf.ancestor_ne h other)
  ⟨(·.of_congr same), (·.congr same)⟩

theorem IsLeaf.isLoser_iff (isLeaf : f.IsLeaf leaf) : IsLoser (f.removeNode leaf) e ↔
    IsLoser f e := by
  by_cases other : e.node = leaf
  · refine iff_of_false (fun h => by simpa [findPlacement_removeNode, other] using h.1) ?_
    rintro ⟨-, -, ⟨p, hp, loop⟩, -⟩
    exact isLeaf.ancestor_ne loop (isLeaf.parent_ne hp) other
  · simp only [IsLoser, OnCycle, findPlacement_removeNode, other, if_false,
      parents_removeNode other, isLeaf.within_iff other]
    refine and_congr_right' (and_congr_right' (and_congr
      (exists_congr fun p => and_congr_right fun hp => isLeaf.within_iff (isLeaf.parent_ne hp))
      (forall_congr' fun k => forall_congr' fun h => ?_)))
    rw [if_neg (isLeaf.ancestor_ne h other)]

theorem Resolves.removeNode (r : Resolves f g) (isLeaf : f.IsLeaf leaf) :
    Resolves (f.removeNode leaf) (g.removeNode leaf) ∧ g.IsLeaf leaf := by
  induction r with
  | done none => exact ⟨.done fun e => mt isLeaf.isLoser_iff.1 (none e), isLeaf⟩
  | @reject f g e loser _ ih =>
    have comm : (f.rejectCandidate e).removeNode leaf = (f.removeNode leaf).rejectCandidate e := by
      simp [rejectCandidate, Forest.removeNode, Bool.and_comm]
    exact (ih fun x hx => isLeaf x (List.mem_filter.1 hx).1).imp_left fun r =>
      .reject (isLeaf.isLoser_iff.2 loser) (comm ▸ r)

end Keel.Forest
