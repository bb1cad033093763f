import Keel.IndexedIntegrator

/-!
# Families, parts and the entries that they inherit

Mirrors `keel.core.state.PartKeys` and `KeyRange`, and `keel.core.tree.Parts`. A
split inserts a boundary and moves nothing. The part that starts there inherits each placement and
marker whose author saw the part's start inside the node that the entry names.
-/

namespace Keel

def listKind (s : List Entry) (kind : EntryKind) : List Entry := s.filter (·.kind = kind)

def listNodes (s : List Entry) : List Id := (listKind s .initial).map (·.node)

def listBoundaries (s : List Entry) : List Entry := s.filter (·.kind.isBoundary)

/-- The member of `family` whose range holds `key`: that of the last boundary before it. -/
def findOwner (boundaries : List Entry) (family : Id) (key : Key) : Id :=
  match (boundaries.filter fun b => b.node = family ∧ b.key < key).getLast? with
  | some boundary => boundary.reference
  | none => family

/-- What a part appends to the key of its family: its boundary, in brackets. -/
def Entry.anchor (boundary : Entry) : Key :=
  (if boundary.kind = .childBoundary then -3 else -2) :: (boundary.key ++ [-4, 2])

/-- Every anchor in the key is closed, after `depth` that are open at its start. -/
def isBalanced (depth : Nat) : Key → Bool
  | [] => depth = 0
  | digit :: rest =>
    if digit ≤ -4 then depth > 0 && isBalanced (depth - 1) rest
    else isBalanced (if digit ≤ -2 then depth + 1 else depth) rest

/-- The boundary at which `part` starts. Its copies differ only in their ids. -/
def findStart (boundaries : List Entry) (part : Id) : Option Entry :=
  boundaries.find? (·.reference = part)

def Entry.getEnd (e : Entry) (kind : EntryKind) : Key :=
  if kind = .childBoundary then e.childEnd else e.textEnd

/-- `start` lies after the start of the node that holds `e`, and before the end of its extent. -/
def isInExtent (boundaries : List Entry) (e start : Entry) : Bool :=
  (e.node = start.node || boundaries.any fun b =>
    b.reference = e.node ∧ b.node = start.node ∧ b.kind = start.kind ∧ b.key < start.key) &&
  (e.getEnd start.kind = [] || start.key < e.getEnd start.kind)

/-- A family's first node can itself be a part of the other kind, up to `depth` times. -/
def findNestedSuffix (boundaries : List Entry) (e : Entry) (depth : Nat) (node : Id) : Option Key :=
  if e.node = node then some [] else
  match depth, findStart boundaries node with
  | depth + 1, some start =>
    if isInExtent boundaries e start then some start.anchor
    else if e.node = start.node then none
    else (findNestedSuffix boundaries e depth start.node).map (· ++ start.anchor)
  | _, _ => none

/-- What `node` appends to the key of `e`, or `none` if `e` does not apply to it. -/
def findSuffix (boundaries : List Entry) (e : Entry) (node : Id) : Option Key :=
  findNestedSuffix boundaries e boundaries.length node

/-- In the state `s`, `node` is the node of `e`, or a part of what its author saw there. -/
def Entry.AppliesTo (e : Entry) (s : State) (node : Id) : Prop :=
  ∃ suffix, findSuffix (listBoundaries s) e node = some suffix

instance (e : Entry) (s node) : Decidable (e.AppliesTo s node) :=
  decidable_of_iff _ Option.isSome_iff_exists

def Entry.adapt (e : Entry) (node : Id) (suffix : Key) : Entry :=
  { e with node, key := e.key ++ suffix }

/-- A weak marker deletes only its own node, and a keep marker keeps only that. -/
def isInheritable (e : Entry) : Bool :=
  e.kind.isRanged && e.kind ≠ .initial && e.kind ≠ .keep && !(e.kind = .delete && e.isWeak)

/-- For an initial placement, the first node of the family that its node was split from. -/
def Entry.splitFamily (initial : Entry) : Id :=
  if initial.reference = initial.node then initial.textFamily else initial.reference

def listUndoneParts (s : State) : List Id :=
  let boundaries := listBoundaries s
  ((listKind s .initial).filter fun e =>
    e.splitFamily ≠ e.node ∧ findStart boundaries e.node = none).map (·.node)

/-- Deletes a part without a boundary wherever its own placements put it. -/
def createUndoneMarker (s : State) (part : Id) : Entry :=
  { node := part, kind := .delete, id := part
    context := (s.filter fun e => e.node = part ∧ e.kind.isRanged).map (·.id) }

/-- The placements and markers that apply to each node: its own and the inherited ones. -/
def listEffective (s : State) : State :=
  let boundaries := listBoundaries s
  let inheritable := s.filter isInheritable
  let inherited := (boundaries.map (·.reference)).eraseDups.flatMap fun part =>
    inheritable.filterMap fun e => (findSuffix boundaries e part).map (e.adapt part)
  applyChanges (s.filter (·.kind.isRanged))
    (createChanges default [] (inherited ++ (listUndoneParts s).map (createUndoneMarker s)))

variable {s boundaries : List Entry} {e x start : Entry} {n : Id} {suffix : Key}

@[simp] theorem mem_listKind {kind} : e ∈ listKind s kind ↔ e ∈ s ∧ e.kind = kind := by
  simp [listKind]

theorem mem_listNodes : n ∈ listNodes s ↔ ∃ e ∈ s, e.kind = .initial ∧ e.node = n := by
  simp [listNodes, and_assoc]

