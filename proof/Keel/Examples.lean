import Keel.Theorems

/-!
# The hypotheses can be met

Lean's kernel checks that these are histories, and computes their trees and texts.
-/

namespace Keel.Examples

def root : Id := ⟨1, 1⟩
def a : Id := ⟨1, 2⟩
def b : Id := ⟨1, 3⟩
def c : Id := ⟨1, 4⟩

def createInitial (node : Id) (family : Option Id) (key : Key) (childFamily := node) : Entry :=
  { node, kind := .initial, id := node, family, key, reference := childFamily, textFamily := node }

def createTarget (id node parent : Id) (key : Key := [id.site]) : Entry :=
  { node, kind := .target, id, timestamp := 1, family := parent, key, moveId := id }

def createMarker (id node : Id) (context : List Id) : Entry :=
  { node, kind := .delete, id, context }

def base : Edit := createEdit [] c <| createChanges c [] [createInitial root none [],
  createInitial a root [1], createInitial b root [2], createInitial c root [3]]

/-- An edit that has seen only `base`. -/
def createBranch (insertions : List Entry) : Edit :=
  let id := (insertions.getLastD default).id
  createEdit [base] id (createChanges id [] insertions)

theorem base_isLog {edits} (mem : base ∈ edits) : IsLog edits [base] :=
  IsLog.empty.deliver mem List.not_mem_nil (List.nil_subset _)

/-! ## Three sites move `a` under `b`, `b` under `c` and `c` under `a`; a fourth deletes `c` -/

def cycle : List Edit :=
  [] ++ [base] ++ [createBranch [createTarget ⟨2, 1⟩ a b]] ++
    [createBranch [createTarget ⟨3, 1⟩ b c]] ++ [createBranch [createTarget ⟨4, 1⟩ c a]] ++
    [createBranch [createMarker ⟨5, 1⟩ c [c]]]

theorem cycle_isManualHistory : IsManualHistory root cycle := by
  refine .add (.add (.add (.add (.add .empty .empty ?_ ?_) (base_isLog ?_) ?_ ?_) (base_isLog ?_)
    ?_ ?_) (base_isLog ?_) ?_ ?_) (base_isLog ?_) ?_ ?_
  all_goals decide +kernel

/-- The latest move, that of `c`, is rejected. -/
theorem cycle_is_resolved : (resolveTree (replayLog cycle)).listPath a = [a, b, c, root] := by
  decide +kernel

/-- The deleter saw none of the moves, so nothing leaves the manual. -/
theorem moved_nodes_are_live : listLiveNodes (replayLog cycle) = [root, a, b, c] := by
  decide +kernel

/-! ## One site moves `b` into `c`, another moves `a` into `b`, and both delete `c` -/

def twoDeletes : List Edit :=
  [base, createBranch [createTarget ⟨2, 1⟩ b c, createMarker ⟨2, 2⟩ c [c, ⟨2, 1⟩]],
    createBranch [createTarget ⟨3, 1⟩ a b, createMarker ⟨3, 2⟩ c [c, ⟨3, 1⟩]]]

/-- Nobody saw `a` under `c`. -/
theorem unseen_node_is_live : listLiveNodes (replayLog twoDeletes) = [root, a] := by decide +kernel

/-! ## One site moves `a` into `c` and splits `c` before it, while another moves `c` into `b` -/

def part : Id := ⟨2, 2⟩

def boundary : Entry :=
  { node := c, kind := .childBoundary, id := ⟨2, 3⟩, key := [1], reference := part }

def splitAndMove : List Edit :=
  [] ++ [base] ++
    [createBranch [createTarget ⟨2, 1⟩ a c, createInitial part root (3 :: boundary.anchor) c,
      boundary]] ++
    [createBranch [createTarget ⟨3, 1⟩ c b]]

theorem split_isManualHistory : IsManualHistory root splitAndMove := by
  refine .add (.add (.add .empty .empty ?_ ?_) (base_isLog ?_) ?_ ?_) (base_isLog ?_) ?_ ?_
  all_goals decide +kernel

theorem part_follows_move : (resolveTree (replayLog splitAndMove)).listPath a =
    [a, part, b, root] := by
  decide +kernel

example : (resolveTree (replayLog splitAndMove)).getKey part = [3] ++ boundary.anchor :=
  (Theorems.uncontended_move split_isManualHistory split_isManualHistory.isHistory.isLog
    (move := createBranch [createTarget ⟨3, 1⟩ c b]) (target := createTarget ⟨3, 1⟩ c b)
    (by decide +kernel) (by decide +kernel) rfl (by decide +kernel) (by decide +kernel)
    (by decide +kernel)).1

example : IsTogether (replayLog splitAndMove) .childBoundary c := by decide +kernel

/-! ## One site moves `a` into `c` and deletes `c`, while another moves `b` -/

def marker : Entry := createMarker ⟨2, 2⟩ c [⟨2, 1⟩]

def deleter : Edit := createBranch [createTarget ⟨2, 1⟩ a c, marker]

def deletion : List Edit := [] ++ [base] ++ [deleter] ++ [createBranch [createTarget ⟨3, 1⟩ b root]]

theorem deletion_isManualHistory : IsManualHistory root deletion := by
  refine .add (.add (.add .empty .empty ?_ ?_) (base_isLog ?_) ?_ ?_) (base_isLog ?_) ?_ ?_
  all_goals decide +kernel

example : a ∉ (resolveVisibleTree (replayLog deletion)).nodes := by
  have isLog := deletion_isManualHistory.isHistory.isLog
  have valid := deletion_isManualHistory.isValid_resolveTree isLog
  have members : ∀ member ∈ listNodes (replayLog deletion),
      c ∈ (resolveTree (replayLog deletion)).listPath member →
        marker.CoversMovesOf (replayLog deletion) member ∧
          (createForest (replayLog deletion)).IsAcyclicAbove member := by decide +kernel
  exact Theorems.uncontended_delete deletion_isManualHistory isLog (ancestor := c)
    (marker := marker)
    (by decide +kernel)
    (fun member h => members member ((valid.mem_of_within h).2 (by decide +kernel))
      (valid.mem_listPath.2 h))
    (valid.mem_listPath.1 (by decide +kernel))

example : IsUndisturbed [base, deleter] deletion a where
  existed := by decide +kernel
  not_undone := fun edit mem _ ⟨_, _, removed, _⟩ => by
    have none : ∀ edit ∈ deletion, listRemovals edit.changes = [] := by decide +kernel
    simp [none edit mem] at removed
  same_inheritance e := congrArg (findSuffix · e a) (by decide +kernel)
  same_owner := by decide +kernel

/-! ## "50" becomes "55" on one site and "60" on another -/

def createHead (site : Nat) : Entry := { node := a, kind := .textHead, id := ⟨site, 1⟩ }

def fusedNumber : List Cell :=
  let isOnly (site) (first second : Entry) : Bool := first.id.site = site ∧ second.id.site = site
  [⟨[1], 53, (!isOnly 3 · ·), false, false⟩, ⟨[2], 54, isOnly 3, false, true⟩,
    ⟨[3], 48, (!isOnly 2 · ·), false, false⟩, ⟨[4], 53, isOnly 2, false, true⟩]

/-- The proposal "65" is refused, and "55" is shown. -/
theorem fused_number_is_refused :
    isIndivisible [createHead 2, createHead 3] fusedNumber ∧
      (mergeCells [createHead 2, createHead 3] fusedNumber).map (·.value) = [53, 53] := by
  decide +kernel

end Keel.Examples
