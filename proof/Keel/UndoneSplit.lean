import Keel.Composition
import Keel.CycleLocality
import Keel.Deletions
import Keel.ValidTree

/-!
# A split and its undo are invisible

Of all that shapes the tree, the two leave only the initial placement of a part without a boundary.
Nothing inherits from that part and nothing is placed under it, and it is deleted.
-/

namespace Keel

/-- The kinds that the tree is a function of. -/
def EntryKind.isStructural (kind : EntryKind) : Bool :=
  kind.isRanged || kind.isBoundary

/-- The net effect on the tree's entries is to create one part, with the placement `initial`. -/
abbrev Composition.IsUndoneSplit (c : Composition) (initial : Entry) : Prop :=
  initial.kind = .initial ∧ initial.splitFamily ≠ initial.node ∧ initial ∈ c.insertions ∧
    (∀ e ∈ c.insertions, e.kind.isStructural → e = initial) ∧ ∀ e ∈ c.removals, ¬e.kind.isStructural

/-- For the tree, the state `t` is `s` with one more part, which has no boundary. -/
structure HasUndonePart (root : Id) (s t : State) (initial : Entry) : Prop where
  sorted : Sorted s ∧ Sorted t
  valid : (resolveTree s).IsValid root ∧ (resolveTree t).IsValid root
  structured : Structured root s ∧ Structured root t
  kind : initial.kind = .initial
  isPart : initial.splitFamily ≠ initial.node
  fresh : initial.node ∉ listNodes s
  entries : ∀ e : Entry, e.kind.isStructural → (e ∈ t ↔ e ∈ s ∨ e = initial)

variable {root node : Id} {s t : State} {initial e : Entry}

namespace HasUndonePart

variable (h : HasUndonePart root s t initial)
include h

theorem filter_eq {test : Entry → Bool} (structural : ∀ e, test e → e.kind.isStructural)
    (excluded : test initial = false) : t.filter test = s.filter test :=
  Sorted.ext (h.sorted.2.filter _) (h.sorted.1.filter _) fun e => by
    have := h.entries e; grind

theorem boundaries_eq : listBoundaries t = listBoundaries s :=
  h.filter_eq (by simp +contextual [EntryKind.isStructural]) (h.kind ▸ rfl)

theorem reference_ne (mem : e ∈ listBoundaries s) : e.reference ≠ initial.node := fun eq => by
  obtain ⟨held, kind⟩ := List.mem_filter.1 mem
  obtain ⟨-, _, -, -, part, isPart, node, -⟩ := (h.structured.1.closed e held).2.1 kind
  exact h.fresh (List.mem_map.2 ⟨part, isPart, node.trans eq⟩)

theorem node_ne (mem : e ∈ s) (ranged : e.kind.isRanged) : e.node ≠ initial.node := fun eq =>
  h.fresh <| eq ▸ if kind : e.kind = .initial then mem_listNodes.2 ⟨e, mem, kind, rfl⟩
    else (h.structured.1.closed e mem).2.2 ranged kind

theorem mem_listUndoneParts :
    node ∈ listUndoneParts t ↔ node ∈ listUndoneParts s ∨ node = initial.node := by
  have none : findStart (listBoundaries s) initial.node = none :=
    List.find?_eq_none.2 fun e mem => by simpa using h.reference_ne mem
  have (e : Entry) (kind : e.kind = .initial) := h.entries e (kind ▸ rfl)
  have := h.kind
  have := h.isPart
  simp only [listUndoneParts, h.boundaries_eq, List.mem_map, List.mem_filter, mem_listKind]
  constructor
  · grind
  · rintro (⟨e, _⟩ | rfl)
    · exact ⟨e, by grind⟩
    · exact ⟨initial, by grind⟩

