/-!
# Entries and their order

Mirrors `keel.core.state.Entry` and `EntryOrder`. Outside this file, the proofs use only that the
order is strict and total, and that it keeps the entries of one list together.
-/

namespace Keel

structure Id where
  site : Nat
  counter : Nat
  deriving DecidableEq, Inhabited

/-- An order key, compared lexicographically. The theorems hold for any choice of keys. -/
abbrev Key := List Int

/-- The kinds that some definition reads. All others are `other`. -/
inductive EntryKind
  | target | origin | initial | label | attribute | retraction | delete | skip | undo | keep
  | childBoundary | textBoundary | mark | join | textHead | tombstone | textGap | character | other
  deriving DecidableEq, Inhabited

def EntryKind.isPlacement (kind : EntryKind) : Bool :=
  kind = .target || kind = .origin || kind = .initial

/-- The kinds that decide the parent of a node, or whether it is deleted. -/
def EntryKind.isRanged (kind : EntryKind) : Bool :=
  kind.isPlacement || kind = .delete || kind = .skip || kind = .undo || kind = .keep

def EntryKind.isBoundary (kind : EntryKind) : Bool := kind = .childBoundary || kind = .textBoundary

/-- The union of the Java entry records, with the node that holds the entry. -/
structure Entry where
  node : Id
  kind : EntryKind
  /-- The id spent on the entry. A character of a node's initial text has the node's id. -/
  id : Id
  /-- The position of the entry's Java kind among the kinds of its list. -/
  kindOrdinal : Nat := 0
  timestamp : Nat := 0
  key : Key := []
  /-- The family that a placement names, or `none` for the root. For a join, the next member.
  For a keep marker, its condition. -/
  family : Option Id := none
  /-- The child family of an initial placement's node, the member of a boundary or join, the
  placement that a skip marker retires, the node of an undo marker, the origin of a value or
  retraction, or the copy of a character. -/
  reference : Id := default
  /-- The text family of an initial placement's node, or of a join's target. -/
  textFamily : Id := default
  moveTimestamp : Nat := 0
  /-- For a join, its delete marker. For a stored merge, its first change. -/
  moveId : Id := default
  /-- The name of an attribute, or the last key of a mark. -/
  name : List Int := []
  value : List Int := []
  /-- What the author of a delete marker, a target or a text head had seen. For a tombstone, the id
  of each character. -/
  context : List Id := []
  /-- The ids that the author of a delayed delete marker or target did not see, although later ones
  of their site. Java stores them as gaps in the context. -/
  unseen : List Id := []
  /-- The descendants that a delete marker names. -/
  descendants : List Id := []
  /-- Whether a delete marker removes no content: it is of a join, or of an empty node. -/
  isWeak : Bool := false
  /-- With `textEnd`, the extent: where the node ended for the author. Empty means unbounded. -/
  childEnd : Key := []
  textEnd : Key := []
  deriving DecidableEq, Inhabited

def Id.encode (id : Id) : List Int := [id.site, id.counter]

@[simp] theorem Id.encode_inj {a b : Id} : a.encode = b.encode ↔ a = b := by
  cases a; cases b; simp [Id.encode]; omega

/-- A version vector or a delete context contains `id` if it has a later id of the same site. -/
def covers (version : List Id) (id : Id) : Bool :=
  version.any fun last => last.site = id.site && id.counter ≤ last.counter

namespace Entry

/-- The author of the delete marker `e` had seen `id`. -/
def coversId (e : Entry) (id : Id) : Bool := covers e.context id && id ∉ e.unseen

/-- Names the entry's list. A node has two: its characters, and all its other entries. -/
def listKey (e : Entry) : List Int :=
  [e.node.site, e.node.counter, if e.kind = .character then 1 else 0]

/-- What `EntryOrder.compare` compares after the kind. -/
def positionKey (e : Entry) : List (List Int) :=
  let latestFirst : List Int := [-e.timestamp, -e.id.site, -e.id.counter]
  match e.kind with
  | .target | .origin | .initial => [[], latestFirst]
  | .label | .attribute => [e.name, latestFirst]
  | .childBoundary | .textBoundary => [e.key, e.id.encode]
  | .character => [e.key, e.reference.encode]
  | _ => [[], e.id.encode]

