import Keel.Deletions
import Keel.Parts
import Keel.TextMerger

/-!
# The text of a paragraph

Mirrors `keel.core.paragraph.TextResolution` for one member of a text family. The merge is modelled
within a paragraph. For concurrent edits across a join, a paragraph break that not all heads have, or
pruned tombstones, the proposal is shown as it is, and no theorem says what it contains.
-/

namespace Keel

abbrev Text := List (Key × Int)

def getTextFamily (s : State) (node : Id) : Id :=
  ((s.find? fun e => e.node = node ∧ e.kind = .initial).map (·.textFamily)).getD node

/-- The entries of the text family of `member`. -/
def listFamilyEntries (s : State) (member : Id) : List Entry :=
  let family := getTextFamily s member
  s.filter (·.node = family)

def selectParagraph (s : State) (member : Id) (characters : List Entry) : List Entry :=
  let boundaries := listKind s .textBoundary
  characters.filter fun e => findOwner boundaries e.node e.key = member

def listStoredCharacters (s : State) (member : Id) : List Entry :=
  selectParagraph s member (listKind (listFamilyEntries s member) .character)

def Entry.toCharacter (e : Entry) : Key × Int := (e.key, e.value.headD 0)

/-- A key is shown once, however many copies it has. -/
def getStoredText (s : State) (member : Id) : Text :=
  ((listStoredCharacters s member).map (·.toCharacter)).eraseDups

def listHeads (s : State) (member : Id) : List Entry :=
  listKind (listFamilyEntries s member) .textHead

/-- The family of `member` has no join and no pruned tombstone. -/
def isPlainFamily (s : State) (member : Id) : Bool :=
  (listFamilyEntries s member).all fun e => e.kind ≠ .join && e.kind ≠ .textGap

/-- The heads also agree on the paragraph breaks, present or removed, around and in `member`. -/
def isPlainText (s : State) (member : Id) : Bool :=
  let heads := listHeads s member
  let breaks := (listFamilyEntries s member).filter fun e =>
    e.kind = .textBoundary ∨ e.kind = .tombstone ∧ e.value = []
  let starts := breaks.filter fun e => (findStart breaks member).any (·.key = e.key)
  isPlainFamily s member && (starts ++ selectParagraph s member breaks).all fun e =>
    heads.all (·.hasSeen e.id) || !heads.any (·.hasSeen e.id)

/-- `families`, and those that chains of up to `depth` joins connect them to. -/
def listConnectedFamilies (s : State) : (depth : Nat) → List Id → List Id
  | 0, families => families
  | depth + 1, families =>
    let links := (listKind s .join).map fun join => [join.textFamily, getTextFamily s join.reference]
    listConnectedFamilies s depth
      (families ++ (links.filter (·.any (· ∈ families))).flatten).eraseDups

/-- The join in effect: the last one, if the member is deleted by joins alone. -/
def findJoin (s entries : State) (forest : Forest) (visibleNodes : List Id) (member : Id) :
    Option Entry :=
  let family := getTextFamily s member
  let own := selectNode entries member
  let markers := listMarkers own
  let joins := s.filter fun e =>
    e.kind = .join ∧ e.node = family ∧ e.reference = member ∧ markers.any (·.id = e.moveId)
  if member ∉ visibleNodes ∧ markers.all (fun marker => joins.any (·.moveId = marker.id)) ∧
    isObserved own markers (forest.findPlacement member) then joins.getLast? else none

/-- The tombstones by which authors of the text recorded that `join` was not in effect. -/
def listJoinEnds (s : State) (join : Entry) : List Entry :=
  (listKind (listFamilyEntries s join.reference) .tombstone).filter (·.reference = join.moveId)

/-- `join` is in effect again after an end, and no later edit of the text has recorded that in a join
context. The author of the stored text saw two paragraphs, so their words must not fuse. -/
def isResumedJoin (s : State) (join : Entry) : Bool :=
  let ends := listJoinEnds s join
  !ends.isEmpty &&
    (s.all fun start => start.kind ≠ .other || start.reference ≠ join.moveId ||
      ends.any (!covers start.context ·.id)) &&
    (s.any fun marker => marker.kind = .delete && marker.id = join.moveId) &&
    (findJoin s (listEffective s) (resolveForest s) (resolveVisibleTree s).nodes join.reference).any
      (·.moveId = join.moveId)

/-- `join` is not resumed, and someone has ended it or its author saw each entry that could override it. -/
def isUncontendedJoin (s : State) (join : Entry) : Bool :=
  let family := getTextFamily s join.reference
  !isResumedJoin s join && (!(listJoinEnds s join).isEmpty ||
    s.any fun marker => marker.kind = .delete && marker.id = join.moveId && s.all fun e =>
      !e.kind.isRanged || e = marker || marker.coversId e.id ||
        e.family ≠ some join.reference && getTextFamily s e.node ≠ family)

/-- The texts that joins connect to that of `member` have one head, and no contended join. -/
def isUncontendedText (s : State) (member : Id) : Bool :=
  let families := listConnectedFamilies s (listKind s .join).length [getTextFamily s member]
  let entries := s.filter (·.node ∈ families)
  (listKind entries .textHead).length ≤ 1 && (listKind entries .join).all (isUncontendedJoin s)

/-- Each stored or removed copy of a character, with the ids of the tombstones that remove it. -/
def listLifetimes (entries : List Entry) : List (Entry × List Id) :=
  let removals := (listKind entries .tombstone).map fun e => (e.id, e.listCharacters)
  (listKind entries .character ++ removals.flatMap (·.2)).map fun copy =>
    (copy, (removals.filter (copy ∈ ·.2)).map (·.1))

