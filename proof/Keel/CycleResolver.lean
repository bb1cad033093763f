import Keel.Ancestors

/-!
# Cycle resolution

Mirrors the rule of `keel.core.tree.CycleResolver`: while there is a cycle, the node on it with the
latest candidate rejects that candidate. Cycles are disjoint, so two rejections commute.
-/

namespace Keel

structure Forest where
  /-- The candidates that are not rejected, in list order. -/
  candidates : List Entry
  /-- The parent that a placement gives. -/
  findOwner : Entry → Option Id

/-- The time of the move that chose the placement; between two parts that share it, the key. The
node never decides between distinct placements; it saves assuming that here. -/
def Entry.priority (e : Entry) : List (List Int) :=
  [(e.moveTimestamp : Int) :: e.moveId.encode, e.key, e.node.encode]

namespace Forest

def findPlacement (f : Forest) (node : Id) : Option Entry := f.candidates.find? (·.node = node)

def parents (f : Forest) : Parents := fun node => (f.findPlacement node).bind f.findOwner

def rejectCandidate (f : Forest) (e : Entry) : Forest :=
  { f with candidates := f.candidates.filter (· ≠ e) }

/-- `e` is the latest of the placements on a cycle that are not initial. -/
def IsLoser (f : Forest) (e : Entry) : Prop :=
  f.findPlacement e.node = some e ∧ e.kind ≠ .initial ∧ OnCycle f.parents e.node ∧
    ∀ member, Within f.parents e.node member → ∀ x ∈ f.findPlacement member,
      x.kind ≠ .initial → x = e ∨ x.priority < e.priority

/-- Rejecting losers, in any order, leads from the first forest to the second, which has none. -/
inductive Resolves : Forest → Forest → Prop
  | done {f} : (∀ e, ¬IsLoser f e) → Resolves f f
  | reject {f g e} : IsLoser f e → Resolves (f.rejectCandidate e) g → Resolves f g

variable {f g h : Forest} {e x : Entry} {n a : Id}

theorem findPlacement_some (h : f.findPlacement n = some e) : e ∈ f.candidates ∧ e.node = n :=
  ⟨List.mem_of_find?_eq_some h, by simpa using List.find?_some h⟩

def listPath (f : Forest) : Id → List Id := Keel.listPath f.parents (f.candidates.map (·.node))

theorem mem_listPath : a ∈ f.listPath n ↔ Within f.parents n a := by
  refine Keel.mem_listPath fun k p h => ?_
  obtain ⟨e, he, -⟩ := Option.bind_eq_some_iff.1 h
  exact List.mem_map.2 ⟨e, findPlacement_some he⟩

instance (f : Forest) (e : Entry) : Decidable (IsLoser f e) :=
  decidable_of_iff (e.kind ≠ .initial ∧ f.findPlacement e.node = some e ∧
      (∃ parent ∈ f.parents e.node, e.node ∈ f.listPath parent) ∧
      ∀ member ∈ f.listPath e.node, ∀ x ∈ f.findPlacement member,
        x.kind ≠ .initial → x = e ∨ x.priority < e.priority)
    (by simp only [IsLoser, OnCycle, mem_listPath]; exact and_left_comm)

theorem IsLoser.decreases (loser : IsLoser f e) :
    (f.rejectCandidate e).candidates.length < f.candidates.length :=
  List.length_filter_lt_length_iff_exists.2 ⟨e, (findPlacement_some loser.1).1, by simp⟩

/-- Resolves the cycles in one particular order. -/
def resolve (f : Forest) : Forest :=
  match _found : f.candidates.find? (IsLoser f ·) with
  | some loser => resolve (f.rejectCandidate loser)
  | none => f
termination_by f.candidates.length
decreasing_by exact IsLoser.decreases (by simpa using List.find?_some _found)

theorem resolves_resolve (f : Forest) : Resolves f f.resolve := by
  fun_induction resolve f with
  | case1 f e found ih => exact .reject (by simpa using List.find?_some found) ih
  | case2 f found =>
    exact .done fun e loser =>
      List.find?_eq_none.1 found e (findPlacement_some loser.1).1 (by simpa)

/-- There is no infinite sequence of rejections. -/
theorem rejection_wellFounded :
    WellFounded fun g f : Forest => ∃ e, IsLoser f e ∧ g = f.rejectCandidate e :=
  Subrelation.wf (fun ⟨_, loser, eq⟩ => eq ▸ loser.decreases)
    (measure fun f : Forest => f.candidates.length).wf

theorem findPlacement_reject (other : n ≠ e.node) :
    (f.rejectCandidate e).findPlacement n = f.findPlacement n := by
  simp only [findPlacement, rejectCandidate, List.find?_filter]
  congr 1; grind

