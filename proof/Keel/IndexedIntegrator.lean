import Keel.Entry

/-!
# The state, steps, and the indexed integrator

Mirrors `keel.core.ot.Step` and `IndexedIntegrator`. The state is the concatenation of all lists of
all nodes. A step applies by its index alone, so a wrong index gives a wrong state.
-/

namespace Keel

abbrev State := List Entry

def Sorted (s : State) : Prop := s.Pairwise (· < ·)

theorem Sorted.nil : Sorted [] := List.Pairwise.nil

theorem Sorted.ext {s t : State} (hs : Sorted s) (ht : Sorted t) (same : ∀ x, x ∈ s ↔ x ∈ t) :
    s = t := sorted_ext Entry.lt_asymm hs ht same

theorem Sorted.find?_eq_some {s : State} (hs : Sorted s) {test : Entry → Bool} {x : Entry} :
    s.find? test = some x ↔ x ∈ s ∧ test x ∧ ∀ y ∈ s, test y → ¬y < x := by
  induction s with
  | nil => simp
  | cons a s ih =>
    obtain ⟨head, tail⟩ := List.pairwise_cons.1 hs
    have := ih tail
    have := @Entry.lt_asymm
    grind

theorem Sorted.head?_eq_some {s : State} (hs : Sorted s) {x : Entry} :
    s.head? = some x ↔ x ∈ s ∧ ∀ y ∈ s, ¬y < x := by
  have : s.head? = s.find? fun _ => true := by cases s <;> rfl
  simp only [this, hs.find?_eq_some, true_and, forall_const]

/-- A step without its index, as `StepSink` receives it. -/
structure Change where
  edit : Id
  isInsert : Bool
  entry : Entry
  deriving DecidableEq

/-- A change at an index of its list. A no-op has no index; Java drops it from the operation. -/
structure Step extends Change where
  index : Option Nat
  deriving DecidableEq

/-- The number of entries in the lists before that of `e`. -/
def getListStart (s : State) (e : Entry) : Nat := s.countP (·.listKey < e.listKey)

/-- The number of entries before `e` in its list. -/
def getRank (s : State) (e : Entry) : Nat := s.countP (·.precedes e)

def applyStep (s : State) (step : Step) : State :=
  match step.index with
  | none => s
  | some index =>
    if step.isInsert then s.insertIdx (getListStart s step.entry + index) step.entry
    else s.eraseIdx (getListStart s step.entry + index)

def applySteps (s : State) (steps : List Step) : State := steps.foldl applyStep s

/-- The indexed integrator: the index is the entry's rank, and removing it again is a no-op. -/
def locateChange (s : State) (c : Change) : Step :=
  ⟨c, if c.entry ∈ s ↔ c.isInsert then none else some (getRank s c.entry)⟩

def applyChange (s : State) (c : Change) : State := applyStep s (locateChange s c)

def applyChanges (s : State) (changes : List Change) : State := changes.foldl applyChange s

def locateChanges (s : State) : List Change → List Step
  | [] => []
  | c :: rest => locateChange s c :: locateChanges (applyChange s c) rest

variable {s : State} {a b c : Change} {as bs : List Change} {x : Entry}

@[simp] theorem applyChanges_nil : applyChanges s [] = s := rfl

@[simp] theorem applyChanges_cons : applyChanges s (a :: as) = applyChanges (applyChange s a) as :=
  rfl

theorem applyChanges_append : applyChanges s (as ++ bs) = applyChanges (applyChanges s as) bs :=
  List.foldl_append

@[simp] theorem applySteps_locateChanges :
    applySteps s (locateChanges s as) = applyChanges s as := by
  induction as generalizing s with
  | nil => rfl
  | cons a as ih => exact ih

@[simp] theorem map_locateChanges : (locateChanges s as).map (·.toChange) = as := by
  induction as generalizing s <;> simp_all [locateChanges, locateChange]

theorem locateChanges_append :
    locateChanges s (as ++ bs) = locateChanges s as ++ locateChanges (applyChanges s as) bs := by
  induction as generalizing s <;> simp_all [locateChanges]

theorem start_add_rank (s : State) (e : Entry) :
    getListStart s e + getRank s e = s.countP (· < e) := by
  induction s with
  | nil => rfl
  | cons x s ih =>
    have := @Entry.lt_iff x e
    have := List.lt_irrefl e.listKey
    simp only [getListStart, getRank, List.countP_cons, Entry.precedes] at *
    grind

theorem Sorted.split (hs : Sorted s) (e : Entry) : ∃ l r, (∀ x ∈ l, x < e) ∧ (∀ x ∈ r, e < x) ∧
    s = if e ∈ s then l ++ e :: r else l ++ r := by
  induction s with
  | nil => exact ⟨[], [], by simp⟩
  | cons x s ih =>
    obtain ⟨head, tail⟩ := List.pairwise_cons.1 hs
    have := Entry.lt_irrefl e
    rcases Entry.lt_total x e with h | rfl | h
    · obtain ⟨l, r, _⟩ := ih tail
      exact ⟨x :: l, r, by grind⟩
    · exact ⟨[], s, by simpa using head⟩
    · have (y) (hy : y ∈ s) := Entry.lt_trans h (head y hy)
      exact ⟨[], x :: s, by grind⟩