/-- The change `id` only stored the result of a merge, whose entry names its first id. -/
def isStoredMerge (entries : List Entry) (id : Id) : Bool :=
  entries.any fun e => e.kind = .other ∧ e.moveId ≠ default ∧ e.moveId.site = id.site ∧
    e.moveId.counter ≤ id.counter ∧ id.counter < e.id.counter

def listCells (s : State) (member : Id) (proposal : Text) : List Cell :=
  let lifetimes := listLifetimes (listFamilyEntries s member)
  let own := selectParagraph s member (lifetimes.map (·.1))
  ((own.map (·.toCharacter) ++ proposal).eraseDups.mergeSort (·.1 ≤ ·.1)).map fun character =>
    let copies := lifetimes.filter (·.1.toCharacter = character)
    { key := character.1, value := character.2, isProposed := character ∈ proposal
      isInBase := fun first second =>
        let isSeen id := first.hasSeen id && second.hasSeen id
        let wasRestored (head : Entry) := copies.any fun (copy, removals) =>
          copy.reference ≠ default && head.hasSeen copy.id && !removals.any isSeen &&
            isStoredMerge (listFamilyEntries s member) copy.id
        (copies.any fun (copy, removals) => isSeen copy.id && !removals.any isSeen) ||
          first != second && (wasRestored first && wasRestored second)
      isCorrection := copies.any fun (copy, removals) => removals.any (·.site = copy.id.site) }

def resolveText (s : State) (member : Id) (proposal : Text) : Text :=
  let heads := listHeads s member
  if !isPlainText s member then
    if isUncontendedText s member then getStoredText s member else proposal
  else if heads.length ≤ 1 then getStoredText s member
  else (mergeCells heads (listCells s member proposal)).map fun cell => (cell.key, cell.value)

variable {s : State} {member : Id} {proposal : Text} {cell : Cell}

theorem isInBase_comm (mem : cell ∈ listCells s member proposal) (first second : Entry) :
    cell.isInBase first second = cell.isInBase second first := by
  obtain ⟨_, -, rfl⟩ := List.mem_map.1 mem
  simp only [Bool.and_comm, bne_comm]

/-- A cell is in a head's version if that version has a copy of its character. -/
theorem isIn_of_mem_listCells (mem : cell ∈ listCells s member proposal) {head : Entry} :
    cell.isIn head ↔ ∃ e ∈ listSeenCharacters (listFamilyEntries s member) head.hasSeen,
      e.toCharacter = (cell.key, cell.value) := by
  obtain ⟨character, -, rfl⟩ := List.mem_map.1 mem
  have seen : listSeenCharacters (listFamilyEntries s member) head.hasSeen =
      ((listLifetimes (listFamilyEntries s member)).filter fun (copy, removals) =>
        head.hasSeen copy.id && !removals.any head.hasSeen).map (·.1) := by
    simp only [listSeenCharacters, listLifetimes, listKind, List.filter_map, List.map_map,
      Function.comp_def, List.map_id', List.flatMap_map]
    refine List.filter_congr fun copy _ => congrArg _ (Bool.eq_iff_iff.2 ?_)
    clear mem
    simp; grind
  clear mem
  simp only [seen, Cell.isIn, Bool.and_self, bne_self_eq_false, Bool.false_and, Bool.or_false]
  clear seen
  generalize listLifetimes _ = lifetimes
  simp only [List.any_eq_true, List.mem_filter, List.mem_map, decide_eq_true_eq]
  exact ⟨fun ⟨copy, ⟨mem, same⟩, seen⟩ => ⟨_, ⟨copy, ⟨mem, seen⟩, rfl⟩, same⟩,
    fun ⟨_, ⟨copy, ⟨mem, seen⟩, eq⟩, same⟩ => ⟨copy, ⟨mem, eq ▸ same⟩, seen⟩⟩

theorem eraseDups_of_nodup {α} [BEq α] [LawfulBEq α] {list : List α} (nodup : list.Nodup) :
    list.eraseDups = list := by
  induction list with
  | nil => rfl
  | cons first rest ih => rw [List.eraseDups_cons, List.filter_eq_self.2 (by grind), ih (by grind)]

/-- If the state has exactly `characters` in a paragraph, it stores them in the order of their
keys. -/
theorem getStoredText_eq {characters : List Entry} (hs : Sorted s)
    (same : ∀ e, e ∈ listStoredCharacters s member ↔ e ∈ characters)
    (ordered : characters.Pairwise (·.key < ·.key)) :
    getStoredText s member = characters.map (·.toCharacter) := by
  have own {e} (mem : e ∈ characters) : e.node = getTextFamily s member ∧ e.kind = .character := by
    have := (same e).2 mem
    simp [listStoredCharacters, selectParagraph, listFamilyEntries] at this
    grind
  have eq : listStoredCharacters s member = characters :=
    Sorted.ext (((hs.filter _).filter _).filter _) (ordered.imp_of_mem fun ha hb lt =>
      Entry.lt_iff.2
        (.inr (by simp [Entry.listKey, Entry.sortKey, Entry.positionKey, own ha, own hb,
        List.cons_lt_cons_iff, lt]))) same
  rw [getStoredText, eq]
  exact eraseDups_of_nodup (List.pairwise_map.2 (ordered.imp fun {a b} lt
    (same : a.toCharacter = b.toCharacter) =>
    List.lt_irrefl b.key (by rwa [show a.key = b.key from congrArg Prod.fst same] at lt)))

end Keel