/-- A rejection on one cycle leaves every other cycle, and its loser, as they are. -/
theorem IsLoser.after_reject (he : IsLoser f e) (hx : IsLoser f x) (different : e ≠ x) :
    IsLoser (f.rejectCandidate x) e := by
  obtain ⟨current, kind, cycle, latest⟩ := he
  have disjoint : ¬Within f.parents e.node x.node := fun h =>
    List.lt_asymm ((latest _ h x hx.1 hx.2.1).resolve_left different.symm)
      ((hx.2.2.2 _ (cycle.of_within h).2 e current kind).resolve_left different)
  have placement (k) (h : Within f.parents e.node k) :
      (f.rejectCandidate x).findPlacement k = f.findPlacement k := findPlacement_reject (by grind)
  have parent (k) (h : Within f.parents e.node k) : (f.rejectCandidate x).parents k = f.parents k :=
    congrArg (·.bind f.findOwner) (placement k h)
  have back {a b} (h : Within (f.rejectCandidate x).parents a b) :
      Within f.parents e.node a → Within f.parents e.node b := by
    induction h with
    | self => exact id
    | step hp _ ih => exact fun h => ih (h.snoc (parent _ h ▸ hp))
  obtain ⟨p, hp, loop⟩ := cycle
  exact ⟨placement _ .self ▸ current, kind,
    ⟨p, parent _ .self ▸ hp, loop.congr fun k h => parent k (.step hp h)⟩,
    fun k h => placement k (back h .self) ▸ latest k (back h .self)⟩

theorem Resolves.after_reject (r : Resolves f g) (loser : IsLoser f e) :
    Resolves (f.rejectCandidate e) g := by
  induction r with
  | done none => exact (none e loser).elim
  | @reject f g x hx rest ih =>
    by_cases same : e = x
    · exact same ▸ rest
    · have comm : (f.rejectCandidate x).rejectCandidate e =
        (f.rejectCandidate e).rejectCandidate x := by
        simp [rejectCandidate, Bool.and_comm]
      exact .reject (hx.after_reject loser (Ne.symm same)) (comm ▸ ih (loser.after_reject hx same))

theorem Resolves.unique (first : Resolves f g) (second : Resolves f h) : g = h := by
  induction first with
  | done none =>
    cases second with
    | done => rfl
    | reject loser => exact (none _ loser).elim
  | reject loser _ ih => exact ih (second.after_reject loser)

theorem Resolves.properties (r : Resolves f g) : (∀ e, ¬IsLoser g e) ∧ g.findOwner = f.findOwner ∧
    (∀ e ∈ g.candidates, e ∈ f.candidates) ∧
    ∀ e ∈ f.candidates, e.kind = .initial → e ∈ g.candidates := by
  induction r with
  | done none => exact ⟨none, rfl, by simp, by grind⟩
  | reject loser _ ih =>
    have := loser.2.1
    exact ⟨ih.1, ih.2.1, by grind [rejectCandidate], by grind [rejectCandidate]⟩

/-- If initial placements lead to a lower level, a cycle has another placement, and so a loser. -/
theorem acyclic_of_no_loser (level : Id → Nat) (none : ∀ e, ¬IsLoser f e)
    (descends : ∀ e ∈ f.candidates, e.kind = .initial → ∀ p ∈ f.findOwner e, level p < level e.node)
    (n : Id) : ¬OnCycle f.parents n := by
  intro cycle
  let moves := ((f.listPath n).filterMap f.findPlacement).filter (·.kind ≠ .initial)
  have mem_moves (x) : x ∈ moves ↔
      (∃ k, Within f.parents n k ∧ f.findPlacement k = some x) ∧ x.kind ≠ .initial := by
    simp [moves, mem_listPath]
  clear_value moves
  by_cases empty : moves = []
  · have step {k p} (hk : Within f.parents n k) (hp : f.parents k = some p) :
      level p < level k := by
      obtain ⟨e, he, owner⟩ := Option.bind_eq_some_iff.1 hp
      obtain ⟨mem, rfl⟩ := findPlacement_some he
      exact descends e mem (by have := mem_moves e; grind) p owner
    have path {a b} (h : Within f.parents a b) : Within f.parents n a → level b ≤ level a := by
      induction h with
      | self => simp
      | step hp _ ih => exact fun h => Nat.le_trans (ih (h.snoc hp)) (Nat.le_of_lt (step h hp))
    obtain ⟨p, hp, loop⟩ := cycle
    exact Nat.not_lt.2 (path loop (.step hp .self)) (step .self hp)
  · obtain ⟨e, he, greatest⟩ : ∃ e ∈ moves, ∀ x ∈ moves, x.priority ≤ e.priority :=
      ⟨moves.maxOn (·.priority) empty, List.maxOn_mem, fun _ => List.le_apply_maxOn_of_mem⟩
    obtain ⟨⟨k, within, current⟩, kind⟩ := (mem_moves e).1 he
    obtain ⟨-, rfl⟩ := findPlacement_some current
    refine none e ⟨current, kind, (cycle.of_within within).1, fun m hm x hx kind => ?_⟩
    have le := greatest x ((mem_moves x).2 ⟨⟨m, within.trans hm, hx⟩, kind⟩)
    refine (List.le_iff_lt_or_eq.1 le).symm.imp_left fun eq => ?_
    have : x.node = e.node := by
      simp [Entry.priority] at eq
      exact eq.2.2
    have := findPlacement_some hx
    grind

end Forest

end Keel
