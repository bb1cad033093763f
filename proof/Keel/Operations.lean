import Keel.StateMerger
import Keel.TreeResolver

/-!
# Local operations

Mirrors what `keel.core.edit` emits. Each client operation is a sequence of these: a move is
`skipRejected` and `place`, an inserted subtree is `create` and `editContent` for each node, a join
is `delete` and `editContent`, and an undo is a sequence of other operations. Order keys and delete
contexts are arguments, so the theorems hold however they are chosen. `IsAllowed` demands less than
the Java code checks.
-/

namespace Keel

inductive Operation
  /-- `InsertOperations.createNode`. -/
  | create (id : Id) (family : Option Id) (key : Key)
  /-- `InsertOperations.createSibling`, for the node with these two placements. A text boundary goes
  into `textFamily`, which is not the node's own if it divides joined text. -/
  | split (id : Id) (initial placement : Entry) (dividesChildren : Bool) (textFamily : Id)
      (initialKey boundaryKey targetKey : Key)
  /-- `MoveOperations.placeNode`: a move or a restore. -/
  | place (id node family : Id) (key : Key)
  /-- `MoveOperations.deleteNode`. -/
  | delete (id node : Id) (context : List Id)
  /-- `MoveOperations.skipRejectedCandidates`, which visits the nodes in the given order. -/
  | skipRejected (id : Id) (nodes : List Id)
  /-- Relabel, set attribute, splice, marks, joins and dismissals: any change of such entries. -/
  | editContent (removals insertions : List Entry)

structure EditContext where
  root : Id
  id : Id
  timestamp : Nat
  version : List Id

def Id.add (id : Id) (count : Nat) : Id := { id with counter := id.counter + count }

/-- The kinds that decide neither the parent of a node nor whether it is deleted. -/
def EntryKind.isContent : EntryKind → Bool
  | .target | .origin | .initial | .delete | .skip | .childBoundary => false
  | _ => true

def createInitial (id : Id) (family : Option Id) (key : Key) (childFamily textFamily : Id) :
    Entry :=
  { node := id, kind := .initial, id, family, key, moveId := id
    reference := childFamily, textFamily }

def createTarget (id node : Id) (timestamp : Nat) (family : Option Id) (key : Key) : Entry :=
  { node, kind := .target, id, timestamp, family, key, moveTimestamp := timestamp, moveId := id }

/-- Keeps the first candidate under each parent that is not in `parents`. -/
def selectByParent (forest : Forest) (parents : List (Option Id)) : List Entry → List Entry
  | [] => []
  | e :: rest =>
    if forest.findOwner e ∈ parents then selectByParent forest parents rest
    else e :: selectByParent forest (forest.findOwner e :: parents) rest

/-- `MoveOperations.findOrigins`: up to three candidates under distinct earlier parents. -/
def findOrigins (s : State) (target : Entry) : List Entry :=
  let forest := resolveForest s
  (selectByParent forest [forest.findOwner target]
    (forest.candidates.filter fun e => e.node = target.node ∧ e.kind ≠ .initial)).take 3

def listRejected (s : State) : List Entry :=
  let resolved := resolveForest s
  (createForest s).candidates.filter (· ∉ resolved.candidates)

namespace Operation

def IsAllowed (edit : EditContext) (s : State) : Operation → Prop
  | create id family _ => (family = none → id = edit.root) ∧ ∀ f ∈ family, f ∈ listNodes s
  | split _ initial placement .. =>
    initial ∈ s ∧ initial.kind = .initial ∧ initial.family ≠ none ∧ placement.family ≠ none ∧
      (resolveForest s).findPlacement initial.node = some placement
  | place _ node family _ => node ∈ listNodes s ∧ family ∈ listNodes s
  | delete _ _ context => ∀ id ∈ context, covers (edit.id :: edit.version) id
  | skipRejected .. => True
  | editContent removals insertions =>
    (∀ e ∈ removals, e ∈ s ∧ e.kind.isContent) ∧ ∀ e ∈ insertions, e.kind.isContent

