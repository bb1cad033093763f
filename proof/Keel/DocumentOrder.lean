import Keel.Tree

/-!
# Document order

Order keys compare siblings. This file lifts that to any two nodes, and to the order in which a
reader meets them.
-/

namespace Keel.Tree

/-- `first` and `second` lie under two siblings, and that of `first` has the smaller key. -/
def IsLeftOf (t : Tree) (first second : Id) : Prop :=
  ∃ left right parent, Within t.parents first left ∧ Within t.parents second right ∧
    t.parents left = some parent ∧ t.parents right = some parent ∧ t.getKey left < t.getKey right

variable {t : Tree} {root first second left right parent : Id}

theorem IsLeftOf.children (h : t.IsLeftOf left right) (h₁ : t.parents first = some left)
    (h₂ : t.parents second = some right) : t.IsLeftOf first second :=
  have ⟨a, b, parent, ha, hb, rest⟩ := h
  ⟨a, b, parent, .step h₁ ha, .step h₂ hb, rest⟩

namespace IsValid

variable (valid : t.IsValid root)
include valid

theorem sublist_listChildren (h₁ : t.parents left = some parent)
    (h₂ : t.parents right = some parent)
    (smaller : t.getKey left < t.getKey right) : [left, right].Sublist (t.listChildren parent) := by
  have lt : t.getSiblingKey left < t.getSiblingKey right := List.cons_lt_cons_iff.2 (.inl smaller)
  obtain ⟨before, after, eq⟩ := List.append_of_mem (valid.mem_listChildren.2 h₁)
  have sorted := eq ▸ valid.sorted_listChildren (p := parent)
  have mem := eq ▸ valid.mem_listChildren.2 h₂
  have later : right ∈ after := by
    have := List.lt_asymm lt
    simp only [List.pairwise_append] at sorted
    grind
  exact eq ▸ List.sublist_append_of_sublist_right (by simpa)

theorem sublist_listSubtree (mem : parent ∈ t.nodes) :
    (t.listLevels (t.nodes.length + 2 - t.getDepth parent) parent).Sublist
    (t.listSubtree root) := by
  induction depth : t.getDepth parent using Nat.strongRecOn generalizing parent with | _ _ ih
  subst depth
  cases hp : t.parents parent with
  | none =>
    have : t.getDepth parent = 1 := by rw [getDepth, listPath, Keel.listPath]; simp [hp]
    rw [this, valid.rooted parent mem hp]
    exact .refl _
  | some above =>
    have depth := valid.depth_child hp
    have : t.getDepth parent ≤ t.nodes.length + 1 := length_listPath
    refine .trans ?_ (ih _ (by omega) (valid.closed _ _ hp).2 rfl)
    rw [show t.nodes.length + 2 - t.getDepth above = t.nodes.length + 2 - t.getDepth parent + 1 by
      omega]
    exact (List.sublist_flatten_of_mem
      (List.mem_map_of_mem (valid.mem_listChildren.2 hp))).cons _

/-- A reader of the whole tree meets `first` before `second`. -/
theorem sublist_of_isLeftOf (h : t.IsLeftOf first second) :
    [first, second].Sublist (t.listSubtree root) := by
  obtain ⟨left, right, parent, underLeft, underRight, h₁, h₂, smaller⟩ := h
  refine .trans ?_ (valid.sublist_listSubtree (valid.closed _ _ h₁).2)
  have bound (node) : t.getDepth node ≤ t.nodes.length + 1 := length_listPath
  rw [show t.nodes.length + 2 - t.getDepth parent = t.nodes.length + 1 - t.getDepth parent + 1 by
    have := bound parent; omega]
  have listed {node child} (h : Within t.parents node child) (hp : t.parents child = some parent) :
      [node].Sublist (t.listLevels (t.nodes.length + 1 - t.getDepth parent) child) :=
    List.singleton_sublist.2 (valid.mem_listLevels.2
      ⟨h, by have := valid.depth_child hp; have := bound node; omega⟩)
  have flatMap {f : Id → List Id} {small large : List Id} (h : small.Sublist large) :
      (small.flatMap f).Sublist (large.flatMap f) := by
    induction h with
    | slnil => exact .slnil
    | cons _ _ ih => exact List.sublist_append_of_sublist_right ih
    | cons_cons _ _ ih => exact ih.append_left _
  refine .cons _ (.trans ?_ (flatMap (valid.sublist_listChildren h₁ h₂ smaller)))
  simpa using (listed underLeft h₁).append (listed underRight h₂)

end IsValid

end Keel.Tree
