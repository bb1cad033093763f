import Keel.CycleResolver
import Keel.Parts
import Keel.Tree

/-!
# From the state to the tree

Mirrors `keel.core.tree.Candidates` and the result of `TreeResolver`. The tree has every node: those
of the manual and those of the memory area.
-/

namespace Keel

/-- The placements that none of `skips` retires. An initial placement is always a candidate. -/
def listCandidates (entries skips : List Entry) : List Entry :=
  entries.filter fun e => e.kind.isPlacement &&
    (e.kind = .initial || !skips.any fun skip => skip.node = e.node ∧ skip.reference = e.id)

/-- Every node on its first candidate. -/
def createForest (s : State) : Forest :=
  let boundaries := listKind s .childBoundary
  let entries := listEffective s
  ⟨listCandidates entries (listKind entries .skip),
    fun e => e.family.map (findOwner boundaries · e.key)⟩

def resolveForest (s : State) : Forest := (createForest s).resolve

def resolveTree (s : State) : Tree :=
  let forest := resolveForest s
  ⟨listNodes s, forest.parents, fun node => ((forest.findPlacement node).map (·.key)).getD []⟩

/-- The nodes that an entry names have their initial placements among `known`. Only the root has no
family. A part's initial placement is that of its family, with the anchor of its boundary. -/
abbrev Entry.IsClosed (e : Entry) (root : Id) (known : List Entry) : Prop :=
  (e.kind.isPlacement → (e.kind = .initial → e.id = e.node) ∧
    (∀ family ∈ e.family, family ∈ listNodes known) ∧
    (e.family = none → e.kind = .initial ∧ e.node = root)) ∧
  (e.kind.isBoundary → isBalanced 0 e.key ∧
    ∃ head ∈ listKind known .initial, head.node = e.node ∧
    ∃ part ∈ listKind known .initial, part.node = e.reference ∧
      part.family = head.family ∧ part.key = head.key ++ e.anchor ∧ part.splitFamily = e.node) ∧
  (e.kind.isRanged → e.kind ≠ .initial → e.node ∈ listNodes known)

/-- The depth of each node under the families of the initial placements. -/
def IsLevel (level : Id → Nat) (entries : List Entry) : Prop :=
  ∀ e ∈ entries, e.kind = .initial → level e.node = e.family.elim 0 (level · + 1)

/-- The invariant that every history establishes (`Keel.ValidTree`). -/
structure Structured (root : Id) (entries : List Entry) : Prop where
  closed : ∀ e ∈ entries, e.IsClosed root entries
  leveled : ∃ level, IsLevel level entries

variable {s entries skips : List Entry} {e : Entry} {n root : Id}

theorem mem_listCandidates : e ∈ listCandidates entries skips ↔ e ∈ entries ∧ e.kind.isPlacement ∧
    (e.kind = .initial ∨ ∀ skip ∈ skips, skip.node = e.node → skip.reference ≠ e.id) := by
  simp [listCandidates]

theorem findPlacement_createForest (hs : Sorted s) : (createForest s).findPlacement n = some e ↔
    e ∈ (createForest s).candidates ∧ e.node = n ∧
      ∀ x ∈ (createForest s).candidates, x.node = n → ¬x < e := by
  have sorted : Sorted (createForest s).candidates := hs.listEffective.filter _
  simp only [Forest.findPlacement, sorted.find?_eq_some, decide_eq_true_eq]

theorem mem_createForest (h : e ∈ (resolveForest s).candidates) : e ∈ (createForest s).candidates :=
  (Forest.resolves_resolve _).properties.2.2.1 e h

theorem findOwner_resolveForest : (resolveForest s).findOwner e =
    e.family.map (findOwner (listKind s .childBoundary) · e.key) :=
  congrFun (Forest.resolves_resolve _).properties.2.1 e

theorem parents_resolveTree (h : (resolveForest s).findPlacement n = some e) :
    (resolveTree s).parents n = e.family.map (findOwner (listKind s .childBoundary) · e.key) := by
  simp [resolveTree, Forest.parents, h, findOwner_resolveForest]

namespace Structured

variable (h : Structured root s) (hs : Sorted s)
include h hs