instance (edit s operation) : Decidable (IsAllowed edit s operation) := by
  unfold IsAllowed; split <;> infer_instance

def getRemovals (s : State) : Operation → List Entry
  | place _ node .. =>
    s.filter fun e => e.node = node ∧ e.kind ∈ [.target, .origin, .delete, .skip, .split]
  | editContent removals _ => removals
  | _ => []

def getInsertions (edit : EditContext) (s : State) : Operation → List Entry
  | create id family key => [createInitial id family key id id]
  | split id initial placement dividesChildren textFamily initialKey boundaryKey targetKey =>
    [createInitial id initial.family initialKey (if dividesChildren then initial.reference else id)
        (if dividesChildren then id else textFamily),
      { node := if dividesChildren then initial.reference else textFamily
        kind := if dividesChildren then .childBoundary else .textBoundary
        id := id.add 1, key := boundaryKey, reference := id },
      createTarget (id.add 2) id edit.timestamp placement.family targetKey]
  | place id node family key =>
    let target := createTarget id node edit.timestamp family key
    target :: (findOrigins s target).reverse.mapIdx fun index origin =>
      { origin with kind := .origin, id := id.add (index + 1), timestamp := edit.timestamp }
  | delete id node context => [{ node, kind := .delete, id, context }]
  | skipRejected id nodes =>
    let rejected := listRejected s
    (nodes.flatMap fun node => rejected.filter (·.node = node)).mapIdx fun index placement =>
      { node := placement.node, kind := .skip, id := id.add index, reference := placement.id }
  | editContent _ insertions => insertions

def emitChanges (edit : EditContext) (s : State) (operation : Operation) : List Change :=
  createChanges edit.id (operation.getRemovals s) (operation.getInsertions edit s)

end Operation

/-- Each operation of an edit sees the result of the previous one. -/
def emitChanges (edit : EditContext) (s : State) : List Operation → List Change
  | [] => []
  | operation :: rest =>
    let changes := operation.emitChanges edit s
    changes ++ emitChanges edit (applyChanges s changes) rest

def areAllowed (edit : EditContext) (s : State) : List Operation → Bool
  | [] => true
  | operation :: rest =>
    operation.IsAllowed edit s &&
      areAllowed edit (applyChanges s (operation.emitChanges edit s)) rest

/-- The histories of one manual: any site applies any operations to any causal log. -/
inductive IsManualHistory (root : Id) : List Edit → Prop
  | empty : IsManualHistory root []
  | add {history view id timestamp operations changes} : IsManualHistory root history →
      IsLog history view →
      areAllowed ⟨root, id, timestamp, getVersion view⟩ (replayLog view) operations →
      changes = emitChanges ⟨root, id, timestamp, getVersion view⟩ (replayLog view) operations →
      UsesNewIds history view id changes →
      IsManualHistory root (history ++ [createEdit view id changes])

variable {edit : EditContext} {s : State} {operation : Operation} {operations : List Operation}
  {x : Entry} {c : Change} {root : Id} {history : List Edit}

@[simp] theorem Operation.listInsertions_emitChanges :
    listInsertions (operation.emitChanges edit s) = operation.getInsertions edit s := by
  simp [Operation.emitChanges, createChanges, listInsertions, List.filter_map, Function.comp_def,
    List.filter_eq_nil_iff.2]

theorem Operation.mem_emitChanges (h : c ∈ operation.emitChanges edit s) :
    c.entry ∈ if c.isInsert then operation.getInsertions edit s else operation.getRemovals s := by
  simp only [Operation.emitChanges, createChanges, List.mem_append, List.mem_map] at h
  rcases h with ⟨e, he, rfl⟩ | ⟨e, he, rfl⟩ <;> simpa

