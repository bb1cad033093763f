import Keel.Causality
import Keel.PairwiseTransform

/-!
# Composed operations

A composition is the net effect of a set of edits: an insertion and its removal cancel. The receiver
reads only the composition, its own state and its own version, and may already hold any of the
edits. Nothing here depends on what the entries mean.
-/

namespace Keel

/-- The ids that `stop` contains and `start` does not. -/
structure EditRange where
  start : List Id
  stop : List Id

structure Composition where
  ranges : List EditRange := []
  /-- Every node that the edits touched, also if its net change is empty. -/
  nodes : List Id := []
  insertions : List Entry := []
  removals : List Entry := []

namespace Composition

def containsId (c : Composition) (id : Id) : Bool :=
  c.ranges.any fun range => covers range.stop id && !covers range.start id

def cancelPairs (c : Composition) : Composition :=
  { c with insertions := c.insertions.filter (· ∉ c.removals)
           removals := c.removals.filter (· ∉ c.insertions) }

def ofEdit (edit : Edit) : Composition :=
  cancelPairs ⟨[⟨edit.seen, [edit.id]⟩], edit.changes.map (·.entry.node),
    listInsertions edit.changes, listRemovals edit.changes⟩

/-- Composes two compositions that have no edit in common. -/
def append (first second : Composition) : Composition :=
  cancelPairs ⟨first.ranges ++ second.ranges, first.nodes ++ second.nodes,
    first.insertions ++ second.insertions, first.removals ++ second.removals⟩

def ofEdits (edits : List Edit) : Composition := edits.foldr (fun edit => (ofEdit edit).append) {}

/-- What a receiver with the state `s` and `version` has to change. It may hold an entry whose
insertion and removal cancelled: that entry's id is in the range, and the entry is not inserted. -/
def listChanges (c : Composition) (s : State) (version : List Id) : List Change :=
  createChanges default
    (s.filter (fun x => x.node ∈ c.nodes ∧ c.containsId x.id ∧ x ∉ c.insertions) ++ c.removals)
    (c.insertions.filter (!covers version ·.id))

/-- The composed integrator: the composition as steps at the receiver's indexes. -/
def locateSteps (c : Composition) (s : State) (version : List Id) : List Step :=
  locateChanges s (c.listChanges s version)

/-- `c` was composed from `edits`, each once, in any order and with any bracketing. -/
inductive IsOf : Composition → List Edit → Prop
  | empty : IsOf {} []
  | edit {edit} : IsOf (ofEdit edit) [edit]
  | append {c d first second} : IsOf c first → IsOf d second → (∀ a ∈ first, a ∉ second) →
      IsOf (c.append d) (first ++ second)

theorem isOf_ofEdits {edits : List Edit} (nodup : edits.Nodup) : (ofEdits edits).IsOf edits := by
  induction edits with
  | nil => exact .empty
  | cons a rest ih => exact .append (first := [a]) .edit (ih (by grind)) (by grind)

end Composition

variable {history edits log both base concurrent : List Edit} {a : Edit} {c : Composition}
  {x : Entry} {changes : List Change}

/-- What a composition says about its edits. If two of them remove one entry, one removal may
outlast the cancellation, which is harmless. -/
structure Composition.Represents (c : Composition) (history edits : List Edit) : Prop where
  ids : ∀ a ∈ history, ∀ x ∈ listInsertions a.changes, c.containsId x.id ↔ a ∈ edits
  nodes : ∀ x, Inserts edits x → x.node ∈ c.nodes
  insertions : ∀ x, x ∈ c.insertions ↔ Inserts edits x ∧ ¬Removes edits x
  removals_sound : ∀ x ∈ c.removals, Removes edits x
  removals_complete : ∀ x, Removes edits x → x ∈ c.removals ∨ Inserts edits x

namespace WellFormed

variable (wf : WellFormed history)
include wf

