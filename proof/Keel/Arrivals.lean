import Keel.Client

/-!
# The inserts and moves of an executed form

Mirrors `ExecutedForm.addArrivals`. Nodes arrive from the root down and from left to right, each
directly after its final predecessor. Call a node of the new tree *settled* if it has arrived or
does not move. The invariant: each child list has its settled children in their final order.
-/

namespace Keel

def isArrival (old new : View) (node : Id) : Bool :=
  node ∉ old.nodes ∨ old.getKey node ≠ new.getKey node ∨ old.parents node ≠ new.parents node

/-- Depth, parent, order key. Java orders parents by the peer's own index of their site. -/
def getArrivalKey (siteIndex : Nat → Nat) (new : View) (node : Id) : List (List Int) :=
  let parent := (new.parents node).map fun id => Id.encode ⟨siteIndex id.site, id.counter⟩
  [(new.getDepth node : Int)] :: parent.getD [] :: new.getSiblingKey node

def listArrivals (siteIndex : Nat → Nat) (old new : View) : List Id :=
  sortIds (getArrivalKey siteIndex new) (new.nodes.filter (isArrival old new))

/-- The index in `current` after the node's predecessor in `final`. -/
def findIndex (final current : List Id) (node : Id) : Nat :=
  match (final.takeWhile (· ≠ node)).getLast? with
  | some predecessor => current.idxOf predecessor + 1
  | none => 0

def findArrivalIndex (new : View) (client : Client) (node : Id) : Nat :=
  match new.parents node with
  | some p => findIndex (new.listChildren p) ((client.getChildren p).filter (· ≠ node)) node
  | none => 0

def createArrival (old new : View) (node : Id) (index : Nat) : TreeChange :=
  if node ∈ old.nodes then .move node (new.parents node) index
  else .insert node (new.parents node) index (new.getContent node).toClient

/-- `client` holds the child lists that a client has after the changes so far. -/
def emitArrivals (old new : View) (client : Client) : List Id → List TreeChange
  | [] => []
  | node :: rest =>
    let change := createArrival old new node (findArrivalIndex new client node)
    change :: emitArrivals old new (client.applyChange change) rest

/-- Inserting `node` after its predecessor puts it in its final position among the settled ones. -/
theorem filter_insertIdx_findIndex {before after current : List Id} {node : Id}
    {isSettled willSettle : Id → Bool} (nodup : (before ++ node :: after).Nodup)
    (absent : node ∉ current) (settles : ∀ x, willSettle x = (isSettled x || x = node))
    (invariant : current.filter isSettled = before ++ after.filter isSettled) :
    let index := findIndex (before ++ node :: after) current node
    index ≤ current.length ∧
      (current.insertIdx index node).filter willSettle =
        before ++ node :: after.filter isSettled := by
  have same {l : List Id} (h : node ∉ l) : l.filter willSettle = l.filter isSettled :=
    List.filter_congr fun x mem => by simp [settles, ne_of_mem_of_not_mem mem h]
  have prefix_eq : (before ++ node :: after).takeWhile (· ≠ node) = before := by
    rw [List.takeWhile_append_of_pos (by grind)]; simp
  simp only [findIndex, prefix_eq]
  rcases List.eq_nil_or_concat before with rfl | ⟨earlier, predecessor, rfl⟩
  · simpa [settles, same absent] using invariant
  simp only [List.concat_eq_append, List.append_assoc, List.singleton_append] at invariant nodup
  obtain ⟨left, right, rfl, rfl, rest⟩ := List.filter_eq_append_iff.1 invariant
  obtain ⟨gap, right, rfl, skipped, settled, rest⟩ := List.filter_eq_cons_iff.1 rest
  have first : predecessor ∉ left ++ gap := by
    intro mem
    rcases List.mem_append.1 mem with mem | mem
    · exact (List.nodup_append.1 nodup).2.2 _ (List.mem_filter.2 ⟨mem, settled⟩)
        _ List.mem_cons_self rfl
    · exact skipped _ mem settled
  have insert (l : List Id) (h : predecessor ∉ l) :
      (l ++ predecessor :: right).insertIdx
        ((l ++ predecessor :: right).idxOf predecessor + 1) node =
            l ++ predecessor :: node :: right := by
    induction l <;> grind
  simp only [List.concat_eq_append, List.getLast?_concat]
  refine ⟨List.idxOf_lt_length_of_mem (by simp), ?_⟩
  rw [← List.append_assoc, insert _ first, List.filter_append, same (by grind)]
  simp [settles, settled, same (l := right) (by grind), rest, List.filter_eq_nil_iff.2 skipped]

