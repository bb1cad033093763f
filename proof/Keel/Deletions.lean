import Keel.TreeResolver

/-!
# Live, retained and deleted nodes

Mirrors `keel.core.tree.Deletion`, `Deletions` and the result of `LivenessResolver`. The markers of
a node judge that node together. A descendant is deleted only if one of them alone observed the
whole path to it. `entries` is always the list of effective entries.
-/

namespace Keel

def deletionCovers (markers : List Entry) (id : Id) : Bool := markers.any (·.coversId id)

/-- The author of `target` had seen the entry `id`. -/
def Entry.supersedes (target : Entry) (id : Id) : Bool :=
  if id.site = target.id.site then id.counter < target.id.counter && id ∉ target.unseen
  else covers target.context id

/-- A keep marker with a condition applies only to a join whose author had seen that id. The
deletion of an empty node names that node, and a join does not. -/
def Entry.overrides (keep marker : Entry) : Bool :=
  !marker.coversId keep.id &&
    keep.family.all fun id => marker.coversId id && marker.node ∉ marker.descendants

/-- The delete markers among the entries of one node that none of its movers had seen. A weak one
must also be overridden by no keep marker. -/
def listMarkers (entries : List Entry) : List Entry :=
  (listKind entries .delete).filter fun marker =>
    (marker.id = marker.node || !(listKind entries .target).any (·.supersedes marker.id)) &&
      (!marker.isWeak || (listKind entries .keep).all (!·.overrides marker))

/-- The deleters saw all moves among the entries of one node, and saw it under `placement`. -/
def isObserved (entries markers : List Entry) (placement : Option Entry) : Bool :=
  let seenSkips := (listKind entries .skip).filter (deletionCovers markers ·.id)
  entries.all (fun e => e.kind = .target ∨ e.kind = .origin → deletionCovers markers e.id) &&
    (listCandidates entries seenSkips).head? = placement

/-- A deleter who missed an undo of the node may have seen it elsewhere, so has to name it: as the
node that it was split from, if the deleter also missed the split. -/
def areUndosObserved (entries : List Entry) (marker : Entry) : Bool :=
  (listKind entries .undo).all fun undo => marker.coversId undo.id ||
    (listKind entries .initial).any fun initial =>
      (if initial.splitFamily ≠ initial.node ∧ !marker.coversId undo.reference
        then initial.splitFamily else undo.reference) ∈ marker.descendants

def selectNode (entries : List Entry) (node : Id) : List Entry := entries.filter (·.node = node)

def observesDescendant (entries : List Entry) (forest : Forest) (marker : Entry) (node : Id) :
    Bool :=
  let own := selectNode entries node
  isObserved own [marker] (forest.findPlacement node) && areUndosObserved own marker

/-- The deletion of `ancestor` is in effect, and one of its markers observed `path` below it. -/
def isReached (entries : List Entry) (forest : Forest) (path : List Id) (ancestor : Id) : Bool :=
  let own := selectNode entries ancestor
  let markers := listMarkers own
  markers.any (fun marker =>
      (path.takeWhile (· ≠ ancestor)).all (observesDescendant entries forest marker)) &&
    isObserved own markers (forest.findPlacement ancestor)

def listLiveNodes (s : State) : List Id :=
  let entries := listEffective s
  let forest := resolveForest s
  (listNodes s).filter fun node =>
    let path := forest.listPath node
    !path.any (isReached entries forest path)

/-- The manual: the live nodes and their ancestors, which are retained unless they are live. All
other nodes are in the memory area. -/
def resolveVisibleTree (s : State) : Tree :=
  let tree := resolveTree s
  let paths := (listLiveNodes s).flatMap tree.listPath
  let nodes := tree.nodes.filter (· ∈ paths)
  { tree with nodes, parents := restrictParents tree.parents nodes }

/-- `marker` alone observed each node on the path from a node up to `ancestor`, exclusive. -/
inductive IsObservedPath (s : State) (marker : Entry) (ancestor : Id) : Id → Prop
  | ancestor : IsObservedPath s marker ancestor ancestor
  | child {node parent} : IsObservedPath s marker ancestor parent → node ≠ ancestor →
      (resolveTree s).parents node = some parent →
      observesDescendant (listEffective s) (resolveForest s) marker node →
      IsObservedPath s marker ancestor node

variable {s : State} {root n ancestor : Id} {marker : Entry}

@[simp] theorem mem_selectNode {e : Entry} : e ∈ selectNode s n ↔ e ∈ s ∧ e.node = n := by
  simp [selectNode]

