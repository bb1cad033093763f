import Keel.History

/-!
# Which edit wrote an entry, and who had seen it

Facts about any causal history, whatever its entries mean.
-/

namespace Keel

def Inserts (edits : List Edit) (x : Entry) : Prop := ∃ a ∈ edits, x ∈ listInsertions a.changes

def Removes (edits : List Edit) (x : Entry) : Prop := ∃ a ∈ edits, x ∈ listRemovals a.changes

/-- The author of `edit` had seen `earlier`, or is making it. -/
def Edit.HasSeen (edit earlier : Edit) : Prop := edit = earlier ∨ earlier.id ∈ edit.seen

/-- The edit inserts `x` and does not remove it again. -/
def Edit.Writes (edit : Edit) (x : Entry) : Prop :=
  x ∈ listInsertions edit.changes ∧ x ∉ listRemovals edit.changes

namespace WellFormed

variable {history edits log : List Edit} {a b c : Edit} {x : Entry} (wf : WellFormed history)
include wf

theorem mem_replayLog_iff (h : IsLog history log) :
    x ∈ replayLog log ↔ Inserts log x ∧ ¬Removes log x := by
  simp only [wf.mem_replayLog h, Inserts, Removes, mem_listRemovals]; grind

theorem inserts_iff (sub : ∀ b ∈ edits, b ∈ history) (ha : a ∈ history)
    (hx : x ∈ listInsertions a.changes) : Inserts edits x ↔ a ∈ edits :=
  ⟨fun ⟨b, hb, again⟩ => wf.inserter_unique ha (sub b hb) hx again ▸ hb, fun mem => ⟨a, mem, hx⟩⟩

/-- A log that has the removal of an entry has its insertion. -/
theorem inserts_of_removes (h : IsLog history log) (removes : Removes log x) : Inserts log x := by
  obtain ⟨b, hb, hx⟩ := removes
  obtain ⟨c, hc, -, rfl⟩ := mem_listRemovals.1 hx
  obtain ⟨view, hview, eq, seen⟩ := wf.authored b (h.subset b hb)
  refine (seen c hc).elim (fun old => ?_) fun new => ⟨b, hb, new⟩
  obtain ⟨a, ha, hx⟩ := mem_insertions_log.1 (inserted_of_mem_replayLog old)
  exact ⟨a, wf.mem_log h (hview.subset a ha)
    (h.seen_subset hb _ (by rw [eq]; exact mem_getVersion.2 ⟨a, ha, rfl⟩)), hx⟩

theorem hasSeen_trans (ha : a ∈ history) (hb : b ∈ history) (ab : a.HasSeen b) (bc : b.HasSeen c) :
    a.HasSeen c := by
  have := wf.seen_trans (id := c.id) hb ha
  grind [Edit.HasSeen]

theorem mem_of_hasSeen (h : IsLog history log) (mem : a ∈ log) (hb : b ∈ history)
    (seen : a.HasSeen b) : b ∈ log :=
  seen.elim (· ▸ mem) fun seen => wf.mem_log h hb (h.seen_subset mem _ seen)

/-- An author's version contains only the entries of edits that the author has seen. -/
theorem hasSeen_of_covers (ha : a ∈ history) (hb : b ∈ history) (hx : x ∈ listInsertions b.changes)
    (covered : covers (a.id :: a.seen) x.id) : a.HasSeen b := by
  obtain ⟨view, hview, eq, -⟩ := wf.authored a ha
  have version : a.seen = getVersion view := congrArg Edit.seen eq
  have : a.id.site = x.id.site ∧ x.id.counter ≤ a.id.counter ∨ covers a.seen x.id := by
    simpa [covers] using covered
  rcases this with ⟨site, counter⟩ | seen
  · exact (wf.seen_of_covers hb ha hx site counter).imp .symm (·.2)
  · exact .inr (version ▸ mem_getVersion.2 ⟨b, (wf.covers_iff hview hb hx).1 (version ▸ seen), rfl⟩)

/-- Let `isLater` hold for every edit that has seen one for which it holds. If such an edit writes
an entry with the property `P`, and each that removes one writes another, then one is left. -/
theorem replacement_remains {P : Entry → Prop} {isLater : Edit → Prop} (h : IsLog history log)
    (closed : ∀ a ∈ log, ∀ b ∈ log, isLater a → b.HasSeen a → isLater b)
    (replaces : ∀ a ∈ log, isLater a → ∀ x ∈ listRemovals a.changes, P x → ∃ y, a.Writes y ∧ P y)
    (written : ∃ a ∈ log, isLater a ∧ ∃ x, a.Writes x ∧ P x) :
    ∃ a ∈ log, isLater a ∧ ∃ x ∈ listInsertions a.changes, P x ∧ x ∈ replayLog log := by
  induction h with
  | empty => simp at written
  | @deliver log last hlog mem _ _ ih =>
    have state (x) := (wf.insertsFirst_edit mem).mem_iff (x := x) (sorted_replayLog log)
    rw [replayLog_snoc]
    by_cases writes : isLater last ∧ ∃ x, last.Writes x ∧ P x
    · obtain ⟨later, x, ⟨inserted, kept⟩, hx⟩ := writes
      exact ⟨last, by simp, later, x, inserted, hx,
        (state x).2 ⟨.inr inserted, by rw [mem_listRemovals] at kept; grind⟩⟩
    obtain ⟨a, ha, later, x, inserted, hx, present⟩ := ih
      (fun a ha b hb => closed a (by simp [ha]) b (by simp [hb]))
      (fun a ha => replaces a (by simp [ha]))
      (by clear closed replaces ih state; grind)
    refine ⟨a, by simp [ha], later, x, inserted, hx,
      (state x).2 ⟨.inl present, fun c hc named => ?_⟩⟩
    obtain ⟨d, hd, isInsert, entry⟩ := mem_listInsertions.1 inserted
    have seen := wf.seen_of_names (hlog.subset a ha) mem hd hc isInsert (entry.trans named.symm)
    have later := closed a (by simp [ha]) last (by simp) later (seen.imp_left .symm)
    exact Classical.byContradiction fun removes => writes ⟨later,
      replaces last (by simp) later x
        (mem_listRemovals.2 ⟨c, hc, by simpa using removes, named⟩) hx⟩

end WellFormed

end Keel
