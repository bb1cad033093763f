import Keel.MovedSections
import Keel.SplitOrder
import Keel.UndoneSplit

/-! # The tree is what its authors meant -/

namespace Keel.Theorems

variable {root node ancestor : Id} {history log : List Edit} {move deleter : Edit} {marker : Entry}

/-! ## Moves and deletes take effect -/

/-- A move that no other competes with, and that leads to no cycle, puts the node at the chosen key,
and each part that others split off it at that key and the part's anchor. -/
theorem uncontended_move (manual : IsManualHistory root history) (h : IsLog history log)
    {target : Entry} {suffix : Key} (mem : move ∈ log)
    (inserted : target ∈ listInsertions move.changes) (kind : target.kind = .target)
    (applies : findSuffix (listBoundaries (replayLog log)) target node = some suffix)
    (uncontended : IsUncontended log move target node)
    (acyclic : (createForest (replayLog log)).IsAcyclicAbove node) :
    let s := replayLog log
    (resolveTree s).getKey node = target.key ++ suffix ∧ (resolveTree s).parents node =
      target.family.map (findOwner (listKind s .childBoundary) · (target.key ++ suffix)) := by
  have current := (findPlacement_of_acyclic acyclic).trans
    (manual.first_of_uncontended h mem inserted kind applies uncontended)
  exact ⟨by simp [resolveTree, current, Entry.adapt], parents_resolveTree current⟩

/-- A move or delete of a section applies to exactly those of its parts that its author saw inside
it, whoever split them off. -/
theorem entry_covers_what_its_author_saw {s : State} {e start : Entry}
    (isPart : findStart (listBoundaries s) node = some start) (holder : e.node = start.node)
    (other : e.node ≠ node) :
    e.AppliesTo s node ↔ e.getEnd start.kind = [] ∨ start.key < e.getEnd start.kind := by
  simp [Entry.AppliesTo, findSuffix_of_extent isPart holder other]

/-- A delete that no mover has seen takes the whole subtree out of the manual, with all that others
inserted into it or split off in it, unless it missed a move there. -/
theorem uncontended_delete (manual : IsManualHistory root history) (h : IsLog history log)
    (isMarker : marker ∈ listMarkers (selectNode (listEffective (replayLog log)) ancestor))
    (uncontended : ∀ member, Within (resolveTree (replayLog log)).parents member ancestor →
      marker.CoversMovesOf (replayLog log) member ∧
        (createForest (replayLog log)).IsAcyclicAbove member)
    (within : Within (resolveTree (replayLog log)).parents node ancestor) :
    node ∉ (resolveVisibleTree (replayLog log)).nodes := fun visible =>
  have valid := manual.isValid_resolveTree h
  have ⟨_, live, below⟩ := (mem_resolveVisibleTree valid).1 visible
  not_live_of_uncontended (sorted_replayLog log) valid isMarker (below.trans within)
    (fun member _ => uncontended member) live

/-! ## A moved section stays until one person who saw the move, and saw it there, deletes it -/

/-- If a moved node is not live and nobody has undone the move, then one deleter had seen the move,
and that deleter's marker alone observed the whole path down to the node. The only other cause is
that the split which created the node, or an ancestor, was undone. -/
theorem moved_section_stays (manual : IsManualHistory root history) (h : IsLog history log)
    (mem : move ∈ log) (moves : move.Moves (replayLog log) node)
    (kept : ∀ edit ∈ log, edit.HasSeen move → ¬edit.Withdraws (replayLog log) node)
    (isNode : node ∈ listNodes (replayLog log)) :
    let s := replayLog log
    (node ∈ listLiveNodes s ∧ ((resolveVisibleTree s).listSubtree root).count node = 1) ∨
      ∃ ancestor, Within (resolveTree s).parents node ancestor ∧
        (ancestor ∈ listUndoneParts s ∨ ∃ deleter ∈ log, deleter.HasSeen move ∧
          ∃ marker ∈ listInsertions deleter.changes, marker.kind = .delete ∧ marker ∈ s ∧
            marker.AppliesTo s ancestor ∧ IsObservedPath s marker ancestor node) :=
  have valid := manual.isValid_resolveTree h
  (Classical.em _).imp
    (fun live => ⟨live, (isValid_resolveVisibleTree valid).count_listSubtree
      ((mem_resolveVisibleTree valid).2 ⟨node, live, .self⟩)⟩)
    (manual.find_deleter h mem moves kept isNode)