theorem containsId_ofEdit {edit : Edit} (mem : edit ∈ history) (ha : a ∈ history)
    (hx : x ∈ listInsertions a.changes) : (Composition.ofEdit edit).containsId x.id ↔ a = edit := by
  obtain ⟨view, hview, eq, -⟩ := wf.authored edit mem
  have version : edit.seen = getVersion view := congrArg Edit.seen eq
  have seen : covers edit.seen x.id ↔ a.id ∈ edit.seen := by
    rw [version, wf.covers_iff hview ha hx]
    exact ⟨fun h => mem_getVersion.2 ⟨a, h, rfl⟩, wf.mem_log hview ha⟩
  have last : covers [edit.id] x.id ↔ edit.id.site = x.id.site ∧
      x.id.counter ≤ edit.id.counter := by
    simp [covers]
  have := wf.seen_of_covers ha mem hx
  have := wf.spent a ha x hx
  have := wf.unseen edit mem
  simp only [Composition.containsId, Composition.ofEdit, Composition.cancelPairs, List.any_cons,
    List.any_nil]
  clear eq version
  grind

theorem represents (composed : c.IsOf edits) (sub : ∀ a ∈ edits, a ∈ history) :
    c.Represents history edits := by
  induction composed with
  | empty => constructor <;> simp [Composition.containsId, Inserts, Removes]
  | @edit edit =>
    refine ⟨fun a ha x hx => by simpa using wf.containsId_ofEdit (sub edit (by simp)) ha hx,
      ?_, ?_, ?_, ?_⟩ <;>
      simp [Composition.ofEdit, Composition.cancelPairs, Inserts, Removes] <;>
      grind [mem_listInsertions]
  | @append c d first second _ _ disjoint ih₁ ih₂ =>
    obtain ⟨sub₁, sub₂⟩ := List.forall_mem_append.1 sub
    obtain ⟨ids₁, nodes₁, insertions₁, sound₁, complete₁⟩ := ih₁ sub₁
    obtain ⟨ids₂, nodes₂, insertions₂, sound₂, complete₂⟩ := ih₂ sub₂
    have once (x) : Inserts first x → ¬Inserts second x := fun ⟨a, ha, hx⟩ again =>
      disjoint a ha ((wf.inserts_iff sub₂ (sub₁ a ha) hx).1 again)
    have inserts (x) : Inserts (first ++ second) x ↔ Inserts first x ∨ Inserts second x := by
      grind [Inserts]
    have removes (x) : Removes (first ++ second) x ↔ Removes first x ∨ Removes second x := by
      grind [Removes]
    have ids (id) : (c.append d).containsId id = (c.containsId id || d.containsId id) :=
      List.any_append
    refine ⟨fun a ha x hx => by simp [ids, ids₁ a ha x hx, ids₂ a ha x hx], ?_, ?_, ?_, ?_⟩ <;>
      simp only [Composition.append, Composition.cancelPairs, inserts, removes] <;> grind

/-- The changes of a composition commute, so nodes may be merged in any order or in parallel. -/
theorem apply_composition (composed : c.IsOf edits) (hlog : IsLog history log)
    (hboth : IsLog history both) (union : ∀ a, a ∈ both ↔ a ∈ log ∨ a ∈ edits)
    (reordered : changes.Perm (c.listChanges (replayLog log) (getVersion log))) :
    applyChanges (replayLog log) changes = replayLog both := by
  have sub (a) (ha : a ∈ edits) := hboth.subset a ((union a).2 (.inr ha))
  obtain ⟨ids, nodes, insertions, sound, complete⟩ := wf.represents composed sub
  refine ((sorted_replayLog _).applyChanges _).ext (sorted_replayLog _) fun x => ?_
  rw [mem_applyChanges_of_perm (sorted_replayLog _) reordered (by grind)]
  have inserts : Inserts both x ↔ Inserts log x ∨ Inserts edits x := by
    simp only [Inserts, union, or_and_right, exists_or]
  have removes : Removes both x ↔ Removes log x ∨ Removes edits x := by
    simp only [Removes, union, or_and_right, exists_or]
  have known : Inserts both x → (covers (getVersion log) x.id ↔ Inserts log x) ∧
      (c.containsId x.id ↔ Inserts edits x) := by
    rintro ⟨a, ha, hx⟩
    have ha := hboth.subset a ha
    rw [wf.inserts_iff sub ha hx, wf.inserts_iff hlog.subset ha hx]
    exact ⟨wf.covers_iff hlog ha hx, ids a ha x hx⟩
  have := wf.inserts_of_removes (x := x) hlog
  simp only [List.mem_append, List.mem_filter, wf.mem_replayLog_iff hlog,
    wf.mem_replayLog_iff hboth]
  clear ids reordered
  grind