/-- An effective change inserts or removes its entry between the smaller and the greater ones. -/
theorem applyChange_effective (hs : Sorted s) (effective : ¬(c.entry ∈ s ↔ c.isInsert)) :
    ∃ l r, (∀ x ∈ l, x < c.entry) ∧ (∀ x ∈ r, c.entry < x) ∧
      if c.isInsert then s = l ++ r ∧ applyChange s c = l ++ c.entry :: r
      else s = l ++ c.entry :: r ∧ applyChange s c = l ++ r := by
  obtain ⟨l, r, hl, hr, eq⟩ := hs.split c.entry
  have left : l.countP (· < c.entry) = l.length := List.countP_eq_length.2 (by simpa using hl)
  have right : r.countP (· < c.entry) = 0 :=
    List.countP_eq_zero.2 fun x hx => by simpa using Entry.lt_asymm (hr x hx)
  have insert (l : State) : (l ++ r).insertIdx l.length c.entry = l ++ c.entry :: r := by
    clear eq; induction l <;> simp [*]
  refine ⟨l, r, hl, hr, ?_⟩
  simp only [applyChange, applyStep, locateChange, effective, if_false, start_add_rank]
  split at eq <;> rename_i present
  · have : c.isInsert = false := by grind
    simp [this, eq, left, right, Entry.lt_irrefl, List.eraseIdx_append_of_length_le]
  · have : c.isInsert = true := by grind
    simp [this, eq, left, right, insert]

theorem applyChange_noOp (noOp : c.entry ∈ s ↔ c.isInsert) : applyChange s c = s := by
  simp [applyChange, applyStep, locateChange, noOp]

theorem Sorted.applyChange (hs : Sorted s) (c : Change) : Sorted (applyChange s c) := by
  by_cases noOp : c.entry ∈ s ↔ c.isInsert
  · rwa [applyChange_noOp noOp]
  · obtain ⟨l, r, _, _, h⟩ := applyChange_effective hs noOp
    unfold Sorted at *
    split at h <;> rw [h.2] <;> rw [h.1] at hs <;>
      simp only [List.pairwise_append, List.pairwise_cons] at * <;> grind

theorem Sorted.applyChanges (hs : Sorted s) (as : List Change) : Sorted (applyChanges s as) := by
  induction as generalizing s with
  | nil => exact hs
  | cons a as ih => exact ih (hs.applyChange a)

theorem mem_applyChange (hs : Sorted s) :
    x ∈ applyChange s c ↔ if x = c.entry then c.isInsert = true else x ∈ s := by
  by_cases noOp : c.entry ∈ s ↔ c.isInsert
  · rw [applyChange_noOp noOp]; grind
  · obtain ⟨l, r, _, _, h⟩ := applyChange_effective hs noOp
    have := Entry.lt_irrefl c.entry
    split at h <;> rw [h.2, h.1] <;> grind

/-- A change moves the later entries of its list by one index. -/
theorem getRank_applyChange (hs : Sorted s) (effective : ¬(c.entry ∈ s ↔ c.isInsert)) (e : Entry) :
    if c.entry.precedes e then
      if c.isInsert then getRank (applyChange s c) e = getRank s e + 1
      else getRank (applyChange s c) e + 1 = getRank s e
    else getRank (applyChange s c) e = getRank s e := by
  obtain ⟨l, r, -, -, h⟩ := applyChange_effective hs effective
  split at h <;> rw [h.2, h.1] <;> simp only [getRank, List.countP_append, List.countP_cons] <;>
    grind

/-- Neither change inserts an entry that the other removes. Concurrent changes are independent. -/
def Independent (a b : Change) : Prop := a.entry = b.entry → a.isInsert = b.isInsert

theorem Independent.symm (h : Independent a b) : Independent b a := fun eq => (h eq.symm).symm

def AllIndependent (as bs : List Change) : Prop := ∀ a ∈ as, ∀ b ∈ bs, Independent a b

theorem AllIndependent.symm (h : AllIndependent as bs) : AllIndependent bs as :=
  fun b hb a ha => (h a ha b hb).symm

theorem applyChange_comm (hs : Sorted s) (h : Independent a b) :
    applyChange (applyChange s a) b = applyChange (applyChange s b) a := by
  refine ((hs.applyChange a).applyChange b).ext ((hs.applyChange b).applyChange a) fun x => ?_
  simp only [mem_applyChange, hs, hs.applyChange]
  grind [Independent]

