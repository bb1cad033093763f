import Keel.Entry

/-!
# Paths along parent pointers

Parent pointers may form cycles before they are resolved, so the walk stops at a repeated node.
-/

namespace Keel

abbrev Parents := Id → Option Id

/-- `Within parents node ancestor`: `ancestor` is `node` or one of its ancestors. -/
inductive Within (parents : Parents) : Id → Id → Prop
  | self {node} : Within parents node node
  | step {node parent ancestor} : parents node = some parent → Within parents parent ancestor →
      Within parents node ancestor

def OnCycle (parents : Parents) (node : Id) : Prop :=
  ∃ parent, parents node = some parent ∧ Within parents parent node

theorem length_filter_ne {nodes : List Id} {node : Id} (mem : node ∈ nodes) :
    (nodes.filter (· ≠ node)).length < nodes.length :=
  List.length_filter_lt_length_iff_exists.2 ⟨node, mem, by simp⟩

set_option wf.preprocess false in
/-- Lists `node` and its ancestors, upwards. -/
def listPath (parents : Parents) (unvisited : List Id) (node : Id) : List Id :=
  node :: if _ : node ∈ unvisited then
    match parents node with
    | some parent => listPath parents (unvisited.filter (· ≠ node)) parent
    | none => []
  else []
termination_by unvisited.length
decreasing_by exact length_filter_ne ‹_›

variable {parents others : Parents} {a b c n p : Id} {nodes : List Id}

theorem within_iff :
    Within parents n a ↔ n = a ∨ ∃ p, parents n = some p ∧ Within parents p a := by
  constructor
  · rintro (_ | ⟨hp, h⟩) <;> grind
  · rintro (rfl | ⟨p, hp, h⟩)
    · exact .self
    · exact .step hp h

theorem Within.trans (ab : Within parents a b) (bc : Within parents b c) : Within parents a c := by
  induction ab with
  | self => exact bc
  | step hp _ ih => exact .step hp (ih bc)

theorem Within.snoc (ab : Within parents a b) (hp : parents b = some c) : Within parents a c :=
  ab.trans (.step hp .self)

theorem Within.last_step (h : Within parents a b) :
    a = b ∨ ∃ c, Within parents a c ∧ parents c = some b := by
  induction h with
  | self => exact .inl rfl
  | step hp _ ih =>
    rcases ih with rfl | ⟨c, h, last⟩
    · exact .inr ⟨_, .self, hp⟩
    · exact .inr ⟨c, .step hp h, last⟩

theorem Within.linear (ha : Within parents n a) (hb : Within parents n b) :
    Within parents a b ∨ Within parents b a := by
  induction ha with
  | self => exact .inl hb
  | step hp h ih =>
    cases hb with
    | self => exact .inr (.step hp h)
    | step hq hb => exact ih (by grind)

/-- A path survives a change of the parents of other nodes. -/
theorem Within.congr (h : Within parents n a)
    (same : ∀ k, Within parents n k → others k = parents k) :
    Within others n a := by
  induction h with
  | self => exact .self
  | step hp _ ih => exact .step (by rw [same _ .self, hp]) (ih fun k hk => same k (.step hp hk))

theorem Within.of_congr (h : Within others n a)
    (same : ∀ k, Within parents n k → others k = parents k) : Within parents n a := by
  induction h with
  | self => exact .self
  | step hp _ ih =>
    rw [same _ .self] at hp
    exact .step hp (ih fun k hk => same k (.step hp hk))

theorem Within.mono (h : Within parents n a) (sub : ∀ k p, parents k = some p → others k = some p) :
    Within others n a := by
  induction h with
  | self => exact .self
  | step hp _ ih => exact .step (sub _ _ hp) ih

/-- A node has one parent, so no path leaves a cycle. Hence two cycles share no node. -/
theorem OnCycle.of_within (cycle : OnCycle parents n) (h : Within parents n a) :
    OnCycle parents a ∧ Within parents a n := by
  induction h with
  | self => exact ⟨cycle, .self⟩
  | @step n p a hp _ ih =>
    have back : Within parents p n := by grind [OnCycle]
    have next : OnCycle parents p := by
      cases back with
      | self => exact cycle
      | step hq h => exact ⟨_, hq, h.snoc hp⟩
    exact ⟨(ih next).1, (ih next).2.trans back⟩

def restrictParents (parents : Parents) (nodes : List Id) : Parents :=
  fun node => if node ∈ nodes then parents node else none

theorem mem_listPath_restricted :
    a ∈ listPath parents nodes n ↔ Within (restrictParents parents nodes) n a := by
  induction size : nodes.length using Nat.strongRecOn generalizing nodes n with | _ _ ih
  rw [listPath, within_iff]
  by_cases mem : n ∈ nodes
  case neg => simp [restrictParents, mem, eq_comm]
  cases hp : parents n with
  | none => simp [restrictParents, mem, hp, eq_comm]
  | some p =>
    let rest := restrictParents parents (nodes.filter (· ≠ n))
    -- A path can be shortened to its part after the last visit of `n`.
    have shorten {k} (h : Within (restrictParents parents nodes) k a) :
        Within rest k a ∨ Within rest p a := by
      clear ih
      induction h with
      | self => exact .inl .self
      | @step k q _ hq _ ih =>
        refine ih.elim (fun h => ?_) .inr
        by_cases k = n
        · exact .inr (by grind [restrictParents])
        · exact .inl (.step (by grind [restrictParents]) h)
    have smaller := length_filter_ne mem
    have : Within rest p a ↔ Within (restrictParents parents nodes) p a :=
      ⟨fun h => h.mono (by grind [restrictParents]), fun h => (shorten h).elim id id⟩
    simp only [mem, dite_true, List.mem_cons, ih _ (size ▸ smaller) rfl]
    grind [restrictParents]

theorem mem_listPath (complete : ∀ k p, parents k = some p → k ∈ nodes) :
    a ∈ listPath parents nodes n ↔ Within parents n a := by
  have : restrictParents parents nodes = parents := by
    funext k; cases h : parents k <;> grind [restrictParents]
  rw [mem_listPath_restricted, this]

theorem length_listPath : (listPath parents nodes n).length ≤ nodes.length + 1 := by
  induction size : nodes.length using Nat.strongRecOn generalizing nodes n with | _ _ ih
  rw [listPath]
  split
  case isFalse => simp
  have smaller := length_filter_ne ‹n ∈ nodes›
  split
  · have := @ih _ (size ▸ smaller) ‹Id› _ rfl
    simp only [List.length_cons]; omega
  · simp

theorem listPath_congr {rest : List Id} (same : ∀ k, Within parents n k → (k ∈ nodes ↔ k ∈ rest)) :
    listPath parents nodes n = listPath parents rest n := by
  induction size : nodes.length using Nat.strongRecOn generalizing nodes rest n with | _ _ ih
  rw [listPath, listPath]
  by_cases mem : n ∈ nodes
  case neg => simp [mem, ← same n .self]
  have smaller := length_filter_ne mem
  simp only [mem, ← same n .self, dite_true]
  split
  · rw [ih _ (size ▸ smaller) (rest := rest.filter (· ≠ n)) _ rfl]
    intro k hk; simp [same k (.step ‹_› hk)]
  · rfl

theorem listPath_acyclic (acyclic : ¬OnCycle parents n) (mem : n ∈ nodes)
    (hp : parents n = some p) : listPath parents nodes n = n :: listPath parents nodes p := by
  rw [listPath]
  simp only [mem, hp, dite_true]
  rw [listPath_congr (rest := nodes)]
  grind [OnCycle]

end Keel