def isSettled (new : View) (pending : List Id) (node : Id) : Bool :=
  node ∈ new.nodes ∧ node ∉ pending

/-- The arrivals in `pending` are sorted, and all others come before them. -/
structure IsPending (siteIndex : Nat → Nat) (old new : View) (pending : List Id) : Prop where
  sorted : pending.Pairwise (getArrivalKey siteIndex new · < getArrivalKey siteIndex new ·)
  subset : ∀ node ∈ pending, node ∈ new.nodes
  earlier : ∀ node, isSettled new pending node → isArrival old new node →
    ∀ later ∈ pending, getArrivalKey siteIndex new node < getArrivalKey siteIndex new later

def Client.HasSettled (client : Client) (old new : View) (pending : List Id) : Prop :=
  ∀ parent, parent ∈ old.nodes ∨ isSettled new pending parent →
    (client.getChildren parent).filter (isSettled new pending) =
      (new.listChildren parent).filter (isSettled new pending) ∧
    (∀ child ∈ client.getChildren parent,
      isSettled new pending child ∨ old.parents child = some parent) ∧
    client.getContent parent =
      ((if parent ∈ old.nodes then old else new).getContent parent).toClient

variable {siteIndex : Nat → Nat} {old new : View} {root node : Id} {pending : List Id}
    {client : Client}

theorem isPending_listArrivals (valid : new.IsValid root) :
    IsPending siteIndex old new (listArrivals siteIndex old new) where
  sorted := sortIds_sorted (valid.nodup.filter _) (by simp [getArrivalKey, Tree.getSiblingKey])
  subset := by simp +contextual [listArrivals, sortIds_perm.mem_iff]
  earlier := by simp +contextual [isSettled, listArrivals, sortIds_perm.mem_iff]

theorem isSettled_listArrivals : isSettled new (listArrivals siteIndex old new) node ↔
    node ∈ new.nodes ∧ node ∈ old.nodes ∧ old.getKey node = new.getKey node ∧
      old.parents node = new.parents node := by
  simp only [isSettled, listArrivals, sortIds_perm.mem_iff]; grind [isArrival]

theorem Client.Shows.hasSettled (shown : client.Shows old) (oldValid : old.IsValid root)
    (valid : new.IsValid root) : client.HasSettled old new (listArrivals siteIndex old new) := by
  intro parent present
  have mem : parent ∈ old.nodes := present.elim id fun h => (isSettled_listArrivals.1 h).2.1
  rw [(shown parent mem).1, (shown parent mem).2, if_pos mem]
  refine ⟨sorted_ext (r := (new.getSiblingKey · < new.getSiblingKey ·)) List.lt_asymm ?_
    (valid.sorted_listChildren.filter _) ?_, fun _ h => .inr (oldValid.mem_listChildren.1 h), rfl⟩
  · refine List.pairwise_filter.2 (oldValid.sorted_listChildren.imp fun lt a b => ?_)
    simpa only [Tree.getSiblingKey, (isSettled_listArrivals.1 a).2.2.1,
      (isSettled_listArrivals.1 b).2.2.1] using lt
  · simp only [List.mem_filter, oldValid.mem_listChildren, valid.mem_listChildren,
      isSettled_listArrivals]
    grind

namespace IsPending

variable (h : IsPending siteIndex old new (node :: pending))
include h

theorem settles (x : Id) :
    isSettled new pending x = (isSettled new (node :: pending) x || x = node) := by
  have := h.subset node List.mem_cons_self
  have : node ∉ pending := fun mem => List.lt_irrefl _ ((List.pairwise_cons.1 h.sorted).1 node mem)
  grind [isSettled]

theorem tail : IsPending siteIndex old new pending := by
  obtain ⟨head, sorted⟩ := List.pairwise_cons.1 h.sorted
  refine ⟨sorted, fun n hn => h.subset n (by simp [hn]), fun x settled arrives later mem => ?_⟩
  rw [h.settles, Bool.or_eq_true, decide_eq_true_eq] at settled
  rcases settled with settled | rfl
  · exact h.earlier x settled arrives later (by simp [mem])
  · exact head later mem

