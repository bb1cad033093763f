import Keel.IndexedIntegrator

/-!
# Causal histories and convergence

A history is the set of all edits made anywhere. A log is what one peer has applied, in its order.
An entry is in a peer's state exactly if its log inserts the entry and does not remove it, so the
state does not depend on the order of the log.
-/

namespace Keel

structure Edit where
  /-- The site and the last counter that the edit spends. -/
  id : Id
  /-- The ids of the edits that the author had applied: the author's version. -/
  seen : List Id
  /-- The steps at the author's indexes. -/
  steps : List Step
  deriving DecidableEq

def Edit.changes (edit : Edit) : List Change := edit.steps.map (·.toChange)

def listChanges (log : List Edit) : List Change := log.flatMap (·.changes)

def getVersion (log : List Edit) : List Id := log.map (·.id)

/-- The state of a peer whose indexed integrator has received `log`. -/
def replayLog (log : List Edit) : State := applyChanges [] (listChanges log)

/-- Edits of `history`, each delivered once and after all edits that its author had seen. -/
inductive IsLog (history : List Edit) : List Edit → Prop
  | empty : IsLog history []
  | deliver {log edit} : IsLog history log → edit ∈ history → edit.id ∉ getVersion log →
      edit.seen ⊆ getVersion log → IsLog history (log ++ [edit])

def createEdit (view : List Edit) (id : Id) (changes : List Change) : Edit :=
  ⟨id, getVersion view, locateChanges (replayLog view) changes⟩

/-- What tells two entries apart. Characters of one initial text share an id and differ in key. -/
def Entry.identity (e : Entry) : Id × EntryKind × Key :=
  (e.id, e.kind, if e.kind = .character then e.key else [])

/-- An author with the log `view` uses the next unused ids of its own site. -/
abbrev UsesNewIds (history view : List Edit) (id : Id) (changes : List Change) : Prop :=
  (∀ c ∈ changes, c.edit = id) ∧
  (∀ x ∈ listInsertions changes, x.id.site = id.site ∧ x.id.counter ≤ id.counter) ∧
  (∀ old ∈ history, old.id.site = id.site → old.id ∈ getVersion view ∧
    old.id.counter < id.counter ∧ ∀ x ∈ listInsertions changes, old.id.counter < x.id.counter) ∧
  changes.Pairwise fun c d => d.isInsert → c.entry.identity ≠ d.entry.identity

/-- The changes remove only entries that their author has seen or inserted. -/
def RemovesSeen (s : State) (changes : List Change) : Prop :=
  ∀ c ∈ changes, c.entry ∈ s ∨ c.entry ∈ listInsertions changes

/-- Any number of sites edit, each on any causal log of the edits so far. -/
inductive IsHistory : List Edit → Prop
  | empty : IsHistory []
  | add {history view id changes} : IsHistory history → IsLog history view →
      UsesNewIds history view id changes → RemovesSeen (replayLog view) changes →
      IsHistory (history ++ [createEdit view id changes])

variable {history log view : List Edit} {a b edit : Edit} {x : Entry} {id : Id}
  {changes : List Change}

@[simp] theorem createEdit_changes : (createEdit view id changes).changes = changes :=
  map_locateChanges

@[simp] theorem createEdit_id : (createEdit view id changes).id = id := rfl

@[simp] theorem createEdit_seen : (createEdit view id changes).seen = getVersion view := rfl

theorem mem_getVersion : id ∈ getVersion log ↔ ∃ edit ∈ log, edit.id = id := List.mem_map

theorem mem_listChanges {c : Change} : c ∈ listChanges log ↔ ∃ edit ∈ log, c ∈ edit.changes :=
  List.mem_flatMap

@[simp] theorem listChanges_snoc :
    listChanges (log ++ [edit]) = listChanges log ++ edit.changes := by
  simp [listChanges]

theorem mem_insertions_log :
    x ∈ listInsertions (listChanges log) ↔ ∃ edit ∈ log, x ∈ listInsertions edit.changes := by
  simp only [mem_listInsertions, mem_listChanges]; grind

theorem sorted_replayLog (log : List Edit) : Sorted (replayLog log) := Sorted.nil.applyChanges _

