import Keel.Operations
import Replay.Format

/-!
# Checks that a Java edit meets the hypotheses of the theorems

It reads the operations, with their keys and contexts, off the edit's changes. `checkEdit` then
decides the premises of `IsManualHistory.add`, so a wrong guess here can only make the check fail.
-/

namespace Keel.Replay

def findInsertion (changes : List Change) (kind : EntryKind) : Option Entry :=
  (listInsertions changes).find? (·.kind = kind)

/-- The operation that emitted the first of `changes`. -/
def guessOperation (s : State) (changes : List Change) : Option Operation := do
  let ⟨_, isInsert, first⟩ ← changes.head?
  if first.kind.isContent then
    return if isInsert then .editContent [] [first] else .editContent [first] []
  match isInsert, first.kind with
  | true, .delete => return .delete first.id first.node first.context
  | true, .skip =>
    let skips := changes.takeWhile fun c => c.isInsert ∧ c.entry.kind = .skip
    return .skipRejected first.id (skips.map (·.entry.node)).eraseDups
  | true, .initial =>
    let isBoundary (c : Change) := c.entry.kind ∈ [.childBoundary, .textBoundary]
    let some ⟨_, _, boundary⟩ := changes[1]?.filter (isBoundary ·)
      | return .create first.id first.family first.key
    let node := (← findInsertion changes .split).node
    return .split first.id (← (listKind s .initial).find? (·.node = node))
      (← (resolveForest s).findPlacement node) (boundary.kind = .childBoundary)
        boundary.node first.key boundary.key
      (← findInsertion changes .target).key
  | _, _ =>
    let target ← findInsertion changes .target
    return .place target.id target.node (← target.family) target.key

partial def guessOperations (edit : EditContext) (s : State) (changes : List Change) :
    Except String (List Operation) := do
  let first :: _ := changes | return []
  let failure := s!"no operation emits {describeChange first.isInsert first.entry}"
  let some operation := guessOperation s changes | throw failure
  let emitted := operation.emitChanges edit s
  if emitted.isEmpty || !emitted.isPrefixOf changes then throw failure
  if operation matches .place .. | .delete .. | .split .. then
    unless (listRejected s).isEmpty do throw "a rejected candidate has no skip marker"
  return operation :: (← guessOperations edit (applyChanges s emitted)
    (changes.drop emitted.length))

def checkEdit (edit : EditContext) (history view : List Edit) (changes : List Change) :
    Except String Unit := do
  let s := replayLog view
  let operations ← guessOperations edit s changes
  unless areAllowed edit s operations do
    throw s!"edit {edit.id} has an operation that is not allowed"
  unless changes = emitChanges edit s operations do throw s!"edit {edit.id} has other changes"
  unless UsesNewIds history view edit.id changes do throw s!"edit {edit.id} does not use new ids"

end Keel.Replay