theorem settled_of_lt {x : Id} (mem : x ∈ new.nodes)
    (lt : getArrivalKey siteIndex new x < getArrivalKey siteIndex new node) :
    isSettled new (node :: pending) x := by
  refine decide_eq_true ⟨mem, fun waits => ?_⟩
  rcases List.mem_cons.1 waits with rfl | waits
  · exact List.lt_irrefl _ lt
  · exact List.lt_asymm lt ((List.pairwise_cons.1 h.sorted).1 x waits)

end IsPending

theorem getArrivalKey_lt {a b : Id} (lt : new.getDepth a < new.getDepth b) :
    getArrivalKey siteIndex new a < getArrivalKey siteIndex new b :=
  List.cons_lt_cons_iff.2 (.inl (List.cons_lt_cons_iff.2 (.inl (by omega))))

theorem IsPending.parent_settled (h : IsPending siteIndex old new (node :: pending))
    (valid : new.IsValid root) {p : Id} (hp : new.parents node = some p) :
    isSettled new (node :: pending) p :=
  h.settled_of_lt (valid.closed _ _ hp).2
    (getArrivalKey_lt (by have := valid.depth_child hp; omega))

namespace Client.HasSettled

variable (invariant : client.HasSettled old new (node :: pending))
  (h : IsPending siteIndex old new (node :: pending)) (valid : new.IsValid root)
include invariant h valid

/-- The levels above the arriving node are final. -/
theorem reaches {x : Id} (within : Within new.parents x root) (mem : x ∈ new.nodes)
    (above : new.getDepth x < new.getDepth node) : client.Reaches root node x := by
  generalize top : root = r at within
  induction within with
  | self => exact .root (by grind)
  | @step x p _ hp _ ih =>
    have := valid.depth_child hp
    have parentMem := (valid.closed _ _ hp).2
    have listed := (invariant p (.inr (h.settled_of_lt parentMem (getArrivalKey_lt (by omega))))).1
    have : x ∈ (new.listChildren p).filter (isSettled new (node :: pending)) :=
      List.mem_filter.2 ⟨valid.mem_listChildren.2 hp, h.settled_of_lt mem (getArrivalKey_lt above)⟩
    exact .child (ih parentMem (by omega) top) (List.mem_filter.1 (listed ▸ this)).1 (by grind)

theorem placeChild {p : Id} (present : p ∈ old.nodes ∨ isSettled new (node :: pending) p) :
    let index := findArrivalIndex new client node
    (new.parents node = some p → index ≤ ((client.getChildren p).filter (· ≠ node)).length) ∧
    (client.placeChild node (new.parents node) index p).filter (isSettled new pending) =
      (new.listChildren p).filter (isSettled new pending) := by
  have settles := h.settles
  have unsettled : isSettled new (node :: pending) node = false := by simp [isSettled]
  have same {l : List Id} (absent : node ∉ l) :
      l.filter (isSettled new pending) = l.filter (isSettled new (node :: pending)) :=
    List.filter_congr (by grind)
  have listed :
      ((client.getChildren p).filter (· ≠ node)).filter (isSettled new (node :: pending)) =
        (new.listChildren p).filter (isSettled new (node :: pending)) := by
    rw [← (invariant p present).1, List.filter_filter]
    exact List.filter_congr (by grind)
  by_cases hp : new.parents node = some p
  case neg =>
    simp only [Client.placeChild, hp, if_false, false_imp_iff, true_and]
    rw [same (by simp), listed, same (mt valid.mem_listChildren.1 hp)]
  obtain ⟨before, after, split⟩ := List.append_of_mem (valid.mem_listChildren.2 hp)
  have nodup := split ▸ valid.nodup_listChildren (p := p)
  have earlier : before.filter (isSettled new (node :: pending)) = before := by
    refine List.filter_eq_self.2 fun x hx => ?_
    have sibling : new.parents x = some p := valid.mem_listChildren.1 (by simp [split, hx])
    have lt := (List.pairwise_append.1 (split ▸ valid.sorted_listChildren (p := p))).2.2 x hx node
      List.mem_cons_self
    refine h.settled_of_lt (valid.closed _ _ sibling).1 ?_
    simpa [getArrivalKey, valid.depth_child hp, valid.depth_child sibling, hp, sibling] using lt
  have result := filter_insertIdx_findIndex (current := (client.getChildren p).filter (· ≠ node))
      nodup (by simp) settles (by rw [listed, split]; simp [earlier, unsettled])
  simp only [Client.placeChild, findArrivalIndex, hp, if_true, split]
  refine ⟨fun _ => result.1, result.2.trans ?_⟩
  simp [same (l := before) (by grind), same (l := after) (by grind), earlier, settles]