theorem replayLog_snoc : replayLog (log ++ [edit]) = applyChanges (replayLog log) edit.changes := by
  simp [replayLog, applyChanges_append]

theorem replayLog_append {more : List Edit} :
    replayLog (log ++ more) = applyChanges (replayLog log) (listChanges more) := by
  simp [replayLog, listChanges, applyChanges_append]

theorem inserted_of_mem_replayLog (h : x ∈ replayLog log) :
    x ∈ listInsertions (listChanges log) := by
  simpa using mem_of_mem_applyChanges Sorted.nil h

theorem IsLog.subset (h : IsLog history log) : ∀ edit ∈ log, edit ∈ history := by
  induction h <;> grind

theorem IsLog.extend (h : IsLog history log) (more : List Edit) : IsLog (history ++ more) log := by
  induction h with
  | empty => exact .empty
  | deliver _ mem new ready ih => exact ih.deliver (by simp [mem]) new ready

/-- The order in which the edits were made is a causal one. -/
theorem IsHistory.isLog (h : IsHistory history) : IsLog history history := by
  induction h with
  | empty => exact .empty
  | add _ hview ids _ ih =>
    refine (ih.extend _).deliver (by simp) (fun used => ?_) (List.map_subset _ hview.subset)
    obtain ⟨old, mem, rfl⟩ := mem_getVersion.1 (createEdit_id ▸ used)
    exact Nat.lt_irrefl _ (ids.2.2.1 old mem rfl).2.1

theorem IsLog.seen_subset (h : IsLog history log) (mem : edit ∈ log) :
    ∀ id ∈ edit.seen, id ∈ getVersion log := by
  induction h <;> grind [getVersion]

theorem IsLog.nodup (h : IsLog history log) : log.Nodup := by
  induction h <;> grind [getVersion, List.nodup_append]

/-- What the later proofs need to know about a history. -/
structure WellFormed (history : List Edit) : Prop where
  id_inj : ∀ a ∈ history, ∀ b ∈ history, a.id = b.id → a = b
  tagged : ∀ a ∈ history, ∀ c ∈ a.changes, c.edit = a.id
  unseen : ∀ a ∈ history, a.id ∉ a.seen
  authored : ∀ a ∈ history, ∃ view, IsLog history view ∧ a = createEdit view a.id a.changes ∧
    RemovesSeen (replayLog view) a.changes
  distinct : ∀ a ∈ history,
    a.changes.Pairwise fun c d => d.isInsert → c.entry.identity ≠ d.entry.identity
  spent : ∀ a ∈ history, ∀ x ∈ listInsertions a.changes,
    x.id.site = a.id.site ∧ x.id.counter ≤ a.id.counter
  sequential : ∀ a ∈ history, ∀ b ∈ history, a.id.site = b.id.site → a.id.counter < b.id.counter →
    a.id ∈ b.seen ∧ ∀ x ∈ listInsertions b.changes, a.id.counter < x.id.counter

theorem IsHistory.wellFormed (h : IsHistory history) : WellFormed history := by
  induction h with
  | empty => constructor <;> simp
  | @add history view id changes _ hview ids removes ih =>
    obtain ⟨tagged, spent, later, distinct⟩ := ids
    have := @createEdit_changes view id changes
    have := @createEdit_id view id changes
    have := @createEdit_seen view id changes
    constructor
    · have := ih.id_inj; grind
    · have := ih.tagged; grind
    · have := ih.unseen
      have := hview.subset
      have := @mem_getVersion view id
      grind
    · intro a ha
      rcases List.mem_append.1 ha with ha | ha
      · obtain ⟨v, hv, rest⟩ := ih.authored a ha
        exact ⟨v, hv.extend _, rest⟩
      · exact ⟨view, hview.extend _, by simp_all⟩
    · have := ih.distinct; grind
    · have := ih.spent; grind
    · intro a ha b hb
      simp only [List.mem_append, List.mem_singleton] at ha hb
      rcases ha with ha | rfl <;> rcases hb with hb | rfl
      · exact ih.sequential a ha b hb
      all_goals grind

namespace WellFormed

variable (wf : WellFormed history)
include wf

theorem mem_log (h : IsLog history log) (ha : a ∈ history) (mem : a.id ∈ getVersion log) :
    a ∈ log := by
  obtain ⟨b, hb, eq⟩ := mem_getVersion.1 mem
  rwa [← wf.id_inj b (h.subset b hb) a ha eq]