theorem Operation.mem_getRemovals (allowed : operation.IsAllowed edit s)
    (h : x ∈ operation.getRemovals s) : x ∈ s ∧ x.kind ≠ .initial := by
  cases operation <;> simp [getRemovals] at h <;> grind [IsAllowed, EntryKind.isContent]

theorem areAllowed_cons : areAllowed edit s (operation :: operations) ↔ operation.IsAllowed edit s ∧
    areAllowed edit (applyChanges s (operation.emitChanges edit s)) operations := by
  simp [areAllowed]

/-- What holds for the changes of each allowed operation holds for those of an edit. -/
theorem forall_emitChanges {P : Change → Prop} (allowed : areAllowed edit s operations)
    (each : ∀ s (operation : Operation), operation.IsAllowed edit s →
      ∀ c ∈ operation.emitChanges edit s, P c) : ∀ c ∈ emitChanges edit s operations, P c := by
  induction operations generalizing s with
  | nil => simp [emitChanges]
  | cons operation rest ih =>
    obtain ⟨head, tail⟩ := areAllowed_cons.1 allowed
    exact List.forall_mem_append.2 ⟨each s operation head, ih tail⟩

theorem removesSeen_emitChanges (hs : Sorted s) (allowed : areAllowed edit s operations) :
    RemovesSeen s (emitChanges edit s operations) := by
  induction operations generalizing s with
  | nil => simp [emitChanges, RemovesSeen]
  | cons operation rest ih =>
    obtain ⟨head, tail⟩ := areAllowed_cons.1 allowed
    intro c hc
    simp only [emitChanges, listInsertions_append, List.mem_append] at hc ⊢
    rcases hc with hc | hc
    · have := Operation.mem_emitChanges hc
      have := @Operation.mem_getRemovals _ _ _ c.entry head
      rw [Operation.listInsertions_emitChanges]; grind
    · rcases ih (hs.applyChanges _) tail c hc with old | new
      · exact (mem_of_mem_applyChanges hs old).imp_right .inl
      · exact .inr (.inr new)

theorem IsManualHistory.isHistory (h : IsManualHistory root history) : IsHistory history := by
  induction h with
  | empty => exact .empty
  | add _ hview allowed eq ids ih =>
    exact ih.add hview ids (eq ▸ removesSeen_emitChanges (sorted_replayLog _) allowed)

theorem IsManualHistory.wellFormed (h : IsManualHistory root history) : WellFormed history :=
  h.isHistory.wellFormed

theorem IsManualHistory.emitted (h : IsManualHistory root history) {a : Edit} (mem : a ∈ history) :
    ∃ view timestamp operations, IsLog history view ∧ a.seen = getVersion view ∧
      areAllowed ⟨root, a.id, timestamp, a.seen⟩ (replayLog view) operations ∧
      a.changes = emitChanges ⟨root, a.id, timestamp, a.seen⟩ (replayLog view) operations := by
  induction h with
  | empty => simp at mem
  | add _ hview allowed eq _ ih =>
    rcases List.mem_append.1 mem with old | new
    · obtain ⟨view, timestamp, operations, hview, rest⟩ := ih old
      exact ⟨view, timestamp, operations, hview.extend _, rest⟩
    · obtain rfl := List.mem_singleton.1 new
      exact ⟨_, _, _, hview.extend _, rfl, allowed, createEdit_changes.trans eq⟩

theorem mem_findOrigins {target : Entry} (h : x ∈ findOrigins s target) :
    x ∈ s ∧ x.kind.isPlacement ∧ x.kind ≠ .initial := by
  have select (forest entries parents) :
      x ∈ selectByParent forest parents entries → x ∈ entries := by
    fun_induction selectByParent forest parents entries <;> grind
  have := List.mem_filter.1 (select _ _ _ (List.mem_of_mem_take h))
  have := mem_resolveForest this.1
  grind

end Keel