theorem accepts : client.Accepts root
    (createArrival old new node (findArrivalIndex new client node)) := by
  suffices (new.parents node = none → node = root) ∧ ∀ p, new.parents node = some p →
      client.Reaches root node p ∧
        findArrivalIndex new client node ≤ ((client.getChildren p).filter (· ≠ node)).length by
    unfold createArrival; split <;> exact this
  refine ⟨valid.rooted node (h.subset node List.mem_cons_self), fun p hp => ?_⟩
  have mem := (valid.closed _ _ hp).2
  exact ⟨invariant.reaches h valid (valid.within_root mem)
    mem (by have := valid.depth_child hp; omega),
    (invariant.placeChild h valid (.inr (h.parent_settled valid hp))).1 hp⟩

theorem step (oldValid : old.IsValid root) :
    (client.applyChange (createArrival old new node (findArrivalIndex new client node))).HasSettled
      old new pending := by
  intro p present
  have settles := h.settles
  by_cases inserted : p = node ∧ node ∉ old.nodes
  · obtain ⟨rfl, isNew⟩ := inserted
    -- The children of an inserted node arrive after it.
    have : (new.listChildren p).filter (isSettled new pending) = [] := by
      refine List.filter_eq_nil_iff.2 fun child mem settled => ?_
      have hp := valid.mem_listChildren.1 mem
      have depth := valid.depth_child hp
      have := oldValid.closed child p
      exact List.lt_asymm (h.earlier child (by grind) (by grind [isArrival]) p List.mem_cons_self)
        (getArrivalKey_lt (by omega))
    simp [createArrival, isNew, Client.applyChange, this]
  have present : p ∈ old.nodes ∨ isSettled new (node :: pending) p := by grind
  obtain ⟨bound, ordered⟩ := invariant.placeChild h valid present
  obtain ⟨-, members, content⟩ := invariant p present
  generalize findArrivalIndex new client node = index at *
  have children : (client.applyChange (createArrival old new node index)).getChildren p =
      client.placeChild node (new.parents node) index p := by
    clear bound ordered
    by_cases isOld : node ∈ old.nodes <;> simp_all [createArrival, Client.applyChange]
  refine ⟨children ▸ ordered, fun child mem => ?_, ?_⟩
  · have : child = node ∨ child ∈ client.getChildren p := by
      simp only [children, Client.placeChild] at mem
      split at mem
      · exact ((List.mem_insertIdx (bound ‹_›)).1 mem).imp_right fun h => (List.mem_filter.1 h).1
      · exact .inr (List.mem_filter.1 mem).1
    have := members child
    have := settles child
    clear ordered children bound mem
    grind
  · rw [← content]; unfold createArrival; split <;> grind [Client.applyChange]

end Client.HasSettled

/-- `model` is the peer's own copy of the child lists. It agrees with the client's tree. -/
theorem apply_emitArrivals {model : Client} (oldValid : old.IsValid root) (valid : new.IsValid root)
    (h : IsPending siteIndex old new pending) (invariant : client.HasSettled old new pending)
    (agrees : ∀ p, p ∈ old.nodes ∨ isSettled new pending p →
      model.getChildren p = client.getChildren p) :
    client.AcceptsAll root (emitArrivals old new model pending) ∧
      (client.applyChanges (emitArrivals old new model pending)).HasSettled old new [] := by
  induction pending generalizing client model with
  | nil => exact ⟨trivial, invariant⟩
  | cons node pending ih =>
    have index : findArrivalIndex new model node = findArrivalIndex new client node := by
      unfold findArrivalIndex
      split
      · rw [agrees _ (.inr (h.parent_settled valid ‹_›))]
      · rfl
    simp only [emitArrivals, index]
    refine (ih h.tail (invariant.step h valid oldValid) fun p present => ?_).imp_left
      (⟨invariant.accepts h valid, ·⟩)
    have := h.settles p
    have := agrees p
    unfold createArrival
    split <;> simp only [Client.applyChange, Client.placeChild] <;> grind

end Keel