theorem effective_eq : listEffective s = (listEffective t).filter (·.node ≠ initial.node) := by
  refine h.sorted.1.listEffective.ext (h.sorted.2.listEffective.filter _) fun x => ?_
  have marker (part) (other : part ≠ initial.node) :
      createUndoneMarker t part = createUndoneMarker s part := by
    unfold createUndoneMarker
    rw [h.filter_eq (by simp +contextual [EntryKind.isStructural]) (by simp [other.symm])]
  have entries (e : Entry) (ranged : e.kind.isRanged) :=
    h.entries e (by simp [EntryKind.isStructural, ranged])
  have ranged {e} (test : isInheritable e) : e.kind.isRanged ∧ e ≠ initial := by
    have := h.kind; grind [isInheritable]
  simp only [List.mem_filter, mem_listEffective h.sorted.1, mem_listEffective h.sorted.2,
    h.boundaries_eq, h.mem_listUndoneParts, decide_eq_true_eq]
  constructor
  · rintro (⟨mem, kind⟩ | ⟨part, undone, rfl⟩ | ⟨e, mem, test, node, suffix, found, rfl⟩)
    · exact ⟨.inl ⟨(entries x kind).2 (.inl mem), kind⟩, h.node_ne mem kind⟩
    · have other : part ≠ initial.node := fun eq =>
        h.fresh (eq ▸ List.map_subset _ (List.filter_sublist.subset) undone)
      exact ⟨.inr (.inl ⟨part, .inl undone, (marker part other).symm⟩), other⟩
    · refine ⟨.inr (.inr ⟨e, (entries e (ranged test).1).2 (.inl mem), test, _, _, found, rfl⟩), ?_⟩
      rcases findSuffix_cases found with ⟨rfl, -⟩ | ⟨b, hb, rfl⟩
      · exact h.node_ne (e := e) mem (ranged test).1
      · exact h.reference_ne hb
  · rintro ⟨⟨mem, kind⟩ | ⟨part, undone, rfl⟩ | ⟨e, mem, test, rest⟩, other⟩
    · exact .inl ⟨((entries x kind).1 mem).resolve_right fun eq => other (eq ▸ rfl), kind⟩
    · exact .inr (.inl ⟨part, undone.resolve_right other, marker part other⟩)
    · exact .inr (.inr ⟨e, ((entries e (ranged test).1).1 mem).resolve_right (ranged test).2, test,
        rest⟩)

theorem childBoundaries_eq : listKind t .childBoundary = listKind s .childBoundary :=
  h.filter_eq (fun _ kind => of_decide_eq_true kind ▸ rfl) (by simp [h.kind])

theorem forest_eq : createForest s = (createForest t).removeNode initial.node := by
  simp only [createForest, Forest.removeNode, h.childBoundaries_eq]
  congr 1
  refine Sorted.ext (h.sorted.1.listEffective.filter _)
    ((h.sorted.2.listEffective.filter _).filter _) fun x => ?_
  simp only [mem_listCandidates, List.mem_filter, mem_listKind, h.effective_eq]
  grind

theorem isLeaf : (createForest t).IsLeaf initial.node := by
  intro e candidate owner
  obtain ⟨family, named, owner⟩ := Option.map_eq_some_iff.1 owner
  rw [h.childBoundaries_eq] at owner
  rcases findOwner_cases (listKind s .childBoundary) family e.key with eq | ⟨b, hb, -, eq⟩
  case inr =>
    obtain ⟨held, kind⟩ := mem_listKind.1 hb
    exact h.reference_ne (List.mem_filter.2 ⟨held, kind ▸ rfl⟩) (eq.symm.trans owner)
  rw [eq.symm.trans owner] at named
  obtain ⟨effective, kind, -⟩ := mem_listCandidates.1 candidate
  rcases source_of_mem_listEffective h.sorted.2 effective with undone | ⟨source, held, _, -, eq⟩
  · simp [undone.1, EntryKind.isPlacement] at kind
  have kind : source.kind.isPlacement := by rwa [eq] at kind
  have named : source.family = some initial.node := by rwa [eq] at named
  rcases (h.entries source (by simp [EntryKind.isStructural, EntryKind.isRanged, kind])).1 held
    with old | rfl
  · exact h.fresh (((h.structured.1.closed source old).1 kind).2.1 _ named)
  · obtain ⟨level, leveled⟩ := h.structured.2.leveled
    simpa [named] using leveled source held h.kind

theorem resolved_eq : resolveForest s = (resolveForest t).removeNode initial.node ∧
    (resolveForest t).IsLeaf initial.node :=
  ((Forest.resolves_resolve _).removeNode h.isLeaf).imp_left fun r =>
    (Forest.resolves_resolve _).unique (h.forest_eq ▸ r)

theorem placement_eq (other : node ≠ initial.node) :
    (resolveForest s).findPlacement node = (resolveForest t).findPlacement node := by
  rw [h.resolved_eq.1, Forest.findPlacement_removeNode, if_neg other]

theorem parents_eq (other : node ≠ initial.node) :
    (resolveTree s).parents node = (resolveTree t).parents node :=
  (congrArg (·.parents node) h.resolved_eq.1).trans (Forest.parents_removeNode other)

