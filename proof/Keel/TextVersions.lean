import Keel.Causality

/-!
# The versions of a text

Mirrors `keel.core.text.Lifetime` and `keel.core.paragraph.TextHeads`. Each edit of a text replaces the
heads that it has seen by its own, and leaves a tombstone for what it removes. So the state alone
tells what the author of each head had.
-/

namespace Keel

/-- The author of `head` had seen the change `id`. The initial text has the id of its node. -/
def Entry.hasSeen (head : Entry) (id : Id) : Bool :=
  id = head.node || covers (head.id :: head.context) id

/-- The removed run. The last numbers of consecutive keys differ by two. -/
def Entry.listCharacters (tombstone : Entry) : List Entry :=
  (tombstone.value.zip tombstone.context).mapIdx fun index (value, id) =>
    { node := tombstone.node, kind := .character, id, reference := tombstone.reference
      key := tombstone.key.dropLast ++ [tombstone.key.getLastD 0 + 2 * (index : Int)]
      value := [value] }

/-- The characters that exist for someone who has seen the changes that pass `isSeen`. -/
def listSeenCharacters (entries : List Entry) (isSeen : Id → Bool) : List Entry :=
  let tombstones := entries.filter (·.kind = .tombstone)
  let removed := (tombstones.filter (isSeen ·.id)).flatMap (·.listCharacters)
  (entries.filter (·.kind = .character) ++ tombstones.flatMap (·.listCharacters)).filter fun e =>
    isSeen e.id && e ∉ removed

/-- `head` covers the changes of its text in `view` and no others in `log`, and each removal from
that text still has, in the state `s`, the tombstone that its edit wrote. -/
def IsRebuildable (view log : List Edit) (s : State) (head : Entry) : Prop :=
  (∀ a ∈ log, ∀ e ∈ listInsertions a.changes, e.node = head.node →
    e.kind = .character ∨ e.kind = .tombstone → (head.hasSeen e.id ↔ a ∈ view)) ∧
  (∀ a ∈ log, ∀ tombstone ∈ listInsertions a.changes, tombstone.kind = .tombstone →
    ∀ e ∈ tombstone.listCharacters, e ∈ listRemovals a.changes) ∧
  ∀ a ∈ log, ∀ e ∈ listRemovals a.changes, e.node = head.node → e.kind = .character →
    ∃ tombstone ∈ listInsertions a.changes,
      tombstone.kind = .tombstone ∧ e ∈ tombstone.listCharacters ∧ tombstone ∈ s

instance (view log s head) : Decidable (IsRebuildable view log s head) :=
  @instDecidableAnd _ _ _ (@instDecidableAnd _ _ _ _)

variable {history view log : List Edit} {head tombstone e : Entry}

theorem Entry.of_mem_listCharacters (mem : e ∈ tombstone.listCharacters) :
    e.node = tombstone.node ∧ e.kind = .character := by
  obtain ⟨_, _, rfl⟩ := List.mem_mapIdx.1 mem
  exact ⟨rfl, rfl⟩

theorem WellFormed.mem_listSeenCharacters (wf : WellFormed history) (hview : IsLog history view)
    (h : IsLog history log) (sub : ∀ a ∈ view, a ∈ log)
    (rebuildable : IsRebuildable view log (replayLog log) head) :
    e ∈ listSeenCharacters ((replayLog log).filter (·.node = head.node)) head.hasSeen ↔
      e ∈ replayLog view ∧ e.node = head.node ∧ e.kind = .character := by
  obtain ⟨context, sound, complete⟩ := rebuildable
  have written {x} (mem : x ∈ replayLog log) := ((wf.mem_replayLog_iff h).1 mem).1
  simp only [listSeenCharacters, List.mem_filter, List.mem_append, List.mem_flatMap,
    Bool.and_eq_true, decide_eq_true_eq, wf.mem_replayLog_iff hview]
  constructor
  · rintro ⟨source, seen, kept⟩
    obtain ⟨⟨a, ha, inserted⟩, holder, kind⟩ :
        Inserts log e ∧ e.node = head.node ∧ e.kind = .character := by
      rcases source with ⟨⟨stored, holder⟩, kind⟩ | ⟨t, ⟨⟨stored, holder⟩, kind⟩, mem⟩
      · exact ⟨written stored, holder, kind⟩
      · obtain ⟨a, ha, inserted⟩ := written stored
        exact ⟨wf.inserts_of_removes h ⟨a, ha, sound a ha t inserted kind e mem⟩,
          holder ▸ Entry.of_mem_listCharacters mem⟩
    refine ⟨⟨⟨a, (context a ha e inserted holder (.inl kind)).1 seen, inserted⟩, ?_⟩, holder, kind⟩
    rintro ⟨b, hb, removed⟩
    obtain ⟨t, inserted, isTombstone, mem, stored⟩ := complete b (sub b hb) e removed holder kind
    have node := (Entry.of_mem_listCharacters mem).1.symm.trans holder
    exact kept ⟨t, ⟨⟨⟨stored, node⟩, isTombstone⟩,
      (context b (sub b hb) t inserted node (.inr isTombstone)).2 hb⟩, mem⟩
  · rintro ⟨⟨⟨a, ha, inserted⟩, kept⟩, holder, kind⟩
    refine ⟨?_, (context a (sub a ha) e inserted holder (.inl kind)).2 ha, ?_⟩
    · by_cases removes : Removes log e
      · obtain ⟨b, hb, removed⟩ := removes
        obtain ⟨t, -, isTombstone, mem, stored⟩ := complete b hb e removed holder kind
        exact .inr ⟨t,
          ⟨⟨stored, (Entry.of_mem_listCharacters mem).1.symm.trans holder⟩, isTombstone⟩, mem⟩
      · exact .inl ⟨⟨(wf.mem_replayLog_iff h).2 ⟨⟨a, sub a ha, inserted⟩, removes⟩, holder⟩, kind⟩
    · rintro ⟨t, ⟨⟨⟨stored, node⟩, isTombstone⟩, seen⟩, mem⟩
      obtain ⟨b, hb, inserted⟩ := written stored
      exact kept ⟨b, (context b hb t inserted node (.inr isTombstone)).1 seen,
        sound b hb t inserted isTombstone e mem⟩

end Keel