theorem seen_trans (ha : a ∈ history) (hb : b ∈ history) (first : id ∈ a.seen)
    (second : a.id ∈ b.seen) : id ∈ b.seen := by
  obtain ⟨view, hview, eq, -⟩ := wf.authored b hb
  rw [eq] at second ⊢
  exact hview.seen_subset (wf.mem_log hview ha second) id first

/-- An edit whose id covers an entry's id is the edit that inserted the entry, or has seen it. -/
theorem seen_of_covers (ha : a ∈ history) (hb : b ∈ history) (hx : x ∈ listInsertions a.changes)
    (site : b.id.site = x.id.site) (counter : x.id.counter ≤ b.id.counter) :
    a = b ∨ a.id.counter < b.id.counter ∧ a.id ∈ b.seen := by
  have := wf.spent a ha x hx
  have := wf.sequential a ha b hb
  have := wf.sequential b hb a ha
  have := wf.id_inj a ha b hb
  have : a.id.site = b.id.site → a.id.counter = b.id.counter → a.id = b.id := by
    cases a.id; cases b.id; simp_all
  grind

/-- A version vector contains an entry's id exactly if the log has the edit that inserted it. -/
theorem covers_iff (h : IsLog history log) (ha : a ∈ history) (hx : x ∈ listInsertions a.changes) :
    covers (getVersion log) x.id ↔ a ∈ log := by
  simp only [covers, List.any_eq_true, mem_getVersion, Bool.and_eq_true, decide_eq_true_eq]
  constructor
  · rintro ⟨_, ⟨b, hb, rfl⟩, site, counter⟩
    rcases wf.seen_of_covers ha (h.subset b hb) hx site counter with rfl | ⟨-, seen⟩
    · exact hb
    · exact wf.mem_log h ha (h.seen_subset hb _ seen)
  · have := wf.spent a ha x hx
    grind

theorem inserter_unique {y : Entry} (ha : a ∈ history) (hb : b ∈ history)
    (first : x ∈ listInsertions a.changes) (second : y ∈ listInsertions b.changes)
    (same : x.id = y.id := by rfl) : a = b := by
  have := wf.spent a ha x first
  have := wf.spent b hb y second
  have := wf.seen_of_covers ha hb first
  have := wf.seen_of_covers hb ha second
  grind

/-- An edit that names an entry has inserted it, or has seen the edit that did. -/
theorem seen_of_names (ha : a ∈ history) (hb : b ∈ history) {c d : Change} (hc : c ∈ a.changes)
    (hd : d ∈ b.changes) (isInsert : c.isInsert) (same : c.entry = d.entry) :
    a = b ∨ a.id ∈ b.seen := by
  have inserted : d.entry ∈ listInsertions a.changes := mem_listInsertions.2 ⟨c, hc, isInsert, same⟩
  obtain ⟨view, hview, eq, removes⟩ := wf.authored b hb
  rcases removes d hd with old | new
  · obtain ⟨e, he, hx⟩ := mem_insertions_log.1 (inserted_of_mem_replayLog old)
    rw [wf.inserter_unique ha (hview.subset e he) inserted hx, eq]
    exact .inr (mem_getVersion.2 ⟨e, he, rfl⟩)
  · exact .inl (wf.inserter_unique ha hb inserted new)

end WellFormed

/-- Neither author had seen the other's edit. -/
def Concurrent (a b : Edit) : Prop := a ≠ b ∧ a.id ∉ b.seen ∧ b.id ∉ a.seen

theorem WellFormed.independent (wf : WellFormed history) (ha : a ∈ history) (hb : b ∈ history)
    (h : Concurrent a b) : AllIndependent a.changes b.changes := by
  intro c hc d hd same
  have := wf.seen_of_names ha hb hc hd
  have := wf.seen_of_names hb ha hd hc
  grind [Concurrent]

/-- No change inserts an entry that an earlier change names. -/
def InsertsFirst (changes : List Change) : Prop :=
  changes.Pairwise fun c d => d.isInsert → c.entry ≠ d.entry