theorem applyChange_applyChanges_comm (hs : Sorted s) (h : ∀ b ∈ bs, Independent a b) :
    applyChanges (applyChange s a) bs = applyChange (applyChanges s bs) a := by
  induction bs generalizing s with
  | nil => rfl
  | cons b bs ih =>
    rw [List.forall_mem_cons] at h
    simp [applyChange_comm hs h.1, ih (hs.applyChange b) h.2]

theorem applyChanges_comm (hs : Sorted s) (h : AllIndependent as bs) :
    applyChanges (applyChanges s as) bs = applyChanges (applyChanges s bs) as := by
  induction as generalizing s with
  | nil => rfl
  | cons a as ih =>
    obtain ⟨head, tail⟩ := List.forall_mem_cons.1 h
    simp [ih (hs.applyChange a) tail, applyChange_applyChanges_comm hs head]

def listInsertions (changes : List Change) : List Entry :=
  (changes.filter (·.isInsert)).map (·.entry)

theorem mem_listInsertions : x ∈ listInsertions as ↔ ∃ c ∈ as, c.isInsert ∧ c.entry = x := by
  simp [listInsertions, and_assoc]

@[simp] theorem listInsertions_append :
    listInsertions (as ++ bs) = listInsertions as ++ listInsertions bs := by
  simp [listInsertions]

theorem mem_of_mem_applyChanges (hs : Sorted s) (h : x ∈ applyChanges s as) :
    x ∈ s ∨ x ∈ listInsertions as := by
  induction as generalizing s with
  | nil => exact .inl h
  | cons a as ih =>
    have := ih (hs.applyChange a) h
    simp only [mem_applyChange hs, mem_listInsertions] at *
    grind

theorem mem_applyChanges_of_not_removed (hs : Sorted s) (h : x ∈ s ∨ x ∈ listInsertions as)
    (kept : ∀ c ∈ as, c.entry = x → c.isInsert) : x ∈ applyChanges s as := by
  induction as generalizing s with
  | nil => simpa [listInsertions] using h
  | cons a as ih =>
    refine ih (hs.applyChange a) ?_ (by grind)
    simp only [mem_applyChange hs, mem_listInsertions] at *
    grind

def listRemovals (changes : List Change) : List Entry :=
  (changes.filter (!·.isInsert)).map (·.entry)

theorem mem_listRemovals :
    x ∈ listRemovals as ↔ ∃ c ∈ as, c.isInsert = false ∧ c.entry = x := by
  simp [listRemovals, and_assoc]

/-- Removes `removals`, then inserts `insertions`. -/
def createChanges (edit : Id) (removals insertions : List Entry) : List Change :=
  removals.map (⟨edit, false, ·⟩) ++ insertions.map (⟨edit, true, ·⟩)

variable {edit : Id} {removals insertions : List Entry}

theorem mem_applyChanges_map (hs : Sorted s) (isInsert : Bool) (entries : List Entry) :
    x ∈ applyChanges s (entries.map (⟨edit, isInsert, ·⟩)) ↔
      if x ∈ entries then isInsert = true else x ∈ s := by
  induction entries generalizing s with
  | nil => simp
  | cons e rest ih =>
    rw [List.map_cons, applyChanges_cons, ih (hs.applyChange _), mem_applyChange hs]
    grind

theorem mem_applyChanges_createChanges (hs : Sorted s) :
    x ∈ applyChanges s (createChanges edit removals insertions) ↔
      x ∈ insertions ∨ x ∈ s ∧ x ∉ removals := by
  rw [createChanges, applyChanges_append, mem_applyChanges_map (hs.applyChanges _),
    mem_applyChanges_map hs]
  grind

/-- If no entry is both removed and inserted, the order of the changes does not matter. -/
theorem mem_applyChanges_of_perm {changes : List Change} (hs : Sorted s)
    (reordered : changes.Perm (createChanges edit removals insertions))
    (disjoint : ∀ e ∈ removals, e ∉ insertions) :
    x ∈ applyChanges s changes ↔ x ∈ insertions ∨ x ∈ s ∧ x ∉ removals := by
  have mem (c : Change) : c ∈ changes ↔
      c.edit = edit ∧ c.entry ∈ if c.isInsert then insertions else removals := by
    obtain ⟨_, _ | _, _⟩ := c <;> simp [reordered.mem_iff, createChanges] <;> grind
  have general (changes : List Change) (s : State) (hs : Sorted s)
      (independent : AllIndependent changes changes) : x ∈ applyChanges s changes ↔
      (∃ c ∈ changes, c.entry = x ∧ c.isInsert) ∨ x ∈ s ∧ ∀ c ∈ changes, c.entry ≠ x := by
    clear mem reordered disjoint
    induction changes generalizing s with
    | nil => simp
    | cons c rest ih =>
      rw [applyChanges_cons, ih _ (hs.applyChange c) (by grind [AllIndependent]),
        mem_applyChange hs]
      have := independent c (by simp)
      grind [Independent]
  rw [general changes s hs (by intro c hc d hd; grind [Independent])]
  have := mem ⟨edit, true, x⟩
  have := mem ⟨edit, false, x⟩
  grind

end Keel