theorem IsObservedPath.within (h : IsObservedPath s marker ancestor n) :
    Within (resolveTree s).parents n ancestor := by
  induction h with
  | ancestor => exact .self
  | child _ _ hp _ ih => exact .step hp ih

theorem isObservedPath_iff (valid : (resolveTree s).IsValid root)
    (h : Within (resolveTree s).parents n ancestor) : IsObservedPath s marker ancestor n ↔
      (((resolveForest s).listPath n).takeWhile (· ≠ ancestor)).all
        (observesDescendant (listEffective s) (resolveForest s) marker) := by
  have top (n) : ((resolveForest s).listPath n).takeWhile (· ≠ n) = [] := by
    rw [Forest.listPath, listPath]; simp
  induction h with
  | self => exact iff_of_true .ancestor (by rw [top]; rfl)
  | @step n parent ancestor hp _ ih =>
    by_cases same : n = ancestor
    · exact same ▸ iff_of_true .ancestor (by rw [top]; rfl)
    obtain ⟨e, he, -⟩ := Option.bind_eq_some_iff.1 hp
    have path : (resolveForest s).listPath n = n :: (resolveForest s).listPath parent :=
      listPath_acyclic (valid.acyclic n) (List.mem_map.2 ⟨e, Forest.findPlacement_some he⟩) hp
    rw [path, List.takeWhile_cons_of_pos (by simpa using same), List.all_cons, Bool.and_eq_true]
    refine .trans ?_ (and_congr_right' ih)
    refine ⟨fun h => ?_, fun ⟨observed, rest⟩ => rest.child same hp observed⟩
    cases h with
    | ancestor => exact (same rfl).elim
    | child rest _ hq observed => exact ⟨observed, Option.some.inj (hq.symm.trans hp) ▸ rest⟩

theorem not_mem_listLiveNodes (valid : (resolveTree s).IsValid root) (isNode : n ∈ listNodes s) :
    n ∉ listLiveNodes s ↔ ∃ ancestor,
      let own := selectNode (listEffective s) ancestor
      isObserved own (listMarkers own) ((resolveForest s).findPlacement ancestor) ∧
        ∃ marker ∈ listMarkers own, IsObservedPath s marker ancestor n := by
  simp only [listLiveNodes, List.mem_filter, isNode, true_and, Bool.not_eq_true', Bool.not_eq_false,
    List.any_eq_true, Forest.mem_listPath, isReached, Bool.and_eq_true]
  refine exists_congr fun ancestor => ⟨?_, ?_⟩
  · exact fun ⟨within, ⟨marker, mem, path⟩, observed⟩ =>
      ⟨observed, marker, mem, (isObservedPath_iff valid within).2 path⟩
  · exact fun ⟨observed, marker, mem, path⟩ =>
      ⟨path.within, ⟨marker, mem, (isObservedPath_iff valid path.within).1 path⟩, observed⟩

theorem mem_resolveVisibleTree (valid : (resolveTree s).IsValid root) :
    n ∈ (resolveVisibleTree s).nodes ↔
      ∃ live ∈ listLiveNodes s, Within (resolveTree s).parents live n := by
  simp only [resolveVisibleTree, List.mem_filter, List.mem_flatMap, valid.mem_listPath,
    decide_eq_true_eq, and_iff_right_iff_imp]
  exact fun ⟨live, mem, h⟩ => (valid.mem_of_within h).1 (List.mem_filter.1 mem).1

theorem isValid_resolveVisibleTree (valid : (resolveTree s).IsValid root) :
    (resolveVisibleTree s).IsValid root := by
  have parents (n) : (resolveVisibleTree s).parents n =
    if n ∈ (resolveVisibleTree s).nodes then (resolveTree s).parents n else none := rfl
  have sub (n p) (h : (resolveVisibleTree s).parents n = some p) :
    n ∈ (resolveVisibleTree s).nodes ∧ (resolveTree s).parents n = some p := by grind
  refine ⟨valid.nodup.filter _, fun n p hp => ⟨(sub n p hp).1, ?_⟩, fun n ⟨p, hp, loop⟩ => ?_,
    fun n mem orphan => valid.rooted n (List.mem_filter.1 mem).1 (by grind)⟩
  · obtain ⟨live, mem, h⟩ := (mem_resolveVisibleTree valid).1 (sub n p hp).1
    exact (mem_resolveVisibleTree valid).2 ⟨live, mem, h.snoc (sub n p hp).2⟩
  · exact valid.acyclic n ⟨p, (sub n p hp).2, loop.mono fun k q h => (sub k q h).2⟩

end Keel