theorem findOwner_cases (boundaries : List Entry) (family : Id) (key : Key) :
    findOwner boundaries family key = family ∨
      ∃ b ∈ boundaries, b.node = family ∧ findOwner boundaries family key = b.reference := by
  unfold findOwner
  split
  · have := List.mem_of_getLast? ‹_›; grind
  · exact .inl rfl

@[simp] theorem findSuffix_self : findSuffix boundaries e e.node = some [] := by
  unfold findSuffix findNestedSuffix; simp

@[simp] theorem Entry.adapt_self : e.adapt e.node [] = e := by simp [Entry.adapt]

theorem findSuffix_cases (h : findSuffix boundaries e n = some suffix) :
    e.node = n ∧ suffix = [] ∨ ∃ b ∈ boundaries, b.reference = n := by
  unfold findSuffix findNestedSuffix findStart at h
  grind

theorem Sorted.listEffective (hs : Sorted s) : Sorted (listEffective s) :=
  Sorted.applyChanges (hs.filter _) _

theorem mem_listEffective (hs : Sorted s) : x ∈ listEffective s ↔
    (x ∈ s ∧ x.kind.isRanged) ∨ (∃ part ∈ listUndoneParts s, x = createUndoneMarker s part) ∨
      ∃ e ∈ s, isInheritable e ∧ ∃ node suffix,
        findSuffix (listBoundaries s) e node = some suffix ∧ x = e.adapt node suffix := by
  rw [listEffective, mem_applyChanges_createChanges (hs.filter _)]
  simp only [List.mem_append, List.mem_flatMap, List.mem_eraseDups, List.mem_map,
    List.mem_filterMap, List.mem_filter, Option.map_eq_some_iff]
  constructor
  · rintro ((⟨node, -, e, ⟨mem, inheritable⟩, suffix, found, rfl⟩ | ⟨part, mem, rfl⟩) | own)
    · exact .inr (.inr ⟨e, mem, inheritable, node, suffix, found, rfl⟩)
    · exact .inr (.inl ⟨part, mem, rfl⟩)
    · exact .inl own.1
  · rintro (own | ⟨part, mem, rfl⟩ | ⟨e, mem, inheritable, node, suffix, found, rfl⟩)
    · exact .inr ⟨own, by simp⟩
    · exact .inl (.inr ⟨part, mem, rfl⟩)
    · rcases findSuffix_cases found with ⟨rfl, rfl⟩ | isPart
      · exact .inr (by simp_all [isInheritable])
      · exact .inl (.inl ⟨node, isPart, e, ⟨mem, inheritable⟩, suffix, found, rfl⟩)

theorem isRanged_of_mem_listEffective (hs : Sorted s) (mem : x ∈ listEffective s) :
    x.kind.isRanged := by
  rcases (mem_listEffective hs).1 mem with own | ⟨_, -, rfl⟩ | ⟨e, -, inheritable, _, _, -, rfl⟩
  · exact own.2
  · rfl
  · grind [isInheritable, Entry.adapt]

/-- An effective entry has its source in the state, unless it marks an undone part. -/
theorem source_of_mem_listEffective (hs : Sorted s) (mem : x ∈ listEffective s) :
    (x.kind = .delete ∧ x.node ∈ listUndoneParts s) ∨ ∃ e ∈ s, ∃ suffix,
      findSuffix (listBoundaries s) e x.node = some suffix ∧ x = e.adapt x.node suffix := by
  rcases (mem_listEffective hs).1 mem with own | ⟨_, undone, rfl⟩ | ⟨e, held, -, _, _, found, rfl⟩
  · exact .inr ⟨x, own.1, [], by simp⟩
  · exact .inl ⟨rfl, undone⟩
  · exact .inr ⟨e, held, _, found, rfl⟩

theorem adapt_mem_listEffective (hs : Sorted s) (mem : e ∈ s) (inheritable : isInheritable e)
    (found : findSuffix (listBoundaries s) e n = some suffix) :
    e.adapt n suffix ∈ listEffective s :=
  (mem_listEffective hs).2 (.inr (.inr ⟨e, mem, inheritable, n, suffix, found, rfl⟩))

/-- Every placement but the initial one is inherited, and so is every skip or undo marker. -/
theorem inherited_mem_listEffective (hs : Sorted s) (ranged : x.kind.isRanged)
    (kind : x.kind ≠ .initial ∧ x.kind ≠ .keep ∧ x.kind ≠ .delete) :
    x ∈ listEffective s ↔ ∃ e ∈ s, ∃ suffix,
      findSuffix (listBoundaries s) e x.node = some suffix ∧ x = e.adapt x.node suffix := by
  refine ⟨fun mem => (source_of_mem_listEffective hs mem).resolve_left (kind.2.2 ·.1), ?_⟩
  rintro ⟨e, mem, suffix, found, eq⟩
  have same : e.kind = x.kind := (congrArg Entry.kind eq).symm
  rw [eq]
  exact adapt_mem_listEffective hs mem (by simp [isInheritable, same, ranged, kind]) found

theorem initial_mem_listEffective (hs : Sorted s) (kind : x.kind = .initial) :
    x ∈ listEffective s ↔ x ∈ s := by
  rw [mem_listEffective hs]
  refine ⟨?_, fun mem => .inl ⟨mem, kind ▸ rfl⟩⟩
  rintro (own | ⟨_, _, rfl⟩ | ⟨e, -, inheritable, _, _, -, rfl⟩)
  · exact own.1
  · cases kind
  · simp [isInheritable, show e.kind = .initial from kind] at inheritable

end Keel