/-- Makes the order total on all values. It never decides between entries with distinct ids. -/
def fieldsKey (e : Entry) : List (List Int) :=
  e.node.encode :: e.id.encode :: [(e.timestamp : Int), (e.moveTimestamp : Int), e.kindOrdinal] ::
    [if e.isWeak then 1 else 0] :: e.key ::
    (e.family.map Id.encode).getD [] :: e.reference.encode :: e.textFamily.encode ::
    e.moveId.encode :: e.name :: e.value :: e.childEnd :: e.textEnd ::
    e.descendants.flatMap Id.encode :: e.unseen.flatMap Id.encode :: e.context.map Id.encode

def sortKey (e : Entry) : List (List Int) :=
  let ordinal : Int := if e.kind.isPlacement ∨ e.kind = .character then -1 else e.kindOrdinal
  [ordinal, e.kind.ctorIdx] :: (e.positionKey ++ e.fieldsKey)

instance : LT Entry := ⟨fun a b => a.listKey :: a.sortKey < b.listKey :: b.sortKey⟩

theorem lt_iff {a b : Entry} :
    a < b ↔ a.listKey < b.listKey ∨ a.listKey = b.listKey ∧ a.sortKey < b.sortKey :=
  List.cons_lt_cons_iff

instance : DecidableLT Entry := fun _ _ => decidable_of_iff _ lt_iff.symm

theorem sortKey_inj {a b : Entry} (h : a.sortKey = b.sortKey) : a = b := by
  have length (e : Entry) : e.positionKey.length = 2 := by unfold positionKey; split <;> rfl
  obtain ⟨kind, rest⟩ := List.cons.inj h
  have kind : a.kind = b.kind := by
    rw [← a.kind.ofNat_ctorIdx, ← b.kind.ofNat_ctorIdx,
      Int.ofNat.inj (List.cons.inj (List.cons.inj kind).2).1]
  have fields := (List.append_inj rest (by rw [length, length])).2
  have family (x y : Option Id) :
      (x.map Id.encode).getD [] = (y.map Id.encode).getD [] ↔ x = y := by
    cases x <;> cases y <;> simp <;> simp [Id.encode]
  have ids (x y : List Id) : x.flatMap Id.encode = y.flatMap Id.encode ↔ x = y := by
    induction x generalizing y with
    | nil => cases y <;> simp [Id.encode]
    | cons a x ih =>
      rcases y with _ | ⟨b, y⟩
      · simp [Id.encode]
      · cases a; cases b; simp [Id.encode, ← ih, Int.natCast_inj, and_assoc]
  simp [fieldsKey, family, ids, List.map_inj_right fun _ _ => Id.encode_inj.1, Int.natCast_inj]
    at fields
  have weak : a.isWeak = b.isWeak := by clear rest h; grind
  cases a; cases b; simp_all

theorem lt_irrefl (a : Entry) : ¬a < a := List.lt_irrefl (a.listKey :: a.sortKey)

theorem lt_trans {a b c : Entry} (ab : a < b) (bc : b < c) : a < c :=
  List.lt_trans (l₁ := a.listKey :: a.sortKey) ab bc

theorem lt_asymm {a b : Entry} (ab : a < b) : ¬b < a := fun ba => lt_irrefl a (lt_trans ab ba)

theorem lt_total (a b : Entry) : a < b ∨ a = b ∨ b < a :=
  (Std.lt_trichotomy (a.listKey :: a.sortKey) (b.listKey :: b.sortKey)).imp_right
    (Or.imp_left fun h => sortKey_inj (List.cons.inj h).2)

/-- `a` is earlier than `b` in the same list. -/
def precedes (a b : Entry) : Bool := a.listKey = b.listKey ∧ a.sortKey < b.sortKey

end Entry

/-- Two lists that are sorted by one strict order and have the same elements are equal. -/
theorem sorted_ext {α} {r : α → α → Prop} (asymm : ∀ {a b}, r a b → ¬r b a) {s t : List α}
    (hs : s.Pairwise r) (ht : t.Pairwise r) (same : ∀ x, x ∈ s ↔ x ∈ t) : s = t := by
  have nodup {l : List α} (h : l.Pairwise r) : l.Nodup := h.imp (by grind)
  exact ((List.perm_ext_iff_of_nodup (nodup hs) (nodup ht)).2 same).eq_of_pairwise
    (fun _ _ _ _ ab ba => (asymm ab ba).elim) hs ht

end Keel