theorem mem_listLiveNodes : node ∈ listLiveNodes t ↔ node ∈ listLiveNodes s := by
  have nodes : node ∈ listNodes t ↔ node ∈ listNodes s ∨ node = initial.node := by
    have (e : Entry) (kind : e.kind = .initial) := h.entries e (kind ▸ rfl)
    have := this initial h.kind
    have := h.kind
    simp only [mem_listNodes]; grind
  by_cases other : node = initial.node
  · subst other
    refine iff_of_false
      ((not_mem_listLiveNodes h.valid.2 (nodes.2 (.inr rfl))).2 ⟨initial.node, ?_⟩)
      fun live => h.fresh (List.mem_filter.1 live).1
    have own (x) (mem : x ∈ listEffective t) (holder : x.node = initial.node) :
        x.kind = .delete ∨ x = initial := by
      refine (source_of_mem_listEffective h.sorted.2 mem).imp (·.1) ?_
      rintro ⟨e, held, suffix, found, eq⟩
      rw [h.boundaries_eq] at found
      rcases findSuffix_cases found with ⟨node, rfl⟩ | ⟨b, hb, node⟩
      · obtain rfl : x = e := by rwa [← node, Entry.adapt_self] at eq
        have ranged := isRanged_of_mem_listEffective h.sorted.2 mem
        exact ((h.entries x (by simp [EntryKind.isStructural, ranged])).1 held).resolve_left
          (h.node_ne · ranged holder)
      · exact (h.reference_ne hb (node.trans holder)).elim
    have effective := (initial_mem_listEffective h.sorted.2 h.kind).2
      ((h.entries initial (h.kind ▸ rfl)).2 (.inr rfl))
    have only (x mem holder) (kind : x.kind.isPlacement) : x = initial :=
      (own x mem holder).resolve_left fun eq => by simp [eq, EntryKind.isPlacement] at kind
    refine ⟨Bool.and_eq_true_iff.2 ⟨by have := h.kind; simp; grind, decide_eq_true ?_⟩,
      createUndoneMarker t initial.node, List.mem_filter.2 ⟨mem_listKind.2 ⟨mem_selectNode.2
        ⟨(mem_listEffective h.sorted.2).2
          (.inr (.inl ⟨_, h.mem_listUndoneParts.2 (.inr rfl), rfl⟩)),
          rfl⟩, rfl⟩, by simp [createUndoneMarker]⟩, .ancestor⟩
    obtain ⟨e, current⟩ := Structured.has_placement h.sorted.2 (nodes.2 (.inr rfl))
    obtain ⟨candidate, holder⟩ := Forest.findPlacement_some current
    obtain ⟨mem, kind, -⟩ := mem_listCandidates.1 (mem_createForest candidate)
    rw [current, only e mem holder kind]
    refine (Sorted.head?_eq_some ((h.sorted.2.listEffective.filter _).filter _)).2
      ⟨mem_listCandidates.2 ⟨mem_selectNode.2 ⟨effective, rfl⟩, h.kind ▸ rfl, .inl h.kind⟩,
        fun x candidate => ?_⟩
    obtain ⟨mem, kind, -⟩ := mem_listCandidates.1 candidate
    exact only x (mem_selectNode.1 mem).1 (mem_selectNode.1 mem).2 kind ▸ Entry.lt_irrefl _
  by_cases isNode : node ∈ listNodes s
  case neg => simp [listLiveNodes, nodes, isNode, other]
  have own {n} (other : n ≠ initial.node) :
      selectNode (listEffective s) n = selectNode (listEffective t) n := by
    rw [h.effective_eq, selectNode, List.filter_filter]
    exact List.filter_congr (by grind)
  have leaf := h.resolved_eq.2
  have path {marker ancestor} : IsObservedPath t marker ancestor node ↔
      IsObservedPath s marker ancestor node := by
    clear nodes isNode
    constructor <;> intro path <;> induction path
    case mp.ancestor | mpr.ancestor => exact .ancestor
    case mp.child _ below hp observed ih =>
      exact (ih (leaf.parent_ne hp)).child below ((h.parents_eq other).trans hp)
        (by rwa [observesDescendant, own other, h.placement_eq other])
    case mpr.child _ below hp observed ih =>
      rw [h.parents_eq other] at hp
      exact (ih (leaf.parent_ne hp)).child below hp
        (by rwa [observesDescendant, own other, h.placement_eq other] at observed)
  rw [← Decidable.not_iff_not, not_mem_listLiveNodes h.valid.1 isNode,
    not_mem_listLiveNodes h.valid.2 (nodes.2 (.inl isNode))]
  refine exists_congr fun ancestor => ?_
  by_cases above : ancestor = initial.node
  · have (marker : Entry) : ¬IsObservedPath t marker ancestor node := fun path =>
      leaf.ancestor_ne path.within other above
    simp [← path, this]
  · simp only [own above, h.placement_eq above, path]