/-- That deleter had the node under the deleted ancestor in their own tree: `view` is any log that
has the delete, in particular the author's at that moment. -/
theorem deleter_saw_it_inside (manual : IsManualHistory root history) (h : IsLog history log)
    {view : List Edit} (hview : IsLog history view) (earlier : ∀ a ∈ view, a ∈ log)
    (mem : deleter ∈ view) (marks : marker ∈ listInsertions deleter.changes)
    (kind : marker.kind = .delete) (path : IsObservedPath (replayLog log) marker ancestor node)
    (undisturbed : ∀ member, Within (resolveTree (replayLog log)).parents node member →
      Within (resolveTree (replayLog log)).parents member ancestor → member ≠ ancestor →
        IsUndisturbed view log member)
    (acyclic : (createForest (replayLog view)).IsAcyclicAbove node) :
    Within (resolveTree (replayLog view)).parents node ancestor :=
  (manual.within_of_observedPath h hview earlier mem marks kind path undisturbed).congr
    fun member within => by
      have same := findPlacement_of_acyclic fun k above => acyclic k (within.trans above)
      simp only [resolveTree, Forest.parents, same]
      exact congrArg _ (Forest.resolves_resolve _).properties.2.1

/-! ## Splits -/

/-- The children of a section appear in the order of their keys, however it and its ancestors are
split, as long as nobody moves their parts apart. -/
theorem splits_keep_document_order (manual : IsManualHistory root history) (h : IsLog history log)
    {first second : Id} {p q : Entry}
    (h₁ : (resolveForest (replayLog log)).findPlacement first = some p)
    (h₂ : (resolveForest (replayLog log)).findPlacement second = some q)
    (same : p.family = q.family) (smaller : p.key < q.key)
    (together : ∀ member, Within (resolveTree (replayLog log)).parents first member →
      ∀ e ∈ (resolveForest (replayLog log)).findPlacement member, ∀ family ∈ e.family,
        IsTogether (replayLog log) .childBoundary family) :
    [first, second].Sublist ((resolveTree (replayLog log)).listSubtree root) :=
  have valid := manual.isValid_resolveTree h
  valid.sublist_of_isLeftOf
    ((manual.structured h).isLeftOf_of_lt (sorted_replayLog log) valid h₁ h₂ same smaller together)

/-- So do the characters of a split paragraph: the part that holds the smaller key comes first. -/
theorem splits_keep_text_order (manual : IsManualHistory root history) (h : IsLog history log)
    {first second : Key} (smaller : first < second) (isNode : node ∈ listNodes (replayLog log)) :
    let s := replayLog log
    let findPart := findOwner (listKind s .textBoundary) node
    findPart first ≠ findPart second → IsTogether s .textBoundary node →
    (∀ member, Within (resolveTree s).parents (findPart first) member →
      ∀ e ∈ (resolveForest s).findPlacement member, ∀ family ∈ e.family,
        IsTogether s .childBoundary family) →
    [findPart first, findPart second].Sublist ((resolveTree s).listSubtree root) :=
  fun distinct together =>
    have ⟨_, left, _, right, same, lt⟩ := (manual.structured h).owners_ordered
      (sorted_replayLog log) rfl isNode together smaller distinct
    splits_keep_document_order manual h left right same lt

/-- Only a move can separate the parts of a section. -/
theorem unmoved_parts_stay_together (manual : IsManualHistory root history) (h : IsLog history log)
    {division : EntryKind} (divides : division.isBoundary)
    (unmoved : ∀ boundary ∈ listKind (replayLog log) division, boundary.node = node →
      ∀ member ∈ [node, boundary.reference], ∀ e ∈ replayLog log, e.kind.isPlacement →
        e.AppliesTo (replayLog log) member → e.kind = .initial) :
    IsTogether (replayLog log) division node :=
  manual.isTogether_of_unmoved h divides unmoved

/-- A move of the whole section does not separate them, whoever splits it before or after. -/
theorem moved_parts_stay_together (manual : IsManualHistory root history) (h : IsLog history log)
    {division : EntryKind} (divides : division.isBoundary)
    {target : Entry} (mem : move ∈ log) (inserted : target ∈ listInsertions move.changes)
    (kind : target.kind = .target) (whole : target.childEnd = [] ∧ target.textEnd = [])
    (uncontended : ∀ member, target.AppliesTo (replayLog log) member →
      IsUncontended log move target member ∧ (createForest (replayLog log)).IsAcyclicAbove member) :
    IsTogether (replayLog log) division target.node :=
  manual.isTogether_of_moved h divides mem inserted kind whole uncontended

/-- Whatever the edits in `log` did meanwhile, a split and its undo change nothing in the manual's
tree, and no node's state. -/
theorem split_and_undo_are_invisible (manual : IsManualHistory root history) (h : IsLog history log)
    {both edits : List Edit} {c : Composition} {initial : Entry} (hboth : IsLog history both)
    (union : ∀ a, a ∈ both ↔ a ∈ log ∨ a ∈ edits) (unseen : ∀ a ∈ edits, a ∉ log)
    (composed : c.IsOf edits) (undone : c.IsUndoneSplit initial) :
    (resolveVisibleTree (replayLog both)).listChildren node =
        (resolveVisibleTree (replayLog log)).listChildren node ∧
      (node ∈ listLiveNodes (replayLog both) ↔ node ∈ listLiveNodes (replayLog log)) :=
  have part := manual.hasUndonePart h hboth union unseen composed undone
  ⟨part.listChildren_eq, part.mem_listLiveNodes⟩

end Keel.Theorems