theorem WellFormed.insertsFirst_edit (wf : WellFormed history) (ha : a ∈ history) :
    InsertsFirst a.changes := (wf.distinct a ha).imp (by grind)

theorem WellFormed.insertsFirst (wf : WellFormed history) (h : IsLog history log) :
    InsertsFirst (listChanges log) := by
  induction h with
  | empty => exact .nil
  | @deliver log edit h mem new _ ih =>
    rw [listChanges_snoc]
    refine List.pairwise_append.2 ⟨ih, wf.insertsFirst_edit mem, fun c hc d hd isInsert same => ?_⟩
    obtain ⟨a, ha, hc⟩ := mem_listChanges.1 hc
    rcases wf.seen_of_names mem (h.subset a ha) hd hc isInsert same.symm with rfl | seen
    · exact new (mem_getVersion.2 ⟨_, ha, rfl⟩)
    · exact new (h.seen_subset ha _ seen)

theorem WellFormed.identities_distinct (wf : WellFormed history) (h : IsLog history log) :
    (listInsertions (listChanges log)).Pairwise (·.identity ≠ ·.identity) := by
  induction h with
  | empty => exact .nil
  | @deliver log edit h mem new _ ih =>
    rw [listChanges_snoc, listInsertions_append]
    refine List.pairwise_append.2 ⟨ih, ?_, fun x hx y hy same => ?_⟩
    · rw [listInsertions, List.pairwise_map, List.pairwise_filter]
      exact (wf.distinct edit mem).imp (by grind)
    · obtain ⟨a, ha, hx⟩ := mem_insertions_log.1 hx
      have := wf.inserter_unique (h.subset a ha) mem hx hy (congrArg Prod.fst same)
      exact new (mem_getVersion.2 ⟨a, ha, this ▸ rfl⟩)

/-- So a removal need only send the identity of its entry. -/
theorem WellFormed.eq_of_identity (wf : WellFormed history) (h : IsLog history log) :
    ∀ ⦃x⦄, x ∈ listInsertions (listChanges log) → ∀ ⦃y⦄, y ∈ listInsertions (listChanges log) →
      x.identity = y.identity → x = y :=
  have distinct := wf.identities_distinct h
  List.Pairwise.forall_of_forall_of_flip (fun _ _ _ => rfl) (distinct.imp (by grind))
    (distinct.imp (by grind [flip]))

theorem InsertsFirst.mem_iff {s : State} (h : InsertsFirst changes) (hs : Sorted s) :
    x ∈ applyChanges s changes ↔
      (x ∈ s ∨ x ∈ listInsertions changes) ∧ ∀ c ∈ changes, c.entry = x → c.isInsert := by
  induction changes generalizing s with
  | nil => simp [listInsertions]
  | cons c rest ih =>
    obtain ⟨head, tail⟩ := List.pairwise_cons.1 h
    rw [applyChanges_cons, ih tail (hs.applyChange c), mem_applyChange hs]
    simp only [mem_listInsertions]
    grind

theorem InsertsFirst.converge {first second : List Change} (h₁ : InsertsFirst first)
    (h₂ : InsertsFirst second) (same : ∀ c, c ∈ first ↔ c ∈ second) :
    applyChanges [] first = applyChanges [] second := by
  refine (Sorted.nil.applyChanges _).ext (Sorted.nil.applyChanges _) fun x => ?_
  simp only [h₁.mem_iff .nil, h₂.mem_iff .nil, mem_listInsertions, same]

theorem WellFormed.mem_replayLog (wf : WellFormed history) (h : IsLog history log) :
    x ∈ replayLog log ↔ (∃ a ∈ log, x ∈ listInsertions a.changes) ∧
      ∀ a ∈ log, ∀ c ∈ a.changes, c.entry = x → c.isInsert := by
  simp only [replayLog, (wf.insertsFirst h).mem_iff .nil, mem_insertions_log, mem_listChanges]
  grind

theorem WellFormed.converge (wf : WellFormed history) {first second : List Edit}
    (h₁ : IsLog history first) (h₂ : IsLog history second) (same : ∀ a, a ∈ first ↔ a ∈ second) :
    replayLog first = replayLog second :=
  (wf.insertsFirst h₁).converge (wf.insertsFirst h₂) (by simp [mem_listChanges, same])

end Keel