theorem listChildren_eq :
    (resolveVisibleTree t).listChildren node = (resolveVisibleTree s).listChildren node := by
  have other {n} (isNode : n ∈ listNodes s) : n ≠ initial.node := fun eq => h.fresh (eq ▸ isNode)
  have visible (n) : n ∈ (resolveVisibleTree t).nodes ↔ n ∈ (resolveVisibleTree s).nodes := by
    simp only [mem_resolveVisibleTree h.valid.1, mem_resolveVisibleTree h.valid.2,
      h.mem_listLiveNodes]
    refine exists_congr fun live => and_congr_right fun mem => ?_
    exact (h.resolved_eq.1 ▸ h.resolved_eq.2.within_iff (other (List.mem_filter.1 mem).1) :
      Within (resolveForest s).parents live n ↔ _).symm
  have parents (n) : (resolveVisibleTree t).parents n = (resolveVisibleTree s).parents n :=
    ite_congr (propext (visible n))
      (fun mem => (h.parents_eq (other (List.mem_filter.1 mem).1)).symm) fun _ => rfl
  have validS := isValid_resolveVisibleTree h.valid.1
  have validT := isValid_resolveVisibleTree h.valid.2
  have key {n} (mem : n ∈ (resolveVisibleTree s).listChildren node) :
      (resolveVisibleTree t).getSiblingKey n = (resolveVisibleTree s).getSiblingKey n := by
    have := h.placement_eq
      (other (List.mem_filter.1 (validS.closed _ _ (validS.mem_listChildren.1 mem)).1).1)
    simp [Tree.getSiblingKey, resolveVisibleTree, resolveTree, this]
  exact sorted_ext List.lt_asymm validT.sorted_listChildren
    (validS.sorted_listChildren.imp_of_mem fun ha hb lt => by rwa [key ha, key hb])
    fun n => by rw [validT.mem_listChildren, validS.mem_listChildren, parents]

end HasUndonePart

theorem IsManualHistory.hasUndonePart {history log both edits : List Edit} {c : Composition}
    (manual : IsManualHistory root history) (h : IsLog history log) (hboth : IsLog history both)
    (union : ∀ a, a ∈ both ↔ a ∈ log ∨ a ∈ edits) (unseen : ∀ a ∈ edits, a ∉ log)
    (composed : c.IsOf edits) (undone : c.IsUndoneSplit initial) :
    HasUndonePart root (replayLog log) (replayLog both) initial := by
  have wf := manual.wellFormed
  obtain ⟨kind, isPart, inserted, insertions, removals⟩ := undone
  have sub (a) (ha : a ∈ edits) := hboth.subset a ((union a).2 (.inr ha))
  have entries (e : Entry) (structural : e.kind.isStructural) :
      e ∈ replayLog both ↔ e ∈ replayLog log ∨ e = initial := by
    rw [← wf.apply_composition composed h hboth union .rfl,
      wf.listChanges_of_disjoint composed sub h unseen,
      mem_applyChanges_createChanges (sorted_replayLog _)]
    grind
  refine ⟨⟨sorted_replayLog _, sorted_replayLog _⟩,
    ⟨manual.isValid_resolveTree h, manual.isValid_resolveTree hboth⟩,
    ⟨manual.structured h, manual.structured hboth⟩, kind, isPart, fun isNode => ?_, entries⟩
  obtain ⟨old, held, isInitial, node⟩ := mem_listNodes.1 isNode
  obtain rfl := manual.initial_unique hboth
    (mem_listKind.2 ⟨(entries old (isInitial ▸ rfl)).2 (.inl held), isInitial⟩)
    (mem_listKind.2 ⟨(entries initial (kind ▸ rfl)).2 (.inr rfl), kind⟩) node
  obtain ⟨a, ha, written⟩ := (((wf.represents composed sub).insertions _).1 inserted).1
  exact unseen a ha
    ((wf.inserts_iff h.subset (sub a ha) written).1 ((wf.mem_replayLog_iff h).1 held).1)

end Keel
