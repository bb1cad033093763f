import Keel.Arrivals

/-!
# The executed form

Mirrors `keel.core.event.ExecutedForm`: arrivals, then content changes and deletes. Java emits the
latter two in the order in which the edit touched the nodes; changes of different nodes commute.
-/

namespace Keel

/-- The roots of the subtrees that disappear. -/
def listDeleted (old new : View) : List Id :=
  old.nodes.filter fun node => node ∉ new.nodes ∧ ∃ parent ∈ old.parents node, parent ∈ new.nodes

def emitUpdates (old new : View) (nodes : List Id) : List TreeChange :=
  nodes.flatMap fun node =>
    (computeContentChanges (old.getContent node) (new.getContent node)).map (.update node)

def computeExecutedForm (siteIndex : Nat → Nat) (old new : View) : List TreeChange :=
  emitArrivals old new old.toClient (listArrivals siteIndex old new) ++
    (emitUpdates old new (old.nodes.filter (· ∈ new.nodes)) ++ (listDeleted old new).map .delete)

variable {siteIndex : Nat → Nat} {old new : View} {root node : Id} {nodes : List Id}
    {client : Client}

theorem Client.applyChanges_append {first second} :
    client.applyChanges (first ++ second) = (client.applyChanges first).applyChanges second :=
  List.foldl_append

theorem apply_updates {changes : List ContentChange} :
    client.applyChanges (changes.map (.update node)) = ⟨client.getChildren, fun other =>
      if other = node then changes.foldl ClientContent.applyChange (client.getContent node)
      else client.getContent other⟩ := by
  induction changes generalizing client with
  | nil =>
    cases client
    simp only [List.map_nil, Client.applyChanges, List.foldl_nil]
    congr 1; grind
  | cons change rest ih => exact ih.trans (by simp +contextual [Client.applyChange])

theorem apply_emitUpdates (nodup : nodes.Nodup)
    (held : ∀ node ∈ nodes, client.getContent node = (old.getContent node).toClient) :
    client.applyChanges (emitUpdates old new nodes) = ⟨client.getChildren, fun node =>
      if node ∈ nodes then (new.getContent node).toClient else client.getContent node⟩ := by
  induction nodes generalizing client with
  | nil => rfl
  | cons node rest ih =>
    rw [emitUpdates, List.flatMap_cons, Client.applyChanges_append, apply_updates,
      held node List.mem_cons_self, apply_computeContentChanges]
    refine (ih (List.nodup_cons.1 nodup).2 (by grind)).trans ?_
    congr 1; grind

theorem apply_deletes : client.applyChanges (nodes.map .delete) =
    ⟨fun parent => (client.getChildren parent).filter (· ∉ nodes), client.getContent⟩ := by
  induction nodes generalizing client with
  | nil => simp [Client.applyChanges, List.filter_eq_self.2]
  | cons node rest ih =>
    exact ih.trans (by simp [Client.applyChange, Client.placeChild, Bool.and_comm])

theorem apply_computeExecutedForm (oldValid : old.IsValid root) (valid : new.IsValid root)
    (shown : client.Shows old) :
    client.AcceptsAll root (computeExecutedForm siteIndex old new) ∧
      (client.applyChanges (computeExecutedForm siteIndex old new)).Shows new := by
  obtain ⟨accepted, settled⟩ := apply_emitArrivals (siteIndex := siteIndex) (model := old.toClient)
    oldValid valid (isPending_listArrivals valid) (shown.hasSettled oldValid valid)
    fun p present => (shown p (present.elim id fun h => (isSettled_listArrivals.1 h).2.1)).1.symm
  constructor
  · have always {changes : List TreeChange}
      (h : ∀ change ∈ changes, ∀ c : Client, c.Accepts root change)
        (c : Client) : c.AcceptsAll root changes := by
      induction changes generalizing c <;> simp_all [Client.AcceptsAll]
    refine Client.acceptsAll_append.2 ⟨accepted, always ?_ _⟩
    simp only [emitUpdates, List.mem_append, List.mem_flatMap, List.mem_map]
    rintro _ (⟨_, -, _, -, rfl⟩ | ⟨_, -, rfl⟩) _ <;> trivial
  rw [computeExecutedForm, Client.applyChanges_append, Client.applyChanges_append, apply_deletes]
  generalize client.applyChanges _ = arrived at settled
  rw [apply_emitUpdates (oldValid.nodup.filter _) fun node mem => by
    simpa [(List.mem_filter.1 mem).1] using (settled node (.inl (List.mem_filter.1 mem).1)).2.2]
  intro parent mem
  obtain ⟨ordered, members, content⟩ := settled parent (.inr (by simpa [isSettled]))
  refine ⟨Eq.trans (List.filter_congr fun child listed => ?_)
    (ordered.trans (List.filter_eq_self.2 fun child listed => ?_)), by grind⟩
  · have := members child listed
    have := oldValid.closed child parent
    simp only [listDeleted, isSettled, Option.mem_def] at *
    grind
  · simpa [isSettled] using (valid.closed _ _ (valid.mem_listChildren.1 listed)).1

end Keel