theorem candidate_closed (mem : e ∈ (createForest s).candidates) :
    e.node ∈ listNodes s ∧ (∀ family ∈ e.family, family ∈ listNodes s) ∧
      (e.family = none → e.node = root) := by
  obtain ⟨effective, kind, -⟩ := mem_listCandidates.1 mem
  by_cases initial : e.kind = .initial
  · have mem := (initial_mem_listEffective hs initial).1 effective
    have closed := ((h.closed e mem).1 kind).2
    exact ⟨mem_listNodes.2 ⟨e, mem, initial, rfl⟩, closed.1, fun none => (closed.2 none).2⟩
  rcases source_of_mem_listEffective hs effective with undone | ⟨source, held, _, found, eq⟩
  · simp [undone.1, EntryKind.isPlacement] at kind
  generalize e.node = node at *
  subst eq
  obtain ⟨-, families, rooted⟩ := (h.closed source held).1 kind
  refine ⟨?_, families, fun none => (initial (rooted none).1).elim⟩
  rcases findSuffix_cases found with ⟨rfl, -⟩ | ⟨b, hb, rfl⟩
  · exact (h.closed source held).2.2
      (by simp [EntryKind.isRanged, show source.kind.isPlacement from kind]) initial
  · obtain ⟨hb, kind⟩ := List.mem_filter.1 hb
    obtain ⟨-, _, -, -, part, mem, node, -⟩ := (h.closed b hb).2.1 kind
    exact List.mem_map.2 ⟨part, mem, node⟩

omit h in
theorem has_placement (isNode : n ∈ listNodes s) :
    ∃ e, (resolveForest s).findPlacement n = some e := by
  obtain ⟨initial, mem, kind, rfl⟩ := mem_listNodes.1 isNode
  have kept := (Forest.resolves_resolve (createForest s)).properties.2.2.2 initial
    (mem_listCandidates.2 ⟨(initial_mem_listEffective hs kind).2 mem, kind ▸ rfl, .inl kind⟩) kind
  exact Option.isSome_iff_exists.1 (List.find?_isSome.2 ⟨initial, kept, by simp⟩)

theorem isValid (nodup : (listNodes s).Nodup) : (resolveTree s).IsValid root := by
  obtain ⟨level, leveled⟩ := h.leveled
  have closed {e} (mem : e ∈ (resolveForest s).candidates) :=
    h.candidate_closed hs (mem_createForest mem)
  have owner {e p} (he : e ∈ (resolveForest s).candidates)
      (hp : (resolveForest s).findOwner e = some p) :
      p ∈ listNodes s ∧ ∃ family, e.family = some family ∧ level p = level family := by
    rw [findOwner_resolveForest] at hp
    obtain ⟨family, named, rfl⟩ := Option.map_eq_some_iff.1 hp
    rcases findOwner_cases (listKind s .childBoundary) family e.key with eq | ⟨b, hb, rfl, eq⟩
    · rw [eq]; exact ⟨(closed he).2.1 family named, family, named, rfl⟩
    · obtain ⟨hb, kind⟩ := mem_listKind.1 hb
      obtain ⟨-, head, isHead, _, part, isPart, node, _, -⟩ := (h.closed b hb).2.1 (kind ▸ rfl)
      have := leveled head (mem_listKind.1 isHead).1 (mem_listKind.1 isHead).2
      have := leveled part (mem_listKind.1 isPart).1 (mem_listKind.1 isPart).2
      rw [eq]; exact ⟨List.mem_map.2 ⟨part, isPart, node⟩, _, named, by grind⟩
  refine ⟨nodup, fun n p hp => ?_, ?_, fun n isNode orphan => ?_⟩
  · obtain ⟨e, current, owned⟩ := Option.bind_eq_some_iff.1 hp
    obtain ⟨he, rfl⟩ := Forest.findPlacement_some current
    exact ⟨(closed he).1, (owner he owned).1⟩
  · refine Forest.acyclic_of_no_loser level (Forest.resolves_resolve _).properties.1
      fun e he kind p hp => ?_
    obtain ⟨-, family, named, eq⟩ := owner he hp
    have mem := (initial_mem_listEffective hs kind).1 (mem_listCandidates.1 (mem_createForest he)).1
    simp [leveled e mem kind, named, eq]
  · obtain ⟨e, current⟩ := has_placement hs isNode
    obtain ⟨he, rfl⟩ := Forest.findPlacement_some current
    exact (closed he).2.2 (by simpa [parents_resolveTree current] using orphan)

end Structured

end Keel
