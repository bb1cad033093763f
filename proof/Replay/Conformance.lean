import Keel.UndoneSplit
import Replay.Format

/-!
# Checks that Java's edits meet the hypotheses of the theorems

A check returns the names of the situations that it has met, which the Java test counts.
-/

namespace Keel.Replay

/-- Decides the premises of `IsManualHistory.add`. -/
def checkEdit (root id : Id) (history view : List Edit) (s : State) (changes : List Change) :
    Except String Unit := do
  unless IsAllowed root (id :: getVersion view) s changes do throw s!"edit {id} is not allowed"
  unless UsesNewIds history view id changes do throw s!"edit {id} does not use new ids"

/-- In its author's state `s`, a delete meets the hypotheses of `uncontended_delete` for the nodes
that were `visible` before it, and leaves no cycle above them, as `deleter_saw_it_inside`
assumes. A further marker of the edit may instead repeat an inner deletion, with that one's
context. -/
def checkDelete (s : State) (visible : List Id) (edit : Edit) : Except String (List String) := do
  let entries := listEffective s
  let forest := resolveForest s
  let markers := listKind (listInsertions edit.changes) .delete
  let isRepetition := fun (marker : Entry) =>
    (markers.any fun outer => outer.node ≠ marker.node ∧ outer.node ∈ forest.listPath marker.node) &&
    (listKind entries .delete).any fun earlier =>
      earlier ∉ markers ∧ earlier.node = marker.node ∧ earlier.context = marker.context
  markers.filterMapM fun marker => do
    for node in visible do
      if marker.node ∈ forest.listPath node ∧ ¬(createForest s).IsAcyclicAbove node then
        throw s!"delete {edit.id} leaves a rejected candidate without a skip marker"
    unless marker ∈ listMarkers (selectNode entries marker.node) do
      throw s!"delete {edit.id} is superseded at once"
    if isRepetition marker then return none
    for e in entries do
      if e.kind ∈ [.target, .origin, .skip, .undo] ∧ e.node ∈ visible ∧
          marker.node ∈ forest.listPath e.node ∧ !marker.coversId e.id then
        throw s!"the context of delete {edit.id} lacks {describeChange true e}"
    return some "checked delete"

/-- A split and its undo meet the hypothesis of `split_and_undo_are_invisible`, unless the split
also retired a rejected move, renewed its node's key, pruned a keep marker or divided joined
text. -/
def checkUndoneSplit (history : List Edit) (split undo : Edit) :
    Except String (List String) := do
  let c := Composition.ofEdits [split, undo]
  if ∃ initial ∈ c.insertions, c.IsUndoneSplit initial then return ["invisible undone split"]
  if (listInsertions split.changes).any (·.kind ∈ [.skip, .target]) then
    return ["undone split with a move or skip marker"]
  if (listRemovals split.changes).any (·.kind = .keep) then
    return ["undone split that pruned a keep marker"]
  let joins := listKind (listInsertions (listChanges (history.filter (·.id ∈ split.seen)))) .join
  if joins.any fun join => split.changes.any (·.entry.node = join.node) then
    return ["undone split of joined text"]
  throw s!"split {split.id} and its undo leave {(c.insertions.filter (·.kind.isStructural)).map
    (describeChange true) ++ (c.removals.filter (·.kind.isStructural)).map (describeChange false)}"

/-- Each head of each plain family in `s` meets the hypothesis of `version_is_authors_text`. -/
def checkVersions (log : List Edit) (s : State) : Except String Unit := do
  for head in (listKind s .textHead).filter (isPlainFamily s ·.node) do
    let some author :=
      log.find? (head ∈ listInsertions ·.changes) | throw s!"no edit wrote {head.id}"
    let view := log.filter (·.id ∈ author.id :: author.seen)
    unless IsRebuildable view log s head do
      throw s!"the state does not give the text of the author of head {head.id}"

/-- The last case of `moved_section_stays`, an undone split above the node, never occurs alone. -/
def checkUndoneParts (s : State) : Except String Unit := do
  let undone := listUndoneParts s
  let entries := listEffective s
  let forest := resolveForest s
  for target in listKind entries .target do
    let path := forest.listPath target.node
    let causes := path.filter (isReached entries forest path)
    if causes ≠ [] ∧ target.node ∉ causes ∧ causes ⊆ undone then
      throw s!"the undone splits {causes} delete the moved node {target.node}"

/-- `isUncontendedText`, except that joins may be resumed. -/
def isUncontendedOrResumedText (s : State) (member : Id) : Bool :=
  let families := listConnectedFamilies s (listKind s .join).length [getTextFamily s member]
  let entries := s.filter (·.node ∈ families)
  (listKind entries .textHead).length ≤ 1 &&
    (listKind entries .join).all fun join => isUncontendedJoin s join || isResumedJoin s join

/-- Apart from spaces, `proposal` has the keys and characters that the paragraph `node` stores. -/
def checkResumedText (s : State) (node : Id) (proposal : Text) : Except String (List String) := do
  let removeSpaces (text : Text) := text.filter (·.2 ≠ (' '.toNat : Int))
  let quoteText (text : Text) := (String.ofList (text.map (.ofNat ·.2.toNat))).quote
  let stored := getStoredText s node
  unless removeSpaces proposal = removeSpaces stored do
    throw s!"{node} shows {quoteText proposal} at a resumed join, but stores {quoteText stored}"
  return ["text of a resumed join"]

/-- The text rule allows the `proposal` that Java shows for the paragraph `node`. -/
def checkText (s : State) (node : Id) (proposal : Text) : Except String (List String) := do
  let heads := listHeads s node
  if !isPlainFamily s node && isUncontendedText s node then return ["uncontended joined text"]
  if !isPlainFamily s node && isUncontendedOrResumedText s node then
    return ← checkResumedText s node proposal
  if heads.length ≤ 1 then return []
  unless isPlainText s node do return ["concurrent text outside the model"]
  (listRegions heads (listCells s node proposal)).flatMapM fun region => do
    let cells := region.flatten
    unless (mergeRegion heads region).map (·.key) = (cells.filter (·.isProposed)).map (·.key) do
      let quote isShown := (String.ofList ((renderCells cells isShown).map (.ofNat ·.toNat))).quote
      let bases := heads.map fun first => heads.map fun second => quote (·.isInBase first second)
      throw s!"{node} shows {quote (·.isProposed)}, but its pairs of heads have the bases {bases}"
    let isChanged (cell : Cell) := heads.any cell.isIn && !heads.all cell.isIn
    let hasSoleAuthor := heads.any (isSoleAuthor heads cells)
    let isOneUnit := !hasSoleAuthor && hasDigit heads region && !isLiveTyping heads cells
    return (if isOneUnit then ["disputed sentence with a digit"] else []) ++
      (region.filter (·.any isChanged)).map fun block =>
      if hasSoleAuthor then "block with one author"
      else if isIndivisible heads block then "indivisible block"
      else "divisible block"

end Keel.Replay