/-- The edits of two branches of one log do not insert and remove the same entry. -/
theorem independent_branches (left : IsLog history (base ++ edits))
    (right : IsLog history (base ++ concurrent)) (disjoint : ∀ a ∈ edits, a ∉ concurrent) :
    AllIndependent (listChanges edits) (listChanges concurrent) := by
  intro c hc d hd
  obtain ⟨a, ha, hc⟩ := mem_listChanges.1 hc
  obtain ⟨b, hb, hd⟩ := mem_listChanges.1 hd
  have inLeft := List.mem_append_right base ha
  have inRight := List.mem_append_right base hb
  have := left.nodup
  have := right.nodup
  refine wf.independent (left.subset a inLeft) (right.subset b inRight)
    ⟨by grind, fun seen => ?_, fun seen => ?_⟩ c hc d hd
  · have := wf.mem_log right (left.subset a inLeft) (right.seen_subset inRight _ seen)
    grind [List.nodup_append]
  · have := wf.mem_log left (right.subset b inRight) (left.seen_subset inLeft _ seen)
    grind [List.nodup_append]

/-- A receiver that holds none of the edits applies the composition as it is. -/
theorem listChanges_of_disjoint (composed : c.IsOf edits) (sub : ∀ a ∈ edits, a ∈ history)
    (h : IsLog history log) (disjoint : ∀ a ∈ edits, a ∉ log) :
    c.listChanges (replayLog log) (getVersion log) =
      createChanges default c.removals c.insertions := by
  have represents := wf.represents composed sub
  rw [Composition.listChanges, List.filter_eq_nil_iff.2, List.filter_eq_self.2, List.nil_append]
  · intro x hx
    obtain ⟨a, ha, hx⟩ := ((represents.insertions x).1 hx).1
    simpa using mt (wf.covers_iff h (sub a ha) hx).1 (disjoint a ha)
  · intro x hx
    obtain ⟨a, ha, hx⟩ := ((wf.mem_replayLog_iff h).1 hx).1
    have := represents.ids a (h.subset a ha) x hx
    grind

end WellFormed

/-- Each of `changes` has the effect of one of `sources`. -/
def IsDrawnFrom (changes sources : List Change) : Prop :=
  ∀ c ∈ changes, ∃ d ∈ sources, d.isInsert = c.isInsert ∧ d.entry = c.entry

theorem AllIndependent.of_drawnFrom {sources others : List Change}
    (h : AllIndependent sources others) (drawn : IsDrawnFrom changes sources) :
    AllIndependent changes others := by
  intro c hc other mem
  obtain ⟨d, hd, _⟩ := drawn c hc
  have := h d hd other mem
  grind [Independent]

/-- On the state where its edits start, or after concurrent ones, a composition is one fixed list
of changes, all taken from its edits. -/
theorem WellFormed.composed_branch (wf : WellFormed history) (composed : c.IsOf edits)
    (left : IsLog history (base ++ edits)) :
    ∃ changes, IsDrawnFrom changes (listChanges edits) ∧ ∀ concurrent,
      IsLog history (base ++ concurrent) → (∀ a ∈ edits, a ∉ concurrent) →
        c.listChanges (replayLog (base ++ concurrent)) (getVersion (base ++ concurrent)) =
          changes := by
  have sub (a) (ha : a ∈ edits) := left.subset a (List.mem_append_right base ha)
  have represents := wf.represents composed sub
  refine ⟨_, fun change mem => ?_, fun concurrent right disjoint =>
    wf.listChanges_of_disjoint composed sub right
      (by have := left.nodup; grind [List.nodup_append])⟩
  simp only [createChanges, List.mem_append, List.mem_map] at mem
  rcases mem with ⟨x, hx, rfl⟩ | ⟨x, hx, rfl⟩
  · obtain ⟨a, ha, hx⟩ := represents.removals_sound x hx
    obtain ⟨d, hd, same⟩ := mem_listRemovals.1 hx
    exact ⟨d, mem_listChanges.2 ⟨a, ha, hd⟩, same⟩
  · obtain ⟨a, ha, hx⟩ := ((represents.insertions x).1 hx).1
    obtain ⟨d, hd, same⟩ := mem_listInsertions.1 hx
    exact ⟨d, mem_listChanges.2 ⟨a, ha, hd⟩, same⟩

end Keel
